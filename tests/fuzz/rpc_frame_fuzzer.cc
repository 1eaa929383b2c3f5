#include "fuzz/input_socket.h"
#include "rpc/frame.h"

namespace varve {
namespace {

// Every accepted frame must consist of the next bytes of stream, however they were split.
Task<> parse_frames(ByteSpan stream, size_t piece_size) {
  InputSocket socket(stream, piece_size);
  SocketReader reader(socket);
  if (!(co_await rpc::read_preamble(reader)).ok()) co_return;
  for (size_t offset = 12;;) {
    const Result<rpc::Frame> frame = co_await rpc::read_frame(reader);
    if (!frame.ok()) co_return;
    offset += sizeof(rpc::FrameHeader);
    VARVE_CHECK(std::ranges::equal(frame->body, stream.subspan(offset, frame->header.body_size)),
                "the body at offset={} differs from the input", offset);
    offset += frame->body.size();
  }
}

}  // namespace
}  // namespace varve

// The first byte selects the size of each receive.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  varve::TaskGroup().spawn(
      varve::parse_frames(std::as_bytes(std::span(data + 1, size - 1)), data[0] + 1));
  return 0;
}
