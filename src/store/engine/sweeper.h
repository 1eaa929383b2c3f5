#pragma once

#include "store/engine/key_sample.h"
#include "store/engine/put_marks.h"
#include "store/engine/saved_marks.h"

namespace varve::store {

// Deletes the objects that have no mark of either kind; LocalStore::sweep documents it.
class Sweeper {
 public:
  Sweeper(const LocalStoreOptions& options, PackTable& table, IndexReader& index,
          const PutMarks& put_marks, SavedMarks& saved_marks)
      : options_(options),
        table_(table),
        index_(index),
        put_marks_(put_marks),
        saved_marks_(saved_marks) {}

  Task<Result<SweepResult>> sweep(GcEpoch epoch, PeerFilterFetcher fetch_peer_filters);

 private:
  Task<Status> sweep_range(std::shared_ptr<const Subscription> subscription,
                           const PeerFilters& peer_filters, PartitionSet partitions,
                           SweepResult& result);
  // It skips the partitions that have no filter in found_marks.
  Task<Status> sweep_keys(const Subscription& subscription, const PeerFilters& peer_filters,
                          KeyRange range, MarkFilters& found_marks, SweepResult& result);
  // Returns the locations of entries that are garbage, and adds those that the local filter
  // contains to found_marks.
  std::vector<Location> select_garbage(const Subscription& subscription,
                                       const PeerFilters& peer_filters,
                                       std::span<const IndexEntry> entries,
                                       MarkFilters& found_marks);
  void sample_record(std::span<const IndexEntry> entries, size_t index, Mark mark);
  // Deletes all but the newest copy of each object.
  void supersede_older_copies(std::vector<IndexEntry>& entries);

  const LocalStoreOptions& options_;
  PackTable& table_;
  IndexReader& index_;
  const PutMarks& put_marks_;
  SavedMarks& saved_marks_;
  // An owner that is down while stripes are compacted keeps their locators as duplicates.
  KeySample sole_locators_{16 * 1024}, duplicate_locators_{1024 * 1024},
      duplicate_objects_{64 * 1024};
};

}  // namespace varve::store
