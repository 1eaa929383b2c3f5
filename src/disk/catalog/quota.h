#pragma once

#include "disk/catalog/projects.h"

// Enforces the quotas of projects without a lock or a counter. A change that adds a disk or grows
// one first records a reservation. It then sums the project's disks and reservations as of that
// revision, per name, so the later of two concurrent changes counts the earlier.
// Invariant: a reservation exists for as long as its change can still be applied.
namespace varve::disk {

struct ProjectUsage {
  uint64_t disk_count = 0;  // With images.
  uint64_t provisioned_bytes = 0;
};

// Counts every size that a restore in place can return to, so that no quota refuses one.
uint64_t get_provisioned_bytes(const DiskRecord& record);
Task<Result<ProjectUsage>> measure_project_usage(meta::MetaStore& meta, std::string project_name);

// Each deleted disk keeps its record in etcd until its retention ends. A project with a limit on
// its disks gets no new one while it has this many deleted ones, or ten times that limit if it is
// more.
inline constexpr uint64_t min_deleted_disk_limit = 10'000;

// The quota's errors have the code kResourceExhausted. These check values that a request names.
Status check_retention(const ProjectRecord& project, uint64_t retention_ns);
Status check_max_iops(const ProjectRecord& project, uint64_t max_iops);
Status check_max_bytes_per_second(const ProjectRecord& project, uint64_t max_bytes_per_second);
// Returns the current project of scoped_name, and makes transaction compare it. Every transaction
// that sets a disk's rate limits does this, so that one which follows a change of the quota fits
// that, and the change lists the disks of all others. An absent project has no quota.
Task<Result<ProjectRecord>> require_project(meta::MetaStore& meta, std::string scoped_name,
                                            meta::Transaction& transaction);
// These lower settings to the quota. The retention is lowered only for a new disk.
void fit_rate_limits(DiskRecord& disk, const Quota& quota);
void fit_settings(DiskRecord& disk, const Quota& quota);

enum class Growth { new_disk, undeleted_disk, larger_disk };

std::string get_reservation_prefix(std::string_view project_name);

bool limits_usage(const Quota& quota);
// False for the default project without a quota. In any other, it also prevents a deletion.
bool needs_reservations(const ProjectRecord& project);
// Returns the reservation for release_reservation. Its key is empty if the change needs none.
// A current project_hint saves a read.
Task<Result<meta::KeyValue>> reserve_disk(meta::MetaStore& meta, std::string scoped_name,
                                          uint64_t size_bytes, Growth growth,
                                          meta::OperationGuard guard,
                                          VersionedProject project_hint = {});
// Reserves the new disks that the published intents of the operation have in one project.
Task<Status> reserve_intents(meta::MetaStore& meta, std::string project_name,
                             std::string operation_id, meta::OperationGuard guard);
// Call it only once the change has been applied, or if it was never sent.
Task<> release_reservation(meta::MetaStore& meta, meta::KeyValue reservation);

// Removes the reservations whose changes have ended, in one project or with an empty name in all.
Task<Status> remove_ended_reservations(meta::MetaStore& meta, std::string project_name);

}  // namespace varve::disk
