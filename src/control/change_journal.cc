#include "control/change_journal.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "control/admin_conversions.h"
#include "control/change_effects.h"
#include "control/control_methods.h"
#include "meta/transaction_limits.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

constexpr const char* audit_key_prefix = "audit/";
constexpr Duration outcome_poll_interval = 100ms;
constexpr Duration abandonment_check_interval = 2s;
constexpr Duration outage_check_interval = 1s;
constexpr Duration commit_timeout = 10s;
constexpr size_t max_concurrent_record_count = 64;
// A record must fit one request of etcd, and every trim lists all records.
constexpr size_t max_recorded_outcome_bytes = 256 * kibibyte;

std::string get_audit_key(const admin::ChangeId& id) {
  return fmt::format("{}{:020}-{:016x}", audit_key_prefix, id.issued_at_ns(), id.nonce());
}

// Empty unless the change records its effect.
std::string get_effect_key(const admin::AuditRecord& record) {
  if (!record.records_effect()) return "";
  return fmt::format("audit_effects/{:020}-{:016x}", record.id().issued_at_ns(),
                     record.id().nonce());
}

Result<admin::ChangeResponse> get_recorded_outcome(const admin::AuditRecord& record) {
  if (record.status_code() == 0) return record.response();
  return Status(static_cast<StatusCode>(record.status_code()), record.status_message());
}

void log_outcome(const admin::AuditRecord& record, const Status& outcome) {
  spdlog::info("event=audit peer={} change=\"{}\" result=\"{}\"", record.peer_name(),
               record.description(), outcome);
}

void set_recorded_outcome(admin::AuditRecord& record,
                          const Result<admin::ChangeResponse>& outcome) {
  record.set_is_finished(true);
  record.set_status_code(outcome.status().raw_code());
  record.set_status_message(
      std::string(outcome.status().message().substr(0, max_recorded_outcome_bytes)));
  if (!outcome.ok()) return;
  admin::ChangeResponse& response = *record.mutable_response() = *outcome;
  // No other field grows with the cluster.
  auto& disks = *response.mutable_recovered_disks();
  while (!disks.empty() && response.ByteSizeLong() > max_recorded_outcome_bytes) {
    disks.erase(disks.begin() + disks.size() / 2, disks.end());
    response.set_affected_count(outcome->recovered_disks_size());
  }
}

Task<Result<meta::CommitResult>> commit_record(meta::MetaStore& meta, admin::AuditRecord record,
                                               meta::Revision expected_revision,
                                               std::optional<meta::Revision> effect_revision = {}) {
  meta::Transaction transaction;
  transaction.put(get_audit_key(record.id()), expected_revision, record.SerializeAsString());
  if (record.is_finished() && record.records_effect()) {
    transaction.mutations.push_back({get_effect_key(record), std::nullopt});
    if (effect_revision) transaction.require_revision(get_effect_key(record), *effect_revision);
  }
  Result<meta::CommitResult> result = co_await run_with_timeout(
      commit_timeout, meta::commit_transaction(meta, {}, std::move(transaction)));
  if (result.ok()) co_return result;
  co_return make_error(StatusCode::kUnavailable, "etcd does not respond: {}", result.status());
}

Status make_expiry_error() {
  return absl::DeadlineExceededError("the request has expired, and this attempt did not apply it");
}

// For a change whose record may have been trimmed, and with it any effect that it had recorded.
Status make_forgotten_outcome() {
  return absl::UnknownError(
      "the request has expired, and its record may have been trimmed; an earlier attempt may have "
      "applied it, so check the result before repeating the command");
}

Status make_unknown_outcome(const admin::AuditRecord& record, std::string_view cause) {
  // finish_record replaces this outcome.
  if (record.records_effect()) return absl::UnknownError(std::string(cause));
  if (!record.operation_id().empty()) {
    return make_error(StatusCode::kUnknown,
                      "{}; the operation may continue: `varve operation show {}` has its outcome",
                      cause, record.operation_id());
  }
  return make_error(StatusCode::kUnknown,
                    "{}; the change may or may not take effect, but its outcome is already final: "
                    "check the result before repeating the command",
                    cause);
}

}  // namespace

