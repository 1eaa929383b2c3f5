#include "log/batch_reader.h"

#include <spdlog/spdlog.h>

#include "runtime/combinators.h"

namespace varve::log {
namespace {

constexpr size_t entries_page_size = 1 * mebibyte;
constexpr size_t max_page_batch_count = 65536;
// Reading through a gap of this size costs less than another request to the device.
constexpr uint64_t max_coalesced_gap = 16 * kibibyte;
constexpr size_t max_concurrent_read_count = 16;

uint64_t get_end_offset(const PayloadLocation& location) {
  return uint64_t{location.offset} + location.size;
}

Result<std::vector<PayloadLocation>> parse_locations(std::string_view bytes) {
  ByteReader reader(to_bytes(bytes));
  std::vector<PayloadLocation> locations;
  uint64_t total_size = 0;
  while (reader.get_remaining_size() > 0 && locations.size() < max_payload_location_count) {
    locations.push_back(reader.read<PayloadLocation>());
    total_size += locations.back().size;
  }
  if (!reader.is_valid() || reader.get_remaining_size() > 0 || total_size > max_payload_size) {
    return make_error(StatusCode::kInvalidArgument,
                      "payload locations of size={} total_size={} are truncated or exceed a limit",
                      bytes.size(), total_size);
  }
  return locations;
}

// Returns the index at which each run of nearby locations starts, and then locations.size().
std::vector<size_t> find_run_boundaries(std::span<const PayloadLocation> locations) {
  std::vector<size_t> boundaries;
  for (size_t index = 0; index < locations.size(); ++index) {
    if (index == 0 || locations[index].batch_number != locations[index - 1].batch_number ||
        locations[index].offset < get_end_offset(locations[index - 1]) ||
        locations[index].offset > get_end_offset(locations[index - 1]) + max_coalesced_gap) {
      boundaries.push_back(index);
    }
  }
  boundaries.push_back(locations.size());
  return boundaries;
}

struct StoredRange {
  uint32_t offset = 0;
  uint32_t size = 0;
};

// Returns where batch has the payload or piece of each location, up to the first that is not an
// entry's. locations are in ascending order.
std::vector<StoredRange> find_stored_ranges(const StoredBatch& batch,
                                            std::span<const PayloadLocation> locations) {
  const bool is_fragment = batch.get_header().is_fragment();
  std::vector<StoredRange> ranges;
  for_each_entry_record(batch.prefix, [&](const EntryRecord& record, PayloadOffsets offsets) {
    if (ranges.size() == locations.size()) return;
    const PayloadLocation& location = locations[ranges.size()];
    if (location.offset != offsets.in_batch || location.size != record.get_payload_size()) return;
    ranges.push_back(is_fragment
                         ? StoredRange{offsets.in_fragment, get_stored_piece_size(location.size)}
                         : StoredRange{location.offset, location.size});
  });
  return ranges;
}

}  // namespace

BatchReader::BatchReader(LogIndex& streams, LogNodeRegistration& registration,
                         DeviceCheck check_device)
    : streams_(streams), registration_(registration), check_device_(std::move(check_device)) {}

Task<ReadEntriesResponse> BatchReader::read_entries(std::shared_ptr<IndexedStream> stream,
                                                    ReadEntriesRequest request) {
  const absl::flat_hash_set<uint64_t> disk_ids(request.disk_ids().begin(),
                                               request.disk_ids().end());
  ReadEntriesResponse response;
  std::string& entries = *response.mutable_entries();
  auto batch = stream->batches.lower_bound(BatchNumber{request.first_batch()});
  while (batch != stream->batches.end() && get_value(batch->first) <= request.last_batch()) {
    const BatchNumber batch_number = batch->first;
    if (entries.size() >= entries_page_size ||
        size_t(response.batch_numbers_size()) >= max_page_batch_count) {
      response.set_next_batch(get_value(batch_number));
      break;
    }
    batch->second.add_to_response(response);
    uint32_t entry_index = 0;
    for_each_entry_record(
        batch->second.prefix, [&](const EntryRecord& record, PayloadOffsets offsets) {
          const IndexedEntry entry{batch_number, entry_index++, offsets.in_batch, record};
          if (!disk_ids.contains(get_value(record.disk_id))) return;
          entries.append(to_string_view(get_object_bytes(entry)));
        });
    co_await yield_if_due(Priority::client);
    batch = stream->batches.upper_bound(batch_number);
  }
  co_return response;
}

Task<Result<BufferChain>> BatchReader::read_payloads(std::shared_ptr<IndexedStream> stream,
                                                     ReadPayloadsRequest request) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto locations, parse_locations(request.locations()));
  const std::vector<size_t> boundaries = find_run_boundaries(locations);
  std::vector<StoredPayload> payloads(locations.size());
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      boundaries.size() - 1, max_concurrent_read_count, [&](size_t run_index) -> Task<Status> {
        const size_t first_index = boundaries[run_index];
        const size_t count = boundaries[run_index + 1] - first_index;
        co_await read_nearby_payloads(stream, std::span(locations).subspan(first_index, count),
                                      std::span(payloads).subspan(first_index, count));
        co_return Status();
      }));
  BufferChain response{Buffer::allocate_zeroed(locations.size())};
  for (size_t index = 0; index < payloads.size(); ++index) {
    if (payloads[index].presence == PayloadPresence::absent) continue;
    response.front().data()[index] = std::byte{get_value(payloads[index].presence)};
    response.push_back(std::move(payloads[index].bytes));
  }
  co_return response;
}

