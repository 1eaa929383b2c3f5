#include "control/upgrade_restrictions.h"

#include "meta/cluster/cluster_version.h"

namespace varve::control {
namespace {

constexpr uint32_t min_safe_version = get_value(meta::ClusterVersion::v2);

// Returns what an older node would do wrongly, or null.
const char* find_hazard(const admin::Change& change) {
  if (change.delete_disks().is_image()) return "would delete the image permanently";
  if (change.change_settings().has_retention_ns())
    return "would drop history early for a shorter retention";
  if ((change.has_delete_disks() && !change.delete_disks().is_forced()) ||
      (change.has_replay() && !change.replay().is_forced()) ||
      (change.has_restore_in_place() && !change.restore_in_place().is_forced())) {
    return "may miss a writer of the disk; stop its clients and add --force";
  }
  return nullptr;
}

}  // namespace

Task<Status> check_upgrade_restrictions(AdminClient& client, const admin::Change& change,
                                        uint32_t cluster_version) {
  const char* const hazard = find_hazard(change);
  if (hazard == nullptr || cluster_version >= min_safe_version) co_return Status();
  if (cluster_version == 0) {
    VARVE_CO_ASSIGN_OR_RETURN(const admin::ClusterStatus status, co_await client.get_status());
    if (status.cluster_version() >= min_safe_version) co_return Status();
  }
  if (change.has_change_settings()) {
    VARVE_CO_ASSIGN_OR_RETURN(const admin::DiskDetails details,
                              co_await client.describe_disk(change.change_settings().name()));
    if (change.change_settings().retention_ns() >= details.disk().retention_ns())
      co_return Status();
  }
  co_return make_error(StatusCode::kFailedPrecondition,
                       "until the upgrade to cluster version {} is complete, an older node {}",
                       min_safe_version, hazard);
}

}  // namespace varve::control
