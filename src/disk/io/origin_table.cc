#include "disk/io/origin_table.h"

#include <spdlog/spdlog.h>

#include "base/project_name.h"
#include "base/safety_rule.h"
#include "disk/catalog/catalog.h"
#include "disk/catalog/disk_point.h"
#include "disk/protocol/owner_protocol.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

constexpr Duration version_poll_interval = 1s;

std::string get_origin_prefix(std::string_view export_name) {
  return format_scoped_key("origins/", exports::get_base_name(export_name)) + "/";
}

std::string get_origin_key(const OriginRecord& record) {
  return fmt::format("{}{}/{}", get_origin_prefix(record.export_name()), record.origin(),
                     record.export_name());
}

// True for a point that can denote several states of one disk: a snapshot's name, or a time such as
// "10m ago".
bool has_variable_point(std::string_view export_name) {
  constexpr WallTime now(24h * 365 * 100);
  const Result<DiskVersion> first = parse_disk_version(export_name, now);
  const Result<DiskVersion> second = parse_disk_version(export_name, now + 1s);
  if (!first.ok() || !second.ok()) return false;
  if (const auto* time = std::get_if<WallTime>(&first->point))
    return *time != std::get<WallTime>(second->point);
  return std::holds_alternative<SnapshotPoint>(first->point);
}

bool is_same_attachment(const OriginAttachment& left, const OriginAttachment& right) {
  return left.disk_id() == right.disk_id() && left.id() == right.id() &&
         left.state_name() == right.state_name();
}

OriginAttachment* find_attachment(OriginRecord& record, const OriginAttachment& attachment) {
  for (OriginAttachment& other : *record.mutable_attachments()) {
    if (is_same_attachment(other, attachment)) return &other;
  }
  return nullptr;
}

// Has no effect if attachment does not list the holder.
void remove_holder(OriginAttachment& attachment, uint64_t holder_id, bool has_lost_session) {
  auto& holders = *attachment.mutable_holders();
  const auto holder = std::ranges::find(holders, holder_id, &SessionHolder::id);
  if (holder == holders.end()) return;
  holders.erase(holder);
  if (has_lost_session) attachment.set_has_lost_session(true);
}

// Applies change to the stored state of the only attachment of record, which starts empty if it is
// absent, and is deleted if it ends empty. Returns the new state.
Task<Result<OriginAttachment>> update_attachment(meta::MetaStore& meta, OriginRecord record,
                                                 std::function<void(OriginAttachment&)> change,
                                                 meta::OperationGuard guard = {}) {
  const std::string key = get_origin_key(record);
  OriginAttachment empty_attachment = record.attachments(0);
  empty_attachment.clear_holders();
  empty_attachment.clear_has_lost_session();
  record.clear_attachments();
  OriginAttachment result;
  VARVE_CO_RETURN_IF_ERROR(co_await meta::run_transaction(
      meta, {.guard = guard, .waits_for_etcd = true}, [&](meta::Attempt& attempt) -> Task<Status> {
        VARVE_CO_ASSIGN_OR_RETURN(const auto stored,
                                  co_await attempt.read_message<OriginRecord>(key));
        OriginRecord next = stored.exists() ? stored.value : record;
        auto& attachments = *next.mutable_attachments();
        OriginAttachment* attachment = find_attachment(next, empty_attachment);
        if (attachment == nullptr) attachment = &(*attachments.Add() = empty_attachment);
        change(*attachment);
        result = *attachment;
        attachments.erase(std::remove_if(attachments.begin(), attachments.end(),
                                         [](const OriginAttachment& entry) {
                                           return entry.holders().empty() &&
                                                  !entry.has_lost_session();
                                         }),
                          attachments.end());
        if (!attachments.empty()) {
          attempt.put_message(key, next);
        } else if (stored.exists()) {
          attempt.remove(key);
        }
        co_return Status();
      }));
  co_return result;
}

OriginRecord select_attachment(OriginRecord record, const OriginAttachment& attachment) {
  record.clear_attachments();
  *record.add_attachments() = attachment;
  return record;
}

}  // namespace

bool OriginTarget::is_valid(const OriginAttachment& attachment) const {
  return DiskId{attachment.disk_id()} == disk_id &&
         AttachmentId{attachment.id()} >= oldest_valid_id &&
         (attachment.state_name().empty() || attachment.state_name() == canonical_name);
}

Task<Result<std::vector<OriginRecord>>> list_origin_records(meta::MetaStore& meta,
                                                            std::string disk_name) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision, co_await read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await meta.list(get_origin_prefix(disk_name), revision));
  std::vector<OriginRecord> records;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(records.emplace_back(),
                              parse_message<OriginRecord>(to_bytes(entry.value)));
  }
  co_return records;
}

