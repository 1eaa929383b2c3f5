#include "runtime/uring_queue.h"

#include "base/check.h"

namespace varve {
namespace {

// Some kernels charge rings to RLIMIT_MEMLOCK. Its default of 8 MiB per user fits 150 of these.
constexpr unsigned submission_queue_size = 256;
// The kernel keeps further completions in an overflow list, so this is not a limit.
constexpr unsigned completion_queue_size = 2048;

void check_enter_result(int result) {
  const bool is_transient =
      result == -ETIME || result == -EINTR || result == -EBUSY || result == -EAGAIN;
  VARVE_CHECK(result >= 0 || is_transient, "io_uring_enter failed: {}", format_errno(-result));
}

}  // namespace

Status UringQueue::initialize() {
  io_uring_params parameters{};
  parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                     IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE;
  parameters.cq_entries = completion_queue_size;
  const int result = io_uring_queue_init_params(submission_queue_size, &ring_, &parameters);
  if (result == -ENOMEM) {
    return make_error(StatusCode::kResourceExhausted,
                      "io_uring_setup failed: {}; each event loop needs 52 KiB of RLIMIT_MEMLOCK, "
                      "so raise `ulimit -l` or use fewer threads",
                      format_errno(-result));
  }
  if (result < 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      "io_uring_setup failed: {}; Varve needs Linux 6.1 or later with io_uring "
                      "enabled, also in a container's seccomp profile",
                      format_errno(-result));
  }
  // It saves a look-up of the descriptor in each io_uring_enter. A failure changes nothing else.
  io_uring_register_ring_fd(&ring_);
  is_initialized_ = true;
  return {};
}

UringQueue::~UringQueue() {
  if (!is_initialized_) return;
  io_uring_sqe entry{};
  io_uring_prep_cancel(&entry, nullptr, IORING_ASYNC_CANCEL_ANY);
  enqueue_entry(entry, nullptr);
  while (in_flight_count_ > 0) submit_entries(1s);
  io_uring_queue_exit(&ring_);
}

void UringQueue::enqueue_entry(const io_uring_sqe& entry, Request* request) {
  while (io_uring_sq_space_left(&ring_) == 0) submit_entries(Duration::zero());
  io_uring_sqe* slot = io_uring_get_sqe(&ring_);
  *slot = entry;
  io_uring_sqe_set_data(slot, request);
  if (request != nullptr) request->is_in_flight = true;
  ++in_flight_count_;
}

void UringQueue::abandon_request(std::unique_ptr<Request> request) {
  request->is_abandoned = true;
  // Entries are issued in order, so this cannot match a later request at the same address.
  io_uring_sqe entry{};
  io_uring_prep_cancel(&entry, request.release(), 0);
  enqueue_entry(entry, nullptr);
}

size_t UringQueue::submit_entries(Duration timeout, unsigned wait_count) {
  if (timeout <= Duration::zero()) {
    check_enter_result(io_uring_submit_and_get_events(&ring_));
  } else {
    __kernel_timespec timespec{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
    io_uring_cqe* completion = nullptr;
    check_enter_result(
        io_uring_submit_and_wait_timeout(&ring_, &completion, wait_count, &timespec, nullptr));
  }
  return reap_completions();
}

size_t UringQueue::reap_completions() {
  unsigned head = 0;
  unsigned completion_count = 0;
  io_uring_cqe* completion = nullptr;
  io_uring_for_each_cqe(&ring_, head, completion) {
    ++completion_count;
    auto* request = static_cast<Request*>(io_uring_cqe_get_data(completion));
    if (request == nullptr) continue;
    request->result = completion->res;
    request->flags = completion->flags;
    request->is_in_flight = false;
    request->is_complete.notify_all();
    if (request->is_abandoned) std::unique_ptr<Request>(request)->discard_result();
  }
  io_uring_cq_advance(&ring_, completion_count);
  in_flight_count_ -= completion_count;
  return completion_count;
}

}  // namespace varve
