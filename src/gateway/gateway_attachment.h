#pragma once

#include <deque>

#include "gateway/client_floor.h"
#include "gateway/gateway_router.h"
#include "gateway/origins/client_origin.h"
#include "gateway/replay_buffer.h"
#include "nbd/nbd_client.h"

namespace varve::gateway {

// One session of the cluster, kept across any number of connections to its changing owner.
//
// Every request is kept until it has a reply, and every write gets the next number. A new
// connection resumes the same session and resends those requests in order; the owner skips the
// writes that it has applied. The numbers also serve as this Attachment's sequence numbers. Once
// the session is fenced or the disk is gone, every request fails, and the client's connection stays
// open. Thread: the event loop of the router.
class GatewayAttachment : public exports::Attachment {
 public:
  static nbd::ExportChoice make_choice(std::string export_name);
  static nbd::ExportChoice make_resumption_choice(const exports::ExportInfo& info,
                                                  Duration owner_unresponsive_duration = {});

  // Without opened, it resumes the session that info describes, which former_address, if not
  // empty, has served last. If final_error is not ok, every request fails with it instead.
  GatewayAttachment(GatewayRouter& router, ClientOrigin origin, exports::ExportInfo info,
                    std::optional<nbd::OpenedExport> opened = {}, std::string former_address = {},
                    Status final_error = {});
  ~GatewayAttachment() override;

  // The numbers of the writes are then their cookies. buffer outlives the attachment.
  void set_replay_buffer(ReplayBuffer& buffer) {
    replay_buffer_ = &buffer;
    number_bounds_ = &buffer.get_number_bounds();
    if (route_.server != nullptr) buffer.set_server_address(route_.server->get_address());
  }

  const ClientOrigin& get_origin() const { return origin_; }
  // handle_end is called by the destructor, or with false after the detachment that it starts.
  void set_end_handler(std::function<void(bool is_suspended)> handle_end) {
    handle_end_ = std::move(handle_end);
  }
  // Orders the writes with those of the other sessions of origin. It precedes the first request.
  void join_floor(ClientFloors& floors, std::string origin) {
    floor_.emplace(floors, std::move(origin), [this] { return read_floor(); });
  }
  // Each probe of the client takes a byte of its next reply, as on TCP.
  void limit_probes() { has_limited_probes_ = true; }
  // The destructor does not detach a suspended session, since its client may reconnect.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }

  const exports::ExportInfo& get_info() const override { return info_; }
  void set_client_probe(ClientProbe probe) override { probe_client_ = std::move(probe); }
  bool try_admit(bool is_write, uint64_t payload_size) override;
  Task<Status> admit(bool is_write, uint64_t payload_size) override;
  Result<SequenceNumber> submit_write(const exports::WriteRequest& request) override;
  bool do_writes_wait() const override { return do_writes_wait_; }
  SequenceNumber get_durable_sequence() const override;
  // Returns the error of a refused write once; the durable sequence passes it only afterwards.
  Task<Status> wait_until_durable(SequenceNumber sequence) override;
  Task<Result<BufferChain>> read(uint64_t offset, uint32_t length) override;
  Task<Result<std::vector<exports::AllocationExtent>>> get_allocation(
      uint64_t offset, uint64_t length, size_t max_extent_count) override;
  Task<Status> prefetch(uint64_t offset, uint64_t length) override;
  Task<Status> wait_until_closed() override;
  void record_tracker_probe() override { ++probe_count_; }

 private:
  struct PendingWrite {
    nbd::NbdRequest request;  // The cookie is the number.
    MonotonicTime start_time;
    size_t send_count = 0;
    std::optional<Status> outcome;
  };
  struct PendingQuery {
    nbd::NbdRequest request;
    MonotonicTime start_time;
    Future<Result<nbd::NbdReply>> reply;
  };

  // These return the current time.
  MonotonicTime add_pending_request();
  MonotonicTime record_reply();
  void send_writes();
  void send_floor();
  void handle_write_reply(PendingWrite& write, const Status& status);
  void complete_write(PendingWrite& write, Status status);
  void drop_durable_writes();
  Task<Result<nbd::NbdReply>> run_query(nbd::NbdCommand command, uint64_t offset, uint64_t length,
                                        uint16_t flags = 0);
  void send_query(const nbd::NbdRequest& request);
  Task<exports::Floor> read_floor();

  Status check_resumed_export(const exports::ExportInfo& info);
  void adopt_connection(nbd::OpenedExport opened);
  Task<Status> confirm_client();
  Task<> abandon_connection_after(Task<Status> task);
  void abandon_connection();
  bool has_outlasted_outage();
  Duration measure_stall();
  std::optional<MonotonicTime> get_oldest_request_time() const;
  int64_t get_timeout_factor() const;
  bool may_replace_responsive_owner(Duration stall) const;
  std::optional<Duration> poll_owner(Duration stall, bool has_check_slot);
  Task<Result<std::optional<nbd::OpenedExport>>> check_owner(Duration unresponsive_duration);
  Task<Result<nbd::OpenedExport>> find_next_connection();
  Task<> maintain_connection();

  GatewayRouter& router_;
  Runtime& runtime_;
  const ClientOrigin origin_;
  exports::ExportInfo info_;
  const std::string former_address_;
  ClientProbe probe_client_;
  bool has_limited_probes_ = false;
  size_t probe_count_ = 0;  // Since the last reply.
  ReplayBuffer* replay_buffer_ = nullptr;
  std::function<void(bool is_suspended)> handle_end_ = [](bool) {};
  Status final_error_;
  bool is_suspended_ = false;
  Future<Status> close_reason_;

  RequestNumberBounds own_number_bounds_;  // Unused if there is a replay buffer.
  RequestNumberBounds* number_bounds_ = &own_number_bounds_;
  uint64_t last_write_number_ = 0;
  std::deque<PendingWrite> writes_;  // All above the durable sequence.
  size_t held_write_count_ = 0;      // At the end of writes_, and not sent on this connection.
  uint64_t held_size_ = 0;
  MonotonicTime burst_end_time_ = MonotonicTime::min();
  bool do_writes_wait_ = false;
  TickFollower::Holder holder_;
  uint64_t pending_payload_size_ = 0;
  Condition has_completed_write_;
  uint64_t last_query_cookie_ = uint64_t{1} << 63;
  absl::btree_map<uint64_t, PendingQuery> queries_;
  // No write is sent until the queries up to this cookie are complete.
  uint64_t last_awaited_query_cookie_ = 0;
  size_t pending_request_count_ = 0;

  AttachmentRoute route_;
  nbd::OwnerCheckSchedule check_schedule_;
  size_t successor_index_ = 0;
  std::optional<MonotonicTime> first_failed_check_time_;  // Of that successor.
  // A check opens another connection even if nothing has changed, so the requests start again.
  bool does_check_restart_requests_ = false;
  // The factor applies while the oldest pending request is the one that began at this time.
  std::optional<MonotonicTime> restarted_request_time_;
  int64_t timeout_factor_ = 1;
  std::unique_ptr<nbd::NbdClient> client_;
  nbd::Channel* channel_ = nullptr;  // Of client_, if that is multiplexed.
  bool is_connection_usable_ = false;
  MonotonicTime last_outage_time_ = MonotonicTime::min();  // The server had long been unresponsive.
  std::optional<FloorMember> floor_;
  TaskGroup connection_tasks_;
  TaskGroup tasks_;
};

}  // namespace varve::gateway
