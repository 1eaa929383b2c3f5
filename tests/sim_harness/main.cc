// Runs a range of seeds of the whole-cluster simulation, each in its own process, so that a crash
// is the failure of one seed.

#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <map>

#include "base/safety_rule.h"
#include "sim_harness/simulation.h"
#include "sim_harness/simulation_log.h"

namespace varve {
namespace {

struct RunnerOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  unsigned timeout_seconds = 300;
  std::optional<store::BlockLayout> layout;
  std::string log_level = "off";
  std::string removed_rule_name;
};

int run_seed(uint64_t seed, const RunnerOptions& options) {
  const Result<SimulationReport> report = run_simulation(seed, options.layout);
  if (!report.ok()) {
    fmt::print("seed={} FAILED: {}\n", seed, report.status());
    return 1;
  }
  const checker::CheckSummary& checked = report->checked;
  std::string stripe_counts;
  for (const auto& [name, count] : report->stripe_counts) {
    if (count > 0) stripe_counts += fmt::format(" {}={}", name, count);
  }
  fmt::print(
      "seed={} passed stripes={} writes={} unknown_writes={} reads={} restores={} faults={} "
      "no_space_replies={} reclaimed_bytes={}{} events={} digest={:016x}\n",
      seed, report->has_stripes, checked.acknowledged_write_count, checked.unknown_write_count,
      checked.read_count, checked.restored_range_count, report->fault_count,
      report->no_space_reply_count, report->reclaimed_bytes, stripe_counts, report->event_count,
      report->trace_digest);
  return 0;
}

// Returns the number of seeds that failed.
uint64_t run_seeds_in_processes(const RunnerOptions& options) {
  std::map<pid_t, uint64_t> running_seeds;
  uint64_t started_count = 0;
  uint64_t failure_count = 0;
  while (started_count < options.seed_count || !running_seeds.empty()) {
    if (started_count < options.seed_count && running_seeds.size() < options.job_count) {
      const uint64_t seed = options.first_seed + started_count++;
      const pid_t pid = fork();
      VARVE_CHECK(pid >= 0, "fork failed with errno={}", errno);
      if (pid == 0) {
        alarm(options.timeout_seconds);
        std::exit(run_seed(seed, options));
      }
      running_seeds[pid] = seed;
      continue;
    }
    int status = 0;
    const uint64_t seed = running_seeds.extract(wait(&status)).mapped();
    if (WIFSIGNALED(status)) fmt::print("seed={} FAILED: signal={}\n", seed, WTERMSIG(status));
    if (status != 0) ++failure_count;
  }
  return failure_count;
}

}  // namespace
}  // namespace varve

int main(int argc, char** argv) {
  varve::RunnerOptions options;
  CLI::App app("Simulates a cluster under faults. Example: varve_simulate 1 --count 1000 --jobs 8");
  app.option_defaults()->always_capture_default();
  app.add_option("first_seed", options.first_seed, "The first seed");
  app.add_option("--count", options.seed_count, "The number of consecutive seeds");
  app.add_option("--jobs", options.job_count, "Parallel processes")->check(CLI::PositiveNumber);
  app.add_option("--timeout", options.timeout_seconds, "Real seconds for each seed of a range");
  app.add_flag_callback(
      "--stripes", [&] { options.layout = varve::store::BlockLayout::stripes; },
      "Use stripes in every seed");
  app.add_option("--log", options.log_level, "The log level")
      ->check(CLI::IsMember({"off", "warn", "info", "debug", "trace"}));
#ifdef VARVE_REMOVABLE_RULES
  app.add_option("--without-rule", options.removed_rule_name, "A safety rule to remove");
#endif
  CLI11_PARSE(app, argc, argv);
#ifdef VARVE_REMOVABLE_RULES
  const varve::ScopedRuleRemoval removal(options.removed_rule_name);
#endif
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  varve::log_with_virtual_time(spdlog::level::from_str(options.log_level));
  if (options.seed_count == 1) return varve::run_seed(options.first_seed, options);
  const uint64_t failure_count = varve::run_seeds_in_processes(options);
  fmt::print("{} of {} seeds failed\n", failure_count, options.seed_count);
  return failure_count == 0 ? 0 : 1;
}
