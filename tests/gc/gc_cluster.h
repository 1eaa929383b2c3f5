#pragma once

#include "gc/gc_requests.h"
#include "gc/gc_scheduler.h"
#include "history_model/model_disk.h"
#include "store_cluster/store_cluster.h"

namespace varve::gc {

// A StoreCluster with a GcService on each store node. Its client node owns ModelDisks, whose heads
// it publishes in etcd as roots under the epoch rule, and runs coordinators.
class GcCluster : public store::StoreCluster {
 public:
  explicit GcCluster(uint64_t seed = 1, GcOptions options = get_test_options(),
                     store::BlockLayout layout = store::BlockLayout::replicas,
                     size_t store_node_count = 5);

  static GcOptions get_test_options();

  // clock replaces that of the client node.
  GcCoordinator& create_coordinator(const meta::ClusterClock* clock = nullptr);
  GcCoordinator& get_coordinator() { return coordinator_; }
  // Finishes the open cycle, and runs one more.
  Result<GcSummary> run_cycle() {
    VARVE_ASSIGN_OR_RETURN(const GcCycleRecord record, call(coordinator_.run_cycles({}, true)));
    return record.last_summary();
  }
  GcCycleRecord read_record();
  bool wait_for_cycle_after(uint64_t epoch);
  // Runs a GcScheduler with a new coordinator, which it returns.
  GcCoordinator& start_controller();
  void stop_controller();
  Task<Result<GcCycleRecord>> request(RequestKind kind, uint64_t nonce = 0) {
    return request_cycle(context_.meta, kind, nonce, []() -> Task<bool> { co_return true; });
  }

  // The tasks run on the client node.
  Task<Status> add_empty_disk(uint64_t block_count);
  Task<Status> add_clone(history::ModelDisk& source, SequenceNumber sequence);
  Task<Status> delete_disk(size_t disk_id);
  // Merges and folds. After an error, the entries stay queued.
  Task<Status> fold_disk(size_t disk_id);
  WallTime get_timestamp() { return get_client_node().get_context().get_cluster_time().wall_time; }
  // Creates a disk with block_count new blocks, and returns its id.
  size_t add_full_disk(uint64_t block_count);
  Status verify_all_disks();
  Hash find_first_chunk(size_t disk_id);
  // Loses an object without any node noticing.
  void drop_all_copies(const Hash& hash);

  Duration retention = 72h;
  std::map<size_t, std::unique_ptr<history::ModelDisk>> disks;
  // Runs between the puts of a fold and its commit.
  std::function<Task<>()> delay_commit;
  // Each represents the marking of one stream's log.
  std::map<StreamId, std::function<Task<Status>()>> stream_markers;

 private:
  Task<Status> publish_head(size_t disk_id, Hash head_hash, store::ObjectWriter& writer);
  Task<Status> publish_disk(Task<Result<std::unique_ptr<history::ModelDisk>>> creation,
                            store::ObjectWriter& writer);
  Task<Result<disk::DiskRoots>> list_roots(meta::Revision revision);

  GcOptions gc_options_;
  meta::NodeContext& context_ = get_client_node().get_context();
  history::HistoryContext& history_ = get_client_node().create_object<history::HistoryContext>(
      get_client(), 0, history::tiny_page_geometry);
  size_t next_disk_id_ = 0;
  GcCoordinator& coordinator_ = create_coordinator();
  std::optional<GcScheduler>* scheduler_ = nullptr;
};

}  // namespace varve::gc
