#pragma once

#include "backup/repository.h"

namespace varve::backup {

struct VerificationReport {
  uint64_t manifest_count = 0;
  uint64_t pack_count = 0;
  uint64_t pack_bytes = 0;
  uint64_t decrypted_pack_count = 0;
  std::vector<std::string> problems;  // Sorted.
};

// Checks the chain of all manifests that have not expired, the presence and size of their packs,
// the maps of the newest points, and the locks of the objects that those need. It decrypts all
// packs if is_full, and otherwise a random sample, and reports the damaged ones to the writer. An
// error means that the check did not finish.
Task<Result<VerificationReport>> verify_backup(Repository& repository, bool is_full);

}  // namespace varve::backup
