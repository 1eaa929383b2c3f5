#pragma once

#include "store/engine/key_sample.h"
#include "store/engine/put_marks.h"
#include "store/engine/sweep_job.h"

namespace varve::store {

// Deletes the objects that have no mark of either kind; LocalStore::sweep documents it.
// Jobs compare snapshots of the index with the marks of the walk, which do not change. The store's
// loop checks the marks of puts, and deletes.
class Sweeper {
 public:
  Sweeper(const LocalStoreOptions& options, PackTable& table, IndexState& index_state,
          IndexReader& index, const PutMarks& put_marks, SavedMarks& saved_marks)
      : options_(options),
        table_(table),
        index_state_(index_state),
        index_(index),
        put_marks_(put_marks),
        saved_marks_(saved_marks) {}

  Task<Result<SweepResult>> sweep(GcEpoch epoch, PeerFilterFetcher fetch_peer_filters);

 private:
  Task<Status> sweep_range(std::shared_ptr<const Subscription> subscription,
                           std::shared_ptr<const PeerFilters> peer_filters, PartitionSet partitions,
                           SweepResult& result);
  Task<Status> sweep_keys(std::shared_ptr<SweepFilters> filters, KeyRange range,
                          SweepResult& result);
  // Sweeps and removes entries, to which more may be added meanwhile.
  Task<Status> sweep_new_entries(std::vector<IndexEntry>& entries, SweepFilters& filters,
                                 SweepResult& result);
  // Returns the number of records that it has deleted.
  Task<Result<uint64_t>> apply_findings(const SweepFindings& findings, GcEpoch epoch,
                                        SweepResult& result);

  const LocalStoreOptions& options_;
  PackTable& table_;
  IndexState& index_state_;
  IndexReader& index_;
  const PutMarks& put_marks_;
  SavedMarks& saved_marks_;
  // An owner that is down while stripes are compacted keeps their locators as duplicates.
  std::array<KeySample, sample_kind_count> samples_{KeySample(16 * 1024), KeySample(1024 * 1024),
                                                    KeySample(64 * 1024)};
};

}  // namespace varve::store
