#pragma once

#include <mutex>

#include "store/engine/saved_marks.h"

// The part of a sweep that changes nothing in the store. Thread: any event loop.

namespace varve::store {

// The filters for the sweep of some partitions, which all its jobs share.
struct SweepFilters {
  const MarkFilter& get_own_filter(PartitionIndex partition) const {
    const std::optional<MarkFilter>& filter = subscription->filters[partition];
    return filter ? filter.value() : loaded_filters[partition].value();
  }

  std::shared_ptr<const Subscription> subscription;
  MarkFilters loaded_filters;  // Those that subscription does not have in memory.
  std::shared_ptr<const PeerFilters> peer_filters;
  // The marks of the node's own filters that have a record. Set exactly for the swept partitions.
  MarkFilters found_marks;
  std::array<std::mutex, 61> found_marks_mutexes;  // By partition, modulo their number.
};

// The values index SweepFindings::samples.
enum class SampleKind : uint8_t { sole_locator, duplicate_locator, duplicate_object };
inline constexpr size_t sample_kind_count = 3;
using SampleRankLimits = std::array<uint64_t, sample_kind_count>;  // As in KeySample.

struct SweepFindings {
  struct Duplicate {
    Location older, newest;
  };

  uint64_t record_count = 0;
  std::vector<Duplicate> duplicates;  // A crash during compaction leaves two copies.
  std::vector<Location> unmarked_locations;
  std::array<std::vector<std::pair<Hash, Mark>>, sample_kind_count> samples;
};

// Compares entries, which are sorted by sort_entries, with the filters, and adds to findings.
void examine_entries(std::vector<IndexEntry>& entries, SweepFilters& filters,
                     const SampleRankLimits& rank_limits, SweepFindings& findings);

struct SweepJob {
  IndexSnapshot snapshot;
  std::shared_ptr<SweepFilters> filters;
  SampleRankLimits rank_limits;
  uint32_t step_page_count;
};

// Examines the entries of the snapshot that are live when it reads them.
Task<Result<SweepFindings>> run_sweep_job(SweepJob job, const PackTable& table);

}  // namespace varve::store
