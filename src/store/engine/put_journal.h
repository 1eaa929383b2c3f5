#pragma once

#include <deque>

#include "store/engine/pack_writer.h"
#include "store/pack/pack_reader.h"
#include "store/put_timestamp.h"

namespace varve::store {

// Includes every object that was put or probed with some timestamp or a later one.
struct RecentPuts {
  WriteMark start_mark{};        // The objects that were appended from here on,
  std::vector<Hash> duplicates;  // and these older ones.
};

// Returns the hashes of puts that are in partitions, each once and in ascending order.
Task<Result<HashesByPartition>> list_hashes(const RecentPuts& puts, const PartitionSet& partitions,
                                            const PackTable& table, PackReader& reader);

// Finds the objects of recent puts and probes, also after a restart. The packs record new objects,
// so each journal file has only a write mark, followed by the hashes of duplicates.
// Invariant: consecutive files that end with the newest one lack no acknowledged duplicate.
class PutJournal {
 public:
  PutJournal(const LocalStoreOptions& options, StoreFiles& files, const PackWriter& writer)
      : options_(options), files_(files), writer_(writer) {}

  Task<Status> open();
  // A put or a probe calls it before it searches the index.
  void observe_timestamp(PutTimestamp timestamp) {
    newest_timestamp_ = std::max(newest_timestamp_, timestamp);
  }
  PutTimestamp get_newest_timestamp() const { return newest_timestamp_; }
  // False if the newest file's write mark covers a duplicate that was found at location.
  bool needs_record(const Location& location) const {
    return to_write_mark(location) < start_mark_;
  }
  // A put or a probe awaits this before it is acknowledged. It ignores the timestamp zero.
  Task<Status> record_duplicates(PutTimestamp timestamp, std::vector<Hash> hashes);
  // Returns nullopt if the files do not reach back to timestamp, or cannot be read.
  Task<std::optional<RecentPuts>> find_recent_puts(PutTimestamp timestamp);

 private:
  bool is_rotation_due() const;
  Task<> run_commits();
  Task<Status> commit_hashes(std::vector<Hash> hashes);
  Task<Status> rotate_file();
  Task<Status> append_frame(ByteSpan payload);
  Task<Status> remove_oldest_files(size_t kept_count);
  Task<Status> discard_files();

  const LocalStoreOptions& options_;
  StoreFiles& files_;
  const PackWriter& writer_;
  std::deque<uint64_t> file_numbers_;
  uint64_t next_file_number_ = 0;
  std::unique_ptr<File> file_;  // Null before the first commit, and on a full device.
  uint64_t file_size_ = 0;
  PutTimestamp newest_timestamp_{};
  // As of the last rotation.
  PutTimestamp rotation_timestamp_{};
  MonotonicTime rotation_time_;
  WriteMark start_mark_{UINT64_MAX};
  // False while the newest file is that of an earlier process, or ends with a failed write.
  bool is_writable_ = false;
  std::vector<Hash> queued_hashes_;
  std::optional<Future<Status>> next_commit_;
  Condition has_commit_;
  TaskGroup tasks_;
};

}  // namespace varve::store
