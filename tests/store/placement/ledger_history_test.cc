// The ledger against the ground truth of a model, in histories with any number of losses.

#include "simulator/random.h"
#include "store/placement/placement_model.h"
#include "support/seed_range.h"
#include "support/status_matchers.h"

namespace varve::store {
namespace {

class RandomHistory {
 public:
  explicit RandomHistory(uint64_t seed)
      : random_(seed),
        model_(random_.draw_one_of({"abc", "abcd", "abcde", "aabbcc", "abcdef", "abcdefgh"}),
               BlockLayout::stripes),
        repair_probability_(random_.draw_one_of({0.3, 0.6, 0.9})) {}

  Status run_steps(size_t step_count) {
    for (size_t step = 0; step < step_count; ++step) {
      if (random_.draw_bool(0.2)) put_objects();
      if (random_.draw_bool(0.3)) inject_fault();
      if (random_.draw_bool(0.7)) model_.commit_update();
      if (random_.draw_bool(0.5)) model_.begin_update();
      for (const NodeId id : model_.list_usable_nodes()) run_repair_steps(id);
      if (const Status status = model_.check_status(); !status.ok()) {
        return make_error(status.code(), "step={}: {}", step, status);
      }
      if (random_.draw_bool(0.3)) model_.check_references();
    }
    return {};
  }

  // With enough nodes, and all of them back, no debt may remain.
  Status end_faults() {
    for (const NodeId id : model_.list_nodes()) {
      model_.start_node(id);
      model_.set_draining(id, false);
    }
    for (char domain = 'i'; model_.list_nodes().size() < 12; ++domain) model_.add_node(domain);
    model_.complete_repair();
    VARVE_RETURN_IF_ERROR(model_.check_status());
    return model_.get_ledger().has_debts() ? absl::InternalError("a debt remains") : Status();
  }

 private:
  static constexpr uint32_t used_index_count = 6;

  uint32_t count_used_groups() const {
    return std::min<uint32_t>(model_.get_table().groups.size(), used_index_count);
  }

  void put_objects() {
    for (GroupIndex index = 0; index < count_used_groups(); ++index) model_.put_stripe(index);
    for (PartitionIndex partition = 0; partition < used_index_count; ++partition) {
      model_.put_object(partition);
      std::vector<NodeId> ids = model_.list_usable_nodes();
      while (ids.size() > copy_count) std::erase(ids, NodeId{random_.draw_element(ids)});
      if (ids.size() == copy_count && random_.draw_bool(0.3)) model_.put_object(partition, ids);
    }
  }

  void inject_fault() {
    const std::vector<NodeId> ids = model_.list_nodes();
    const NodeId id = random_.draw_element(ids);
    const uint64_t kind = random_.draw_below(20);
    if (kind < 1) return model_.stop_node(id);
    if (kind < 6) return model_.declare_lost(id);
    if (kind < 11) return model_.start_node(id);
    if (kind < 14) return model_.wipe_node(id);
    if (kind < 16) return model_.damage_partition(id, random_.draw_below(used_index_count));
    if (kind < 17) return model_.set_draining(id, random_.draw_bool(0.7));
    if (kind < 18 && ids.size() > 2) return model_.remove_node(id);
    if (ids.size() < 9) model_.add_node(static_cast<char>('a' + random_.draw_below(8)));
  }

  void run_repair_steps(NodeId id) {
    const auto is_due = [&] { return random_.draw_bool(repair_probability_); };
    if (!is_due()) return;
    for (PartitionIndex partition = 0; partition < used_index_count; ++partition) {
      if (is_due()) model_.synchronize_partition(id, partition);
    }
    for (GroupIndex index = 0; index < count_used_groups(); ++index) {
      if (is_due()) model_.compare_group(id, index);
      if (is_due()) model_.hand_off_group(id, index);
    }
    model_.publish_stripe_report(id);
  }

  simulator::Random random_;
  PlacementModel model_;
  const double repair_probability_;
};

TEST(LedgerHistoryTest, NeverClaimsMoreThanTheCopiesGive) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(20); ++seed) {
    RandomHistory history(seed);
    ASSERT_OK(history.run_steps(100)) << "seed=" << seed;
    ASSERT_OK(history.end_faults()) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace varve::store
