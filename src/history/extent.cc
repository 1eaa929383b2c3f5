#include "history/extent.h"

#include <queue>

namespace varve::history {

std::vector<Extent> resolve_overlaps(std::span<const Extent> extents) {
  const auto is_older = [](const Extent* left, const Extent* right) {
    return left->source_index > right->source_index;
  };
  // The extents that start at or before position. Those that have ended leave on reaching the top.
  std::priority_queue<const Extent*, std::vector<const Extent*>, decltype(is_older)> started;
  std::vector<Extent> visible;
  visible.reserve(extents.size());
  for (size_t index = 0; index < extents.size(); ++index) {
    const Extent& extent = extents[index];
    const uint64_t next_start =
        index + 1 < extents.size() ? extents[index + 1].first_block : UINT64_MAX;
    if (started.empty() && extent.end_block <= next_start) {
      visible.push_back(extent);
      continue;
    }
    started.push(&extent);
    for (uint64_t position = extent.first_block; !started.empty();) {
      if (started.top()->end_block <= position) {
        started.pop();
      } else if (position < next_start) {
        visible.push_back(started.top()->clip(position, next_start));
        position = visible.back().end_block;
      } else {
        break;
      }
    }
  }
  return visible;
}

}  // namespace varve::history
