#pragma once

#include "backup/repository.h"

// A verification reports a damaged pack by an object in the bucket. Anyone with the bucket's
// credential can add one, so a writer reads the pack itself before it saves the blocks again.
namespace varve::backup {

// Downloads a version of a pack, and returns kDataLoss unless all its frames are authentic.
Task<Status> check_pack_version(Repository& repository, ObjectId id);
// Succeeds if any of versions that has size_bytes is intact.
Task<Status> check_pack(Repository& repository, std::string key, uint64_t size_bytes,
                        std::vector<ObjectVersion> versions);

Task<Status> report_damaged_pack(Repository& repository, PackId pack);

// Thread: one event loop.
class DamageReports {
 public:
  // Checks each pack of state that has a new report.
  Task<Status> check_new_reports(Repository& repository, const BackupState& state);
  const PackSet& get_damaged_packs() const { return damaged_packs_; }

 private:
  PackSet damaged_packs_;
  // The times of the reports whose packs were intact.
  std::map<PackId, std::vector<WallTime>> refuted_reports_;
};

}  // namespace varve::backup
