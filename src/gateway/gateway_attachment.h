#pragma once

#include "gateway/origins/client_origin.h"
#include "gateway/request_forwarder.h"

namespace varve::gateway {

// One session of the cluster, kept across any number of connections to its changing owner.
//
// It decides when to look for another owner, and gives each new connection to its RequestForwarder.
// Once the session is fenced or the disk is gone, every request fails, and the client's connection
// stays open. Thread: the event loop of the router.
class GatewayAttachment final : public exports::Session {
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

  RequestForwarder& get_forwarder() { return forwarder_; }
  // record_address gets the address of the present server, if there is one, and of each later one.
  // It may be empty.
  void set_address_recorder(std::function<void(std::string_view)> record_address);
  // handle_size gets the disk's size from each later connection, before that has a request.
  void set_size_handler(std::function<void(uint64_t size_bytes)> handle_size) {
    handle_size_ = std::move(handle_size);
  }
  // The result is set once there is another connection, or there can be none.
  Future<Status> replace_connection();

  const ClientOrigin& get_origin() const { return origin_; }
  // handle_end is called by the destructor, or with false after the detachment that it starts.
  void set_end_handler(std::function<void(bool is_suspended)> handle_end) {
    handle_end_ = std::move(handle_end);
  }
  // The destructor does not detach a suspended session, since its client may reconnect.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }

  const exports::ExportInfo& get_info() const override { return info_; }
  // Returns when the client's connection must close, with the reason.
  Task<Status> wait_until_closed() { return close_reason_.wait_for_value(); }

 private:
  Status check_resumed_export(const exports::ExportInfo& info);
  void adopt_connection(nbd::OpenedExport opened);
  Task<Status> confirm_client();
  Task<> abandon_connection_after(Task<Status> task);
  bool has_outlasted_outage();
  Duration measure_stall();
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
  std::function<void(std::string_view)> record_address_;
  std::function<void(bool is_suspended)> handle_end_ = [](bool) {};
  std::function<void(uint64_t size_bytes)> handle_size_ = [](uint64_t) {};
  Future<Status> next_connection_;
  Status final_error_;
  bool is_suspended_ = false;
  Future<Status> close_reason_;

  AttachmentRoute route_;
  RequestForwarder forwarder_{router_, route_};
  nbd::OwnerCheckSchedule check_schedule_;
  size_t successor_index_ = 0;
  std::optional<MonotonicTime> first_failed_check_time_;  // Of that successor.
  // A check opens another connection even if nothing has changed, so the requests start again.
  bool does_check_restart_requests_ = false;
  // The factor applies while the oldest pending request is the one that began at this time.
  std::optional<MonotonicTime> restarted_request_time_;
  int64_t timeout_factor_ = 1;
  MonotonicTime last_outage_time_ = MonotonicTime::min();  // The server had long been unresponsive.
  TaskGroup connection_tasks_;
  TaskGroup tasks_;
};

}  // namespace varve::gateway
