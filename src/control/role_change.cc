#include "control/role_change.h"

#include "log/stream_record.h"
#include "meta/cluster/membership.h"
#include "meta/etcd_retry.h"
#include "meta/transactions.h"
#include "store/placement/partition_inventory.h"

namespace varve::control {
namespace {

constexpr size_t min_log_node_count = 3;

Task<Status> check_log_is_unneeded(meta::MetaStore& meta, NodeId id) {
  const std::vector<std::string> keys{meta::get_node_key(id)};
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult current,
                            co_await meta.get_current_snapshot(keys));
  VARVE_CO_ASSIGN_OR_RETURN(const auto node,
                            meta::parse_versioned<meta::NodeRecord>(current.entries[0]));
  if (node.value.log_address().empty() || node.value.is_removed()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult streams,
                            co_await meta.list(log::stream_key_prefix, current.revision));
  for (const meta::KeyValue& entry : streams.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto stream, meta::parse_versioned<log::StreamRecord>(entry));
    if (std::ranges::count(log::list_batch_holders(stream.value), get_value(id),
                           &log::SegmentMember::node_id) == 0) {
      continue;
    }
    co_return make_error(StatusCode::kFailedPrecondition,
                         "'roles' lacks \"log\", but the log of node {} may hold unfolded writes; "
                         "start it with that role, and run `varve node drain {} --wait` first",
                         id, id);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult nodes,
                            co_await meta.list(meta::node_key_prefix, current.revision));
  const size_t other_count = std::ranges::count_if(nodes.entries, [&](const meta::KeyValue& entry) {
    const auto other = meta::parse_versioned<meta::NodeRecord>(entry);
    return entry.key != keys[0] && other.ok() && !other->value.is_removed() &&
           !other->value.log_address().empty();
  });
  if (other_count >= min_log_node_count) co_return Status();
  co_return make_error(StatusCode::kFailedPrecondition,
                       "'roles' lacks \"log\", but without node {}, {} nodes would have that role, "
                       "which needs {}; add a node first",
                       id, other_count, min_log_node_count);
}

Task<Status> check_store_is_unneeded(meta::MetaStore& meta, NodeId id) {
  const std::vector<std::string> keys{meta::get_node_key(id), store::get_inventory_key(id)};
  const auto read_records = [&] { return meta.get_current(keys); };
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await meta::retry_through_outage(read_records));
  VARVE_CO_ASSIGN_OR_RETURN(const auto node, meta::parse_versioned<meta::NodeRecord>(entries[0]));
  VARVE_CO_ASSIGN_OR_RETURN(const auto inventory,
                            meta::parse_versioned<store::InventoryRecord>(entries[1]));
  if (node.value.store_address().empty() || node.value.is_removed()) co_return Status();
  if (inventory.value.has_excluded_device()) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "'roles' lacks \"store\", but node {} has left out a failed device, which "
                         "may hold the last copy of some stored blocks; first start it with that "
                         "role, and with the device restored or removed from 'data_directories'",
                         id);
  }
  if (inventory.value.has_returned_device()) {
    co_return make_error(
        StatusCode::kFailedPrecondition,
        "'roles' lacks \"store\", but node {} has not finished its repair since it started with a "
        "returned device or with changed, damaged or older data; start it with that role, and run "
        "`varve node drain {} --wait` first",
        id, id);
  }
  if (inventory.value.partitions().empty() && !inventory.value.has_pending_stripes()) {
    co_return Status();
  }
  const std::string contents =
      inventory.value.partitions().empty()
          ? "fragments of stripes"
          : fmt::format("objects of {} partitions", inventory.value.partitions_size());
  co_return make_error(StatusCode::kFailedPrecondition,
                       "'roles' lacks \"store\", but node {} holds {}; start "
                       "it with that role, and run `varve node drain {} --wait` first",
                       id, contents, id);
}

}  // namespace

Task<Status> check_role_change(meta::MetaStore& meta, meta::NodeRecord record) {
  const NodeId id{record.id()};
  if (record.store_address().empty())
    VARVE_CO_RETURN_IF_ERROR(co_await check_store_is_unneeded(meta, id));
  if (!record.log_address().empty()) co_return Status();
  co_return co_await meta::retry_through_outage([&] { return check_log_is_unneeded(meta, id); });
}

}  // namespace varve::control
