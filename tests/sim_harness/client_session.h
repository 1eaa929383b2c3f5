#pragma once

#include "nbd/nbd_client.h"
#include "sim_harness/workload_state.h"

namespace varve {

struct TrafficProfile {
  size_t queue_depth = 1;
  Duration max_think_time{};  // Before each burst of requests.
  double read_ratio = 0;
  double unaligned_ratio = 0;
  double duplicate_ratio = 0;
  uint64_t max_block_count = 1;  // Of one request.

  static TrafficProfile draw(simulator::Random& random);
};

// One NBD connection that sends random requests and records them in the history.
class ClientSession {
 public:
  static Task<Result<std::unique_ptr<ClientSession>>> open(WorkloadState& state, TrackedDisk& disk,
                                                           std::string address);
  ClientSession(WorkloadState& state, TrackedDisk& disk, std::unique_ptr<nbd::NbdClient> client,
                checker::RecordedAttachment attachment)
      : state_(state), disk_(disk), attachment_(attachment), client_(std::move(client)) {}

  // Sends request_count requests and waits for the replies. It stops at the first error.
  Task<Status> send_requests(TrafficProfile profile, size_t request_count);
  Task<Status> read_whole_disk();
  // How long the oldest pending request has gone without any reply.
  Duration get_stall_duration() const;

 private:
  nbd::NbdRequest draw_range(const TrafficProfile& profile);
  checker::ContentId draw_content(const TrafficProfile& profile);
  void submit_read(nbd::NbdRequest request);
  void submit_write(nbd::NbdRequest request, const TrafficProfile& profile);
  void begin_request();
  void complete_request(const Status& status);
  Task<Status> wait_for_pending_count(size_t max_count);

  WorkloadState& state_;
  TrackedDisk& disk_;
  checker::RecordedAttachment attachment_;
  size_t pending_count_ = 0;
  Duration progress_time_{};
  Status status_;
  Condition has_reply_;
  std::unique_ptr<nbd::NbdClient> client_;
};

}  // namespace varve
