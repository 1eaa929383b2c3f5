#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/hash.h"
#include "base/ids.h"
#include "base/priority.h"
#include "base/units.h"
#include "runtime/task.h"
#include "store/location_hint.h"

namespace varve::store {

inline constexpr size_t max_object_size = mebibyte;

// Metadata (map pages, history chunks, heads) may use the reserve of a full cluster.
// A moved_block is a block that collection writes anew, without a look-up of duplicates.
enum class ObjectClass { block, metadata, moved_block };

// Blocks of one class are expected to become garbage at similar times, and those of a higher class
// later. It is a hint for the put of a stripe, and is neither sent nor stored.
enum class LifetimeClass : uint8_t {};

// An object in the form in which it is sent and stored.
struct EncodedObject {
  Hash hash;              // Of the uncompressed bytes.
  Buffer bytes;           // Compressed if bytes.size() < size.
  uint32_t size = 0;      // Uncompressed.
  uint32_t checksum = 0;  // CRC32C of hash followed by bytes.
  LifetimeClass lifetime_class{};
};

// Hashes objects and compresses those that are compressible. Thread: any; it is pure computation.
std::vector<EncodedObject> encode_objects(std::span<const Buffer> objects);

// prefetch caches like retain, but does not count as a use of the object.
// bypass, for background work, and scan, for clients, do not cache.
// verify is like bypass, but ignores cached objects, so that its success shows a stored copy.
enum class CachePolicy { retain, prefetch, bypass, scan, verify };

// Names a period of one client's puts and retains. It ends when a store node may have lost one of
// their copies in a rollback that etcd does not reveal. Random, from one to max_put_session.
enum class PutSession : uint64_t {};
inline constexpr uint64_t max_put_session = (uint64_t{1} << 56) - 1;

struct ScannedBlocks {
  std::vector<Buffer> contents;       // Slices of larger allocations.
  std::shared_ptr<void> reservation;  // Accounts for their memory.
};

// The devices' bytes of a typical store node, per disk server.
struct ClientSpace {
  uint64_t free_bytes = UINT64_MAX;  // Until the node is full, which leaves the reserve of folds.
  uint64_t capacity_bytes = UINT64_MAX;
  bool may_collection_free_space = false;
};

class PayloadStripes;

// The content-addressed store, as one event loop sees it. Requests from concurrent calls are
// batched per node. Thread: owned by one event loop.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Succeeds when three nodes hold each object durably, and have marked it for gc_epoch. Returns
  // kResourceExhausted if the cluster is full, or kUnavailable after some seconds without three
  // nodes. objects may contain duplicates.
  virtual Task<Status> put(std::vector<EncodedObject> objects, ObjectClass object_class,
                           GcEpoch gc_epoch, Priority priority) = 0;
  // Like put, without the contents: returns kNotFound unless three nodes hold each object.
  virtual Task<Status> retain(std::vector<Hash> hashes, GcEpoch gc_epoch) = 0;
  // Null in a store that has no nodes.
  virtual PayloadStripes* get_payload_stripes() { return nullptr; }
  // Read it before the first put or retain of some work.
  virtual PutSession get_put_session() const = 0;
  // Records in etcd how far each node had written at its responses to this client, waiting through
  // an outage. A node that loses the objects of a finished put or retain then reports that,
  // provided that the call began in the returned session. Await this before anything durable refers
  // to them, or another copy is dropped in their favour.
  virtual Task<Result<PutSession>> record_durable_offsets() = 0;
  // Returns the session, after ending it if a node has restarted without unrecorded copies. It
  // reads etcd only while there are such copies, and the result is a hint.
  virtual Task<Result<PutSession>> check_put_session() = 0;
  // Returns the verified contents, in order; the zero Hash yields the all-zero block. Returns
  // kNotFound if every node that is not removed lacks an object, and otherwise kUnavailable.
  virtual Task<Result<std::vector<Buffer>>> get_many(std::vector<Hash> hashes,
                                                     CachePolicy cache_policy) = 0;
  // For a guest's read. Fills each empty element of contents with the block of the same index,
  // which can be a slice of a larger allocation.
  virtual Task<Status> read_blocks(const BlockReferences& blocks, std::span<Buffer> contents) {
    return get_missing(blocks.hashes, contents, CachePolicy::retain);
  }
  // Loads the blocks into the cache.
  virtual Task<Status> prefetch(BlockReferences blocks) {
    co_return (co_await get_many(std::move(blocks.hashes), CachePolicy::prefetch)).status();
  }
  // For a fast sequential reader. Returns the verified blocks without caching them, or prefetches
  // them and returns none if others read them too. ResourceExhausted means too many are reserved.
  virtual Task<Result<ScannedBlocks>> scan(BlockReferences blocks) {
    VARVE_CO_ASSIGN_OR_RETURN(auto contents,
                              co_await get_many(std::move(blocks.hashes), CachePolicy::scan));
    co_return ScannedBlocks{.contents = std::move(contents)};
  }
  // Sets the elements of hints for which this node has cached a locator. Neither this nor
  // locate_blocks yields a hint before the cluster's version allows maps to store them.
  virtual void find_cached_locations(std::span<const Hash> /*hashes*/,
                                     std::span<LocationHint> /*hints*/) {}
  // Returns no hint, or one per hash. It finds only long runs of blocks that were put together.
  virtual Task<Result<std::vector<LocationHint>>> locate_blocks(std::vector<Hash> /*hashes*/) {
    co_return std::vector<LocationHint>();
  }
  // Returns the contents if that takes no I/O.
  virtual std::optional<Buffer> find_cached(const Hash& hash) = 0;
  // A hint that a recent put of this node had a block that was already stored. It is false in a
  // cluster without stripe groups.
  virtual bool is_recent_duplicate(const Hash& hash) const = 0;
  // True while servers must refuse new writes, so that the reserve remains for folding the
  // acknowledged ones. It follows the nodes' free space even while nothing is put.
  virtual bool is_full() const = 0;
  // True, for a limited time, while the store would be full without nodes that are down. New writes
  // then wait. It excludes is_full.
  virtual bool awaits_nodes_with_space() const { return false; }
  // Estimates the bytes of new blocks that the store can still accept, per store node. Servers keep
  // their backlog below it, since acknowledged writes that do not fit could never be folded.
  virtual uint64_t estimate_headroom_per_node() const = 0;
  virtual ClientSpace estimate_client_space() const { return {}; }
  // The store nodes, to each of which a large put sends messages.
  virtual size_t get_node_count() const { return 1; }

  // Fills each empty element of contents with the object of the same index.
  Task<Status> get_missing(std::span<const Hash> hashes, std::span<Buffer> contents,
                           CachePolicy cache_policy) {
    std::vector<Hash> missing_hashes;
    for (size_t index = 0; index < hashes.size(); ++index) {
      if (contents[index].empty()) missing_hashes.push_back(hashes[index]);
    }
    if (missing_hashes.empty()) co_return Status();
    VARVE_CO_ASSIGN_OR_RETURN(auto objects,
                              co_await get_many(std::move(missing_hashes), cache_policy));
    auto next_object = objects.begin();
    for (Buffer& element : contents) {
      if (element.empty()) element = std::move(*next_object++);
    }
    co_return Status();
  }
  Task<Result<Buffer>> get(Hash hash) {
    std::vector<Hash> hashes{hash};
    VARVE_CO_ASSIGN_OR_RETURN(std::vector<Buffer> objects,
                              co_await get_many(std::move(hashes), CachePolicy::retain));
    co_return std::move(objects.front());
  }
};

}  // namespace varve::store
