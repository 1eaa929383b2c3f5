# Sourced by the other scripts. Changes to the repository's root.
# shellcheck shell=bash
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# Prints how many jobs may run at once if each needs $1 processors and $2 MiB of memory.
count_jobs() {
  local memory_mib job_count cgroup_limit
  memory_mib=$(awk '/^MemAvailable:/ { print int($2 / 1024) }' /proc/meminfo)
  cgroup_limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || echo max)
  if [[ $cgroup_limit != max ]] && ((cgroup_limit >> 20 < memory_mib)); then
    memory_mib=$((cgroup_limit >> 20))
  fi
  job_count=$((${VARVE_JOBS:-$(nproc)} / $1))
  job_count=$((job_count < memory_mib / $2 ? job_count : memory_mib / $2))
  echo $((job_count > 0 ? job_count : 1))
}

# Configures the CMake preset $1 and builds the remaining arguments, or every target.
build_preset() {
  local preset=$1
  shift
  cmake --preset "$preset" --log-level=WARNING >/dev/null
  ninja -C "build/$preset" -j "$(count_jobs 1 1200)" "$@"
}

print_step() {
  printf '\n==> %s\n' "$*"
}

# Runs the arguments as a command at the lowest priority, so that tests on real processes go first.
run_at_low_priority() {
  (
    renice -n 19 -p "$BASHPID" >/dev/null
    "$@"
  )
}

# Runs the commands $1 and $2 concurrently, and fails if either fails. The output of $2 follows that
# of $1. If $1 fails, the end of its output is repeated last, and all of it outlasts the checkout.
run_concurrently() {
  local first_path second_path first_pid second_pid first_status=0 second_status=0
  first_path=$(mktemp -t varve-output-XXXXXX)
  second_path=$(mktemp -t varve-output-XXXXXX)
  ($1 2>&1 | tee "$first_path") &
  first_pid=$!
  $2 >"$second_path" 2>&1 &
  second_pid=$!
  wait "$first_pid" || first_status=$?
  wait "$second_pid" || second_status=$?
  cat "$second_path"
  rm "$second_path"
  if ((first_status == 0)); then
    rm "$first_path"
    return "$second_status"
  fi
  print_step "Failed: $1. Its output is in $first_path, and ends:"
  tail -n 30 "$first_path"
  return "$first_status"
}

# Prints the title $1, runs the remaining arguments as a command, and prints its duration.
run_timed_step() {
  local title=$1 start_seconds=$SECONDS
  shift
  print_step "$title"
  "$@"
  echo "$title passed in $((SECONDS - start_seconds)) s"
}
