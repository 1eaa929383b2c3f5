#pragma once

#include <deque>
#include <variant>

#include "log/batch_reader.h"
#include "log/frame_writer.h"
#include "meta/cluster/node_context.h"
#include "rpc/rpc_server.h"
#include "runtime/serial_writer_detector.h"

namespace varve::log {

struct LogNodeStatus {
  uint64_t start_count = 0;
  // The node counts as lost for segments that name this start count or a lower one.
  uint64_t lost_through_start_count = 0;
  uint64_t file_bytes = 0;
  uint64_t batch_bytes = 0;  // Of the batches that are not known to be folded.
  bool is_full = false;
  Status device_status;  // After an error the node refuses every request until it restarts.
};

// The log role: stores batches, renews leases, and seals streams for recovery. A seal covers all
// segments of a stream. It is kept only in memory, because a new start count refuses every append
// to an earlier segment.
// Thread: one event loop. Destroy the RpcServer first.
class LogNode {
 public:
  // Scans the files, obtains a start count from etcd, waiting through an outage, and registers the
  // handlers. The caller makes server listen afterwards.
  static Task<Result<std::unique_ptr<LogNode>>> open(meta::NodeContext context,
                                                     rpc::RpcServer& server,
                                                     LogNodeOptions options);

  // Instead of open, for a log whose device is left out: every request fails with error.
  static void refuse_requests(rpc::RpcServer& server, Status error);

  LogNodeStatus get_status() const;
  Status get_device_status() const { return frames_->get_device_status(); }
  // Of the entries, folded or not, that the files held at the start.
  WallTime get_latest_scanned_timestamp() const { return latest_scanned_timestamp_; }
  // Refuses all further requests, and acknowledges no pending one.
  LogHandover stop_for_restart();

 private:
  // A batch that waits for the device.
  struct PendingBatch {
    std::shared_ptr<IndexedStream> stream;
    StoredBatch stored;
    uint32_t entry_count = 0;
    meta::SealToken token{};  // At the time of its admission.
    // An append has a responder; the copy of a recoverer has a future.
    std::variant<rpc::RpcServer::Responder, Future<Status>> recipient;
  };

  LogNode(meta::NodeContext context, LogNodeOptions options);

  Task<Status> start();
  void register_handlers(rpc::RpcServer& server);
  Task<> run_high_water_mark_publisher();
  Task<> run_stream_refresher();

  // An error if a request for node_id must be refused.
  Status check_request(NodeId node_id) const;
  bool is_full() const;
  AppendOutcome admit_append(const AppendHeader& header, IndexedStream& stream);
  // pieces form a verified batch, and the first has its whole prefix.
  void store_batch(PendingBatch pending, std::span<const ByteSpan> pieces, bool is_periodic);
  void finish_oldest_batch(Result<BatchLocation> location);
  Task<Result<std::shared_ptr<IndexedStream>>> seal_stream(RecoveryTarget target);

  void handle_append(bool is_periodic, rpc::DirectRequest request,
                     rpc::RpcServer::Responder responder);
  Task<Result<LogProbeResponse>> handle_probe(LogProbeRequest request);
  Task<Result<ReplaceFilesResponse>> handle_replace_files(ReplaceFilesRequest request);
  Task<Result<SealResponse>> handle_seal(SealRequest request);
  Task<Result<ReadEntriesResponse>> handle_read_entries(ReadEntriesRequest request);
  Task<Result<BufferChain>> handle_read_payloads(Buffer body);
  Task<Result<BufferChain>> handle_read_batch(Buffer body);
  Task<Result<CopyBatchResponse>> handle_copy_batch(CopyBatchRequest request);

  meta::NodeContext context_;
  const LogNodeOptions options_;
  LogNodeRegistration registration_;
  SerialWriterDetector serial_writer_;
  CommitBarrier commit_barrier_;
  std::optional<FrameWriter> frames_;
  LogIndex streams_;
  std::deque<PendingBatch> pending_batches_;  // In the order in which frames_ commits them.
  BatchReader reader_;
  WallTime latest_scanned_timestamp_;
  uint64_t first_intact_start_count_ = 0;
  bool is_stopped_ = false;
  TaskGroup tasks_;
};

}  // namespace varve::log
