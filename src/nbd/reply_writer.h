#pragma once

#include "nbd/channel.h"
#include "nbd/client_probe.h"
#include "nbd/reply_encoder.h"
#include "runtime/socket_writer.h"

namespace varve::nbd {

// Sends the replies of a node's connection. On a channel, a reply that fits one frame goes straight
// into the next batch of the multiplexed connection. Thread: one event loop.
class ReplyWriter final : public ReplyStream {
 public:
  ReplyWriter(Socket& socket, ReplyEncoder encoder)
      : channel_(dynamic_cast<Channel*>(&socket)), encoder_(encoder), output_(socket) {}

  // For any command except read and block status.
  void write_success(uint64_t cookie) { write_reply(encoder_.encode_success(cookie).get_bytes()); }
  void write_floor(uint64_t cookie, exports::Floor floor) {
    write_reply(ReplyEncoder::encode_floor(cookie, floor).get_bytes());
  }
  void write_error(uint64_t cookie, const Status& status) {
    write_reply(encoder_.encode_error(cookie, status));
  }
  // Moves from the elements of data.
  void write_data(uint64_t cookie, uint64_t offset, std::span<Buffer> data) {
    write_reply(encoder_.encode_data_header(cookie, offset, get_total_size(data)).get_bytes(),
                data);
  }
  void write_extents(uint64_t cookie, std::span<const exports::AllocationExtent> extents,
                     const ExportChoice& choice) {
    write_reply(ReplyEncoder::encode_extents(cookie, extents, choice));
  }

  void send_byte_ahead() override;
  size_t get_sent_ahead_size() const override { return sent_ahead_size_; }
  Task<Status> wait_for_earlier_output() override { return output_.wait_for_earlier_output(); }
  Task<Status> flush() { return output_.flush(); }
  // Returns the error of a failed send, without waiting.
  Task<Status> check_output() { return output_.wait_for_queued_size(SIZE_MAX); }
  size_t get_queued_size() const { return output_.get_queued_size(); }

 private:
  void write_reply(ByteSpan header, std::span<Buffer> data = {});

  Channel* const channel_;  // Null unless the socket is one.
  const ReplyEncoder encoder_;
  size_t sent_ahead_size_ = 0;
  SocketWriter output_;
};

}  // namespace varve::nbd
