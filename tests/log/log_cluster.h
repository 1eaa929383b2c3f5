#pragma once

#include "log/log_node.h"
#include "log/stream_recovery.h"
#include "log/stream_writer.h"
#include "log/test_entries.h"
#include "support/simulated_cluster.h"

namespace varve::log {

// The sequence numbers of a recovered stream, whose entries all equal create_test_entry's.
struct RecoveredRange {
  uint64_t folded_count = 0;  // From the root.
  uint64_t entry_count = 0;   // Folded entries included.

  bool operator==(const RecoveredRange&) const = default;
};

// Returns a root from which recover_range learns folded_count.
Hash create_test_root(uint64_t folded_count);
// Recovers a stream once, reads all of it, and verifies that it is gapless and intact.
Task<Result<RecoveredRange>> recover_range(meta::NodeContext context, StreamId id,
                                           StreamOptions options);

LogNodeOptions create_small_log_options();

// Log nodes, followed by clients, which are nodes without the log role. All start running.
class LogCluster : public SimulatedCluster {
 public:
  static constexpr size_t client_count = 4;

  explicit LogCluster(size_t log_node_count = 5, uint64_t seed = 1,
                      LogNodeOptions options = create_small_log_options());

  size_t get_log_node_count() const { return log_nodes_.size(); }
  LogNodeStatus get_log_status(size_t node_index) {
    return log_nodes_.at(node_index)->get_status();
  }
  SimulatedNode& get_client(size_t index) { return get_node(get_log_node_count() + index); }
  StreamRecord get_stream_record(StreamId id);
  void restart_node(size_t node_index);
  void wipe_node(size_t node_index);
  void restart_log_nodes();
  // Corrupts the payload of an entry in a node's files.
  void damage_entry(size_t node_index, uint64_t sequence);
  void make_entry_unreadable(size_t node_index, uint64_t sequence);
  // Leaves the first sector of the frame that holds only that entry, and after it the payload of
  // stale_sequence, as if from an earlier use of the file.
  void tear_entry(size_t node_index, uint64_t sequence, uint64_t stale_sequence);

 private:
  Task<Status> open_log_node(SimulatedNode& node);
  // Returns a file and an offset.
  std::pair<simulator::FileContents*, size_t> find_payload(size_t node_index, uint64_t sequence);

  LogNodeOptions options_;
  std::vector<LogNode*> log_nodes_;
};

// A LogCluster with a writer on client 0. Recoveries run on client 1 by default.
class TestStream {
 public:
  static constexpr uint32_t default_payload_size = 1000;

  explicit TestStream(size_t log_node_count = 5, StreamOptions options = {},
                      LogNodeOptions log_options = create_small_log_options());

  LogCluster& get_cluster() { return cluster_; }
  StreamId get_id() const { return id_; }
  StreamRecord get_record() { return cluster_.get_stream_record(id_); }
  StreamWriter& get_writer() { return *writer_; }
  simulator::Host& get_writer_host() { return cluster_.get_client(0).get_host(); }
  // The node index of a member of the first segment. Members 0 to 2 get the batches.
  size_t get_member(size_t member_index) const { return members_.at(member_index); }
  simulator::Host& get_member_host(size_t member_index) {
    return cluster_.get_host(get_member(member_index));
  }

  // Appends the next entry without advancing the simulation.
  AppendedEntry append_entry(uint32_t payload_size = default_payload_size,
                             WriteClass write_class = WriteClass::synchronous);
  uint64_t get_acknowledged_count();
  // Returns whether every appended entry was acknowledged within time_limit.
  bool wait_until_acknowledged(Duration time_limit = 10s);
  // Appends entries one at a time, each after the previous one is acknowledged.
  Status write_entries(size_t entry_count, uint32_t payload_size = default_payload_size);
  // Folds the acknowledged entries.
  Result<meta::Revision> commit_fold(meta::Transaction transaction = {});
  void kill_writer();
  void block_members(const simulator::Host& host, std::initializer_list<size_t> member_indexes);
  void block_writer_from_etcd();

  Task<Result<RecoveredRange>> start_recovery(size_t client_index = 1);
  Result<RecoveredRange> recover(size_t client_index = 1);
  // Fails if range lacks an entry that has been acknowledged.
  Status check_range(const RecoveredRange& range);
  Status recover_and_check();

 private:
  LogCluster cluster_;
  StreamOptions options_;
  StreamWriter* writer_ = nullptr;
  StreamId id_{};
  std::vector<size_t> members_;
  std::vector<BatchNumber> batch_numbers_;  // Per entry.
  BatchNumber durable_through_{};
};

}  // namespace varve::log
