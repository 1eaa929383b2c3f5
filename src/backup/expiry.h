#pragma once

#include "backup/repository.h"

// The work of each index interval: finding the live packs, renewing locks, and deleting objects.
namespace varve::backup {

struct IndexDraft {
  format::Index index;
  std::map<PackId, format::PackEntry> packs;  // Those that the scanned points need.
  uint64_t first_number = 0;
  // A lost pack or a damaged map. The index has the affected disks saved again from the cluster.
  Status damage;
  // A lock was not renewed, or first_number was not advanced. The next index is due early.
  Status error;
};

// Scans the maps of state, and renews the locks of the live packs. The caller adds the unfinished
// packs, and those of later points. damaged_packs count as lost.
Task<Result<IndexDraft>> prepare_index(Repository& repository, BackupState state,
                                       PackSet damaged_packs);

// Returns the bytes of each pack that point needs.
Task<Result<std::map<PackId, uint64_t>>> measure_live_bytes(Repository& repository,
                                                            format::Point point);

// Deletes what only the manifests before first_number need. Locked versions stay.
Task<Status> delete_expired_objects(Repository& repository, uint64_t first_number);

}  // namespace varve::backup
