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

}  // namespace varve::backup
