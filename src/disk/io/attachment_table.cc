#include "disk/io/attachment_table.h"

#include <algorithm>
#include <ranges>

#include "base/safety_rule.h"

namespace varve::disk {

AttachmentTable::AttachmentTable(const DiskRecord& record, history::AttachmentState head_state,
                                 Condition& disk_changed)
    : epoch_(DiskEpoch{record.epoch()}),
      first_tracked_epoch_(DiskEpoch{record.first_tracked_epoch()}),
      state_(apply_disk_record(std::move(head_state), record)),
      disk_changed_(disk_changed) {
  for (const Detachment& detachment : record.detachments()) {
    detachments_[AttachmentId{detachment.attachment_id()}] = {detachment.last_request_number()};
  }
}

AttachmentId AttachmentTable::allocate_id() {
  ++allocated_count_;
  return get_newest_id();
}

void AttachmentTable::add(AttachmentId id, OpenAttachment& attachment) {
  detachments_.erase(id);
  // A resumed attachment may have written under an earlier owner.
  attachment.has_written = state_.last_request_numbers.contains(id);
  if (OpenAttachment* previous = std::exchange(open_[id], &attachment)) {
    attachment.has_written |= previous->has_written;
    close(*previous, absl::UnavailableError("another connection resumed this one"));
  }
}

void AttachmentTable::remove(AttachmentId id, const OpenAttachment& attachment, MonotonicTime now) {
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
  if (std::exchange(last_writer_, entry.attachment_id) != entry.attachment_id)
    previous_writer_sequence_ = last_writer_sequence_;
  last_writer_sequence_ = entry.sequence;
  // Only a recovered entry can belong to a detached writer.
  const auto detached = detachments_.find(entry.attachment_id);
  if (detached != detachments_.end() &&
      detached->second.last_request_number == entry.request_number)
    detach(entry.attachment_id);
}

void AttachmentTable::detach(AttachmentId id) {
  const auto writer = state_.last_request_numbers.extract(id);
  if (writer.empty() || !is_rule_enforced("disk.record_detachments")) return;
  detachments_[id] = {writer.mapped(), last_writer_sequence_};
  if (writer_detached_ != nullptr) writer_detached_->notify_all();
  if (detachments_.size() > max_detachment_count) detachments_.erase(detachments_.begin());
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
  return !std::ranges::includes(
      record.detachments(), std::views::keys(detachments_), {},
      [](const Detachment& detachment) { return AttachmentId{detachment.attachment_id()}; });
}

void AttachmentTable::copy_detachments_to(DiskRecord& record) const {
  record.clear_detachments();
  for (const auto& [id, writer] : detachments_) {
    Detachment& detachment = *record.add_detachments();
    detachment.set_attachment_id(get_value(id));
    detachment.set_last_request_number(writer.last_request_number);
  }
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
