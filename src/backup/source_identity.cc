#include "backup/source_identity.h"

#include "base/safety_rule.h"

namespace varve::backup {
namespace {

constexpr const char* remedy =
    "restore from this backup, and begin a new one with another prefix and `varve backup init`";

std::string describe_rewind(const format::Header& header) {
  return fmt::format("the cluster's etcd has returned to a state before the saved revision {}; {}",
                     header.catalog_revision(), remedy);
}

// Looks for the evidence that needs no request. Disk ids are random, so no other cluster has one.
bool is_catalog_of(const SourceCatalog& catalog, const BackupState& state) {
  const uint64_t saved_id = state.header.catalog_id();
  if (saved_id != 0 && saved_id == catalog.version.id) return true;
  return std::ranges::any_of(
      catalog.disks, [&](const SourceDisk& disk) { return state.points.contains(disk.disk.id()); });
}

// Without a saved id, a cluster that is older than the last manifest counts as its source.
Task<Result<bool>> is_source_of(Source& source, const SourceCatalog& catalog,
                                const BackupState& state) {
  if (is_catalog_of(catalog, state)) co_return true;
  if (state.header.catalog_id() == 0 && state.header.number() > 1) {
    const WallTime time = make_time(state.header.time_ns());
    if (std::ranges::any_of(catalog.disks,
                            [&](const SourceDisk& disk) { return disk.creation_time < time; }))
      co_return true;
    VARVE_CO_ASSIGN_OR_RETURN(const bool has_existed, co_await source.has_existed_at(time));
    if (has_existed) co_return true;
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
                                                              const BackupState& state,
                                                              std::vector<Repository*> shards) {
  if (!is_rule_enforced("backup.source_continues_saved_catalog")) co_return std::nullopt;
  const uint64_t saved_id = state.header.catalog_id();
  if (saved_id != 0 && saved_id == catalog.rewound_id) co_return describe_rewind(state.header);
  VARVE_CO_ASSIGN_OR_RETURN(bool is_source, co_await is_source_of(source, catalog, state));
  size_t point_count = state.points.size();
  bool has_projects = !state.project_list.projects().empty();
  for (size_t index = 0; index < shards.size() && !is_source; ++index) {
    if (index == state.header.settings().shard_index()) continue;
    BackupState other;
    // The writer of that shard reports its damage.
    const Status status = co_await shards[index]->update_state(other);
    if (!is_invalid_object_error(status)) VARVE_CO_RETURN_IF_ERROR(status);
    VARVE_CO_ASSIGN_OR_RETURN(is_source, co_await is_source_of(source, catalog, other));
    point_count += other.points.size();
    has_projects |= !other.project_list.projects().empty();
  }
  if (is_source)
    co_return co_await record_manifest(source, catalog, state, state.header.recorded_number());
  if (point_count == 0 && !has_projects) co_return std::nullopt;
  co_return fmt::format(
      "the cluster has the id of this backup's source, but another etcd and none of the {} saved "
      "disks; {}",
      point_count, remedy);
}

Task<Result<std::optional<std::string>>> record_manifest(Source& source,
                                                         const SourceCatalog& catalog,
                                                         const BackupState& state,
                                                         uint64_t number) {
  format::Header header = state.header;
  // An empty backup may adopt another cluster.
  if (header.catalog_id() != catalog.version.id && state.points.empty() &&
      state.project_list.projects().empty()) {
    header.clear_recorded_number();
  }
  if (catalog.version.id == 0 && header.recorded_number() == 0) co_return std::nullopt;
  VARVE_CO_ASSIGN_OR_RETURN(const bool is_recorded,
                            co_await source.record_manifest(header, number));
  if (is_recorded || !is_rule_enforced("backup.source_has_recorded_manifest"))
    co_return std::nullopt;
  co_return describe_rewind(header);
}

}  // namespace varve::backup