Task<> BatchReader::read_nearby_payloads(std::shared_ptr<IndexedStream> stream,
                                         std::span<const PayloadLocation> locations,
                                         std::span<StoredPayload> payloads) {
  const BatchNumber batch_number = locations.front().batch_number;
  const auto found = stream->batches.find(batch_number);
  if (found == stream->batches.end()) co_return;
  const std::vector<StoredRange> ranges = find_stored_ranges(found->second, locations);
  if (ranges.empty()) co_return;
  const BatchLocation pin = found->second.location;
  const BatchHeader header = found->second.get_header();
  const ChecksumKey key = get_checksum_key(found->second.prefix);
  const PayloadPresence presence =
      header.is_fragment()
          ? PayloadPresence(get_value(PayloadPresence::first_piece) + header.fragment_index)
          : PayloadPresence::whole;
  const uint64_t first_offset = ranges.front().offset;
  const uint64_t size = ranges.back().offset + ranges.back().size - first_offset;
  const Result<Buffer> bytes = co_await pin.file->file->read(pin.offset + first_offset, size);
  bool is_intact = bytes.ok() && bytes->size() == size;
  for (size_t index = 0; is_intact && index < ranges.size(); ++index) {
    Buffer payload = bytes->slice(ranges[index].offset - first_offset, ranges[index].size);
    is_intact = is_stored_payload_valid(header, key, payload, locations[index].checksum);
    if (is_intact) payloads[index] = {presence, std::move(payload)};
  }
  // The request may be at fault, so only the checksums of the batch itself prove damage.
  if (!is_intact) (co_await read_batch(stream, batch_number)).IgnoreError();
}

Task<Result<Buffer>> BatchReader::read_batch(std::shared_ptr<IndexedStream> stream,
                                             BatchNumber batch_number) {
  const auto found = stream->batches.find(batch_number);
  if (found == stream->batches.end()) {
    co_return make_error(StatusCode::kNotFound, "batch_number={} is not stored", batch_number);
  }
  const BatchHeader header = found->second.get_header();
  const BatchLocation pin = found->second.location;
  Result<Buffer> bytes = co_await pin.file->file->read(pin.offset, header.get_batch_size());
  if (!bytes.ok()) {
    bytes =
        co_await reread_range(*pin.file->file, pin.offset, header.get_batch_size(), check_device_);
    if (!bytes.ok() && !absl::IsDataLoss(bytes.status())) co_return bytes;
  }
  const Result<BatchHeader> stored_header = bytes.ok() ? verify_batch(*bytes) : bytes.status();
  if (stored_header.ok() && stored_header->checksum == header.checksum) co_return bytes;
  damaged_batches_.try_emplace({header.stream_id, batch_number}, stream);
  if (tasks_.empty()) tasks_.spawn(discard_damaged_batches());
  co_return make_error(StatusCode::kDataLoss, "batch_number={} of stream_id={} is damaged",
                       batch_number, header.stream_id);
}

Task<> BatchReader::discard_damaged_batches() {
  co_await registration_.record_loss();
  spdlog::warn("log node has lost data: damaged_batch_count={}", damaged_batches_.size());
  for (const auto& [key, stream] : std::exchange(damaged_batches_, {})) {
    streams_.erase_batch(*stream, key.second);
  }
}

}  // namespace varve::log
