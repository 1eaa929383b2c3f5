#include "store/server/record_publisher.h"

#include <spdlog/spdlog.h>

#include "meta/gc_epoch.h"
#include "meta/transaction_runner.h"
#include "store/compat/loss_counts.h"
#include "store/server/stripe_repairer.h"

namespace varve::store {

namespace {

constexpr Duration conflict_retry_delay = 10ms;
constexpr Duration etcd_retry_delay = 250ms;
// Bounds the rate of the whole cluster's periodic writes to etcd.
constexpr size_t node_count_per_publish_interval = 50;

}  // namespace

RecordPublisher::RecordPublisher(meta::NodeContext context, LocalStore& store,
                                 PlacementView& placement, const StoreNodeOptions& options,
                                 PublicationSignal& signal, PartitionAdmission& admission,
                                 DurableOffsetPublisher& offsets)
    : context_(context),
      store_(store),
      placement_(placement),
      options_(options),
      signal_(signal),
      admission_(admission),
      offsets_(offsets),
      inventory_key_(get_inventory_key(context.node_id)),
      mark_key_(get_published_offset_key({context.node_id})),
      full_key_(fmt::format("{}{}", full_node_key_prefix, get_value(context.node_id))) {}

Task<Result<meta::Revision>> RecordPublisher::start(RefillGuard& refill_guard,
                                                    StripeRepairer& stripe_repairer) {
  Status status;
  while (absl::IsUnavailable(status = co_await load_records(refill_guard, stripe_repairer))) {
    co_await sleep_for(etcd_retry_delay);
  }
  if (!status.ok()) co_return status;
  std::optional<meta::Revision> revision;
  while (!(revision = co_await publish_records())) co_await sleep_for(conflict_retry_delay);
  has_started_ = true;
  tasks_.spawn(publish_periodically());
  admission_.finish_startup();
  co_return *revision;
}

Task<Status> RecordPublisher::load_records(RefillGuard& refill_guard,
                                           StripeRepairer& stripe_repairer) {
  VARVE_CO_RETURN_IF_ERROR(co_await placement_.refresh());
  const std::vector<std::string> keys{inventory_key_, mark_key_, full_key_, meta::gc_epoch_key,
                                      refill_key};
  VARVE_CO_ASSIGN_OR_RETURN(const auto values, co_await context_.meta.get_current(keys));
  std::map<std::string, meta::KeyValue> entries;
  for (size_t index = 0; index < keys.size(); ++index) {
    entries[keys[index]] = values[index];
    revisions_[keys[index]] = values[index].revision;
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto inventory,
                            meta::parse_versioned<InventoryRecord>(entries[inventory_key_]));
  VARVE_CO_ASSIGN_OR_RETURN(const auto mark,
                            meta::parse_versioned<WriteMarkRecord>(entries[mark_key_]));
  VARVE_CO_RETURN_IF_ERROR(admission_.load_record(inventory.value));
  const bool has_other_store = StoreId{mark.value.store_id()} != store_.get_store_id() &&
                               !admission_.get_inventory().empty();
  VARVE_CO_RETURN_IF_ERROR(co_await refill_guard.admit_store(entries[refill_key], has_other_store));

  const auto gc_epoch = static_cast<GcEpoch>(entries[meta::gc_epoch_key].revision);
  VARVE_CO_ASSIGN_OR_RETURN(
      StartupFinding finding,
      co_await check_store_at_startup(context_.meta, {context_.node_id}, store_, mark, gc_epoch));
  // The store is no intact witness while it lacks what it had lost under the previous release.
  finding.is_loss_precautionary &= !refill_guard.is_refilling();
  revisions_[mark_key_] = finding.record_revision;
  // Repair requests must carry an epoch at least as new as any that this node has marked for.
  store_.observe_epoch(gc_epoch);
  offsets_.load_record(mark.value, finding.recovered_offset);
  if (finding.recovered_offset) stripe_repairer.restore_comparisons(inventory.value.stripes());
  admission_.report_startup_finding(finding);
  co_return Status();
}

Duration RecordPublisher::get_publish_interval() const {
  const size_t member_count = placement_.get_table()->members.size();
  return options_.publish_interval * (1 + member_count / (node_count_per_publish_interval + 1));
}

Task<> RecordPublisher::publish_periodically() {
  while (!is_superseded_) {
    if (!signal_.is_requested) co_await signal_.has_request.wait_for(get_publish_interval());
    admission_.observe_store();
    if (signal_.is_requested || admission_.is_publication_due() || offsets_.is_publication_due()) {
      while (!co_await publish_records() && !is_superseded_) {
        co_await sleep_for(conflict_retry_delay);
      }
    }
  }
}

Task<std::optional<meta::Revision>> RecordPublisher::publish_records() {
  signal_.is_requested = false;
  // The offsets must cover the fragments that the report says this node has.
  admission_.read_stripe_report();
  co_await offsets_.prepare_publication();
  co_await admission_.save_losses();
  const meta::Transaction transaction = create_transaction(*placement_.get_table());
  // The transaction has no scope, and an inventory is far below etcd's limit on its size.
  const meta::CommitResult result =
      (co_await meta::commit_transaction(context_.meta, {}, transaction)).value();
  if (!result.is_applied) {
    admission_.abort_publication();
    handle_conflict(transaction, result);
    (co_await placement_.refresh()).IgnoreError();
    co_return std::nullopt;
  }
  for (const meta::Transaction::Mutation& mutation : transaction.mutations) {
    revisions_[mutation.key] = mutation.value ? result.revision : meta::Revision{};
  }
  offsets_.confirm_publication();
  admission_.confirm_publication();
  signal_.was_published.notify_all();
  co_return result.revision;
}

meta::Transaction RecordPublisher::create_transaction(const PartitionTable& table) {
  meta::Transaction transaction;
  if (const std::optional<InventoryRecord> inventory = admission_.begin_publication(table)) {
    transaction.put(inventory_key_, revisions_[inventory_key_], inventory->SerializeAsString());
    // Orders this write against the table update that declares this node lost, and dates losses.
    transaction.require_revision(partition_table_key, table.revision);
    // The reports of a running node could be frequent enough to abort every update of the table.
    if (!has_started_ && !inventory->losses().empty() &&
        !context_.membership.has_version(meta::ClusterVersion::v3)) {
      transaction.mutations.push_back({last_loss_report_key, fmt::to_string(context_.node_id)});
    }
  }
  transaction.put(mark_key_, revisions_[mark_key_], offsets_.create_record().SerializeAsString());
  const meta::Revision full_revision = revisions_[full_key_];
  const bool has_full_key = full_revision != meta::Revision{};
  if (admission_.is_full() && !has_full_key) transaction.put(full_key_, full_revision, "1");
  if (!admission_.is_full() && has_full_key) transaction.remove(full_key_, full_revision);
  return transaction;
}

void RecordPublisher::handle_conflict(const meta::Transaction& transaction,
                                      const meta::CommitResult& result) {
  for (size_t index = 0; index < result.current_values.size(); ++index) {
    const std::string& key = transaction.comparisons[index].key;
    const meta::KeyValue& current = result.current_values[index];
    const bool has_changed = std::exchange(revisions_[key], current.revision) != current.revision;
    if (key != mark_key_ || !has_changed) continue;
    const auto sent =
        std::ranges::find(transaction.mutations, key, &meta::Transaction::Mutation::key);
    if (sent->value != current.value) handle_foreign_mark();
  }
}

void RecordPublisher::handle_foreign_mark() {
  if (!has_started_) {
    // The startup check has read the record after every commit of this store's previous process.
    admission_.report_unknown_losses("another process has just run under its id");
    return;
  }
  // Replacing that record would let a restart of this store hide what only the other one holds.
  spdlog::error("another process has taken node_id={}, so this store accepts no more writes",
                context_.node_id);
  is_superseded_ = true;
  admission_.stop_admission();
}

}  // namespace varve::store
