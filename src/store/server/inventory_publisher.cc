#include "store/server/inventory_publisher.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "meta/gc_epoch.h"
#include "meta/transactions.h"
#include "store/server/stripe_repairer.h"

namespace varve::store {

namespace {

constexpr Duration conflict_retry_delay = 10ms;
constexpr Duration etcd_retry_delay = 250ms;
// Bounds the rate of the whole cluster's periodic writes to etcd.
constexpr size_t node_count_per_publish_interval = 50;
constexpr size_t max_damaged_hash_count = 1024 * 1024;
// As a comparison start, it makes every put wait until etcd has the write mark.
constexpr PutTimestamp no_comparison{UINT64_MAX};
// Exceeds every real version, so the loss counts as unrecorded.
constexpr TableVersion unpublished_loss_version{UINT32_MAX};

// The directories that published mark may join these later, so their packs must have other ids.
PackId select_next_pack_id(const WriteMarkRecord& mark, bool has_same_store_id) {
  // Exceeds the number of packs that a process creates between two publications.
  constexpr uint64_t gap = 1 << 16;
  // Beyond it, empty directories begin at zero again, so that a node never runs out of ids.
  constexpr uint64_t max_skipped_id = UINT32_MAX / 2;
  const uint64_t next_id = std::max<uint64_t>(mark.next_pack_id(), mark.write_mark() >> 32);
  if (has_same_store_id) return PackId{mark.next_pack_id()};
  return static_cast<PackId>(next_id > max_skipped_id ? 0 : next_id + gap);
}

}  // namespace

InventoryPublisher::InventoryPublisher(meta::NodeContext context, LocalStore& store,
                                       PlacementView& placement, const StoreNodeOptions& options,
                                       std::function<bool()> has_pending_stripes)
    : context_(context),
      store_(store),
      placement_(placement),
      options_(options),
      has_pending_stripes_(std::move(has_pending_stripes)),
      inventory_key_(get_inventory_key(context.node_id)),
      mark_key_(fmt::format("store/marks/{}", get_value(context.node_id))),
      full_key_(fmt::format("{}{}", full_node_key_prefix, get_value(context.node_id))) {}

Task<Result<meta::Revision>> InventoryPublisher::start(RefillGuard& refill_guard,
                                                       StripeRepairer& stripe_repairer) {
  stripe_repairer_ = &stripe_repairer;
  Status status;
  while (absl::IsUnavailable(status = co_await load_records(refill_guard))) {
    co_await sleep_for(etcd_retry_delay);
  }
  if (!status.ok()) co_return status;
  observe_store();
  // The directories may include one that the previous process did not list, or left out unrecorded.
  has_returned_device_ |= damaged_partitions_.all() && !options_.has_excluded_device &&
                          store_.get_usage().object_count > 0;
  // While another member is down, no comparison can tell lost fragments from unfinished stripes.
  if (damaged_partitions_.all() && !inventory_.empty()) {
    for (GroupIndex index = 0; index < placement_.get_table()->groups.size(); ++index) {
      stripe_repairer.add_lacking_group(index);
    }
  }
  std::optional<meta::Revision> revision;
  while (!(revision = co_await publish_records())) co_await sleep_for(conflict_retry_delay);
  has_started_ = true;
  next_comparison_start_ = store_.get_newest_timestamp();
  next_start_time_ = context_.runtime.get_monotonic_time();
  tasks_.spawn(publish_periodically());
  tasks_.spawn(admit_owned_partitions());
  co_return *revision;
}

Task<Status> InventoryPublisher::load_records(RefillGuard& refill_guard) {
  VARVE_CO_RETURN_IF_ERROR(co_await placement_.refresh());
  std::vector<std::string> keys{inventory_key_,     mark_key_,  full_key_,
                                meta::gc_epoch_key, refill_key, last_loss_report_key};
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries,
                            co_await meta::read_current_values(context_.meta, keys));
  VARVE_CO_ASSIGN_OR_RETURN(const auto record, meta::parse_versioned<InventoryRecord>(entries[0]));
  VARVE_CO_ASSIGN_OR_RETURN(const auto mark, meta::parse_versioned<WriteMarkRecord>(entries[1]));
  VARVE_CO_ASSIGN_OR_RETURN(inventory_, parse_inventory(record.value));
  has_returned_device_ = !options_.has_excluded_device &&
                         (record.value.has_excluded_device() || record.value.has_returned_device());
  released_loss_version_ = TableVersion{record.value.released_loss_version()};
  for (const size_t index : {0, 1, 2, 5}) revisions_[keys[index]] = entries[index].revision;
  const GcEpoch put_mark_epoch{mark.value.put_mark_epoch()};
  store_.check_put_marks({put_mark_epoch, mark.value.put_mark_count()});
  published_token_ = PackListToken{mark.value.pack_list_token()};
  const bool lacks_token =
      published_token_ != PackListToken{} && !store_.has_pack_list_token(published_token_);
  const bool has_same_id = StoreId{mark.value.store_id()} == store_.get_store_id();
  VARVE_CO_RETURN_IF_ERROR(
      co_await refill_guard.admit_store(entries[4], !has_same_id && !inventory_.empty()));
  for (const auto index : mark.value.lacking_groups()) stripe_repairer_->add_lacking_group(index);
  stripe_repairer_->set_repaired_loss_version(TableVersion{mark.value.repaired_loss_version()});
  if (mark.exists()) store_.skip_to_pack(select_next_pack_id(mark.value, has_same_id));
  if (lacks_token && has_same_id) store_.distrust_put_marks(put_mark_epoch);
  // Repair requests must carry an epoch at least as new as any that this node has marked for.
  store_.observe_epoch(static_cast<GcEpoch>(entries[3].revision));

