#pragma once

#include <liburing.h>

#include <memory>
#include <string>
#include <system_error>

#include "base/buffer.h"
#include "base/result.h"
#include "runtime/condition.h"
#include "runtime/file_descriptor.h"

namespace varve {

inline std::string format_errno(int error_number) {
  return std::generic_category().message(error_number);
}

// The submission and completion queues of one event loop. Entries reach the kernel in
// submit_entries, or earlier if the submission queue fills. Thread: the one that called initialize.
class UringQueue {
 public:
  // The state that an entry's user_data points to.
  struct Request {
    virtual ~Request() = default;
    // Releases what a successful result refers to, if nobody awaits it any more.
    virtual void discard_result() {}

    int result = 0;
    uint32_t flags = 0;
    bool is_in_flight = false;
    bool is_abandoned = false;
    Condition is_complete;
  };

  // A wait_count that leaves the wake-up to the timeout.
  static constexpr unsigned max_wait_count = 256;

  UringQueue() = default;
  UringQueue(const UringQueue&) = delete;
  // Waits until the kernel has released every request.
  ~UringQueue();

  Status initialize();
  void enqueue_entry(const io_uring_sqe& entry, Request* request);
  // Deletes request once the kernel no longer uses it.
  void abandon_request(std::unique_ptr<Request> request);
  // Enters the kernel once, waits up to timeout for wait_count completions, and wakes the awaiting
  // tasks. Returns the number of completions.
  size_t submit_entries(Duration timeout, unsigned wait_count = 1);

 private:
  size_t reap_completions();

  io_uring ring_{};
  bool is_initialized_ = false;
  size_t in_flight_count_ = 0;
};

struct BufferRequest : UringQueue::Request {
  SharedDescriptor descriptor;
  Buffer buffer;
};

// Submits entries one at a time. State derives from UringQueue::Request and owns every descriptor
// and buffer that an entry refers to; if the awaiting task is cancelled, it lives on until the
// kernel completes the entry.
template <typename State>
class UringOperation {
 public:
  explicit UringOperation(UringQueue& queue) : queue_(queue) {}
  UringOperation(const UringOperation&) = delete;
  ~UringOperation() {
    if (state_->is_in_flight) {
      queue_.abandon_request(std::move(state_));
    } else {
      state_->discard_result();
    }
  }

  State* operator->() const { return state_.get(); }
  Waiter execute(const io_uring_sqe& entry) {
    queue_.enqueue_entry(entry, state_.get());
    return state_->is_complete.wait();
  }
  bool should_retry() const { return state_->result == -EINTR || state_->result == -EAGAIN; }

 private:
  UringQueue& queue_;
  std::unique_ptr<State> state_ = std::make_unique<State>();
};

}  // namespace varve
