#include "disk/ownership/owned_stream.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "disk/compat/recorded_detachments.h"
#include "disk/fold/block_encoder.h"
#include "disk/fold/stored_entries.h"
#include "disk/state/detachment_log.h"
#include "log/payload_compression.h"
#include "meta/etcd_retry.h"
#include "meta/forced_recovery.h"
#include "meta/gc_epoch.h"

namespace varve::disk {

namespace {

constexpr Duration lease_poll_interval = 20ms;
constexpr Duration min_logged_stall = 1s;

bool can_drop_fenced_streams(const StreamState& stream, const OwnedDisk& disk) {
  const SequenceNumber stored_sequence = get_stored_sequence(disk.record.value);
  return !disk.record.value.fenced_streams().empty() &&
         disk.recovered.get_last_sequence() <= stored_sequence &&
         disk.fold_failure.copy.last_sequence <=
             std::max(disk.unfolded.get_folded_sequence(), stored_sequence) &&
         are_detachments_durable(stream, disk);
}

// If many gateways are away for long, most of their disks then still have an owner when they
// return.
constexpr size_t max_releases_per_period = 32;

bool is_idle(const StreamState& stream, const OwnedDisk& disk) {
  const MonotonicTime now = stream.context.runtime.get_monotonic_time();
  return disk.attachments.empty() && disk.unfolded.empty() &&
         disk.attachments.get_idle_duration(now) >= stream.context.options.idle_release_delay &&
         !disk.attachments.expects_resumption(now);
}

// An unowned disk has no log, so its head must include its detachments.
bool does_release_await_fold(const StreamState& stream, const OwnedDisk& disk) {
  return !disk.attachments.get_detachments().empty() && is_idle(stream, disk) &&
         disk.fold_failure.error.ok() && !disk.is_held();
}

bool has_folded_stored_entries(const OwnedDisk& disk) {
  return disk.record.value.has_stored_entries() &&
         get_stored_sequence(disk.record.value) <= disk.unfolded.get_folded_sequence();
}

// Only before cluster version 3.
bool has_unrecorded_detachments(const StreamState& stream, const OwnedDisk& disk) {
  return !can_log_detachments(stream) && !are_detachments_durable(stream, disk);
}

// Nothing is lost with a fenced stream, so its callers start over, as they do after a conflict.
Status convert_fence_to_conflict(const Status& status) {
  return absl::IsFailedPrecondition(status) ? absl::AbortedError("the owner has been fenced")
                                            : status;
}

Task<Result<meta::CommitResult>> commit_unless_fenced(StreamState& stream,
                                                      meta::Transaction transaction) {
  std::vector<std::string> keys(transaction.comparisons.size());
  std::ranges::transform(transaction.comparisons, keys.begin(),
                         &meta::Transaction::Comparison::key);
  const Result<meta::Revision> revision =
      co_await stream.writer->commit(std::move(transaction), std::nullopt);
  if (revision.ok()) co_return meta::CommitResult{.is_applied = true, .revision = *revision};
  if (!absl::IsAborted(revision.status())) co_return convert_fence_to_conflict(revision.status());
  while (true) {
    auto values = co_await stream.context.meta.get_current(keys);
    if (values.ok()) co_return meta::CommitResult{.current_values = *std::move(values)};
    co_await sleep_for(100ms);
  }
}

DiskRecord make_unowned_record(const OwnedDisk& disk, DiskRecord record) {
  record.set_head(serialize_hash(disk.history->get_head_hash()));
  record.clear_owner_stream_id();
  record.clear_fenced_streams();
  record.clear_stored_entries();
  return record;
}

void log_stall(const StreamState& stream) {
  Duration duration = stream.writer->get_stall_duration();
  const char* cause = stream.writer->awaits_second_domain() ? "second_domain" : "log_quorum";
  if (duration < min_logged_stall) {
    duration = stream.admission.get_stall_duration();
    cause = stream.context.store.awaits_nodes_with_space() ? "store_space" : "fold";
  }
  if (duration < min_logged_stall) return;
  spdlog::warn("event=writes_stalled stream_id={} cause={} duration_ms={} unfolded_bytes={}",
               stream.writer->get_id(), cause, duration / 1ms, stream.backlog.get_total_bytes());
}

}  // namespace

OwnedStream::OwnedStream(ServerContext& context, std::unique_ptr<log::StreamWriter> writer)
    : state_(context, std::move(writer)),
      committer_(std::bind_front(commit_unless_fenced, std::ref(state_))) {
  tasks_.spawn(fetch_gc_epoch());
  tasks_.spawn(follow_expiry_state());
  tasks_.spawn(follow_log_progress());
  tasks_.spawn(maintain_records());
}

void OwnedStream::add_to_status(DiskServerStatus& status) const {
  uint64_t recovered_bytes = 0;
  for (const auto& [disk_id, disk] : state_.disks) {
    if (disk->is_closed()) continue;
    recovered_bytes += disk->recovered.get_total_bytes();
    status.has_degraded_entries |= disk->recovered.has_fenced_source();
    status.attachment_count += disk->attachments.get_open().size();
    ++status.owned_disk_count;
  }
  status.unfolded_bytes += state_.backlog.get_total_bytes() + recovered_bytes;

  status.has_degraded_entries |= state_.writer->is_fold_high_priority();
  fold_pipeline_.add_to_status(status);
  if (state_.writer->has_single_domain_batches()) {
    status.wait_reasons.emplace_back(
        "unfolded writes are in one failure domain, since no log node outside it has responded");
  }
  if (state_.writer->get_stall_duration() > 1s) {
    status.wait_reasons.emplace_back(state_.writer->awaits_second_domain()
                                         ? "writes wait for a log node in a second failure domain"
                                         : "writes wait for three log nodes");
    status.has_unavailable_disks |= !state_.disks.empty();
  }
}

std::shared_ptr<OwnedDisk> OwnedStream::find_disk(DiskId disk_id) const {
  const auto disk = state_.disks.find(disk_id);
  return disk == state_.disks.end() || disk->second->is_closed() ? nullptr : disk->second;
}

Task<Status> OwnedStream::update_record(OwnedDisk& disk, DiskRecord record,
                                        meta::Transaction transaction) {
  copy_owner_state(state_, disk, record);
  transaction.put(get_disk_key(disk.get_id()), disk.record.revision, record.SerializeAsString());
  VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                            co_await committer_.commit(std::move(transaction)));
  if (!result.is_applied) {
    co_return make_error(StatusCode::kAborted, "a record of disk_id={} has changed", disk.get_id());
  }
  disk.record = {std::move(record), result.revision};
  disk.changed.notify_all();
  co_return Status();
}