  const PutTimestamp previous_start{mark.value.comparison_start()};
  comparison_start_ = no_comparison;
  // A node that restarts within every write_mark_interval must advance too.
  if (previous_start != PutTimestamp{} && previous_start != no_comparison) {
    comparison_start_ = next_comparison_start_ = static_cast<PutTimestamp>(entries[1].revision);
  }
  // Without this rule, a node that returns empty or rolled back is never refilled.
  if (!mark.exists() || !is_rule_enforced("store.restart_detects_loss")) co_return Status();
  if (!has_same_id) {
    report_unknown_losses("its directory is empty or has been replaced");
  } else if (!store_.has_reached_write_mark(WriteMark{mark.value.write_mark()})) {
    report_unknown_losses("it is behind its published write mark");
  } else if (lacks_token) {
    report_unknown_losses("its pack list is not the one that it last published");
  } else {
    report_restart(previous_start);
  }
  co_return Status();
}

// The store may have been rolled back to any point after its published write mark.
void InventoryPublisher::report_restart(PutTimestamp comparison_start) {
  if (!is_rule_enforced("store.restart_is_compared")) return;
  if (comparison_start == PutTimestamp{}) {
    return report_unknown_losses("the previous release cannot rule out a rollback");
  }
  if (comparison_start == no_comparison) return;
  for (const auto& [partition, inventory_entry] : inventory_) {
    if (!inventory_entry.has_unrecorded_restart(placement_.get_table()->entries[partition]))
      continue;
    comparison_start = std::min(comparison_start, inventory_entry.comparison_start);
  }
  unpublished_restart_ = comparison_start;
}

std::vector<PartitionIndex> InventoryPublisher::get_held_partitions() const {
  std::vector<PartitionIndex> partitions;
  partitions.reserve(inventory_.size());
  for (const auto& [partition, inventory_entry] : inventory_) partitions.push_back(partition);
  return partitions;
}

InventoryRecord InventoryPublisher::get_current_record() const {
  PartitionInventory inventory = inventory_;
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    if (requested_partitions_[partition] && has_unpublished_loss(partition))
      inventory.try_emplace(partition);
  }
  for (auto& [partition, inventory_entry] : inventory) {
    if (has_unpublished_loss(partition)) inventory_entry.loss_version = unpublished_loss_version;
  }
  return create_record(inventory);
}

InventoryRecord InventoryPublisher::create_record(const PartitionInventory& inventory) const {
  InventoryRecord record;
  record.set_node_id(get_value(context_.node_id));
  record.set_has_failed_device(has_failed_device_);
  record.set_has_excluded_device(options_.has_excluded_device);
  record.set_has_returned_device(has_returned_device_);
  record.set_released_loss_version(get_value(released_loss_version_));
  record.set_has_pending_stripes(had_pending_stripes_);
  serialize_inventory(inventory, record);
  return record;
}

Task<Status> InventoryPublisher::admit_partitions(PartitionSet partitions) {
  const MonotonicTime deadline = context_.runtime.get_monotonic_time() + options_.admission_timeout;
  while (!are_admitted(partitions)) {
    requested_partitions_ |= partitions & ~admitted_partitions_;
    request_publication();
    if (!co_await was_published_.wait_until(deadline)) {
      co_return make_error(StatusCode::kUnavailable,
                           "store node_id={} could not record a new partition in etcd",
                           context_.node_id);
    }
  }
  co_return Status();
}

