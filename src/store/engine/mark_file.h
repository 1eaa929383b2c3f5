#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "store/engine/local_store_space.h"

namespace varve::store {

// The values are persistent. docs/formats/store.md lists the words of each kind.
enum class MarkRecordKind : uint32_t {
  epoch = 1,
  old_packs = 2,
  locations = 3,
  subscription = 4,
  marks = 5,
  end_marker = 6,
  completion = 7,
  sweep_progress = 8,
  unused_key = 9,
  used_key = 10,
  rollback_epoch = 11,
  last_old_pack = 12,
};

// An append-only file of records, written by group commit. It never takes the space that puts need:
// on a full device it is removed, and its owner goes on with what it has in memory.
// Invariant: a later process finds no file, or a prefix of the records that has every durable one.
// A crash can leave the blocks of a deleted file in a new one. So the file gets its name after its
// first frame is durable, and each frame names the random id of the one before it.
// Thread: owned by one event loop.
class MarkFile {
 public:
  using Words = std::span<const uint64_t>;
  // Returns false to reject the record, which ends the load.
  using RecordVisitor = absl::FunctionRef<Task<bool>(MarkRecordKind, Words)>;

  MarkFile(StoreFiles& files, const SpaceManager& space, uint32_t file_number)
      : files_(files), space_(space), file_number_(file_number) {}

  // Visits the intact prefix of the records. Returns kNotFound without a file, and kDataLoss if
  // damage follows the prefix. Call it once; nothing is written before start_writing.
  Task<Status> load(RecordVisitor visit_record);
  void start_writing() { writer_.spawn(run_writes()); }

  // Removes the file, and ignores appends until restart.
  void discard();
  // Replaces the file with an empty one.
  void restart();
  // More than 65,536 words become several records of kind.
  void append(MarkRecordKind kind, Words words);
  // Returns when every earlier append is durable, or the file is durably removed.
  Task<Status> wait_until_durable();
  // Bounds the unwritten bytes.
  Task<Status> wait_for_capacity();

 private:
  uint64_t get_previous_frame_id() const;
  Task<> run_writes();
  Task<Status> write_frames(std::deque<ByteWriter> payloads);

  StoreFiles& files_;
  const SpaceManager& space_;
  const uint32_t file_number_;
  std::unique_ptr<File> file_;
  uint64_t intact_size_ = 0;
  uint64_t last_frame_id_ = 0;  // Of the frame that ends at intact_size_.
  bool has_damaged_tail_ = false;

  std::deque<ByteWriter> unwritten_payloads_;  // One per frame.
  bool is_discarded_ = false;
  bool is_removal_due_ = false;
  // These count appends and removals.
  uint64_t change_count_ = 0;
  uint64_t awaited_change_count_ = 0;
  uint64_t durable_change_count_ = 0;
  Condition is_write_due_;
  Condition has_written_;
  TaskGroup writer_;
};

}  // namespace varve::store
