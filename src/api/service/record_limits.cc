#include "api/service/record_limits.h"

#include <absl/strings/numbers.h>

#include "base/project_name.h"
#include "disk/catalog/groups.h"
#include "disk/catalog/projects.h"
#include "disk/catalog/snapshots.h"
#include "runtime/combinators.h"

namespace varve::api {
namespace {

// The project's StorageAllowance bounds the snapshots that it adds meanwhile.
constexpr Duration count_lifetime = 10min;
constexpr size_t max_concurrent_read_count = 16;

bool adds_group(const admin::Change& step) {
  return step.change_group().action() == admin::ChangeGroup::CREATE ||
         !step.run_operation().request().restore_group().new_name().empty();
}

Task<Result<uint64_t>> count_keys(meta::MetaStore& meta, std::string prefix,
                                  meta::Revision current_revision) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ChangeList list,
                            co_await meta.list_changes(std::move(prefix), current_revision));
  co_return list.key_count;
}

}  // namespace

Task<Status> RecordLimits::check_step(std::string project_name, const admin::Change& step) {
  if (!adds_group(step) && !step.has_create_snapshot()) co_return Status();
  meta::MetaStore& meta = context_.meta;
  VARVE_CO_ASSIGN_OR_RETURN(const auto project, co_await disk::read_project(meta, project_name));
  const uint64_t max_disk_count = project.value.quota().max_disk_count();
  if (max_disk_count == 0) co_return Status();
  if (step.has_create_snapshot()) {
    VARVE_CO_ASSIGN_OR_RETURN(const uint64_t snapshot_count,
                              co_await count_snapshots_of_deleted_disks(project_name));
    if (snapshot_count < max_deleted_disk_snapshot_count) co_return Status();
    co_return make_error(StatusCode::kResourceExhausted,
                         "the quota of project '{}' is {} snapshots of deleted disks; wait until "
                         "the retention of some has ended",
                         project_name, max_deleted_disk_snapshot_count);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                            co_await disk::read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(
      const uint64_t group_count,
      co_await count_keys(meta, disk::get_group_key(make_scoped_name(project_name, "")), revision));
  if (group_count < max_extra_group_count || group_count - max_extra_group_count < max_disk_count)
    co_return Status();
  co_return make_error(StatusCode::kResourceExhausted,
                       "the quota of project '{}' is {} groups; delete those of deleted disks",
                       project_name, max_disk_count + max_extra_group_count);
}

Task<Result<uint64_t>> RecordLimits::count_snapshots_of_deleted_disks(std::string project_name) {
  meta::MetaStore& meta = context_.meta;
  SnapshotCount& cached_count = snapshot_counts_[project_name];
  const Semaphore::Permit lock = co_await cached_count.mutex.acquire();
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  if (cached_count.time && now - *cached_count.time < count_lifetime) co_return cached_count.value;
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                            co_await disk::read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::ListResult deleted_names,
      co_await meta.list(
          format_scoped_key(disk::deleted_name_key_prefix, make_scoped_name(project_name, "")),
          revision));
  uint64_t total_count = 0;
  const auto count_snapshots = [&](size_t index) -> Task<Status> {
    const std::string& key = deleted_names.entries[index].key;
    uint64_t disk_id = 0;
    if (!absl::SimpleHexAtoi(key.substr(key.rfind('/') + 1), &disk_id))
      co_return make_error(StatusCode::kDataLoss, "key={} does not end with a disk id", key);
    VARVE_CO_ASSIGN_OR_RETURN(
        const uint64_t count,
        co_await count_keys(meta, disk::get_snapshot_key(DiskId{disk_id}, ""), revision));
    total_count += count;
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      deleted_names.entries.size(), max_concurrent_read_count, count_snapshots));
  cached_count.time = now;
  co_return cached_count.value = total_count;
}

}  // namespace varve::api
