#include "store/controller/partition_assignment.h"

#include "store/controller/pair_counts.h"

namespace varve::store {

namespace {

class PartitionAssigner {
 public:
  PartitionAssigner(const PartitionTable& table, const std::set<NodeId>& full_ids) {
    select_candidates(table);
    for (auto& [id, candidate] : candidates_) candidate.is_full = full_ids.contains(id);
    pair_counts_ = PairCounts(candidates_.size());
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      keep_valid_owners(partition, table.entries[partition]);
    }
  }

  void fill_unassigned_slots() {
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      for (Candidate*& slot : slots_[partition]) {
        if (slot == nullptr) assign_slot(partition, slot, find_emptiest_candidate(partition));
      }
    }
  }

  // Moves partitions off the fullest candidate for as long as that lowers the maximum.
  void balance_load() {
    std::vector<Candidate*> order;
    order.reserve(candidates_.size());
    for (auto& [id, candidate] : candidates_) order.push_back(&candidate);
    while (!order.empty()) {
      std::ranges::sort(order, {}, [](const Candidate* candidate) {
        return std::pair(candidate->get_load(), candidate->id);
      });
      const auto takes_partition = [&](Candidate* target) {
        return move_partition(*order.back(), *target);
      };
      if (std::ranges::none_of(order, takes_partition)) order.pop_back();
    }
  }

  void replace_full_owners(const BlockedPartitions& blocked) {
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      for (Candidate*& slot : slots_[partition]) {
        if (!blocked.partitions[partition] || slot == nullptr || !slot->is_full) continue;
        Candidate* target = nullptr;
        for (auto& [id, candidate] : candidates_) {
          if (blocked.target_ids.contains(id) && can_own(partition, candidate, slot) &&
              (target == nullptr || candidate.get_next_load() < target->get_next_load())) {
            target = &candidate;
          }
        }
        assign_slot(partition, slot, target);
      }
    }
  }

  void write_owners(PartitionTable& table) const {
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      std::ranges::transform(slots_[partition], table.entries[partition].owners.begin(),
                             [](const Candidate* owner) { return owner ? owner->id : NodeId{}; });
    }
  }

 private:
  struct Candidate {
    double get_load() const { return static_cast<double>(partitions.size()) / weight; }
    double get_next_load() const { return static_cast<double>(partitions.size() + 1) / weight; }

    NodeId id{};
    size_t index = 0;
    size_t domain_index = 0;
    double weight = 0;
    bool is_full = false;
    std::vector<PartitionIndex> partitions;
  };

  void select_candidates(const PartitionTable& table) {
    const size_t active_count = std::ranges::count_if(
        table.members, [](const auto& member) { return !member.second.is_draining; });
    std::map<std::string, size_t> domain_indexes;
    for (const auto& [id, member] : table.members) {
      if (member.is_draining && active_count >= copy_count) continue;
      const auto domain = domain_indexes.try_emplace(member.failure_domain, domain_indexes.size());
      const auto weight = static_cast<double>(std::max<uint64_t>(member.capacity_bytes, 1));
      candidates_.emplace(id, Candidate{.id = id,
                                        .index = candidates_.size(),
                                        .domain_index = domain.first->second,
                                        .weight = weight});
    }
    max_copies_per_domain_ =
        divide_rounding_up(copy_count, std::max<size_t>(domain_indexes.size(), 1));
  }

  void keep_valid_owners(PartitionIndex partition, const PartitionEntry& entry) {
    for (size_t slot_index = 0; slot_index < copy_count; ++slot_index) {
      const auto owner = candidates_.find(entry.owners[slot_index]);
      if (owner != candidates_.end() && can_own(partition, owner->second, nullptr)) {
        assign_slot(partition, slots_[partition][slot_index], &owner->second);
      }
    }
  }

  bool can_own(PartitionIndex partition, const Candidate& candidate,
               const Candidate* replaced_owner) const {
    size_t same_domain_count = 0;
    for (const Candidate* owner : slots_[partition]) {
      if (owner == &candidate) return false;
      if (owner == nullptr || owner == replaced_owner) continue;
      if (owner->domain_index == candidate.domain_index) ++same_domain_count;
    }
    return same_domain_count < max_copies_per_domain_;
  }

  // Counts the partitions that candidate shares with the other owners of partition.
  int count_shared_partitions(PartitionIndex partition, const Candidate& candidate,
                              const Candidate* replaced_owner) const {
    int count = 0;
    for (const Candidate* owner : slots_[partition]) {
      if (owner == nullptr || owner == replaced_owner) continue;
      count += pair_counts_.get_count(owner->index, candidate.index);
    }
    return count;
  }

  Candidate* find_emptiest_candidate(PartitionIndex partition) {
    Candidate* best_candidate = nullptr;
    std::tuple<bool, double, int, uint64_t> best_key;
    for (auto& [id, candidate] : candidates_) {
      const std::tuple key(candidate.is_full, candidate.get_next_load(),
                           count_shared_partitions(partition, candidate, nullptr),
                           compute_rendezvous_score(partition, id));
      if ((best_candidate == nullptr || key < best_key) && can_own(partition, candidate, nullptr)) {
        best_candidate = &candidate;
        best_key = key;
      }
    }
    return best_candidate;
  }

  bool move_partition(Candidate& source, Candidate& target) {
    constexpr size_t max_choice_count = 64;
    if (target.is_full || target.get_next_load() >= source.get_load()) return false;
    const size_t count = source.partitions.size();
    const size_t first_index = compute_rendezvous_score(count, source.id) % count;
    std::vector<PartitionIndex*> choices;
    for (size_t step = 0; step < count && choices.size() < max_choice_count; ++step) {
      PartitionIndex& element = source.partitions[(first_index + step) % count];
      if (can_own(element, target, &source)) choices.push_back(&element);
    }
    if (choices.empty()) return false;
    PartitionIndex& element = *std::ranges::min(choices, {}, [&](const PartitionIndex* choice) {
      return count_shared_partitions(*choice, target, &source) -
             count_shared_partitions(*choice, source, &source);
    });
    const PartitionIndex partition = std::exchange(element, source.partitions.back());
    source.partitions.pop_back();
    assign_slot(partition, *std::ranges::find(slots_[partition], &source), &target);
    return true;
  }

  void assign_slot(PartitionIndex partition, Candidate*& slot, Candidate* owner) {
    if (owner == nullptr) return;
    for (const Candidate* other : slots_[partition]) {
      if (other == nullptr || other == slot) continue;
      if (slot != nullptr) pair_counts_.add_count(other->index, slot->index, -1);
      pair_counts_.add_count(other->index, owner->index, 1);
    }
    slot = owner;
    owner->partitions.push_back(partition);
  }

  std::map<NodeId, Candidate> candidates_;
  PairCounts pair_counts_;
  size_t max_copies_per_domain_ = 1;
  std::vector<std::array<Candidate*, copy_count>> slots_{partition_count};
};

}  // namespace

void assign_partitions(PartitionTable& table, const std::set<NodeId>& full_ids) {
  PartitionAssigner assigner(table, full_ids);
  assigner.fill_unassigned_slots();
  assigner.balance_load();
  assigner.write_owners(table);
}

void move_blocked_partitions(PartitionTable& table, const BlockedPartitions& blocked) {
  PartitionAssigner assigner(table, blocked.full_ids);
  assigner.fill_unassigned_slots();
  assigner.replace_full_owners(blocked);
  assigner.write_owners(table);
}

}  // namespace varve::store
