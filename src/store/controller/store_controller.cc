#include "store/controller/store_controller.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "meta/gc_epoch.h"
#include "meta/transaction_limits.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"
#include "store/compat/ledger_import.h"
#include "store/compat/loss_counts.h"
#include "store/controller/ledger_access.h"
#include "store/controller/table_update.h"
#include "store/controller/vacated_members.h"
#include "store/placement/placement_view.h"
#include "store/placement/space_budget.h"
#include "store/protocol/store_protocol.h"

namespace varve::store {

namespace {

constexpr Duration update_retry_delay = 250ms;
constexpr Duration min_update_interval = 100ms;
constexpr Duration max_update_interval = 5s;
// Each departure adds a comparison to the transaction that updates the table.
constexpr size_t max_departure_count = meta::max_guarded_operation_count - 3;
// An unresponsive node delays an update of the table by this much.
constexpr Duration report_timeout = 250ms;
constexpr Duration scrub_poll_timeout = 10s;

std::map<NodeId, meta::NodeRecord> get_store_nodes(const meta::Membership& membership) {
  std::map<NodeId, meta::NodeRecord> nodes = membership.get_nodes();
  std::erase_if(nodes, [](const auto& node) {
    const meta::NodeRecord& record = node.second;
    return record.store_address().empty() || record.state() == meta::NODE_STATE_LOST;
  });
  return nodes;
}

std::string get_failure_domain(NodeId id, const meta::NodeRecord& record) {
  return record.failure_domain().empty() ? meta::get_node_key(id) : record.failure_domain();
}

std::map<NodeId, TableMember> select_members(const meta::Membership& membership,
                                             InventoryRecords& records) {
  std::map<NodeId, TableMember> members;
  for (const auto& [id, node] : get_store_nodes(membership)) {
    if (records[id].value.has_failed_device()) continue;
    members[id] = {get_failure_domain(id, node), node.capacity_bytes(), node.is_draining()};
  }
  return members;
}

Task<Result<StoreReport>> request_report(meta::NodeContext context, std::string address,
                                         Duration timeout) {
  return context.rpc.call_with_message<StoreReport>(std::move(address), get_store_report_method,
                                                    StoreReportRequest(), timeout);
}

// Adds the inventory in etcd of the members and the lost nodes that have sent no report.
Task<Status> add_unresponsive_nodes(meta::NodeContext context, const PartitionTable& table,
                                    meta::Revision revision,
                                    std::map<NodeId, StoreNodeStatus>& nodes) {
  std::set<NodeId> unresponsive_ids = list_possible_holders(table, context.membership);
  std::erase_if(unresponsive_ids, [&](NodeId id) { return nodes.contains(id); });
  if (unresponsive_ids.empty()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(InventoryRecords records,
                            co_await read_inventory_records(context.meta, revision));
  for (const NodeId id : unresponsive_ids) {
    *nodes[id].report.mutable_stripes() = records[id].value.stripes();
    *nodes[id].report.mutable_inventory() = std::move(records[id].value);
  }
  co_return Status();
}

// Leaves the members as they are unless the status shows that the others have space for their data.
Task<> vacate_members(meta::NodeContext context, std::set<NodeId> ids,
                      std::map<NodeId, TableMember>& members) {
  if (ids.empty()) co_return;
  const Result<StoreStatus> status = co_await get_store_status(context);
  if (!status.ok()) co_return;
  std::set<NodeId> unused_ids = ids;
  for (const auto& [id, member] : members) {
    if (is_vacated(member)) unused_ids.insert(id);
  }
  const std::optional<SpaceForecast> forecast =
      forecast_space(*status, unused_ids, /*loss_count=*/1);
  if (!forecast || !forecast->does_fit()) co_return;
  for (const NodeId id : ids) {
    spdlog::info("all store nodes repair the data of an empty one: node_id={}", id);
    members.at(id).capacity_bytes = vacated_capacity_bytes;
  }
}

// Returns the full members that must not inherit the data of a departing one. A node that returns
// gets its share back even if it is full, since it may still have that data.
Task<Result<std::set<NodeId>>> list_avoided_members(meta::MetaStore& meta,
                                                    const std::map<NodeId, TableMember>& previous,
                                                    const std::map<NodeId, TableMember>& members) {
  const auto list_active_ids = [](const std::map<NodeId, TableMember>& table_members) {
    std::set<NodeId> ids;
    for (const auto& [id, member] : table_members) {
      if (!member.is_draining) ids.insert(id);
    }
    return ids;
  };
  const std::set<NodeId> previous_ids = list_active_ids(previous), ids = list_active_ids(members);
  std::set<NodeId> full_ids;
  if (ids == previous_ids || !std::ranges::includes(previous_ids, ids)) co_return full_ids;
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await meta.list(full_node_key_prefix));
  for (const NodeId id : ids) {
    const std::string key = fmt::format("{}{}", full_node_key_prefix, get_value(id));
    if (std::ranges::count(listing.entries, key, &meta::KeyValue::key) > 0) full_ids.insert(id);
  }
  // If most are full, the others would be full next.
  if (ids.size() - full_ids.size() < std::max(copy_count, full_ids.size())) full_ids.clear();
  co_return full_ids;
}

// Returns the median of the members' live bytes per owned partition.
uint64_t compute_median_partition_bytes(const StoreStatus& status) {
  std::vector<uint64_t> sizes;
  for (const auto& [id, node] : status.nodes) {
    if (node.owned_partition_count > 0)
      sizes.push_back(node.report.live_bytes() / node.owned_partition_count);
  }
  std::ranges::sort(sizes);
  return sizes.empty() ? 0 : sizes[sizes.size() / 2];
}

// A put replaces a full owner with a fallback node, but repair and handoff send only to owners. So
// a partition leaves a full owner that refuses the copies on which its repair or a drain depends,
// and a stripe group likewise.
Task<BlockedPartitions> find_blocked_partitions(meta::NodeContext context,
                                                const PartitionTable& table,
                                                const RedundancyLedger& ledger) {
  BlockedPartitions blocked;
  const auto is_draining = [](const auto& member) { return member.second.is_draining; };
  if ((!ledger.has_debts() && std::ranges::none_of(table.members, is_draining)) ||
      !is_rule_enforced("store.blocked_partition_leaves_full_owner")) {
    co_return blocked;
  }
  const Result<meta::ListResult> full_keys = co_await context.meta.list(full_node_key_prefix);
  if (!full_keys.ok() || full_keys->entries.empty()) co_return blocked;
  const Result<StoreStatus> status = co_await get_store_status(context, report_timeout);
  if (!status.ok() || status->table_version != table.version) co_return blocked;
  const uint64_t partition_bytes = compute_median_partition_bytes(*status);
  for (const auto& [id, node] : status->nodes) {
    const StoreReport& report = node.report;
    if (report.is_full()) blocked.full_ids.insert(id);
    // A member that has just joined has yet to receive its share.
    const uint64_t awaited_bytes =
        subtract_saturating(partition_bytes * node.owned_partition_count, report.live_bytes());
    // Otherwise nearly full members would pass the partitions to each other without end.
    if (node.is_usable() && !report.is_full() &&
        report.available_bytes() >
            awaited_bytes + compute_narrowing_floor(report.capacity_bytes()) * 3 / 2) {
      blocked.target_ids.insert(id);
    }
    for (const uint32_t partition : report.refused_partitions()) {
      if (partition < partition_count &&
          (table.members.at(id).is_draining || !ledger.get_partition(partition).debts.empty())) {
        blocked.partitions.set(partition);
      }
    }
    if (!report.is_full()) continue;
    for (const GroupIndex index : report.refused_groups()) {
      if (index < table.groups.size()) blocked.group_members.emplace(index, id);
    }
    const auto is_draining_holder = [&](const Debt& debt) {
      return table.members.contains(debt.node_id) && table.members.at(debt.node_id).is_draining;
    };
    for (const GroupIndex index : report.stripes().awaiting_groups()) {
      if (std::ranges::any_of(ledger.get_group(index).debts, is_draining_holder))
        blocked.group_members.emplace(index, id);
    }
  }
  co_return blocked;
}

Task<Result<StoreScrubResponse>> run_scrub_phase(meta::NodeContext context, NodeId id,
                                                 std::string address, ScrubPhase phase) {
  StoreScrubRequest request;
  request.set_scrub_id(context.runtime.get_random());
  request.set_phase(phase);
  while (true) {
    Result<StoreScrubResponse> response =
        co_await context.rpc.call_with_message<StoreScrubResponse>(address, scrub_store_method,
                                                                   request, scrub_poll_timeout);
    if (!response.ok() || response->is_finished()) co_return response;
    // A node whose device has stalled still responds.
    if (!get_store_nodes(context.membership).contains(id)) {
      co_return absl::UnavailableError("it was declared lost during the scrub");
    }
  }
}

}  // namespace

Task<Status> update_partition_table(meta::NodeContext context, BlockLayout layout) {
  std::vector<std::string> keys{partition_table_key, ledger_key, last_loss_report_key,
                                meta::lost_block_key};
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await context.meta.get_many(std::move(keys)));
  const meta::KeyValue& table_entry = entries[0];
  const meta::KeyValue& ledger_entry = entries[1];
  const meta::Revision loss_report_revision = entries[2].revision;
  const bool is_loss_recorded = entries[3].exists();
  VARVE_CO_ASSIGN_OR_RETURN(PartitionTable table, PartitionTable::parse(table_entry));
  const meta::Revision min_revision =
      std::max({table_entry.revision, ledger_entry.revision, loss_report_revision});
  VARVE_CO_ASSIGN_OR_RETURN(InventoryRecords records,
                            co_await read_inventory_records(context.meta, min_revision));
  VARVE_CO_RETURN_IF_ERROR(co_await context.membership.refresh());
  std::map<NodeId, TableMember> members = select_members(context.membership, records);

