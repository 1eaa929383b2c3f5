#pragma once

// A node's copy of etcd, in two files that it uses alternately: see docs/formats/etcd.md.

#include <array>

#include "meta/journal/journal_protocol.h"
#include "runtime/file_system.h"

namespace varve::meta {

// In a data directory.
inline constexpr const char* journal_directory_name = "metadata_journal";

struct JournalContents {
  JournalPosition position;
  JournalEntries keys;  // The state at position, in the order of the revisions.
  Status damage;        // If not OK, the files have had a later position.
};

// Returns the newest state that the files in data_directory hold.
Task<JournalContents> read_journal(FileSystem& file_system, std::string data_directory);

// Invariant: after a crash at any point, read_journal finds the last position for which a call has
// succeeded, or a later one, or else reports damage. Both files keep their space, so a full device
// accepts changes.
// Thread: one event loop; calls must not overlap.
class JournalWriter {
 public:
  JournalWriter(FileSystem& file_system, std::string data_directory);

  // Finds the file that an earlier process has left. Call it first. Returns false after damage.
  Task<bool> load_position();
  JournalPosition get_position() const { return position_; }
  // Continues with keys, the state at position. Fails for a position before the current one.
  Task<Status> write_listing(JournalPosition position, JournalEntries keys);
  // changes are all those after the current position and through revision. Precondition: this
  // object has written a listing, and no call has failed since.
  Task<Status> append_changes(Revision revision, JournalEntries changes);

 private:
  Task<Status> replace_file(JournalPosition position, Buffer frame);
  Task<Status> record_position();
  // Returns the size of the file, which is below size only if the device is full.
  Task<Result<uint64_t>> reserve_file(size_t file_index, uint64_t size);

  FileSystem& file_system_;
  const std::string directory_;
  std::array<std::unique_ptr<File>, 2> files_;
  std::unique_ptr<File> position_file_;
  bool has_slots_ = false;  // position_file_ has space for copies of frames.
  size_t slot_index_ = 0;   // Of the latest copy.
  size_t current_index_ = 0;
  JournalPosition position_;
  uint64_t end_offset_ = 0;
  uint64_t max_end_offset_ = 0;
};

}  // namespace varve::meta
