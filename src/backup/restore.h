#pragma once

#include "backup/repository.h"
#include "backup/target.h"

// A disk gets its name only once it is complete. Each function can be repeated after a failure, and
// then skips the disks that it has finished.
namespace varve::backup {

struct RestorePlan {
  uint64_t backup_id = 0;
  std::vector<format::Point> points;                       // With their new names.
  std::map<std::string, std::vector<std::string>> groups;  // The names of the members.
  std::vector<format::Project> projects;
};

// Selects everything.
RestorePlan plan_restore(const BackupState& state);
// Each selects one disk or group. An empty new_name keeps the name.
Result<RestorePlan> plan_disk_restore(const BackupState& state, std::string name,
                                      std::string new_name);
Result<RestorePlan> plan_group_restore(const BackupState& state, std::string name,
                                       std::string new_name);

// Changes nothing if a name is taken. The failure of one disk does not stop the others.
Task<Status> run_restore(Repository& repository, Target& target, RestorePlan plan);

// Brings the standby's staging disks to state, by applying only the changed blocks. Only one
// process may update a standby at a time, and state must not be older than that of the last call.
Task<Status> update_standby(Repository& repository, Target& target, const BackupState& state);
// Updates the standby to state, which is final, and replaces its staging disks by the real ones.
Task<Status> promote_standby(Repository& repository, Target& target, const BackupState& state);

// Returns kAlreadyExists if a disk of target has a name of plan, and is not restored from its
// point.
Task<Status> check_names_are_free(Target& target, const RestorePlan& plan);

}  // namespace varve::backup
