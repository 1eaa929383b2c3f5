#pragma once

#include "disk/catalog/retention_holds.h"
#include "disk/state/admission_controller.h"
#include "disk/state/backlog.h"
#include "disk/state/server_context.h"
#include "store/record_key.h"

namespace varve::disk {

class SnapshotRateLimiter;

// What the parts of an OwnedStream share.
struct StreamState {
  StreamState(ServerContext& server_context, std::unique_ptr<log::StreamWriter> stream_writer)
      : context(server_context), writer(std::move(stream_writer)) {}

  void advance_gc_epoch(GcEpoch epoch) { gc_epoch = std::max(gc_epoch.value_or(epoch), epoch); }

  bool writes_stream(StreamId id) const {
    return id == writer->get_id() || (id != StreamId{} && id == copy_stream_id);
  }

  history::RetentionPolicy get_retention_policy(const OwnedDisk& disk,
                                                meta::ClusterTime now) const {
    return disk::get_retention_policy(disk.record.value, now, expiry_state);
  }

  // While the result exists, each collection cycle keeps the objects that it has stored.
  std::shared_ptr<store::ObjectWriter> create_object_writer(GcEpoch epoch) {
    std::erase_if(object_writers, [](const auto& pointer) { return pointer.expired(); });
    auto object_writer = std::make_shared<store::ObjectWriter>(context.store, epoch);
    object_writers.push_back(object_writer);
    return object_writer;
  }

  // Call it before anything but a fold can publish an unfolded entry.
  void share_stripes() {
    private_stripe_ids.clear();
    folding_stripe_ids.clear();
  }

  ServerContext& context;
  std::unique_ptr<log::StreamWriter> writer;
  // Until then large writes go through the log, because a put has failed.
  MonotonicTime next_stored_write_time = MonotonicTime::min();
  // The stream logs references only to blocks that were put under this epoch; none while unknown.
  std::optional<GcEpoch> gc_epoch;
  ExpiryState expiry_state = ExpiryState::suspended;  // Also while it is unknown.
  // The payload stripes of which nobody can have sent a locator, and those of which only the
  // running fold can. A fold may discard only the latter.
  std::set<store::StripeId> private_stripe_ids, folding_stripe_ids;
  // Of the folds and merges that are not published, and the last cycle that has retained them.
  std::vector<std::weak_ptr<store::ObjectWriter>> object_writers;
  GcEpoch retained_epoch{};
  // Of the stream that update_entry_copy is writing, which is no orphan.
  StreamId copy_stream_id{};
  std::map<DiskId, std::shared_ptr<OwnedDisk>> disks;
  // Closed disks that have been handed over, while the backlog or the running fold refers to them.
  // Meanwhile disks may have the same id again, under a later epoch.
  std::set<std::shared_ptr<OwnedDisk>> handed_over_disks;
  std::map<DiskId, std::weak_ptr<SnapshotRateLimiter>> snapshot_rate_limiters;
  Backlog backlog;
  AdmissionController admission{context, *writer, backlog};
  // Held from preparing new heads until they are installed.
  Semaphore head_mutex{1};
  // Held exclusively from committing new heads until they are installed. Retention changes share
  // it with one unit each, so that those of many disks commit together.
  static constexpr uint64_t exclusive_unit_count = uint64_t{1} << 32;
  Semaphore head_commit_mutex{exclusive_unit_count};
};

}  // namespace varve::disk
