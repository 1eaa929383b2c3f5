#include "checker/extent_map.h"

#include <array>

namespace varve::checker {
namespace {

// Two contents can agree on a few bytes by chance, or on the zero half of a compressible sector.
bool have_equal_bytes(ByteRange range, ContentId left, ContentId right, const PayloadCodec& codec) {
  if (range.end - range.start >= sector_size) return false;
  std::array<std::byte, sector_size> left_bytes{};
  std::array<std::byte, sector_size> right_bytes{};
  codec.generate(left, range.start, std::span(left_bytes).first(range.end - range.start));
  codec.generate(right, range.start, std::span(right_bytes).first(range.end - range.start));
  return left_bytes == right_bytes;
}

}  // namespace

template <typename Visitor>
bool ExtentMap::visit_extents(ByteRange range, Visitor visit) const {
  auto extent = find_extent(range.start);
  while (!range.is_empty()) {
    const ContentId content = (extent++)->second;
    const uint64_t end = extent == contents_.end() ? range.end : std::min(range.end, extent->first);
    if (!visit(ByteRange{range.start, end}, content)) return false;
    range.start = end;
  }
  return true;
}

void ExtentMap::assign(ByteRange range, ContentId content) {
  if (range.is_empty()) return;
  contents_.try_emplace(range.end, get_content(range.end));
  auto extent = std::next(contents_.insert_or_assign(range.start, content).first);
  while (extent->first < range.end) extent = contents_.erase(extent);
}

ExtentMap ExtentMap::copy_range(ByteRange range) const {
  ExtentMap copy;
  visit_extents(range, [&](ByteRange extent, ContentId content) {
    copy.contents_[extent.start] = content;
    return true;
  });
  return copy;
}

bool ExtentMap::matches(ByteRange range, ContentId observed, const PayloadCodec& codec) const {
  if (is_checksum_content(observed)) return matches_checksum(range, observed, codec);
  return visit_extents(range, [&](ByteRange extent, ContentId content) {
    return content == observed || content == unknown_content ||
           have_equal_bytes(extent, content, observed, codec);
  });
}

bool ExtentMap::matches_checksum(ByteRange range, ContentId observed,
                                 const PayloadCodec& codec) const {
  if (range.end - range.start > sector_size) return false;
  std::array<std::byte, sector_size> storage;
  const MutableByteSpan bytes = std::span(storage).first(range.end - range.start);
  const bool is_known = visit_extents(range, [&](ByteRange extent, ContentId content) {
    codec.generate(content, extent.start,
                   bytes.subspan(extent.start - range.start, extent.end - extent.start));
    return content != unknown_content;
  });
  return !is_known || make_checksum_content_id(bytes) == observed;
}

}  // namespace varve::checker
