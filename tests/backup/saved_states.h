#pragma once

#include "backup/backup_fixture.h"

namespace varve::backup {

// Records what the backup must restore at some times, independently of its manifests.
class SavedStates {
 public:
  explicit SavedStates(BackupFixture& fixture) : fixture_(fixture) {}

  // The source's current state is saved, and stays current until time.
  void record_state(WallTime time) {
    for (const auto& [id, disk] : fixture_.source.disks)
      sequences_[time][id] = disk.states.size() - 1;
  }

  // Restores each recorded state that is at most keep older than now.
  Status check_states(WallTime now) {
    for (const auto& [time, sequences] : sequences_) {
      if (time < now - BackupFixture::keep) continue;
      VARVE_ASSIGN_OR_RETURN(const BackupState state, fixture_.read_state(time));
      std::map<uint64_t, uint64_t> actual;
      for (const auto& [id, point] : state.points) actual[id] = point.sequence();
      if (actual != sequences) return absl::InternalError("a time selects another state");
      VARVE_RETURN_IF_ERROR(fixture_.check_restore(time));
    }
    return {};
  }

 private:
  BackupFixture& fixture_;
  std::map<WallTime, std::map<uint64_t, uint64_t>> sequences_;  // By time and disk id.
};

}  // namespace varve::backup
