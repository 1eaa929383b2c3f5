#include "control/node_lifecycle.h"

#include "base/safety_rule.h"
#include "control/version_upgrade.h"
#include "meta/etcd_retry.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

constexpr const char* last_departure_key = "last_node_departure";
constexpr Duration journal_timeout = 10s;

struct RoleMinimum {
  const char* name;
  const std::string& (meta::NodeRecord::*get_address)() const;
  int node_count;
};
constexpr RoleMinimum role_minimums[] = {{"log", &meta::NodeRecord::log_address, 3},
                                         {"store", &meta::NodeRecord::store_address, 3},
                                         {"server", &meta::NodeRecord::server_address, 1}};

Status make_unknown_node_error(NodeId id) {
  return make_error(StatusCode::kNotFound, "there is no node with id={}", id);
}

// Node records are exempt from the wait for the metadata journal, and read_barrier_key is not.
// Returns false after journal_timeout.
Task<bool> wait_until_journaled(meta::MetaStore& meta) {
  if (!is_rule_enforced("control.departure_waits_for_journal")) co_return true;
  const auto read_barrier = [&]() -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult current,
                              co_await meta.get_current_snapshot({}));
    co_return get_status(co_await meta.list(meta::read_barrier_key, current.revision));
  };
  co_return (co_await run_with_timeout(journal_timeout, meta::retry_through_outage(read_barrier)))
      .ok();
}

// While mutate runs, context.membership has every earlier drain and removal. Otherwise concurrent
// removals each pass their checks, and together remove every copy of some data.
Task<Status> update_node_serially(meta::NodeContext context, NodeId id, meta::OperationGuard guard,
                                  std::function<Task<Status>(meta::NodeRecord&)> mutate) {
  const std::vector<std::string> keys{meta::get_node_key(id), last_departure_key};
  const auto update_node = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await attempt.read_many(keys));
    VARVE_CO_ASSIGN_OR_RETURN(auto node, meta::parse_versioned<meta::NodeRecord>(entries[0]));
    if (!node.exists()) co_return make_unknown_node_error(id);
    do {
      VARVE_CO_RETURN_IF_ERROR(co_await context.membership.refresh());
    } while (context.membership.get_revision() < entries[1].revision);
    VARVE_CO_RETURN_IF_ERROR(co_await mutate(node.value));
    attempt.put_message(keys[0], node.value);
    if (is_rule_enforced("control.departures_are_serial")) attempt.put(keys[1], keys[0]);
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await meta::run_transaction(context.meta, {.guard = guard}, update_node));
  if (co_await wait_until_journaled(context.meta)) co_return Status();
  co_return make_error(StatusCode::kFailedPrecondition,
                       "the change of node {} is in effect, but too few nodes have it in their "
                       "metadata journals, so a recovery of etcd could undo it; start or add "
                       "nodes, and repeat this command",
                       id);
}

Status check_remaining_nodes(const meta::Membership& membership,
                             const meta::NodeRecord& leaving_node, bool counts_lost_nodes) {
  for (const RoleMinimum& role : role_minimums) {
    const auto has_role = [&](const meta::NodeRecord& node) {
      return !(node.*role.get_address)().empty();
    };
    const auto remaining_count =
        std::ranges::count_if(membership.get_nodes(), [&](const auto& entry) {
          const meta::NodeRecord& node = entry.second;
          const bool is_lost =
              node.state() == meta::NODE_STATE_LOST ||
              (role.get_address == &meta::NodeRecord::log_address && node.is_log_lost());
          return node.id() != leaving_node.id() && has_role(node) && !node.is_removed() &&
                 !node.is_draining() && (counts_lost_nodes || !is_lost);
        });
    if (has_role(leaving_node) && remaining_count < role.node_count) {
      return make_error(StatusCode::kFailedPrecondition,
                        "without node {}, {} nodes would have the {} role, which needs {}; add a "
                        "node first",
                        leaving_node.id(), remaining_count, role.name, role.node_count);
    }
  }
  return {};
}

