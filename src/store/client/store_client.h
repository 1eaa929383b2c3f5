#pragma once

#include "store/client/block_putter.h"
#include "store/client/object_fetcher.h"
#include "store/client/payload_stripes.h"
#include "store/client/put_operation.h"

namespace varve::store {

// The ObjectStore of one event loop, over the cluster's store nodes. Any call may be cancelled;
// all must end before the StoreClient is destroyed. Thread: owned by one event loop.
class StoreClient : public ObjectStore {
 public:
  // The clients of one node share cache, which outlives them.
  StoreClient(meta::NodeContext context, ObjectCache& cache, StoreClientOptions options = {});

  Task<Status> put(std::vector<EncodedObject> objects, ObjectClass object_class, GcEpoch gc_epoch,
                   Priority priority) override;
  // An object that is not on all its owners is read and put again.
  Task<Status> retain(std::vector<Hash> hashes, GcEpoch gc_epoch) override;
  PayloadStripes* get_payload_stripes() override { return &payload_stripes_; }
  PutSession get_put_session() const override {
    return (delegate_ != nullptr ? delegate_ : this)->offset_recorder_.get_session();
  }
  Task<Result<PutSession>> record_durable_offsets() override {
    return call_offset_recorder(&OffsetRecorder::record_offsets);
  }
  Task<Result<PutSession>> check_put_session() override {
    return call_offset_recorder(&OffsetRecorder::check_offsets);
  }
  Task<Result<std::vector<Buffer>>> get_many(std::vector<Hash> hashes,
                                             CachePolicy cache_policy) override;
  // A large read whose blocks nobody has read recently bypasses the cache.
  Task<Status> read_blocks(const BlockReferences& blocks, std::span<Buffer> contents) override;
  Task<Status> prefetch(BlockReferences blocks) override;
  Task<Result<ScannedBlocks>> scan(BlockReferences blocks) override;
  void find_cached_locations(std::span<const Hash> hashes, std::span<LocationHint> hints) override;
  Task<Result<std::vector<LocationHint>>> locate_blocks(std::vector<Hash> hashes) override;
  std::optional<Buffer> find_cached(const Hash& hash) override;
  bool is_recent_duplicate(const Hash& hash) const override {
    return cache_.get_duplicates().contains(hash);
  }
  bool is_full() const override;
  bool awaits_nodes_with_space() const override;
  uint64_t estimate_headroom_per_node() const override;
  ClientSpace estimate_client_space() const override;
  size_t get_node_count() const override { return placement_.get_table()->members.size(); }

  // From now on, puts, retains and gets that bypass the cache run on the loop of delegate as
  // members of delegate_tasks, so that they do not delay this loop. Cancelling one does not stop
  // it.
  void delegate_puts(StoreClient& delegate, TaskGroup& delegate_tasks) {
    delegate_ = &delegate;
    delegate_tasks_ = &delegate_tasks;
    payload_stripes_.delegate_writes(delegate.payload_stripes_, delegate_tasks);
  }

  // planner belongs to this node's store.
  void enable_direct_reads(DirectReadPlanner planner) {
    peers_.enable_direct_reads(std::move(planner));
  }

  // Connects to the nodes of a large cluster in the background. A client that is asked for the
  // headroom, as that of a stream is, does so by itself.
  void open_connections() { tasks_.spawn(peers_.open_connections()); }
  // Returns once there is a partition table, without which every put fails.
  Task<> wait_for_table();
  // Lets sibling, which shares the cache from another event loop, perform large prefetches, so that
  // one sequential reader uses several cores. No loop may run once sibling is destroyed.
  void add_sibling(StoreClient& sibling) { siblings_.push_back(&sibling); }

 private:
  // Runs method on the recorder of the client that performs the puts.
  Task<Result<PutSession>> call_offset_recorder(
      Task<Result<PutSession>> (OffsetRecorder::*method)());
  bool lacks_nodes_with_space(bool counts_down_nodes) const;
  Task<Status> run_put(std::vector<EncodedObject> objects, ObjectClass object_class,
                       GcEpoch gc_epoch, Priority priority);
  Task<Status> read_in_bulk(const BlockReferences& blocks, std::span<Buffer> contents);
  // Returns the result of method on the next sibling, or on this client if blocks are few.
  template <typename T>
  Task<T> delegate_fetch(Task<T> (StoreClient::*method)(BlockReferences), BlockReferences blocks);
  Task<Status> run_prefetch(BlockReferences blocks);
  Task<Result<ScannedBlocks>> run_scan(BlockReferences blocks);
  Task<Result<std::vector<Buffer>>> run_bulk_fetch(BlockReferences blocks);
  bool may_store_hints() const;
  Task<> poll_headroom_once_needed();
  // Uses the object class, the epoch and the priority of request.
  Task<Status> replicate_records(StorePeers::Request request, std::vector<EncodedObject> objects);
  Task<Status> replicate_part(StorePeers::Request request, std::span<EncodedObject> objects);
  Task<Status> retain_slice(std::span<const Hash> hashes, GcEpoch gc_epoch);
  Task<std::vector<Hash>> find_unconfirmed_hashes(std::span<const Hash> hashes, GcEpoch gc_epoch);
  // Returns each object once, for another put.
  Task<Result<std::vector<EncodedObject>>> load_objects(std::span<const Hash> hashes);

  meta::NodeContext context_;
  ObjectCache& cache_;
  StoreClientOptions options_;
  ProbePolicy probe_policy_;
  PlacementView placement_;
  OffsetRecorder offset_recorder_{context_, options_.client_index};
  StorePeers peers_;
  ObjectFetcher fetcher_;
  Semaphore scan_window_{options_.max_scan_bytes};
  BlockPutter block_putter_{context_,
                            placement_,
                            peers_,
                            cache_.get_locators(),
                            cache_.get_duplicates(),
                            options_,
                            std::bind_front(&StoreClient::replicate_records, this)};
  PayloadStripes payload_stripes_{context_, placement_, peers_, *this, block_putter_, options_};
  mutable std::optional<MonotonicTime> space_deadline_;  // Of awaits_nodes_with_space.
  // The mean capacity of the members of the table with that version.
  mutable std::pair<TableVersion, uint64_t> mean_capacity_{};
  StoreClient* delegate_ = nullptr;
  TaskGroup* delegate_tasks_ = nullptr;
  std::vector<StoreClient*> siblings_;
  size_t delegated_prefetch_count_ = 0;
  Future<bool> is_headroom_needed_;
  TaskGroup tasks_;
};

}  // namespace varve::store
