#include "disk/catalog/forced_revocation.h"

#include "base/message.h"
#include "base/safety_rule.h"
#include "disk/catalog/catalog.h"

namespace varve::disk {
namespace {

// Exceeds the epochs that the lost changes can have begun, in which attachments got their ids.
constexpr uint32_t skipped_epoch_count = 1 << 16;

}  // namespace

Result<std::string> revoke_recovered_attachments(const std::string& key, const std::string& value) {
  if (!key.starts_with(disk_key_prefix) ||
      !is_rule_enforced("disk.forced_recovery_fences_attachments")) {
    return value;
  }
  VARVE_ASSIGN_OR_RETURN(DiskRecord record, parse_message<DiskRecord>(to_bytes(value)));
  if (record.is_image()) return value;
  record.set_loss_epoch(std::max(record.epoch(), record.loss_epoch()) + skipped_epoch_count);
  return record.SerializeAsString();
}

}  // namespace varve::disk
