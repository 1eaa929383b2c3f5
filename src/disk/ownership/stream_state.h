#pragma once

#include "disk/fold/backlog.h"
#include "disk/io/fair_queue.h"
#include "disk/server_context.h"

namespace varve::disk {

// What the parts of an OwnedStream share.
struct StreamState {
  StreamState(ServerContext& server_context, std::unique_ptr<log::StreamWriter> stream_writer)
      : context(server_context), writer(std::move(stream_writer)) {}

  // As the store fills, the backlogs of a node's threads shrink to half of its headroom in total,
  // so that every acknowledged write can still be folded once the cluster is full.
  uint64_t get_max_unfolded_bytes() const {
    constexpr uint64_t min_bytes = 64 * kibibyte;
    const uint64_t share_bytes = context.store.estimate_headroom_per_node() / 2 /
                                 context.thread_assignment.get_thread_count();
    return std::min(context.options.max_unfolded_bytes, std::max(share_bytes, min_bytes));
  }

  // One fold takes at most about this much, so that memory is freed at short intervals.
  uint64_t get_max_fold_bytes() const { return get_max_unfolded_bytes() / 4; }

  // The running fold's progress makes room at once, so admission follows its pace smoothly and does
  // not stop and start with each commit. A write that will be refused needs no room.
  bool has_capacity_for_write() const {
    const uint64_t max_waiting_bytes = get_max_unfolded_bytes() - get_max_fold_bytes();
    const uint64_t credit = std::min(fold_progress_bytes, get_max_fold_bytes());
    return (backlog.get_total_bytes() < max_waiting_bytes + credit &&
            backlog.get_in_flight_bytes() < context.options.max_in_flight_bytes) ||
           writer->is_fenced() || context.store.is_full();
  }

  void advance_gc_epoch(GcEpoch epoch) { gc_epoch = std::max(gc_epoch.value_or(epoch), epoch); }

  // While the result exists, each collection cycle keeps the objects that it has stored.
  std::shared_ptr<store::ObjectWriter> create_object_writer(GcEpoch epoch) {
    std::erase_if(object_writers, [](const auto& pointer) { return pointer.expired(); });
    auto object_writer = std::make_shared<store::ObjectWriter>(context.store, epoch);
    object_writers.push_back(object_writer);
    return object_writer;
  }

  bool is_congested() const {
    return backlog.get_in_flight_bytes() > context.options.max_in_flight_bytes / 8 ||
           backlog.get_total_bytes() > get_max_unfolded_bytes() * 5 / 8;
  }

  ServerContext& context;
  std::unique_ptr<log::StreamWriter> writer;
  // The stream logs references only to blocks that were put under this epoch; none while unknown.
  std::optional<GcEpoch> gc_epoch;
  // Of the folds and merges that are not published, and the last cycle that has retained them.
  std::vector<std::weak_ptr<store::ObjectWriter>> object_writers;
  GcEpoch retained_epoch{};
  std::map<DiskId, std::shared_ptr<OwnedDisk>> disks;
  Backlog backlog;
  uint64_t fold_progress_bytes = 0;
  FairQueue admission{[this] { return has_capacity_for_write(); }};
  // Held from preparing new heads until they are installed.
  Semaphore head_mutex{1};
};

}  // namespace varve::disk
