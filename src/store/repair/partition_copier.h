#pragma once

#include "store/client/store_peers.h"
#include "store/engine/local_store.h"
#include "store/server/store_node_options.h"

namespace varve::store {

// Copies the local objects of one partition to other nodes, by marking probes and puts, in batches
// that yield to client I/O. Thread: owned by one event loop.
class PartitionCopier {
 public:
  // Where a copy to one node resumes. Every probe keeps its object through one collection cycle, so
  // a retry must not start over.
  struct Progress {
    uint64_t cursor = 0;  // Of LocalStore::list_partition.
    Hash last_hash;       // The objects through this one are on the node.
    uint64_t sent_object_count = 0;
  };

  PartitionCopier(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                  const StoreNodeOptions& options);

  // Succeeds once the node has every object that the store had when progress was created.
  Task<Status> copy_partition(const PartitionTable& table, PartitionIndex partition, NodeId id,
                              Progress& progress);
  // Moves the objects that the store had at the call to the three owners, of which this node is
  // none, and drops them.
  Task<Status> hand_off_partition(const PartitionTable& table, PartitionIndex partition);

  bool is_writable(NodeId id) const { return peers_.is_writable(id); }
  uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  Task<Status> hand_off_batch(const PartitionTable& table, PartitionIndex partition,
                              std::span<const Hash> hashes);
  struct BatchOutcome {
    uint64_t sent_object_count = 0;
    std::vector<Hash> skipped_hashes;  // On neither node.
  };
  Task<Result<BatchOutcome>> copy_batch(StorePeers::Request request, std::span<const Hash> hashes);
  Task<Result<BatchOutcome>> send_missing_objects(const StorePeers::Request& request,
                                                  std::span<const Hash> hashes);

  meta::NodeContext context_;
  LocalStore& store_;
  PlacementView& placement_;
  const StoreNodeOptions& options_;
  StorePeers peers_;
  Semaphore batch_slots_;
  uint64_t sent_bytes_ = 0;
};

}  // namespace varve::store
