#include "nbd/wire_format.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace varve::nbd {
namespace {

constexpr uint32_t nbd_eperm = 1;
constexpr uint32_t nbd_eio = 5;
constexpr uint32_t nbd_einval = 22;
constexpr uint32_t nbd_enospc = 28;
constexpr uint32_t nbd_eshutdown = 108;

constexpr size_t max_message_size = 512;

}  // namespace

uint32_t encode_nbd_error(const Status& status) {
  switch (status.code()) {
    case StatusCode::kOk:
      return 0;
    case StatusCode::kPermissionDenied:
      return nbd_eperm;
    case StatusCode::kInvalidArgument:
    case StatusCode::kOutOfRange:
      return nbd_einval;
    case StatusCode::kResourceExhausted:
      return nbd_enospc;
    default:
      return nbd_eio;
  }
}

Status decode_nbd_error(uint32_t error, std::string_view message) {
  StatusCode code = StatusCode::kInvalidArgument;  // The protocol's rule for unknown errors.
  if (error == nbd_eperm) code = StatusCode::kPermissionDenied;
  if (error == nbd_eio) code = StatusCode::kDataLoss;
  if (error == nbd_enospc) code = StatusCode::kResourceExhausted;
  if (error == nbd_eshutdown) code = StatusCode::kUnavailable;
  if (message.empty()) return make_error(code, "the server replied with NBD error={}", error);
  return make_error(code, "{}", message);
}

NbdOptionReply encode_option_error(const Status& status) {
  switch (status.code()) {
    case StatusCode::kUnimplemented:
      return NbdOptionReply::error_unsupported;
    case StatusCode::kPermissionDenied:
      return NbdOptionReply::error_policy;
    case StatusCode::kInvalidArgument:
      return NbdOptionReply::error_invalid;
    case StatusCode::kUnauthenticated:
      return NbdOptionReply::error_tls_required;
    case StatusCode::kNotFound:
      return NbdOptionReply::error_unknown;
    default:
      return NbdOptionReply::error_shutdown;
  }
}

Status decode_option_error(NbdOptionReply type, std::string_view message) {
  for (const StatusCode code :
       {StatusCode::kUnimplemented, StatusCode::kPermissionDenied, StatusCode::kInvalidArgument,
        StatusCode::kUnauthenticated, StatusCode::kNotFound, StatusCode::kUnavailable}) {
    if (encode_option_error(Status(code, "")) == type) return make_error(code, "{}", message);
  }
  return make_error(StatusCode::kInvalidArgument, "option error type={:#x}: {}",
                    static_cast<uint32_t>(type), message);
}

std::string get_wire_message(const Status& status) {
  std::string message(status.message().substr(0, max_message_size));
  std::ranges::replace_if(message, [](char byte) { return !absl::ascii_isprint(byte); }, '?');
  return message;
}

void write_sized_string(ByteWriter& writer, std::string_view text) {
  writer.write(Big32(text.size()));
  writer.write_bytes(to_bytes(text));
}

std::string_view read_sized_string(ByteReader& reader) {
  return to_string_view(reader.read_bytes(reader.read<Big32>()));
}

}  // namespace varve::nbd
