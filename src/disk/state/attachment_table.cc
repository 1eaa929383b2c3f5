#include "disk/state/attachment_table.h"

#include <algorithm>

#include "base/safety_rule.h"

namespace varve::disk {

AttachmentTable::AttachmentTable(const DiskRecord& record, history::AttachmentState head_state,
                                 Condition& disk_changed)
    : epoch_(DiskEpoch{record.epoch()}),
      first_tracked_epoch_(DiskEpoch{record.first_tracked_epoch()}),
      state_(apply_disk_record(std::move(head_state), record)),
      disk_changed_(disk_changed),
      last_refusal_(record.last_refusal()) {
  apply_record(record);
  for (const Detachment& detachment : record.detachments()) {
    detachments_[SessionId{detachment.session_id()}] = {detachment.last_request_number()};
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
    if (session->attachment_id != id) continue;
    close(*session, reason);
    detach(session_id);
  }
  if (state_.fence.attachment_id == id) detach(state_.fence.session_id);
}

void AttachmentTable::close_all(const Status& reason) {
  for (const auto& [id, session] : open_) close(*session, reason);
}

bool AttachmentTable::are_all_resumable() const {
  return std::ranges::all_of(open_, [](const auto& entry) { return entry.second->is_resumable; });
}

void AttachmentTable::record_entry(const log::EntryHeader& entry, bool is_disk_shared) {
  disk::record_entry(state_, entry, is_disk_shared);
  if (std::exchange(last_writer_, entry.session_id) != entry.session_id)
    previous_writer_sequence_ = last_writer_sequence_;
  last_writer_sequence_ = entry.sequence;
  // Only a recovered entry can belong to a detached writer.
  const auto detached = detachments_.find(entry.session_id);
  if (detached == detachments_.end()) return;
  if (entry.request_number == detached->second.last_request_number) {
    detach(entry.session_id);
  } else if (entry.request_number > detached->second.last_request_number) {
    detachments_.erase(detached);  // The session was resumed, and writes again.
  }
}

void AttachmentTable::detach(SessionId id) {
  const auto writer = state_.last_request_numbers.extract(id);
  if (writer.empty() || !is_rule_enforced("disk.record_detachments")) return;
  detachments_[id] = {writer.mapped(), last_writer_sequence_};
  if (writer_detached_ != nullptr) writer_detached_->notify_all();
}

void AttachmentTable::detach_unnumbered_writers() {
  for (const auto& [id, last_request_number] : std::map(state_.last_request_numbers)) {
    if (last_request_number == 0) detach(id);
  }
}

void AttachmentTable::drop_folded_detachments(const history::DiskHead& head) {
  std::erase_if(detachments_, [&](const auto& entry) {
    return entry.second.last_sequence <= head.last_sequence &&
           !head.attachments.last_request_numbers.contains(entry.first);
  });
}

std::set<SessionId> AttachmentTable::select_detachments(const DiskRecord& record) const {
  std::set<SessionId> ids;
  for (const Detachment& detachment : record.detachments()) {
    const SessionId id{detachment.session_id()};
    if (detachments_.contains(id)) ids.insert(id);
  }
  for (const auto& [id, writer] : detachments_) {
    if (ids.size() >= max_detachment_count) break;
    ids.insert(id);
  }
  return ids;
}

bool AttachmentTable::is_detachment_missing_from(const DiskRecord& record, SessionId id) const {
  return detachments_.contains(id) &&
         !std::ranges::binary_search(record.detachments(), get_value(id), {},
                                     &Detachment::session_id);
}

bool AttachmentTable::has_detachments_missing_from(const DiskRecord& record) const {
  return std::ranges::any_of(select_detachments(record),
                             [&](SessionId id) { return is_detachment_missing_from(record, id); });
}

void AttachmentTable::copy_detachments_to(DiskRecord& record) const {
  if (last_refusal_.time_ns() != 0) *record.mutable_last_refusal() = last_refusal_;
  const std::set<SessionId> ids = select_detachments(record);
  record.clear_detachments();
  for (const SessionId id : ids) {
    Detachment& detachment = *record.add_detachments();
    detachment.set_session_id(get_value(id));
    detachment.set_last_request_number(detachments_.at(id).last_request_number);
  }
}

bool AttachmentTable::has_writer() const {
  if (has_tracked_writer(state_, first_tracked_epoch_) &&
      is_rule_enforced("disk.writer_outlasts_connection"))
    return true;
  return std::ranges::any_of(open_, [&](const auto& entry) {
    return entry.second->has_written && !is_fenced({entry.second->attachment_id, entry.first});
  });
}

bool AttachmentTable::has_writer_in(AttachmentId id) const {
  if (state_.fence.attachment_id == id &&
      state_.last_request_numbers.contains(state_.fence.session_id))
    return true;
  return std::ranges::any_of(open_, [&](const auto& entry) {
    return entry.second->attachment_id == id && state_.last_request_numbers.contains(entry.first);
  });
}

void AttachmentTable::close(OpenSession& session, const Status& reason) {
  session.close_reason.Update(reason);
  session.is_closed.notify_all();
  disk_changed_.notify_all();
}

}  // namespace varve::disk
