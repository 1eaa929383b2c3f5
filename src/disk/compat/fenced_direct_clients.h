#pragma once

#include "base/ids.h"
#include "disk/catalog/disk_record.pb.h"

// At cluster version 2, a restore or replay listed the connections without a gateway that it had
// fenced, and no origin. A list that remains therefore blocks every such client, until the disk has
// a later entry or `disk unblock` clears it.
namespace varve::disk {

inline bool has_direct_client_fence(const DiskRecord& record, SequenceNumber last_sequence) {
  return !record.fenced_direct_writer_ids().empty() &&
         SequenceNumber{record.fenced_direct_writer_sequence()} == last_sequence;
}

// The entries after former_sequence are an administrator's, and no writer's.
inline void extend_direct_client_fence(DiskRecord& record, SequenceNumber former_sequence,
                                       SequenceNumber last_sequence) {
  if (has_direct_client_fence(record, former_sequence))
    record.set_fenced_direct_writer_sequence(get_value(last_sequence));
}

}  // namespace varve::disk
