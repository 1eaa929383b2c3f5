#pragma once

#include <list>

#include "disk/io/read_queue.h"
#include "disk/state/block_range.h"
#include "history/block_map.h"
#include "runtime/task_group.h"

namespace varve::disk {

// Fetches the blocks that follow an attachment's sequential reads. Those of a fast reader wait here
// instead of in the cache, unless others read them too. Large reads that cannot be served that way
// fetch their own blocks, which costs less than a pass through the cache.
// Invariant: a block is handed out only for its hash, so no write or restore has to invalidate it.
class ReadAhead {
 public:
  ReadAhead(store::ObjectStore& store, ReadQueue::Reader& reader)
      : store_(store), reader_(reader) {}

  // Called at the start of each read. block_map is used only during the call.
  void record_read(ByteRange range, const history::BlockMap& block_map);
  bool is_fetching(ByteRange range) const;
  // One wait costs far less than joining the fetch of each block. It has a timeout.
  Task<> wait_until_fetched(ByteRange range);
  // Returns an empty Buffer unless the block at this address is held and has this hash.
  Buffer find_block(uint64_t block, const Hash& hash) const;
  // Called once a read has its blocks.
  void release_range(ByteRange range);

 private:
  struct Segment {
    ByteRange range;
    bool has_large_reads = false;
    uint64_t unread_bytes = range.size();
    bool is_fetched = false;
    // For a fast reader, these two have an element per block of range.
    std::vector<Hash> hashes;
    std::vector<Buffer> contents;
    std::vector<std::shared_ptr<void>> reservations;  // Of the memory of contents.
    Condition is_read;
  };

  Task<> run_segment(ByteRange range, const history::BlockMap& block_map, bool is_reader_fast,
                     bool has_large_reads);
  Task<Status> fetch_blocks(Segment& segment, size_t first_index, store::BlockReferences blocks);

  store::ObjectStore& store_;
  ReadQueue::Reader& reader_;
  // The latest run of adjacent reads, and how far it has been read ahead.
  ByteRange sequential_range_;
  uint64_t end_offset_ = 0;
  MonotonicTime last_segment_time_;
  std::list<Segment> segments_;  // One per task.
  Condition has_fetched_segment_;
  TaskGroup tasks_;
};

}  // namespace varve::disk
