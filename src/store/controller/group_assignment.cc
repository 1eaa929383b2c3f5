#include "store/controller/group_assignment.h"

#include <algorithm>
#include <optional>

#include "base/safety_rule.h"
#include "store/controller/pair_counts.h"

namespace varve::store {

namespace {

constexpr size_t groups_per_node = 5;
constexpr size_t max_group_count_per_code = 1024;

struct CodeChoice {
  StripeCode code;
  size_t min_node_count;
};

// In order of preference. Codes wider than five leave two nodes spare.
constexpr CodeChoice code_choices[] = {{{8, 3}, 13}, {{6, 3}, 13}, {{6, 2}, 10}, {{5, 2}, 9},
                                       {{4, 2}, 8},  {{3, 2}, 5},  {{2, 2}, 4}};
// For writers that find an unresponsive node in every wider group.
constexpr StripeCode fallback_code{2, 2};

class GroupAssigner {
 public:
  GroupAssigner(PartitionTable& table, const std::set<NodeId>& full_ids)
      : groups_(table.groups), table_members_(table.members), full_ids_(full_ids) {
    std::map<std::string, size_t> domain_indexes;
    for (const auto& [id, member] : table.members) {
      if (member.is_draining) continue;
      const size_t domain_index =
          domain_indexes.try_emplace(member.failure_domain, domain_indexes.size()).first->second;
      domain_sizes_.resize(domain_indexes.size());
      ++domain_sizes_[domain_index];
      const double weight = std::max(static_cast<double>(member.capacity_bytes), 1.0);
      candidates_.emplace(id, Candidate{candidates_.size(), domain_index, weight});
    }
    are_domains_limited_ = fits_domains(fallback_code);
    needs_copies_ = !are_domains_limited_ && domain_sizes_.size() > 1 &&
                    candidates_.size() >= fallback_code.get_width() &&
                    is_rule_enforced("stripe.copies_if_no_code_fits_domains");
  }

  // True if an older release has assigned groups that must give way to copies.
  bool has_unmarked_groups() const {
    return needs_copies_ && !std::ranges::all_of(groups_, &StripeGroup::exceeds_domain_limit);
  }

  // True if an older release has left a group on too few of the failure domains.
  bool has_unspread_groups() const {
    return std::ranges::any_of(groups_, [&](const StripeGroup& group) {
      return std::ranges::any_of(group.members, [&](NodeId id) { return must_spread(group, id); });
    });
  }

  void add_missing_groups() {
    if (needs_copies_) return;
    for (const auto& [code, min_node_count] : code_choices) {
      if (candidates_.size() < min_node_count) continue;
      if (are_domains_limited_ && !fits_domains(code)) continue;
      add_groups(code, candidates_.size() * groups_per_node);
      add_groups(fallback_code, candidates_.size());
      return;
    }
  }

  // Writers use one code at a time, so each code is balanced by itself.
  void assign_members(StripeCode code) {
    for (auto& [id, candidate] : candidates_) candidate.group_count = 0;
    pair_counts_ = PairCounts(candidates_.size());
    std::vector<GroupIndex> group_indexes;
    for (GroupIndex group_index = 0; group_index < groups_.size(); ++group_index) {
      if (groups_[group_index].code != code) continue;
      group_indexes.push_back(group_index);
      const std::span<const NodeId> members = groups_[group_index].members;
      for (size_t index = 0; index < members.size(); ++index) {
        update_counts(members[index], members.first(index), 1);
      }
    }
    // A member that has left is replaced before one that is draining.
    for (const GroupIndex group_index : group_indexes) {
      const bool is_new = groups_[group_index].has_member(NodeId{});
      for (NodeId& member : groups_[group_index].members) {
        if (!table_members_.contains(member)) try_replace_member(group_index, member);
      }
      for (NodeId& member : groups_[group_index].members) {
        if (!candidates_.contains(member) || exceeds_domain_limit(groups_[group_index], member) ||
            must_spread(groups_[group_index], member)) {
          try_replace_member(group_index, member);
        }
      }
      if (is_new) balance_data_fragments(groups_[group_index]);
    }
    // One move per group leaves its stripes decodable from the members while fragments move.
    for (const GroupIndex group_index : group_indexes) {
      auto& members = groups_[group_index].members;
      for (size_t step = 0; step < members.size(); ++step) {
        if (try_replace_member(group_index, members[(group_index + step) % members.size()])) break;
      }
      groups_[group_index].exceeds_domain_limit =
          needs_copies_ || std::ranges::any_of(members, [&](NodeId id) {
            return exceeds_domain_limit(groups_[group_index], id);
          });
    }
  }

