#pragma once

#include "store/engine/local_store.h"
#include "store/engine/saved_marks.h"

namespace varve::store {

inline std::vector<uint64_t> compute_marks(const std::vector<Hash>& hashes, GcEpoch epoch) {
  std::vector<uint64_t> marks;
  marks.reserve(hashes.size());
  for (const Hash& hash : hashes) marks.push_back(get_value(compute_mark(hash, epoch)));
  return marks;
}

// Gives store the marks of a cycle whose only task reaches hashes.
inline Task<Status> complete_walk(LocalStore& store, GcEpoch epoch, std::vector<Hash> hashes,
                                  PartitionSet partitions = ~PartitionSet()) {
  store.observe_epoch(epoch);
  SavedMarks& saved_marks = store.get_saved_marks();
  VARVE_CO_ASSIGN_OR_RETURN(const auto subscription,
                            co_await saved_marks.subscribe(epoch, partitions));
  const std::vector<uint64_t> marks = compute_marks(hashes, epoch);
  const std::vector task_ids{MarkTaskId{1}};
  VARVE_CO_RETURN_IF_ERROR(co_await saved_marks.add_marks(subscription->id, marks));
  VARVE_CO_RETURN_IF_ERROR(co_await saved_marks.finish_task(subscription->id, task_ids.front()));
  co_return co_await saved_marks.complete_marks(epoch, task_ids);
}

}  // namespace varve::store
