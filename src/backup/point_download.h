#pragma once

#include "backup/repository.h"
#include "backup/target.h"

namespace varve::backup {

// Makes disk equal to point. If base_generation is absent, the disk is all zeros. Otherwise it has
// the extents of point up to that generation, and any contents in its later extents. If it is zero,
// the disk has any contents.
Task<Status> download_point(Repository& repository, format::Point point,
                            std::optional<uint64_t> base_generation, DiskWriter& disk);

}  // namespace varve::backup
