#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "store/client/store_peers.h"

namespace varve::store {

// Decides whether a put asks a node which objects it has before sending them.
class ProbePolicy {
 public:
  explicit ProbePolicy(double min_duplicate_ratio) : min_duplicate_ratio_(min_duplicate_ratio) {}

  bool should_probe(uint64_t message_size);
  void record_probe(const std::vector<bool>& is_present);

 private:
  double min_duplicate_ratio_;
  double duplicate_ratio_ = 0;
  uint64_t unprobed_message_count_ = 0;
};

// One attempt to bring objects to three nodes each, under one version of the partition table. An
// object goes to its owners, and to a fallback node for each node that is avoided, late or failing.
// Its copies span two failure domains, unless every node of the others is down, draining or full,
// has an impaired device, or has been unresponsive for health::second_domain_timeout.
// Thread: owned by one event loop.
class PutOperation {
 public:
  struct Services {
    meta::NodeContext& context;
    PlacementView& placement;
    StorePeers& peers;
    ProbePolicy& probe_policy;
    const StoreClientOptions& options;
  };

  // objects outlives this operation.
  PutOperation(Services services, std::span<const EncodedObject> objects, ObjectClass object_class,
               GcEpoch gc_epoch, Priority priority);

  // Returns kFailedPrecondition if the table is stale, and kResourceExhausted or kUnavailable if an
  // object has run out of nodes. Call it once.
  Task<Status> run();
  bool is_stored(size_t object_index) const { return states_[object_index].is_complete; }

 private:
  enum class TargetState : uint8_t { pending, late, stored, failed };
  using MemberIndex = uint16_t;  // Into members_.
  using DomainIndex = uint16_t;
  struct Target {
    MemberIndex member_index = 0;
    TargetState state = TargetState::pending;
  };
  struct ObjectState {
    size_t count_targets(TargetState state) const {
      return std::ranges::count(targets, state, &Target::state);
    }

    absl::InlinedVector<Target, 4> targets;  // Distinct nodes.
    uint32_t stored_count = 0;
    bool is_complete = false;
  };
  // In the order in which nodes are chosen.
  enum class Preference : uint8_t { usable, full, draining, unresponsive };
  // A node of the table. Routing an object takes no look-up by node id beyond those of its owners.
  struct Member {
    NodeId id{};
    const TableMember* record = nullptr;
    DomainIndex domain_index = 0;
    std::optional<Preference> preference{};  // Reset whenever dispatch_queue_ becomes empty.
    std::vector<uint32_t> object_indexes{};  // Not yet sent.
    uint64_t size = 0;
  };

  void dispatch_slice();
  Preference get_preference(MemberIndex member_index);
  void add_targets(uint32_t object_index);
  // Returns the failure domain of all targets in one of states, if another is available.
  std::optional<DomainIndex> find_single_domain(const ObjectState& object_state,
                                                std::initializer_list<TargetState> states) const;
  bool is_node_available(NodeId id) const;
  void add_second_domain(uint32_t object_index);
  // With excluded_domain, it considers only the available nodes outside that domain.
  std::optional<MemberIndex> select_fallback_node(uint32_t object_index,
                                                  std::optional<DomainIndex> excluded_domain = {});
  void complete_if_stored(ObjectState& object_state);
  void add_target(uint32_t object_index, MemberIndex member_index);
  void send_batch(MemberIndex member_index);
  Task<> deliver_batch(MemberIndex member_index, std::vector<uint32_t> object_indexes,
                       uint64_t size);
  Task<Status> transfer_objects(MemberIndex member_index,
                                const std::vector<uint32_t>& object_indexes, uint64_t size);
  void set_target_states(MemberIndex member_index, std::span<const uint32_t> object_indexes,
                         TargetState state);

  Services services_;
  std::shared_ptr<const PartitionTable> table_;
  std::span<const EncodedObject> objects_;
  ObjectClass object_class_;
  GcEpoch gc_epoch_;
  Priority priority_;
  std::vector<ObjectState> states_;
  size_t unstored_count_;
  bool has_awaited_second_domain_ = false;
  std::deque<uint32_t> dispatch_queue_;  // Objects that may need another target.
  std::vector<Member> members_;          // By ascending id.
  absl::flat_hash_map<NodeId, MemberIndex> member_indexes_;
  Status node_error_;  // The most significant error that a node has returned.
  Status result_;      // Not ok once the attempt has failed.
  Condition has_changed_;
  Semaphore send_window_{services_.options.max_bytes_per_put};
  TaskGroup deliveries_;
};

}  // namespace varve::store
