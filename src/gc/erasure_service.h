#pragma once

#include "gc/erasure_messages.pb.h"
#include "gc/exact_marks.h"
#include "gc/gc_options.h"
#include "gc/polled_job.h"
#include "rpc/rpc_server.h"
#include "store/engine/saved_marks.h"
#include "store/node/store_node.h"
#include "store/stripe/scrub_gate.h"
#include "store/stripe/stripe_collector.h"

namespace varve::gc {

// A store node's part in erase_garbage. It makes ordinary cycles exact, for which its GcService
// reports each step. All its state is volatile, so a restart only makes a cycle count as inexact.
// Thread: the event loop of store_node. Destroy server first.
class ErasureService {
 public:
  ErasureService(rpc::RpcServer& server, store::StoreNode& store_node, const GcOptions& options);

  // Call it before a response reveals the id of subscription.
  void observe_subscription(const store::Subscription& subscription);
  void add_marks(store::SubscriptionId id, std::span<const uint64_t> marks);
  // Call it once the store has every mark of epoch.
  Task<> complete_marks(GcEpoch epoch);
  // Returns nullopt unless the cycle of epoch is exact in the partition of mark.
  std::optional<bool> find_mark(GcEpoch epoch, store::Mark mark) const;
  // Deletes what the false positives of the filters have kept. Call it after the sweep of epoch.
  Task<Status> sweep_exactly(GcEpoch epoch);
  // Returns nullopt unless the cycle of epoch is exact.
  std::optional<store::StripeErasure> get_stripe_erasure(GcEpoch epoch) const;
  // result has the stripes that may still have garbage.
  void record_stripe_result(GcEpoch epoch, Result<std::set<store::StripeId>> result);

 private:
  struct Series {
    uint64_t id = 0;
    store::PartitionSet partitions;
    size_t remaining_cycle_count = 0;
  };
  struct Cycle {
    uint64_t series_id = 0;
    store::SubscriptionId subscription_id{};
    std::shared_ptr<ExactMarks> marks;
    store::StripeErasure stripes;
    bool is_swept = false;
    std::optional<Result<std::set<store::StripeId>>> kept_stripe_ids{};
  };

  Task<Result<BeginErasureResponse>> begin_erasure(BeginErasureRequest request);
  Task<Result<EndErasureResponse>> end_erasure(EndErasureRequest request);
  Task<Result<ErasePacksResponse>> poll_pack_erasure(ErasePacksRequest request);
  Task<Result<ErasePacksResponse>> erase_packs();
  std::shared_ptr<ExactMarks> find_marks(GcEpoch epoch) const;

  store::StoreNode& store_node_;
  store::LocalStore& store_;
  store::ScrubGate& scrub_gate_;
  Series series_;
  store::SubscriptionId last_subscription_id_{};
  GcEpoch last_epoch_{};
  // For the cycle that follows last_epoch_. Any other may have copied garbage into new stripes.
  store::StripeErasure next_stripes_;
  std::map<GcEpoch, Cycle> cycles_;  // Only the last has its marks.
  PolledJob<ErasePacksResponse> pack_job_;
};

}  // namespace varve::gc
