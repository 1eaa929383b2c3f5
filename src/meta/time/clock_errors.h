#pragma once

// etcd records the periods in which cluster time may have been wrong by over max_clock_error, so
// that a time in them is refused rather than resolved wrongly.

#include <map>
#include <span>

#include "meta/meta_store.h"
#include "meta/time/clock_messages.pb.h"
#include "runtime/task_group.h"

namespace varve::meta {

inline constexpr const char* clock_errors_key = "clock/errors";
inline constexpr Duration max_clock_error = 1s;

// An offset is a wall time minus the monotonic time.
struct OffsetRange {
  Duration lowest{};
  Duration highest{};
};

// Records the periods of one node's clock. Thread: the control loop.
class ClockErrorRecorder {
 public:
  explicit ClockErrorRecorder(MetaStore& meta) : meta_(meta) {}

  // first_time is the cluster time since which timestamps may be wrong.
  void open_period(WallTime first_time, bool begins_at_start);
  bool has_open_period() const { return period_.has_value(); }
  // True if etcd has some version of the open period.
  bool is_open_period_durable() const { return period_ && durable_id_ == period_->id(); }

  // Adds a reading of the cluster clock, and its offset, to the open period.
  void add_reading(WallTime time, Duration offset);
  // Replaces the estimate of the right offset for the whole open period, and writes the period.
  void update_period(OffsetRange right_offsets);
  // Replaces the witnesses of the open period. Their offsets are those of the latest reading.
  void set_witnesses(std::span<const ClockWitness> witnesses);
  // A period whose readings were all close to right_offset is deleted. Without stamped_disks, it
  // concerns all disks.
  void close_period(Duration right_offset, std::optional<StampedDiskList> stamped_disks = {});

  // Records that the times from first_time to last_time occur twice. With wrong_timestamp, it
  // records nothing if a closed period explains why that timestamp is later than first_time.
  void record_repeated_times(WallTime first_time, WallTime last_time,
                             std::optional<WallTime> wrong_timestamp);
  // Deletes the periods of other processes whose readings were all close to right_offset, according
  // to their witness process_id.
  void delete_witnessed_periods(uint64_t process_id, Duration right_offset);
  // Returns once etcd has the changes of those two methods.
  Task<> wait_until_written();

 private:
  // Applies mutate to the record, retrying until etcd has the result.
  Task<> update_record(std::function<void(ClockErrorRecord&)> mutate);
  Task<> write_periods();

  MetaStore& meta_;
  std::optional<ClockErrorPeriod> period_;
  std::optional<OffsetRange> used_offsets_;                 // Of period_.
  std::map<uint64_t, ClockErrorPeriod> unwritten_periods_;  // By id.
  uint64_t durable_id_ = 0;
  TaskGroup tasks_;
  TaskGroup record_updates_;
};

// Closes the periods whose processes have stopped. now is read from a clock that is known to be
// right.
Task<Status> close_abandoned_periods(MetaStore& meta, WallTime now);

// The result is never stale.
Task<Result<ClockErrorRecord>> read_clock_errors(MetaStore& meta);

}  // namespace varve::meta
