#pragma once

#include "checker/disk_observations.h"
#include "checker/extent_map.h"

namespace varve::checker {

// A request that may have taken one sequence number.
struct Change {
  Duration invoke_time{};
  Duration complete_time{};
  ByteRange range;  // Empty for a resize; the whole disk for a restore.
  ContentId content{};
  Operation operation = Operation::write;
  Outcome outcome = Outcome::unknown;
  const DiskState* restored_state = nullptr;
};

// The changes of one attachment or one administrative command, in the order sent.
struct ChangeSource {
  Duration attach_invoke_time{};
  Duration attach_complete_time{};
  bool is_attachment = true;
  std::vector<Change> changes;
};

// A failed check. Its position and range direct the search for another explanation of the log.
struct Violation {
  std::string message;
  // The cause is among this many first entries: the last of them, or one that overlaps range.
  size_t entry_count = 0;
  ByteRange range = whole_disk_range;
};

// Element i is the change with sequence number initial_sequence + i + 1.
using ChangeOrder = std::vector<const Change*>;

}  // namespace varve::checker
