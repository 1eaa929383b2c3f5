#include "disk/ownership/owner_relay.h"

#include "runtime/combinators.h"

namespace varve::disk {
namespace {

Duration get_request_timeout(const ServerContext& context) {
  return 3 * context.options.operation_timeout;
}

Task<Status> probe_node(ServerContext& context, NodeId node_id) {
  co_return get_status(co_await call_server_node<ProbeResponse>(
      context, node_id, probe_method, ProbeRequest(), 2 * context.options.owner_timeout));
}

// Returns nothing if this node reaches owner_id, or if no successor does. A node of an older
// release lacks owner_relay_method, and so is never selected.
Task<std::optional<NodeId>> select_relay(ServerContext& context, NodeId owner_id) {
  if (owner_id == context.node_id || (co_await probe_node(context, owner_id)).ok())
    co_return std::nullopt;
  OwnerRelayRequest probe;
  probe.set_node_id(get_value(owner_id));
  std::vector<NodeId> node_ids = list_successors(context, owner_id);
  std::erase(node_ids, context.node_id);
  std::vector<Task<Result<OwnerResponse>>> probes;
  probes.reserve(node_ids.size());
  for (const NodeId node_id : node_ids) {
    probes.push_back(call_server_node<OwnerResponse>(context, node_id, owner_relay_method, probe,
                                                     3 * context.options.owner_timeout));
  }
  const auto responses = co_await wait_for_all(std::move(probes));
  for (size_t index = 0; index < responses.size(); ++index) {
    if (responses[index].ok()) co_return node_ids[index];
  }
  co_return std::nullopt;
}

}  // namespace

Task<Result<OwnerResponse>> send_owner_request(ServerContext& context, NodeId owner_id,
                                               OwnerRequest request) {
  const std::optional<NodeId> relay_id = co_await select_relay(context, owner_id);
  if (!relay_id) {
    co_return co_await call_server_node<OwnerResponse>(context, owner_id, owner_request_method,
                                                       request, get_request_timeout(context));
  }
  OwnerRelayRequest relay_request;
  relay_request.set_node_id(get_value(owner_id));
  *relay_request.mutable_request() = std::move(request);
  co_return co_await call_server_node<OwnerResponse>(context, *relay_id, owner_relay_method,
                                                     relay_request, get_request_timeout(context));
}

Task<Result<OwnerResponse>> relay_owner_request(ServerContext& context, OwnerRelayRequest request) {
  const NodeId owner_id{request.node_id()};
  if (!request.has_request()) {
    VARVE_CO_RETURN_IF_ERROR(co_await probe_node(context, owner_id));
    co_return OwnerResponse();
  }
  co_return co_await call_server_node<OwnerResponse>(
      context, owner_id, owner_request_method, request.request(), get_request_timeout(context));
}

}  // namespace varve::disk
