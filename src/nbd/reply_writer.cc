#include "nbd/reply_writer.h"

namespace varve::nbd {

bool ReplyWriter::try_send_byte_ahead() {
  const Big32 magic = has_only_chunks_ ? nbd_chunk_magic : nbd_simple_reply_magic;
  if (sent_ahead_size_ == sizeof(magic)) return false;
  output_.write_bytes(get_object_bytes(magic).subspan(sent_ahead_size_++, 1));
  return true;
}

void ReplyWriter::write_error(uint64_t cookie, const Status& status) {
  const Big32 error = encode_nbd_error(status);
  if (!has_structured_replies_) {
    return write_header(get_object_bytes(NbdSimpleReply{.error = error, .cookie = cookie}));
  }
  const std::string message = get_wire_message(status);
  write_chunk_header(cookie, NbdChunk::error, sizeof(error) + sizeof(Big16) + message.size());
  output_.write_bytes(get_object_bytes(error));
  output_.write_bytes(get_object_bytes(Big16(message.size())));
  output_.write_bytes(to_bytes(message));
}

void ReplyWriter::write_floor(uint64_t cookie, exports::Floor floor) {
  const struct {
    NbdChunkHeader chunk;
    NbdFloor floor;
  } reply{{.type = get_value(NbdChunk::varve_floor), .cookie = cookie, .length = sizeof(NbdFloor)},
          {Big64(floor.time.time_since_epoch().count()), floor.checksum}};
  write_header(get_object_bytes(reply));
}

void ReplyWriter::write_data(uint64_t cookie, uint64_t offset, BufferChain data) {
  const size_t size = get_total_size(data);
  const Buffer first_piece = data.empty() ? Buffer() : std::move(data.front());
  if (!has_structured_replies_) {
    write_header(get_object_bytes(NbdSimpleReply{.cookie = cookie}), first_piece);
  } else if (size == 0) {
    write_chunk_header(cookie, NbdChunk::none, 0);  // A data chunk must not be empty.
  } else {
    const struct {
      NbdChunkHeader chunk;
      Big64 offset;
    } header{{.type = get_value(NbdChunk::offset_data),
              .cookie = cookie,
              .length = Big32(sizeof(Big64) + size)},
             offset};
    write_header(get_object_bytes(header), first_piece);
  }
  for (Buffer& buffer : data) output_.write_buffer(std::move(buffer));
}

void ReplyWriter::write_extents(uint64_t cookie,
                                std::span<const exports::AllocationExtent> extents) {
  write_chunk_header(cookie, NbdChunk::block_status,
                     sizeof(Big32) + extents.size() * sizeof(NbdExtent));
  output_.write_bytes(get_object_bytes(Big32(nbd_allocation_context_id)));
  for (const exports::AllocationExtent& extent : extents) {
    const uint32_t state = extent.is_zero ? nbd_state_hole | nbd_state_zero : 0;
    output_.write_bytes(get_object_bytes(NbdExtent{Big32(extent.length), state}));
  }
}

void ReplyWriter::write_chunk_header(uint64_t cookie, NbdChunk type, size_t payload_size) {
  write_header(get_object_bytes(
      NbdChunkHeader{.type = get_value(type), .cookie = cookie, .length = Big32(payload_size)}));
}

}  // namespace varve::nbd