int64_t get_audit_time_ns(const admin::AuditRecord& record) {
  return record.claimed_at_ns() != 0 ? record.claimed_at_ns() : record.id().issued_at_ns();
}

Duration ChangeJournal::get_age(int64_t time_ns) const {
  return context_.get_cluster_time().wall_time - WallTime(Duration(std::max<int64_t>(0, time_ns)));
}

bool ChangeJournal::is_running(const admin::ChangeId& id) const {
  return running_keys_.contains(get_audit_key(id));
}

void ChangeJournal::set_claimant(admin::AuditRecord& record) const {
  record.set_node_id(get_value(context_.node_id));
  record.set_attempt_id(context_.runtime.get_random());
  record.set_claimed_at_ns(get_time_ns(context_.get_cluster_time().wall_time));
}

Task<Result<admin::ChangeResponse>> ChangeJournal::prepare_change(admin::AuditRecord record) {
  set_claimant(record);
  record.set_is_prepared(true);
  VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                            co_await commit_record(context_.meta, record, meta::Revision{}));
  admin::ChangeResponse response;
  response.set_prepared_revision(get_value(result.revision));
  if (result.is_applied) co_return response;
  VARVE_CO_ASSIGN_OR_RETURN(VersionedRecord existing, meta::parse_versioned<admin::AuditRecord>(
                                                          result.current_values.front()));
  if (existing.value.is_finished() || !existing.value.is_prepared())
    co_return co_await wait_for_outcome(std::move(existing));
  response.set_prepared_revision(get_value(existing.revision));
  co_return response;
}

Task<Result<admin::ChangeResponse>> ChangeJournal::apply_once(admin::AuditRecord record,
                                                              ApplyFunction apply,
                                                              meta::Revision prepared_revision) {
  const std::string key = get_audit_key(record.id());
  set_claimant(record);
  absl::Cleanup end_run = [this, entry = running_keys_.insert(key)] { running_keys_.erase(entry); };

  VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult claim,
                            co_await commit_record(context_.meta, record, prepared_revision));
  meta::Revision revision = claim.revision;
  if (!claim.is_applied) {
    VARVE_CO_ASSIGN_OR_RETURN(VersionedRecord existing, meta::parse_versioned<admin::AuditRecord>(
                                                            claim.current_values.front()));
    if (!existing.exists()) co_return make_forgotten_outcome();
    revision = existing.revision;
    // Without this, a request that waited in a paused node would run again after its retry.
    if (is_rule_enforced("control.claim_change_once")) {
      std::move(end_run).Invoke();
      co_return co_await wait_for_outcome(std::move(existing));
    }
  }

  // The age is checked after the claim, so that no pause can separate the two.
  const Duration age = get_age(record.id().issued_at_ns());
  Result<admin::ChangeResponse> outcome = make_expiry_error();
  if (age < -options_.max_change_age) {
    outcome = absl::InvalidArgumentError("the request's issued_at_ns is in the future");
  } else if (age > options_.max_change_age &&
             age >= options_.min_record_age - options_.max_change_age) {
    // A record's age counts from its claim, which can precede issued_at_ns by max_change_age.
    outcome = make_forgotten_outcome();
    record.clear_records_effect();
  } else if (age <= options_.max_change_age) {
    std::optional<Result<admin::ChangeResponse>> result;
    std::optional<Status> etcd_error;
    Condition is_done;
    TaskGroup tasks;
    tasks.spawn(store_result(apply({key, revision, get_effect_key(record)}), result, is_done));
    tasks.spawn(store_result(wait_for_loss_of_etcd(), etcd_error, is_done));
    while (!result && !etcd_error) co_await is_done.wait();
    // The command then moves to a node that can finish the record.
    if (!result) co_return *etcd_error;
    outcome = *std::move(result);
  }
  if (absl::IsUnavailable(outcome.status()) && !record.records_effect())
    outcome = make_unknown_outcome(record, std::string(outcome.status().message()));
  log_outcome(record, outcome.status());
  // A delayed request or transaction of the change can be applied until the record is finished.
  VersionedRecord claimed{std::move(record), revision};
  VARVE_CO_ASSIGN_OR_RETURN(const VersionedRecord finished,
                            co_await finish_record(std::move(claimed), outcome));
  if (outcome.ok()) co_return outcome;
  Result<admin::ChangeResponse> recorded_outcome = get_recorded_outcome(finished.value);
  if (recorded_outcome.status() != outcome.status())
    log_outcome(finished.value, recorded_outcome.status());
  co_return recorded_outcome;
}

