#pragma once

#include "log/log_protocol.h"
#include "meta/cluster/node_context.h"
#include "runtime/task_group.h"

// Requests to log nodes, addressed by node id.

namespace varve::log {

inline Result<std::string> find_log_address(const meta::NodeContext& context, NodeId node_id) {
  const meta::NodeRecord* node = context.membership.find_node(node_id);
  if (node != nullptr && !node->log_address().empty()) return node->log_address();
  return make_error(StatusCode::kUnavailable, "node_id={} has no known log address", node_id);
}

inline Task<Result<Buffer>> call_log_node(meta::NodeContext context, NodeId node_id,
                                          rpc::Method method, BufferChain body, Duration timeout) {
  VARVE_CO_ASSIGN_OR_RETURN(std::string address, find_log_address(context, node_id));
  co_return co_await context.rpc.call(std::move(address), method, std::move(body), timeout);
}

// Sets the target of request, and sends it.
template <typename Request>
Task<Result<Buffer>> send_recovery_request(meta::NodeContext context, NodeId node_id,
                                           StreamId stream_id, rpc::Method method, Request request,
                                           Duration timeout) {
  request.mutable_target()->set_node_id(get_value(node_id));
  request.mutable_target()->set_stream_id(get_value(stream_id));
  return call_log_node(context, node_id, method, {serialize_message(request)}, timeout);
}

template <typename Response>
Task<Result<Response>> parse_log_response(Task<Result<Buffer>> call) {
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer response, co_await call);
  co_return parse_message<Response>(response);
}

// Awaits call(node), a Task<Status>, for nodes in order until required_count calls have succeeded,
// and cancels the rest. One more call starts after each failure, and after each hedge_delay without
// a result. Returns kUnavailable, with the error of each node, if too few succeed.
template <typename Function>
Task<Status> call_nodes_with_hedging(std::vector<NodeId> nodes, size_t required_count,
                                     Duration hedge_delay, Function call) {
  size_t success_count = 0;
  size_t allowed_call_count = required_count;
  std::string errors;
  Condition is_call_finished;
  const auto run_call = [&](NodeId node_id) -> Task<> {
    const Status status = co_await call(node_id);
    ++(status.ok() ? success_count : allowed_call_count);
    if (!status.ok()) errors += fmt::format("; node_id={}: {}", node_id, status);
    is_call_finished.notify_all();
  };
  TaskGroup calls;
  for (size_t call_count = 0; success_count < required_count;) {
    if (call_count < std::min(allowed_call_count, nodes.size())) {
      calls.spawn(run_call(nodes[call_count++]));
    } else if (calls.empty()) {
      co_return make_error(StatusCode::kUnavailable, "{} of {} required log nodes succeeded{}",
                           success_count, required_count, errors);
    } else if (call_count == nodes.size()) {
      co_await is_call_finished.wait();
    } else if (!co_await is_call_finished.wait_for(hedge_delay)) {
      ++allowed_call_count;
    }
  }
  co_return Status();
}

}  // namespace varve::log
