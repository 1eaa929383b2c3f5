#pragma once

#include <string>

#include "base/result.h"
#include "disk/catalog/disk_record.pb.h"
#include "meta/cluster/cluster_version.h"

namespace varve::disk {

// A meta::AttachmentRevoker. If key is that of a disk, or of an intent that creates one, the result
// makes the disk's next acquisition treat it as after an accepted loss: its attachments are fenced,
// and its log may end early. From cluster version 4 on, it also sets may_lack_writes.
Result<std::string> revoke_recovered_attachments(const std::string& key, const std::string& value,
                                                 meta::ClusterVersion version);

// True if the disk's next entry could take the sequence number of a lost one.
inline bool is_sealing_due(const DiskRecord& record) {
  return record.may_lack_writes() && !record.is_deleted();
}
// Returns kFailedPrecondition if is_sealing_due.
Status check_sealing_is_not_due(const DiskRecord& record);

}  // namespace varve::disk
