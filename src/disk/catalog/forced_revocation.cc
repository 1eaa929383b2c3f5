#include "disk/catalog/forced_revocation.h"

#include "base/message.h"
#include "base/safety_rule.h"
#include "disk/catalog/catalog.h"
#include "disk/catalog/intents.h"

namespace varve::disk {
namespace {

// Exceeds the epochs that the lost changes can have begun, in which attachments got their ids.
constexpr uint32_t skipped_epoch_count = 1 << 16;

void mark_record(DiskRecord& record, meta::ClusterVersion version) {
  if (record.is_image() || !is_rule_enforced("disk.forced_recovery_fences_attachments")) return;
  record.set_loss_epoch(std::max(record.epoch(), record.loss_epoch()) + skipped_epoch_count);
  if (version >= meta::ClusterVersion::v4 && is_rule_enforced("disk.forced_recovery_seals_disks"))
    record.set_may_lack_writes(true);
}

}  // namespace

Result<std::string> revoke_recovered_attachments(const std::string& key, const std::string& value,
                                                 meta::ClusterVersion version) {
  if (key.starts_with(disk_key_prefix)) {
    VARVE_ASSIGN_OR_RETURN(DiskRecord record, parse_message<DiskRecord>(to_bytes(value)));
    mark_record(record, version);
    return record.SerializeAsString();
  }
  if (!key.starts_with(intent_key_prefix)) return value;
  VARVE_ASSIGN_OR_RETURN(Intent intent, parse_message<Intent>(to_bytes(value)));
  // The lost changes can include the creation of this disk, and writes to it.
  if (intent.is_creation()) mark_record(*intent.mutable_disk(), version);
  return intent.SerializeAsString();
}

Status check_sealing_is_not_due(const DiskRecord& record) {
  if (!is_sealing_due(record)) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "a forced recovery of etcd may have lost the latest writes of '{}'; run `varve "
                    "cluster accept-loss`",
                    record.name());
}

}  // namespace varve::disk
