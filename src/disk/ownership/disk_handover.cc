#include "disk/ownership/disk_handover.h"

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "disk/compat/recorded_detachments.h"
#include "disk/protocol/owner_protocol.h"
#include "disk/state/detachment_log.h"
#include "meta/etcd_retry.h"
#include "meta/transaction_limits.h"

namespace varve::disk {
namespace {

// Exceeds what make_handover_record adds to a record.
constexpr size_t record_growth_size = 2 * kibibyte;
constexpr Duration record_poll_interval = 1s;

// The new epoch voids every head of the disk that the stream's running fold may still publish.
DiskRecord make_handover_record(const StreamState& stream, const OwnedDisk& disk,
                                NodeId next_node_id, BatchNumber first_batch,
                                BatchNumber last_batch) {
  DiskRecord record = disk.record.value;
  FencedStream& entries = *record.add_fenced_streams();
  entries.set_stream_id(record.owner_stream_id());
  entries.set_epoch(record.epoch());
  entries.set_last_sequence(get_value(disk.unfolded.get_last_sequence()));
  entries.set_first_batch(get_value(first_batch));
  entries.set_last_batch(get_value(last_batch));
  entries.set_has_detachments(
      std::ranges::any_of(disk.attachments.get_detachments(),
                          [](const auto& entry) { return entry.second.batch != BatchNumber{}; }));
  record.set_head(serialize_hash(disk.history->get_head_hash()));
  record.set_epoch(record.epoch() + 1);
  record.set_is_handed_over(true);
  copy_owner_state(stream, disk, record);
  record.set_next_node_id(get_value(next_node_id));
  return record;
}

}  // namespace

// A collection cycle marks the references in a live stream only for the disks that it owns.
bool DiskHandover::can_hand_over(const OwnedDisk& disk) const {
  const auto is_own_reference = [&](const UnfoldedEntry& entry) {
    return entry.header.has_reference && entry.header.disk_epoch == disk.get_epoch();
  };
  const size_t detachment_count = disk.attachments.get_detachments().size();
  const bool is_logging = can_log_detachments(stream_);
  if (!is_logging && detachment_count > max_recorded_detachment_count) return false;
  // Unlike a handover, a release would keep the disk closed until the running fold has ended.
  return (!disk.unfolded.empty() || disk.is_head_changing() ||
          (is_logging && detachment_count > 0)) &&
         (std::ranges::none_of(disk.unfolded.get_entries(), is_own_reference) ||
          !is_rule_enforced("disk.handover_excludes_references"));
}

Task<Status> DiskHandover::hand_over_disk(OwnedDisk& disk, NodeId next_node_id) {
  static auto& handover_count =
      get_counter("varve_handovers_total", "Disks that left this node without a fold.");
  handover_count.Increment();
  log_missing_detachments(stream_, disk);
  disk.close_for_release();
  const Future<Status> result;
  queue_.push_back({stream_.disks.at(disk.get_id()), next_node_id,
                    stream_.writer->hold_unfolded_batches(), stream_.backlog.get_last_batch(),
                    result});
  if (commit_task_.empty()) commit_task_.spawn(commit_queued_requests());
  return result.wait_for_value();
}

Task<> DiskHandover::commit_queued_requests() {
  log::StreamWriter& writer = *stream_.writer;
  // After etcd has refused a group, each disk has a transaction of its own.
  for (uint64_t refusal_count = 0; !queue_.empty();) {
    co_await stream_.context.runtime.wait_for_end_of_iteration();
    Group group;
    meta::TransactionBudget budget;
    for (; !queue_.empty() && (group.empty() || refusal_count == 0); queue_.pop_front()) {
      const OwnedDisk& disk = *queue_.front().disk;
      const size_t record_size = disk.record.value.ByteSizeLong() + record_growth_size;
      if (!budget.try_add_mutation(get_disk_key(disk.get_id()), record_size)) break;
      group.push_back(std::move(queue_.front()));
    }
    while (!writer.is_fenced() && writer.get_durable_batch_number() < group.back().last_batch) {
      co_await writer.wait_for_progress();
    }
    Status status = absl::AbortedError("the owner has been fenced");
    if (!writer.is_fenced()) status = co_await commit_group(group);
    if (absl::IsInvalidArgument(status)) {
      queue_.insert(group.size() == 1 ? queue_.end() : queue_.begin(), group.begin(), group.end());
      co_await meta::wait_after_failure(status, refusal_count++);
      continue;
    }
    const bool is_committed = status.ok();
    VARVE_CHECK(is_committed || writer.is_fenced(), "a record changed under its owner stream_id={}",
                writer.get_id());
    for (const Request& request : group) {
      request.disk->close(absl::UnavailableError("the disk has left this server"));
      request.result.set_value(is_committed ? Status()
                                            : absl::AbortedError("the owner has been fenced"));
    }
    if (!is_committed) continue;
    for (const Request& request : group) {
      stream_.disks.erase(request.disk->get_id());
      stream_.handed_over_disks.insert(request.disk);
    }
    tasks_.spawn(remove_disks(group));
    tasks_.spawn(release_batches_after_next_fold(std::move(group)));
  }
}

Task<Status> DiskHandover::commit_group(const Group& group) {
  // A head that a fold has just replaced may be collected, so it must not become a root again.
  std::optional<Semaphore::Permit> lock;
  if (is_rule_enforced("disk.handover_records_current_head")) {
    lock.emplace(co_await stream_.head_commit_mutex.acquire(StreamState::exclusive_unit_count));
  }
  const BatchNumber first_batch =
      get_next(std::max(group.front().held_after, stream_.writer->get_recorded_fold_point()));
  meta::Transaction transaction;
  for (const Request& request : group) {
    const OwnedDisk& disk = *request.disk;
    const DiskRecord record = make_handover_record(stream_, disk, request.next_node_id, first_batch,
                                                   group.back().last_batch);
    transaction.put(get_disk_key(disk.get_id()), disk.record.revision, record.SerializeAsString());
  }
  co_return (co_await stream_.writer->commit(std::move(transaction), std::nullopt)).status();
}

Task<> DiskHandover::release_batches_after_next_fold(Group group) {
  do {
    co_await sleep_for(record_poll_interval);
  } while (!stream_.writer->is_fenced() && co_await check_records(group));
  for (const Request& request : group) stream_.writer->release_batches(request.held_after);
  (co_await stream_.writer->commit({}, std::nullopt)).IgnoreError();
}

Task<bool> DiskHandover::check_records(const Group& group) {
  std::vector<std::string> keys;
  keys.reserve(group.size());
  for (const Request& request : group) keys.push_back(get_disk_key(request.disk->get_id()));
  const auto entries = co_await stream_.context.meta.get_current(std::move(keys));
  if (!entries.ok()) co_return true;
  bool is_named = false;
  TaskGroup acquisitions;
  for (size_t index = 0; index < group.size(); ++index) {
    const auto record = meta::parse_versioned<DiskRecord>((*entries)[index]);
    if (!record.ok()) co_return true;
    const OwnedDisk& disk = *group[index].disk;
    is_named |= std::ranges::count(record->value.fenced_streams(), get_value(disk.get_epoch()),
                                   &FencedStream::epoch) > 0;
    if (DiskEpoch{record->value.epoch()} == get_next(disk.get_epoch())) {
      acquisitions.spawn(request_acquisition(disk.get_id(), group[index].next_node_id));
    }
  }
  co_await acquisitions.wait_until_empty();
  co_return is_named;
}

// No client has followed the disk, and only an owner can fold it.
Task<> DiskHandover::request_acquisition(DiskId disk_id, NodeId next_node_id) {
  ServerContext& context = stream_.context;
  for (const NodeId node_id : {next_node_id, context.node_id}) {
    if (node_id != NodeId{} &&
        (co_await acquire_disk_on_node(context, disk_id, node_id, record_poll_interval)).ok()) {
      co_return;
    }
  }
}

// The backlog and the running fold refer to a disk until a fold has passed its last entry.
Task<> DiskHandover::remove_disks(Group group) {
  const auto is_head_changing = [](const Request& request) {
    return request.disk->is_head_changing();
  };
  while (stream_.backlog.get_folded_batch() < group.back().last_batch ||
         std::ranges::any_of(group, is_head_changing)) {
    const Status status =
        co_await fold_pipeline_.wait_for_fold(MonotonicTime::max(), Priority::fold);
    if (!status.ok()) co_return;
  }
  for (const Request& request : group) stream_.handed_over_disks.erase(request.disk);
}

}  // namespace varve::disk