void InventoryPublisher::adopt_partition(PartitionIndex partition) {
  if (!inventory_.try_emplace(partition).second) return;
  ++addition_count_;
  has_inventory_changed_ = true;
  request_publication();
}

void InventoryPublisher::release_partition(PartitionIndex partition) {
  // The handoff itself may have found a copy damaged. A loss in a released partition is not
  // recorded, so the owner that this node was a fallback for would never get the object.
  if (is_rule_enforced("store.release_follows_loss_report")) observe_store();
  const InventoryEntry& inventory_entry = inventory_.at(partition);
  const PartitionEntry& entry = placement_.get_table()->entries[partition];
  if (has_unpublished_loss(partition) || inventory_entry.has_unrecorded_loss(entry) ||
      inventory_entry.has_unrecorded_restart(entry)) {
    return;
  }
  released_loss_version_ = std::max(released_loss_version_, inventory_entry.loss_version);
  inventory_.erase(partition);
  admitted_partitions_.reset(partition);
  has_inventory_changed_ = true;
}

void InventoryPublisher::set_synchronized_version(PartitionIndex partition, TableVersion version) {
  InventoryEntry& inventory_entry = inventory_.at(partition);
  // A node that has lost its own copies has not repaired the earlier losses. The next table must
  // see that repair as incomplete, or lost_copy_count would restart at one.
  const PartitionEntry& entry = placement_.get_table()->entries[partition];
  if (inventory_entry.synchronized_version < entry.loss_version &&
      (has_unpublished_loss(partition) || inventory_entry.has_unrecorded_loss(entry))) {
    return;
  }
  has_inventory_changed_ |= inventory_entry.synchronized_version < version;
  inventory_entry.synchronized_version = std::max(inventory_entry.synchronized_version, version);
}

void InventoryPublisher::observe_store() {
  report_losses(store_.take_loss_report());
  if (store_.get_usage().is_full != is_full_) {
    is_full_ = !is_full_;
    request_publication();
  }
  if (had_pending_stripes_ != (inventory_.empty() && has_pending_stripes_())) {
    has_inventory_changed_ = true;
    request_publication();
  }
  if (publishing_lacking_groups_ != stripe_repairer_->list_lacking_groups() ||
      publishing_repaired_loss_version_ != stripe_repairer_->get_repaired_loss_version()) {
    request_publication();
  }
  if (!has_failed_device_ && !store_.get_device_status().ok()) {
    has_failed_device_ = has_inventory_changed_ = true;
    request_publication();
  }
  if (has_returned_device_ && !has_failed_device_ && !has_pending_repair()) {
    has_returned_device_ = false;
    has_inventory_changed_ = true;
    request_publication();
  }
}

bool InventoryPublisher::has_pending_repair() {
  if (!is_adoption_finished_) return true;
  for (const auto& [partition, inventory_entry] : inventory_) {
    const PartitionEntry& entry = placement_.get_table()->entries[partition];
    if (has_unpublished_loss(partition) || inventory_entry.is_damaged(entry) ||
        inventory_entry.needs_synchronization(entry)) {
      return true;
    }
  }
  const StripeReport stripes = stripe_repairer_->create_report();
  return !stripes.incomplete_groups().empty() || !stripes.moving_groups().empty();
}

void InventoryPublisher::report_losses(const LossReport& report) {
  reported_loss_count_ = std::max(reported_loss_count_, report.loss_count);
  if (report.has_unknown_losses) report_unknown_losses("its files are damaged");
  damaged_copy_count_ += report.unlisted_copy_count;
  if (report.hashes.empty()) return;
  spdlog::warn("store has damaged copies: node_id={} count={}", context_.node_id,
               report.hashes.size());
  damaged_copy_count_ += report.hashes.size();
  for (const Hash& hash : report.hashes) {
    if (is_fragment_key(hash)) continue;
    damaged_partitions_.set(get_partition(hash));
    damaged_hashes_.push_back(hash);
    if (damaged_hashes_.size() > max_damaged_hash_count) damaged_hashes_.pop_front();
  }
  request_publication();
}

std::vector<Hash> InventoryPublisher::get_damaged_hashes(size_t count) const {
  const auto available_count = static_cast<ptrdiff_t>(std::min(count, damaged_hashes_.size()));
  return {damaged_hashes_.end() - available_count, damaged_hashes_.end()};
}

void InventoryPublisher::report_unknown_losses(std::string_view cause) {
  spdlog::warn("store may have lost data, since {}: node_id={}", cause, context_.node_id);
  damaged_partitions_.set();
  request_publication();
}