Task<Status> OwnedStream::acquire_disk(std::shared_ptr<OwnedDisk> disk) {
  if (state_.disks.size() + acquiring_disk_count_ >= state_.context.options.max_stream_disk_count) {
    co_return make_error(StatusCode::kUnavailable, "this server thread already owns {} disks",
                         state_.disks.size());
  }
  // The reply to the commit that gave the disk up has not arrived yet.
  if (state_.disks.contains(disk->get_id()))
    co_return absl::AbortedError("the disk is still leaving this stream");
  ++acquiring_disk_count_;
  history_quota_.expect_disk();
  const absl::Cleanup end_acquisition = [this] { --acquiring_disk_count_; };
  VARVE_CO_RETURN_IF_ERROR(co_await update_record(*disk, disk->record.value));
  if (is_fenced()) co_return absl::AbortedError("the owner has been fenced");
  disk->attachments.reset_idle_duration(state_.context.runtime.get_monotonic_time());
  disk->attachments.set_detachment_handler(
      std::bind_front(&OwnedStream::persist_detachment, this, std::ref(*disk)));
  for (const uint64_t id : disk->record.value.ended_attachment_ids())
    disk->attachments.end_sessions(AttachmentId{id},
                                   absl::UnavailableError("it has been detached"));
  log_missing_detachments(state_, *disk);
  state_.disks[disk->get_id()] = disk;
  state_.admission.add_recovered_entries(*disk);
  if (!disk->unfolded.empty()) fold_pipeline_.request_fold();
  co_return Status();
}

