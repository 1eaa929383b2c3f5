#pragma once

#include "backup/repository.h"
#include "backup/target.h"

// A disk gets its name only once it is complete. Each function can be repeated after a failure, and
// then skips the disks that it has finished.
namespace varve::backup {

struct RestoredImage {
  std::string name;
  RestoreTag tag;
};

struct RestorePlan {
  uint64_t backup_id = 0;
  std::vector<format::Point> points;                       // With their new names.
  std::map<std::string, std::vector<std::string>> groups;  // The names of the members.
  // By id. If the target has one, the restore of a clone writes only what differs from it.
  std::map<uint64_t, RestoredImage> images;
};

// Selects all disks and groups of a shard.
RestorePlan plan_restore(const BackupState& state);
// Returns the images of all shards, as plan_restore restores them.
std::map<uint64_t, RestoredImage> list_images(std::span<const BackupState> states);
// Returns the part of plan to restore first.
RestorePlan select_images(RestorePlan plan);
// Each selects one disk or group. An empty new_name keeps the name.
Result<RestorePlan> plan_disk_restore(const BackupState& state, std::string name,
                                      std::string new_name);
Result<RestorePlan> plan_group_restore(const BackupState& state, std::string name,
                                       std::string new_name);

// Changes nothing if a name is taken. The failure of one disk stops neither the others nor their
// groups. A disk that has changed since an earlier call restored it is left as it is, and fails.
Task<Status> run_restore(Repository& repository, Target& target, RestorePlan plan);

// Brings the standby's staging disks to state, by applying only the changed blocks. A disk
// that is newer than state, or that another process has changed, is written again in full.
Task<Status> update_standby(Repository& repository, Target& target, const BackupState& state);
// Updates the standby's disks of plan, and creates the real ones from them, as run_restore does.
Task<Status> promote_disks(Repository& repository, Target& target, RestorePlan plan);
// Promotes all disks of state, which is final, and then deletes the standby's. images is that of a
// RestorePlan. With keeps_newer_disks, it keeps those that may have a point that state lacks.
Task<Status> promote_standby(Repository& repository, Target& target, const BackupState& state,
                             std::map<uint64_t, RestoredImage> images = {},
                             bool keeps_newer_disks = false);

// Creates the projects, and sets their quotas. Call it last: before cluster version 4, a quota also
// limits a restore.
Task<Status> restore_projects(Target& target, format::ProjectList project_list);

// Returns kAlreadyExists if a disk of target has a name of plan, and is not restored from its
// point.
Task<Status> check_names_are_free(Target& target, const RestorePlan& plan);

}  // namespace varve::backup
