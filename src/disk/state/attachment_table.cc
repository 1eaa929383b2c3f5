#include "disk/state/attachment_table.h"

#include <algorithm>

#include "base/safety_rule.h"

namespace varve::disk {

AttachmentTable::AttachmentTable(const DiskRecord& record, history::AttachmentState head_state,
                                 Condition& disk_changed)
    : epoch_(DiskEpoch{record.epoch()}),
      first_tracked_epoch_(DiskEpoch{record.first_tracked_epoch()}),
      last_joined_rank_(head_state.fence),
      state_(apply_disk_record(std::move(head_state), record)),
      disk_changed_(disk_changed),
      last_refusal_(record.last_refusal()) {
  apply_record(record);
  for (const Detachment& detachment : record.detachments()) {
    add_recovered_detachment(SessionId{detachment.session_id()}, detachment.last_request_number());
  }
}

void AttachmentTable::apply_record(const DiskRecord& record) {
  if (std::exchange(epoch_, DiskEpoch{record.epoch()}) != DiskEpoch{record.epoch()})
    allocated_count_ = 0;
  raise_fence(make_first_rank(get_oldest_valid_id(record)));
  // A restore gives its successors the first ids of the epoch that it begins.
  for (const NamedAttachment& named : record.named_attachments()) {
    while (get_value(get_newest_id()) < named.id()) allocate_id();
  }
}

history::AttachmentState AttachmentTable::prepare_revocation() {
  history::AttachmentState state = state_;
  disk::raise_fence(state, make_first_rank(allocate_id()));
  return state;
}

void AttachmentTable::add(SessionId id, OpenSession& session) {
  resumption_deadline_ = MonotonicTime::min();
  // A resumed session may have written under an earlier owner.
  session.has_written = state_.last_request_numbers.contains(id);
  if (OpenSession* previous = std::exchange(open_[id], &session)) {
    session.has_written |= previous->has_written;
    close(*previous, absl::UnavailableError("another connection resumed this one"));
  }
}

void AttachmentTable::remove(SessionId id, const OpenSession& session, MonotonicTime now) {
  const auto slot = open_.find(id);
  if (slot != open_.end() && slot->second == &session) open_.erase(slot);
  reset_idle_duration(now);
}

void AttachmentTable::end_sessions(AttachmentId id, const Status& reason) {
  for (const auto& [session_id, session] : open_) {
    if (session->attachment_id == id) close(*session, reason);
  }
  for (const SessionId writer_id : list_writers_in(id)) detach(writer_id);
}

void AttachmentTable::close_all(const Status& reason) {
  for (const auto& [id, session] : open_) close(*session, reason);
}

bool AttachmentTable::are_all_resumable() const {
  return std::ranges::all_of(open_, [](const auto& entry) { return entry.second->is_resumable; });
}

void AttachmentTable::record_entry(const log::EntryHeader& entry, bool is_disk_shared) {
  log::EntryHeader header = entry;
  if (entry.joined_attachment_id != AttachmentId{}) {
    last_joined_rank_ = {entry.joined_attachment_id, entry.session_id};
  } else if (entry.session_id == last_joined_rank_.session_id) {
    header.joined_attachment_id = last_joined_rank_.attachment_id;
  }
  disk::record_entry(state_, header, is_disk_shared);
  if (std::exchange(last_writer_, entry.session_id) != entry.session_id)
    previous_writer_sequence_ = last_writer_sequence_;
  last_writer_sequence_ = entry.sequence;
  const auto detached = detachments_.find(entry.session_id);
  if (detached == detachments_.end()) return;
  if (entry.request_number == detached->second.last_request_number) {  // The entry is recovered.
    detach(entry.session_id);
  } else if (entry.request_number > detached->second.last_request_number) {
    detachments_.erase(detached);  // The session was resumed, and writes again.
  }
}

void AttachmentTable::detach(SessionId id) {
  const auto writer = state_.last_request_numbers.extract(id);
  forget_writer(state_, id);
  if (writer.empty() || !is_rule_enforced("disk.record_detachments")) return;
  detachments_[id] = {writer.mapped(), last_writer_sequence_};
  if (handle_detachment_) handle_detachment_(id);
}

void AttachmentTable::add_recovered_detachment(SessionId id, uint64_t last_request_number) {
  // The session was resumed, and has written again.
  if (get_last_request_number(state_, id) > last_request_number) return;
  uint64_t& number = detachments_[id].last_request_number;
  number = std::max(number, last_request_number);
  record_detachment(state_, id, number);
}

void AttachmentTable::apply_detachment(history::AttachmentState& head_state, SessionId id) const {
  if (const auto writer = detachments_.find(id); writer != detachments_.end())
    record_detachment(head_state, id, writer->second.last_request_number);
}

void AttachmentTable::detach_unnumbered_writers() {
  for (const auto& [id, last_request_number] : std::map(state_.last_request_numbers)) {
    if (last_request_number == 0) detach(id);
  }
}

void AttachmentTable::drop_folded_detachments(const history::DiskHead& head) {
  std::erase_if(detachments_, [&](const auto& entry) {
    const auto& [id, writer] = entry;
    const auto& numbers = head.attachments.last_request_numbers;
    return writer.last_sequence <= head.last_sequence &&
           (!numbers.contains(id) || numbers.at(id) != writer.last_request_number);
  });
}

bool AttachmentTable::has_writer() const {
  if (has_tracked_writer(state_, first_tracked_epoch_) &&
      is_rule_enforced("disk.writer_outlasts_connection"))
    return true;
  return std::ranges::any_of(open_, [&](const auto& entry) {
    return entry.second->has_written && !is_fenced({entry.second->attachment_id, entry.first});
  });
}

std::vector<SessionId> AttachmentTable::list_writers_in(AttachmentId id) const {
  std::vector<SessionId> writer_ids;
  for (const auto& [writer_id, last_request_number] : state_.last_request_numbers) {
    // Before cluster version 4, no entry of a shared disk named its writer's attachment.
    const auto open = open_.find(writer_id);
    const AttachmentId attachment_id =
        open != open_.end() ? open->second->attachment_id : get_attachment_id(state_, writer_id);
    if (attachment_id == id) writer_ids.push_back(writer_id);
  }
  return writer_ids;
}

void AttachmentTable::close(OpenSession& session, const Status& reason) {
  session.close_reason.Update(reason);
  session.is_closed.notify_all();
  disk_changed_.notify_all();
}

}  // namespace varve::disk
