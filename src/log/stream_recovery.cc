#include "log/stream_recovery.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "log/log_node_client.h"
#include "log/stream_sealer.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::log {
namespace {

constexpr size_t max_concurrent_read_count = 4;
constexpr size_t entries_per_slice = 1024;

// Merges the pages of all holders, taking each batch from the first page that covers it.
class EntryCollector {
 public:
  EntryCollector(uint64_t first_batch, uint64_t last_batch)
      : first_batch_(first_batch),
        missing_count_(last_batch + 1 - first_batch),
        is_covered_(missing_count_) {}

  Status add_page(const ReadEntriesResponse& page) {
    if (page.entries().size() % sizeof(IndexedEntry) != 0) {
      return make_error(StatusCode::kDataLoss, "a page of entries has invalid size={}",
                        page.entries().size());
    }
    for (ByteReader reader(to_bytes(page.entries())); reader.get_remaining_size() > 0;) {
      const auto entry = reader.read<IndexedEntry>();
      if (is_missing(get_value(entry.batch_number))) entries_.push_back(entry);
    }
    for (const uint64_t batch_number : page.batch_numbers()) {
      if (!is_missing(batch_number)) continue;
      is_covered_[batch_number - first_batch_] = true;
      --missing_count_;
    }
    return {};
  }

  size_t get_missing_count() const { return missing_count_; }

  std::vector<IndexedEntry> take_entries() {
    const auto get_order = [](const IndexedEntry& entry) {
      return std::pair(entry.batch_number, entry.entry_index);
    };
    if (!std::ranges::is_sorted(entries_, {}, get_order))
      std::ranges::sort(entries_, {}, get_order);
    return std::move(entries_);
  }

 private:
  bool is_missing(uint64_t batch_number) const {
    const uint64_t index = batch_number - first_batch_;
    return index < is_covered_.size() && !is_covered_[index];
  }

  const uint64_t first_batch_;
  size_t missing_count_;
  std::vector<bool> is_covered_;
  std::vector<IndexedEntry> entries_;
};

RecoveredEntry decode_indexed_entry(const IndexedEntry& entry) {
  const uint16_t compressed_block_count =
      entry.record.compressed_unit_count == 0 ? 0 : entry.record.length / block_size;
  return {.header = decode_entry(entry.record),
          .payload_location = {.batch_number = entry.batch_number,
                               .offset = entry.payload_offset,
                               .size = entry.record.get_payload_size(),
                               .checksum = entry.record.payload_checksum,
                               .entry_flags = entry.record.flags,
                               .compressed_block_count = compressed_block_count}};
}

void add_recovered_entry(std::vector<RecoveredEntry>& disk_entries, const IndexedEntry& entry) {
  if ((entry.record.flags & EntryRecord::join_flag) == 0) {
    disk_entries.push_back(decode_indexed_entry(entry));
  } else if (!disk_entries.empty()) {
    disk_entries.back().header.joined_attachment_id = AttachmentId{entry.record.offset};
  }
}

// Verifies the stored form of a payload, and decompresses it.
Result<Buffer> unpack_payload(Buffer payload, const PayloadLocation& location,
                              ChecksumKey stream_key) {
  const bool is_keyed = (location.entry_flags & EntryRecord::keyed_checksum_flag) != 0;
  if (compute_batch_checksum(is_keyed ? stream_key : no_checksum_key, payload) !=
      location.checksum) {
    return make_error(StatusCode::kDataLoss,
                      "the payload at offset={} of batch_number={} fails its checksum",
                      location.offset, location.batch_number);
  }
  if (location.compressed_block_count == 0) return payload;
  return decompress_payload(payload, location.compressed_block_count);
}

// The locations that one request reads.
struct ReadGroup {
  std::vector<size_t> indexes;
  uint64_t size = 0;
};

// Groups the non-empty locations in the order of the log, so that nodes can coalesce their reads.
std::vector<ReadGroup> group_locations(std::span<const PayloadLocation> locations,
                                       uint64_t max_size) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < locations.size(); ++index) {
    if (locations[index].size > 0) indexes.push_back(index);
  }
  std::ranges::sort(indexes, {}, [&](size_t index) {
    return std::pair(locations[index].batch_number, locations[index].offset);
  });
  std::vector<ReadGroup> groups;
  for (const size_t index : indexes) {
    if (groups.empty() || groups.back().size + locations[index].size > max_size ||
        groups.back().indexes.size() == max_payload_location_count) {
      groups.emplace_back();
    }
    groups.back().indexes.push_back(index);
    groups.back().size += locations[index].size;
  }
  return groups;
}

}  // namespace

