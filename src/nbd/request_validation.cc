#include "nbd/request_validation.h"

#include "base/units.h"

namespace varve::nbd {
namespace {

// The protocol requires that every command accepts FUA.
uint16_t get_allowed_flags(NbdCommand command, const ExportChoice& choice) {
  switch (command) {
    case NbdCommand::read:
      return nbd_command_flag_fua | (choice.has_structured_replies ? nbd_command_flag_df : 0);
    case NbdCommand::write_zeroes:
      return nbd_command_flag_fua | nbd_command_flag_no_hole | nbd_command_flag_fast_zero;
    case NbdCommand::block_status:
      return nbd_command_flag_fua | nbd_command_flag_req_one;
    default:
      return nbd_command_flag_fua;
  }
}

}  // namespace

uint16_t get_transmission_flags(const exports::ExportInfo& info, const ExportChoice& choice) {
  constexpr uint16_t write_flags =
      nbd_flag_send_trim | nbd_flag_send_write_zeroes | nbd_flag_send_fast_zero;
  return nbd_flag_has_flags | nbd_flag_send_flush | nbd_flag_send_fua | nbd_flag_send_cache |
         (info.is_read_only ? nbd_flag_read_only : write_flags) |
         (info.allows_multiple_connections ? nbd_flag_can_multi_conn : 0) |
         (choice.has_structured_replies ? nbd_flag_send_df : 0);
}

Status validate_request(const NbdRequestHeader& request, const exports::ExportInfo& info,
                        const ExportChoice& choice) {
  constexpr StatusCode invalid = StatusCode::kInvalidArgument;
  const NbdCommand command{request.command.value()};
  const uint64_t offset = request.offset;
  const uint64_t length = request.length;
  if ((command == NbdCommand::varve_raise_floor || command == NbdCommand::varve_refresh_floor) &&
      info.has_floors && choice.extension && choice.has_structured_replies && length == 0) {
    return {};
  }
  if (command > NbdCommand::block_status) return make_error(invalid, "unknown command={}", command);
  if ((request.flags & ~get_allowed_flags(command, choice)) != 0) {
    return make_error(invalid, "flags={:#x} do not apply to command={}", request.flags.value(),
                      command);
  }
  if (command == NbdCommand::flush) return {};
  if (is_write_command(command) && info.is_read_only) {
    return make_error(StatusCode::kPermissionDenied, "export={} is read-only", info.canonical_name);
  }
  const bool has_payload = command == NbdCommand::read || command == NbdCommand::write;
  if (has_payload && length > max_payload_size) {
    return make_error(invalid, "length={} exceeds max_payload_size={}", length, max_payload_size);
  }
  if (offset > info.size_bytes || length > info.size_bytes - offset) {
    const bool needs_space = command == NbdCommand::write || command == NbdCommand::write_zeroes;
    return make_error(needs_space ? StatusCode::kResourceExhausted : StatusCode::kOutOfRange,
                      "offset={} length={} ends past size_bytes={}", offset, length,
                      info.size_bytes);
  }
  if (command != NbdCommand::block_status) return {};
  if (!choice.has_allocation_context && !choice.has_bitmap_context) {
    return make_error(invalid, "block status needs the context {}", nbd_allocation_context);
  }
  // A reply must have at least one extent, and an extent must not be empty.
  return length > 0 ? Status() : make_error(invalid, "block status needs a length above 0");
}

}  // namespace varve::nbd
