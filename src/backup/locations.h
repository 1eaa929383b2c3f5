#pragma once

#include <optional>
#include <set>
#include <string>

#include "backup/format.pb.h"
#include "base/units.h"

// The names of a bucket's objects, and positions within them.
namespace varve::backup {

inline constexpr const char* manifest_key_prefix = "manifests/";
inline constexpr const char* pack_key_prefix = "packs/";
// The key of a pack follows it.
inline constexpr const char* damage_report_key_prefix = "damaged/";
inline constexpr uint32_t max_frame_block_count = 64;

struct PackId {
  static PackId decode(const format::Pack& pack) {
    return {pack.generation(), pack.random_high(), pack.random_low()};
  }
  static std::optional<PackId> parse_key(std::string_view key);
  format::Pack encode() const;
  std::string get_key() const;
  auto operator<=>(const PackId&) const = default;

  uint64_t generation = 0;
  uint64_t random_high = 0;
  uint64_t random_low = 0;
};

using PackSet = std::set<PackId>;

struct FrameLocation {
  static FrameLocation decode(const format::Frame& frame) {
    return {PackId::decode(frame.pack()), frame.offset(), frame.size()};
  }
  format::Frame encode() const;
  auto operator<=>(const FrameLocation&) const = default;

  PackId pack;
  uint32_t offset = 0;
  uint32_t size = 0;
};

// The default value is the all-zero block.
struct BlockLocation {
  bool is_zero() const { return frame.size == 0; }

  FrameLocation frame;
  uint32_t block_index = 0;
};

// Returns what precedes the keys of a shard, after the backup's prefix.
std::string get_shard_prefix(uint32_t shard_index);
std::string get_manifest_key(uint64_t number);
std::optional<uint64_t> parse_manifest_key(std::string_view key);

inline int64_t get_time_ns(WallTime time) { return time.time_since_epoch().count(); }
inline WallTime make_time(int64_t time_ns) { return WallTime(Duration(time_ns)); }

}  // namespace varve::backup
