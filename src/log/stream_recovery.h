#pragma once

#include "base/hash.h"
#include "log/batch_coding.h"
#include "log/log_protocol.h"
#include "log/payload_read_window.h"
#include "log/stream_options.h"
#include "log/stream_record.h"
#include "meta/cluster/node_context.h"
#include "runtime/task_group.h"

namespace varve::log {

// The unfolded entries of a fenced stream whose end is recorded. Thread: one event loop.
class RecoveredStream {
 public:
  // Fences the stream, seals its segments, records its end or adopts the recorded one, and waits
  // until the former writer can confirm no read. Safe at any time, and concurrently on many nodes.
  // Returns kNotFound if the stream has been deleted, or kUnavailable, naming the nodes that it
  // needs, if it cannot finish now; the caller retries.
  static Task<Result<std::shared_ptr<RecoveredStream>>> recover(meta::NodeContext context,
                                                                StreamId id, StreamOptions options);

  // Opens acknowledged batches that the writer holds for a handover. It fences nothing.
  static Task<Result<std::shared_ptr<RecoveredStream>>> open_held_batches(meta::NodeContext context,
                                                                          StreamId id,
                                                                          BatchNumber first_batch,
                                                                          BatchNumber last_batch,
                                                                          StreamOptions options);

  // The final root of the stream; zero if it never folded.
  Hash get_root() const { return root_; }
  bool is_handover() const { return is_handover_; }
  uint32_t get_accepted_loss_count() const { return accepted_loss_count_; }
  // Returns the entries of one disk that follow the fold point, in order, without payloads. Calls
  // for many disks share their requests to the log nodes. Both reads return kUnavailable if no
  // holder of a batch responds, or the stream has been deleted.
  Task<Result<std::vector<RecoveredEntry>>> read_entries(DiskId disk_id);
  // Returns the verified payloads, in order, coalescing the reads.
  Task<Result<std::vector<Buffer>>> read_payloads(std::vector<PayloadLocation> locations);
  PayloadReadWindow& get_read_window() { return *read_window_; }
  // Call it before the first read, with the window of the thread's other recovered streams.
  void share_read_window(std::shared_ptr<PayloadReadWindow> window) {
    read_window_ = std::move(window);
  }

 private:
  using EntryList = Result<std::vector<RecoveredEntry>>;

  RecoveredStream(meta::NodeContext context, StreamId id, StreamOptions options,
                  const StreamRecord& record, Hash root);

  Task<> serve_entry_requests();
  // Returns the entries of the disks in request, in order.
  Task<Result<std::vector<IndexedEntry>>> collect_entries(ReadEntriesRequest request);
  // Reads those of locations[index], for each of indexes, whose element of payloads is empty.
  // pieces keeps what one fragment has of a payload, until another call reads a second.
  Task<Status> fetch_payloads(NodeId node_id, std::span<const size_t> indexes,
                              std::span<const PayloadLocation> locations,
                              std::span<PayloadPiece> pieces, std::span<Buffer> payloads);
  void prefer_holder(NodeId node_id);

  meta::NodeContext context_;
  const StreamId id_;
  const StreamOptions options_;
  const Hash root_;
  const ChecksumKey checksum_key_;
  const BatchNumber folded_through_;
  const BatchNumber last_batch_;
  const uint32_t accepted_loss_count_;
  const bool is_handover_;
  std::vector<NodeId> holders_;  // The one that responded most recently is first.
  std::shared_ptr<PayloadReadWindow> read_window_ = std::make_shared<PayloadReadWindow>();
  std::map<DiskId, Future<EntryList>> entry_requests_;
  TaskGroup tasks_;
};

// Deletes the record of a recovered stream, which no disk record may name any more. Log nodes then
// drop its batches.
Task<Status> delete_stream(meta::NodeContext context, StreamId id);

}  // namespace varve::log