Task<Result<std::shared_ptr<RecoveredStream>>> RecoveredStream::recover(meta::NodeContext context,
                                                                        StreamId id,
                                                                        StreamOptions options) {
  VARVE_CO_ASSIGN_OR_RETURN(const StreamRecord record,
                            co_await record_stream_end(context, id, options));
  VARVE_CO_ASSIGN_OR_RETURN(const Hash root, parse_hash(record.root()));
  co_return std::shared_ptr<RecoveredStream>(
      new RecoveredStream(context, id, options, record, root));
}

Task<Result<std::shared_ptr<RecoveredStream>>> RecoveredStream::open_held_batches(
    meta::NodeContext context, StreamId id, BatchNumber first_batch, BatchNumber last_batch,
    StreamOptions options) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries,
                            co_await context.meta.get_current({get_stream_key(id)}));
  if (!entries.front().exists())
    co_return make_error(StatusCode::kNotFound, "stream_id={} does not exist", id);
  VARVE_CO_ASSIGN_OR_RETURN(StreamRecord record,
                            parse_message<StreamRecord>(to_bytes(entries.front().value)));
  record.set_folded_through(get_value(first_batch) - 1);
  // Only an accepted loss ends a stream before an acknowledged batch.
  record.set_last_batch(
      std::min(get_value(last_batch), record.is_recovered() ? record.last_batch() : UINT64_MAX));
  co_return std::shared_ptr<RecoveredStream>(new RecoveredStream(context, id, options, record, {}));
}

RecoveredStream::RecoveredStream(meta::NodeContext context, StreamId id, StreamOptions options,
                                 const StreamRecord& record, Hash root)
    : context_(context),
      id_(id),
      options_(options),
      root_(root),
      checksum_key_{record.checksum_key()},
      folded_through_{record.folded_through()},
      last_batch_{record.last_batch()},
      accepted_loss_count_(record.accepted_loss_count()),
      is_handover_(!record.is_recovered()),
      holders_(list_distinct_nodes(list_batch_holders(record))) {}

Task<Result<std::vector<RecoveredEntry>>> RecoveredStream::read_entries(DiskId disk_id) {
  if (last_batch_ <= folded_through_) co_return std::vector<RecoveredEntry>();
  const Future<EntryList> entries = entry_requests_[disk_id];
  if (tasks_.empty()) tasks_.spawn(serve_entry_requests());
  co_return co_await entries.wait_for_value();
}

Task<> RecoveredStream::serve_entry_requests() {
  while (!entry_requests_.empty()) {
    co_await context_.runtime.wait_for_end_of_iteration();
    const auto requests = std::exchange(entry_requests_, {});
    ReadEntriesRequest request;
    request.set_first_batch(get_value(folded_through_) + 1);
    request.set_last_batch(get_value(last_batch_));
    request.mutable_target()->set_is_handover(is_handover_);
    for (const auto& [disk_id, result] : requests) request.add_disk_ids(get_value(disk_id));
    const Result<std::vector<IndexedEntry>> entries = co_await collect_entries(std::move(request));
    absl::flat_hash_map<DiskId, std::vector<RecoveredEntry>> disk_entries;
    for (size_t index = 0; entries.ok() && index < entries->size(); ++index) {
      if (index % entries_per_slice == 0) co_await yield_if_due(Priority::client);
      const IndexedEntry& entry = (*entries)[index];
      add_recovered_entry(disk_entries[entry.record.disk_id], entry);
    }
    for (const auto& [disk_id, result] : requests) {
      result.set_value(entries.ok() ? EntryList(std::move(disk_entries[disk_id]))
                                    : entries.status());
    }
  }
}

// Hedging can put any batch on any three members, so all holders are asked at once.
Task<Result<std::vector<IndexedEntry>>> RecoveredStream::collect_entries(
    ReadEntriesRequest request) {
  EntryCollector collector(request.first_batch(), request.last_batch());
  const auto read_pages = [&](NodeId node_id) -> Task<Status> {
    for (ReadEntriesRequest page_request = request; collector.get_missing_count() > 0;) {
      VARVE_CO_ASSIGN_OR_RETURN(
          const auto page, co_await parse_log_response<ReadEntriesResponse>(
                               send_recovery_request(context_, node_id, id_, read_entries_method,
                                                     page_request, options_.long_request_timeout)));
      VARVE_CO_RETURN_IF_ERROR(collector.add_page(page));
      if (page.batch_numbers_size() > 0) prefer_holder(node_id);
      if (page.next_batch() <= page_request.first_batch()) break;
      page_request.set_first_batch(page.next_batch());
    }
    if (collector.get_missing_count() == 0) co_return Status();
    co_return make_error(StatusCode::kNotFound, "{} batches of stream_id={} are missing",
                         collector.get_missing_count(), id_);
  };
  VARVE_CO_RETURN_IF_ERROR(co_await call_nodes_with_hedging(holders_, 1, 0s, read_pages));
  co_return collector.take_entries();
}

