#include "disk/catalog/intents.h"

#include <absl/strings/numbers.h>

#include "base/project_name.h"
#include "base/safety_rule.h"
#include "disk/catalog/attachment_ids.h"
#include "disk/catalog/quota.h"
#include "disk/catalog/restore_change.h"
#include "meta/transaction_runner.h"

namespace varve::disk {
namespace {

std::string get_intent_prefix(std::string_view operation_id) {
  return fmt::format("{}{}/", intent_key_prefix, operation_id);
}

// record has just begun an epoch, in which no attachment id has been allocated.
void revoke_attachments(DiskRecord& record) {
  replace_named_attachments(record, get_oldest_valid_id(record), DiskEpoch{record.epoch()});
  record.set_first_writable_epoch(record.epoch());
}

// Merges lead with those that reach it, so that repeated restores do not grow the list.
void add_floor_lead(DiskRecord& record, FloorLead lead) {
  auto& leads = *record.mutable_floor_leads();
  for (; !leads.empty() && leads.rbegin()->last_time_ns() >= lead.first_time_ns();
       leads.RemoveLast()) {
    lead.set_first_time_ns(std::min(lead.first_time_ns(), leads.rbegin()->first_time_ns()));
    lead.set_last_time_ns(std::max(lead.last_time_ns(), leads.rbegin()->last_time_ns()));
  }
  *leads.Add() = std::move(lead);
}

void apply_intent(DiskRecord& record, const Intent& intent) {
  record.set_head(intent.disk().head());
  apply_restore_change(record, intent.disk());
  record.set_epoch(record.epoch() + 1);
  record.clear_fenced_streams();
  record.clear_stored_entries();
  for (const FloorLead& lead : intent.disk().floor_leads()) add_floor_lead(record, lead);
  // An attachment that a newer one's write has revoked, which only the head records, gets no
  // successor.
  record.set_oldest_valid_attachment_id(
      std::max(record.oldest_valid_attachment_id(), intent.disk().oldest_valid_attachment_id()));
  // A guest that is still running would write its cached state over the restored one.
  if (is_rule_enforced("disk.intent_revokes_attachments")) revoke_attachments(record);
}

// Returns nothing if the operation of hold is aborted.
Task<Result<std::optional<Intent>>> wait_for_committed_intent(meta::MetaStore& meta,
                                                              OperationHold hold) {
  VARVE_CO_ASSIGN_OR_RETURN(const OperationRecord::State decision,
                            co_await wait_for_decision(meta, hold.operation_id()));
  if (decision == OperationRecord::ABORTED) co_return std::nullopt;
  // A hint could have the head that a superseded executor built.
  VARVE_CO_ASSIGN_OR_RETURN(
      auto intent, co_await read_record<Intent>(meta, get_intent_key(hold), ReadMode::current));
  if (intent.exists()) co_return std::move(intent.value);
  co_return make_error(StatusCode::kAborted, "operation '{}' has ended", hold.operation_id());
}

Task<Result<bool>> is_committed_at(meta::MetaStore& meta, std::string operation_id,
                                   meta::Revision revision) {
  const std::string key = get_operation_key(operation_id);
  // Only a listing can be read at a revision. The key itself sorts first.
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing, co_await meta.list(key, revision));
  if (listing.entries.empty() || listing.entries.front().key != key) co_return false;
  VARVE_CO_ASSIGN_OR_RETURN(const auto operation,
                            meta::parse_versioned<OperationRecord>(listing.entries.front()));
  co_return operation.value.state() == OperationRecord::COMMITTED;
}

}  // namespace

OperationHold make_hold(std::string_view operation_id, size_t member_index) {
  OperationHold hold;
  hold.set_operation_id(std::string(operation_id));
  hold.set_member_index(member_index);
  return hold;
}

std::string get_intent_key(const OperationHold& hold) {
  return fmt::format("{}{:08}", get_intent_prefix(hold.operation_id()), hold.member_index());
}

