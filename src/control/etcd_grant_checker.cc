#include "control/etcd_grant_checker.h"

#include "base/parse.h"
#include "control/grants.h"
#include "disk/catalog/catalog.h"

namespace varve::control {

Task<Result<DiskId>> EtcdGrantChecker::find_granted_disk(std::string client_name,
                                                         std::string disk_name) {
  const Result<disk::VersionedDisk> disk =
      co_await disk::find_live_disk(meta_, std::move(disk_name));
  if (absl::IsNotFound(disk.status()) || absl::IsInvalidArgument(disk.status())) co_return DiskId{};
  VARVE_CO_RETURN_IF_ERROR(disk.status());
  const DiskId disk_id{disk->value.id()};
  VARVE_CO_ASSIGN_OR_RETURN(const bool has_grant,
                            co_await is_granted(std::move(client_name), disk_id));
  co_return has_grant ? disk_id : DiskId{};
}

Task<Result<bool>> EtcdGrantChecker::is_granted(std::string client_name, DiskId disk_id) {
  if (!validate_name(client_name).ok()) co_return false;
  co_return co_await cache_.read_grant(meta_, {std::move(client_name), disk_id});
}

Task<Result<bool>> EtcdGrantChecker::may_resume(std::string client_name, DiskId disk_id) {
  if (cache_.contains({client_name, disk_id})) co_return true;
  // The gateway tries another node, instead of waiting for the timeout of a read.
  if (lacks_etcd_()) co_return absl::UnavailableError("this node cannot reach etcd");
  co_return co_await is_granted(std::move(client_name), disk_id);
}

// Its cost follows the client's grants, and not the size of the catalog.
Task<Result<std::vector<std::string>>> EtcdGrantChecker::list_granted_names(
    std::string client_name) {
  std::vector<std::string> names;
  if (!validate_name(client_name).ok()) co_return names;
  VARVE_CO_ASSIGN_OR_RETURN(const auto grants, co_await list_grants(meta_, client_name));
  for (const admin::Grant& grant : grants) {
    if (!grant.is_disk_deleted()) names.push_back(grant.disk_name());
  }
  std::ranges::sort(names);
  co_return names;
}

}  // namespace varve::control
