#include "node/cache_sizes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

namespace varve::node {

uint64_t read_cgroup_memory_limit(const Path& cgroup_root, Path group_path) {
  uint64_t limit_bytes = UINT64_MAX;
  for (;; group_path = group_path.parent_path()) {
    for (const char* name : {"memory.max", "memory.high"}) {
      const std::string text = read_text_file(cgroup_root / group_path / name).value_or("max");
      if (uint64_t bytes = 0; absl::SimpleAtoi(text, &bytes)) {
        limit_bytes = std::min(limit_bytes, bytes);
      }
    }
    if (group_path.empty()) return limit_bytes;
  }
}

uint64_t measure_memory_bytes() {
  uint64_t memory_bytes = static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES)) * ::getpagesize();
  const std::string groups = read_text_file("/proc/self/cgroup").value_or("");
  for (const absl::string_view line : absl::StrSplit(groups, '\n')) {
    if (line.substr(0, 4) != "0::/") continue;
    const Path group_path = Path(std::string(line.substr(3))).relative_path();
    memory_bytes = std::min(memory_bytes, read_cgroup_memory_limit("/sys/fs/cgroup", group_path));
  }
  return memory_bytes;
}

// A cached page of the index or of a map saves a device read or a round trip for about a hundred
// blocks, so each kind gets as much as the blocks, unless those already take much of the memory.
CacheSizes compute_cache_sizes(std::optional<uint64_t> cache_bytes, uint64_t memory_bytes,
                               uint32_t server_thread_count) {
  const uint64_t object_bytes = cache_bytes.value_or(std::max(memory_bytes / 16, 128 * mebibyte));
  const uint64_t page_bytes =
      std::min(object_bytes, subtract_saturating(memory_bytes, object_bytes) / 15);
  return {.object_bytes = object_bytes,
          .index_bytes = std::max(page_bytes, 2 * std::min(object_bytes, 512 * mebibyte)),
          .map_bytes_per_server_thread = std::max(page_bytes / std::max(server_thread_count, 4U),
                                                  std::min(object_bytes / 2, 256 * mebibyte)),
          .control_map_bytes = std::min(object_bytes / 2, 64 * mebibyte)};
}

}  // namespace varve::node
