#pragma once

#include <absl/functional/function_ref.h>

#include <list>

#include "meta/cluster/node_context.h"

namespace varve::log {

// What the acceptance of a request proves, since it is taken before the request is sent.
struct RequestStamp {
  MonotonicTime send_time;
  meta::ReadNumber last_read_number{};
};

struct SentAppend {
  size_t member_index = 0;
  BatchNumber batch_number{};
  bool is_fragment = false;
  RequestStamp stamp;
};

// The pending appends of one stream. An append takes no coroutine, timer or allocation of its own.
// Thread: one event loop.
class AppendCalls {
 public:
  // It must not start a call.
  using ResponseHandler = std::function<void(const SentAppend&, const Result<Buffer>&)>;

  AppendCalls(Duration timeout, ResponseHandler handle_response)
      : timeout_(timeout), handle_response_(std::move(handle_response)) {}

  // Each append gets one response unless it is abandoned. A failure can precede the return.
  void start_call(rpc::RpcPeer& peer, rpc::Method method, std::span<const Buffer> body,
                  const SentAppend& append);
  // Returns MonotonicTime::max() if no append is pending.
  MonotonicTime get_next_deadline() const;
  // Responds with kDeadlineExceeded to the appends whose deadline has passed, except those for
  // which is_queued holds. They get a new deadline.
  void expire_calls(MonotonicTime now, absl::FunctionRef<bool(const SentAppend&)> is_queued);
  void abandon_calls();

 private:
  struct Call final : rpc::PendingCall {
    explicit Call(AppendCalls& calls) : owner(calls) {}
    void handle_response(Result<Buffer> response) override;

    AppendCalls& owner;
    std::list<Call>::iterator position;
    SentAppend append;
    MonotonicTime deadline;
  };

  const Duration timeout_;
  const ResponseHandler handle_response_;
  std::list<Call> pending_calls_;  // In the order of their deadlines.
  std::list<Call> free_calls_;
};

}  // namespace varve::log
