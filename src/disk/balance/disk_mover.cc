#include "disk/balance/disk_mover.h"

#include <spdlog/spdlog.h>

#include <set>

#include "disk/balance/balance_plan.h"
#include "disk/catalog/retry.h"
#include "disk/server/owner_operations.h"
#include "runtime/combinators.h"

namespace varve::disk {

namespace {

constexpr size_t max_concurrent_request_count = 64;
constexpr size_t max_move_count = 256;
constexpr Duration max_move_wait = 3s;
// The overloaded nodes, which matter most, are the last to respond.
constexpr Duration load_timeout = 2s;

OwnerRequest make_release_request(DiskMove move, OwnerRequest::Release::Condition condition,
                                  const meta::OperationGuard& guard = {}) {
  OwnerRequest request = make_owner_request(move.disk_id, guard);
  request.mutable_release()->set_next_node_id(get_value(move.destination));
  request.mutable_release()->set_condition(condition);
  return request;
}

// It is sent once, since a repeated request could reach the destination and move the disk again.
Task<Status> request_move(ServerContext& context, NodeId owner_id, DiskMove move) {
  co_return get_status(co_await call_server_node<OwnerResponse>(
      context, owner_id, owner_request_method,
      make_release_request(move, OwnerRequest::Release::ONLY_GATEWAYS_ATTACHED), max_move_wait));
}

Task<> release_local_disk(LocalDisk local, NodeId destination) {
  const OwnerRequest request = make_release_request({local.disk->get_id(), destination},
                                                    OwnerRequest::Release::ONLY_GATEWAYS_ATTACHED);
  (co_await perform_owner_request(std::move(local), request)).IgnoreError();
}

std::map<DiskId, NodeId> map_disks_to_owners(const std::map<NodeId, LoadResponse>& loads) {
  std::map<DiskId, NodeId> owner_ids;
  for (const auto& [node_id, load] : loads) {
    for (const ThreadLoad& thread : load.threads()) {
      for (const DiskLoad& disk : thread.movable_disks())
        owner_ids[DiskId{disk.disk_id()}] = node_id;
    }
  }
  return owner_ids;
}

}  // namespace

Task<Status> move_disk_to_node(DiskServer& server, DiskId disk_id, NodeId destination,
                               meta::OperationGuard guard) {
  ServerContext& context = server.get_context();
  co_return co_await retry_with_backoff(
      context.options.operation_timeout, [&](bool) -> Task<Status> {
        const Status status = co_await acquire_disk_on_node(context, disk_id, destination,
                                                            context.options.operation_timeout);
        if (!absl::IsAborted(status)) co_return status;
        VARVE_CO_RETURN_IF_ERROR(get_status(co_await server.call_owner(
            make_release_request({disk_id, destination}, OwnerRequest::Release::ALWAYS, guard))));
        // The release may have waited for a fold until after the time for retries.
        co_return co_await acquire_disk_on_node(context, disk_id, destination,
                                                context.options.operation_timeout);
      });
}

Task<> evacuate_while_slow(DiskServer& server) {
  ServerContext& context = server.get_context();
  TaskGroup moves;
  while (true) {
    co_await sleep_for(server.get_streams().find_stream() == nullptr ? 1s : 100ms);
    const std::shared_ptr<OwnedStream> stream = server.get_streams().find_stream();
    if (stream == nullptr || !context.health.is_slow(context.node_id)) continue;
    const std::vector<NodeId> successors = list_successors(context, context.node_id);
    if (successors.empty()) continue;
    for (const auto& [disk_id, disk] : std::map(stream->get_state().disks)) {
      if (disk->is_closed() || disk->attachments.empty() ||
          !disk->attachments.are_all_resumable() || disk->operation_mutex.get_used_count() > 0) {
        continue;
      }
      moves.spawn(release_local_disk(
          {stream, disk}, successors[disk->attachments.get_gateway_id() % successors.size()]));
    }
  }
}

Task<Status> balance_disk_load(DiskServer& server, IsolationPlanner& isolation_planner) {
  ServerContext& context = server.get_context();
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, node] : context.membership.get_nodes()) {
    if (meta::is_available_server(node) && !context.health.is_slow(node_id))
      node_ids.push_back(node_id);
  }
  std::map<NodeId, LoadResponse> loads;
  Status status = co_await attempt_each_concurrently(
      node_ids.size(), max_concurrent_request_count, [&](size_t index) -> Task<Status> {
        VARVE_CO_ASSIGN_OR_RETURN(loads[node_ids[index]], co_await call_server_node<LoadResponse>(
                                                              context, node_ids[index], load_method,
                                                              LoadRequest(), load_timeout));
        co_return Status();
      });

  const std::map<DiskId, NodeId> owner_ids = map_disks_to_owners(loads);
  std::vector<DiskMove> moves =
      isolation_planner.plan_moves(loads, context.runtime.get_monotonic_time());
  // The reported loads of these nodes are outdated by those moves.
  std::set<NodeId> changed_node_ids;
  for (const DiskMove& move : moves)
    changed_node_ids.insert({owner_ids.at(move.disk_id), move.destination});
  for (const auto plan_moves : {plan_node_moves, plan_disk_moves}) {
    for (const DiskMove& move : plan_moves(loads, max_move_count)) {
      if (moves.size() < max_move_count && !changed_node_ids.contains(move.destination) &&
          !changed_node_ids.contains(owner_ids.at(move.disk_id)) &&
          std::ranges::count(moves, move.disk_id, &DiskMove::disk_id) == 0) {
        moves.push_back(move);
      }
    }
  }
  if (!moves.empty()) spdlog::info("balancing disks move_count={}", moves.size());
  // Each gateway reconnects at once and is sent to the destination, which then acquires the disk.
  // An owner finishes a move that outlasts the wait, and reports the disk as unmovable meanwhile.
  (co_await attempt_each_concurrently(
       moves.size(), max_concurrent_request_count,
       [&](size_t index) {
         return request_move(context, owner_ids.at(moves[index].disk_id), moves[index]);
       }))
      .IgnoreError();
  co_return status;
}

}  // namespace varve::disk
