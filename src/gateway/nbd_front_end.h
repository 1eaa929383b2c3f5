#pragma once

#include "gateway/client_link.h"
#include "gateway/gateway_attachment.h"
#include "nbd/client_probe.h"
#include "nbd/first_result.h"
#include "nbd/flush_history.h"
#include "nbd/reply_encoder.h"
#include "nbd/shared_buffer_pool.h"

namespace varve::gateway {

// The transmission phase of one client's NBD connection. Requests stay in the link's ReplayBuffer,
// where they were received, and replies are built there. It replies by itself to a flush, since
// acknowledged writes are durable, and to an invalid or empty request.
// Thread: the event loop of the attachment.
class NbdFrontEnd final : private FrontEnd,
                          private ClientLink::InputHandler,
                          private nbd::ReplyStream {
 public:
  NbdFrontEnd(ClientLink& link, GatewayAttachment& attachment, nbd::SharedBufferPool& buffer_pool,
              const nbd::NbdServerOptions& options);
  NbdFrontEnd(const NbdFrontEnd&) = delete;
  ~NbdFrontEnd();

  // Returns why the connection must close: OK after NBD_CMD_DISC.
  Task<Status> run();
  // Ends the session once the requests that it has started are complete. It starts no further one.
  void close_when_idle();
  // The buffer pool has closed the connection, which then reads as if the client had.
  bool was_evicted() const { return eviction_.has_occurred; }
  // After an error the connection is shut down, with the same effect.
  const Status& get_send_status() const { return output_status_; }

 private:
  // Why no further request can start.
  enum class Obstacle { missing_input, missing_payload_space, limit, disconnect, invalid_magic };
  struct SharedSpace {
    uint64_t size = 0;
    nbd::SharedBufferPool::Permit permit;
  };

  Task<Status> receive_requests();
  Task<Status> receive_large_payload();
  bool handle_input() override;
  bool may_defer_input() const override { return forwarder_.do_writes_wait(); }
  Obstacle start_requests();
  std::optional<Obstacle> start_request(const nbd::NbdRequestHeader& header);
  void forward_request(const nbd::NbdRequestHeader& header, uint64_t number);
  Task<Status> disconnect();
  Task<Status> finish_outstanding_requests();

  uint64_t get_used_space() const;
  bool try_reserve_reply_space(uint64_t size);
  Task<> acquire_shared_space(uint64_t size);
  void release_shared_space();
  Task<> watch_slow_client();
  Task<Status> wait_while_space_is_held(uint64_t output_position);

  ByteSpan get_payload(uint64_t number, uint32_t offset) override {
    return buffer_.get_payload(number).subspan(offset);
  }
  std::span<const MutableByteSpan> begin_read_reply(uint64_t number) override;
  void cancel_read_reply() override;
  void complete_request(uint64_t number, const Status& status) override;
  void complete_block_status(uint64_t number,
                             std::span<const exports::AllocationExtent> extents) override;
  // Returns the request's cookie.
  uint64_t release_request(uint64_t number);
  void write_reply(uint64_t number, ByteSpan reply);
  void write_postponed_replies();
  Task<Status> send_replies();
  Task<Status> discard_replies();

  Task<Status> probe_client() override;
  Task<Status> wait_for_output_stall();
  Task<Status> probe_client_for_tracker();
  size_t get_remaining_probe_count() const override;
  void send_byte_ahead() override;
  size_t get_sent_ahead_size() const override { return buffer_.get_sent_ahead_size(); }
  Task<Status> wait_for_earlier_output() override;

  ClientLink& link_;
  ReplayBuffer& buffer_;
  RequestForwarder& forwarder_;
  const exports::ExportInfo& info_;
  const nbd::NbdServerOptions& options_;
  const nbd::ReplyEncoder encoder_;
  nbd::FlushHistory flushes_;
  bool ignores_requests_ = false;
  bool is_disconnecting_ = false;
  bool has_payload_permit_ = false;  // For the next request.
  bool is_output_blocked_ = false;
  size_t forwarded_count_ = 0;
  uint64_t forwarded_payload_size_ = 0;
  // Pending queries and unsent replies take the connection's private space, and beyond it shared.
  uint64_t reserved_reply_size_ = 0;
  uint64_t shared_size_ = 0;   // Of shared_spaces_.
  uint64_t awaited_size_ = 0;  // The next request waits for this much.
  Condition has_output_;
  Condition has_progress_;  // A request is complete, output is sent, or space is acquired.
  MutableByteSpan read_destination_;
  // Those that were ready while the data of a read was arriving, by number.
  std::vector<std::pair<uint64_t, Buffer>> postponed_replies_;

  Status output_status_;
  const nbd::ExportChoice choice_;
  GatewayAttachment& attachment_;
  nbd::SharedBufferPool& buffer_pool_;
  const std::shared_ptr<nbd::SharedBufferPool::DiskQuota> quota_;
  std::vector<SharedSpace> shared_spaces_;
  nbd::SharedBufferPool::EvictionWatch eviction_;
  TaskGroup space_acquisition_;
  TaskGroup slow_client_watch_;
  nbd::FirstResult close_reason_;
};

}  // namespace varve::gateway
