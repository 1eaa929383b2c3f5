#pragma once

#include <map>

#include "disk/state/backlog.h"
#include "disk/state/log_window.h"
#include "disk/state/server_context.h"
#include "disk/state/write_queue.h"

namespace varve::disk {

// Decides when a write may enter the log of one stream. As the unfolded bytes approach their bound,
// writes are paced: the less backlog space is free, the longer the interval between them. They wait
// for that, and for the bound on unacknowledged bytes, in a WriteQueue. A disk that stays within a
// guaranteed rate passes that queue, up to twice the bound on unacknowledged bytes. Invariants:
// while writes wait, those that pass them get at most the reserve, and beyond it as much as the
// queue does. The stream's own entries and those of the running fold stay within the bound. Thread:
// the stream's event loop. See journal/disk/decisions/pacing-writes.md.
class AdmissionController {
 public:
  AdmissionController(ServerContext& context, const log::StreamWriter& writer,
                      const Backlog& backlog)
      : context_(context), writer_(writer), backlog_(backlog) {}

  // Call admit_write only after try_admit_write has returned false.
  bool try_admit_write(DiskAdmission& disk, uint64_t payload_size);
  Task<> admit_write(OwnedDisk& disk, uint64_t payload_size);
  // False if the store is too full for a request that has been admitted.
  bool has_space_for(Operation operation, ByteRange range = {}) const;
  // False if the store might not fit a second copy of the unfolded payload stripes, which their
  // fold may need, once payload_size more bytes are in such stripes.
  bool has_space_for_stripes(uint64_t payload_size) const {
    return Backlog::striped_bytes_divisor * backlog_.get_total_bytes() + payload_size <=
           estimate_backlog_headroom();
  }
  // Adds the cost of the blocks that range covers in part, which the fold must read.
  void charge_partial_blocks(DiskAdmission& disk, ByteRange range);

  // Entries that a disk has recovered count against the bound on unfolded bytes too. Those that
  // would stop the writes are an overdraft, which the folds repay with a part of their progress.
  void add_recovered_entries(OwnedDisk& disk);

  LogWindow& get_log_window() { return log_window_; }
  // Call it when bytes have become durable, or the stream has been fenced.
  void notify_capacity();
  // Call it when an attempt to fold has selected its entries.
  void begin_fold(const FoldCut& cut);
  // The running fold's progress frees backlog space at once, so admission follows its pace smoothly
  // and does not stop and start with each commit.
  void add_fold_progress(uint64_t bytes);
  // Call it with all disks of the stream, once the backlog has dropped what the attempt has folded.
  void end_fold(const std::map<DiskId, std::shared_ptr<OwnedDisk>>& disks, bool is_committed);

  // One fold takes at most about this much, so that memory is freed at short intervals.
  uint64_t get_max_fold_bytes() const { return get_max_unfolded_bytes() / 4; }
  // Other large writes of the node may wait for the fold that releases it.
  bool has_reserved_headroom() const { return reserved_headroom_bytes_ > 0; }
  bool is_congested() const;
  // True if writes have had to wait for the fold in the past second.
  bool has_paced_writes() const;
  // How long writes have waited in admit_write without one of them being admitted.
  Duration get_stall_duration() const {
    return waiting_count_ == 0 ? Duration::zero()
                               : context_.runtime.get_monotonic_time() - progress_time_;
  }
  // True if more entries are unfolded than one fold takes.
  bool is_lagging() const {
    return backlog_.get_total_bytes() + recovered_bytes_ > get_max_fold_bytes();
  }
  // A takeover cannot refuse its entries, so it can cause this.
  bool exceeds_unfolded_bound() const {
    return backlog_.get_total_bytes() + recovered_bytes_ > get_max_unfolded_bytes();
  }
  // True if a disk within its guaranteed rate has written in the past second.
  bool has_guaranteed_traffic() const {
    return last_guaranteed_time_ + 1s > context_.runtime.get_monotonic_time();
  }

 private:
  static constexpr int max_in_flight_factor = 3;  // Of scale_by_log_latency.

  struct RunningFold {
    uint64_t total_bytes = 0;
    uint64_t repaid_bytes = 0;  // The part of total_bytes that repays the overdraft.
    uint64_t stored_bytes = 0;
    uint64_t freed_bytes = 0;  // The part of stored_bytes that new writes may use.
  };

  uint64_t estimate_thread_headroom() const;
  // The bytes that the backlogs of all threads of the node, and of this one, may have.
  uint64_t estimate_node_backlog_headroom() const;
  uint64_t estimate_backlog_headroom() const;
  void report_backlog();
  // True if a write needs a reservation of the node's headroom, since the thread's share is less.
  bool exceeds_thread_headroom(uint64_t payload_size) const;
  // Returns without a reservation if the write needs none, or will be refused.
  Task<> reserve_headroom(const OwnedDisk& disk, uint64_t payload_size);
  void release_headroom();
  uint64_t get_max_unfolded_bytes() const;
  // Returns the backlog space that writes may use without the reserve.
  uint64_t get_free_bytes() const;
  // Writes are paced while get_free_bytes is below the result.
  uint64_t get_pacing_threshold() const;
  // Returns the seconds per byte of a write, or zero, that the backlog and the store each require.
  double compute_backlog_pace() const;
  double compute_store_pace() const;
  bool is_pacing() const;
  // Returns the time that a write of cost waits after the last paced one.
  Duration compute_pacing_interval(uint64_t cost) const;
  // Accounts for a write that did not use the reserve.
  void record_admission(uint64_t cost);
  bool try_use_reserve(DiskAdmission& disk, uint64_t cost);
  bool has_capacity(uint64_t cost) const;
  bool has_backlog_capacity() const;
  bool must_trims_wait() const;
  bool has_disk_capacity(const DiskAdmission& disk) const;
  uint64_t get_in_flight_bound() const;  // Of the stream.
  uint64_t scale_by_log_latency(uint64_t in_flight_bound) const;
  // Returns true if disk is still within its guaranteed rate.
  bool charge_guarantee(DiskAdmission& disk, uint64_t cost);

  ServerContext& context_;
  const log::StreamWriter& writer_;
  const Backlog& backlog_;
  LogWindow log_window_{max_in_flight_factor * context_.options.max_in_flight_bytes};
  WriteQueue queue_{context_.runtime};
  size_t waiting_count_ = 0;  // Of calls of admit_write.
  MonotonicTime progress_time_;
  Condition may_trims_proceed_;
  uint64_t used_reserve_bytes_ = 0;
  uint64_t reserve_clock_ = 0;  // See DiskAdmission::reserve_tag.
  uint64_t reserved_headroom_bytes_ = 0;
  uint64_t reported_backlog_bytes_ = 0;
  bool expects_garbage_ = false;  // A disk's history expires, or will within a minute.
  RunningFold fold_;
  uint64_t recovered_bytes_ = 0;
  uint64_t overdraft_bytes_ = 0;  // The part of recovered_bytes_ that takes no backlog space.
  MonotonicTime last_paced_time_ = MonotonicTime::min();
  MonotonicTime last_guaranteed_time_ = MonotonicTime::min();
};

}  // namespace varve::disk
