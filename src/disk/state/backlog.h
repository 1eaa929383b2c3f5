#pragma once

#include <deque>
#include <set>

#include "base/metrics.h"
#include "disk/state/owned_disk.h"

namespace varve::disk {

inline prometheus::Histogram& get_write_latency_histogram() {
  return get_latency_histogram(
      "varve_write_latency_seconds",
      "Time from sequencing to durability, sampled from the oldest write of each acknowledgement.");
}

// The entries that one fold takes: all entries of the batches through last_batch, and entries that
// the disks have recovered.
struct FoldCut {
  struct DiskCut {
    OwnedDisk* disk = nullptr;
    SequenceNumber last_sequence{};
  };

  BatchNumber last_batch{};
  std::map<DiskId, DiskCut> disks;
  size_t run_count = 0;
  uint64_t bytes = 0;  // Of the batches.
  uint64_t recovered_bytes = 0;
  bool omits_recovered_entries = false;
};

// The unfolded entries of one stream, in log order. Bytes are the memory that folding an entry
// takes, in which a partial block counts as a whole one. A disk outlives its entries here, even if
// it is handed over. No cut names a closed disk.
class Backlog {
 public:
  static constexpr uint64_t entry_overhead_bytes = 256;
  // A write in payload stripes takes little memory, but its fold has a look-up and a locator to
  // send for each block, and may have to put it again. So this fraction of its length counts.
  static constexpr uint64_t striped_bytes_divisor = 4;

  static uint64_t compute_entry_bytes(const log::EntryHeader& entry);

  void add_entry(OwnedDisk& disk, const log::EntryHeader& entry, BatchNumber batch,
                 MonotonicTime now);
  void add_detachment(BatchNumber batch, MonotonicTime now);
  // Makes the entries of the batches through batch visible in their disks.
  void mark_durable(BatchNumber batch, MonotonicTime now);
  // Returns the oldest durable batches, stopping after the one that reaches max_bytes, or before
  // the first that has an entry of blocked_disk_ids.
  FoldCut select_cut(uint64_t max_bytes, const std::set<DiskId>& blocked_disk_ids) const;
  void drop_folded(const FoldCut& cut);

  BatchNumber get_last_batch() const { return last_batch_; }
  BatchNumber get_folded_batch() const { return folded_batch_; }
  uint64_t get_total_bytes() const { return total_bytes_; }
  uint64_t get_durable_bytes() const { return durable_bytes_; }
  uint64_t get_in_flight_bytes() const { return total_bytes_ - durable_bytes_; }
  // Precondition: there is an entry.
  MonotonicTime get_oldest_time() const { return runs_.front().submit_time; }

 private:
  // Consecutive entries of one disk in one batch.
  struct Run {
    OwnedDisk* disk = nullptr;  // Null for a detachment, which its disk need not outlive.
    BatchNumber batch{};
    SequenceNumber last_sequence{};
    uint64_t bytes = 0;
    MonotonicTime submit_time;
  };

  std::deque<Run> runs_;
  size_t durable_run_count_ = 0;
  BatchNumber last_batch_{};
  BatchNumber folded_batch_{};
  uint64_t total_bytes_ = 0;
  uint64_t durable_bytes_ = 0;
  prometheus::Histogram& write_latency_ = get_write_latency_histogram();
};

}  // namespace varve::disk
