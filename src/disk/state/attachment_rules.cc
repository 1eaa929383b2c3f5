#include "disk/state/attachment_rules.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/safety_rule.h"

namespace varve::disk {

const NamedAttachment* find_named_attachment(const DiskRecord& record, AttachmentId id) {
  const auto named =
      std::ranges::find(record.named_attachments(), get_value(id), &NamedAttachment::id);
  return named == record.named_attachments().end() ? nullptr : &*named;
}

Status make_missing_attachment_error(const DiskRecord& record) {
  return make_error(StatusCode::kNotFound,
                    "'{0}' has no such attachment: it was detached, or a restore, replay or "
                    "undeletion has replaced it; "
                    "`varve disk info {0}` lists the current ones",
                    record.name());
}

Result<NamedAttachment> extract_named_attachment(DiskRecord& record, AttachmentId id) {
  auto& attachments = *record.mutable_named_attachments();
  const auto entry = std::ranges::find(attachments, get_value(id), &NamedAttachment::id);
  if (entry == attachments.end()) return make_missing_attachment_error(record);
  NamedAttachment named = *entry;
  attachments.erase(entry);
  for (NamedAttachment& other : attachments) {
    if (other.host() != named.host() || !named.has_made_grant()) continue;
    other.set_has_made_grant(true);
    named.clear_has_made_grant();
  }
  return named;
}

uint64_t derive_resumption_secret(const DiskRecord& record, SessionRank rank) {
  if (!rank.is_joined() && !has_resumption_secret(rank.session_id)) return 0;
  const bool is_named = find_named_attachment(record, rank.attachment_id) != nullptr;
  const std::array<uint64_t, 4> words{record.id(), get_value(rank.session_id),
                                      get_value(rank.attachment_id), is_named ? 1U : 0U};
  const ByteSpan bytes = std::as_bytes(std::span(words).first(rank.is_joined() ? 4 : 2));
  return std::max<uint64_t>(compute_keyed_checksum(ChecksumKey{record.attachment_key()}, bytes), 1);
}

Status check_resumption_secret(const DiskRecord& record, SessionRank rank, uint64_t secret) {
  const uint64_t expected_secret = derive_resumption_secret(record, rank);
  if (secret == expected_secret || expected_secret == 0 ||
      !is_rule_enforced("disk.resumption_needs_secret")) {
    return {};
  }
  return make_error(StatusCode::kPermissionDenied,
                    "attachment_id={:#x} of '{}' belongs to another client, or has been detached",
                    rank.attachment_id, record.name());
}

history::AttachmentState apply_disk_record(history::AttachmentState state,
                                           const DiskRecord& record) {
  raise_fence(state, make_first_rank(get_oldest_valid_id(record)));
  for (const Detachment& detachment : record.detachments()) {
    record_detachment(state, SessionId{detachment.session_id()}, detachment.last_request_number());
  }
  return state;
}

bool has_tracked_writer(const history::AttachmentState& state, DiskEpoch first_tracked_epoch) {
  return first_tracked_epoch != DiskEpoch{} && !state.last_request_numbers.empty() &&
         get_value(state.last_request_numbers.rbegin()->first) >> 32 >=
             get_value(first_tracked_epoch);
}

Status make_attached_writer_error(const DiskRecord& record) {
  return make_error(StatusCode::kFailedPrecondition,
                    "'{}' is attached to a client that has written to it and has not disconnected "
                    "since; stop that client, or use --force to fence it",
                    record.name());
}

bool is_session_fenced(const history::AttachmentState& state, SessionRank rank) {
  if (!is_rule_enforced("disk.fence_orders_sessions"))
    return is_attachment_revoked(state, rank.attachment_id);
  return rank < state.fence;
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

void raise_fence(history::AttachmentState& state, SessionRank fence) {
  if (fence <= state.fence) return;
  const auto is_fenced = [&](const auto& writer) {
    const bool is_former_fence = writer.first == state.fence.session_id;
    return is_former_fence || writer.first < fence.session_id;
  };
  std::erase_if(state.last_request_numbers, is_fenced);
  std::erase_if(state.joined_attachment_ids, is_fenced);
  state.fence = fence;
}

AttachmentId get_joined_attachment_id(const history::AttachmentState& state, SessionRank rank,
                                      bool is_disk_shared, meta::ClusterVersion cluster_version) {
  const bool is_recorded = is_disk_shared
                               ? cluster_version >= meta::ClusterVersion::v4 &&
                                     is_rule_enforced("disk.shared_writer_records_attachment")
                               : is_rule_enforced("disk.fence_orders_attachments");
  return is_recorded && get_attachment_id(state, rank.session_id) != rank.attachment_id
             ? rank.attachment_id
             : AttachmentId{};
}

AttachmentId get_attachment_id(const history::AttachmentState& state, SessionId id) {
  if (id == state.fence.session_id) return state.fence.attachment_id;
  const auto joined = state.joined_attachment_ids.find(id);
  return joined != state.joined_attachment_ids.end() ? joined->second : AttachmentId{get_value(id)};
}

void forget_writer(history::AttachmentState& state, SessionId id) {
  state.last_request_numbers.erase(id);
  state.joined_attachment_ids.erase(id);
}

void record_entry(history::AttachmentState& state, const log::EntryHeader& entry,
                  bool is_disk_shared) {
  SessionRank rank = make_first_rank(entry.session_id);
  if (entry.joined_attachment_id != AttachmentId{}) rank.attachment_id = entry.joined_attachment_id;
  if (entry.session_id == state.fence.session_id) rank = state.fence;
  // Otherwise a request that was stuck in an older connection could overwrite this entry.
  if (!is_disk_shared && is_rule_enforced("disk.write_fences_older_attachments"))
    raise_fence(state, rank);
  // The record's fence can precede recovered entries.
  if (rank < state.fence) return;
  auto& numbers = state.last_request_numbers;
  uint64_t& last_number = numbers[entry.session_id];
  last_number = std::max(last_number, entry.request_number);
  if (is_disk_shared && entry.joined_attachment_id != AttachmentId{})
    state.joined_attachment_ids[entry.session_id] = entry.joined_attachment_id;
  if (numbers.size() <= max_numbered_attachment_count) return;
  const auto unnumbered =
      std::ranges::find_if(numbers, [](const auto& writer) { return writer.second == 0; });
  if (unnumbered != numbers.end()) {
    forget_writer(state, unnumbered->first);
  } else {
    raise_fence(state, make_first_rank(get_next(numbers.begin()->first)));
  }
}

void record_detachment(history::AttachmentState& state, SessionId id,
                       uint64_t last_request_number) {
  if (get_last_request_number(state, id) == last_request_number) forget_writer(state, id);
}

}  // namespace varve::disk
