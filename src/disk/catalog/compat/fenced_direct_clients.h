#pragma once

#include "base/ids.h"

// At cluster version 2, a restore or replay listed the connections without a gateway that it had
// fenced, and no origin. A list that remains therefore blocks every such client, until the disk has
// a later entry or `disk unblock` clears it. Record is DiskRecord.
namespace varve::disk {

template <typename Record>
bool has_direct_client_fence(const Record& record, SequenceNumber last_sequence) {
  return !record.fenced_direct_writer_ids().empty() &&
         SequenceNumber{record.fenced_direct_writer_sequence()} == last_sequence;
}

// The entries after former_sequence are an administrator's, and no writer's.
template <typename Record>
void extend_direct_client_fence(Record& record, SequenceNumber former_sequence,
                                SequenceNumber last_sequence) {
  if (has_direct_client_fence(record, former_sequence))
    record.set_fenced_direct_writer_sequence(get_value(last_sequence));
}

}  // namespace varve::disk
