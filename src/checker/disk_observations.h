#pragma once

#include <optional>

#include "base/ids.h"
#include "checker/client_history.h"

namespace varve::checker {

// One line of `varve disk log`.
struct LoggedEntry {
  SequenceNumber sequence{};
  Operation operation = Operation::write;
  uint64_t offset = 0;
  uint64_t length = 0;
  bool operator==(const LoggedEntry&) const = default;
};

// A range of a past state, read from a restored disk or a NAME@SEQUENCE export.
struct RestoredRange {
  SequenceNumber sequence{};
  uint64_t offset = 0;
  ContentRuns runs;
};

struct DiskState {
  std::string disk_name;
  SequenceNumber sequence{};
  auto operator<=>(const DiskState&) const = default;
};

// An administrative command that appends to the log.
struct AdminChange {
  enum class Kind { restore, resize, replay };

  Kind kind = Kind::restore;
  Outcome outcome = Outcome::unknown;
  Duration invoke_time{};
  Duration complete_time{};
  DiskState source;          // The restored state, or the first replayed entry.
  uint64_t entry_count = 1;  // Of a replay.
};

// What the cluster says about one disk after its clients have stopped.
struct DiskObservations {
  std::string name;
  bool is_shared = false;
  // Of a clone. Every other disk that the observations refer to precedes it in the list.
  std::optional<DiskState> origin;
  // If not zero, the history begins after this entry, with unknown contents.
  SequenceNumber initial_sequence{};
  // Entries up to this one may be missing from log, because they had expired when it was read.
  SequenceNumber last_expired_sequence{};
  // In order, through the disk's last entry.
  std::vector<LoggedEntry> log;
  std::vector<AdminChange> admin_changes;
  std::vector<RestoredRange> restored_ranges;
};

}  // namespace varve::checker
