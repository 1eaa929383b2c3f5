#include "nbd/reply_writer.h"

namespace varve::nbd {

void ReplyWriter::send_byte_ahead() {
  const std::byte byte = encoder_.get_magic_byte(sent_ahead_size_++);
  output_.write_bytes({&byte, 1});
}

void ReplyWriter::write_reply(ByteSpan header, std::span<Buffer> data) {
  header = header.subspan(std::exchange(sent_ahead_size_, 0));
  if (channel_ != nullptr && output_.get_queued_size() == 0 &&
      channel_->try_send_message(header, data))
    return;
  output_.write_bytes(header);
  for (Buffer& piece : data) output_.write_buffer(std::move(piece));
}

}  // namespace varve::nbd
