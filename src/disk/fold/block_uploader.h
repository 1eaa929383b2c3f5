#pragma once

#include <functional>

#include "disk/fold/upload_window.h"
#include "runtime/task_group.h"
#include "store/client/object_writer.h"

namespace varve::disk {

// Hashes, compresses and puts the block versions of one fold, in slices that are sorted by
// lifetime, disk and address. Worker threads do the computation, so one hot disk can use several
// cores.
class BlockUploader {
 public:
  struct BlockPosition {
    uint32_t disk_index = 0;
    uint64_t block = 0;
    store::LifetimeClass lifetime_class{};
  };

  struct Options {
    // Asked before each put.
    std::function<Priority()> get_priority = [] { return Priority::client; };
    // Asked before each slice starts. If it is false, the slice waits for the previous one.
    std::function<bool()> is_pipelined = [] { return true; };
    // Called with the uncompressed bytes of each finished slice.
    std::function<void(uint64_t)> report_progress = [](uint64_t /*bytes*/) {};
  };

  // The blocks are put under the epoch of writer, and take part in its renewals.
  BlockUploader(store::ObjectStore& store, store::ObjectWriter& writer, UploadWindow& window,
                Options options)
      : store_(store), writer_(writer), window_(window), options_(std::move(options)) {}

  uint32_t allocate_disk_index() { return disk_count_++; }
  // By the end of finish, hash is set and the stored size is added to stored_bytes. Both must
  // outlive the BlockUploader. A block that is shorter than block_size is already compressed.
  // known_hash is as the hash of a block for encode_blocks.
  void add_block(BlockPosition position, Buffer block, Hash& hash, uint32_t& stored_bytes,
                 const Hash& known_hash = {});
  bool has_full_slice() const;
  // If the slice is full, waits until it may start, and starts it. Returns the error of any earlier
  // slice.
  Task<Status> start_slice();
  Task<Status> finish();
  bool has_failed() const { return !status_.ok(); }

 private:
  struct Destination {
    BlockPosition position;
    size_t block_index;  // At the call of add_block.
    Hash* hash;
    uint32_t* stored_bytes;
  };
  struct Slice {
    std::vector<store::EncodedObject> blocks;
    std::vector<Destination> destinations;  // One per block.
  };

  // Sorts both vectors by position, and encodes the blocks. Thread: any.
  static Slice encode_slice(Slice slice);
  Task<Status> start_slice_if(std::function<bool()> is_due);
  Task<> upload_slice(Slice slice);

  store::ObjectStore& store_;
  store::ObjectWriter& writer_;
  UploadWindow& window_;
  Options options_;
  Slice slice_;
  uint32_t disk_count_ = 0;
  size_t in_flight_block_count_ = 0;
  Status status_;
  Condition slice_finished_;
  TaskGroup uploads_;
};

}  // namespace varve::disk
