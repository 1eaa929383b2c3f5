#pragma once

#include <string_view>

namespace varve::cli {

// Whether bytes begin with a whole compressed cluster of a qcow2 file: a zstd frame, or a deflate
// stream of cluster_bytes.
bool has_whole_compressed_cluster(std::string_view bytes, bool is_zstd, size_t cluster_bytes);

}  // namespace varve::cli
