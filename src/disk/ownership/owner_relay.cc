#include "disk/ownership/owner_relay.h"

#include "runtime/combinators.h"

namespace varve::disk {
namespace {

using SendFunction = std::function<Task<Result<OwnerResponse>>(OwnerRequest, Duration)>;

// Returns a timeout error once the owner has not reported an active fold for three
// operation_timeouts. An owner of an older release never reports one.
Task<Result<OwnerResponse>> wait_for_timeout(ServerContext& context, DiskId disk_id,
                                             SendFunction send) {
  const Duration interval = context.options.operation_timeout;
  OwnerRequest request = make_owner_request(disk_id);
  request.mutable_describe();
  MonotonicTime deadline = context.get_deadline(3 * interval);
  while (context.get_deadline(interval) < deadline) {
    co_await sleep_for(interval);
    const Result<OwnerResponse> response = co_await send(request, interval / 4);
    if (response.ok() && response->has_active_requested_fold())
      deadline = context.get_deadline(3 * interval);
  }
  co_await sleep_until(deadline);
  co_return make_error(StatusCode::kDeadlineExceeded,
                       "the owner of disk_id={} has not responded for {} ms", disk_id,
                       3 * interval / 1ms);
}

Task<Result<OwnerResponse>> send_with_timeout(ServerContext& context, OwnerRequest request,
                                              SendFunction send) {
  const DiskId disk_id{request.disk_id()};
  std::optional<Result<OwnerResponse>> response;
  std::optional<Result<OwnerResponse>> timeout_error;
  Condition is_done;
  TaskGroup tasks;
  tasks.spawn(store_result(send(std::move(request), Duration::max()), response, is_done));
  tasks.spawn(store_result(wait_for_timeout(context, disk_id, send), timeout_error, is_done));
  while (!response && !timeout_error) co_await is_done.wait();
  co_return response ? *std::move(response) : *std::move(timeout_error);
}

Task<Result<OwnerResponse>> send_directly(ServerContext& context, NodeId owner_id,
                                          OwnerRequest request) {
  return send_with_timeout(
      context, std::move(request), [&context, owner_id](OwnerRequest message, Duration timeout) {
        return call_server_node<OwnerResponse>(context, owner_id, owner_request_method,
                                               std::move(message), timeout);
      });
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
  if (!relay_id) co_return co_await send_directly(context, owner_id, std::move(request));
  const auto send_through_relay = [&](OwnerRequest message, Duration timeout) {
    OwnerRelayRequest relay_request;
    relay_request.set_node_id(get_value(owner_id));
    *relay_request.mutable_request() = std::move(message);
    return call_server_node<OwnerResponse>(context, *relay_id, owner_relay_method,
                                           std::move(relay_request), timeout);
  };
  co_return co_await send_with_timeout(context, std::move(request), send_through_relay);
}

Task<Result<OwnerResponse>> relay_owner_request(ServerContext& context, OwnerRelayRequest request) {
  const NodeId owner_id{request.node_id()};
  if (!request.has_request()) {
    VARVE_CO_RETURN_IF_ERROR(co_await probe_node(context, owner_id));
    co_return OwnerResponse();
  }
  co_return co_await send_directly(context, owner_id, request.request());
}

}  // namespace varve::disk
