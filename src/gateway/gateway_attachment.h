#pragma once

#include "gateway/gateway_router.h"
#include "nbd/nbd_client.h"

namespace varve::gateway {

// One attachment of the cluster, kept across any number of connections to its changing owner.
//
// Every request gets the next number and is kept until it is answered. A new connection resumes the
// same attachment and resends those requests in order; the owner skips the writes that it has
// applied. The numbers also serve as this Attachment's sequence numbers.
// Once the attachment is fenced or the disk is gone, every request fails. The client's connection
// stays open, because a client that reconnected would resend its writes as the newest attachment.
// Thread: the event loop of the router.
class GatewayAttachment : public exports::Attachment {
 public:
  static nbd::ExportChoice make_choice(std::string export_name);

  GatewayAttachment(GatewayRouter& router, nbd::OpenedExport opened);
  ~GatewayAttachment() override;

  const exports::ExportInfo& get_info() const override { return info_; }
  bool try_admit(bool is_write, uint64_t payload_size) override;
  Task<Status> admit(bool is_write, uint64_t payload_size) override;
  Result<SequenceNumber> submit_write(const exports::WriteRequest& request) override;
  SequenceNumber get_durable_sequence() const override;
  // Returns the error of a refused write once; the durable sequence passes it only afterwards.
  Task<Status> wait_until_durable(SequenceNumber sequence) override;
  Task<Result<BufferChain>> read(uint64_t offset, uint32_t length) override;
  Task<Result<std::vector<exports::AllocationExtent>>> get_allocation(uint64_t offset,
                                                                      uint64_t length) override;
  Task<Status> prefetch(uint64_t offset, uint64_t length) override;
  Task<Status> wait_until_closed() override;

 private:
  struct PendingRequest {
    nbd::NbdRequest request;
    std::optional<Future<Result<nbd::NbdReply>>> reply;  // Empty for a write.
    size_t pending_send_count = 0;
  };

  uint64_t add_request(PendingRequest pending);
  Task<Result<nbd::NbdReply>> run_query(nbd::NbdCommand command, uint64_t offset, uint64_t length);
  void send_request(PendingRequest& pending);
  void handle_reply(uint64_t number, Result<nbd::NbdReply> reply);
  void complete_request(uint64_t number, Result<nbd::NbdReply> reply);

  void adopt_connection(nbd::OpenedExport opened);
  Task<> watch_connection();
  void abandon_connection();
  nbd::ExportChoice make_resumption_choice(Duration owner_unresponsive_duration) const;
  bool has_outlasted_outage();
  Task<Result<nbd::OpenedExport>> find_next_connection();
  Task<> maintain_connection();

  GatewayRouter& router_;
  Runtime& runtime_;
  const exports::ExportInfo info_;
  nbd::OwnerCheckSchedule check_schedule_;
  Status final_error_;

  uint64_t last_number_ = 0;
  absl::btree_map<uint64_t, PendingRequest> pending_requests_;
  // The writes above the durable sequence that have not succeeded: OK while unanswered.
  absl::btree_map<uint64_t, Status> incomplete_writes_;
  uint64_t pending_payload_size_ = 0;
  Condition has_completed_write_;

  std::string server_address_;
  std::unique_ptr<nbd::NbdClient> client_;
  bool is_connection_usable_ = false;
  MonotonicTime last_progress_time_;
  MonotonicTime last_outage_time_ = MonotonicTime::min();  // The server had long been silent.
  Condition has_lost_connection_;
  Condition has_work_;  // The first unanswered request, or a lost connection.
  TaskGroup connection_tasks_;
  TaskGroup tasks_;
};

}  // namespace varve::gateway