  // Returns whether any member has changed. No group comes to depend more on one failure domain.
  bool replace_blocked_members(const BlockedPartitions& blocked) {
    if (blocked.group_members.empty()) return false;
    std::map<NodeId, double> loads;
    const auto add_load = [&](NodeId id) {
      if (candidates_.contains(id)) loads[id] += 1 / candidates_.at(id).weight;
    };
    for (const StripeGroup& group : groups_) std::ranges::for_each(group.members, add_load);
    bool has_changed = false;
    for (const auto& [group_index, member_id] : blocked.group_members) {
      StripeGroup& group = groups_.at(group_index);
      const auto member = std::ranges::find(group.members, member_id);
      if (member == group.members.end()) continue;
      std::optional<NodeId> target_id;
      for (const NodeId id : blocked.target_ids) {
        if (!candidates_.contains(id) || group.has_member(id)) continue;
        const bool keeps_spread =
            shares_domain(id, member_id) ||
            count_domain_members(group, id) < count_domain_members(group, member_id);
        if (keeps_spread && (!target_id || loads[id] < loads[*target_id])) target_id = id;
      }
      if (!target_id) continue;
      *member = *target_id;
      add_load(*target_id);
      has_changed = true;
    }
    return has_changed;
  }

 private:
  struct Candidate {
    size_t index = 0;
    size_t domain_index = 0;
    double weight = 0;
    size_t group_count = 0;
    size_t new_data_fragment_count = 0;
  };

  // True if no failure domain needs to hold more fragments than the code can lose.
  bool fits_domains(StripeCode code) const {
    size_t fragment_count = 0;
    for (const size_t size : domain_sizes_)
      fragment_count += std::min<size_t>(size, code.parity_count);
    return fragment_count >= code.get_width();
  }

  // True if the loss of member's failure domain would lose the stripes of group, and some code
  // would avoid that.
  bool exceeds_domain_limit(const StripeGroup& group, NodeId member) const {
    return are_domains_limited_ && count_domain_members(group, member) > group.code.parity_count &&
           is_rule_enforced("stripe.old_groups_obey_domain_limit");
  }

  // True if member shares its failure domain, whose loss together with another would lose the
  // stripes of group, although there are enough domains for its code to survive any two.
  bool must_spread(const StripeGroup& group, NodeId member) const {
    if (domain_sizes_.size() + group.code.parity_count < group.code.get_width() + 2) return false;
    const size_t member_count = count_domain_members(group, member);
    if (member_count < 2) return false;
    size_t max_other_count = 1;
    for (const NodeId id : group.members) {
      if (!shares_domain(id, member))
        max_other_count = std::max(max_other_count, count_domain_members(group, id));
    }
    return member_count + max_other_count > group.code.parity_count;
  }

  bool shares_domain(NodeId first, NodeId second) const {
    return candidates_.contains(first) && candidates_.contains(second) &&
           candidates_.at(first).domain_index == candidates_.at(second).domain_index;
  }

  // Counts the members of group in the failure domain of member, which need not be one of them.
  size_t count_domain_members(const StripeGroup& group, NodeId member) const {
    return std::ranges::count_if(group.members,
                                 [&](NodeId id) { return shares_domain(id, member); });
  }

  void add_groups(StripeCode code, size_t target_count) {
    for (size_t count = std::ranges::count(groups_, code, &StripeGroup::code);
         count < std::min(target_count, max_group_count_per_code) &&
         groups_.size() < max_stripe_group_count;
         ++count) {
      groups_.push_back({.code = code, .members = std::vector<NodeId>(code.get_width())});
    }
  }

  // Only data fragments are read.
  void balance_data_fragments(StripeGroup& group) {
    std::ranges::sort(group.members, {}, [&](NodeId id) {
      const Candidate& candidate = candidates_.at(id);
      return std::pair(static_cast<double>(candidate.new_data_fragment_count) / candidate.weight,
                       id);
    });
    for (const NodeId id : std::span(group.members).first(group.code.data_count)) {
      ++candidates_.at(id).new_data_fragment_count;
    }
  }

