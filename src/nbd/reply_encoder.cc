#include "nbd/reply_encoder.h"

#include "nbd/client_handshake.h"

namespace varve::nbd {
namespace {

NbdChunkHeader make_chunk_header(uint64_t cookie, NbdChunk type, size_t payload_size) {
  return {.type = get_value(type), .cookie = cookie, .length = Big32(payload_size)};
}

}  // namespace

std::byte ReplyEncoder::get_magic_byte(size_t index) const {
  const Big32 magic = has_only_chunks_ ? nbd_chunk_magic : nbd_simple_reply_magic;
  return get_object_bytes(magic)[index];
}

ReplyHeader ReplyEncoder::encode_floor(uint64_t cookie, exports::Floor floor) {
  return ReplyHeader(make_chunk_header(cookie, NbdChunk::varve_floor, sizeof(NbdFloor)),
                     NbdFloor{Big64(floor.time.time_since_epoch().count()), floor.checksum});
}

ReplyHeader ReplyEncoder::encode_data_header(uint64_t cookie, uint64_t offset, size_t size) const {
  if (!has_structured_replies_) return ReplyHeader(NbdSimpleReply{.cookie = cookie});
  // A data chunk must not be empty.
  if (size == 0) return ReplyHeader(make_chunk_header(cookie, NbdChunk::none, 0));
  return ReplyHeader(make_chunk_header(cookie, NbdChunk::offset_data, sizeof(Big64) + size),
                     Big64(offset));
}

Buffer ReplyEncoder::encode_error(uint64_t cookie, const Status& status) const {
  const Big32 error = encode_nbd_error(status);
  if (!has_structured_replies_)
    return Buffer::copy_from(get_object_bytes(NbdSimpleReply{.error = error, .cookie = cookie}));
  const std::string message = get_wire_message(status);
  ByteWriter writer;
  writer.write(
      make_chunk_header(cookie, NbdChunk::error, sizeof(error) + sizeof(Big16) + message.size()));
  writer.write(error);
  writer.write(Big16(message.size()));
  writer.write_bytes(to_bytes(message));
  return writer.to_buffer();
}

Buffer ReplyEncoder::encode_extents(uint64_t cookie,
                                    std::span<const exports::AllocationExtent> extents,
                                    const ExportChoice& choice) {
  // Two chunks take the space of one.
  if (choice.has_allocation_context && choice.has_bitmap_context)
    extents = extents.first(std::min(extents.size(), max_extent_count / 2));
  ByteWriter writer;
  const auto write_chunk = [&](uint32_t context_id, bool is_last, auto get_state) {
    NbdChunkHeader header = make_chunk_header(cookie, NbdChunk::block_status,
                                              sizeof(Big32) + extents.size() * sizeof(NbdExtent));
    if (!is_last) header.flags = 0;
    writer.write(header);
    writer.write(Big32(context_id));
    for (const exports::AllocationExtent& extent : extents)
      writer.write(NbdExtent{Big32(extent.length), get_state(extent)});
  };
  if (choice.has_allocation_context) {
    write_chunk(nbd_allocation_context_id, !choice.has_bitmap_context, [&](const auto& extent) {
      return (extent.is_zero ? nbd_state_hole | nbd_state_zero : 0U) |
             (extent.is_unchanged && choice.extension ? nbd_state_varve_unchanged : 0U);
    });
  }
  if (choice.has_bitmap_context) {
    write_chunk(nbd_bitmap_context_id, /*is_last=*/true,
                [](const auto& extent) { return extent.is_unchanged ? 0U : nbd_state_dirty; });
  }
  return writer.to_buffer();
}

}  // namespace varve::nbd
