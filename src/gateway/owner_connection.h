#pragma once

#include "nbd/client_handshake.h"
#include "runtime/task_group.h"

namespace varve::gateway {

// A whole reply of an owner. The errors are those of nbd::NbdClient.
struct OwnerReply {
  uint64_t cookie = 0;
  Status status;
  nbd::NbdChunk type = nbd::NbdChunk::none;
  exports::Floor floor;  // Of a refresh, and of some writes.
  std::vector<exports::AllocationExtent> extents;
};

// A channel to the owner of a disk, in the transmission phase. It parses replies where they are
// decrypted, and copies the data of a read once, to its final destination. A node sends each reply
// as one simple reply or one chunk; anything else ends the connection. Thread: one event loop.
class OwnerConnection final : private nbd::ChannelSink {
 public:
  // An error of these methods ends the connection. They must not destroy it.
  class Listener : public nbd::ChannelSource {
   public:
    // Returns the ranges for size bytes of a read's data. handle_reply follows once they have
    // arrived.
    virtual Result<std::span<const MutableByteSpan>> begin_read_data(uint64_t cookie,
                                                                     uint64_t offset,
                                                                     uint32_t size) = 0;
    virtual Status handle_reply(const OwnerReply& reply) = 0;

   protected:
    ~Listener() = default;
  };
  // The cookies of a listener's requests are below this.
  static constexpr uint64_t first_call_cookie = uint64_t{3} << 62;

  explicit OwnerConnection(nbd::OpenedExport opened);
  OwnerConnection(const OwnerConnection&) = delete;

  nbd::Channel& get_channel() const { return channel_; }
  bool has_floors() const { return has_floors_; }
  bool has_floor_frames() const { return has_floor_frames_; }
  // With null, the replies to the former listener's requests are discarded.
  void set_listener(Listener* listener);

  // These need a connection without a listener, whose former one has left no request half sent.
  //
  // Sends command without a range. A failed connection is kUnavailable. One call runs at a time.
  Task<Result<OwnerReply>> call(nbd::NbdCommand command);
  // Succeeds once the owner knows that the session will not be resumed.
  Task<Status> detach();

  Task<Status> wait_until_closed();

 private:
  size_t consume_input(ByteSpan bytes) override;
  // These return the rest of bytes.
  ByteSpan consume_read_data(ByteSpan bytes);
  ByteSpan consume_message(ByteSpan bytes);
  Status apply_message(ByteSpan message);
  Status deliver_reply(const OwnerReply& reply);
  Task<Status> send_command(nbd::NbdCommand command);
  Task<> watch_channel();
  void close(Status reason);

  nbd::Channel& channel_;
  Listener* listener_ = nullptr;
  const bool has_floors_;
  const bool has_floor_frames_;
  // Of the read whose data is arriving. It is discarded if there is no destination.
  size_t missing_data_size_ = 0;
  std::span<const MutableByteSpan> data_destinations_;
  size_t filled_size_ = 0;  // Of the first destination.
  uint64_t data_cookie_ = 0;
  std::string partial_message_;  // A reply, or the header of a read's data.
  Status status_;

  nbd::NbdConnection connection_;
  uint64_t call_cookie_ = first_call_cookie;
  std::optional<OwnerReply> call_reply_;
  Condition has_changed_;
  TaskGroup tasks_;
};

}  // namespace varve::gateway