Task<Status> OwnedStream::release_disk(OwnedDisk& disk, DiskRecord record,
                                       meta::Transaction transaction) {
  VARVE_CHECK(disk.unfolded.empty(), "disk_id={} has unfolded entries", disk.get_id());
  disk.close_for_release();
  while (disk.is_head_changing()) co_await disk.changed.wait();
  const Status status = co_await update_record(disk, make_unowned_record(disk, std::move(record)),
                                               std::move(transaction));
  if (!status.ok() && !is_fenced()) {
    // A comparison of transaction failed. The disk is closed, so it is released without the change.
    Status release_status;
    for (uint64_t refusal_count = 0;; ++refusal_count) {
      release_status = co_await update_record(disk, make_unowned_record(disk, disk.record.value));
      if (!absl::IsInvalidArgument(release_status) || is_fenced()) break;
      // The limit of etcd is below the size of one record. Only this disk waits for a higher one.
      co_await meta::wait_after_failure(release_status, refusal_count);
    }
    VARVE_CHECK(release_status.ok() || is_fenced(),
                "the record of disk_id={} changed under its owner: {}", disk.get_id(),
                release_status);
  }
  disk.close(absl::UnavailableError("the disk has left this server"));
  // The stream may have acquired the disk again, under a later epoch.
  if (const auto current = state_.disks.find(disk.get_id());
      current != state_.disks.end() && current->second.get() == &disk) {
    state_.disks.erase(current);
  }
  co_return status;
}

SequenceNumber OwnedStream::append_entry(OwnedDisk& disk, log::EntryHeader header, ByteSpan payload,
                                         log::WriteClass write_class) {
  const MonotonicTime now = state_.context.runtime.get_monotonic_time();
  header.disk_id = disk.get_id();
  header.disk_epoch = disk.get_epoch();
  header.sequence = get_next(disk.unfolded.get_last_sequence());
  header.timestamp = disk.issue_timestamp(state_.context.clock, now);
  log::AppendedEntry appended = state_.writer->append(header, payload, write_class);
  state_.backlog.add_entry(disk, header, appended.batch_number, now);
  state_.admission.get_log_window().record_entry(appended.batch_number,
                                                 Backlog::compute_entry_bytes(header),
                                                 state_.backlog.get_in_flight_bytes(), now);
  const bool is_compressed = appended.payload.size() < payload.size();
  disk.append_entry({header, std::move(appended.payload),
                     is_compressed
                         ? hash_logged_blocks(log::get_whole_blocks(header.offset, payload))
                         : Buffer()});
  return header.sequence;
}

Task<Status> OwnedStream::wait_for_lease(MonotonicTime deadline) {
  while (!has_lease()) {
    if (is_fenced()) co_return absl::UnavailableError("this server has been fenced");
    if (!co_await log_progressed_.wait_until(deadline)) {
      co_return absl::UnavailableError("this server cannot reach three log nodes");
    }
  }
  co_return Status();
}

Task<bool> OwnedStream::confirm_ownership() {
  if (!is_rule_enforced("disk.owner_request_needs_confirmation")) co_return true;
  const log::PendingConfirmation confirmation = state_.writer->request_confirmation();
  while (has_lease()) {
    const MonotonicTime deadline = state_.context.get_deadline(lease_poll_interval);
    if (co_await state_.writer->wait_until_confirmed(confirmation, deadline)) co_return true;
  }
  co_return false;
}

Task<> OwnedStream::wait_until_fenced() {
  while (!is_fenced()) co_await became_fenced_.wait();
}

// A cycle that began before the stream existed does not ask it to mark, so this read is not stale.
Task<> OwnedStream::fetch_gc_epoch() {
  while (true) {
    const auto values = co_await state_.context.meta.get_current({meta::gc_epoch_key});
    if (values.ok())
      co_return state_.advance_gc_epoch(static_cast<GcEpoch>(values->front().revision));
    co_await sleep_for(1s);
  }
}

