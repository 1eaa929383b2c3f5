#pragma once

#include "store/protocol/stripe_format.h"
#include "store/protocol/stripe_protocol.h"
#include "store/server/store_service.h"
#include "store/server/stripe_repairer.h"
#include "store/stripe/locator_drop_queue.h"

namespace varve::store {

// Serves the methods of stripe_protocol.h from a LocalStore.
// Thread: owned by one event loop.
class FragmentService {
 public:
  FragmentService(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                  DropLists& drop_lists, StripeRepairer& repairer, LocatorDropQueue& locator_drops);

  void register_handlers(StoreService& service, rpc::RpcServer& server);

 private:
  using Request = StoreService::Request;
  using Response = Task<Result<BufferChain>>;
  using FragmentManifest = std::vector<ManifestEntry>;

  // Returns the object or the locators of each hash. With should_claim, it reports a hash that has
  // neither but was recently asked for, since that writer is about to store it.
  Response find_copies(bool should_claim, Request& request);
  // Returns which locators the manifests list with all 256 bits of their hashes.
  Response check_locators(Request& request);
  Response put_fragment(bool is_used, Request& request);
  // Marks the fragments, and returns which are present and not retired.
  Response probe_fragments(Request& request);
  // Drops fragments at the request of their writer, who has never sent a locator of them.
  Response discard_fragments(Request& request);
  // Returns unverified bytes, or none for an absent fragment.
  Response read_ranges(Request& request);
  // Waits for the sender's table, so that no probe under an older one succeeds afterwards.
  Response list_fragments(Request& request);
  // Loads a group's drop lists, and drops the fragments of their verdicts.
  Response apply_drop_lists(Request& request);
  // Drops the locators and objects that were neither put nor probed during the request's epoch.
  // With may_defer, it can respond first; see LocatorDropQueue.
  Response drop_unused(bool may_defer, Request& request);
  // Lists the objects that may be copied blocks, except those that a put has used in the epoch. The
  // owners of a partition agree on one of them, and the others list nothing.
  Response list_small_objects(Request& request);

  // Claims the hashes that copies lacks, and adds to it those that were already claimed.
  void claim_hashes(std::span<const Hash> hashes, std::vector<FoundCopy>& copies);
  bool has_group_changed(const Hash& key, TableVersion version) const;
  Status check_routing(const Request& request, std::span<const Hash> keys) const;
  Task<Result<std::vector<Buffer>>> read_local_ranges(std::span<const FragmentRange> ranges,
                                                      Priority priority);
  // The manifest of an absent or damaged fragment is empty.
  Task<Result<std::vector<FragmentManifest>>> read_manifests(std::span<const FragmentId> ids,
                                                             Priority priority);

  Runtime& runtime_;
  const meta::Membership& membership_;
  LocalStore& store_;
  PlacementView& placement_;
  DropLists& drop_lists_;
  StripeRepairer& repairer_;
  LocatorDropQueue& locator_drops_;
  absl::flat_hash_set<uint64_t> recent_claims_, older_claims_;
  MonotonicTime claim_rotation_time_;
};

}  // namespace varve::store
