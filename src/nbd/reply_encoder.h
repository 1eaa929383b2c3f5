#pragma once

#include <array>

#include "exports/attachment.h"
#include "nbd/wire_format.h"

namespace varve::nbd {

struct ExportChoice;

// A reply without its data.
class ReplyHeader {
 public:
  template <PlainData... Parts>
  explicit ReplyHeader(const Parts&... parts) : size_((sizeof(Parts) + ...)) {
    static_assert((sizeof(Parts) + ...) <= max_size);
    std::byte* end = bytes_.data();
    ((end = copy_bytes(get_object_bytes(parts), end)), ...);
  }

  ByteSpan get_bytes() const { return {bytes_.data(), size_}; }

 private:
  static constexpr size_t max_size = sizeof(NbdChunkHeader) + sizeof(NbdFloor);

  std::array<std::byte, max_size> bytes_{};
  size_t size_;
};

// Encodes the replies of one connection's transmission phase. Each reply is one simple reply or one
// chunk, which also satisfies NBD_CMD_FLAG_DF.
class ReplyEncoder {
 public:
  // With can_send_ahead, all replies start with the same magic number.
  ReplyEncoder(bool has_structured_replies, bool can_send_ahead)
      : has_structured_replies_(has_structured_replies),
        has_only_chunks_(has_structured_replies && can_send_ahead) {}

  std::byte get_magic_byte(size_t index) const;
  // For any command except read and block status.
  ReplyHeader encode_success(uint64_t cookie) const {
    return has_only_chunks_ ? ReplyHeader(NbdChunkHeader{.cookie = cookie})
                            : ReplyHeader(NbdSimpleReply{.cookie = cookie});
  }
  // A successful reply to a write or a refresh, for a client that has sent a floor command.
  static ReplyHeader encode_floor(uint64_t cookie, exports::Floor floor);
  // size bytes of data must follow.
  ReplyHeader encode_data_header(uint64_t cookie, uint64_t offset, size_t size) const;
  Buffer encode_error(uint64_t cookie, const Status& status) const;
  // One chunk for each context of choice.
  static Buffer encode_extents(uint64_t cookie, std::span<const exports::AllocationExtent> extents,
                               const ExportChoice& choice);

 private:
  bool has_structured_replies_;
  bool has_only_chunks_;
};

}  // namespace varve::nbd
