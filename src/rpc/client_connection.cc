#include "rpc/client_connection.h"

#include "rpc/incarnation_table.h"

namespace varve::rpc {

void PendingCall::abandon() {
  if (!is_pending()) return;
  unlink();
  if (connection_ == nullptr || connection_->received_frame_count_ != initial_frame_count_) return;
  connection_->needs_probe_ = true;
  connection_->is_probe_requested_.notify_all();
}

ClientConnection::ClientConnection(Runtime& runtime, const TlsContext* tls, std::string address,
                                   const RpcClientOptions& options)
    : runtime_(runtime), tls_(tls), address_(std::move(address)), options_(options) {
  write_preamble(writer_.emplace());
  if (!options_.cluster_id.empty()) {
    write_frame(*writer_, {.method = identify_method}, to_bytes(options_.cluster_id));
  }
  if (options_.incarnations != nullptr) {
    write_frame(*writer_, {.method = incarnation_method},
                ByteSpan(options_.incarnations->encode_own_incarnation()));
  }
  tasks_.spawn(run_connection());
}

Status ClientConnection::send_request(Method method, std::span<const Buffer> body,
                                      PendingCall& call) {
  VARVE_RETURN_IF_ERROR(status_);
  if (writer_->get_queued_size() >= options_.max_send_queue_size) {
    return make_error(StatusCode::kUnavailable, "send queue to address={} is full: queued_size={}",
                      address_, writer_->get_queued_size());
  }
  call.initial_frame_count_ = received_frame_count_;
  write_frame(*writer_, {.call_id = pending_calls_.add_call(call, this), .method = method}, body);
  return {};
}

Task<> ClientConnection::run_connection() {
  TaskGroup io_tasks;
  io_tasks.spawn(close_after(receive_responses()));
  io_tasks.spawn(close_after(detect_unresponsiveness()));
  while (status_.ok()) co_await is_closed_.wait();
  io_tasks.cancel_all();
  writer_.reset();
  socket_.reset();
}

Task<> ClientConnection::close_after(Task<Status> task) {
  const Status cause = co_await task;
  if (!status_.ok()) co_return;
  status_ =
      make_error(StatusCode::kUnavailable, "connection to address={} failed: {}", address_, cause);
  // The peer of an established connection may already have restarted.
  if (received_frame_count_ == 0) {
    reconnect_time_ = runtime_.get_monotonic_time() + options_.reconnect_backoff;
  }
  pending_calls_.fail_all_calls(status_);
  is_closed_.notify_all();
}

Task<Status> ClientConnection::receive_responses() {
  VARVE_CO_ASSIGN_OR_RETURN(socket_, co_await runtime_.connect(address_));
  if (tls_ != nullptr) {
    VARVE_CO_ASSIGN_OR_RETURN(SecuredSocket secured, co_await tls_->connect(std::move(socket_)));
    socket_ = std::move(secured.socket);
  }
  writer_->start(*socket_);
  SocketReader reader(*socket_);
  VARVE_CO_RETURN_IF_ERROR(co_await read_preamble(reader));
  for (PeerIncarnation peer;;) {
    record_received_frame();
    VARVE_CO_ASSIGN_OR_RETURN(Frame frame, co_await read_frame(reader));
    const auto code = static_cast<StatusCode>(frame.header.status_code);
    // Releases 0.1.0 and 0.2.0 return kUnimplemented, by which a starting node detects them.
    if (frame.header.method == identify_method && code == StatusCode::kUnavailable)
      co_return make_error(code, "{}", to_string_view(frame.body));
    if (frame.header.method == incarnation_method && code == StatusCode::kOk &&
        options_.incarnations != nullptr) {
      peer = options_.incarnations->observe_peer(frame.body);
    }
    VARVE_CO_RETURN_IF_ERROR(peer.check_is_latest());
    if (code == StatusCode::kOk) {
      pending_calls_.complete_call(frame.header.call_id, std::move(frame.body));
    } else {
      pending_calls_.complete_call(frame.header.call_id,
                                   make_error(code, "{}", to_string_view(frame.body)));
    }
  }
}

void ClientConnection::record_received_frame() {
  ++received_frame_count_;
  needs_probe_ = false;
  has_received_.notify_all();
}

// The first iteration awaits the peer's preamble; each later one awaits any frame after a ping.
Task<Status> ClientConnection::detect_unresponsiveness() {
  uint64_t frame_count = 0;
  while (true) {
    if (received_frame_count_ == frame_count) {
      co_await has_received_.wait_for(options_.response_timeout);
    }
    // If this process was paused, the response may be waiting in the socket.
    if (received_frame_count_ == frame_count) {
      co_await has_received_.wait_for(100ms);
    }
    if (received_frame_count_ == frame_count) {
      co_return make_error(StatusCode::kUnavailable, "peer was unresponsive for {} ms",
                           options_.response_timeout / 1ms);
    }
    while (!needs_probe_) co_await is_probe_requested_.wait();
    frame_count = received_frame_count_;
    write_frame(*writer_, {.call_id = pending_calls_.allocate_id(), .method = ping_method},
                ByteSpan());
  }
}

}  // namespace varve::rpc
