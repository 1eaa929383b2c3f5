#include "disk/state/attachment_table.h"

#include <algorithm>
#include <ranges>

#include "base/safety_rule.h"

namespace varve::disk {
namespace {

bool is_direct_writer(const OpenAttachment& attachment) {
  return !attachment.is_resumable && (attachment.has_written || attachment.may_be_fenced_writer);
}

}  // namespace

AttachmentTable::AttachmentTable(const DiskRecord& record, history::AttachmentState head_state,
                                 Condition& disk_changed)
    : epoch_(DiskEpoch{record.epoch()}),
      first_tracked_epoch_(DiskEpoch{record.first_tracked_epoch()}),
      state_(apply_disk_record(std::move(head_state), record)),
      disk_changed_(disk_changed) {
  for (const Detachment& detachment : record.detachments()) {
    detachments_[SessionId{detachment.session_id()}] = {detachment.last_request_number()};
  }
}

void AttachmentTable::begin_epoch(const DiskRecord& record) {
  epoch_ = DiskEpoch{record.epoch()};
  fence_below(get_recorded_fence(record));
}

SessionId AttachmentTable::allocate_id(bool has_secret) {
  if (has_secret) allocated_count_ = std::max(allocated_count_, secret_counter_base);
  ++allocated_count_;
  if (has_resumption_secret(get_newest_id()) != has_secret) ++allocated_count_;
  return get_newest_id();
}

void AttachmentTable::add(SessionId id, OpenAttachment& attachment) {
  // A resumed attachment may have written under an earlier owner.
  attachment.has_written = state_.last_request_numbers.contains(id);
  if (OpenAttachment* previous = std::exchange(open_[id], &attachment)) {
    attachment.has_written |= previous->has_written;
    close(*previous, absl::UnavailableError("another connection resumed this one"));
  }
}

void AttachmentTable::remove(SessionId id, const OpenAttachment& attachment, MonotonicTime now) {
  const auto slot = open_.find(id);
  if (slot != open_.end() && slot->second == &attachment) open_.erase(slot);
  reset_idle_duration(now);
}

void AttachmentTable::close_all(const Status& reason) {
  for (const auto& [id, attachment] : open_) close(*attachment, reason);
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
    detachments_.erase(detached);  // The attachment was resumed, and writes again.
  }
}

void AttachmentTable::detach(SessionId id) {
  const auto slot = open_.find(id);
  if (slot != open_.end() && !slot->second->is_resumable) {
    closed_direct_ids_.insert(get_value(id));
    if (closed_direct_ids_.size() > max_detachment_count)
      closed_direct_ids_.erase(closed_direct_ids_.begin());
    if (writer_detached_ != nullptr) writer_detached_->notify_all();
  }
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

bool AttachmentTable::has_detachments_missing_from(const DiskRecord& record) const {
  const auto is_closed = [this](uint64_t id) { return closed_direct_ids_.contains(id); };
  if (std::ranges::any_of(record.fenced_direct_writer_ids(), is_closed)) return true;
  return !std::ranges::includes(
      record.detachments(), std::views::keys(detachments_) | std::views::take(max_detachment_count),
      {}, [](const Detachment& detachment) { return SessionId{detachment.session_id()}; });
}

void AttachmentTable::copy_detachments_to(DiskRecord& record) const {
  auto& ids = *record.mutable_fenced_direct_writer_ids();
  ids.erase(std::remove_if(ids.begin(), ids.end(),
                           [this](uint64_t id) { return closed_direct_ids_.contains(id); }),
            ids.end());
  record.clear_detachments();
  for (const auto& [id, writer] : detachments_ | std::views::take(max_detachment_count)) {
    Detachment& detachment = *record.add_detachments();
    detachment.set_session_id(get_value(id));
    detachment.set_last_request_number(writer.last_request_number);
  }
}

void AttachmentTable::copy_direct_writers_to(DiskRecord& record,
                                             SequenceNumber last_sequence) const {
  // A client that has only read has cached the former state, and may write after it reconnects.
  std::vector<SessionId> ids;
  for (const auto& [id, attachment] : open_) {
    if (!attachment->is_resumable && !closed_direct_ids_.contains(get_value(id))) ids.push_back(id);
  }
  std::ranges::partition(ids, [this](SessionId id) { return is_direct_writer(*open_.at(id)); });
  record.clear_fenced_direct_writer_ids();
  record.clear_fenced_direct_writer_sequence();
  for (const SessionId id : ids | std::views::take(max_detachment_count)) {
    record.add_fenced_direct_writer_ids(get_value(id));
    record.set_fenced_direct_writer_sequence(get_value(last_sequence));
  }
}

bool AttachmentTable::has_lost_fenced_writer(const DiskRecord& record,
                                             SequenceNumber last_sequence) const {
  return SequenceNumber{record.fenced_direct_writer_sequence()} == last_sequence &&
         std::ranges::any_of(record.fenced_direct_writer_ids(), [this](uint64_t id) {
           return !open_.contains(SessionId{id}) && !closed_direct_ids_.contains(id);
         });
}

bool AttachmentTable::has_writer() const {
  if (has_tracked_writer(state_, first_tracked_epoch_) &&
      is_rule_enforced("disk.writer_outlasts_connection"))
    return true;
  return std::ranges::any_of(open_, [&](const auto& entry) {
    return entry.second->has_written && !is_fenced(entry.first);
  });
}

void AttachmentTable::close(OpenAttachment& attachment, const Status& reason) {
  attachment.close_reason.Update(reason);
  attachment.is_closed.notify_all();
  disk_changed_.notify_all();
}

}  // namespace varve::disk
