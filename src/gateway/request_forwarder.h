#pragma once

#include "gateway/client_floor.h"
#include "gateway/front_end.h"
#include "gateway/gateway_router.h"
#include "gateway/owner_connection.h"
#include "gateway/vector_queue.h"

namespace varve::gateway {

// What a gateway knows of the last request number that the owner has applied for an attachment.
struct RequestNumberBounds {
  uint64_t last_acknowledged = 0;
  uint64_t last_sent = 0;
  bool is_violated = false;  // An owner has reported a number outside the two.
};

// The table of one session's pending requests, which is also its send queue: when the multiplexed
// connection sends, it reads the table, and encrypts each payload where the front end has received
// it. A request therefore costs no copy, allocation or coroutine. On a new connection the table is
// sent again from its start, and the owner skips the writes that it has applied.
//
// Writes leave in the order of their numbers, and queries (read, block status and cache requests)
// pass them. Thread: the event loop of the router.
class RequestForwarder final : private OwnerConnection::Listener {
 public:
  RequestForwarder(GatewayRouter& router, AttachmentRoute& route);
  RequestForwarder(const RequestForwarder&) = delete;
  ~RequestForwarder();

  // Both stay valid until remove_front_end, after which nothing more is sent. Each field of
  // number_bounds is updated in place by one store.
  void set_front_end(FrontEnd& front_end, RequestNumberBounds& number_bounds);
  void remove_front_end();
  FrontEnd* get_front_end() const { return front_end_; }
  RequestNumberBounds& get_number_bounds() { return *number_bounds_; }
  // Orders the writes with those of the other sessions of origin. It precedes the first request.
  void join_floor(ClientFloors& floors, std::string origin);

  // It may complete request before it returns.
  void submit_request(const ClientRequest& request);
  // Whether the last write waits for a tick, as the next one then probably will.
  bool do_writes_wait() const { return do_writes_wait_; }

  // Replaces the connection, and sends every pending request on the new one.
  void use_connection(nbd::OpenedExport opened);
  // Null before the first connection, and after fail_all_requests.
  OwnerConnection* get_connection() const { return connection_.get(); }
  bool is_connection_usable() const { return is_connection_usable_; }
  // Sends nothing more on it, and notifies the route's needs_check. Replies still count.
  void abandon_connection();
  // Returns the connection if a detachment can follow on it, and otherwise closes it.
  std::unique_ptr<OwnerConnection> release_connection();
  // Also fails every later request.
  void fail_all_requests(Status error);

  size_t get_pending_count() const { return writes_.size() + query_count_; }
  std::optional<MonotonicTime> get_oldest_request_time() const;

 private:
  struct PendingWrite {
    ClientRequest request;
    MonotonicTime start_time;
    uint32_t send_count = 0;  // Without those sends that have a reply.
  };
  struct PendingQuery {
    ClientRequest request;
    MonotonicTime start_time;
    bool is_pending = false;  // Otherwise the slot is free.
    bool is_sent = false;     // On the present connection.
    bool is_awaited = false;  // No write is sent until it is complete.
  };

  void submit_write(const ClientRequest& request);
  // Returns the index of the query's slot.
  uint32_t submit_query(const ClientRequest& request);
  void queue_query(uint32_t slot_index);
  Task<> wait_for_floor_refresh();
  Task<exports::Floor> read_floor();
  void update_route(MonotonicTime now);
  MonotonicTime record_reply();
  void request_output();
  void stop_listening();

  bool write_output(nbd::FrameQueue& frame, size_t max_size) override;
  bool can_start_write() const;
  void append_write_header(nbd::FrameQueue& frame);
  void append_query(nbd::FrameQueue& frame);

  Result<std::span<const MutableByteSpan>> begin_read_data(uint64_t cookie, uint64_t offset,
                                                           uint32_t size) override;
  Status handle_reply(const OwnerReply& reply) override;
  Status handle_write_reply(const OwnerReply& reply);
  Status handle_query_reply(const OwnerReply& reply);
  PendingQuery* find_sent_query(uint64_t cookie);
  void complete_query(uint32_t slot_index, const OwnerReply& reply);

  GatewayRouter& router_;
  Runtime& runtime_;
  AttachmentRoute& route_;
  FrontEnd* front_end_ = nullptr;
  RequestNumberBounds* number_bounds_ = &initial_number_bounds_;
  std::unique_ptr<OwnerConnection> connection_;
  bool is_connection_usable_ = false;
  bool do_writes_wait_ = false;
  bool is_awaiting_refresh_ = false;
  bool is_read_reply_open_ = false;
  Status final_error_;

  VectorQueue<PendingWrite> writes_;  // By number.
  // The writes before this index are wholly sent on the present connection. If the next one has
  // been started, it lacks unsent_payload_size_ bytes.
  size_t sent_write_count_ = 0;
  size_t unsent_payload_size_ = 0;
  uint64_t held_size_ = 0;  // Of the writes since the last send.
  MonotonicTime burst_end_time_ = MonotonicTime::min();
  TickFollower::Holder holder_;
  std::optional<FloorMember> floor_;

  std::vector<PendingQuery> queries_;  // A query's cookie has the index of its slot.
  std::vector<uint32_t> free_slot_indexes_;
  VectorQueue<uint32_t> unsent_slot_indexes_;
  size_t query_count_ = 0;
  size_t awaited_query_count_ = 0;
  std::map<uint32_t, Future<exports::Floor>> floor_replies_;  // By slot index.

  RequestNumberBounds initial_number_bounds_;  // Used without a front end.
  TaskGroup tasks_;
};

}  // namespace varve::gateway
