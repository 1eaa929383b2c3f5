#pragma once

#include "base/checksum.h"
#include "disk/catalog/stream_table.h"
#include "disk/protocol/thread_assignment.h"
#include "history/disk_history.h"
#include "log/stream_writer.h"

namespace varve::disk {

class ReadQueue;

struct DiskServerOptions {
  // Per server thread. A fold starts at fold_threshold_bytes or after max_fold_delay. Admission
  // follows the pace of the fold as the unfolded bytes approach max_unfolded_bytes. Both are up to
  // twice as large in a large cluster; see ServerContext::scale_fold_size.
  uint64_t fold_threshold_bytes = 64 * mebibyte;
  uint64_t max_unfolded_bytes = 512 * mebibyte;
  Duration max_fold_delay = 10s;
  // Writes wait while this many bytes of their stream, or of their disk, are not yet durable.
  // A slow log lowers the former; see LogWindow.
  uint64_t max_in_flight_bytes = 4 * mebibyte;
  uint64_t max_disk_in_flight_bytes = mebibyte;
  // Writes of at least min_stored_write_size bypass the log once an attachment has sent
  // min_streamed_bytes of them and little else (journal/disk/decisions/large-writes.md).
  uint64_t min_stored_write_size = 256 * kibibyte;
  uint64_t min_streamed_bytes = 16 * mebibyte;
  // A gateway's disk is taken over from an owner that has been unresponsive for its lease period.
  // Any other request waits at least this long, since a takeover disconnects the owner's clients.
  Duration owner_timeout = 400ms;
  // The controller takes over the disks of an owner that has been unresponsive for this long.
  Duration orphan_timeout = 5s;
  // A handshake waits this long for other clients of its origin to prove that they are connected.
  Duration confirmation_timeout = 2s;
  // A disk without attachments is released after this long.
  Duration idle_release_delay = 10s;
  // But not within this time after a gateway has lost a session. If many gateways restart slowly,
  // acquiring their disks again would load etcd and prolong the restart.
  Duration resumption_timeout = 2min;
  // How long an attach or an administrative operation waits for an owner or for a fold.
  Duration operation_timeout = 30s;
  size_t max_stream_disk_count = StreamTable::max_disk_count;
  uint64_t history_cache_bytes = 256 * mebibyte;
  log::StreamOptions stream;
  history::HistoryOptions history;
};

// The services of one server thread. They outlive everything that refers to them.
struct ServerContext : meta::NodeContext {
  uint32_t thread_index = 0;
  store::ObjectStore& store;
  history::HistoryContext& history;
  ThreadAssignment& thread_assignment;
  DiskServerOptions options;
  ChecksumKey floor_key{};                  // Read before the thread has a stream.
  std::shared_ptr<ReadQueue> read_queue{};  // Created by the thread's first attachment.

  MonotonicTime get_deadline(Duration timeout) const {
    return runtime.get_monotonic_time() + timeout;
  }
  // A fold sends three messages to every store node and waits for the slowest each time. So the
  // result grows from size at 32 nodes to twice that at 64.
  uint64_t scale_fold_size(uint64_t size) const {
    constexpr size_t base_node_count = 32;
    return size * std::clamp(store.get_node_count(), base_node_count, 2 * base_node_count) /
           base_node_count;
  }
};

}  // namespace varve::disk
