#include "store/server/partition_admission.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"

namespace varve::store {

namespace {

constexpr size_t max_damaged_hash_count = 1024 * 1024;
// Exceeds every real version, so the loss counts as unrecorded.
constexpr TableVersion unpublished_loss_version{UINT32_MAX};

}  // namespace

PartitionAdmission::PartitionAdmission(meta::NodeContext context, LocalStore& store,
                                       PlacementView& placement, const StoreNodeOptions& options,
                                       PublicationSignal& signal,
                                       std::function<StripeReport()> create_stripe_report)
    : context_(context),
      store_(store),
      placement_(placement),
      options_(options),
      signal_(signal),
      create_stripe_report_(std::move(create_stripe_report)) {}

Status PartitionAdmission::load_record(const InventoryRecord& record) {
  VARVE_ASSIGN_OR_RETURN(NodeHoldings holdings, NodeHoldings::parse(record, {}));
  losses_ = std::move(holdings.losses);
  is_last_loss_precautionary_ = holdings.is_last_loss_precautionary;
  inventory_ = std::move(holdings.partitions);
  // The first start after the previous release reports a loss, which includes any restart.
  for (auto& [partition, inventory_entry] : inventory_) inventory_entry.restart_version = {};
  has_returned_device_ = !options_.has_excluded_device &&
                         (record.has_excluded_device() || record.has_returned_device());
  return {};
}

void PartitionAdmission::report_startup_finding(const StartupFinding& finding) {
  if (finding.loss_cause) report_unknown_losses(*finding.loss_cause);
  is_last_loss_precautionary_ |= finding.is_loss_precautionary;
  has_total_loss_ =
      finding.loss_cause && !inventory_.empty() && store_.get_usage().object_count == 0;
  observe_store();
  // The directories may include one that the previous process did not list, or left out unrecorded.
  has_returned_device_ |= damaged_partitions_.all() && !options_.has_excluded_device &&
                          store_.get_usage().object_count > 0;
}

std::vector<PartitionIndex> PartitionAdmission::get_held_partitions() const {
  std::vector<PartitionIndex> partitions;
  partitions.reserve(inventory_.size());
  for (const auto& [partition, inventory_entry] : inventory_) partitions.push_back(partition);
  return partitions;
}

InventoryRecord PartitionAdmission::get_current_record() const {
  PartitionInventory inventory = inventory_;
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    if (requested_partitions_[partition] && has_unpublished_loss(partition))
      inventory.try_emplace(partition);
  }
  ReportedLoss loss{unpublished_loss_version, {}, damaged_groups_ | publication_.damaged_groups};
  for (auto& [partition, inventory_entry] : inventory) {
    if (!has_unpublished_loss(partition)) continue;
    inventory_entry.loss_version = unpublished_loss_version;
    loss.partitions.set(partition);
  }
  InventoryRecord record = create_record(inventory);
  if (loss.partitions.any() || loss.groups.any()) *record.add_losses() = serialize_loss(loss);
  return record;
}

InventoryRecord PartitionAdmission::create_record(const PartitionInventory& inventory) const {
  InventoryRecord record;
  record.set_node_id(get_value(context_.node_id));
  record.set_has_failed_device(has_failed_device_);
  record.set_has_excluded_device(options_.has_excluded_device);
  record.set_has_returned_device(has_returned_device_);
  record.set_is_last_loss_precautionary(is_last_loss_precautionary_);
  for (const ReportedLoss& loss : losses_) *record.add_losses() = serialize_loss(loss);
  record.set_has_pending_stripes(had_pending_stripes_);
  serialize_inventory(inventory, record);
  return record;
}

Task<Status> PartitionAdmission::admit_partitions(PartitionSet partitions) {
  const MonotonicTime deadline = context_.runtime.get_monotonic_time() + options_.admission_timeout;
  while (!are_admitted(partitions)) {
    requested_partitions_ |= partitions & ~admitted_partitions_;
    signal_.request_publication();
    if (!co_await signal_.was_published.wait_until(deadline)) {
      co_return make_error(StatusCode::kUnavailable,
                           "store node_id={} could not record a new partition in etcd",
                           context_.node_id);
    }
  }
  co_return Status();
}

