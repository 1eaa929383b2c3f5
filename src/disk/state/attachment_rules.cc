#include "disk/state/attachment_rules.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/safety_rule.h"

namespace varve::disk {

SessionId make_session_id(DiskEpoch epoch, uint32_t counter) {
  return SessionId{uint64_t{get_value(epoch)} << 32 | counter};
}

bool has_resumption_secret(SessionId id) {
  const auto counter = static_cast<uint32_t>(get_value(id));
  return counter > secret_counter_base && counter % 2 == 1;
}

uint64_t derive_resumption_secret(const DiskRecord& record, SessionId id) {
  if (!has_resumption_secret(id)) return 0;
  const std::array<uint64_t, 2> ids{record.id(), get_value(id)};
  return std::max<uint64_t>(
      compute_keyed_checksum(ChecksumKey{record.attachment_key()}, get_object_bytes(ids)), 1);
}

Status check_resumption_secret(const DiskRecord& record, SessionId id,
                               std::optional<uint64_t> secret) {
  if (!has_resumption_secret(id) || secret == derive_resumption_secret(record, id) ||
      !is_rule_enforced("disk.resumption_needs_secret")) {
    return {};
  }
  if (secret) {
    return make_error(StatusCode::kPermissionDenied,
                      "session_id={:#x} of '{}' belongs to another client", id, record.name());
  }
  return make_error(StatusCode::kUnavailable,
                    "session_id={:#x} of '{}' is resumed only with its secret, which a gateway "
                    "or relay of an older release does not send",
                    id, record.name());
}

SessionId get_recorded_fence(const DiskRecord& record) {
  const uint32_t first_writable_epoch =
      is_rule_enforced("disk.deletion_fences_attachments") ? record.first_writable_epoch() : 0;
  return make_session_id(DiskEpoch{std::max(record.loss_epoch(), first_writable_epoch)}, 0);
}

history::AttachmentState apply_disk_record(history::AttachmentState state,
                                           const DiskRecord& record) {
  fence_attachments_below(state, get_recorded_fence(record));
  for (const Detachment& detachment : record.detachments()) {
    const SessionId id{detachment.session_id()};
    if (get_last_request_number(state, id) == detachment.last_request_number())
      state.last_request_numbers.erase(id);
  }
  return state;
}

bool has_tracked_writer(const history::AttachmentState& state, DiskEpoch first_tracked_epoch) {
  return first_tracked_epoch != DiskEpoch{} && !state.last_request_numbers.empty() &&
         state.last_request_numbers.rbegin()->first >= make_session_id(first_tracked_epoch, 0);
}

Status make_attached_writer_error(const DiskRecord& record) {
  return make_error(StatusCode::kFailedPrecondition,
                    "'{}' is attached to a client that has written to it and has not disconnected "
                    "since; stop that client, or use --force to fence it",
                    record.name());
}

bool is_attachment_fenced(const history::AttachmentState& state, SessionId id) {
  return id < state.oldest_writable;
}

bool has_detached(const history::AttachmentState& state, SessionId id) {
  return !is_attachment_fenced(state, id) && !state.last_request_numbers.contains(id);
}

uint64_t get_last_request_number(const history::AttachmentState& state, SessionId id) {
  const auto last_applied = state.last_request_numbers.find(id);
  return last_applied == state.last_request_numbers.end() ? 0 : last_applied->second;
}

bool is_request_applied(const history::AttachmentState& state, SessionId id,
                        uint64_t request_number) {
  if (request_number == 0 || !is_rule_enforced("disk.skip_applied_requests")) return false;
  return request_number <= get_last_request_number(state, id);
}

void fence_attachments_below(history::AttachmentState& state, SessionId id) {
  if (id <= state.oldest_writable) return;
  state.oldest_writable = id;
  state.last_request_numbers.erase(state.last_request_numbers.begin(),
                                   state.last_request_numbers.lower_bound(id));
}

void record_entry(history::AttachmentState& state, const log::EntryHeader& entry,
                  bool is_disk_shared) {
  // Otherwise a request that was stuck in an older connection could overwrite this entry.
  if (!is_disk_shared && is_rule_enforced("disk.write_fences_older_attachments")) {
    fence_attachments_below(state, entry.session_id);
  }
  // The record's fence can precede recovered entries.
  if (is_attachment_fenced(state, entry.session_id)) return;
  auto& numbers = state.last_request_numbers;
  uint64_t& last_number = numbers[entry.session_id];
  last_number = std::max(last_number, entry.request_number);
  if (numbers.size() <= max_numbered_attachment_count) return;
  const auto unnumbered =
      std::ranges::find_if(numbers, [](const auto& writer) { return writer.second == 0; });
  if (unnumbered != numbers.end()) {
    numbers.erase(unnumbered);
  } else {
    fence_attachments_below(state, get_next(numbers.begin()->first));
  }
}

}  // namespace varve::disk
