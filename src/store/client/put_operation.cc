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
  absl::flat_hash_map<std::string_view, DomainIndex> domain_indexes;
  members_.reserve(table_->members.size());
  for (const auto& [id, record] : table_->members) {
    member_indexes_[id] = members_.size();
    const auto domain = domain_indexes.try_emplace(record.failure_domain, domain_indexes.size());
    members_.push_back({id, &record, domain.first->second});
  }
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
  for (size_t member_index = 0; member_index < members_.size(); ++member_index) {
    send_batch(member_index);
    members_[member_index].preference.reset();
  }
}

PutOperation::Preference PutOperation::get_preference(MemberIndex member_index) {
  Member& member = members_[member_index];
  if (member.preference) return *member.preference;
  member.preference = Preference::usable;
  if (services_.placement.is_node_full(member.id)) member.preference = Preference::full;
  if (!services_.peers.is_writable(member.id)) member.preference = Preference::unresponsive;
  return *member.preference;
}

void PutOperation::add_targets(uint32_t object_index) {
  ObjectState& state = states_[object_index];
  complete_if_stored(state);
  if (state.is_complete) return;
  if (state.targets.empty()) {
    for (const NodeId owner : table_->get_entry(objects_[object_index].hash).owners) {
      const auto member = member_indexes_.find(owner);
      if (member != member_indexes_.end() && get_preference(member->second) == Preference::usable)
        add_target(object_index, member->second);
    }
  }
  while (state.stored_count + state.count_targets(TargetState::pending) < copy_count) {
    const std::optional<MemberIndex> member_index = select_fallback_node(object_index);
    if (!member_index) break;
    add_target(object_index, *member_index);
  }
  if (state.targets.size() - state.count_targets(TargetState::failed) >= copy_count) {
    return add_second_domain(object_index);
  }
  result_.Update(make_error(
      absl::IsResourceExhausted(node_error_) ? node_error_.code() : StatusCode::kUnavailable,
      "fewer than {} of member_count={} store nodes accept hash={}: last_error={}", copy_count,
      table_->members.size(), format_hash(objects_[object_index].hash), node_error_));
}

std::optional<PutOperation::DomainIndex> PutOperation::find_single_domain(
    const ObjectState& object_state, std::initializer_list<TargetState> states) const {
  std::optional<DomainIndex> domain;
  for (const Target& target : object_state.targets) {
    if (std::ranges::count(states, target.state) == 0) continue;
    const DomainIndex target_domain = members_[target.member_index].domain_index;
    if (domain && *domain != target_domain) return std::nullopt;
    domain = target_domain;
  }
  if (!domain || !is_rule_enforced("store.two_failure_domains")) return std::nullopt;
  const bool has_other_domain = std::ranges::any_of(members_, [&](const Member& member) {
    return member.domain_index != *domain && is_node_available(member.id);
  });
  return has_other_domain ? domain : std::nullopt;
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
  const auto domain = find_single_domain(state, {TargetState::pending, TargetState::stored});
  if (!domain) return;
  if (const auto member_index = select_fallback_node(object_index, domain))
    return add_target(object_index, *member_index);
  if (find_single_domain(state, {TargetState::pending, TargetState::stored, TargetState::late})) {
    const Member& member = *std::ranges::find(members_, *domain, &Member::domain_index);
    result_.Update(make_error(StatusCode::kUnavailable,
                              "no store node outside failure_domain={} accepts hash={}: "
                              "last_error={}",
                              member.record->failure_domain,
                              format_hash(objects_[object_index].hash), node_error_));
  }
}

std::optional<PutOperation::MemberIndex> PutOperation::select_fallback_node(
    uint32_t object_index, std::optional<DomainIndex> excluded_domain) {
  const PartitionIndex partition = get_partition(objects_[object_index].hash);
  const auto& targets = states_[object_index].targets;
  absl::InlinedVector<DomainIndex, copy_count> used_domains;
  for (const Target& target : targets) {
    if (target.state == TargetState::pending || target.state == TargetState::stored)
      used_domains.push_back(members_[target.member_index].domain_index);
  }
  std::optional<MemberIndex> best_index;
  std::tuple<Preference, bool, bool, uint64_t> best_key;
  for (size_t index = 0; index < members_.size(); ++index) {
    const Member& member = members_[index];
    if (std::ranges::count(targets, index, &Target::member_index) > 0) continue;
    if (excluded_domain &&
        (member.domain_index == *excluded_domain || !is_node_available(member.id))) {
      continue;
    }
    const bool is_fallback = !table_->entries[partition].has_owner(member.id);
    Preference preference = get_preference(index);
    if (is_fallback && member.record->is_draining)
      preference = std::max(preference, Preference::draining);
    const bool shares_domain = std::ranges::count(used_domains, member.domain_index) > 0;
    const std::tuple key(preference, is_fallback, shares_domain,
                         compute_rendezvous_score(partition, member.id));
    if (best_index && key >= best_key) continue;
    best_index = index;
    best_key = key;
  }
  return best_index;
}

void PutOperation::add_target(uint32_t object_index, MemberIndex member_index) {
  states_[object_index].targets.push_back({member_index});
  Member& member = members_[member_index];
  member.object_indexes.push_back(object_index);
  member.size += objects_[object_index].bytes.size();
  if (member.size >= services_.options.max_put_message_size ||
      member.object_indexes.size() == max_list_length) {
    send_batch(member_index);
  }
}

void PutOperation::send_batch(MemberIndex member_index) {
  Member& member = members_[member_index];
  if (member.object_indexes.empty()) return;
  deliveries_.spawn(deliver_batch(member_index, std::exchange(member.object_indexes, {}),
                                  std::exchange(member.size, 0)));
}

Task<> PutOperation::deliver_batch(MemberIndex member_index, std::vector<uint32_t> object_indexes,
                                   uint64_t size) {
  const Status status = co_await transfer_objects(member_index, object_indexes, size);
  // Copies that were acknowledged under a stale table may have been lost since, so none counts.
  if (absl::IsFailedPrecondition(status)) result_.Update(status);
  if (!status.ok() && !absl::IsResourceExhausted(node_error_)) node_error_ = status;
  set_target_states(member_index, object_indexes,
                    status.ok() ? TargetState::stored : TargetState::failed);
}

Task<Status> PutOperation::transfer_objects(MemberIndex member_index,
                                            const std::vector<uint32_t>& object_indexes,
                                            uint64_t size) {
  Semaphore::Permit permit = co_await send_window_.acquire(std::min(size, max_window_charge));
  const StorePeers::Request request{.node_id = members_[member_index].id,
                                    .priority = priority_,
                                    .table_version = table_->version,
                                    .gc_epoch = gc_epoch_,
                                    .handle_hedge_timeout =
                                        [&] {
                                          permit = {};
                                          set_target_states(member_index, object_indexes,
                                                            TargetState::late);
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

void PutOperation::set_target_states(MemberIndex member_index,
                                     std::span<const uint32_t> object_indexes, TargetState state) {
  for (const uint32_t object_index : object_indexes) {
    ObjectState& object_state = states_[object_index];
    std::ranges::find(object_state.targets, member_index, &Target::member_index)->state = state;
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
  if (find_single_domain(object_state, {TargetState::stored})) {
    has_awaited_second_domain_ = true;
    return;
  }
  object_state.is_complete = true;
  --unstored_count_;
}

}  // namespace varve::store
