#pragma once

#include "store/client/fragment_client.h"
#include "store/engine/local_store.h"

namespace varve::store {

// Zeroes the part in which the hash and the locators of one block differ.
Hash get_key_prefix(Hash key);

// A locator is in none of these if a node that could tell is down.
struct LocatorCheck {
  std::vector<Hash> readable_keys;
  std::vector<Hash> lost_keys;         // No node has enough of their stripes, and they are kept.
  std::vector<Hash> undecodable_keys;  // Their stripes need a lost node.
};

// Finds the local locators whose stripes cannot yield their blocks, and drops those whose blocks
// have another readable record, as after a compaction that this owner has missed. The others stay
// until their blocks are swept: nodes that run on empty directories deny having their fragments
// too, and nothing rebuilds a locator. Thread: owned by one event loop.
class LocatorScrubber {
 public:
  LocatorScrubber(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                  StorePeers& peers)
      : store_(store),
        placement_(placement),
        peers_(peers),
        fragments_(context, placement, peers) {}

  // Checks all local locators.
  Task<Status> scrub_locators();
  // object_hashes are of blocks that this node has as objects too.
  Task<Result<LocatorCheck>> check_locators(std::vector<Hash> keys,
                                            std::vector<Hash> object_hashes = {});
  // Removes from keys the locators whose blocks have another record on some node.
  Task<> erase_keys_with_other_records(std::vector<Hash>& keys);
  // True if the last check of key's fragment could not show it readable. Such a locator is no
  // evidence that its block exists.
  bool is_unconfirmed(const Hash& key) const {
    return unconfirmed_fragments_.contains(decode_locator_key(key).fragment_id);
  }
  // True if the last check of key's fragment has found that no node can yield it.
  bool is_lost(const Hash& key) const;
  // Of the last scrub_locators: a few of the lost_keys of each partition that has any.
  const std::vector<Hash>& get_lost_key_sample() const { return lost_key_sample_; }
  // Counts the checks that have failed, or have left a locator neither readable nor lost.
  uint64_t get_inconclusive_check_count() const { return inconclusive_check_count_; }

 private:
  enum class FragmentState : uint8_t { unknown, absent_from_member, readable, undecodable, lost };
  using FragmentStates = std::map<FragmentId, FragmentState>;
  struct UnconfirmedFragment {
    uint64_t check_count = 0;  // At its last check.
    bool is_lost = false;
  };

  // Removes from lost_keys, and returns, those whose blocks have another readable local record.
  Task<Result<std::vector<Hash>>> extract_superseded_keys(std::vector<Hash>& lost_keys,
                                                          const FragmentStates& states,
                                                          std::span<const Hash> object_hashes);
  Task<> ask_members(const PartitionTable& table, FragmentStates& states);
  // Asks all nodes for ids, which are ascending and of one group.
  Task<Status> search_group(const PartitionTable& table, std::span<const FragmentId> ids,
                            FragmentStates& states);

  LocalStore& store_;
  PlacementView& placement_;
  StorePeers& peers_;
  FragmentClient fragments_;
  uint64_t check_count_ = 0;
  uint64_t inconclusive_check_count_ = 0;
  std::map<FragmentId, UnconfirmedFragment> unconfirmed_fragments_;
  std::vector<Hash> lost_key_sample_;
};

}  // namespace varve::store