void InventoryPublisher::request_publication() {
  is_publication_requested_ = true;
  has_request_.notify_all();
}

Duration InventoryPublisher::get_publish_interval() const {
  const size_t member_count = placement_.get_table()->members.size();
  return options_.publish_interval * (1 + member_count / (node_count_per_publish_interval + 1));
}

Task<Status> InventoryPublisher::publish_write_mark(Duration timeout) {
  const MonotonicTime deadline = context_.runtime.get_monotonic_time() + timeout;
  const DurableMark write_mark = get_durable_mark();
  while (published_mark_ < write_mark) {
    if (publishing_mark_ < write_mark) request_publication();
    if (co_await was_published_.wait_until(deadline)) continue;
    co_return make_error(StatusCode::kFailedPrecondition, "etcd lacks write_mark={} of node_id={}",
                         write_mark.first, context_.node_id);
  }
  co_return Status();
}

Task<> InventoryPublisher::publish_periodically() {
  while (!is_superseded_) {
    if (!is_publication_requested_) co_await has_request_.wait_for(get_publish_interval());
    observe_store();
    const bool is_mark_due =
        get_durable_mark() != published_mark_ &&
        context_.runtime.get_monotonic_time() >= publication_time_ + options_.write_mark_interval;
    if (is_publication_requested_ || has_inventory_changed_ || is_mark_due) {
      while (!co_await publish_records() && !is_superseded_) {
        co_await sleep_for(conflict_retry_delay);
      }
    }
  }
}

// Spares the first put to each owned partition a wait for etcd.
Task<> InventoryPublisher::admit_owned_partitions() {
  while (true) {
    const PartitionTable& table = *placement_.get_table();
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      if (table.entries[partition].has_owner(context_.node_id) && !inventory_.contains(partition)) {
        requested_partitions_.set(partition);
        request_publication();
      }
    }
    co_await placement_.wait_for_change();
  }
}

void InventoryPublisher::handle_foreign_mark(const meta::KeyValue& record) {
  if (!has_started_) {
    // A late commit of this store's previous process is harmless.
    const auto mark = meta::parse_versioned<WriteMarkRecord>(record);
    if (!mark.ok() || StoreId{mark->value.store_id()} != store_.get_store_id()) {
      report_unknown_losses("another process has just run under its id");
    }
    return;
  }
  // Replacing that record would let a restart of this store hide what only the other one holds.
  spdlog::error("another process has taken node_id={}, so this store accepts no more writes",
                context_.node_id);
  is_superseded_ = has_failed_device_ = true;
  admitted_partitions_.reset();
}

void InventoryPublisher::apply_pending_changes(const PartitionTable& table) {
  has_inventory_changed_ |= damaged_partitions_.any() || requested_partitions_.any();
  // The node has no object of a new partition to copy, unless that partition awaits its adoption.
  const TableVersion initial_version =
      has_returned_device_ && !is_adoption_finished_ ? TableVersion{} : table.version;
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    if (requested_partitions_[partition]) {
      inventory_.try_emplace(partition, InventoryEntry{.synchronized_version = initial_version});
      ++addition_count_;
    }
    if (damaged_partitions_[partition] && inventory_.contains(partition)) {
      inventory_[partition].loss_version = table.version;
    }
  }
  requested_partitions_.reset();
  // The departure of a node that is not a member has caused a repair of all its partitions.
  if (!unpublished_restart_ || !table.members.contains(context_.node_id)) return;
  for (auto& [partition, inventory_entry] : inventory_) {
    inventory_entry.restart_version = table.version;
    inventory_entry.comparison_start = *unpublished_restart_;
  }
}

void InventoryPublisher::advance_comparison_start() {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  if (comparison_start_ == no_comparison && !has_timestamps()) return;
  if (comparison_start_ != no_comparison && now < next_start_time_ + options_.write_mark_interval) {
    return;
  }
  comparison_start_ = next_comparison_start_;
  next_comparison_start_ = std::max(next_comparison_start_, store_.get_newest_timestamp());
  next_start_time_ = now;
}

PartitionSet InventoryPublisher::get_held_partition_set() const {
  PartitionSet partitions;
  for (const auto& [partition, inventory_entry] : inventory_) partitions.set(partition);
  return partitions;
}

