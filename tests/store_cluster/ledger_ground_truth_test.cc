// The status of real store nodes against the copies that they have, under any number of losses.

#include "store_cluster/stripe_cluster.h"
#include "support/seed_range.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

StoreClusterOptions create_options(uint64_t seed) {
  StoreClusterOptions options{.seed = seed, .store_node_count = 5 + seed % 3};
  options.confirms_empty_directories = true;
  options.node.write_mark_interval = 100ms;
  return options;
}

class GroundTruthCluster : public StripeCluster {
 public:
  explicit GroundTruthCluster(uint64_t seed) : StripeCluster(create_options(seed)) {
    for (const NodeId id : get_store_ids()) contents_.try_emplace(id);
    put_blocks(8);
    // Repairs then last for several steps.
    get_network().get_options().latency = {5ms, 10ms};
    get_network().get_options().buffer_size = kibibyte;
  }

  Status run_step() {
    VARVE_RETURN_IF_ERROR(inject_fault());
    for (uint64_t count = get_random().draw_between(1, 3); count > 0; --count) {
      run_for(get_random().draw_duration({0ms, get_random().draw_one_of<Duration>({300ms, 8s})}));
      VARVE_RETURN_IF_ERROR(check_status());
    }
    return {};
  }

  Status end_faults() {
    get_network().get_options() = {};
    for (const auto& [id, keys] : contents_) VARVE_RETURN_IF_ERROR(start_stopped_node(id));
    while (contents_.size() < 8) VARVE_RETURN_IF_ERROR(add_store_node());
    run_for(1s);
    VARVE_RETURN_IF_ERROR(wait_until_repaired());
    if (read_status().spare_loss_count != 2) return absl::InternalError("a debt remains");
    return check_status();
  }

 private:
  // A locator, of which one copy suffices, or the fragments of a stripe.
  struct Item {
    std::vector<Hash> keys;
    size_t required_key_count = 1;
    std::optional<GroupIndex> group_index = {};
  };

  void put_blocks(size_t put_count) {
    for (size_t count = 0; count < put_count; ++count) {
      const Objects blocks = create_objects(8);
      if (!put(blocks).ok()) return;
      for (const EncodedObject& block : blocks) add_items(block);
    }
  }

  void add_items(const EncodedObject& block) {
    const auto records = find_records(block.hash);
    // An abandoned attempt may have left other records.
    if (records.size() != 1) return;
    const Hash key = records.begin()->first;
    items_.push_back({{key}});
    if (key == block.hash) return;
    const StripeId id = decode_locator_key(key).fragment_id.stripe_id;
    if (!stripe_ids_.insert(id).second) return;
    const StripeCode code = read_table().groups[id.group_index].code;
    Item& item = items_.emplace_back(Item{{}, code.data_count, id.group_index});
    for (FragmentIndex index = 0; index < code.get_width(); ++index) {
      item.keys.push_back(encode_fragment_key({id, index}));
    }
  }

  // A stopped node keeps the contents that were read last.
  void read_contents() {
    std::vector<Hash> keys;
    for (const Item& item : items_) keys.insert(keys.end(), item.keys.begin(), item.keys.end());
    for (const NodeId id : get_running_store_ids()) {
      const auto is_present = run(get_store_node(id).call(find_store(id)->contains(keys))).value();
      for (size_t index = 0; index < keys.size(); ++index) {
        if (is_present[index]) contents_.at(id).insert(keys[index]);
      }
    }
  }

  // With the network blocked, no copy moves past the look-ups.
  void refresh_contents() {
    for (const NodeId id : get_running_store_ids()) contents_.at(id).clear();
    const simulator::SimulatedNetwork::BlockId block_id =
        get_network().block({simulator::LinkFilter{}});
    read_contents();
    get_network().unblock(block_id);
  }

  void stop_node(NodeId id) {
    refresh_contents();
    get_store_host(id).kill();
  }

