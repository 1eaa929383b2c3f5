#pragma once

// The messages of the NBD protocol and of Varve's extension (docs/formats/nbd-extension.md).

#include <boost/endian/arithmetic.hpp>
#include <string>

#include "base/encoding.h"
#include "base/ids.h"
#include "base/result.h"

namespace varve::nbd {

using varve::format_as;

// Big-endian integers without alignment, so that a struct of them is its own encoding.
using Big16 = boost::endian::big_uint16_t;
using Big32 = boost::endian::big_uint32_t;
using Big64 = boost::endian::big_uint64_t;

inline constexpr uint64_t nbd_greeting_magic = 0x4e42444d41474943;
inline constexpr uint64_t nbd_option_magic = 0x49484156454f5054;
inline constexpr uint64_t nbd_option_reply_magic = 0x3e889045565a9;
inline constexpr uint32_t nbd_request_magic = 0x25609513;
inline constexpr uint32_t nbd_simple_reply_magic = 0x67446698;
inline constexpr uint32_t nbd_chunk_magic = 0x668e33ef;

inline constexpr size_t nbd_max_string_size = 4096;
inline constexpr size_t nbd_max_option_size = 16 * 1024;
inline constexpr std::string_view nbd_allocation_context = "base:allocation";
inline constexpr uint32_t nbd_allocation_context_id = 1;
inline constexpr std::string_view nbd_bitmap_context_prefix = "qemu:dirty-bitmap:";
inline constexpr uint32_t nbd_bitmap_context_id = 2;
inline constexpr size_t max_extent_count = 8192;  // Of one block status reply of Varve.
inline constexpr uint32_t nbd_extension_version = 1;
inline constexpr uint32_t nbd_multiplex_version = 1;
inline constexpr size_t initial_channel_credit = 256 * 1024;

// Handshake flags, of the server and of the client.
inline constexpr uint16_t nbd_flag_fixed_newstyle = 1 << 0;
inline constexpr uint16_t nbd_flag_no_zeroes = 1 << 1;

// Transmission flags.
inline constexpr uint16_t nbd_flag_has_flags = 1 << 0;
inline constexpr uint16_t nbd_flag_read_only = 1 << 1;
inline constexpr uint16_t nbd_flag_send_flush = 1 << 2;
inline constexpr uint16_t nbd_flag_send_fua = 1 << 3;
inline constexpr uint16_t nbd_flag_send_trim = 1 << 5;
inline constexpr uint16_t nbd_flag_send_write_zeroes = 1 << 6;
inline constexpr uint16_t nbd_flag_send_df = 1 << 7;
inline constexpr uint16_t nbd_flag_can_multi_conn = 1 << 8;
inline constexpr uint16_t nbd_flag_send_cache = 1 << 10;
inline constexpr uint16_t nbd_flag_send_fast_zero = 1 << 11;

// Command flags.
inline constexpr uint16_t nbd_command_flag_fua = 1 << 0;
inline constexpr uint16_t nbd_command_flag_no_hole = 1 << 1;
inline constexpr uint16_t nbd_command_flag_df = 1 << 2;
inline constexpr uint16_t nbd_command_flag_req_one = 1 << 3;
inline constexpr uint16_t nbd_command_flag_fast_zero = 1 << 4;

inline constexpr uint16_t nbd_chunk_flag_done = 1 << 0;
inline constexpr uint32_t nbd_state_hole = 1 << 0;
inline constexpr uint32_t nbd_state_zero = 1 << 1;
// In the allocation context of an exports::ComparisonName, for a client with the attach option.
inline constexpr uint32_t nbd_state_varve_unchanged = 1U << 31;
inline constexpr uint32_t nbd_state_dirty = 1 << 0;  // In the bitmap context.
// In NbdAttachOption: the cookie of each write is its request number.
inline constexpr uint32_t nbd_attach_flag_numbered = 1 << 0;
// In NbdAttachOption: a server that is not the owner relays instead of redirecting.
inline constexpr uint32_t nbd_attach_flag_relay = 1 << 1;
// In NbdOption::varve_origin: the client may open the export again after a loss, and continue.
inline constexpr uint32_t nbd_origin_flag_may_return = 1 << 0;
// In NbdOption::varve_origin: the relay's client has PeerRole::client.
inline constexpr uint32_t nbd_origin_flag_restricted = 1 << 1;

enum class NbdOption : uint32_t {
  export_name = 1,
  abort = 2,
  list = 3,
  start_tls = 5,
  info = 6,
  go = 7,
  structured_reply = 8,
  list_meta_context = 9,
  set_meta_context = 10,
  varve_attach = 0x56560001,
  varve_ping = 0x56560002,
  varve_list_servers = 0x56560003,
  varve_multiplex = 0x56560004,
  varve_claim_home = 0x56560005,
  varve_close_connections = 0x56560006,
  varve_identify = 0x56560007,
  varve_resumption_secret = 0x56560008,
  varve_join = 0x56560009,
  varve_origin = 0x5656000a,
  varve_unblock = 0x5656000b,
  varve_add_vhost_socket = 0x5656000c,
  varve_remove_vhost_socket = 0x5656000d,
};

inline constexpr uint32_t nbd_option_error_bit = 1U << 31;
enum class NbdOptionReply : uint32_t {
  ack = 1,
  server = 2,
  info = 3,
  meta_context = 4,
  varve_attachment = 0x56560001,
  varve_address = 0x56560002,
  varve_home_count = 0x56560003,
  varve_last_request_number = 0x56560004,
  varve_resumption_secret = 0x56560005,
  varve_floors = 0x56560020,
  varve_floor_frames = 0x56560021,
  varve_joined_attachment = 0x56560006,
  varve_unblocked_origin = 0x56560007,
  error_unsupported = nbd_option_error_bit | 1,
  error_policy = nbd_option_error_bit | 2,
  error_invalid = nbd_option_error_bit | 3,
  error_tls_required = nbd_option_error_bit | 5,
  error_unknown = nbd_option_error_bit | 6,
  error_shutdown = nbd_option_error_bit | 7,
  error_too_big = nbd_option_error_bit | 9,
  error_varve_redirect = nbd_option_error_bit | 0x56560001,
  error_varve_other_thread = nbd_option_error_bit | 0x56560002,
};

enum class NbdInfo : uint16_t { export_size = 0, name = 1, block_sizes = 3 };

enum class NbdCommand : uint16_t {
  read = 0,
  write = 1,
  disconnect = 2,
  flush = 3,
  trim = 4,
  cache = 5,
  write_zeroes = 6,
  block_status = 7,
  varve_raise_floor = 0x5620,  // offset is the time, and cookie its checksum. It has no reply.
  varve_refresh_floor = 0x5621,
  varve_detach = 0x5622,  // Like disconnect, with a reply once the detachment is durable.
};

inline constexpr uint16_t nbd_chunk_error_bit = 1U << 15;
enum class NbdChunk : uint16_t {
  none = 0,
  offset_data = 1,
  offset_hole = 2,
  block_status = 5,
  varve_floor = 0x5620,
  error = nbd_chunk_error_bit | 1,
};

struct NbdGreeting {
  Big64 magic = nbd_greeting_magic;
  Big64 option_magic = nbd_option_magic;
  Big16 flags = nbd_flag_fixed_newstyle | nbd_flag_no_zeroes;
};

struct NbdOptionHeader {
  Big64 magic = nbd_option_magic;
  Big32 option = 0;
  Big32 length = 0;
};

struct NbdOptionReplyHeader {
  Big64 magic = nbd_option_reply_magic;
  Big32 option = 0;
  Big32 type = 0;
  Big32 length = 0;
};

struct NbdExportSize {
  Big64 size_bytes = 0;
  Big16 transmission_flags = 0;
};

// The data of NbdOption::varve_attach.
struct NbdAttachOption {
  Big32 version = nbd_extension_version;
  Big32 flags = 0;
  Big64 resumed_disk_id = 0;
  Big64 resumed_session_id = 0;
  Big32 owner_unresponsive_duration_ms = 0;
};

// The data of NbdOption::varve_join.
struct NbdJoinOption {
  Big64 disk_id = 0;
  Big64 attachment_id = 0;
  // For a new session: the earlier one whose secret the client presents, or zero for the first.
  Big64 secret_session_id = 0;
};

// The data of NbdOptionReply::varve_attachment.
struct NbdSessionIds {
  Big64 disk_id = 0;
  Big64 session_id = 0;
};

// The data of NbdOption::varve_multiplex.
struct NbdMultiplexOption {
  Big32 version = nbd_multiplex_version;
  Big32 thread_index = 0;
  Big64 gateway_id = 0;
};

enum class FrameType : uint8_t {
  data = 0,
  open = 1,
  credit = 2,
  end_of_output = 3,
  close = 4,
  confirmation_request = 5,
  confirmation = 6,
  tick = 7,
  write_class = 9,
  floor_request = 10,
};

// The reply to a floor_request has this cookie, plus the frame's value.
inline constexpr uint64_t first_floor_request_cookie = uint64_t{1} << 63;

// Of a multiplexed connection.
struct FrameHeader {
  Big32 channel_id = 0;
  FrameType type = FrameType::data;
  boost::endian::big_uint24_t value = 0;  // The size of the data that follows, or of the credit.
};

struct NbdRequestHeader {
  Big32 magic = nbd_request_magic;
  Big16 flags = 0;
  Big16 command = 0;
  Big64 cookie = 0;
  Big64 offset = 0;
  Big32 length = 0;
};

struct NbdSimpleReply {
  Big32 magic = nbd_simple_reply_magic;
  Big32 error = 0;
  Big64 cookie = 0;
};

struct NbdChunkHeader {
  Big32 magic = nbd_chunk_magic;
  Big16 flags = nbd_chunk_flag_done;
  Big16 type = 0;
  Big64 cookie = 0;
  Big32 length = 0;
};

// The payload of NbdChunk::varve_floor.
struct NbdFloor {
  Big64 time_ns = 0;
  Big64 checksum = 0;
};

struct NbdExtent {
  Big32 length = 0;
  Big32 state = 0;
};

static_assert(sizeof(NbdGreeting) == 18 && sizeof(NbdOptionHeader) == 16);
static_assert(sizeof(NbdOptionReplyHeader) == 20 && sizeof(NbdAttachOption) == 28);
static_assert(sizeof(NbdRequestHeader) == 28 && sizeof(NbdSimpleReply) == 16);
static_assert(sizeof(NbdChunkHeader) == 20 && sizeof(FrameHeader) == 8);

constexpr bool is_write_command(NbdCommand command) {
  return command == NbdCommand::write || command == NbdCommand::trim ||
         command == NbdCommand::write_zeroes;
}

inline NbdCommand get_command(const NbdRequestHeader& header) {
  return NbdCommand{header.command.value()};
}

inline uint32_t get_payload_size(const NbdRequestHeader& header) {
  return header.command == get_value(NbdCommand::write) ? header.length.value() : 0;
}

// Conversions between a Status and the error of a transmission reply or of an option reply.
uint32_t encode_nbd_error(const Status& status);
Status decode_nbd_error(uint32_t error, std::string_view message);
NbdOptionReply encode_option_error(const Status& status);
Status decode_option_error(NbdOptionReply type, std::string_view message);
// Returns the message of status as a valid NBD string: printable ASCII of bounded size.
std::string get_wire_message(const Status& status);

// A string that follows its 32-bit length.
void write_sized_string(ByteWriter& writer, std::string_view text);
std::string_view read_sized_string(ByteReader& reader);

}  // namespace varve::nbd
