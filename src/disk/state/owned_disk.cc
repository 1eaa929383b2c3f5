#include "disk/state/owned_disk.h"

#include "base/safety_rule.h"

namespace varve::disk {

OwnedDisk::OwnedDisk(VersionedDisk initial_record,
                     std::unique_ptr<history::DiskHistory> initial_history)
    : record(std::move(initial_record)),
      history(std::move(initial_history)),
      unfolded(history->get_head().last_sequence),
      attachments(record.value, history->get_head().attachments, changed),
      last_timestamp_(history->get_head().last_timestamp) {}

void OwnedDisk::append_entry(UnfoldedEntry entry) {
  attachments.record_entry(entry.header, get_settings().is_shared());
  last_timestamp_ = entry.header.timestamp;
  unfolded.append(std::move(entry));
}

WallTime OwnedDisk::issue_timestamp(const meta::ClusterClock& clock, MonotonicTime now) {
  if (now >= next_clock_report_time_) {
    clock.report_stamped_disk(get_id(), last_timestamp_);
    next_clock_report_time_ = now + meta::stamped_disk_report_interval;
  }
  return std::max({clock.get_time(now).wall_time, last_timestamp_, min_timestamp_});
}

void OwnedDisk::apply_update(history::HistoryUpdate update) {
  history->apply_update(std::move(update));
  const history::DiskHead& head = history->get_head();
  unfolded.drop_folded(head.last_sequence);
  if (head.last_sequence >= recovered.get_last_sequence()) recovered = {};
  last_timestamp_ = std::max(last_timestamp_, head.last_timestamp);
  attachments.raise_fence(head.attachments.fence);
  attachments.drop_folded_detachments(head);
  changed.notify_all();
}

void OwnedDisk::end_head_change() {
  is_head_changing_ = false;
  changed.notify_all();
}

std::optional<history::MergePlan> OwnedDisk::plan_merge() const {
  return history->plan_merge([this](DiskId image_id) {
    return live_image_ids_ == nullptr || live_image_ids_->contains(get_value(image_id));
  });
}

bool OwnedDisk::is_merge_lagging() const {
  return merge.is_running() &&
         history->get_block_map().get_stack().layers.size() >= 2 * history::max_layer_count;
}

void OwnedDisk::close(const Status& reason) {
  change_state(DiskState::closed);
  attachments.close_all(reason);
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