  // Records that id joins or leaves a group with members, as delta is 1 or -1.
  void update_counts(NodeId id, std::span<const NodeId> members, int delta) {
    if (!candidates_.contains(id)) return;
    candidates_[id].group_count += delta;
    for (const NodeId other_id : members) {
      if (other_id == id || !candidates_.contains(other_id)) continue;
      pair_counts_.add_count(candidates_[id].index, candidates_[other_id].index, delta);
    }
  }

  // Gives member to the candidate with the fewest others of its domain in the group, then with free
  // space, then with the lowest load, and then with the fewest groups in common with the other
  // members. Returns whether that is another node.
  bool try_replace_member(GroupIndex group_index, NodeId& member) {
    const StripeGroup& group = groups_[group_index];
    std::vector<size_t> domain_counts(domain_sizes_.size());
    std::vector<int> sharing_costs(candidates_.size());
    for (const NodeId id : group.members) {
      if (id == member || !candidates_.contains(id)) continue;
      const Candidate& other = candidates_[id];
      ++domain_counts[other.domain_index];
      for (size_t index = 0; index < sharing_costs.size(); ++index) {
        const int shared_count = pair_counts_.get_count(other.index, index);
        sharing_costs[index] += shared_count * shared_count;
      }
    }
    std::optional<std::tuple<size_t, bool, double, bool, int, uint64_t, NodeId>> best_key;
    for (const auto& [id, candidate] : candidates_) {
      const bool is_new = id != member;
      const size_t domain_count = domain_counts[candidate.domain_index];
      if (is_new && std::ranges::count(group.members, id) > 0) continue;
      if (is_new && are_domains_limited_ && domain_count >= group.code.parity_count) continue;
      const std::tuple key(domain_count, is_new && full_ids_.contains(id),
                           static_cast<double>(candidate.group_count + is_new) / candidate.weight,
                           is_new, sharing_costs[candidate.index],
                           compute_rendezvous_score(group_index, id), id);
      if (!best_key || key < *best_key) best_key = key;
    }
    if (!best_key || std::get<NodeId>(*best_key) == member) return false;
    update_counts(member, group.members, -1);
    member = std::get<NodeId>(*best_key);
    update_counts(member, group.members, 1);
    return true;
  }

  std::vector<StripeGroup>& groups_;
  const std::map<NodeId, TableMember>& table_members_;
  const std::set<NodeId>& full_ids_;
  std::map<NodeId, Candidate> candidates_;
  PairCounts pair_counts_;
  std::vector<size_t> domain_sizes_;
  // False if there are so few failure domains that no code survives the loss of each.
  bool are_domains_limited_ = false;
  // All nodes but one share a failure domain, whose loss three copies survive and no code does.
  bool needs_copies_ = false;
};

// previous is null for a new group, all of whose members date from its change_version.
void update_member_versions(const StripeGroup* previous, StripeGroup& group) {
  if (previous == nullptr) return;
  group.member_versions.resize(group.members.size());
  for (size_t index = 0; index < group.members.size(); ++index) {
    group.member_versions[index] = group.members[index] == previous->members[index]
                                       ? previous->get_member_version(index)
                                       : group.change_version;
  }
}

}  // namespace

void assign_stripe_groups(const PartitionTable& previous, PartitionTable& table,
                          const std::set<NodeId>& full_ids, const BlockedPartitions& blocked) {
  GroupAssigner assigner(table, full_ids);
  if (table.members != previous.members || table.layout != previous.layout ||
      assigner.has_unmarked_groups() || assigner.has_unspread_groups()) {
    if (table.layout == BlockLayout::stripes) assigner.add_missing_groups();
    for (const CodeChoice& choice : code_choices) assigner.assign_members(choice.code);
  } else if (!assigner.replace_blocked_members(blocked)) {
    return;
  }
  // A node that returns can make stripes decodable that the other members had given up.
  const bool has_new_member = std::ranges::any_of(
      table.members, [&](const auto& member) { return !previous.members.contains(member.first); });
  for (GroupIndex index = 0; index < table.groups.size(); ++index) {
    StripeGroup& group = table.groups[index];
    if ((has_new_member && is_rule_enforced("stripe.new_node_changes_every_group")) ||
        index >= previous.groups.size() || group != previous.groups[index] ||
        table.needs_narrowing(group) || previous.needs_narrowing(group)) {
      group.change_version = table.version;
      update_member_versions(index < previous.groups.size() ? &previous.groups[index] : nullptr,
                             group);
    }
  }
}

}  // namespace varve::store