  meta::Transaction transaction;
  for (const auto& [id, member] : table.members) {
    if (members.contains(id)) continue;
    // A departing node may still be running, and must not add a partition unnoticed.
    if (transaction.comparisons.size() < max_departure_count) {
      transaction.require_revision(get_inventory_key(id), records[id].revision);
    } else {
      members.emplace(id, member);
    }
  }
  VARVE_CO_ASSIGN_OR_RETURN(
      ClusterHoldings holdings,
      parse_holdings(records, list_possible_holders(table, context.membership)));
  std::optional<RedundancyLedger> ledger;
  // Nodes of the previous release do not publish what clears the debts of a stripe group.
  if (ledger_entry.exists() || context.membership.has_version(meta::ClusterVersion::v3)) {
    VARVE_CO_ASSIGN_OR_RETURN(ledger, load_ledger(ledger_entry, table, holdings));
    keep_vacated_members(table, *ledger, members);
    co_await vacate_members(context, list_members_to_vacate(*ledger, holdings, members), members);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const std::set<NodeId> full_ids,
                            co_await list_avoided_members(context.meta, table.members, members));
  BlockedPartitions blocked;
  if (ledger && members == table.members)
    blocked = co_await find_blocked_partitions(context, table, *ledger);
  const TableVersion version = table.version;
  const auto [update, has_real_loss] = co_await run_in_worker(
      [layout, full_ids, blocked, is_loss_recorded, table = std::move(table),
       ledger = std::move(ledger), members = std::move(members), holdings = std::move(holdings)] {
        PlacementUpdate result =
            compute_placement_update(table, ledger, members, holdings, layout, full_ids, blocked);
        const bool counts_losses = result.table && !ledger;
        if (counts_losses && is_loss_recorded) preserve_total_loss_counts(table, *result.table);
        const bool is_real = counts_losses && has_new_real_loss(table, *result.table, holdings);
        return std::pair(std::move(result), is_real);
      });

