#pragma once

#include "gc/gc_records.pb.h"
#include "meta/transactions.h"
#include "runtime/semaphore.h"

namespace varve::gc {

inline constexpr const char* cycle_key = "gc/cycle";

// A plain read, so the result is a hint.
Task<Result<GcCycleRecord>> read_cycle_record(meta::MetaStore& meta);

// One coordinator's copy of the GcCycleRecord in etcd. Thread: one event loop.
class CycleRecordWriter {
 public:
  explicit CycleRecordWriter(meta::MetaStore& meta) : meta_(meta) {}

  // Reads and rewrites the record, so that every later save of an earlier writer fails.
  Task<Status> take_over();
  GcCycleRecord& get_record() { return record_; }
  // Commits the record with transaction. Returns kAborted if another writer has taken over.
  Task<Status> save(meta::Transaction transaction = {});
  // Abandons the open cycle, and begins an epoch.
  Task<Result<GcEpoch>> begin_epoch(int64_t start_time_ns);

  int64_t get_epoch_start_time_ns() const { return epoch_.value.start_time_ns(); }
  meta::Revision get_takeover_revision() const { return takeover_revision_; }
  meta::Revision get_saved_revision() const { return saved_revision_; }

 private:
  meta::MetaStore& meta_;
  GcCycleRecord record_;
  meta::Versioned<GcEpochRecord> epoch_;
  meta::Revision takeover_revision_{};
  meta::Revision saved_revision_{};
  Semaphore save_mutex_{1};
};

}  // namespace varve::gc
