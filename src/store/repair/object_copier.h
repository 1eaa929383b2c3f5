#pragma once

#include "store/client/store_peers.h"
#include "store/engine/local_store.h"
#include "store/server/repair_progress.h"
#include "store/server/store_node_options.h"

namespace varve::store {

struct CopyOutcome {
  uint64_t sent_object_count = 0;
  // Of one sent record, for the log. A locator has the size zero.
  Hash example_key;
  size_t example_size = 0;
  std::set<Hash> skipped_hashes;  // On neither node.
};
using HashesByNode = std::map<NodeId, std::vector<Hash>>;
using CopyOutcomes = std::map<NodeId, Result<CopyOutcome>>;

// Whether missing objects are sent only after the running sweep, which may delete them here too.
enum class SweepPolicy : uint8_t { ignore, wait };

// Copies objects between this node and others, by marking probes and puts.
// Thread: owned by one event loop.
class ObjectCopier {
 public:
  ObjectCopier(meta::NodeContext context, LocalStore& store, PlacementView& placement,
               const StoreNodeOptions& options);

  // Sends each node those of its hashes that it lacks, to all nodes at once. An outcome is ok once
  // the node has the objects, and would report a loss if a rollback took them.
  Task<CopyOutcomes> copy_objects(TableVersion table_version, HashesByNode hashes,
                                  SweepPolicy sweep_policy = SweepPolicy::ignore);
  // Like copy_objects for one node, but sends nothing: what the node lacks is skipped.
  Task<Result<CopyOutcome>> confirm_objects(NodeId id, TableVersion table_version,
                                            std::span<const Hash> hashes) {
    return copy_to_node(id, table_version, hashes, SweepPolicy::ignore, /*sends_objects=*/false);
  }
  // Fetches objects of one partition from its owners into this node, and returns their count.
  Task<uint64_t> restore_objects(std::vector<Hash> hashes);

  bool is_writable(NodeId id) const { return peers_.is_writable(id); }
  uint64_t get_sent_bytes() const { return sent_bytes_; }
  uint64_t get_probed_object_count() const { return probed_object_count_; }

 private:
  StorePeers::Request create_request(NodeId id, TableVersion table_version) const;
  Task<Result<CopyOutcome>> copy_to_node(NodeId id, TableVersion table_version,
                                         std::span<const Hash> hashes, SweepPolicy sweep_policy,
                                         bool sends_objects);
  Task<Result<std::vector<Hash>>> find_missing_hashes(StorePeers::Request request,
                                                      std::span<const Hash> hashes);
  Task<Status> probe_batch(NodeId id, TableVersion table_version, std::span<const Hash> hashes,
                           std::vector<Hash>& missing_hashes);
  Task<Status> send_batch(NodeId id, TableVersion table_version, const std::vector<Hash>& hashes,
                          CopyOutcome& outcome);

  meta::NodeContext context_;
  LocalStore& store_;
  PlacementView& placement_;
  const StoreNodeOptions& options_;
  StorePeers peers_;
  Semaphore batch_slots_;
  uint64_t sent_bytes_ = 0;
  uint64_t probed_object_count_ = 0;
  prometheus::Counter& repaired_bytes_ = get_repaired_bytes_counter();
  prometheus::Counter& repaired_records_ =
      get_counter("varve_store_repaired_records_total",
                  "Objects and locators sent for repair, handoff and rebalancing.");
};

}  // namespace varve::store
