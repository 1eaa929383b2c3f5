#pragma once

#include "disk/catalog/project_record.pb.h"
#include "disk/state/stream_state.h"

namespace varve::disk {

// Caches the HistoryVerdicts, and keeps the HistoryRestriction of each disk of one stream in line
// with them. It reads etcd only while the stream has a disk, and keeps the last
// verdicts during an outage. Thread: the stream's event loop.
class HistoryQuotaEnforcer {
 public:
  explicit HistoryQuotaEnforcer(StreamState& stream);

  // Call it before a disk's acquisition is committed. Nothing waits for the read that it starts.
  void expect_disk();
  // It also runs once per second while there is a verdict.
  void update_restriction(OwnedDisk& disk) const;

 private:
  Task<> enforce_periodically();
  Task<Status> read_verdicts();

  StreamState& stream_;
  std::map<std::string, HistoryVerdict, std::less<>> verdicts_;  // By project name.
  MonotonicTime expiry_time_ = MonotonicTime::min();             // Of verdicts_.
  bool is_disk_expected_ = false;
  Condition has_expected_disk_;
  TaskGroup tasks_;
};

}  // namespace varve::disk
