#include "log/append_calls.h"

namespace varve::log {

void AppendCalls::start_call(rpc::RpcPeer& peer, rpc::Method method, std::span<const Buffer> body,
                             const SentAppend& append) {
  if (free_calls_.empty()) free_calls_.emplace_front(*this);
  Call& call = free_calls_.front();
  call.position = free_calls_.begin();
  call.append = append;
  call.deadline = append.stamp.send_time + timeout_;
  pending_calls_.splice(pending_calls_.end(), free_calls_, call.position);
  const Status status = peer.start_call(method, body, call);
  if (!status.ok()) call.handle_response(status);
}

void AppendCalls::Call::handle_response(Result<Buffer> response) {
  owner.free_calls_.splice(owner.free_calls_.begin(), owner.pending_calls_, position);
  owner.handle_response_(append, response);
}

MonotonicTime AppendCalls::get_next_deadline() const {
  return pending_calls_.empty() ? MonotonicTime::max() : pending_calls_.front().deadline;
}

void AppendCalls::expire_calls(MonotonicTime now,
                               absl::FunctionRef<bool(const SentAppend&)> is_queued) {
  while (get_next_deadline() <= now) {
    Call& call = pending_calls_.front();
    if (is_queued(call.append)) {
      call.deadline = now + timeout_;
      pending_calls_.splice(pending_calls_.end(), pending_calls_, call.position);
      continue;
    }
    call.abandon();
    call.handle_response(make_error(StatusCode::kDeadlineExceeded,
                                    "append of batch_number={} timed out after {} ms",
                                    call.append.batch_number, timeout_ / 1ms));
  }
}

void AppendCalls::abandon_calls() {
  pending_calls_.clear();
  free_calls_.clear();
}

}  // namespace varve::log