Task<Result<std::map<size_t, Intent>>> read_intents(meta::MetaStore& meta, std::string operation_id,
                                                    meta::Revision revision) {
  const std::string prefix = get_intent_prefix(operation_id);
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing, co_await meta.list(prefix, revision));
  std::map<size_t, Intent> intents;
  for (const meta::KeyValue& entry : listing.entries) {
    size_t member_index = 0;
    if (!absl::SimpleAtoi(entry.key.substr(prefix.size()), &member_index))
      co_return make_error(StatusCode::kDataLoss, "key={} has no member_index", entry.key);
    VARVE_CO_ASSIGN_OR_RETURN(intents[member_index], parse_message<Intent>(to_bytes(entry.value)));
  }
  co_return intents;
}

Task<Result<DiskRecord>> resolve_hold(meta::MetaStore& meta, DiskRecord record) {
  if (!record.has_hold()) co_return record;
  VARVE_CO_ASSIGN_OR_RETURN(const std::optional<Intent> intent,
                            co_await wait_for_committed_intent(meta, record.hold()));
  record.clear_hold();
  if (!intent) co_return record;
  // An id can be used again after its record has expired.
  if (intent->disk().id() != record.id())
    co_return make_error(StatusCode::kAborted, "the hold of '{}' has ended", record.name());
  apply_intent(record, *intent);
  co_return record;
}

void add_disk_creation(meta::Transaction& transaction, const Intent& intent,
                       const ProjectRecord& project) {
  DiskRecord record = intent.disk();
  fit_rate_limits(record, project.quota());
  NameRecord name_record;
  name_record.set_disk_id(record.id());
  transaction.mutations.push_back({get_name_key(record.name()), name_record.SerializeAsString()});
  transaction.mutations.push_back({get_disk_key(DiskId{record.id()}), record.SerializeAsString()});
}

Task<Result<meta::Transaction>> resolve_reservation(meta::MetaStore& meta, std::string name,
                                                    meta::Versioned<NameRecord> reservation) {
  const OperationHold& hold = reservation.value.hold();
  VARVE_CO_ASSIGN_OR_RETURN(const std::optional<Intent> intent,
                            co_await wait_for_committed_intent(meta, hold));
  meta::Transaction transaction;
  transaction.require_revision(get_name_key(name), reservation.revision);
  if (intent) {
    VARVE_CO_ASSIGN_OR_RETURN(const ProjectRecord project,
                              co_await require_project(meta, name, transaction));
    add_disk_creation(transaction, *intent, project);
  }
  transaction.mutations.push_back({intent ? get_intent_key(hold) : get_name_key(name), {}});
  co_return transaction;
}

Task<Result<meta::Versioned<NameRecord>>> read_settled_name(meta::MetaStore& meta, std::string name,
                                                            ReadMode mode) {
  for (;; mode = ReadMode::current) {
    VARVE_CO_ASSIGN_OR_RETURN(auto record,
                              co_await read_record<NameRecord>(meta, get_name_key(name), mode));
    if (!record.value.has_hold()) co_return record;
    Result<meta::Transaction> transaction = co_await resolve_reservation(meta, name, record);
    if (absl::IsAborted(transaction.status())) continue;
    VARVE_CO_RETURN_IF_ERROR(transaction.status());
    VARVE_CO_RETURN_IF_ERROR(co_await meta::commit_transaction(meta, {}, *std::move(transaction)));
  }
}

Task<Result<const Intent*>> CommittedIntents::find_intent(OperationHold hold) {
  const std::string& id = hold.operation_id();
  const auto [entry, is_new] = intents_by_operation_.try_emplace(id);
  if (is_new && is_rule_enforced("disk.listing_includes_intents")) {
    VARVE_CO_ASSIGN_OR_RETURN(const bool is_committed,
                              co_await is_committed_at(meta_, id, revision_));
    if (is_committed) {
      VARVE_CO_ASSIGN_OR_RETURN(entry->second, co_await read_intents(meta_, id, revision_));
    }
  }
  const auto intent = entry->second.find(hold.member_index());
  co_return intent == entry->second.end() ? nullptr : &intent->second;
}

Task<Status> CommittedIntents::apply_to_record(DiskRecord& record) {
  if (!record.has_hold()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const Intent* intent, co_await find_intent(record.hold()));
  if (intent != nullptr) apply_intent(record, *intent);
  co_return Status();
}

}  // namespace varve::disk
