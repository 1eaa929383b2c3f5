#include "runtime/uring_runtime.h"

#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <random>

#include "base/encoding.h"
#include "runtime/name_resolver.h"
#include "runtime/uring_socket.h"

namespace varve {
namespace {

// The kernel's timeout runs on CLOCK_MONOTONIC, which stops while the host is suspended.
constexpr Duration max_sleep_duration = 10s;
constexpr Duration min_logged_stall = 500ms;

Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// A loop starts late if its process or machine was paused, or had no processor.
void log_stall(Duration start_delay, Duration run_duration) {
  std::array<char, 16> name{};
  ::prctl(PR_GET_NAME, name.data());
  spdlog::warn("event=loop_stalled thread={} start_delay_ms={} run_ms={}", name.data(),
               std::max(start_delay, Duration::zero()) / 1ms, run_duration / 1ms);
}

void raise_open_file_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

UringRuntime::UringRuntime() {
  std::random_device device;
  random_key_ = ChecksumKey{std::uniform_int_distribution<uint64_t>()(device)};
}

Result<std::unique_ptr<UringRuntime>> UringRuntime::create() {
  raise_open_file_limit();
  std::unique_ptr<UringRuntime> runtime(new UringRuntime());
  VARVE_RETURN_IF_ERROR(runtime->queue_.initialize());
  const int event_number = ::eventfd(0, EFD_CLOEXEC);
  if (event_number < 0)
    return make_error(StatusCode::kInternal, "eventfd failed: {}", format_errno(errno));
  runtime->wake_up_event_ = adopt_descriptor(event_number);
  runtime->tasks_.spawn(runtime->consume_wake_ups());
  return runtime;
}

UringRuntime::~UringRuntime() {
  // Destroying a callback can post another, or a job.
  while (true) {
    std::unique_lock lock(mutex_);
    has_no_pool_jobs_.wait(lock, [this] { return pool_job_count_ == 0; });
    if (posted_callbacks_.empty()) return;
    const std::vector<Callback> discarded_callbacks = std::exchange(posted_callbacks_, {});
    lock.unlock();
  }
}

MonotonicTime UringRuntime::get_monotonic_time() {
  return MonotonicTime(read_clock(CLOCK_BOOTTIME));
}

Duration UringRuntime::get_busy_time() {
  return read_clock(CLOCK_THREAD_CPUTIME_ID) - polling_time_;
}

uint64_t UringRuntime::get_random() {
  return compute_keyed_checksum(random_key_, get_object_bytes(++random_count_));
}

void UringRuntime::post(Callback callback) {
  std::unique_lock lock(mutex_);
  posted_callbacks_.push_back(std::move(callback));
  if (!std::exchange(is_sleeping_, false)) return;
  // Once the mutex is released, callback may run and cause this Runtime to be destroyed.
  const SharedDescriptor event = wake_up_event_;
  lock.unlock();
  ::eventfd_write(event->get_number(), 1);
}

bool UringRuntime::try_run_between_iterations(absl::FunctionRef<void()> function) {
  if (&get_current() == this) return false;
  const std::unique_lock lock(iteration_mutex_, std::try_to_lock);
  if (lock) function();
  return lock.owns_lock();
}

void UringRuntime::post_to_pool(ThreadPool& pool, Callback work) {
  {
    const std::lock_guard lock(mutex_);
    ++pool_job_count_;
  }
  pool.submit_job([this, work = std::move(work)]() mutable {
    work();
    work = nullptr;
    const std::lock_guard lock(mutex_);
    if (--pool_job_count_ == 0) has_no_pool_jobs_.notify_all();
  });
}

Task<Result<std::unique_ptr<Socket>>> UringRuntime::connect(std::string address) {
  const auto candidates = co_await NameResolver::get_instance().resolve(std::move(address));
  if (!candidates.ok()) co_return candidates.status();
  Result<std::unique_ptr<Socket>> socket;
  for (const SocketAddress& candidate : *candidates) {
    socket = co_await connect_socket(*this, candidate);
    if (socket.ok()) break;
  }
  co_return socket;
}

Result<std::unique_ptr<Listener>> UringRuntime::listen(std::string address) {
  VARVE_ASSIGN_OR_RETURN(const auto candidates, resolve_address(address, NameLookup::allowed));
  return create_listener(*this, candidates.front());
}

void UringRuntime::run_until_complete(Task<> task) {
  TaskGroup root;
  root.spawn(std::move(task));
  for (MonotonicTime end_time = get_monotonic_time(); !root.empty();) {
    const MonotonicTime due_time = std::max(get_next_iteration_time(), end_time);
    wait_for_events();
    const MonotonicTime start_time = get_monotonic_time();
    const std::lock_guard lock(iteration_mutex_);
    run_posted_callbacks();
    run_iteration();
    end_time = get_monotonic_time();
    if (end_time - std::min(due_time, start_time) >= min_logged_stall)
      log_stall(start_time - due_time, end_time - start_time);
  }
}

void UringRuntime::wait_for_events() {
  const MonotonicTime now = get_monotonic_time();
  const MonotonicTime iteration_time =
      std::clamp(get_next_iteration_time(), now, now + max_sleep_duration);
  const MonotonicTime deferral_deadline = std::exchange(deferral_deadline_, {});
  if (now < poll_deadline_) return poll_for_events(std::min(iteration_time, poll_deadline_));
  if (now < deferral_deadline && !has_posted_callbacks()) {
    queue_.submit_entries(std::min(iteration_time, deferral_deadline) - now,
                          UringQueue::max_wait_count);
    return;
  }
  Duration timeout = iteration_time - now;
  if (timeout > Duration::zero()) {
    const std::lock_guard lock(mutex_);
    is_sleeping_ = posted_callbacks_.empty();
    if (!is_sleeping_) timeout = Duration::zero();
  }
  queue_.submit_entries(timeout, 1 + get_silent_completion_count());
}

void UringRuntime::poll_for_events(MonotonicTime deadline) {
  const auto has_work = [&] {
    return queue_.submit_entries(Duration::zero()) > 0 || has_posted_callbacks() ||
           get_monotonic_time() >= deadline;
  };
  if (has_work()) return;
  const Duration initial_cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
  // The thread that is to produce the event may need this processor.
  do {
    ::sched_yield();
  } while (!has_work());
  polling_time_ += read_clock(CLOCK_THREAD_CPUTIME_ID) - initial_cpu_time;
}

bool UringRuntime::has_posted_callbacks() {
  const std::lock_guard lock(mutex_);
  return !posted_callbacks_.empty();
}

void UringRuntime::run_posted_callbacks() {
  {
    const std::lock_guard lock(mutex_);
    is_sleeping_ = false;
    running_callbacks_.swap(posted_callbacks_);
  }
  for (Callback& callback : running_callbacks_) callback();
  running_callbacks_.clear();
}

Task<> UringRuntime::consume_wake_ups() {
  UringOperation<BufferRequest> operation(queue_);
  operation->descriptor = wake_up_event_;
  operation->buffer = Buffer::allocate(sizeof(eventfd_t));
  io_uring_sqe entry{};
  io_uring_prep_read(&entry, wake_up_event_->get_number(), operation->buffer.data(),
                     sizeof(eventfd_t), 0);
  while (true) co_await operation.execute(entry);
}

}  // namespace varve
