#include "disk/ownership/owned_disk.h"

#include "base/safety_rule.h"
#include "disk/io/attachment_rules.h"

namespace varve::disk {

OwnedDisk::OwnedDisk(VersionedDisk initial_record,
                     std::unique_ptr<history::DiskHistory> initial_history)
    : record(std::move(initial_record)),
      history(std::move(initial_history)),
      unfolded(history->get_head().last_sequence),
      attachment_state(history->get_head().attachments),
      last_timestamp(history->get_head().last_timestamp),
      newest_writer(make_attachment_id(get_epoch(), 0)) {}

bool OwnedDisk::is_movable() const {
  return std::ranges::all_of(open_attachments,
                             [](const auto& entry) { return entry.second->is_resumable; });
}

void OwnedDisk::append_entry(UnfoldedEntry entry) {
  record_entry(attachment_state, entry.header, get_settings().is_shared());
  last_timestamp = entry.header.timestamp;
  unfolded.append(std::move(entry));
}

void OwnedDisk::apply_update(history::HistoryUpdate update) {
  history->apply_update(std::move(update));
  const history::DiskHead& head = history->get_head();
  unfolded.drop_folded(head.last_sequence);
  if (head.last_sequence >= recovered.get_last_sequence()) recovered = {};
  last_timestamp = std::max(last_timestamp, head.last_timestamp);
  fence_attachments_below(attachment_state, head.attachments.oldest_writable);
  changed.notify_all();
}

std::optional<history::MergePlan> OwnedDisk::plan_merge() const {
  return history->plan_merge([this](DiskId image_id) {
    return live_image_ids == nullptr || live_image_ids->contains(get_value(image_id));
  });
}

bool OwnedDisk::is_merge_lagging() const {
  return is_merge_started && !finished_merge &&
         history->get_block_map().get_stack().layers.size() >= 2 * history::max_layer_count;
}

AttachmentId OwnedDisk::allocate_attachment_id() {
  return make_attachment_id(get_epoch(), ++attachment_count);
}

void OwnedDisk::close_attachment(OpenAttachment& attachment, Status reason) {
  attachment.close_reason.Update(std::move(reason));
  attachment.is_closed.notify_all();
  changed.notify_all();
}

void OwnedDisk::close(const Status& reason) {
  change_state(DiskState::closed);
  for (const auto& [id, attachment] : open_attachments) close_attachment(*attachment, reason);
}

void OwnedDisk::close_for_release() {
  // The next owner may acknowledge a write as soon as the record is committed.
  if (!is_rule_enforced("disk.release_stops_serving_first")) return;
  close(
      make_error(StatusCode::kUnavailable, "disk '{}' has left this server", record.value.name()));
}

void OwnedDisk::change_state(DiskState next_state) {
  VARVE_CHECK(next_state == DiskState::closed || operation_mutex.get_used_count() > 0,
              "disk_id={} enters state={} without its operation_mutex", get_id(),
              get_value(next_state));
  if (!is_closed()) state_ = next_state;
  changed.notify_all();
}

}  // namespace varve::disk
