#include "control/role_change.h"

#include "meta/cluster/membership.h"
#include "meta/etcd_retry.h"
#include "meta/transactions.h"
#include "store/placement/partition_inventory.h"

namespace varve::control {

Task<Status> check_role_change(meta::MetaStore& meta, meta::NodeRecord record) {
  if (!record.store_address().empty()) co_return Status();
  const NodeId id{record.id()};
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

}  // namespace varve::control
