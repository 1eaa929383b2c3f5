#include "gc/exact_marks.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace varve::gc {

namespace {

void remove_duplicates(std::vector<uint64_t>& marks) {
  std::ranges::sort(marks);
  marks.erase(std::ranges::unique(marks).begin(), marks.end());
}

}  // namespace

void ExactMarks::add_marks(std::span<const uint64_t> marks) {
  if (!accepts_marks_) return;
  for (const uint64_t mark : marks) {
    const store::PartitionIndex partition = store::get_partition(store::Mark{mark});
    if (!partitions_[partition]) continue;
    std::vector<uint64_t>& list = marks_[partition];
    // A block is marked once for each reference to it.
    if (list.size() == list.capacity()) {
      remove_duplicates(list);
      list.reserve(list.size() * 3 / 2 + 64);
    }
    list.push_back(mark);
  }
}

Task<> ExactMarks::complete() {
  accepts_marks_ = false;
  while (sorted_partition_count_ < store::partition_count) {
    remove_duplicates(marks_[sorted_partition_count_++]);
    co_await yield_if_due(Priority::marking);
  }
}

std::optional<bool> ExactMarks::find_mark(store::Mark mark) const {
  const store::PartitionIndex partition = store::get_partition(mark);
  if (sorted_partition_count_ < store::partition_count || !partitions_[partition])
    return std::nullopt;
  return std::ranges::binary_search(marks_[partition], get_value(mark));
}

}  // namespace varve::gc
