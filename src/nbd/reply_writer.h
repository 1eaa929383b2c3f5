#pragma once

#include "exports/attachment.h"
#include "nbd/wire_format.h"
#include "runtime/socket_writer.h"

namespace varve::nbd {

// Encodes the replies of the transmission phase. Each reply is one simple reply or one chunk, which
// also satisfies NBD_CMD_FLAG_DF.
class ReplyWriter {
 public:
  ReplyWriter(SocketWriter& output, bool has_structured_replies)
      : output_(output), has_structured_replies_(has_structured_replies) {}

  // For any command except read and block status.
  void write_success(uint64_t cookie) {
    output_.write_bytes(get_object_bytes(NbdSimpleReply{.cookie = cookie}));
  }
  void write_error(uint64_t cookie, const Status& status);
  void write_data(uint64_t cookie, uint64_t offset, BufferChain data);
  void write_extents(uint64_t cookie, std::span<const exports::AllocationExtent> extents);

 private:
  void write_chunk_header(uint64_t cookie, NbdChunk type, size_t payload_size);

  SocketWriter& output_;
  bool has_structured_replies_;
};

}  // namespace varve::nbd
