#include "gateway/origin_table.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "exports/attachment_name.h"
#include "runtime/combinators.h"
#include "runtime/unix_peer.h"

namespace varve::gateway {
namespace {

// An older one is forgotten, so a writer among them stays one until its disk is next written.
constexpr int max_suspended_session_count = 64;
// After this, a new connection finds out whether the disk has another owner.
constexpr Duration former_floor_timeout = 2s;

ClientOrigin get_origin(const OriginRecord& record) {
  return {record.process_id(), record.process_start_time()};
}

bool is_record_of(const OriginRecord& record, const ClientOrigin& origin,
                  const std::string& export_name) {
  return std::ranges::count(record.export_names(), export_name) > 0 &&
         !record.has_client_exited() &&
         (record.matches_any_client() || get_origin(record).is_same(origin));
}

bool is_read_only(const RecordedAttachment& attachment) { return attachment.id() == 0; }

bool is_same_attachment(const RecordedAttachment& left, const RecordedAttachment& right) {
  return left.disk_id() == right.disk_id() && left.id() == right.id() &&
         (!is_read_only(left) || left.canonical_name() == right.canonical_name());
}

RecordedAttachment make_attachment(const exports::ExportInfo& info) {
  RecordedAttachment attachment;
  attachment.set_disk_id(get_value(info.disk_id));
  attachment.set_id(info.is_read_only ? 0 : get_value(info.attachment_id));
  attachment.set_secret(info.resumption_secret);
  attachment.set_secret_session_id(get_value(info.session_id));
  attachment.set_canonical_name(info.canonical_name);
  return attachment;
}

nbd::ExportChoice make_join_choice(const RecordedAttachment& attachment) {
  nbd::ExportChoice choice = GatewayAttachment::make_choice(attachment.canonical_name());
  choice.resumption_secret = attachment.secret();
  choice.join = {.disk_id = attachment.disk_id(),
                 .attachment_id = attachment.id(),
                 .secret_session_id = attachment.secret_session_id()};
  return choice;
}

nbd::ExportChoice make_resumption_choice(const RecordedAttachment& attachment,
                                         const RecordedSession& session) {
  return GatewayAttachment::make_resumption_choice(
      {.disk_id = DiskId{attachment.disk_id()},
       .attachment_id = AttachmentId{session.attachment_id()},
       .session_id = SessionId{session.id()},
       .canonical_name = attachment.canonical_name(),
       .resumption_secret = session.secret()});
}

bool is_refusal(const Status& status) {
  return absl::IsPermissionDenied(status) || absl::IsNotFound(status);
}

Status make_refusal(const ClientOrigin& origin, std::string_view export_name,
                    std::string_view gateway_address, const Status& cause) {
  const Status refusal = exports::make_blocked_origin_error(
      origin.format(), export_name, fmt::format(" --gateway {}", gateway_address));
  // QEMU does not show why a reconnection has failed.
  spdlog::warn("refusing a client of export={} reason=\"{}\" cause=\"{}\"", export_name, refusal,
               cause);
  return make_error(refusal.code(), "{} on this host. Cause: {}", std::string(refusal.message()),
                    std::string(cause.message()));
}

template <typename Message, typename Predicate>
void erase_messages(google::protobuf::RepeatedPtrField<Message>& messages, Predicate predicate) {
  messages.erase(std::remove_if(messages.begin(), messages.end(), predicate), messages.end());
}

}  // namespace

void OriginTable::use_store(std::shared_ptr<OriginStore> store, std::vector<OriginRecord> records) {
  store_ = std::move(store);
  for (OriginRecord& record : records) {
    for (const RecordedAttachment& attachment : record.attachments()) {
      for (const RecordedSession& session : attachment.sessions())
        record_ids_[{DiskId{attachment.disk_id()}, SessionId{session.id()}}] = record.id();
    }
    const uint64_t record_id = record.id();
    records_[record_id].value = std::move(record);
  }
  if (!record_ids_.empty()) router_.expect_resumptions();
}

// The record of an invisible process is never deleted, so it would delay every later client.
void OriginTable::add_former_disks(ClientFloors& floors) {
  const auto is_in_use = [](const RecordedSession& session) {
    return session.state() != RecordedSession::ENDED;
  };
  for (const Candidate& candidate : list_candidates([](const OriginRecord& record) {
         return record.process_id() != 0 && !record.has_client_exited() &&
                !record.matches_any_client();
       })) {
    const RecordedAttachment& attachment = candidate.attachment;
    if (is_read_only(attachment) || std::ranges::none_of(attachment.sessions(), is_in_use))
      continue;
    floors.add_former_disk(fmt::format("{}{}", unix_peer_prefix, candidate.origin.process_id),
                           [this, attachment] { return read_former_floor(attachment); });
  }
}

// A kept session is a member of its client's floor, so the refresh reads the disk through that.
// Otherwise this resumes a recorded session, since a join needs cluster version 3. It closes the
// connection without a detachment, which leaves that session as it was.
Task<exports::Floor> OriginTable::read_former_floor(RecordedAttachment attachment) {
  const auto is_kept = [&](const RecordedSession& session) {
    return trackers_.contains({DiskId{attachment.disk_id()}, SessionId{session.id()}});
  };
  while (std::ranges::none_of(attachment.sessions(), is_kept)) {
    Result<nbd::OpenedExport> opened = co_await router_.open_export(
        make_resumption_choice(attachment, *attachment.sessions().rbegin()), true);
    if (!opened.ok()) break;
    OwnerConnection connection(*std::move(opened));
    const Result<OwnerReply> reply = co_await run_with_timeout(
        former_floor_timeout, connection.call(nbd::NbdCommand::varve_refresh_floor));
    if (!is_transient_error(reply.status())) co_return reply.ok() ? reply->floor : exports::Floor();
  }
  co_return exports::Floor();
}

void OriginTable::track_kept_session(GatewayAttachment& session, bool is_named) {
  const exports::ExportInfo& info = session.get_info();
  if (const auto location = find_session({info.disk_id, info.session_id})) {
    if (location->session->state() != RecordedSession::OPEN) {
      location->session->set_state(RecordedSession::OPEN);
      save_record(location->record_id);
    }
  } else if (is_named) {
    const exports::AttachmentName name{info.canonical_name, info.disk_id, info.attachment_id};
    save_record(add_session(session, {name.format()}));
  } else {
    save_record(add_session(
        session,
        {info.canonical_name, fmt::format("{}:{:016x}", info.canonical_name, info.disk_id)}));
  }
  track_session(session);
  session.get_tracker()->record_reply();
}

void OriginTable::end_recovery() {
  if (std::exchange(has_recovery_ended_, true)) return;
  for (const auto& [key, record_id] : std::map(record_ids_)) {
    const auto location = find_session(key);
    if (!location || trackers_.contains(key) || joining_sessions_.contains(key)) continue;
    if (location->session->state() == RecordedSession::ENDED) {
      detach_session(key);
    } else if (location->session->state() == RecordedSession::OPEN) {
      const bool is_reader = is_read_only(*location->attachment);
      end_session(key, is_rule_enforced("gateway.restart_loses_open_sessions"));
      is_reader ? detach_session(key) : suspend_session(key);
    }
  }
  tasks_.spawn(remove_exited_clients());
}

std::optional<nbd::ExportChoice> OriginTable::begin_awaited_join(const exports::ExportInfo& info) {
  const auto location = find_session({info.disk_id, info.session_id});
  if (!location || !location->session->awaits_join()) return std::nullopt;
  joining_sessions_.insert({info.disk_id, info.session_id});
  return make_join_choice(*location->attachment);
}

void OriginTable::end_awaited_join(const exports::ExportInfo& former_info) {
  joining_sessions_.erase({former_info.disk_id, former_info.session_id});
  detach_session({former_info.disk_id, former_info.session_id});
}

std::vector<OriginTable::Candidate> OriginTable::list_candidates(
    absl::FunctionRef<bool(const OriginRecord&)> filter) const {
  std::vector<Candidate> candidates;
  for (const auto& [id, record] : records_) {
    if (!filter(record.value)) continue;
    for (const RecordedAttachment& attachment : record.value.attachments())
      candidates.push_back(
          {id, get_origin(record.value), record.value.export_names(0), attachment});
  }
  return candidates;
}

RecordedAttachment* OriginTable::find_attachment(uint64_t record_id,
                                                 const RecordedAttachment& attachment) {
  const auto record = records_.find(record_id);
  if (record == records_.end()) return nullptr;
  for (RecordedAttachment& other : *record->second.value.mutable_attachments()) {
    if (is_same_attachment(other, attachment)) return &other;
  }
  return nullptr;
}

std::optional<OriginTable::SessionLocation> OriginTable::find_session(SessionKey key) {
  const auto entry = record_ids_.find(key);
  if (entry == record_ids_.end()) return std::nullopt;
  for (RecordedAttachment& attachment : *records_.at(entry->second).value.mutable_attachments()) {
    for (RecordedSession& session : *attachment.mutable_sessions()) {
      if (SessionKey{DiskId{attachment.disk_id()}, SessionId{session.id()}} == key)
        return SessionLocation{entry->second, &attachment, &session};
    }
  }
  return std::nullopt;
}

Task<bool> OriginTable::is_suspect(Candidate candidate) {
  const RecordedAttachment* attachment = find_attachment(candidate.record_id, candidate.attachment);
  if (attachment == nullptr) co_return false;
  if (attachment->has_lost_session()) co_return true;
  std::vector<Future<bool>> results;
  for (const RecordedSession& session : attachment->sessions()) {
    if (session.state() != RecordedSession::OPEN) continue;
    const auto tracker = trackers_.find({DiskId{attachment->disk_id()}, SessionId{session.id()}});
    if (tracker == trackers_.end()) co_return true;
    results.push_back(tracker->second->request_confirmation());
  }
  co_return !co_await exports::wait_for_confirmations(std::move(results),
                                                      router_.get_options().confirmation_timeout);
}

// True if the origin has attachments of export_name, and each reads the state of just that name.
bool OriginTable::has_only_readers_of_name(const ClientOrigin& origin,
                                           const std::string& export_name) const {
  bool has_reader = false;
  for (const auto& [id, record] : records_) {
    if (!is_record_of(record.value, origin, export_name)) continue;
    for (const RecordedAttachment& attachment : record.value.attachments()) {
      if (!is_read_only(attachment) || attachment.canonical_name() != export_name) return false;
      has_reader = true;
    }
  }
  return has_reader;
}

// Of two overlapping handshakes, the client may have abandoned the first, whose attachment the
// second would then revoke. So they run one at a time, unless they are those of readers.
Task<Result<std::unique_ptr<GatewayAttachment>>> OriginTable::open_session(
    ClientOrigin origin, std::string export_name, std::string gateway_address) {
  const std::pair handshake_key(origin.process_id, export_name);
  while (running_handshakes_.contains(handshake_key) &&
         !has_only_readers_of_name(origin, export_name)) {
    co_await has_handshake_ended_.wait();
  }
  const bool is_exclusive = running_handshakes_.insert(handshake_key).second;
  const absl::Cleanup end_handshake = [&] {
    if (!is_exclusive) return;
    running_handshakes_.erase(handshake_key);
    has_handshake_ended_.notify_all();
  };
  std::vector<Candidate> candidates = list_candidates(
      [&](const OriginRecord& record) { return is_record_of(record, origin, export_name); });
  // A server cannot tell the join of a further connection from that of a returning client.
  if (!candidates.empty() &&
      router_.get_runtime().get_wall_time() > router_.get_options().credential_expiry_time) {
    bool may_return = false;
    for (const Candidate& candidate : candidates) may_return |= co_await is_suspect(candidate);
    if (!may_return) co_return absl::PermissionDeniedError("the gateway's credential has expired");
  }
  Task<Result<nbd::OpenedExport>> opening =
      exports::AttachmentName::has_attachment(export_name)
          ? open_named_export(std::move(candidates), export_name)
          : open_export(std::move(candidates), export_name, std::move(gateway_address));
  VARVE_CO_ASSIGN_OR_RETURN(nbd::OpenedExport opened, co_await opening);
  const exports::ExportInfo info = opened.info;
  auto session = std::make_unique<GatewayAttachment>(router_, origin, info, std::move(opened));
  const uint64_t record_id = add_session(*session, {export_name});
  track_session(*session);
  VARVE_CO_RETURN_IF_ERROR(co_await save_record(record_id).wait_for_value());
  co_return session;
}

// A running client joins by its secret, which unlike the name is not bound to the credential that
// the gateway had when the disk was attached. The name's refusal has the better message.
Task<Result<nbd::OpenedExport>> OriginTable::open_named_export(std::vector<Candidate> candidates,
                                                               std::string export_name) {
  for (const Candidate& candidate : candidates) {
    Result<nbd::OpenedExport> opened =
        co_await router_.open_export(make_join_choice(candidate.attachment), false);
    if (!is_refusal(opened.status())) co_return opened;
  }
  co_return co_await router_.open_export(GatewayAttachment::make_choice(export_name), false);
}

// Only the owner knows whether an attachment is revoked, which it says by refusing a join. Several
// records can apply, so each suspect is tried, and the oldest valid one is kept.
Task<Result<nbd::OpenedExport>> OriginTable::open_export(std::vector<Candidate> candidates,
                                                         std::string export_name,
                                                         std::string gateway_address) {
  std::ranges::sort(candidates, {},
                    [](const Candidate& candidate) { return candidate.attachment.id(); });
  std::optional<nbd::OpenedExport> chosen;
  const absl::Cleanup discard_chosen = [&] {
    if (chosen) discard_export(*std::move(chosen));
  };
  for (const Candidate& candidate : candidates) {
    if (is_read_only(candidate.attachment)) continue;
    if (chosen && chosen->info.disk_id == DiskId{candidate.attachment.disk_id()}) continue;
    const bool may_return = co_await is_suspect(candidate);
    // A process's further connection must not fence the destination of its migration.
    if (!may_return && (chosen || candidate.origin.process_id == 0 || !has_client(candidate)))
      continue;
    Result<nbd::OpenedExport> opened =
        co_await router_.open_export(make_join_choice(candidate.attachment), false);
    if (!is_refusal(opened.status())) {
      VARVE_CO_RETURN_IF_ERROR(opened.status());
      if (chosen || !is_rule_enforced("gateway.returning_client_joins")) {
        discard_export(*std::move(opened));
      } else {
        chosen = *std::move(opened);
      }
    } else if (may_return && is_rule_enforced("gateway.revoked_origin_is_refused")) {
      co_return make_refusal(candidate.origin, export_name, gateway_address, opened.status());
    }
  }
  if (!chosen) {
    VARVE_CO_ASSIGN_OR_RETURN(
        chosen, co_await router_.open_export(GatewayAttachment::make_choice(export_name), false));
  }
  const RecordedAttachment attachment = make_attachment(chosen->info);
  for (const Candidate& candidate : candidates) {
    if (is_read_only(candidate.attachment) &&
        !is_same_attachment(candidate.attachment, attachment) &&
        is_rule_enforced("gateway.revoked_origin_is_refused") && co_await is_suspect(candidate)) {
      co_return make_refusal(candidate.origin, export_name, gateway_address,
                             absl::NotFoundError("the name now denotes another image or state"));
    }
  }
  co_return *std::exchange(chosen, std::nullopt);
}

// False if only the detachments of closed sessions remain.
bool OriginTable::has_client(const Candidate& candidate) {
  const RecordedAttachment* attachment = find_attachment(candidate.record_id, candidate.attachment);
  return attachment != nullptr && (attachment->has_lost_session() ||
                                   std::ranges::count(attachment->sessions(), RecordedSession::OPEN,
                                                      &RecordedSession::state) > 0);
}

void OriginTable::discard_export(nbd::OpenedExport opened) {
  nbd::ExportChoice resumption = GatewayAttachment::make_resumption_choice(opened.info);
  router_.detach(std::make_unique<OwnerConnection>(std::move(opened)), std::move(resumption),
                 [] {});
}

Task<Result<bool>> OriginTable::is_revoked(Candidate candidate) {
  Result<nbd::OpenedExport> opened = co_await router_.open_export(
      is_read_only(candidate.attachment) ? GatewayAttachment::make_choice(candidate.export_name)
                                         : make_join_choice(candidate.attachment),
      false);
  if (is_refusal(opened.status())) co_return true;
  VARVE_CO_RETURN_IF_ERROR(opened.status());
  const bool is_valid = is_same_attachment(candidate.attachment, make_attachment(opened->info));
  discard_export(*std::move(opened));
  co_return !is_valid;
}

Task<Result<std::vector<std::string>>> OriginTable::unblock_origins(std::string disk_name,
                                                                    std::string origin) {
  std::vector<std::string> origins;
  for (const Candidate& candidate : list_candidates([&](const OriginRecord& record) {
         return exports::get_base_name(record.export_names(0)) == disk_name &&
                !exports::AttachmentName::has_attachment(record.export_names(0)) &&
                (origin.empty() || origin == get_origin(record).format());
       })) {
    if (!co_await is_suspect(candidate)) continue;
    VARVE_CO_ASSIGN_OR_RETURN(const bool has_been_revoked, co_await is_revoked(candidate));
    RecordedAttachment* attachment = find_attachment(candidate.record_id, candidate.attachment);
    if (!has_been_revoked || attachment == nullptr) continue;
    attachment->clear_has_lost_session();
    const auto sessions = attachment->sessions();
    for (const RecordedSession& session : sessions) {
      const SessionKey key{DiskId{candidate.attachment.disk_id()}, SessionId{session.id()}};
      std::vector<Future<bool>> results;
      if (trackers_.contains(key)) results.push_back(trackers_.at(key)->request_confirmation());
      if (results.empty() || !co_await exports::wait_for_confirmations(
                                 std::move(results), router_.get_options().confirmation_timeout)) {
        remove_session(key);
      }
    }
    if (records_.contains(candidate.record_id))
      VARVE_CO_RETURN_IF_ERROR(co_await save_record(candidate.record_id).wait_for_value());
    origins.push_back(candidate.origin.format());
  }
  co_return origins;
}

uint64_t OriginTable::add_session(GatewayAttachment& session,
                                  std::vector<std::string> export_names) {
  const exports::ExportInfo& info = session.get_info();
  const ClientOrigin& origin = session.get_origin();
  const RecordedAttachment new_attachment = make_attachment(info);
  uint64_t record_id = 0;
  RecordedAttachment* attachment = nullptr;
  for (const auto& [id, record] : records_) {
    if (attachment != nullptr || !is_record_of(record.value, origin, export_names.front()))
      continue;
    attachment = find_attachment(id, new_attachment);
    if (attachment != nullptr || !record.value.matches_any_client()) record_id = id;
  }
  if (record_id == 0) {
    record_id = router_.get_runtime().get_random() | 1;
    OriginRecord& record = records_[record_id].value;
    record.set_id(record_id);
    record.set_process_id(origin.process_id);
    record.set_process_start_time(origin.start_time);
    record.mutable_export_names()->Add(export_names.begin(), export_names.end());
  }
  if (attachment == nullptr)
    attachment = &(*records_.at(record_id).value.add_attachments() = new_attachment);
  RecordedSession& entry = *attachment->add_sessions();
  entry.set_id(get_value(info.session_id));
  entry.set_attachment_id(get_value(info.attachment_id));
  entry.set_secret(info.resumption_secret);
  record_ids_[{info.disk_id, info.session_id}] = record_id;
  return record_id;
}

void OriginTable::track_session(GatewayAttachment& session) {
  const SessionKey key{session.get_info().disk_id, session.get_info().session_id};
  session.set_tracker(std::make_unique<exports::TrackedSession>([this, key](bool is_lost) {
    trackers_.erase(key);
    return end_session(key, is_lost);
  }));
  trackers_[key] = session.get_tracker();
  session.set_end_handler([this, key](bool is_suspended) {
    is_suspended ? suspend_session(key) : remove_session(key);
  });
}

// A named attachment is never chosen by its origin, so a loss need not be remembered.
Future<Status> OriginTable::end_session(SessionKey key, bool is_lost) {
  const auto location = find_session(key);
  if (!location) return exports::make_ready_future();
  const std::string& export_name = records_.at(location->record_id).value.export_names(0);
  if (is_lost && !exports::AttachmentName::has_attachment(export_name))
    location->attachment->set_has_lost_session(true);
  location->session->set_state(RecordedSession::ENDED);
  return save_record(location->record_id);
}

void OriginTable::suspend_session(SessionKey key) {
  const auto location = find_session(key);
  if (!location) return;
  // Neither an exit nor an unblocking would ever delete this session.
  const OriginRecord& record = records_.at(location->record_id).value;
  if (record.process_id() == 0 && !record.has_client_exited() &&
      exports::AttachmentName::has_attachment(record.export_names(0))) {
    return remove_session(key);
  }
  location->session->set_state(RecordedSession::SUSPENDED);
  const auto& sessions = location->attachment->sessions();
  if (std::ranges::count(sessions, RecordedSession::SUSPENDED, &RecordedSession::state) >
      max_suspended_session_count) {
    const auto oldest =
        std::ranges::find(sessions, RecordedSession::SUSPENDED, &RecordedSession::state);
    return remove_session({key.first, SessionId{oldest->id()}});
  }
  save_record(location->record_id);
}

void OriginTable::detach_session(SessionKey key) {
  const auto location = find_session(key);
  if (!location) return;
  location->session->set_state(RecordedSession::ENDED);
  router_.detach(nullptr, make_resumption_choice(*location->attachment, *location->session),
                 [this, key] { remove_session(key); });
}

void OriginTable::remove_session(SessionKey key) {
  const auto location = find_session(key);
  if (!location) return;
  erase_messages(*location->attachment->mutable_sessions(), [&](const RecordedSession& session) {
    return SessionId{session.id()} == key.second;
  });
  record_ids_.erase(key);
  save_record(location->record_id);
}

Future<Status> OriginTable::save_record(uint64_t record_id) {
  StoredRecord& record = records_.at(record_id);
  erase_messages(*record.value.mutable_attachments(), [](const RecordedAttachment& attachment) {
    return attachment.sessions().empty() && !attachment.has_lost_session();
  });
  const Future<Status> result = record.next_save ? *record.next_save : record.next_save.emplace();
  has_record_changed_.notify_all();
  if (!std::exchange(record.is_saving, true)) tasks_.spawn(run_saves(record_id));
  return result;
}

// A failed save leaves an earlier state, which lists more sessions as open, or lacks only those of
// handshakes that have failed.
Task<> OriginTable::run_saves(uint64_t record_id) {
  // The changes of one event share a save, and the caller's pointers stay valid.
  co_await router_.get_runtime().wait_for_end_of_iteration();
  StoredRecord& record = records_.at(record_id);
  while (const auto result = std::exchange(record.next_save, std::nullopt)) {
    const Semaphore::Permit slot = co_await save_slots_.acquire();
    const Status status = store_ ? co_await store_->save_record(record.value) : Status();
    if (!status.ok()) spdlog::error("cannot record the clients of an export: {}", status);
    result->set_value(status);
  }
  record.is_saving = false;
  if (record.value.attachments().empty()) records_.erase(record_id);
}

Task<> OriginTable::remove_exited_clients() {
  const auto awaits_exit = [](const RecordedAttachment& attachment) {
    return attachment.has_lost_session() ||
           std::ranges::count(attachment.sessions(), RecordedSession::SUSPENDED,
                              &RecordedSession::state) > 0;
  };
  while (true) {
    std::map<std::pair<int32_t, uint64_t>, bool> has_exited;
    for (const Candidate& candidate : list_candidates([&](const OriginRecord& record) {
           if (std::ranges::none_of(record.attachments(), awaits_exit)) return false;
           const auto [entry, is_new] =
               has_exited.try_emplace({record.process_id(), record.process_start_time()});
           if (is_new) entry->second = get_origin(record).has_exited();
           return record.has_client_exited() || entry->second;
         })) {
      RecordedAttachment* attachment = find_attachment(candidate.record_id, candidate.attachment);
      if (attachment == nullptr) continue;
      attachment->clear_has_lost_session();
      for (const RecordedSession& session : candidate.attachment.sessions()) {
        if (session.state() == RecordedSession::SUSPENDED)
          detach_session({DiskId{candidate.attachment.disk_id()}, SessionId{session.id()}});
      }
      save_record(candidate.record_id);
    }
    if (has_exited.empty()) co_await has_record_changed_.wait();
    co_await sleep_for(router_.get_options().exit_poll_interval);
  }
}

}  // namespace varve::gateway
