#pragma once

#include <functional>

#include "runtime/task_group.h"
#include "store/client/object_writer.h"

namespace varve::disk {

// Hashes, compresses and puts the block versions of one fold, in slices that mix its disks. Worker
// threads do the computation, so one hot disk can use several cores.
class BlockUploader {
 public:
  struct Options {
    // Asked before each put.
    std::function<Priority()> get_priority = [] { return Priority::client; };
    size_t slice_block_count = 256;
    // Asked before each slice starts. While puts are fast, a few more slices are in flight.
    std::function<size_t()> get_max_concurrency = [] { return 1; };
    // The least time between the starts of a slice of this many bytes and of the next one.
    std::function<Duration(uint64_t)> get_slice_interval = [](uint64_t) { return Duration{}; };
    // Called with the uncompressed bytes of each finished slice.
    std::function<void(uint64_t)> report_progress = [](uint64_t /*bytes*/) {};
  };

  // The blocks are put under the epoch of writer, and take part in its renewals.
  BlockUploader(store::ObjectStore& store, store::ObjectWriter& writer, Options options)
      : store_(store), writer_(writer), options_(std::move(options)) {}

  // By the end of finish, hash is set and the stored size is added to stored_bytes. Both must
  // outlive the BlockUploader.
  void add_block(Buffer block, Hash& hash, uint32_t& stored_bytes);
  bool has_full_slice() const { return slice_.blocks.size() >= options_.slice_block_count; }
  // Waits until the slice may start, and starts it. Returns the error of any earlier slice.
  Task<Status> start_slice();
  Task<Status> finish();

 private:
  struct Destination {
    Hash* hash;
    uint32_t* stored_bytes;
  };
  struct Slice {
    std::vector<Buffer> blocks;
    std::vector<Destination> destinations;
  };

  Task<> upload_slice(Slice slice);

  store::ObjectStore& store_;
  store::ObjectWriter& writer_;
  Options options_;
  Slice slice_;
  MonotonicTime next_slice_time_;
  size_t extra_concurrency_ = 0;
  Status status_;
  Condition slice_finished_;
  TaskGroup uploads_;
};

}  // namespace varve::disk
