#include "store/server/drop_lists.h"

#include "base/safety_rule.h"

namespace varve::store {

namespace {

// A collector normally removes its lists well within this time.
constexpr Duration completion_interval = 5s;
constexpr Duration etcd_retry_delay = 200ms;
// Older victims are taken to be of a collector that has ended. Removing them is always safe.
constexpr Duration max_victim_age = 1h;

}  // namespace

DropLists::DropLists(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                     StorePeers& peers)
    : context_(context), store_(store), placement_(placement), writer_(context, placement, peers) {}

Task<Status> DropLists::start() {
  Status status;
  while (absl::IsUnavailable(status = co_await load_all_groups()))
    co_await sleep_for(etcd_retry_delay);
  VARVE_CO_RETURN_IF_ERROR(status);
  // complete_lists repeats what fails here.
  for (const auto& item : groups_) (co_await apply_verdicts(item.first)).IgnoreError();
  tasks_.spawn(complete_lists_continuously());
  co_return Status();
}

Task<Status> DropLists::load_all_groups() {
  // The previous process may have known a table that makes a verdict void.
  std::vector<std::string> keys{partition_table_key};
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult snapshot,
                            co_await context_.meta.get_current_snapshot(std::move(keys)));
  if (snapshot.entries.front().revision > placement_.get_table()->revision) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto table, PartitionTable::parse(snapshot.entries.front()));
    placement_.observe_version(table.version);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await context_.meta.list(drop_list_key_prefix, snapshot.revision));
  std::map<GroupIndex, std::vector<meta::KeyValue>> entries_by_group;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const DropList list, DropList::parse(entry));
    if (is_rule_enforced("stripe.start_loads_drop_lists"))
      entries_by_group[list.group_index].push_back(entry);
  }
  for (const auto& [group_index, entries] : entries_by_group)
    VARVE_CO_RETURN_IF_ERROR(replace_lists(group_index, entries, snapshot.revision));
  start_revision_ = snapshot.revision;
  co_return Status();
}

Task<Status> DropLists::load_group(GroupIndex group_index, meta::Revision min_revision) {
  if (group_index >= max_stripe_group_count) {
    co_return make_error(StatusCode::kInvalidArgument, "group_index={} is not below {}",
                         group_index, max_stripe_group_count);
  }
  if (min_revision <= std::max(start_revision_, groups_[group_index].revision)) co_return Status();
  co_return co_await reload_group(group_index, min_revision);
}

Task<Status> DropLists::reload_group(GroupIndex group_index, meta::Revision min_revision) {
  const std::string prefix = get_drop_list_prefix(group_index);
  VARVE_CO_ASSIGN_OR_RETURN(meta::ListResult listing, co_await context_.meta.list(prefix));
  if (listing.revision < min_revision) {
    VARVE_CO_ASSIGN_OR_RETURN(listing, co_await context_.meta.list(prefix, min_revision));
    listing.revision = min_revision;
  }
  co_return replace_lists(group_index, listing.entries, listing.revision);
}

Status DropLists::replace_lists(GroupIndex group_index, std::span<const meta::KeyValue> entries,
                                meta::Revision revision) {
  Group& group = groups_[group_index];
  if (revision <= std::max(start_revision_, group.revision)) return {};
  Group new_group{.revision = revision, .lists = {}};
  std::vector<const DropList*> new_lists;
  for (const meta::KeyValue& entry : entries) {
    std::shared_ptr<LoadedList>& loaded = new_group.lists[entry.key];
    if (const auto known = group.lists.find(entry.key); known != group.lists.end()) {
      loaded = known->second;
      if (loaded->list.revision == entry.revision) continue;
    }
    VARVE_ASSIGN_OR_RETURN(DropList list, DropList::parse(entry));
    loaded = std::make_shared<LoadedList>(
        LoadedList{std::move(list), context_.runtime.get_monotonic_time()});
    new_lists.push_back(&loaded->list);
  }
  group = std::move(new_group);
  std::ranges::sort(new_lists, {}, &DropList::revision);
  for (const DropList* list : new_lists) update_recent_victims(*list);
  has_new_list_.notify_all();
  return {};
}

void DropLists::update_recent_victims(const DropList& list) {
  if (list.epoch > last_victim_epoch_) {
    const GcEpoch previous_epoch = std::exchange(last_victim_epoch_, list.epoch);
    absl::erase_if(recent_victims_, [&](const auto& item) { return item.second < previous_epoch; });
  }
  for (const StripeId& id : list.stripe_ids) {
    const Hash key = encode_fragment_key({id, 0});
    if (list.is_verdict) {
      recent_victims_.erase(key);
    } else {
      recent_victims_[key] = list.epoch;
    }
  }
}