Task<Status> ChangeJournal::wait_for_loss_of_etcd() {
  MonotonicTime response_time = context_.runtime.get_monotonic_time();
  while (context_.runtime.get_monotonic_time() - response_time < options_.etcd_outage_timeout) {
    co_await sleep_for(outage_check_interval);
    if (!context_.meta.lacks_etcd()) response_time = context_.runtime.get_monotonic_time();
  }
  co_return make_error(StatusCode::kUnavailable, "etcd does not respond: no response for {} s",
                       options_.etcd_outage_timeout / 1s);
}

Task<Result<ChangeJournal::VersionedRecord>> ChangeJournal::finish_record(
    VersionedRecord record, Result<admin::ChangeResponse> outcome) {
  // A change can fail after its transaction. The commit below makes the effect that it compares
  // final, since it ends the guard.
  const bool depends_on_effect = !outcome.ok() && record.value.records_effect();
  for (meta::KeyValue effect;;) {
    set_recorded_outcome(record.value,
                         depends_on_effect ? resolve_outcome(outcome.status(), effect) : outcome);
    VARVE_CO_ASSIGN_OR_RETURN(
        meta::CommitResult result,
        co_await commit_record(context_.meta, record.value, record.revision,
                               depends_on_effect ? std::optional(effect.revision) : std::nullopt));
    if (result.is_applied) co_return record;
    const meta::KeyValue& current = result.current_values.front();
    // Only a finished record is trimmed.
    if (!current.exists() && depends_on_effect) co_return make_forgotten_outcome();
    if (!current.exists()) co_return record;
    if (current.revision != record.revision)
      co_return meta::parse_versioned<admin::AuditRecord>(current);
    effect = std::move(result.current_values.at(1));
  }
}

Task<bool> ChangeJournal::is_running_on_claimant(admin::AuditRecord record, bool spares_up_node) {
  const meta::NodeRecord* claimant = context_.membership.find_node(NodeId{record.node_id()});
  if (claimant == nullptr) co_return false;
  const bool is_spared = spares_up_node && claimant->state() == meta::NODE_STATE_UP;
  const auto activity = co_await context_.rpc.call_with_message<admin::Activity>(
      claimant->control_address(), change_progress_method, record.id(), options_.outcome_timeout);
  co_return activity.ok() ? activity->is_running() : is_spared;
}

Task<Result<ChangeJournal::VersionedRecord>> ChangeJournal::cancel_unless_confirmed(
    VersionedRecord record) {
  const MonotonicTime deadline =
      context_.runtime.get_monotonic_time() + options_.confirmation_timeout;
  while (context_.runtime.get_monotonic_time() < deadline) {
    co_await sleep_for(outcome_poll_interval);
    const auto current = co_await meta::get_versioned<admin::AuditRecord>(
        context_.meta, get_audit_key(record.value.id()));
    if (current.ok() && current->revision > record.revision) co_return current;
  }
  const Status outcome = absl::CancelledError(unconfirmed_change_message);
  co_return co_await finish_record(std::move(record), outcome);
}

Task<Result<ChangeJournal::VersionedRecord>> ChangeJournal::finish_if_abandoned(
    VersionedRecord record, bool spares_up_node) {
  if (record.value.is_prepared() && !record.value.is_finished()) {
    VARVE_CO_ASSIGN_OR_RETURN(record, co_await cancel_unless_confirmed(record));
  }
  if (record.value.is_finished() || co_await is_running_on_claimant(record.value, spares_up_node))
    co_return record;
  const Status outcome = make_unknown_outcome(
      record.value,
      fmt::format("node {} failed while it was applying the change", record.value.node_id()));
  co_return co_await finish_record(std::move(record), outcome);
}

