#pragma once

#include "rpc/rpc_server.h"
#include "store/repair/object_copier.h"
#include "store/server/partition_admission.h"
#include "store/stripe/stripe_node.h"

namespace varve::store {

// Rereads a store node's packs and checks that the owners have its objects: periodically, and when
// scrub_store asks. Thread: owned by one event loop.
class StoreScrubber {
 public:
  StoreScrubber(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                PartitionAdmission& admission, ObjectCopier& copier, StripeNode& stripes,
                const StoreNodeOptions& options);

  // Registers the handler and schedules the periodic scrub.
  void start(rpc::RpcServer& server);
  // StoreNode::check_swept_locators documents it.
  Task<uint64_t> check_swept_locators(SweepResult& sweep, LiveBlockFinder find_live_blocks);
  // The owned partitions in which the last sweep of this process has missed a referenced object.
  const PartitionSet& get_incomplete_partitions() const { return incomplete_partitions_; }

 private:
  struct RequestedScrub {
    std::optional<Result<StoreScrubResponse>> result;
    MonotonicTime end_time = MonotonicTime::max();
  };

  using KeyListHandler = std::function<Task<Status>(std::vector<Hash>)>;
  // The local records that an owner lacks, or could not confirm.
  struct MissingRecords {
    void add_key(const Hash& key);
    bool may_contain(const Hash& key) const;

    PartitionSet partitions;
    PartitionSet overflowed_partitions;  // keys omits some of their records.
    absl::flat_hash_set<Hash> keys;
  };

  Task<Result<StoreScrubResponse>> handle_request(StoreScrubRequest request);
  Task<> run_requested_scrub(StoreScrubRequest request, RequestedScrub& scrub);
  Task<> scrub_periodically();
  Task<Result<StoreScrubResponse>> verify_packs(uint64_t bytes_per_second);
  Task<Result<StoreScrubResponse>> check_locators();
  // In these, each step that can copy or mark records waits for an erasure for at most
  // gate_timeout.
  Task<Status> check_fragments(Duration gate_timeout, StoreScrubResponse& response);
  // Passes the local records of partitions that the owners should have to handle_keys, in steps.
  Task<Status> for_each_needed_key(PartitionSet partitions, Duration gate_timeout,
                                   KeyListHandler handle_keys);
  // The copy check of a requested scrub, whose caller has run a collection cycle.
  Task<Status> check_copies(StoreScrubResponse& response);
  // The copy check of a periodic scrub. It restores records at once only in the partitions that a
  // sweep has found incomplete. The others wait for this node's sweep of a later cycle, which
  // deletes those that nothing needs, for at most half of scrub_interval.
  Task<Status> check_copies_across_sweep(StoreScrubResponse& response);
  // Returns the incomplete partitions of all nodes, or every partition after an error.
  Task<PartitionSet> read_incomplete_partitions();
  Task<Status> find_missing_records(std::vector<Hash> keys, MissingRecords& missing);
  HashesByNode group_by_other_owners(const PartitionTable& table,
                                     std::span<const Hash> hashes) const;
  void record_sweep(GcEpoch epoch, const SweepResult& sweep);
  // Returns the locator keys whose blocks are live and have no other local record.
  Task<std::vector<Hash>> select_required_locators(std::vector<Hash> keys,
                                                   const LiveBlockFinder& find_live_blocks);
  // These add the copies that they have restored to response.
  Task<> restore_damaged_copies(StoreScrubResponse& response);
  Task<Status> copy_to_owners(std::vector<Hash> hashes, StoreScrubResponse& response);

  meta::NodeContext context_;
  LocalStore& store_;
  PlacementView& placement_;
  PartitionAdmission& admission_;
  ObjectCopier& copier_;
  StripeNode& stripes_;
  const StoreNodeOptions& options_;
  std::map<uint64_t, RequestedScrub> requested_scrubs_;  // By scrub_id.
  Condition has_scrub_ended_;
  GcEpoch swept_epoch_{};
  PartitionSet incomplete_partitions_;
  Condition has_sweep_ended_;
  TaskGroup tasks_;
};

}  // namespace varve::store
