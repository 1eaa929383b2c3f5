#pragma once

// The wire format of RPC connections, which docs/formats/rpc.md describes.

#include <optional>

#include "base/units.h"
#include "rpc/method.h"
#include "runtime/socket_reader.h"
#include "runtime/socket_writer.h"

namespace varve::rpc {

// The largest request or response body.
inline constexpr size_t max_rpc_body_size = 40 * mebibyte;

struct FrameHeader {
  uint64_t call_id = 0;
  uint32_t body_size = 0;
  Method method{};
  uint16_t status_code = 0;  // A StatusCode. If not zero, the body is the error message.
  uint32_t reserved = 0;
  uint32_t checksum = 0;  // CRC32C of bytes [0, 20).
};
static_assert(sizeof(FrameHeader) == 24 && offsetof(FrameHeader, checksum) == 20);

struct Frame {
  FrameHeader header;
  Buffer body;
};

// Each side starts its stream with a preamble. A wrong one is kInvalidArgument.
void write_preamble(SocketWriter& writer);
Task<Status> read_preamble(SocketReader& reader);

// Fills in header.body_size and header.checksum. body is at most max_rpc_body_size.
void write_frame(SocketWriter& writer, FrameHeader header, std::span<const Buffer> body);
void write_frame(SocketWriter& writer, FrameHeader header, ByteSpan body);

// Returns the next argument for reader.fill, or zero once take_frame can be called.
size_t get_size_to_fill(const SocketReader& reader);
// Malformed input is kInvalidArgument, after which the stream is unusable.
Result<Frame> take_frame(SocketReader& reader);
// Waits for the input of take_frame, and calls it.
Task<Result<Frame>> read_frame(SocketReader& reader);

// Returns kInvalidArgument if body is too large for a frame.
Status check_body_size(Method method, std::span<const Buffer> body);

}  // namespace varve::rpc