Task<> OwnedStream::follow_expiry_state() {
  ServerContext& context = state_.context;
  while (true) {
    state_.expiry_state =
        (co_await read_expiry_state(context.meta, context.membership.get_revision()))
            .value_or(ExpiryState::suspended);
    if (state_.expiry_state == ExpiryState::active) co_return;
    // Unlike that read, a hint costs etcd no write.
    for (bool is_suspended = true; is_suspended;) {
      co_await sleep_for(1s);
      const Result<meta::KeyValue> hint = co_await context.meta.get(meta::unconfirmed_recovery_key);
      is_suspended = !hint.ok() || hint->exists();
    }
  }
}

Task<> OwnedStream::follow_log_progress() {
  while (!is_fenced()) {
    co_await state_.writer->wait_for_progress();
    const BatchNumber durable_batch = state_.writer->get_durable_batch_number();
    const MonotonicTime now = state_.context.runtime.get_monotonic_time();
    state_.backlog.mark_durable(durable_batch, now);
    state_.admission.get_log_window().record_durable_batch(durable_batch, now);
    state_.admission.notify_capacity();
    fold_pipeline_.check_backlog();
    log_progressed_.notify_all();
  }
  spdlog::warn("stream fenced stream_id={} disk_count={}", get_id(), state_.disks.size());
  for (const auto& [disk_id, disk] : state_.disks) {
    disk->close(absl::UnavailableError("another server has taken over this server's disks"));
  }
  became_fenced_.notify_all();
}

void OwnedStream::persist_detachment(OwnedDisk& disk, SessionId id) {
  if (can_log_detachments(state_)) {
    log_detachment(state_, disk, id);
  } else {
    record_may_be_outdated_.notify_all();
  }
}

bool OwnedStream::is_release_due(const OwnedDisk& disk) const {
  return is_idle(state_, disk) && disk.attachments.get_detachments().empty();
}

Task<> OwnedStream::maintain_records() {
  const Duration period = std::min<Duration>(1s, state_.context.options.idle_release_delay);
  for (MonotonicTime deadline = state_.context.get_deadline(period); !is_fenced();) {
    co_await record_may_be_outdated_.wait_until(deadline);
    const bool is_periodic = state_.context.runtime.get_monotonic_time() >= deadline;
    if (is_periodic) {
      deadline = state_.context.get_deadline(period);
      log_stall(state_);
    }
    std::vector<std::shared_ptr<OwnedDisk>> unrelease_or_update_disks;
    size_t release_count = 0;
    for (const auto& [disk_id, disk] : state_.disks) {
      if (disk->is_closed()) continue;
      if (is_periodic) log_missing_detachments(state_, *disk);
      const bool has_new_detachments = has_unrecorded_detachments(state_, *disk);
      const bool is_eager =
          disk->attachments.get_detachments().size() <= max_eager_detachment_count;
      if (is_periodic &&
          ((has_new_detachments && !is_eager) || does_release_await_fold(state_, *disk)))
        fold_pipeline_.request_fold(Priority::fold);
      if (is_periodic ? has_new_detachments || can_drop_fenced_streams(state_, *disk) ||
                            has_folded_stored_entries(*disk) ||
                            (is_release_due(*disk) && ++release_count <= max_releases_per_period)
                      : has_new_detachments && is_eager) {
        unrelease_or_update_disks.push_back(disk);
      }
    }
    for (const std::shared_ptr<OwnedDisk>& disk : unrelease_or_update_disks) {
      if (auto lock = disk->operation_mutex.try_acquire()) {
        tasks_.spawn(release_or_update_disk(disk, std::move(*lock)));
      }
    }
  }
}

Task<> OwnedStream::release_or_update_disk(std::shared_ptr<OwnedDisk> disk,
                                           Semaphore::Permit operation_lock) {
  // A local variable, unlike a parameter, is certain to be destroyed before disk.
  const Semaphore::Permit lock = std::move(operation_lock);
  DiskRecord record = disk->record.value;
  if (can_drop_fenced_streams(state_, *disk)) record.clear_fenced_streams();
  if (has_folded_stored_entries(*disk)) record.clear_stored_entries();
  // Both fail only if the stream is fenced, which leaves the record to the next owner.
  (co_await (is_release_due(*disk) ? release_disk(*disk, record) : update_record(*disk, record)))
      .IgnoreError();
  if (has_unrecorded_detachments(state_, *disk)) record_may_be_outdated_.notify_all();
}

}  // namespace varve::disk