  Status start_stopped_node(NodeId id) {
    set_node_state(id, meta::NODE_STATE_UP);
    return find_store(id) == nullptr ? restart_node(id) : Status();
  }

  Status add_store_node() {
    const NodeId id = add_node().get_id();
    contents_.try_emplace(id);
    return restart_node(id);
  }

  Status inject_fault() {
    const NodeId id = get_random().draw_element(contents_).first;
    const uint64_t kind = get_random().draw_below(20);
    if (kind < 8) {
      stop_node(id);
      if (kind >= 2) set_node_state(id, meta::NODE_STATE_LOST);
    } else if (kind < 12) {
      for (const auto& [other_id, keys] : contents_) {
        if (get_random().draw_bool(0.6)) VARVE_RETURN_IF_ERROR(start_stopped_node(other_id));
      }
    } else if (kind < 16) {
      stop_node(id);
      get_store_host(id).get_disk().wipe();
      return start_stopped_node(id);
    } else if (kind < 17 && contents_.size() > 4) {
      remove_node(id);
      contents_.erase(id);
    } else if (kind < 18) {
      return add_store_node();
    } else if (get_running_store_ids().size() >= copy_count) {
      put_blocks(2);
    }
    return {};
  }

  bool is_readable(const Item& item, std::span<const NodeId> ids) const {
    const auto is_held = [&](const Hash& key) {
      return std::ranges::any_of(ids, [&](NodeId id) { return contents_.at(id).contains(key); });
    };
    return std::cmp_greater_equal(std::ranges::count_if(item.keys, is_held),
                                  item.required_key_count);
  }

  static std::vector<NodeId> omit_node(std::vector<NodeId> ids, NodeId id) {
    std::erase(ids, id);
    return ids;
  }

  bool survives_losses(const Item& item, const std::vector<NodeId>& ids, int loss_count) const {
    return is_readable(item, ids) &&
           (loss_count == 0 || std::ranges::all_of(ids, [&](NodeId id) {
              return survives_losses(item, omit_node(ids, id), loss_count - 1);
            }));
  }

  Status check_status() {
    const StoreStatus status = read_status();
    refresh_contents();
    const std::vector<NodeId> running_ids = get_running_store_ids();
    std::vector<NodeId> ids;
    ids.reserve(contents_.size());
    for (const auto& [id, keys] : contents_) ids.push_back(id);
    for (const Item& item : items_) {
      const GroupLedger& ledger =
          item.group_index ? status.ledger.get_group(*item.group_index)
                           : status.ledger.get_partition(get_partition(item.keys.front()));
      if (ledger.suspect_version != TableVersion{}) continue;
      const auto fail = [&](std::string_view claim) {
        return make_error(StatusCode::kDataLoss, "the status wrongly says that {}: key={}", claim,
                          format_hash(item.keys.front()));
      };
      if (!is_readable(item, running_ids) && status.unreadable_partition_count == 0) {
        return fail("every object is readable");
      }
      if (status.spare_loss_count >= 0 &&
          !survives_losses(item, running_ids, status.spare_loss_count)) {
        return fail(fmt::format("{} losses are spare", status.spare_loss_count));
      }
      for (const NodeId id : ids) {
        if (is_readable(item, ids) && !is_readable(item, omit_node(ids, id)) &&
            !status.last_copy_holders.contains(id)) {
          return fail(fmt::format("node {} has no last copy", id));
        }
      }
    }
    return {};
  }

  std::vector<Item> items_;
  std::set<StripeId> stripe_ids_;
  std::map<NodeId, std::set<Hash>> contents_;  // Of the nodes that have not been removed.
};

TEST(LedgerGroundTruthTest, StatusNeverClaimsMoreThanTheNodesHave) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(4); ++seed) {
    GroundTruthCluster cluster(seed);
    for (int step = 0; step < 16; ++step) {
      ASSERT_OK(cluster.run_step()) << "seed=" << seed << " step=" << step;
    }
    ASSERT_OK(cluster.end_faults()) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace varve::store
