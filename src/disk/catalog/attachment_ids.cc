#include "disk/catalog/attachment_ids.h"

#include "base/safety_rule.h"

namespace varve::disk {
namespace {

constexpr uint32_t first_counter = (uint32_t{1} << 31) + 1;

}  // namespace

SessionId make_session_id(DiskEpoch epoch, uint32_t index) {
  return SessionId{uint64_t{get_value(epoch)} << 32 | (first_counter + 2 * index)};
}

bool has_resumption_secret(SessionId id) {
  const auto counter = static_cast<uint32_t>(get_value(id));
  return counter >= first_counter && counter % 2 == 1;
}

AttachmentId get_oldest_valid_id(const DiskRecord& record) {
  const uint32_t first_writable_epoch =
      is_rule_enforced("disk.deletion_fences_attachments") ? record.first_writable_epoch() : 0;
  const uint64_t epoch = std::max(record.loss_epoch(), first_writable_epoch);
  return AttachmentId{std::max(epoch << 32, record.oldest_valid_attachment_id())};
}

void replace_named_attachments(DiskRecord& record, AttachmentId oldest_valid_id,
                               const std::function<SessionId()>& allocate_id) {
  for (NamedAttachment& named : *record.mutable_named_attachments()) {
    if (AttachmentId{named.id()} >= oldest_valid_id) named.set_id(get_value(allocate_id()));
  }
}

void replace_named_attachments(DiskRecord& record, AttachmentId oldest_valid_id, DiskEpoch epoch) {
  uint32_t index = 0;
  replace_named_attachments(record, oldest_valid_id,
                            [&] { return make_session_id(epoch, index++); });
}

}  // namespace varve::disk
