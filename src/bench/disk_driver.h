#pragma once

#include "bench/read_verifier.h"
#include "bench/statistics.h"
#include "bench/workload.h"
#include "checker/client_history.h"
#include "nbd/nbd_client.h"
#include "runtime/runtime.h"

namespace varve::bench {

// What the DiskDrivers of one event loop share.
struct DriverContext {
  Runtime& runtime;
  const rpc::TlsContext* tls;
  const BenchOptions& options;  // Resolved, with nbd_addresses not empty.
  checker::PayloadCodec codec{*options.seed, options.corpus};
  checker::ClientHistory history{*options.seed};  // Filled only if options.history_path is set.
  bench::BenchResult result;
};

// Emulates the guest of one disk. It verifies every read. When its connection fails or stalls, it
// connects to the next address and resends the pending requests in order, as QEMU does. An NBD
// error or wrong data fails the disk for good. Thread: that of the context.
class DiskDriver {
 public:
  // The first options.fill_size bytes of the disk hold initial_content, and the rest zeros.
  DiskDriver(DriverContext& context, std::string disk_name, uint32_t disk_index,
             checker::ContentId initial_content);

  Task<Status> attach();
  // Writes content to the extents of get_fill_layout.
  Task<Status> fill_disk(checker::ContentId content);
  // Runs the warm-up, from start_time, and the measurement.
  Task<Status> run_workload(MonotonicTime start_time);
  // Reads a uniform sample of the ranges that run_workload wrote.
  Task<Status> read_back_samples();
  Task<Status> detach();

  uint32_t get_disk_index() const { return disk_index_; }

 private:
  struct ScheduledRequest {
    DiskRequest request;
    MonotonicTime due_time;
  };
  struct PendingRequest : ScheduledRequest {
    MonotonicTime send_time{};
    size_t record_index = 0;
    ReadVerifier::ReadTicket read_ticket{};
    absl::InlinedVector<ReadVerifier::WriteTicket, 1> write_tickets{};
  };
  // Is given the current time whenever a queue slot is free, until it returns no request.
  using RequestSource = absl::AnyInvocable<std::optional<ScheduledRequest>(MonotonicTime)>;

  Task<Status> run_requests(RequestSource source, size_t queue_depth);
  Task<Status> reconnect();
  void start_request(const ScheduledRequest& scheduled);
  void send_request(uint64_t request_id, PendingRequest& pending);
  void handle_reply(uint64_t request_id, const Result<nbd::NbdReply>& reply);
  Status verify_read(const PendingRequest& pending, const Buffer& data, MonotonicTime now);
  void sample_write(const DiskRequest& request);
  void fail_disk(const Status& cause);
  bool is_recording_history() const { return !context_.options.history_path.empty(); }

  DriverContext& context_;
  std::string disk_name_;
  uint32_t disk_index_;
  size_t address_index_;
  ReadVerifier verifier_;
  checker::RecordedAttachment attachment_;
  std::optional<RequestRecorder> recorder_;  // During run_workload.
  std::vector<DiskRequest> sampled_writes_;
  uint64_t write_count_ = 0;
  uint64_t next_request_id_ = 0;
  absl::btree_map<uint64_t, PendingRequest> pending_requests_;
  // The last completion, or the time at which the queue last ceased to be empty.
  MonotonicTime progress_time_;
  MonotonicTime attach_time_;
  Status connection_status_;
  Status status_;
  Condition has_reply_;
  std::unique_ptr<nbd::NbdClient> client_;
};

}  // namespace varve::bench
