#pragma once

#include <optional>
#include <span>
#include <vector>

#include "runtime/task.h"
#include "store/mark.h"

namespace varve::gc {

// The marks of some partitions, at 8 bytes each and without the false positives of a filter.
// Thread: one event loop.
class ExactMarks {
 public:
  explicit ExactMarks(store::PartitionSet partitions) : partitions_(partitions) {}

  const store::PartitionSet& get_partitions() const { return partitions_; }
  // Ignores the marks of other partitions, and all marks once complete has been called.
  void add_marks(std::span<const uint64_t> marks);
  // Says that every mark of the cycle has been added.
  Task<> complete();
  // Returns nullopt for another partition, or until a call of complete has returned.
  std::optional<bool> find_mark(store::Mark mark) const;

 private:
  const store::PartitionSet partitions_;
  std::vector<std::vector<uint64_t>> marks_{store::partition_count};
  bool accepts_marks_ = true;
  store::PartitionIndex sorted_partition_count_ = 0;
};

}  // namespace varve::gc