OriginRecord OriginTable::make_empty_record(const exports::AttachRequest& request) const {
  const std::string& name = request.export_name;
  const size_t point_index = name.find('@');
  const bool has_absolute_point = point_index != std::string::npos && !has_variable_point(name);
  OriginRecord record;
  record.set_origin(request.get_node_origin());
  record.set_export_name(has_absolute_point ? name.substr(0, point_index + 1) : name);
  return record;
}

bool OriginTable::is_local(const SessionHolder& holder) const {
  return NodeId{holder.node_id()} == context_.node_id &&
         holder.thread_index() == context_.thread_index;
}

// A record exists only at cluster version 3, so it permits a join even if this node's view of the
// version lags.
Task<Result<AttachmentId>> OriginTable::choose_attachment(exports::AttachRequest request,
                                                          OriginTarget target) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto stored,
      co_await read_record<OriginRecord>(context_.meta, get_origin_key(make_empty_record(request)),
                                         ReadMode::current));
  const OriginRecord& record = stored.value;
  for (const OriginAttachment& attachment : record.attachments()) {
    if (target.is_valid(attachment) || !is_rule_enforced("disk.revoked_origin_is_refused"))
      continue;
    VARVE_CO_ASSIGN_OR_RETURN(const bool may_return, co_await is_suspect(record, attachment));
    if (may_return)
      co_return exports::make_blocked_origin_error(record.origin(), request.export_name);
  }
  for (const OriginAttachment& attachment : record.attachments()) {
    if (!target.is_valid(attachment) || !is_rule_enforced("disk.returning_client_joins")) continue;
    // Only the one writer of a disk gains from a new attachment. The holder of another thread is a
    // former owner, which may not respond.
    const auto is_held_here = [this](const SessionHolder& holder) { return is_local(holder); };
    if (!target.has_one_writer || !std::ranges::all_of(attachment.holders(), is_held_here))
      co_return AttachmentId{attachment.id()};
    VARVE_CO_ASSIGN_OR_RETURN(const bool may_return, co_await is_suspect(record, attachment));
    if (may_return) co_return AttachmentId{attachment.id()};
  }
  co_return AttachmentId{};
}

Task<Result<bool>> OriginTable::is_suspect(OriginRecord record, OriginAttachment attachment) {
  if (attachment.has_lost_session()) co_return true;
  std::vector<Task<Result<ConfirmationResponse>>> calls;
  for (const SessionHolder& holder : attachment.holders()) {
    ConfirmationRequest request;
    *request.mutable_holder() = holder;
    calls.push_back(request_confirmation(std::move(request)));
  }
  const auto responses = co_await wait_for_all(std::move(calls));
  std::vector<uint64_t> unknown_ids;
  for (size_t index = 0; const SessionHolder& holder : attachment.holders()) {
    const Result<ConfirmationResponse>& response = responses[index++];
    if (!response.ok() || (response->is_holder_known() && !response->is_confirmed()))
      co_return true;
    if (!response->is_holder_known()) unknown_ids.push_back(holder.id());
  }
  if (unknown_ids.empty()) co_return false;
  // A thread forgets a holder only after it has left the record, so one that is listed has crashed.
  VARVE_CO_ASSIGN_OR_RETURN(
      const OriginAttachment current,
      co_await update_attachment(context_.meta, select_attachment(record, attachment),
                                 [&](OriginAttachment& stored) {
                                   for (const uint64_t id : unknown_ids)
                                     remove_holder(stored, id, /*has_lost_session=*/true);
                                 }));
  co_return current.has_lost_session();
}

Task<Result<ConfirmationResponse>> OriginTable::request_confirmation(ConfirmationRequest request) {
  if (is_local(request.holder())) co_return co_await confirm_holder(std::move(request));
  const NodeId node_id{request.holder().node_id()};
  co_return co_await call_server_node<ConfirmationResponse>(
      context_, node_id, confirmation_method, std::move(request),
      context_.options.confirmation_timeout + context_.options.owner_timeout);
}

Task<ConfirmationResponse> OriginTable::confirm_holder(ConfirmationRequest request) {
  ConfirmationResponse response;
  const auto entry = holders_.find(request.holder().id());
  if (entry == holders_.end()) co_return response;
  response.set_is_holder_known(true);
  Holder& holder = entry->second;
  if (request.forgets_lost_sessions()) holder.has_lost_session = false;
  if (holder.has_lost_session) co_return response;
  std::vector<Future<bool>> results;
  for (exports::TrackedSession& session : holder.sessions)
    results.push_back(session.request_confirmation());
  // An unblocking must also delete a holder that is just retiring.
  if (results.empty() && request.forgets_lost_sessions()) co_return response;
  response.set_is_confirmed(co_await exports::wait_for_confirmations(
      std::move(results), context_.options.confirmation_timeout));
  co_return response;
}

