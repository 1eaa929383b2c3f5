#include "log/batch_coding.h"

#include <array>

#include "base/reed_solomon.h"

namespace varve::log {
namespace {

constexpr std::array<uint32_t, data_fragment_count> data_indexes{0, 1};

std::vector<ReedSolomonCoder> create_encoders() {
  std::vector<ReedSolomonCoder> encoders;
  encoders.reserve(max_fragment_count);
  for (uint32_t index = 0; index < max_fragment_count; ++index) {
    encoders.emplace_back(data_indexes, std::array{index});
  }
  return encoders;
}

// The halves of a payload of odd size share its middle byte.
template <typename Byte>
std::array<Byte*, data_fragment_count> get_halves(Byte* payload, uint32_t payload_size) {
  return {payload, payload + payload_size / 2};
}

}  // namespace

Buffer encode_fragment(const BufferChain& batch, uint32_t fragment_index) {
  static const std::vector<ReedSolomonCoder> encoders = create_encoders();
  const Buffer& prefix = batch.front();
  const ChecksumKey key = get_checksum_key(prefix);
  auto header = ByteReader(prefix).read<BatchHeader>();
  const Buffer fragment = Buffer::allocate(prefix.size() + header.payload_size / 2 +
                                           size_t{header.entry_count} * get_stored_piece_size(1));
  std::byte* end = copy_bytes(prefix, fragment.data());
  auto buffer = batch.begin();
  ByteSpan payloads;
  for_each_entry_record(prefix, [&](const EntryRecord& record, PayloadOffsets /*offsets*/) {
    const uint32_t payload_size = record.get_payload_size();
    if (payload_size == 0) return;
    if (payloads.empty()) payloads = *++buffer;
    const uint32_t piece_size = get_piece_size(payload_size);
    const auto halves = get_halves(payloads.data(), payload_size);
    if (fragment_index < data_fragment_count) {
      copy_bytes({halves[fragment_index], piece_size}, end);
    } else {
      encoders.at(fragment_index).compute_targets(halves, std::array{end}, piece_size);
    }
    const uint32_t checksum =
        compute_piece_checksum(key, {end, piece_size}, record.payload_checksum, fragment_index);
    end = copy_bytes(get_object_bytes(checksum), end + piece_size);
    payloads = payloads.subspan(payload_size);
  });
  header.version = fragment_version;
  header.fragment_index = fragment_index;
  header.payload_size = end - fragment.data() - prefix.size();
  write_batch_header(header, fragment);
  return fragment.slice(0, header.get_batch_size());
}

Result<Buffer> decode_payload(const PayloadPiece& first, const PayloadPiece& second,
                              uint32_t payload_size) {
  const uint32_t piece_size = get_piece_size(payload_size);
  if (first.fragment_index == second.fragment_index ||
      std::max(first.fragment_index, second.fragment_index) >= max_fragment_count ||
      first.bytes.size() != piece_size || second.bytes.size() != piece_size) {
    return make_error(StatusCode::kDataLoss,
                      "the pieces of fragments {} and {} do not determine a payload of size={}",
                      first.fragment_index, second.fragment_index, payload_size);
  }
  Buffer payload = Buffer::allocate(payload_size);
  const std::array<const std::byte*, data_fragment_count> sources{first.bytes.data(),
                                                                  second.bytes.data()};
  ReedSolomonCoder(std::array{first.fragment_index, second.fragment_index}, data_indexes)
      .compute_targets(sources, get_halves(payload.data(), payload_size), piece_size);
  return payload;
}

Result<Buffer> decode_batch(const Buffer& first, const Buffer& second) {
  auto header = ByteReader(first).read<BatchHeader>();
  if (first.size() != second.size()) {
    return make_error(StatusCode::kDataLoss, "fragments of batch_number={} have sizes {} and {}",
                      header.batch_number, first.size(), second.size());
  }
  BufferChain buffers{Buffer::copy_from(first.slice(0, header.get_prefix_size()))};
  Status status;
  for_each_entry_record(first, [&](const EntryRecord& record, PayloadOffsets offsets) {
    const uint32_t payload_size = record.get_payload_size();
    if (payload_size == 0) return;
    const auto get_piece = [&](const Buffer& fragment) {
      return PayloadPiece{ByteReader(fragment).read<BatchHeader>().fragment_index,
                          fragment.slice(offsets.in_fragment, get_piece_size(payload_size))};
    };
    const Result<Buffer> payload =
        decode_payload(get_piece(first), get_piece(second), payload_size);
    status.Update(payload.status());
    if (payload.ok()) buffers.push_back(*payload);
  });
  VARVE_RETURN_IF_ERROR(status);
  Buffer batch = concatenate_buffers(buffers);
  header.version = keyed_batch_version;
  header.fragment_index = 0;
  header.payload_size = batch.size() - header.get_prefix_size();
  write_batch_header(header, batch);
  VARVE_RETURN_IF_ERROR(verify_batch(batch).status());
  return batch;
}

}  // namespace varve::log
