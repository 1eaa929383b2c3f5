#pragma once

#include "backup/repository.h"
#include "backup/source.h"

namespace varve::backup {

// Returns why catalog does not continue the one that state follows, or nothing if it does. Saving
// such a catalog would drop or rewind every point, and replace the projects. catalog has the
// disks of all shards.
Task<Result<std::optional<std::string>>> find_source_mismatch(Source& source,
                                                              const SourceCatalog& catalog,
                                                              const BackupState& state,
                                                              std::vector<Repository*> shards);

// Call it after the last read for manifest number, which follows state, and before its commit.
// Returns why the source does not continue state, or nothing. Has no effect before cluster
// version 4.
Task<Result<std::optional<std::string>>> record_manifest(Source& source,
                                                         const SourceCatalog& catalog,
                                                         const BackupState& state, uint64_t number);

}  // namespace varve::backup
