#include "control/change_journal.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "control/control_methods.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

constexpr const char* audit_key_prefix = "audit/";
constexpr Duration outcome_poll_interval = 100ms;
constexpr Duration commit_timeout = 10s;

std::string get_audit_key(const admin::ChangeId& id) {
  return fmt::format("{}{:020}-{:016x}", audit_key_prefix, id.issued_at_ns(), id.nonce());
}

Result<admin::ChangeResponse> get_recorded_outcome(const admin::AuditRecord& record) {
  if (record.status_code() == 0) return record.response();
  return Status(static_cast<StatusCode>(record.status_code()), record.status_message());
}

Task<Result<meta::CommitResult>> commit_record(meta::MetaStore& meta, admin::AuditRecord record,
                                               meta::Revision expected_revision) {
  meta::Transaction transaction;
  transaction.put(get_audit_key(record.id()), expected_revision, record.SerializeAsString());
  co_return co_await meta::commit_until_settled(meta, std::move(transaction));
}

}  // namespace

Duration ChangeJournal::get_age(const admin::ChangeId& id) const {
  const Duration issued_at(std::max<int64_t>(0, id.issued_at_ns()));
  return context_.get_cluster_time().wall_time - WallTime(issued_at);
}

bool ChangeJournal::is_running(const admin::ChangeId& id) const {
  return running_keys_.contains(get_audit_key(id));
}

Task<Result<admin::ChangeResponse>> ChangeJournal::apply_once(admin::AuditRecord record,
                                                              ApplyFunction apply) {
  const std::string key = get_audit_key(record.id());
  record.set_node_id(get_value(context_.node_id));
  record.set_attempt_id(context_.runtime.get_random());
  absl::Cleanup end_run = [this, entry = running_keys_.insert(key)] { running_keys_.erase(entry); };

  const Result<meta::CommitResult> claim = co_await run_with_timeout(
      commit_timeout, commit_record(context_.meta, record, meta::Revision{}));
  if (!claim.ok())
    co_return make_error(StatusCode::kUnavailable, "etcd does not respond: {}", claim.status());
  // Without this, a request that waited in a paused node would run again after its retry.
  if (!claim->is_applied && is_rule_enforced("control.claim_change_once")) {
    std::move(end_run).Invoke();
    VARVE_CO_ASSIGN_OR_RETURN(const auto existing, meta::parse_versioned<admin::AuditRecord>(
                                                       claim->current_values.front()));
    co_return co_await wait_for_outcome(existing.value);
  }

  // The age is checked after the claim, so that no pause can separate the two.
  Result<admin::ChangeResponse> outcome =
      absl::DeadlineExceededError("the request has expired, and this attempt did not apply it");
  if (get_age(record.id()) <= options_.max_change_age) outcome = co_await apply();
  record.set_is_finished(true);
  record.set_status_code(outcome.status().raw_code());
  record.set_status_message(std::string(outcome.status().message()));
  if (outcome.ok()) *record.mutable_response() = *outcome;
  spdlog::info("event=audit peer={} change=\"{}\" result=\"{}\"", record.peer_name(),
               record.description(), outcome.status());
  // Only a retry needs the record, and it reports an unknown outcome if the record is missing.
  (co_await run_with_timeout(commit_timeout,
                             commit_record(context_.meta, std::move(record), claim->revision)))
      .IgnoreError();
  co_return outcome;
}

Task<bool> ChangeJournal::is_running_on_claimant(admin::AuditRecord record) {
  const meta::NodeRecord* claimant = context_.membership.find_node(NodeId{record.node_id()});
  if (claimant == nullptr) co_return false;
  const auto activity = co_await context_.rpc.call_with_message<admin::Activity>(
      claimant->control_address(), change_progress_method, record.id(), options_.outcome_timeout);
  co_return activity.ok() && activity->is_running();
}

Task<Result<admin::ChangeResponse>> ChangeJournal::wait_for_outcome(admin::AuditRecord record) {
  while (!record.is_finished()) {
    const bool is_running = co_await is_running_on_claimant(record);
    if (is_running) co_await sleep_for(outcome_poll_interval);
    VARVE_CO_ASSIGN_OR_RETURN(const auto current, co_await meta::get_versioned<admin::AuditRecord>(
                                                      context_.meta, get_audit_key(record.id())));
    if (current.exists()) record = current.value;
    if (!is_running && !record.is_finished()) {
      co_return make_error(StatusCode::kUnknown,
                           "node {} failed while it was applying the change, which may or may not "
                           "take effect; check the result before repeating the command",
                           record.node_id());
    }
  }
  co_return get_recorded_outcome(record);
}

Task<Result<std::vector<admin::AuditRecord>>> ChangeJournal::read_records() {
  return meta::list_messages<admin::AuditRecord>(context_.meta, audit_key_prefix);
}

Task<Status> ChangeJournal::trim_records() {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await context_.meta.list(audit_key_prefix));
  meta::Transaction transaction;
  for (size_t index = 0; index + options_.retained_record_count < listing.entries.size(); ++index) {
    const meta::KeyValue& entry = listing.entries[index];
    VARVE_CO_ASSIGN_OR_RETURN(const auto record, meta::parse_versioned<admin::AuditRecord>(entry));
    if (get_age(record.value.id()) < options_.min_record_age) break;
    transaction.remove(entry.key, entry.revision);
    if (transaction.mutations.size() == meta::max_transaction_operation_count) {
      VARVE_CO_RETURN_IF_ERROR(
          (co_await context_.meta.commit(std::exchange(transaction, {}))).status());
    }
  }
  if (transaction.mutations.empty()) co_return Status();
  co_return (co_await context_.meta.commit(std::move(transaction))).status();
}

}  // namespace varve::control
