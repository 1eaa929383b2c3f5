#include "vhost/block_request.h"

#include "base/encoding.h"
#include "base/units.h"

namespace varve::vhost {
namespace {

constexpr uint64_t sector_size = 512;
// With the header and the status, a request fits QEMU's default queue of 128 descriptors.
constexpr uint32_t max_segment_count = 126;
// SeaBIOS 1.16.0 truncates the product of both to 16 bits, which must not give zero.
constexpr uint32_t max_segment_size = 260 * kibibyte;
static_assert(uint16_t(max_segment_count * max_segment_size) >= block_size);
static_assert(max_segment_count * max_segment_size <= max_payload_size);
constexpr uint64_t max_zeroed_size = gibibyte;

template <typename T>
T read_object(const GuestBuffer& buffer, uint64_t offset) {
  T object{};
  buffer.read_bytes(offset, std::as_writable_bytes(std::span(&object, 1)));
  return object;
}

// These return a VIRTIO_BLK_S_ value.
uint8_t set_range(BlockRequest& request, uint64_t sector, uint64_t length, uint64_t max_length,
                  uint64_t disk_size_bytes) {
  const uint64_t sector_count = disk_size_bytes / sector_size;
  if (length > max_length || length % sector_size != 0 || sector > sector_count ||
      length / sector_size > sector_count - sector) {
    return VIRTIO_BLK_S_IOERR;
  }
  request.offset = sector * sector_size;
  request.length = length;
  return VIRTIO_BLK_S_OK;
}

uint8_t parse_zeroed_range(BlockRequest& request, uint32_t allowed_flags,
                           uint64_t disk_size_bytes) {
  const GuestBuffer& input = request.chain.input;
  if (input.get_size() != sizeof(virtio_blk_outhdr) + sizeof(virtio_blk_discard_write_zeroes))
    return VIRTIO_BLK_S_UNSUPP;
  const auto range = read_object<virtio_blk_discard_write_zeroes>(input, sizeof(virtio_blk_outhdr));
  if ((range.flags & ~allowed_flags) != 0) return VIRTIO_BLK_S_UNSUPP;
  return set_range(request, range.sector, range.num_sectors * sector_size, max_zeroed_size,
                   disk_size_bytes);
}

uint8_t parse_command(BlockRequest& request, uint64_t disk_size_bytes) {
  const auto header = read_object<virtio_blk_outhdr>(request.chain.input, 0);
  const uint64_t input_size = request.chain.input.get_size() - sizeof(header);
  const uint64_t output_size = request.chain.output.get_size() - 1;
  switch (header.type) {
    case VIRTIO_BLK_T_IN:
      request.command = BlockCommand::read;
      return set_range(request, header.sector, output_size, max_payload_size, disk_size_bytes);
    case VIRTIO_BLK_T_OUT:
      request.command = BlockCommand::write;
      return set_range(request, header.sector, input_size, max_payload_size, disk_size_bytes);
    case VIRTIO_BLK_T_FLUSH:
      request.command = BlockCommand::flush;
      return VIRTIO_BLK_S_OK;
    case VIRTIO_BLK_T_GET_ID:
      request.command = BlockCommand::get_id;
      request.length = std::min<uint64_t>(output_size, VIRTIO_BLK_ID_BYTES);
      return VIRTIO_BLK_S_OK;
    case VIRTIO_BLK_T_DISCARD:
      request.command = BlockCommand::discard;
      return parse_zeroed_range(request, 0, disk_size_bytes);
    case VIRTIO_BLK_T_WRITE_ZEROES:
      request.command = BlockCommand::write_zeroes;
      return parse_zeroed_range(request, VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP, disk_size_bytes);
    default:
      return VIRTIO_BLK_S_UNSUPP;
  }
}

void record_output(const GuestBuffer& output, uint64_t begin, uint64_t end, const DirtyLog& log) {
  for (const GuestBuffer::Segment& segment : output.get_segments()) {
    const uint64_t start = std::max(begin, segment.offset);
    log.record_change(
        segment.guest_address + (start - segment.offset),
        subtract_saturating(std::min(end, segment.offset + segment.bytes.size()), start));
  }
}

}  // namespace

void BlockRequest::list_read_destinations(std::vector<MutableByteSpan>& destinations) const {
  for (const GuestBuffer::Segment& segment : chain.output.get_segments()) {
    if (segment.offset >= length) break;
    destinations.push_back(
        segment.bytes.first(std::min(segment.bytes.size(), length - segment.offset)));
  }
}

// A read that fails may have stored a part of its data.
uint32_t BlockRequest::write_status(uint8_t status, const DirtyLog& log) const {
  const bool has_data = command == BlockCommand::read || command == BlockCommand::get_id;
  const uint32_t data_size = has_data ? length : 0;
  const uint64_t status_offset = chain.output.get_size() - 1;
  chain.output.write_bytes(status_offset, get_object_bytes(status));
  record_output(chain.output, 0, data_size, log);
  record_output(chain.output, status_offset, status_offset + 1, log);
  return data_size + 1;
}

// Acknowledged writes are durable. A flush only tells that the guest waits for its writes.
uint64_t get_block_features() {
  uint64_t features = 0;
  for (const int bit :
       {VIRTIO_BLK_F_SIZE_MAX, VIRTIO_BLK_F_SEG_MAX, VIRTIO_BLK_F_BLK_SIZE, VIRTIO_BLK_F_FLUSH,
        VIRTIO_BLK_F_TOPOLOGY, VIRTIO_BLK_F_MQ, VIRTIO_BLK_F_DISCARD, VIRTIO_BLK_F_WRITE_ZEROES}) {
    features |= uint64_t{1} << bit;
  }
  return features;
}

virtio_blk_config make_block_config(uint64_t disk_size_bytes) {
  constexpr uint16_t sectors_per_block = block_size / sector_size;
  return {.capacity = disk_size_bytes / sector_size,
          .size_max = max_segment_size,
          .seg_max = max_segment_count,
          .blk_size = sector_size,
          .physical_block_exp = std::countr_zero(sectors_per_block),
          .min_io_size = sectors_per_block,
          .wce = 1,
          .num_queues = max_queue_count,
          .max_discard_sectors = max_zeroed_size / sector_size,
          .max_discard_seg = 1,
          .discard_sector_alignment = sectors_per_block,
          .max_write_zeroes_sectors = max_zeroed_size / sector_size,
          .max_write_zeroes_seg = 1,
          .write_zeroes_may_unmap = 1};
}

Result<BlockRequest> parse_block_request(DescriptorChain chain, uint64_t disk_size_bytes) {
  if (chain.input.get_size() < sizeof(virtio_blk_outhdr) || chain.output.get_size() == 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "a request with input_size={} output_size={} lacks its header or its status",
                      chain.input.get_size(), chain.output.get_size());
  }
  BlockRequest request{.chain = std::move(chain)};
  request.refusal = parse_command(request, disk_size_bytes);
  return request;
}

}  // namespace varve::vhost
