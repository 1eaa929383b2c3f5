#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "store/client/hint_policy.h"
#include "store/client/object_cache.h"
#include "store/client/object_verifier.h"
#include "store/client/store_peers.h"
#include "store/client/stripe_reader.h"

namespace varve::store {

// Fetches and verifies objects. A block with a cached locator or a location hint is read straight
// from its stripe. Any other object, and a block that this fails for, gets a Fetch: it is requested
// from one owner, then from the next whenever one is late or lacks it, and finally from every node.
// A node may respond with locators instead. The requests of one loop iteration are batched.
// Invariant: at most one Fetch per hash exists; it continues if its callers are cancelled. An
// object that will be cached is requested only by the caller or Fetch that has claimed its hash in
// the cache. Thread: owned by one event loop.
class ObjectFetcher {
 public:
  ObjectFetcher(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
                ObjectCache& cache, const StoreClientOptions& options);
  ~ObjectFetcher();

  // Fills each empty element of contents from the cache, or else from the store.
  Task<Status> fetch_missing(const BlockReferences& blocks, std::span<Buffer> contents,
                             CachePolicy cache_policy);
  std::optional<Buffer> find_cached(const Hash& hash, bool is_used = true) {
    return hash.is_zero() ? zero_block_ : cache_.find(hash, is_used);
  }
  // Makes one attempt for each block, and another if its hint is stale. It shares no fetch. Returns
  // an empty Buffer for each hash that is zero, or whose owner is late or knows no valid copy.
  Task<std::vector<Buffer>> try_fetch_in_bulk(const BlockReferences& blocks);
  // Returns one element per hash, with the locators that a few look-ups and manifests reveal.
  Task<std::vector<LocationHint>> locate_runs(std::span<const Hash> hashes);

 private:
  // With fewer blocks, a look-up of each is faster than a search of manifests.
  static constexpr size_t min_run_length = 32;

  // The objects that one caller waits for.
  struct Receiver {
    explicit Receiver(size_t object_count) : contents(object_count) {}

    std::vector<Buffer> contents;
    size_t missing_count = 0;
    Status status;
    Condition is_done;  // Notified when missing_count is zero or status is not ok.
  };
  struct DirectFetch;
  struct Fetch {
    Hash hash;
    absl::InlinedVector<std::pair<std::shared_ptr<Receiver>, size_t>, 1> receivers;
    bool should_cache = false;
    bool is_used = false;  // Not only prefetched.
    bool is_first_of_read = false;
    bool has_claim = false;
    bool is_finished = false;
    bool is_searching = false;
    bool may_join_run = true;
    size_t early_receiver_count = 0;  // Those that joined before the search began.
    absl::InlinedVector<NodeId, copy_count> asked_owners;
    absl::InlinedVector<NodeId, copy_count> lacking_nodes;  // They responded without a valid copy.
    std::vector<FragmentRange> dead_locators;               // Their stripes are deleted or lost.
  };
  using FetchList = std::vector<std::shared_ptr<Fetch>>;
  struct LocatedFetch {
    Fetch* fetch;
    absl::InlinedVector<FragmentRange, 1> locators;  // Newest first.
  };
  // The owner with the lowest rank is asked first.
  struct NodeRank {
    bool is_unreadable = false;
    size_t load = 0;
    // Differs between servers, which spreads the readers of one object over its replicas.
    uint64_t tie_breaker = 0;

    auto operator<=>(const NodeRank&) const = default;
  };
  struct NodeQueue {
    FetchList unsent_fetches;
    size_t load = 0;  // The objects that are unsent or in flight.
    NodeRank rank;    // As of the start of slice ranked_slice_number.
    uint64_t ranked_slice_number = 0;
  };
  // The requests to all nodes for one FetchList.
  struct SearchRound {
    size_t pending_count = 0;
    Status status;
    Condition has_changed;
  };
  struct BulkFetch {
    std::vector<size_t> list_unlocated_indexes() const;
    // Stores the intact elements of blocks at these indexes of contents.
    Task<> verify_blocks(std::span<const size_t> indexes, std::span<const EncodedObject> blocks);

    std::span<const Hash> hashes;
    std::vector<Buffer> contents{hashes.size()};
    std::vector<std::optional<FragmentRange>> locators{hashes.size()};
    size_t awaited_count = 0;  // Requests that are neither complete nor late.
    Condition is_done{};
  };

