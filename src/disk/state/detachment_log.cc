#include "disk/state/detachment_log.h"

#include "disk/compat/recorded_detachments.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

// A full log takes no batch until the fold has freed it.
constexpr Duration relog_timeout = 1s;

Task<Status> wait_for_batch(log::StreamWriter& writer, BatchNumber batch) {
  while (writer.get_durable_batch_number() < batch && !writer.is_fenced())
    co_await writer.wait_for_progress();
  co_return Status();
}

}  // namespace

bool can_log_detachments(const StreamState& stream) {
  return stream.context.membership.has_version(meta::ClusterVersion::v3);
}

void log_detachment(StreamState& stream, OwnedDisk& disk, SessionId id) {
  if (disk.is_closed()) return;
  const log::EntryHeader header{
      .disk_id = disk.get_id(),
      .disk_epoch = disk.get_epoch(),
      .operation = Operation::trim,
      .session_id = id,
      .request_number = disk.attachments.get_detachments().at(id).last_request_number,
      .is_detachment = true};
  const BatchNumber batch =
      stream.writer->append(header, {}, log::WriteClass::synchronous).batch_number;
  stream.backlog.add_detachment(batch, stream.context.runtime.get_monotonic_time());
  disk.attachments.set_detachment_batch(id, batch);
  disk.changed.notify_all();
}

void log_missing_detachments(StreamState& stream, OwnedDisk& disk) {
  if (!can_log_detachments(stream)) return;
  for (const auto& [id, writer] : disk.attachments.get_detachments()) {
    if (writer.batch == BatchNumber{}) log_detachment(stream, disk, id);
  }
}

bool is_detachment_durable(const StreamState& stream, const OwnedDisk& disk, SessionId id) {
  const auto& detachments = disk.attachments.get_detachments();
  const auto writer = detachments.find(id);
  if (writer == detachments.end()) return true;
  const BatchNumber batch = writer->second.batch;
  return batch == BatchNumber{} ? is_detachment_recorded(disk.record.value, id)
                                : batch <= stream.writer->get_durable_batch_number();
}

bool are_detachments_durable(const StreamState& stream, const OwnedDisk& disk) {
  return std::ranges::all_of(disk.attachments.get_detachments(), [&](const auto& entry) {
    return is_detachment_durable(stream, disk, entry.first);
  });
}

bool has_foldable_detachment(const OwnedDisk& disk, SequenceNumber last_sequence) {
  return std::ranges::any_of(disk.attachments.get_detachments(), [&](const auto& entry) {
    return entry.second.last_sequence <= last_sequence;
  });
}

Task<> relog_unfolded_detachments(StreamState& stream, BatchNumber last_batch,
                                  std::map<DiskId, SequenceNumber> head_sequences) {
  if (!is_rule_enforced("disk.fold_relogs_detachments")) co_return;
  BatchNumber awaited_batch{};
  for (const auto& [disk_id, disk] : stream.disks) {
    if (disk->is_closed()) continue;
    const auto head = head_sequences.find(disk_id);
    for (const auto& [id, writer] : disk->attachments.get_detachments()) {
      const bool is_folded = head != head_sequences.end() && writer.last_sequence <= head->second;
      if (is_folded || writer.batch == BatchNumber{} || writer.batch > last_batch) continue;
      log_detachment(stream, *disk, id);
      awaited_batch = writer.batch;
    }
  }
  if (awaited_batch == BatchNumber{}) co_return;
  (co_await run_with_timeout(relog_timeout, wait_for_batch(*stream.writer, awaited_batch)))
      .IgnoreError();
}

void drop_ended_attachments(const StreamState& stream, const OwnedDisk& disk, DiskRecord& record) {
  auto& ids = *record.mutable_ended_attachment_ids();
  if (ids.empty() || !are_detachments_durable(stream, disk)) return;
  const auto has_no_writer = [&](uint64_t id) {
    return !disk.attachments.has_writer_in(AttachmentId{id});
  };
  ids.erase(std::remove_if(ids.begin(), ids.end(), has_no_writer), ids.end());
}

void copy_owner_state(const StreamState& stream, const OwnedDisk& disk, DiskRecord& record) {
  const HandshakeRefusal& last_refusal = disk.attachments.get_last_refusal();
  if (last_refusal.time_ns() != 0) *record.mutable_last_refusal() = last_refusal;
  *record.mutable_floor_leads() = disk.floor_leads;
  record.set_read_count(disk.reads.request_count);
  record.set_read_bytes(disk.reads.byte_count);
  history::WriteTotals totals = disk.history->get_head().totals;
  // A full store may have no space to fold these before the record is removed.
  if (record.is_deleted()) {
    for (const UnfoldedEntry& entry : disk.unfolded.get_entries()) {
      if (entry.header.operation != Operation::write) continue;
      ++totals.write_count;
      totals.written_bytes += entry.header.length;
    }
  }
  record.set_write_count(totals.write_count);
  record.set_written_bytes(totals.written_bytes);
  update_recorded_detachments(record, disk.attachments.get_detachments(),
                              /*adds_detachments=*/!can_log_detachments(stream));
}

}  // namespace varve::disk
