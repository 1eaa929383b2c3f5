#pragma once

#include "exports/attachment_name.h"
#include "gateway/origin_table.h"
#include "nbd/flush_history.h"
#include "vhost/device.h"

namespace varve::gateway {

// Serves one vhost-user connection from a session of a named attachment. Payloads are encrypted
// from the guest's memory, and a read's data is copied there.
//
// The session's id and its request numbers are in the inflight region, which the hypervisor passes
// to the next gateway. That resumes the session, so the owner applies each write once.
// Thread: the event loop of router, which is a UringRuntime.
class VhostFrontEnd final : private FrontEnd, private vhost::Disk {
 public:
  struct Services {
    GatewayRouter& router;
    OriginTable& origins;
    ClientFloors& floors;
  };

  // is_resumed says that the hypervisor opened socket with an earlier gateway.
  VhostFrontEnd(Services services, exports::AttachmentName name, std::unique_ptr<Socket> socket,
                vhost::InflightRegion region, bool is_resumed);
  VhostFrontEnd(const VhostFrontEnd&) = delete;
  ~VhostFrontEnd() { close_disk(); }

  // Returns when the connection must close, with the reason.
  Task<Status> run(vhost::Device::StateHandler record_state);
  bool is_client_connected() const;
  // Asks the owner for the disk's size, and tells the guest if that has grown.
  Future<Status> refresh_size();

 private:
  struct SessionRecord;

  SessionRecord& get_record() const;
  Task<Status> wait_for_hangup();
  Task<Status> open_session();
  Task<> open_session_with_retries();
  void use_session(std::unique_ptr<GatewayAttachment> attachment);

  Task<Status> open_disk() override;
  void start_opening_disk() override;
  Task<> fetch_disk_size() override;
  void close_disk() override;
  void submit_request(uint64_t number, const vhost::BlockRequest& request,
                      bool is_replayed) override;
  void report_memory_fault() override;

  ByteSpan get_payload(uint64_t number, uint32_t offset) override;
  std::span<const MutableByteSpan> begin_read_reply(uint64_t number) override;
  void cancel_read_reply() override {}
  void complete_request(uint64_t number, const Status& status) override;
  void complete_block_status(uint64_t number,
                             std::span<const exports::AllocationExtent> extents) override;
  Task<Status> probe_client() override { return socket_->confirm_peer(); }
  size_t get_remaining_probe_count() const override { return SIZE_MAX; }

  const Services services_;
  const exports::AttachmentName name_;
  const std::unique_ptr<Socket> socket_;
  const ClientOrigin origin_;
  const bool is_resumed_;
  vhost::Device device_;
  std::unique_ptr<GatewayAttachment> attachment_;
  nbd::FlushHistory flushes_;
  std::vector<MutableByteSpan> read_destinations_;
  StatusCode last_error_code_ = StatusCode::kOk;
  // This process has closed the connection of a running guest, so the hypervisor will return.
  bool is_reconnecting_ = false;
  Future<Status> memory_error_;
  Condition has_session_;
  TaskGroup session_tasks_;
};

}  // namespace varve::gateway
