#include "disk/protocol/owner_protocol.h"

#include "health/successors.h"

namespace varve::disk {

OwnerRequest make_owner_request(DiskId disk_id, const meta::OperationGuard& guard) {
  OwnerRequest request;
  request.set_disk_id(get_value(disk_id));
  request.set_guard_key(guard.key);
  request.set_guard_revision(get_value(guard.revision));
  request.set_guard_effect_key(guard.effect_key);
  return request;
}

meta::OperationGuard get_guard(const OwnerRequest& request) {
  return {request.guard_key(), meta::Revision{request.guard_revision()},
          request.guard_effect_key()};
}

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

Task<Status> acquire_disk_on_node(meta::NodeContext context, DiskId disk_id, NodeId node_id,
                                  Duration timeout) {
  OwnerRequest request = make_owner_request(disk_id);
  request.mutable_describe();
  co_return get_status(co_await call_server_node<OwnerResponse>(
      context, node_id, owner_request_method, request, timeout));
}

std::vector<NodeId> list_successors(meta::NodeContext context, NodeId node_id) {
  std::map<std::string, NodeId> ids_by_address;
  std::vector<std::string> addresses;
  for (const auto& [id, node] : context.membership.get_nodes()) {
    if (!meta::is_available_server(node) || context.health.is_slow(id)) continue;
    ids_by_address[addresses.emplace_back(node.nbd_address())] = id;
  }
  const meta::NodeRecord* const node = context.membership.find_node(node_id);
  addresses = health::rank_successors(node == nullptr ? "" : node->nbd_address(), addresses);
  std::vector<NodeId> successors(std::min(addresses.size(), health::successor_count));
  for (size_t index = 0; index < successors.size(); ++index)
    successors[index] = ids_by_address.at(addresses[index]);
  return successors;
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