Task<Status> OriginTable::track_session(exports::AttachRequest request,
                                        exports::Attachment& session) {
  const exports::ExportInfo& info = session.get_info();
  OriginRecord record = make_empty_record(request);
  OriginAttachment& attachment = *record.add_attachments();
  attachment.set_disk_id(get_value(info.disk_id));
  if (!info.is_read_only) attachment.set_id(get_value(info.attachment_id));
  if (has_variable_point(request.export_name)) attachment.set_state_name(info.canonical_name);

  Holder& holder = find_or_add_holder(std::move(record));
  const bool is_new = holder.sessions.empty();
  auto tracker = std::make_unique<exports::TrackedSession>([&holder](bool is_lost) {
    holder.has_lost_session |= is_lost;
    holder.has_session_ended.notify_all();
    return holder.sessions.empty() ? holder.removal_status : exports::make_ready_future();
  });
  holder.sessions.push_back(*tracker);
  session.set_tracker(std::move(tracker));
  const Future<Status> record_status = holder.record_status;
  if (is_new) tasks_.spawn(maintain_holder(holder.record.attachments(0).holders(0).id()));
  if (!context_.membership.has_version(meta::ClusterVersion::v3) ||
      !is_rule_enforced("disk.origin_is_recorded_before_reply")) {
    co_return Status();
  }
  co_return co_await record_status.wait_for_value();
}

OriginTable::Holder& OriginTable::find_or_add_holder(OriginRecord record) {
  std::string key = get_origin_key(record);
  for (auto [entry, end] = holder_ids_by_key_.equal_range(key); entry != end; ++entry) {
    Holder& holder = holders_.at(entry->second);
    if (!holder.sessions.empty() &&
        is_same_attachment(holder.record.attachments(0), record.attachments(0))) {
      return holder;
    }
  }
  SessionHolder& entry = *record.mutable_attachments(0)->add_holders();
  entry.set_id(context_.runtime.get_random());
  entry.set_node_id(get_value(context_.node_id));
  entry.set_thread_index(context_.thread_index);
  holder_ids_by_key_.emplace(std::move(key), entry.id());
  Holder& holder = holders_[entry.id()];
  holder.record = std::move(record);
  return holder;
}

// A holder whose last session has ended takes no other.
Task<> OriginTable::maintain_holder(uint64_t holder_id) {
  Holder& holder = holders_.at(holder_id);
  while (!holder.sessions.empty() && !context_.membership.has_version(meta::ClusterVersion::v3))
    co_await holder.has_session_ended.wait_for(version_poll_interval);
  if (!holder.sessions.empty()) {
    const SessionHolder& entry = holder.record.attachments(0).holders(0);
    holder.record_status.set_value(
        (co_await update_attachment(context_.meta, holder.record, [&](OriginAttachment& stored) {
          remove_holder(stored, holder_id, /*has_lost_session=*/false);
          *stored.add_holders() = entry;
        })).status());
    while (!holder.sessions.empty()) co_await holder.has_session_ended.wait();
    const Result<OriginAttachment> result =
        co_await update_attachment(context_.meta, holder.record, [&](OriginAttachment& stored) {
          remove_holder(stored, holder_id, holder.has_lost_session);
        });
    if (!result.ok()) {
      spdlog::warn("the sessions of export={} origin={} now count as lost: {}",
                   holder.record.export_name(), holder.record.origin(), result.status());
    }
  }
  holder.removal_status.set_value(Status());
  auto entry = holder_ids_by_key_.lower_bound(get_origin_key(holder.record));
  while (entry->second != holder_id) ++entry;
  holder_ids_by_key_.erase(entry);
  holders_.erase(holder_id);
}

Task<Result<size_t>> OriginTable::unblock_origin(OriginRecord record, OriginTarget target,
                                                 meta::OperationGuard guard) {
  size_t deleted_count = 0;
  for (const OriginAttachment& attachment : record.attachments()) {
    if (target.is_valid(attachment)) continue;
    std::vector<uint64_t> ended_ids;
    for (const SessionHolder& holder : attachment.holders()) {
      ConfirmationRequest request;
      *request.mutable_holder() = holder;
      request.set_forgets_lost_sessions(true);
      const Result<ConfirmationResponse> response = co_await request_confirmation(request);
      if (!response.ok() || !response->is_confirmed()) ended_ids.push_back(holder.id());
    }
    VARVE_CO_ASSIGN_OR_RETURN(const OriginAttachment current,
                              co_await update_attachment(
                                  context_.meta, select_attachment(record, attachment),
                                  [&](OriginAttachment& stored) {
                                    stored.clear_has_lost_session();
                                    for (const uint64_t id : ended_ids)
                                      remove_holder(stored, id, /*has_lost_session=*/false);
                                  },
                                  guard));
    if (current.holders().empty()) ++deleted_count;
  }
  co_return deleted_count;
}

}  // namespace varve::disk
