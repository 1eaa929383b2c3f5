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

 private:
  struct RequestedScrub {
    std::optional<Result<StoreScrubResponse>> result;
    MonotonicTime end_time = MonotonicTime::max();
  };

  Task<Result<StoreScrubResponse>> handle_request(StoreScrubRequest request);
  Task<> run_requested_scrub(StoreScrubRequest request, RequestedScrub& scrub);
  Task<> scrub_periodically();
  Task<Result<StoreScrubResponse>> verify_packs(uint64_t bytes_per_second);
  Task<Result<StoreScrubResponse>> check_locators();
  // Each step that can copy records waits for an erasure for at most gate_timeout.
  Task<Status> check_copies(Duration gate_timeout, StoreScrubResponse& response);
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
  TaskGroup tasks_;
};

}  // namespace varve::store
