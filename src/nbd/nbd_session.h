#pragma once

#include <deque>

#include "nbd/client_handshake.h"
#include "nbd/first_result.h"
#include "nbd/flush_history.h"
#include "nbd/nbd_options.h"
#include "nbd/reply_writer.h"
#include "nbd/shared_buffer_pool.h"

namespace varve::nbd {

// A node's side of the transmission phase of one connection.
//
// Writes are admitted and sequenced in the order received; those that must wait queue up, and
// queries (read, block status and cache requests) pass them. Writes become durable in order, so one
// task acknowledges all of them and a write costs no coroutine. Each query runs as a task of its
// own, unless it reads within one cached block. On a channel, requests start where the connection
// has decrypted them. A transient failure closes the connection without a reply, because NBD has no
// error that means "retry". Thread: the event loop of the attachment.
class NbdSession final : private ChannelSink {
 public:
  NbdSession(NbdConnection& connection, ExportChoice choice, exports::Attachment& attachment,
             SharedBufferPool& buffer_pool, const NbdServerOptions& options);
  ~NbdSession();

  // Returns why the connection must close: OK after NBD_CMD_DISC.
  Task<Status> run();

 private:
  struct PendingWrite {
    uint64_t cookie = 0;
    SequenceNumber sequence{};
    MonotonicTime arrival_time;
  };
  struct QueuedWrite {
    NbdRequestHeader request;
    Buffer payload;
    std::optional<SharedBufferPool::Permit> permit;  // Empty if the space is private.
    std::optional<Buffer> reference;  // Empty while the payload is being put into the block store.
    bool has_tried_admission = false;
    bool is_client_waiting = false;
    MonotonicTime arrival_time;
  };
  // A write whose payload is arriving on a channel.
  struct PartialWrite {
    NbdRequestHeader request;
    Buffer payload;
    size_t received_size = 0;
    std::optional<SharedBufferPool::Permit> permit;
  };
  // Buffer space for the reply to a query. It is private to the connection if permit is empty.
  struct ReplySpace {
    uint64_t size = 0;
    std::optional<SharedBufferPool::Permit> permit;
  };

  Task<Status> receive_requests();
  size_t consume_input(ByteSpan bytes) override;
  // payload may be a prefix of the request's. If it declines, receive_requests gets the request.
  bool try_start_request(const NbdRequestHeader& request, ByteSpan payload);
  bool try_start_partial_write(const NbdRequestHeader& request, ByteSpan payload_prefix);
  // Returns how many of bytes belong to the payload.
  size_t continue_partial_write(ByteSpan bytes);
  Task<> watch_partial_write();
  bool try_serve_without_disk(const NbdRequestHeader& request);

  Task<> report_progress_periodically();
  void record_arrival() { arrival_time_ = Scheduler::get_current().get_iteration_start_time(); }
  bool has_too_many_requests() const;
  bool has_too_much_output() const;
  Task<Status> finish_outstanding_requests();
  Task<Status> disconnect(uint64_t cookie);
  Task<Status> confirm_detachment(uint64_t cookie);
  Task<Status> probe_client_for_tracker();
  void refuse_request(const NbdRequestHeader& request, const Status& status);

  bool fits_private_space(uint32_t payload_size) const;
  bool needs_spare_space() const;
  Task<> wait_for_write_progress();
  Task<Status> receive_write(NbdRequestHeader request);
  Task<Status> receive_payload(Buffer payload, size_t& received_size);
  // payload_buffer is empty, or is an allocation of its own that holds payload.
  void start_write(const NbdRequestHeader& request, ByteSpan payload, Buffer payload_buffer,
                   std::optional<SharedBufferPool::Permit> permit);
  Status submit_write(const NbdRequestHeader& request, bool is_client_waiting,
                      MonotonicTime arrival_time, ByteSpan payload, ByteSpan reference = {});
  Task<> store_payload(QueuedWrite& write);
  Task<Status> submit_queued_writes();
  Task<Status> acknowledge_writes();

  bool try_serve_from_cache(const NbdRequestHeader& request);
  std::optional<ReplySpace> try_reserve_private_space(uint64_t size) const;
  Task<ReplySpace> reserve_space(uint64_t size);
  Task<ReplySpace> reserve_shared_space(uint64_t size);
  Task<> run_query(NbdRequestHeader request, ReplySpace space, MonotonicTime arrival_time);
  Task<> release_space_during(ReplySpace& space, Duration delay);
  Task<Status> serve_floor_requests();
  Task<> refresh_floor(NbdRequestHeader request);
  Task<Status> handle_block_status(const NbdRequestHeader& request);
  Task<Status> handle_cache(const NbdRequestHeader& request);

  NbdConnection& connection_;
  Channel* const channel_;  // The connection's socket, if that is multiplexed.
  const ExportChoice choice_;
  exports::Attachment& attachment_;
  SharedBufferPool& buffer_pool_;
  const std::shared_ptr<SharedBufferPool::DiskQuota> quota_;
  const NbdServerOptions& options_;
  const bool has_numbered_writes_;
  ReplyWriter replies_;

  FlushHistory flushes_;
  MonotonicTime arrival_time_;  // Of the input that is being parsed.
  std::optional<PartialWrite> partial_write_;
  std::deque<QueuedWrite> queued_writes_;  // In the order received.
  uint64_t queued_bytes_ = 0;
  uint64_t private_queued_bytes_ = 0;
  Condition has_queued_write_;
  std::deque<PendingWrite> pending_writes_;
  uint64_t private_query_bytes_ = 0;  // Reserved until the reply is queued.
  uint64_t shared_query_bytes_ = 0;   // Reserved until the reply is sent.
  bool ignores_requests_ = false;
  bool is_disconnecting_ = false;
  bool reports_floors_ = false;  // The client has sent one.
  bool is_awaiting_header_ = false;
  Condition has_pending_write_;
  Condition has_finished_request_;
  SharedBufferPool::StallWatch stall_watch_;
  TaskGroup partial_write_watch_;
  TaskGroup queries_;
  TaskGroup payload_puts_;
  FirstResult close_reason_;
};

}  // namespace varve::nbd
