#pragma once

#include <algorithm>
#include <map>

#include "base/session_id.h"
#include "disk/catalog/disk_record.pb.h"

// Before cluster version 3 the log has no entry for a detachment, so the disk's record carries it
// until a head omits the writer. Detachments is the type of AttachmentTable::get_detachments.
namespace varve::disk {

// Bounds a disk's record. Further detachments become durable only through a new head.
inline constexpr size_t max_recorded_detachment_count = 256;
// With more detachments, a record is rewritten only periodically, and a fold drops them.
inline constexpr size_t max_eager_detachment_count = 16;

inline bool is_detachment_recorded(const DiskRecord& record, SessionId id) {
  return std::ranges::binary_search(record.detachments(), get_value(id), {},
                                    &Detachment::session_id);
}

// Replaces the detachments of record with those of detachments that it already has, since their
// gateways have been told that they are durable, and with as many others as fit if
// adds_detachments.
template <typename Detachments>
void update_recorded_detachments(DiskRecord& record, const Detachments& detachments,
                                 bool adds_detachments) {
  std::map<SessionId, uint64_t> request_numbers;
  for (const Detachment& detachment : record.detachments()) {
    const auto writer = detachments.find(SessionId{detachment.session_id()});
    if (writer != detachments.end())
      request_numbers[writer->first] = writer->second.last_request_number;
  }
  for (const auto& [id, writer] : detachments) {
    if (!adds_detachments || request_numbers.size() >= max_recorded_detachment_count) break;
    request_numbers[id] = writer.last_request_number;
  }
  record.clear_detachments();
  for (const auto& [id, request_number] : request_numbers) {
    Detachment& detachment = *record.add_detachments();
    detachment.set_session_id(get_value(id));
    detachment.set_last_request_number(request_number);
  }
}

}  // namespace varve::disk