void PartitionAdmission::adopt_partition(PartitionIndex partition) {
  if (!inventory_.try_emplace(partition).second) return;
  ++addition_count_;
  has_inventory_changed_ = true;
  signal_.request_publication();
}

void PartitionAdmission::release_partition(PartitionIndex partition) {
  // The handoff itself may have found a copy damaged. A loss in a released partition is not
  // recorded, so the owner that this node was a fallback for would never get the object.
  if (is_rule_enforced("store.release_follows_loss_report")) observe_store();
  const InventoryEntry& inventory_entry = inventory_.at(partition);
  const PartitionEntry& entry = placement_.get_table()->entries[partition];
  if (has_unpublished_loss(partition) || inventory_entry.has_unrecorded_loss(entry)) return;
  inventory_.erase(partition);
  admitted_partitions_.reset(partition);
  has_inventory_changed_ = true;
}

void PartitionAdmission::set_synchronized_version(PartitionIndex partition, TableVersion version) {
  // The repair may have skipped a damaged copy, so etcd must not have its end without that loss.
  if (is_rule_enforced("store.release_follows_loss_report"))
    report_losses(store_.take_loss_report());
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

void PartitionAdmission::observe_store() {
  report_losses(store_.take_loss_report());
  if (store_.get_usage().is_full != is_full_) {
    is_full_ = !is_full_;
    signal_.request_publication();
  }
  if (had_pending_stripes_ != has_pending_stripes()) request_inventory_publication();
  if (!has_failed_device_ && !store_.get_device_status().ok()) {
    has_failed_device_ = true;
    request_inventory_publication();
  }
  if (has_returned_device_ && !has_failed_device_ && !has_pending_repair()) {
    has_returned_device_ = false;
    request_inventory_publication();
  }
}

void PartitionAdmission::request_inventory_publication() {
  has_inventory_changed_ = true;
  signal_.request_publication();
}

bool PartitionAdmission::has_pending_stripes() const {
  if (!inventory_.empty()) return false;
  const StripeReport report = create_stripe_report_();
  return !report.moving_groups().empty() || !report.narrowing_groups().empty() ||
         !report.incomplete_groups().empty();
}

bool PartitionAdmission::has_pending_repair() const {
  if (!is_adoption_finished_) return true;
  for (const auto& [partition, inventory_entry] : inventory_) {
    const PartitionEntry& entry = placement_.get_table()->entries[partition];
    if (has_unpublished_loss(partition) || inventory_entry.is_damaged(entry) ||
        inventory_entry.needs_synchronization(entry)) {
      return true;
    }
  }
  const StripeReport stripes = create_stripe_report_();
  return !stripes.incomplete_groups().empty() || !stripes.moving_groups().empty();
}

void PartitionAdmission::report_losses(const LossReport& report) {
  reported_loss_count_ = std::max(reported_loss_count_, report.loss_count);
  if (report.has_unknown_losses) report_unknown_losses("its files are damaged");
  damaged_copy_count_ += report.unlisted_copy_count;
  if (report.hashes.empty()) return;
  spdlog::warn("store has damaged copies: node_id={} count={}", context_.node_id,
               report.hashes.size());
  damaged_copy_count_ += report.hashes.size();
  is_last_loss_precautionary_ = false;
  for (const Hash& hash : report.hashes) {
    if (is_fragment_key(hash)) {
      damaged_groups_.set(decode_fragment_key(hash).stripe_id.group_index);
      continue;
    }
    damaged_partitions_.set(get_partition(hash));
    damaged_hashes_.push_back(hash);
    if (damaged_hashes_.size() > max_damaged_hash_count) damaged_hashes_.pop_front();
  }
  signal_.request_publication();
}

std::vector<Hash> PartitionAdmission::get_damaged_hashes(size_t count) const {
  const auto available_count = static_cast<ptrdiff_t>(std::min(count, damaged_hashes_.size()));
  return {damaged_hashes_.end() - available_count, damaged_hashes_.end()};
}

void PartitionAdmission::report_unknown_losses(std::string_view cause) {
  spdlog::warn("store may have lost data, since {}: node_id={}", cause, context_.node_id);
  is_last_loss_precautionary_ = false;
  damaged_partitions_.set();
  damaged_groups_.set();
  signal_.request_publication();
}

// Spares the first put to each owned partition a wait for etcd.
Task<> PartitionAdmission::admit_owned_partitions() {
  while (true) {
    const PartitionTable& table = *placement_.get_table();
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      if (table.entries[partition].has_owner(context_.node_id) && !inventory_.contains(partition)) {
        requested_partitions_.set(partition);
        signal_.request_publication();
      }
    }
    co_await placement_.wait_for_change();
  }
}

