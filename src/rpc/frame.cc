#include "rpc/frame.h"

#include "base/checksum.h"
#include "base/encoding.h"
#include "base/ids.h"

namespace varve::rpc {
namespace {

constexpr std::string_view preamble_magic = "VARVERPC";
constexpr uint32_t protocol_version = 1;

uint32_t compute_header_checksum(const FrameHeader& header) {
  return compute_crc32c(get_object_bytes(header).first(offsetof(FrameHeader, checksum)));
}

Status validate_header(const FrameHeader& header) {
  const uint32_t expected_checksum = compute_header_checksum(header);
  if (header.checksum != expected_checksum) {
    return make_error(StatusCode::kInvalidArgument,
                      "frame header checksum={:#x} differs from expected_checksum={:#x}",
                      header.checksum, expected_checksum);
  }
  if (header.body_size > max_rpc_body_size) {
    return make_error(StatusCode::kInvalidArgument, "frame body_size={} exceeds the limit of {}",
                      header.body_size, max_rpc_body_size);
  }
  if (header.status_code > get_value(StatusCode::kUnauthenticated) || header.reserved != 0) {
    return make_error(StatusCode::kInvalidArgument,
                      "frame has invalid status_code={} or reserved={}", header.status_code,
                      header.reserved);
  }
  return {};
}

void write_header(SocketWriter& writer, FrameHeader header, size_t body_size) {
  header.body_size = static_cast<uint32_t>(body_size);
  header.checksum = compute_header_checksum(header);
  writer.write_bytes(get_object_bytes(header));
}

}  // namespace

void write_preamble(SocketWriter& writer) {
  writer.write_bytes(to_bytes(preamble_magic));
  writer.write_bytes(get_object_bytes(protocol_version));
}

Task<Status> read_preamble(SocketReader& reader) {
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer preamble,
                            co_await reader.read(preamble_magic.size() + sizeof(protocol_version)));
  ByteReader fields(preamble);
  if (to_string_view(fields.read_bytes(preamble_magic.size())) != preamble_magic) {
    co_return absl::InvalidArgumentError(
        "wrong preamble magic: the peer is not a Varve RPC endpoint, or only one side uses TLS");
  }
  if (const auto version = fields.read<uint32_t>(); version != protocol_version) {
    co_return make_error(StatusCode::kInvalidArgument, "peer has RPC version={}, expected {}",
                         version, protocol_version);
  }
  co_return Status();
}

void write_frame(SocketWriter& writer, FrameHeader header, std::span<const Buffer> body) {
  write_header(writer, header, get_total_size(body));
  for (const Buffer& piece : body) writer.write_buffer(piece);
}

void write_frame(SocketWriter& writer, FrameHeader header, ByteSpan body) {
  write_header(writer, header, body.size());
  writer.write_bytes(body);
}

size_t get_size_to_fill(const SocketReader& reader) {
  const ByteSpan bytes = reader.get_buffered_bytes();
  if (bytes.size() < sizeof(FrameHeader)) return sizeof(FrameHeader);
  const auto header = ByteReader(bytes).read<FrameHeader>();
  const size_t frame_size = sizeof(FrameHeader) + header.body_size;
  return bytes.size() < frame_size && validate_header(header).ok() ? frame_size : 0;
}

Result<Frame> take_frame(SocketReader& reader) {
  const auto header = ByteReader(reader.get_buffered_bytes()).read<FrameHeader>();
  VARVE_RETURN_IF_ERROR(validate_header(header));
  reader.skip(sizeof(FrameHeader));
  return Frame{header, reader.take(header.body_size)};
}

Task<Result<Frame>> read_frame(SocketReader& reader) {
  while (const size_t size = get_size_to_fill(reader))
    VARVE_CO_RETURN_IF_ERROR(co_await reader.fill(size));
  co_return take_frame(reader);
}

Status check_body_size(Method method, std::span<const Buffer> body) {
  const size_t body_size = get_total_size(body);
  if (body_size <= max_rpc_body_size) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "body_size={} of method={:#06x} exceeds the limit of {}", body_size,
                    get_value(method), max_rpc_body_size);
}

}  // namespace varve::rpc
