#include "disk/ownership/owner_protocol.h"

namespace varve::disk {

Task<Result<meta::NodeRecord>> find_server_node(meta::NodeContext context, NodeId node_id) {
  if (context.membership.find_node(node_id) == nullptr) {
    VARVE_CO_RETURN_IF_ERROR(co_await context.membership.refresh());
  }
  const meta::NodeRecord* node = context.membership.find_node(node_id);
  if (node == nullptr || node->is_removed() || node->server_address().empty()) {
    co_return make_error(StatusCode::kUnavailable, "node {} is not a disk server of this cluster",
                         node_id);
  }
  co_return *node;
}

Task<Result<ProbeResponse>> probe_stream(meta::NodeContext context, StreamId stream_id,
                                         const log::StreamRecord& stream, DiskId disk_id,
                                         Duration timeout) {
  ProbeRequest request;
  request.set_stream_id(get_value(stream_id));
  request.set_thread_index(stream.thread_index());
  request.set_disk_id(get_value(disk_id));
  return call_server_node<ProbeResponse>(context, NodeId{stream.node_id()}, probe_method,
                                         std::move(request), timeout);
}

}  // namespace varve::disk