bool DropLists::is_retired(StripeId id) const {
  if (recent_victims_.contains(encode_fragment_key({id, 0}))) return true;
  const auto group = groups_.find(id.group_index);
  return group != groups_.end() && std::ranges::any_of(group->second.lists, [&](const auto& item) {
           return item.second->list.contains(id);
         });
}

bool DropLists::is_dropped(StripeId id) const {
  const auto group = groups_.find(id.group_index);
  return group != groups_.end() && std::ranges::any_of(group->second.lists, [&](const auto& item) {
           const DropList& list = item.second->list;
           return list.is_verdict && !list.is_void(*placement_.get_table()) && list.contains(id);
         });
}

std::vector<std::shared_ptr<DropLists::LoadedList>> DropLists::copy_lists(
    GroupIndex group_index) const {
  std::vector<std::shared_ptr<LoadedList>> lists;
  if (const auto group = groups_.find(group_index); group != groups_.end()) {
    for (const auto& [key, loaded] : group->second.lists) lists.push_back(loaded);
  }
  return lists;
}

Task<Status> DropLists::apply_verdicts(GroupIndex group_index) {
  for (const std::shared_ptr<LoadedList>& loaded : copy_lists(group_index)) {
    const DropList& list = loaded->list;
    if (!list.is_verdict || loaded->is_applied) continue;
    co_await placement_.wait_for_newest_table();
    const std::shared_ptr<const PartitionTable> table = placement_.get_table();
    if (table->version < list.table_version || group_index >= table->groups.size()) {
      co_return make_error(StatusCode::kUnavailable, "store node_id={} lacks table_version={}",
                           context_.node_id, list.table_version);
    }
    if (list.is_void(*table) && is_rule_enforced("stripe.group_change_prevents_drop")) continue;
    // A former holder, or a member during a handoff, can have any fragment.
    std::vector<Hash> keys;
    for (const StripeId& id : list.stripe_ids) {
      for (FragmentIndex index = 0; index < table->groups[group_index].code.get_width(); ++index)
        keys.push_back(encode_fragment_key({id, index}));
    }
    const auto is_allowed = [&] {
      return placement_.get_newest_version() == table->version &&
             groups_[group_index].lists.contains(list.key);
    };
    const Status status = co_await store_.drop(std::move(keys), store_.get_epoch(), is_allowed);
    if (absl::IsAborted(status)) co_return absl::UnavailableError(status.message());
    VARVE_CO_RETURN_IF_ERROR(status);
    loaded->is_applied = true;
    if (store_.get_usage().is_nearly_full) store_.request_cleanup();
  }
  co_return Status();
}

// True if the group has only verdicts that this node has applied and that must stay in etcd.
bool DropLists::awaits_absent_member(GroupIndex group_index) const {
  const PartitionTable& table = *placement_.get_table();
  const auto is_absent = [&](NodeId id) {
    const meta::NodeRecord* const record = context_.membership.find_node(id);
    return table.members.contains(id) &&
           (record == nullptr || record->state() != meta::NODE_STATE_UP);
  };
  const auto is_settled = [&](const auto& item) {
    return item.second->is_applied && !item.second->list.is_void(table);
  };
  return group_index < table.groups.size() &&
         std::ranges::any_of(table.groups[group_index].members, is_absent) &&
         std::ranges::all_of(groups_.at(group_index).lists, is_settled);
}

Task<> DropLists::complete_lists(GroupIndex group_index) {
  if (!(co_await reload_group(group_index, {})).ok()) co_return;
  if (!(co_await apply_verdicts(group_index)).ok()) co_return;
  for (const std::shared_ptr<LoadedList>& loaded : copy_lists(group_index)) {
    const DropList& list = loaded->list;
    const Duration age = context_.runtime.get_monotonic_time() - loaded->load_time;
    if (age < completion_interval) continue;
    if (list.is_void(*placement_.get_table()) ||
        (!list.is_verdict && (list.epoch < store_.get_epoch() || age > max_victim_age))) {
      co_await writer_.remove_list(list);
    } else if (loaded->is_applied) {
      (co_await writer_.deliver_verdict(list)).IgnoreError();
    }
  }
}

Task<> DropLists::complete_lists_continuously() {
  const auto has_lists = [](const auto& item) { return !item.second.lists.empty(); };
  while (true) {
    while (std::ranges::none_of(groups_, has_lists)) co_await has_new_list_.wait();
    co_await sleep_for(completion_interval);
    // No element of groups_ is ever erased.
    for (const auto& item : groups_) {
      if (has_lists(item) && !awaits_absent_member(item.first)) co_await complete_lists(item.first);
    }
  }
}

}  // namespace varve::store
