#include "store/client/put_operation.h"

#include <numeric>

#include "base/safety_rule.h"
#include "health/second_domain_timeout.h"

namespace varve::store {

namespace {

// Routing this many objects occupies the loop for about 200 microseconds.
constexpr size_t max_slice_object_count = 1024;
// The few large messages of a small cluster all fit into the send window.
constexpr uint64_t max_window_charge = 128 * kibibyte;
// A smaller message costs less than the round trip of a probe.
constexpr uint64_t min_probed_message_size = 16 * kibibyte;
// While probing does not pay, one message in this many is probed to notice when it does.
constexpr uint64_t probe_sampling_interval = 32;

}  // namespace

bool ProbePolicy::should_probe(uint64_t message_size) {
  if (message_size < min_probed_message_size) return false;
  return duplicate_ratio_ >= min_duplicate_ratio_ ||
         ++unprobed_message_count_ % probe_sampling_interval == 0;
}

void ProbePolicy::record_probe(const std::vector<bool>& is_present) {
  const double ratio = static_cast<double>(std::ranges::count(is_present, true)) /
                       static_cast<double>(is_present.size());
  duplicate_ratio_ += (ratio - duplicate_ratio_) / 3;
}

PutOperation::PutOperation(Services services, std::span<const EncodedObject> objects,
                           ObjectClass object_class, GcEpoch gc_epoch, Priority priority)
    : services_(services),
      table_(services.placement.get_table()),
      objects_(objects),
      object_class_(object_class),
      gc_epoch_(gc_epoch),
      priority_(priority),
      states_(objects.size()),
      unstored_count_(objects.size()),
      dispatch_queue_(objects.size()) {
  std::iota(dispatch_queue_.begin(), dispatch_queue_.end(), 0);
}

Task<Status> PutOperation::run() {
  while (unstored_count_ > 0 && result_.ok()) {
    if (dispatch_queue_.empty()) {
      if (!has_awaited_second_domain_) {
        co_await has_changed_.wait();
      } else if (!co_await has_changed_.wait_for(services_.options.retry_delay)) {
        // A node can become unavailable long before its pending request fails.
        for (ObjectState& state : states_) complete_if_stored(state);
      }
      continue;
    }
    dispatch_slice();
    if (!dispatch_queue_.empty()) co_await services_.context.runtime.wait_for_next_iteration();
  }
  deliveries_.cancel_all();
  co_return unstored_count_ == 0 ? Status() : result_;
}

void PutOperation::dispatch_slice() {
  for (size_t count = 0; count < max_slice_object_count && !dispatch_queue_.empty(); ++count) {
    const uint32_t object_index = dispatch_queue_.front();
    dispatch_queue_.pop_front();
    add_targets(object_index);
  }
  // In a large cluster, one slice has only a few objects for each node.
  if (!dispatch_queue_.empty()) return;
  for (auto& [id, destination] : destinations_) send_batch(id, destination);
  destinations_.clear();
}

PutOperation::Destination& PutOperation::get_destination(NodeId id) {
  const auto [position, is_new] = destinations_.try_emplace(id);
  if (is_new && services_.placement.is_node_full(id))
    position->second.preference = Preference::full;
  if (is_new && !services_.peers.is_writable(id)) {
    position->second.preference = Preference::unresponsive;
  }
  return position->second;
}

void PutOperation::add_targets(uint32_t object_index) {
  ObjectState& state = states_[object_index];
  complete_if_stored(state);
  if (state.is_complete) return;
  if (state.targets.empty()) {
    for (const NodeId owner : table_->get_entry(objects_[object_index].hash).owners) {
      if (owner != NodeId{} && get_destination(owner).preference == Preference::usable) {
        add_target(object_index, owner);
      }
    }
  }
  while (state.stored_count + state.count_targets(TargetState::pending) < copy_count) {
    const NodeId id = select_fallback_node(object_index);
    if (id == NodeId{}) break;
    add_target(object_index, id);
  }
  if (state.targets.size() - state.count_targets(TargetState::failed) >= copy_count) {
    return add_second_domain(object_index);
  }
  result_.Update(make_error(
      absl::IsResourceExhausted(node_error_) ? node_error_.code() : StatusCode::kUnavailable,
      "fewer than {} of member_count={} store nodes accept hash={}: last_error={}", copy_count,
      table_->members.size(), format_hash(objects_[object_index].hash), node_error_));
}

const std::string* PutOperation::find_single_domain(
    const ObjectState& object_state, std::initializer_list<TargetState> states) const {
  const std::string* domain = nullptr;
  for (const Target& target : object_state.targets) {
    if (std::ranges::count(states, target.state) == 0) continue;
    const std::string& target_domain = table_->members.at(target.node_id).failure_domain;
    if (domain != nullptr && *domain != target_domain) return nullptr;
    domain = &target_domain;
  }
  if (domain == nullptr || !is_rule_enforced("store.two_failure_domains")) return nullptr;
  const bool has_other_domain = std::ranges::any_of(table_->members, [&](const auto& member) {
    return member.second.failure_domain != *domain && is_node_available(member.first);
  });
  return has_other_domain ? domain : nullptr;
}

bool PutOperation::is_node_available(NodeId id) const {
  const meta::NodeRecord* node = services_.context.membership.find_node(id);
  const health::PeerHealth& peer_health = services_.context.health;
  // Only a put resets the duration, whereas a successful probe makes the node healthy.
  const bool has_timed_out = !peer_health.is_healthy(id, health::RequestKind::put) &&
                             peer_health.get_unresponsive_duration(id, health::RequestKind::put) >=
                                 health::second_domain_timeout;
  return !has_timed_out && node != nullptr && node->state() == meta::NODE_STATE_UP &&
         !node->is_draining() && !node->store_address().empty() &&
         !services_.placement.is_node_full(id) &&
         !peer_health.get_verdict().impaired_store_nodes.contains(id);
}

void PutOperation::add_second_domain(uint32_t object_index) {
  const ObjectState& state = states_[object_index];
  const std::string* domain =
      find_single_domain(state, {TargetState::pending, TargetState::stored});
  if (domain == nullptr) return;
  if (const NodeId id = select_fallback_node(object_index, domain); id != NodeId{}) {
    return add_target(object_index, id);
  }
  if (find_single_domain(state, {TargetState::pending, TargetState::stored, TargetState::late})) {
    result_.Update(make_error(StatusCode::kUnavailable,
                              "no store node outside failure_domain={} accepts hash={}: "
                              "last_error={}",
                              *domain, format_hash(objects_[object_index].hash), node_error_));
  }
}

NodeId PutOperation::select_fallback_node(uint32_t object_index,
                                          const std::string* excluded_domain) {
  const PartitionIndex partition = get_partition(objects_[object_index].hash);
  const auto& targets = states_[object_index].targets;
  absl::InlinedVector<std::string_view, copy_count> used_domains;
  for (const Target& target : targets) {
    if (target.state == TargetState::pending || target.state == TargetState::stored) {
      used_domains.push_back(table_->members.at(target.node_id).failure_domain);
    }
  }
  NodeId best_id{};
  std::tuple<Preference, bool, bool, uint64_t> best_key;
  for (const auto& [id, member] : table_->members) {
    if (std::ranges::count(targets, id, &Target::node_id) > 0) continue;
    if (excluded_domain != nullptr &&
        (member.failure_domain == *excluded_domain || !is_node_available(id))) {
      continue;
    }
    const bool is_fallback = !table_->entries[partition].has_owner(id);
    Preference preference = get_destination(id).preference;
    if (is_fallback && member.is_draining) preference = std::max(preference, Preference::draining);
    const bool shares_domain = std::ranges::count(used_domains, member.failure_domain) > 0;
    const std::tuple key(preference, is_fallback, shares_domain,
                         compute_rendezvous_score(partition, id));
    if (best_id == NodeId{} || key < best_key) std::tie(best_id, best_key) = std::tie(id, key);
  }
  return best_id;
}

void PutOperation::add_target(uint32_t object_index, NodeId id) {
  states_[object_index].targets.push_back({id});
  Destination& destination = get_destination(id);
  destination.object_indexes.push_back(object_index);
  destination.size += objects_[object_index].bytes.size();
  if (destination.size >= services_.options.max_put_message_size ||
      destination.object_indexes.size() == max_list_length) {
    send_batch(id, destination);
  }
}

void PutOperation::send_batch(NodeId id, Destination& destination) {
  if (destination.object_indexes.empty()) return;
  deliveries_.spawn(deliver_batch(id, std::exchange(destination.object_indexes, {}),
                                  std::exchange(destination.size, 0)));
}

Task<> PutOperation::deliver_batch(NodeId id, std::vector<uint32_t> object_indexes, uint64_t size) {
  const Status status = co_await transfer_objects(id, object_indexes, size);
  // Copies that were acknowledged under a stale table may have been lost since, so none counts.
  if (absl::IsFailedPrecondition(status)) result_.Update(status);
  if (!status.ok() && !absl::IsResourceExhausted(node_error_)) node_error_ = status;
  set_target_states(id, object_indexes, status.ok() ? TargetState::stored : TargetState::failed);
}

Task<Status> PutOperation::transfer_objects(NodeId id, const std::vector<uint32_t>& object_indexes,
                                            uint64_t size) {
  Semaphore::Permit permit = co_await send_window_.acquire(std::min(size, max_window_charge));
  const StorePeers::Request request{.node_id = id,
                                    .priority = priority_,
                                    .table_version = table_->version,
                                    .gc_epoch = gc_epoch_,
                                    .handle_hedge_timeout =
                                        [&] {
                                          permit = {};
                                          set_target_states(id, object_indexes, TargetState::late);
                                        },
                                    .object_class = object_class_};
  std::vector<bool> is_present(object_indexes.size());
  if (services_.probe_policy.should_probe(size) ||
      services_.context.runtime.should_inject_fault("store.probe_first")) {
    std::vector<Hash> hashes;
    hashes.reserve(object_indexes.size());
    for (const uint32_t object_index : object_indexes)
      hashes.push_back(objects_[object_index].hash);
    VARVE_CO_ASSIGN_OR_RETURN(is_present,
                              co_await services_.peers.probe(request, std::move(hashes)));
    services_.probe_policy.record_probe(is_present);
  }
  std::vector<EncodedObject> objects;
  objects.reserve(object_indexes.size());
  for (size_t index = 0; index < object_indexes.size(); ++index) {
    if (!is_present[index]) objects.push_back(objects_[object_indexes[index]]);
  }
  if (objects.empty()) co_return Status();
  co_return co_await services_.peers.put(request, std::move(objects));
}

void PutOperation::set_target_states(NodeId id, std::span<const uint32_t> object_indexes,
                                     TargetState state) {
  for (const uint32_t object_index : object_indexes) {
    ObjectState& object_state = states_[object_index];
    std::ranges::find(object_state.targets, id, &Target::node_id)->state = state;
    if (state == TargetState::stored) ++object_state.stored_count;
    complete_if_stored(object_state);
    // Another domain may have become available since the targets were chosen.
    if (!object_state.is_complete &&
        (state != TargetState::stored || object_state.stored_count >= copy_count)) {
      dispatch_queue_.push_back(object_index);
    }
  }
  has_changed_.notify_all();
}

void PutOperation::complete_if_stored(ObjectState& object_state) {
  if (object_state.is_complete || object_state.stored_count < copy_count) return;
  if (find_single_domain(object_state, {TargetState::stored}) != nullptr) {
    has_awaited_second_domain_ = true;
    return;
  }
  object_state.is_complete = true;
  --unstored_count_;
}

}  // namespace varve::store
