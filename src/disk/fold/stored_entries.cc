#include "disk/fold/stored_entries.h"

#include <spdlog/spdlog.h>

#include "disk/fold/unfolded_marking.h"
#include "log/batch_format.h"
#include "meta/gc_epoch.h"

namespace varve::disk {
namespace {

// Cuts a stream of bytes into objects.
class ChunkWriter {
 public:
  ChunkWriter(store::ObjectWriter& writer, StoredEntries& stored_entries)
      : writer_(writer), stored_entries_(stored_entries) {}

  Task<Status> write_bytes(ByteSpan bytes) {
    while (!bytes.empty()) {
      const size_t size = std::min(bytes.size(), store::max_object_size - chunk_.size());
      chunk_.insert(chunk_.end(), bytes.begin(), bytes.begin() + static_cast<ptrdiff_t>(size));
      bytes = bytes.subspan(size);
      if (chunk_.size() == store::max_object_size) VARVE_CO_RETURN_IF_ERROR(co_await end_chunk());
    }
    co_return Status();
  }

  Task<Status> end_chunk() {
    if (chunk_.empty()) co_return Status();
    stored_entries_.add_chunks(serialize_hash(writer_.add_object(Buffer::copy_from(chunk_))));
    chunk_.clear();
    co_await yield_if_due(Priority::fold);
    co_return co_await writer_.flush_if_full();
  }

 private:
  store::ObjectWriter& writer_;
  StoredEntries& stored_entries_;
  std::vector<std::byte> chunk_;
};

// Adds the entries through last_sequence that stored_entries lacks.
Task<Status> write_entries(OwnedDisk& disk, SequenceNumber last_sequence,
                           store::ObjectWriter& writer, StoredEntries& stored_entries) {
  SequenceNumber sequence{stored_entries.last_sequence()};
  if (sequence <= disk.unfolded.get_folded_sequence()) {
    stored_entries.Clear();
    sequence = disk.unfolded.get_folded_sequence();
  }
  ChunkWriter chunks(writer, stored_entries);
  while (sequence < last_sequence) {
    sequence = get_next(sequence);
    const UnfoldedEntry& entry = disk.unfolded.get_entry(sequence);
    const log::EntryRecord record =
        log::encode_entry(entry.header, entry.payload, log::no_checksum_key);
    VARVE_CO_RETURN_IF_ERROR(co_await chunks.write_bytes(get_object_bytes(record)));
    VARVE_CO_RETURN_IF_ERROR(
        co_await chunks.write_bytes(get_object_bytes(entry.header.joined_attachment_id)));
    VARVE_CO_RETURN_IF_ERROR(co_await chunks.write_bytes(entry.payload));
  }
  stored_entries.set_last_sequence(get_value(last_sequence));
  VARVE_CO_RETURN_IF_ERROR(co_await chunks.end_chunk());
  co_return co_await writer.prepare_publication();
}

}  // namespace

Task<Status> mark_unfolded_references(StreamState& stream, const OwnedDisk& disk,
                                      GcEpoch gc_epoch) {
  std::vector<UnfoldedEntry> references;
  for (const UnfoldedEntry& entry : disk.unfolded.get_entries()) {
    if (entry.header.has_reference) references.push_back(entry);
  }
  stream.share_stripes();
  return mark_references(stream.context.store, std::move(references), gc_epoch);
}

Task<Status> store_unfolded_entries(StreamState& stream, std::shared_ptr<OwnedDisk> disk) {
  // An operation may be waiting for a fold, so waiting for it here could last until its timeout.
  const std::optional<Semaphore::Permit> lock = disk->operation_mutex.try_acquire();
  if (!lock || disk->is_closed()) co_return absl::AbortedError("an operation runs on the disk");
  const SequenceNumber last_sequence = disk->unfolded.get_visible_sequence();
  VARVE_CO_RETURN_IF_ERROR(
      co_await disk->recovered.load_payloads_through(disk->unfolded, last_sequence));
  VARVE_CO_ASSIGN_OR_RETURN(const GcEpoch gc_epoch,
                            co_await meta::read_gc_epoch(stream.context.meta));
  const std::shared_ptr<store::ObjectWriter> writer = stream.create_object_writer(gc_epoch);
  DiskRecord record = disk->record.value;
  VARVE_CO_RETURN_IF_ERROR(
      co_await write_entries(*disk, last_sequence, *writer, *record.mutable_stored_entries()));
  if (stream.context.membership.has_version(meta::ClusterVersion::v4)) {
    // The blocks may be unreadable. A running cycle marks them with this stream, or fails.
    stream.share_stripes();
  } else {
    VARVE_CO_RETURN_IF_ERROR(co_await mark_unfolded_references(stream, *disk, gc_epoch));
  }

  meta::Transaction transaction;
  meta::require_gc_epoch(transaction, gc_epoch);
  transaction.put(get_disk_key(disk->get_id()), disk->record.revision, record.SerializeAsString());
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                            co_await stream.writer->commit(std::move(transaction), std::nullopt));
  disk->record = {std::move(record), revision};
  spdlog::warn("stored the entries that cannot be folded disk={} last_sequence={}",
               disk->record.value.name(), last_sequence);
  co_return Status();
}

Task<Result<std::vector<UnfoldedEntry>>> load_stored_entries(store::ObjectStore& store,
                                                             StoredEntries stored_entries) {
  std::vector<Hash> hashes;
  for (const std::string& chunk : stored_entries.chunks()) {
    VARVE_CO_ASSIGN_OR_RETURN(const Hash hash, parse_hash(chunk));
    hashes.push_back(hash);
  }
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<Buffer> chunks,
                            co_await store.get_many(std::move(hashes), store::CachePolicy::bypass));
  const Buffer bytes = concatenate_buffers(
      BufferChain(std::make_move_iterator(chunks.begin()), std::make_move_iterator(chunks.end())));
  std::vector<UnfoldedEntry> entries;
  for (ByteReader reader(bytes); reader.get_remaining_size() > 0;) {
    const auto record = reader.read<log::EntryRecord>();
    UnfoldedEntry entry{.header = log::decode_entry(record)};
    entry.header.joined_attachment_id = reader.read<AttachmentId>();
    const ByteSpan payload = reader.read_bytes(record.get_payload_size());
    if (!reader.is_valid()) {
      co_return make_error(StatusCode::kDataLoss, "stored entries of size={} are truncated",
                           bytes.size());
    }
    if (!payload.empty())
      entry.payload = bytes.slice(payload.data() - bytes.data(), payload.size());
    entries.push_back(std::move(entry));
  }
  co_return entries;
}

}  // namespace varve::disk