  std::string ledger_value = update.ledger ? update.ledger->serialize() : "";
  if (update.table) {
    transaction.put(partition_table_key, table_entry.revision, update.table->serialize());
  } else if (ledger_value != ledger_entry.value) {
    transaction.require_revision(partition_table_key, table_entry.revision);
  } else {
    co_return Status();
  }
  if (update.ledger) {
    transaction.put(ledger_key, ledger_entry.revision, std::move(ledger_value));
  } else {
    transaction.require_revision(ledger_key, ledger_entry.revision);
    transaction.require_revision(last_loss_report_key, loss_report_revision);
    if (has_real_loss) transaction.mutations.push_back({meta::lost_block_key, ""});
  }
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(context.meta, {}, std::move(transaction)));
  if (!result.is_applied) {
    co_return make_error(StatusCode::kAborted,
                         "the inputs of an update of table_version={} have changed", version);
  }
  if (update.table) {
    spdlog::info("updated the partition table: version={} member_count={}", update.table->version,
                 update.table->members.size());
  }
  co_return Status();
}

Task<> maintain_partition_table(meta::NodeContext context, BlockLayout layout) {
  bool needs_update = true;
  Condition has_input_changed;
  const auto request_update = [&](const std::vector<meta::KeyValue>& /*entries*/) {
    needs_update = true;
    has_input_changed.notify_all();
  };
  // Watching the table too undoes an update by a former controller that had stale inputs.
  const meta::PrefixWatcher table_watcher(context.meta, partition_table_key, request_update);
  const meta::PrefixWatcher ledger_watcher(context.meta, ledger_key, request_update);
  const meta::PrefixWatcher node_watcher(context.meta, meta::node_key_prefix, request_update);
  const meta::PrefixWatcher inventory_watcher(context.meta, inventory_key_prefix, request_update);
  while (true) {
    // The timeout recovers from an update that was based on a stale read.
    if (!needs_update) co_await has_input_changed.wait_for(max_update_interval);
    needs_update = false;
    const Status status = co_await update_partition_table(context, layout);
    needs_update |= !status.ok();
    co_await sleep_for(status.ok() ? min_update_interval : update_retry_delay);
  }
}