meta::Transaction InventoryPublisher::create_transaction(const PartitionTable& table,
                                                         bool includes_inventory,
                                                         PackListToken token) {
  meta::Transaction transaction;
  if (includes_inventory) {
    transaction.put(inventory_key_, revisions_[inventory_key_],
                    create_record(inventory_).SerializeAsString());
    // Orders this write against the table update that declares this node lost, and dates losses.
    transaction.require_revision(partition_table_key, table.revision);
  }
  // The reports of a running node could be frequent enough to abort every update of the table.
  if (!has_started_ && unconfirmed_damage_.any()) {
    transaction.put(last_loss_report_key, revisions_[last_loss_report_key],
                    std::to_string(get_value(context_.node_id)));
  }
  WriteMarkRecord mark;
  mark.set_store_id(get_value(store_.get_store_id()));
  mark.set_write_mark(get_value(publishing_mark_.first));
  mark.set_put_mark_epoch(get_value(publishing_mark_.second.epoch));
  mark.set_put_mark_count(publishing_mark_.second.mark_count);
  mark.set_pack_list_token(get_value(token));
  mark.set_next_pack_id(get_value(store_.get_next_pack_id()));
  mark.set_comparison_start(get_value(comparison_start_));
  for (const GroupIndex index : publishing_lacking_groups_) mark.add_lacking_groups(index);
  mark.set_repaired_loss_version(get_value(publishing_repaired_loss_version_));
  transaction.put(mark_key_, revisions_[mark_key_], mark.SerializeAsString());
  const meta::Revision full_revision = revisions_[full_key_];
  if (is_full_ && full_revision == meta::Revision{}) transaction.put(full_key_, full_revision, "1");
  if (!is_full_ && full_revision != meta::Revision{}) transaction.remove(full_key_, full_revision);
  return transaction;
}

Task<std::optional<meta::Revision>> InventoryPublisher::publish_records() {
  is_publication_requested_ = false;
  advance_comparison_start();
  publishing_mark_ = get_durable_mark();
  const PackListToken token = co_await store_.prepare_pack_list_token(published_token_);
  // A restart would revive a damaged copy whose deletion mark is not saved, and repair's probes
  // would then find it present. If saving fails, publishing the loss is still better than hiding
  // it.
  while (saved_loss_count_ < reported_loss_count_ &&
         is_rule_enforced("store.save_loss_before_publishing")) {
    saved_loss_count_ = reported_loss_count_;
    (co_await store_.save_deletion_marks()).IgnoreError();
  }
  const PartitionTable& table = *placement_.get_table();
  apply_pending_changes(table);
  unconfirmed_damage_ = std::exchange(damaged_partitions_, {});
  const bool includes_inventory = std::exchange(has_inventory_changed_, false);
  if (includes_inventory) had_pending_stripes_ = inventory_.empty() && has_pending_stripes_();
  publishing_lacking_groups_ = stripe_repairer_->list_lacking_groups();
  publishing_repaired_loss_version_ = stripe_repairer_->get_repaired_loss_version();
  const PartitionSet published_partitions = get_held_partition_set();
  const uint64_t loss_count = reported_loss_count_;
  const meta::Transaction transaction = create_transaction(table, includes_inventory, token);
  const meta::CommitResult result = co_await meta::commit_until_settled(context_.meta, transaction);
  const PartitionSet published_damage = std::exchange(unconfirmed_damage_, {});
  if (!result.is_applied) {
    for (size_t index = 0; index < result.current_values.size(); ++index) {
      const std::string& key = transaction.comparisons[index].key;
      const meta::KeyValue& current = result.current_values[index];
      const bool has_changed = std::exchange(revisions_[key], current.revision) != current.revision;
      if (key != mark_key_ || !has_changed) continue;
      const auto sent =
          std::ranges::find(transaction.mutations, key, &meta::Transaction::Mutation::key);
      if (sent->value != current.value) handle_foreign_mark(current);
    }
    damaged_partitions_ |= published_damage;
    has_inventory_changed_ |= includes_inventory;
    (co_await placement_.refresh()).IgnoreError();
    co_return std::nullopt;
  }
  for (const meta::Transaction::Mutation& mutation : transaction.mutations) {
    revisions_[mutation.key] = mutation.value ? result.revision : meta::Revision{};
  }
  published_mark_ = publishing_mark_;
  published_token_ = token;
  published_comparison_start_ = comparison_start_;
  publication_time_ = context_.runtime.get_monotonic_time();
  unpublished_restart_.reset();
  store_.observe_timestamp(static_cast<PutTimestamp>(result.revision));
  store_.confirm_losses(loss_count);
  admitted_partitions_ = published_partitions & get_held_partition_set();
  was_published_.notify_all();
  co_return result.revision;
}

}  // namespace varve::store
