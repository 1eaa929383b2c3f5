#pragma once

#include "disk/state/stream_state.h"
#include "store/client/payload_stripes.h"

// In a cluster with stripes, the fragments of a large write are its log entry's payload. The write
// is acknowledged after two round trips, the fragments and the entry, whether or not its blocks are
// duplicates. Its fold publishes the blocks, after which they can be found by hash.
namespace varve::disk {

bool has_payload_stripes(store::ObjectStore& store);

// Returns the reference, once all fragments are durable.
Task<Result<Buffer>> write_striped_payload(store::ObjectStore& store, Buffer payload,
                                           GcEpoch gc_epoch);
// Adds the stripes of an entry that has locators.
void collect_stripe_ids(const UnfoldedEntry& entry, std::set<store::StripeId>& ids);

inline bool has_locators(const Patch& patch) { return !patch.locators.empty(); }
// Replaces the hashes and locators of patches with the bytes that they name.
Task<Status> load_striped_patches(store::ObjectStore& store, std::span<Patch> patches);

struct PublicationOptions {
  // Asked before each slice.
  std::function<Priority()> get_priority = [] { return Priority::fold; };
  // Called with the backlog bytes of each finished slice.
  std::function<void(uint64_t)> report_progress = [](uint64_t /*bytes*/) {};
  // If set, a publication that fails reads its slice, and calls this for each disk with a block
  // that is neither readable nor known to be lost.
  std::function<void(DiskId, const Status&)> report_unreadable_disk{};
};

// Makes the blocks of entries, which have locators, stored under gc_epoch as by a put.
Task<Result<store::BlockPutter::Publication>> publish_entries(store::ObjectStore& store,
                                                              std::vector<UnfoldedEntry> entries,
                                                              GcEpoch gc_epoch,
                                                              PublicationOptions options = {});

// The striped entries of one fold, of which a stream runs one at a time.
class StripeFold {
 public:
  explicit StripeFold(StreamState& stream) : stream_(stream) { stream.folding_stripe_ids.clear(); }

  // Adds those of the disk's unfolded entries through last_sequence that have locators.
  Task<Status> add_entries(OwnedDisk& disk, SequenceNumber last_sequence);
  // Stores the blocks as by a put of writer. Returns the number of blocks that are lost.
  Task<Result<size_t>> publish_blocks(store::ObjectWriter& writer, PublicationOptions options);
  // Call it only once the fold is committed, and its entries are dropped.
  void discard_unused_stripes();

 private:
  StreamState& stream_;
  std::map<DiskId, std::vector<UnfoldedEntry>> entries_;
  std::set<store::StripeId> unused_ids_;
};

}  // namespace varve::disk
