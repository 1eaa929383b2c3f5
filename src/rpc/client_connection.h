#pragma once

#include <string>

#include "rpc/frame.h"
#include "rpc/pending_call.h"
#include "rpc/tls.h"
#include "runtime/runtime.h"

namespace varve::rpc {

class IncarnationTable;

struct RpcClientOptions {
  // Calls fail while this many bytes are unsent on their connection.
  size_t max_send_queue_size = 128 * mebibyte;
  // Calls fail at once for this long after a connection attempt has failed.
  Duration reconnect_backoff = 20ms;
  // A connection is closed if its handshake or a probe gets no response for this long.
  Duration response_timeout = 5s;
  std::string cluster_id = {};  // Unless empty, calls to a server of another cluster fail.
  IncarnationTable* incarnations = nullptr;  // Unless null, calls to a superseded process fail.
};

// One connection of an RpcClient, from the connection attempt until it fails; it is never reopened.
// A call that ends without a response triggers a ping, which tells a slow handler from an
// unresponsive peer. An idle connection has no timer. Thread: owned by one event loop.
class ClientConnection {
 public:
  ClientConnection(Runtime& runtime, const TlsContext* tls, std::string address,
                   const RpcClientOptions& options);

  Status send_request(Method method, std::span<const Buffer> body, PendingCall& call);
  bool should_be_replaced() const {
    return !status_.ok() && runtime_.get_monotonic_time() >= reconnect_time_;
  }

 private:
  friend class PendingCall;

  Task<> run_connection();
  Task<Status> receive_responses();
  Task<Status> detect_unresponsiveness();
  Task<> close_after(Task<Status> task);
  void record_received_frame();

  Runtime& runtime_;
  const TlsContext* tls_;
  std::string address_;
  RpcClientOptions options_;
  Status status_;  // Not ok once the connection is closed.
  MonotonicTime reconnect_time_;
  uint64_t received_frame_count_ = 0;  // The preamble counts as one.
  bool needs_probe_ = false;
  Condition is_closed_;
  Condition has_received_;
  Condition is_probe_requested_;
  PendingCalls pending_calls_;
  std::unique_ptr<Socket> socket_;
  std::optional<SocketWriter> writer_;
  TaskGroup tasks_;
};

}  // namespace varve::rpc