void PartitionAdmission::apply_pending_changes(const PartitionTable& table) {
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
}

// Adds the unpublished losses, and forgets those that the ledger has counted: the controller that
// wrote a table had read every loss that was reported before the previous one.
void PartitionAdmission::update_losses(TableVersion version) {
  std::erase_if(losses_,
                [&](const ReportedLoss& loss) { return get_next(loss.table_version) < version; });
  if (damaged_partitions_.none() && damaged_groups_.none()) return;
  if (losses_.empty() || losses_.back().table_version != version) losses_.push_back({version});
  losses_.back().partitions |= damaged_partitions_ & get_held_partition_set();
  losses_.back().groups |= damaged_groups_;
  losses_.back().is_total |= std::exchange(has_total_loss_, false);
  has_inventory_changed_ = true;
}

bool PartitionAdmission::is_stripe_report_outdated(const StripeReport& report) const {
  return !placement_.get_table()->groups.empty() &&
         report.SerializeAsString() != stripe_report_.SerializeAsString();
}

bool PartitionAdmission::is_publication_due() const {
  return has_inventory_changed_ || is_stripe_report_outdated(create_stripe_report_());
}

void PartitionAdmission::read_stripe_report() {
  StripeReport report = create_stripe_report_();
  if (!is_stripe_report_outdated(report)) return;
  stripe_report_ = std::move(report);
  has_inventory_changed_ = true;
}

PartitionSet PartitionAdmission::get_held_partition_set() const {
  PartitionSet partitions;
  for (const auto& [partition, inventory_entry] : inventory_) partitions.set(partition);
  return partitions;
}

Task<> PartitionAdmission::save_losses() {
  // A restart would revive a damaged copy whose deletion mark is not saved, and repair's probes
  // would then find it present. If saving fails, publishing the loss is still better than hiding
  // it.
  while (saved_loss_count_ < reported_loss_count_ &&
         is_rule_enforced("store.save_loss_before_publishing")) {
    saved_loss_count_ = reported_loss_count_;
    (co_await store_.save_deletion_marks()).IgnoreError();
  }
}

std::optional<InventoryRecord> PartitionAdmission::begin_publication(const PartitionTable& table) {
  apply_pending_changes(table);
  update_losses(table.version);
  publication_ = {.includes_inventory = std::exchange(has_inventory_changed_, false),
                  .held_partitions = get_held_partition_set(),
                  .damaged_partitions = std::exchange(damaged_partitions_, {}),
                  .damaged_groups = std::exchange(damaged_groups_, {}),
                  .loss_count = reported_loss_count_};
  if (!publication_.includes_inventory) return std::nullopt;
  had_pending_stripes_ = has_pending_stripes();
  InventoryRecord record = create_record(inventory_);
  if (!table.groups.empty()) *record.mutable_stripes() = stripe_report_;
  return record;
}

void PartitionAdmission::confirm_publication() {
  const Publication publication = std::exchange(publication_, {});
  store_.confirm_losses(publication.loss_count);
  admitted_partitions_ = publication.held_partitions & get_held_partition_set();
}

void PartitionAdmission::abort_publication() {
  const Publication publication = std::exchange(publication_, {});
  damaged_partitions_ |= publication.damaged_partitions;
  damaged_groups_ |= publication.damaged_groups;
  has_inventory_changed_ |= publication.includes_inventory;
}

void PartitionAdmission::stop_admission() {
  has_failed_device_ = true;
  admitted_partitions_.reset();
}

}  // namespace varve::store