  static bool should_cache(CachePolicy policy) {
    return policy == CachePolicy::retain || policy == CachePolicy::prefetch;
  }
  static void count_fetched_objects(size_t object_count);
  // Adds the block at index to direct, unless it lacks a locator or somebody has claimed it.
  bool try_add_block(DirectFetch& direct, const BlockReferences& blocks, size_t index);
  // verified has an element per block of direct. Moves the intact ones to contents and the cache.
  void accept_blocks(DirectFetch& direct, ObjectVerifier::Contents verified,
                     std::span<Buffer> contents);
  // Counts the object as missing until it is stored in receiver->contents[index].
  void start_fetch(const Hash& hash, CachePolicy cache_policy, std::shared_ptr<Receiver> receiver,
                   size_t index);
  // Call it once for the hints of one read.
  bool should_follow_hint(const LocationHint& hint) {
    return hint_policy_.should_follow(hint, context_.runtime.get_wall_time());
  }
  void record_hint_result(const LocationHint& hint, bool is_valid);
  void find_cached_locators(BulkFetch& bulk);
  // Looks up the blocks that have no locator, and reads all. It clears the locators.
  Task<> locate_and_read(BulkFetch& bulk, RangeReader::Mode mode);
  // Fills the locators that a few look-ups and manifests reveal.
  Task<> locate_by_manifests(BulkFetch& bulk, bool should_cache);
  Task<> search_manifests(BulkFetch& bulk, std::set<FragmentId> fragment_ids, bool should_cache);
  // Fills contents or locators at indexes, as far as the first owners respond in time.
  Task<> ask_owners_in_bulk(BulkFetch& bulk, std::vector<size_t> indexes);
  Task<> ask_owner_in_bulk(NodeId id, BulkFetch& bulk, std::span<const size_t> indexes);
  void resume_fetches(std::span<const Hash> released_hashes);
  void enqueue_fetch(std::shared_ptr<Fetch> fetch);
  Task<> dispatch_fetches();
  void dispatch_slice();
  NodeRank get_rank(NodeId id);
  NodeId select_owner(const Fetch& fetch);
  Task<> ask_owner(NodeId id, FetchList fetches);
  Task<> search_all_nodes(FetchList fetches);
  Task<Status> run_search_round(const FetchList& fetches);
  Task<> ask_during_search(NodeId id, const FetchList& fetches, SearchRound& round);
  Task<Status> request_objects(StorePeers::Request request, const FetchList& fetches);
  // records are objects and locators, in the order of fetches. id is the node that should have all.
  Task<Status> accept_records(NodeId id, const FetchList& fetches,
                              std::vector<EncodedObject> records);
  // A run is many fetches of one caller, whose blocks are likely to be adjacent in a stripe.
  bool try_start_run();
  Task<> fetch_run(FetchList fetches);
  Task<> cache_manifest(FragmentId id);
  Task<Status> read_located_blocks(std::vector<LocatedFetch> located_fetches);
  void remove_fetch(Fetch& fetch);
  void release_ended_claims();
  void finish_fetch(Fetch& fetch, const Buffer& contents);
  void fail_fetch(Fetch& fetch, const Status& error);
  void repair_lacking_owners(const Fetch& fetch, const EncodedObject& object);
  Task<> send_read_repair(NodeId id, EncodedObject object);

  meta::NodeContext context_;
  PlacementView& placement_;
  StorePeers& peers_;
  ObjectCache& cache_;
  const StoreClientOptions& options_;
  const Buffer zero_block_ = Buffer::allocate_zeroed(block_size);
  absl::flat_hash_map<Hash, std::shared_ptr<Fetch>> fetches_;
  // The callbacks that claim_listener_ posts can outlive this object.
  std::shared_ptr<ObjectFetcher*> self_ = std::make_shared<ObjectFetcher*>(this);
  ObjectCache::ClaimListener claim_listener_;
  std::vector<Hash> ended_claims_;
  std::deque<std::shared_ptr<Fetch>> dispatch_queue_;
  absl::flat_hash_map<NodeId, NodeQueue> node_queues_;
  uint64_t slice_number_ = 0;
  Condition has_queued_fetches_;
  std::set<FragmentId> pending_manifest_ids_;  // Of the running calls of cache_manifest.
  HintPolicy hint_policy_;
  ObjectVerifier verifier_;
  StripeReader stripes_{context_, placement_, peers_};
  TaskGroup read_repairs_;
  TaskGroup tasks_;
};

}  // namespace varve::store
