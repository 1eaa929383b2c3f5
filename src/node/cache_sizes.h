#pragma once

#include "node/cluster_config.h"

namespace varve::node {

struct CacheSizes {
  uint64_t object_bytes = 0;  // Blocks and locators.
  uint64_t index_bytes = 0;
  uint64_t map_bytes_per_server_thread = 0;
  uint64_t control_map_bytes = 0;

  bool operator==(const CacheSizes&) const = default;
};

// Returns the host's RAM, or the lowest limit of the control groups that contain this process.
uint64_t measure_memory_bytes();
// group_path is relative to cgroup_root, the mount point of the unified hierarchy.
uint64_t read_cgroup_memory_limit(const Path& cgroup_root, Path group_path);

// Without cache_bytes, all caches together take at most about a fifth of memory_bytes.
CacheSizes compute_cache_sizes(std::optional<uint64_t> cache_bytes, uint64_t memory_bytes,
                               uint32_t server_thread_count);

}  // namespace varve::node
