#pragma once

#include <filesystem>

#include "gateway/origins/origin_files.h"

namespace varve::gateway {

// Replaces the files that gateways of cluster version 2 have left in the directories of files with
// origin records. It blocks. Returns the records that it could not store, whose files remain.
std::vector<OriginRecord> convert_attachment_files(const OriginFiles& files);

}  // namespace varve::gateway
