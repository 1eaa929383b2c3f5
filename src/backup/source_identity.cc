#include "backup/source_identity.h"

#include "base/safety_rule.h"

namespace varve::backup {
namespace {

constexpr const char* remedy =
    "restore from this backup, and begin a new one with another prefix and `varve backup init`";

// Disk ids are random, so no other cluster has one of them.
Task<Result<bool>> has_any_saved_disk(Source& source, const SourceCatalog& catalog,
                                      const BackupState& state) {
  for (const SourceDisk& disk : catalog.disks) {
    if (state.points.contains(disk.disk.id())) co_return true;
  }
  for (const auto& [disk_id, point] : state.points) {
    VARVE_CO_ASSIGN_OR_RETURN(const bool has_disk, co_await source.has_disk(point.disk()));
    if (has_disk) co_return true;
  }
  co_return false;
}

}  // namespace

Task<Result<std::optional<std::string>>> find_source_mismatch(Source& source,
                                                              const SourceCatalog& catalog,
                                                              const BackupState& state) {
  if (!is_rule_enforced("backup.source_continues_saved_catalog")) co_return std::nullopt;
  const uint64_t saved_id = state.header.catalog_id();
  const bool has_saved_id = saved_id != 0 && saved_id == catalog.version.id;
  if ((has_saved_id && catalog.version.revision < state.header.catalog_revision()) ||
      (saved_id != 0 && saved_id == catalog.rewound_id)) {
    co_return fmt::format(
        "the cluster's etcd has returned to a state before the saved revision {}; {}",
        state.header.catalog_revision(), remedy);
  }
  if (has_saved_id || state.points.empty()) co_return std::nullopt;
  VARVE_CO_ASSIGN_OR_RETURN(const bool is_same_cluster,
                            co_await has_any_saved_disk(source, catalog, state));
  if (is_same_cluster) co_return std::nullopt;
  co_return fmt::format(
      "the cluster has the id of this backup's source, but another etcd and none of the {} saved "
      "disks; {}",
      state.points.size(), remedy);
}

}  // namespace varve::backup