// The old node would seem to respond to pings, so that its copies would never be replaced.
Task<Status> check_address_is_free(meta::MetaStore& meta, const meta::NodeRecord& record) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult nodes,
                            co_await meta.list(meta::node_key_prefix));
  for (const meta::KeyValue& entry : nodes.entries) {
    if (entry.key == meta::cluster_version_key) continue;
    VARVE_CO_ASSIGN_OR_RETURN(const auto node, meta::parse_versioned<meta::NodeRecord>(entry));
    if (node.value.id() != record.id() && !node.value.is_removed() &&
        node.value.control_address() == record.control_address()) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "address {} belongs to node {}; remove that node first",
                           record.control_address(), node.value.id());
    }
  }
  co_return Status();
}

}  // namespace

Status make_removed_node_error(NodeId id) {
  return make_error(StatusCode::kFailedPrecondition,
                    "node {} was removed from the cluster; a replacement needs a new id", id);
}

Task<Status> register_node(meta::MetaStore& meta, meta::NodeRecord record) {
  const NodeId id{record.id()};
  record.set_supported_version(get_value(meta::supported_cluster_version));
  const auto replace_record = [&](meta::Versioned<meta::NodeRecord>& existing) {
    if (existing.value.is_removed()) return make_removed_node_error(id);
    record.set_is_draining(existing.value.is_draining());
    existing.value = record;
    return Status();
  };
  co_return co_await meta::retry_through_outage([&]() -> Task<Status> {
    Status status;
    // Another node can set the version of a new cluster first.
    while (absl::IsAborted(status = co_await join_cluster_version(meta))) {
    }
    VARVE_CO_RETURN_IF_ERROR(status);
    VARVE_CO_RETURN_IF_ERROR(co_await check_address_is_free(meta, record));
    co_return (co_await meta::update_message<meta::NodeRecord>(meta, {}, meta::get_node_key(id),
                                                               replace_record))
        .status();
  });
}

Task<Status> set_node_state(meta::MetaStore& meta, NodeId id, meta::NodeState state) {
  const auto set_state = [&](meta::Versioned<meta::NodeRecord>& node) {
    if (!node.value.is_removed()) node.value.set_state(state);
    return node.exists() ? Status() : make_unknown_node_error(id);
  };
  co_return (
      co_await meta::update_message<meta::NodeRecord>(meta, {}, meta::get_node_key(id), set_state))
      .status();
}

Task<Status> set_log_lost(meta::MetaStore& meta, NodeId id, bool is_lost) {
  const auto set_flag = [&](meta::Versioned<meta::NodeRecord>& node) {
    node.value.set_is_log_lost(is_lost);
    return node.exists() ? Status() : make_unknown_node_error(id);
  };
  co_return (
      co_await meta::update_message<meta::NodeRecord>(meta, {}, meta::get_node_key(id), set_flag))
      .status();
}

Task<Status> set_node_draining(meta::NodeContext context, NodeId id, bool is_draining,
                               meta::OperationGuard guard) {
  // Only a removal has to take effect without the journal: it frees an address for a replacement.
  if (!co_await wait_until_journaled(context.meta)) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "node {} is unchanged, because too few nodes keep up with their metadata "
                         "journals; start or add nodes first",
                         id);
  }
  co_return co_await update_node_serially(
      context, id, guard, [&](meta::NodeRecord& node) -> Task<Status> {
        if (node.is_removed()) co_return make_removed_node_error(id);
        node.set_is_draining(is_draining);
        co_return is_draining
            ? check_remaining_nodes(context.membership, node, /*counts_lost_nodes=*/true)
            : Status();
      });
}

Task<Status> remove_node(meta::NodeContext context, NodeId id,
                         std::function<Task<Status>()> check_redundancy,
                         meta::OperationGuard guard) {
  co_return co_await update_node_serially(
      context, id, guard, [&](meta::NodeRecord& node) -> Task<Status> {
        if (check_redundancy) VARVE_CO_RETURN_IF_ERROR(co_await check_redundancy());
        // Removing a node that is down leaves no fewer running ones.
        const bool counts_lost_nodes = node.state() != meta::NODE_STATE_UP;
        node.set_is_removed(true);
        node.set_state(meta::NODE_STATE_LOST);
        co_return check_remaining_nodes(context.membership, node, counts_lost_nodes);
      });
}

Task<bool> ping_node(meta::NodeContext context, NodeId id, Duration timeout) {
  const meta::NodeRecord* node = context.membership.find_node(id);
  if (node == nullptr) co_return false;
  co_return (co_await context.rpc.call(node->control_address(), rpc::ping_method, {}, timeout))
      .ok();
}

}  // namespace varve::control