Task<Result<std::vector<Buffer>>> RecoveredStream::read_payloads(
    std::vector<PayloadLocation> locations) {
  const std::vector<ReadGroup> groups = group_locations(locations, options_.max_read_size);
  std::vector<Buffer> payloads(locations.size());
  std::vector<PayloadPiece> pieces(locations.size());
  const auto read_group = [&](size_t group_index) -> Task<Status> {
    const ReadGroup& group = groups[group_index];
    PayloadReadWindow::Transfer transfer(*read_window_, group.size);
    const Duration hedge_delay = 2 * (options_.min_hedge_delay + transfer.estimate_latency());
    VARVE_CO_RETURN_IF_ERROR(
        co_await call_nodes_with_hedging(holders_, 1, hedge_delay, [&](NodeId node_id) {
          return fetch_payloads(node_id, group.indexes, locations, pieces, payloads);
        }));
    transfer.record_success();
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(groups.size(), max_concurrent_read_count, read_group));
  co_return payloads;
}

Task<Status> RecoveredStream::fetch_payloads(NodeId node_id, std::span<const size_t> indexes,
                                             std::span<const PayloadLocation> locations,
                                             std::span<PayloadPiece> pieces,
                                             std::span<Buffer> payloads) {
  const auto is_missing = [&](size_t index) { return payloads[index].empty(); };
  std::vector<size_t> requested_indexes;
  std::ranges::copy_if(indexes, std::back_inserter(requested_indexes), is_missing);
  ReadPayloadsRequest request;
  request.mutable_target()->set_is_handover(is_handover_);
  for (const size_t index : requested_indexes) {
    request.mutable_locations()->append(to_string_view(get_object_bytes(locations[index])));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer response, co_await send_recovery_request(
                                                       context_, node_id, id_, read_payloads_method,
                                                       request, options_.long_request_timeout));
  ByteReader reader(response);
  const ByteSpan presences = reader.read_bytes(requested_indexes.size());
  for (size_t request_index = 0; request_index < presences.size(); ++request_index) {
    const auto presence = PayloadPresence(presences[request_index]);
    if (presence == PayloadPresence::absent) continue;
    const size_t index = requested_indexes[request_index];
    const uint32_t size = locations[index].size;
    const bool is_piece = presence != PayloadPresence::whole;
    const ByteSpan bytes = reader.read_bytes(is_piece ? get_stored_piece_size(size) : size);
    if (!reader.is_valid()) break;
    Buffer payload = response.slice(bytes.data() - response.data(), bytes.size());
    if (is_piece) {
      const uint32_t fragment_index = get_value(presence) - get_value(PayloadPresence::first_piece);
      const PayloadPiece piece{fragment_index, payload.slice(0, get_piece_size(size))};
      const PayloadPiece earlier_piece = std::exchange(pieces[index], piece);
      if (earlier_piece.bytes.empty()) continue;
      VARVE_CO_ASSIGN_OR_RETURN(payload, decode_payload(earlier_piece, piece, size));
    }
    VARVE_CO_ASSIGN_OR_RETURN(payloads[index],
                              unpack_payload(std::move(payload), locations[index], checksum_key_));
  }
  if (std::ranges::any_of(indexes, is_missing)) {
    co_return make_error(StatusCode::kNotFound, "payloads of stream_id={} are missing", id_);
  }
  prefer_holder(node_id);
  co_return Status();
}

void RecoveredStream::prefer_holder(NodeId node_id) {
  const auto holder = std::ranges::find(holders_, node_id);
  std::rotate(holders_.begin(), holder, holder + 1);
}

Task<Status> delete_stream(meta::NodeContext context, StreamId id) {
  const std::string key = get_stream_key(id);
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await context.meta.get_current({key}));
  VARVE_CO_ASSIGN_OR_RETURN(const auto record,
                            meta::parse_versioned<StreamRecord>(entries.front()));
  if (!record.exists()) co_return Status();
  if (!record.value.is_recovered()) {
    co_return make_error(StatusCode::kFailedPrecondition, "stream_id={} is not recovered", id);
  }
  // After a failed comparison the record is deleted, or the controller's next pass deletes it.
  meta::Transaction transaction;
  transaction.remove(key, record.revision);
  co_return (co_await meta::commit_transaction(context.meta, {}, std::move(transaction))).status();
}

}  // namespace varve::log
