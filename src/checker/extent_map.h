#pragma once

#include <absl/container/btree_map.h>

#include "checker/payload.h"

namespace varve::checker {

struct ByteRange {
  uint64_t start = 0;
  uint64_t end = 0;

  bool is_empty() const { return start >= end; }
  ByteRange intersect(ByteRange other) const {
    return {std::max(start, other.start), std::min(end, other.end)};
  }
  bool overlaps(ByteRange other) const { return !intersect(other).is_empty(); }
};

inline constexpr ByteRange whole_disk_range{0, ~uint64_t{0}};

// The content of every byte of a disk.
class ExtentMap {
 public:
  explicit ExtentMap(ContentId content = {}) : contents_{{0, content}} {}

  void assign(ByteRange range, ContentId content);
  // Returns a map that equals this one within range.
  ExtentMap copy_range(ByteRange range) const;
  ContentId get_content(uint64_t offset) const { return find_extent(offset)->second; }
  // Whether the bytes of range are those that PayloadCodec::describe reported as observed.
  bool matches(ByteRange range, ContentId observed, const PayloadCodec& codec) const;

 private:
  using Contents = absl::btree_map<uint64_t, ContentId>;

  Contents::const_iterator find_extent(uint64_t offset) const {
    return std::prev(contents_.upper_bound(offset));
  }
  // Calls visit(ByteRange, ContentId) for each extent within range while it returns true.
  template <typename Visitor>
  bool visit_extents(ByteRange range, Visitor visit) const;
  bool matches_checksum(ByteRange range, ContentId observed, const PayloadCodec& codec) const;

  Contents contents_;  // By start offset. An extent ends where the next begins.
};

}  // namespace varve::checker
