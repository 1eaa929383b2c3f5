#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "log/commit_barrier.h"
#include "log/log_file.h"
#include "meta/cluster/node_context.h"
#include "runtime/task_group.h"

namespace varve::log {

// What a log node knows about one stream, over all its segments.
struct IndexedStream {
  absl::btree_map<BatchNumber, StoredBatch> batches;
  BatchNumber acknowledged_through{};
  BatchNumber folded_through{};
  // No renewal of the writer's lease by this node, in any process, is later.
  MonotonicTime renewal_time;
  bool is_sealed = false;
  bool is_deleted = false;
  std::shared_ptr<CommitBarrier::Group> commit_group;
  Buffer prefix_space;  // The unused end of the allocation that has the newest prefix.
  size_t pending_write_count = 0;
  Condition is_write_finished;

  // Copies the prefix of batch, which is verified. The prefixes of a stream are dropped in order,
  // so they share allocations.
  StoredBatch create_stored_batch(ByteSpan batch);
  bool has_whole_batch(BatchNumber batch_number) const {
    const auto batch = batches.find(batch_number);
    return batch != batches.end() && !batch->second.get_header().is_fragment();
  }
};

// The in-memory index of a log node. It drops the batches that are folded or whose stream is
// deleted, and remembers every seal until the process ends. Thread: one event loop.
class LogIndex {
 public:
  LogIndex(meta::NodeContext context, Duration maintenance_interval);

  // Creates the state if there is none. The table keeps it while the caller does.
  std::shared_ptr<IndexedStream> get_stream(StreamId id);
  const IndexedStream* find_stream(StreamId id) const {
    const auto stream = streams_.find(id);
    return stream == streams_.end() ? nullptr : stream->second.get();
  }
  void insert_batch(IndexedStream& stream, StoredBatch batch);
  void erase_batch(IndexedStream& stream, BatchNumber batch_number);
  // folded_through is committed in etcd.
  void advance_fold_point(IndexedStream& stream, BatchNumber folded_through);
  // Learns from etcd about the folds and deletions that no writer has reported.
  Task<> refresh_unresponsive_streams();
  // Learns the fold point of every stream, and drops the folded batches before it returns.
  Task<> refresh_all_streams();

  uint64_t get_index_bytes() const { return index_bytes_; }
  uint64_t get_batch_bytes() const { return batch_bytes_; }

 private:
  void erase_batch(IndexedStream& stream,
                   absl::btree_map<BatchNumber, StoredBatch>::iterator batch);
  Task<> refresh_streams(std::function<bool(const IndexedStream&)> predicate);
  Task<> refresh_stream_group(std::vector<StreamId> ids);
  Task<> drop_folded_batches();
  bool is_unresponsive(const IndexedStream& stream) const;
  void forget_empty_streams();

  meta::NodeContext context_;
  const Duration response_timeout_;
  absl::btree_map<StreamId, std::shared_ptr<IndexedStream>> streams_;
  absl::flat_hash_set<StreamId> forgotten_sealed_streams_;
  // The renewal_time of a stream that is not in streams_.
  MonotonicTime forgotten_renewal_time_;
  uint64_t index_bytes_ = 0;
  uint64_t batch_bytes_ = 0;
  bool has_folded_batches_ = false;
  Condition is_fold_point_advanced_;
  TaskGroup tasks_;
};

}  // namespace varve::log
