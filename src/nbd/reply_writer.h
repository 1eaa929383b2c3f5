#pragma once

#include "exports/attachment.h"
#include "nbd/wire_format.h"
#include "runtime/socket_writer.h"

namespace varve::nbd {

// Encodes the replies of the transmission phase. Each reply is one simple reply or one chunk, which
// also satisfies NBD_CMD_FLAG_DF.
class ReplyWriter {
 public:
  // Only a writer with can_send_ahead may call try_send_byte_ahead.
  ReplyWriter(SocketWriter& output, bool has_structured_replies, bool can_send_ahead)
      : output_(output),
        has_structured_replies_(has_structured_replies),
        has_only_chunks_(has_structured_replies && can_send_ahead) {}

  // Sends one more byte of the next reply's magic number, or returns false if none is left. NBD has
  // no other message that a server may send unsolicited.
  bool try_send_byte_ahead();
  size_t get_sent_ahead_size() const { return sent_ahead_size_; }
  // For any command except read and block status.
  void write_success(uint64_t cookie) {
    if (has_only_chunks_) return write_chunk_header(cookie, NbdChunk::none, 0);
    write_header(get_object_bytes(NbdSimpleReply{.cookie = cookie}));
  }
  // A successful reply to a write or a refresh, for a client that has sent a floor command.
  void write_floor(uint64_t cookie, exports::Floor floor);
  void write_error(uint64_t cookie, const Status& status);
  void write_data(uint64_t cookie, uint64_t offset, BufferChain data);
  void write_extents(uint64_t cookie, std::span<const exports::AllocationExtent> extents);

 private:
  void write_header(ByteSpan header, const Buffer& payload = {}) {
    output_.write_message(header.subspan(std::exchange(sent_ahead_size_, 0)), payload);
  }
  void write_chunk_header(uint64_t cookie, NbdChunk type, size_t payload_size);

  SocketWriter& output_;
  bool has_structured_replies_;
  bool has_only_chunks_;  // So that all replies have the same magic number.
  size_t sent_ahead_size_ = 0;
};

}  // namespace varve::nbd
