#include "disk/io/attachment_table.h"

#include <algorithm>

namespace varve::disk {

AttachmentTable::AttachmentTable(DiskEpoch epoch, history::AttachmentState state,
                                 Condition& disk_changed)
    : epoch_(epoch), state_(std::move(state)), disk_changed_(disk_changed) {}

AttachmentId AttachmentTable::allocate_id() {
  ++allocated_count_;
  return get_newest_id();
}

void AttachmentTable::add(AttachmentId id, OpenAttachment& attachment) {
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
  if (state_.last_request_numbers.contains(id)) expect_resumption(now);
}

void AttachmentTable::close_all(const Status& reason) {
  for (const auto& [id, attachment] : open_) close(*attachment, reason);
}

bool AttachmentTable::are_all_resumable() const {
  return std::ranges::all_of(open_, [](const auto& entry) { return entry.second->is_resumable; });
}

void AttachmentTable::record_entry(const log::EntryHeader& entry, bool is_disk_shared) {
  disk::record_entry(state_, entry, is_disk_shared);
}

bool AttachmentTable::has_writer() const {
  return std::ranges::any_of(open_, [&](const auto& entry) {
    return entry.second->has_written && !is_fenced(entry.first);
  });
}

bool AttachmentTable::may_writer_resume(MonotonicTime now) const {
  return now < resumption_deadline_ &&
         std::ranges::any_of(
             state_.last_request_numbers,
             [&](const auto& entry) { return !open_.contains(entry.first); });
}

void AttachmentTable::close(OpenAttachment& attachment, const Status& reason) {
  attachment.close_reason.Update(reason);
  attachment.is_closed.notify_all();
  disk_changed_.notify_all();
}

}  // namespace varve::disk