Task<Result<admin::ChangeResponse>> ChangeJournal::wait_for_outcome(VersionedRecord record) {
  for (;; co_await sleep_for(outcome_poll_interval)) {
    VARVE_CO_ASSIGN_OR_RETURN(record, co_await finish_if_abandoned(record));
    if (record.value.is_finished()) co_return get_recorded_outcome(record.value);
  }
}

Task<Result<std::vector<ChangeJournal::VersionedRecord>>> ChangeJournal::list_records() {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await context_.meta.list(audit_key_prefix));
  std::vector<VersionedRecord> records;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(records.emplace_back(),
                              meta::parse_versioned<admin::AuditRecord>(entry));
  }
  std::ranges::sort(records, {}, [](const VersionedRecord& record) {
    return std::pair(get_audit_time_ns(record.value), record.revision);
  });
  co_return records;
}

Task<Result<std::vector<admin::AuditRecord>>> ChangeJournal::read_records() {
  VARVE_CO_ASSIGN_OR_RETURN(auto versioned_records, co_await list_records());
  std::vector<admin::AuditRecord> records;
  records.reserve(versioned_records.size());
  for (VersionedRecord& record : versioned_records) records.push_back(std::move(record.value));
  co_return records;
}

Task<Status> ChangeJournal::finish_abandoned_records() {
  VARVE_CO_ASSIGN_OR_RETURN(auto records, co_await list_records());
  std::erase_if(records, [](const VersionedRecord& record) { return record.value.is_finished(); });
  co_return co_await for_each_concurrently(
      records.size(), max_concurrent_record_count, [&](size_t index) -> Task<Status> {
        co_return (co_await finish_if_abandoned(records[index])).status();
      });
}

Task<Result<meta::Revision>> ChangeJournal::finish_abandoned_records_after(
    meta::Revision known_revision) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ChangeList list,
                            co_await context_.meta.list_changes(audit_key_prefix, known_revision));
  meta::Revision finished_revision = list.changes.revision;
  std::vector<VersionedRecord> records;
  for (const meta::KeyValue& entry : list.changes.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(auto record, meta::parse_versioned<admin::AuditRecord>(entry));
    if (record.value.is_finished()) continue;
    finished_revision = std::min(finished_revision, meta::Revision{get_value(entry.revision) - 1});
    records.push_back(std::move(record));
  }
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      records.size(), max_concurrent_record_count, [&](size_t index) -> Task<Status> {
        co_return (co_await finish_if_abandoned(records[index], /*spares_up_node=*/true)).status();
      }));
  co_return finished_revision;
}

Task<> ChangeJournal::watch_for_abandoned_records() {
  for (meta::Revision revision{};;) {
    co_await sleep_for(abandonment_check_interval);
    const Result<meta::Revision> finished_revision =
        co_await finish_abandoned_records_after(revision);
    if (!finished_revision.ok()) continue;
    revision = *finished_revision;
    co_await context_.meta.wait_for_change(audit_key_prefix, revision);
  }
}

Task<Status> ChangeJournal::trim_records() {
  VARVE_CO_ASSIGN_OR_RETURN(const auto records, co_await list_records());
  meta::Transaction transaction;
  for (size_t index = 0; index + options_.retained_record_count < records.size(); ++index) {
    const auto& [record, revision] = records[index];
    if (get_age(get_audit_time_ns(record)) < options_.min_record_age) break;
    if (!record.is_finished()) continue;
    transaction.remove(get_audit_key(record.id()), revision);
    if (transaction.mutations.size() == meta::max_guarded_operation_count) {
      VARVE_CO_RETURN_IF_ERROR(
          (co_await meta::commit_transaction(context_.meta, {}, std::exchange(transaction, {})))
              .status());
    }
  }
  if (transaction.mutations.empty()) co_return Status();
  co_return (co_await meta::commit_transaction(context_.meta, {}, std::move(transaction))).status();
}

}  // namespace varve::control