Task<Result<StoreStatus>> get_store_status(meta::NodeContext context, Duration timeout) {
  const std::map<NodeId, meta::NodeRecord> store_nodes = get_store_nodes(context.membership);
  std::vector<Task<Result<StoreReport>>> requests;
  requests.reserve(store_nodes.size());
  for (const auto& [id, record] : store_nodes) {
    requests.push_back(request_report(context, record.store_address(), timeout));
  }
  std::vector<Result<StoreReport>> reports = co_await wait_for_all(std::move(requests));
  std::map<NodeId, StoreNodeStatus> nodes;
  auto report = reports.begin();
  for (const auto& [id, record] : store_nodes) {
    if (report->ok()) nodes[id] = {.is_responsive = true, .report = *std::move(*report)};
    ++report;
  }
  const std::vector<std::string> keys{partition_table_key, ledger_key};
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult snapshot,
                            co_await context.meta.get_current_snapshot(keys));
  VARVE_CO_ASSIGN_OR_RETURN(const PartitionTable table, PartitionTable::parse(snapshot.entries[0]));
  VARVE_CO_RETURN_IF_ERROR(
      co_await add_unresponsive_nodes(context, table, snapshot.revision, nodes));
  for (const auto& [id, record] : context.membership.get_nodes()) {
    if (nodes.contains(id)) nodes[id].failure_domain = get_failure_domain(id, record);
  }
  ClusterHoldings holdings;
  for (const auto& [id, node] : nodes) {
    VARVE_CO_ASSIGN_OR_RETURN(holdings[id],
                              NodeHoldings::parse(node.report.inventory(), node.report.stripes()));
  }
  VARVE_CO_ASSIGN_OR_RETURN(RedundancyLedger ledger,
                            load_ledger(snapshot.entries[1], table, holdings));
  StoreStatus status = compute_store_status(table, std::move(ledger), holdings, std::move(nodes));
  status.suspects_real_loss = !are_suspicions_precautionary(table, status.ledger, holdings);
  // A report is ahead of etcd, by which a drained node is judged once it has stopped.
  for (auto& [id, node] : status.nodes) {
    if (!node.is_drained) continue;
    VARVE_CO_ASSIGN_OR_RETURN(const auto record, co_await meta::get_versioned<InventoryRecord>(
                                                     context.meta, get_inventory_key(id)));
    node.is_drained = record.value.partitions().empty() && !record.value.has_pending_stripes() &&
                      !record.value.has_returned_device();
  }
  co_return status;
}

Task<Result<ScrubSummary>> scrub_store(meta::NodeContext context,
                                       std::function<Task<>()> run_cycle) {
  VARVE_CO_RETURN_IF_ERROR(co_await context.membership.refresh());
  std::map<NodeId, meta::NodeRecord> nodes = get_store_nodes(context.membership);
  ScrubSummary summary;
  for (const ScrubPhase phase :
       {SCRUB_PHASE_VERIFY_PACKS, SCRUB_PHASE_CHECK_LOCATORS, SCRUB_PHASE_CHECK_COPIES}) {
    if (phase == SCRUB_PHASE_CHECK_LOCATORS && run_cycle) co_await run_cycle();
    std::vector<Task<Result<StoreScrubResponse>>> requests;
    requests.reserve(nodes.size());
    for (const auto& [id, record] : nodes) {
      requests.push_back(run_scrub_phase(context, id, record.store_address(), phase));
    }
    auto node = nodes.begin();
    for (const auto& response : co_await wait_for_all(std::move(requests))) {
      if (!response.ok()) {
        summary.node_errors.push_back(fmt::format("node {}: {}", node->first, response.status()));
        node = nodes.erase(node);
        continue;
      }
      summary.verified_object_count += response->verified_object_count();
      summary.verified_bytes += response->verified_bytes();
      summary.damaged_copy_count += response->damaged_copy_count();
      summary.restored_copy_count += response->restored_copy_count();
      ++node;
    }
  }
  co_return summary;
}

}  // namespace varve::store
