#include "disk/server/owner_operations.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/parse.h"
#include "base/safety_rule.h"
#include "disk/catalog/intents.h"
#include "disk/catalog/labels.h"
#include "disk/catalog/quota.h"
#include "disk/catalog/retention_holds.h"
#include "disk/compat/recorded_detachments.h"
#include "disk/protocol/owner_protocol.h"
#include "disk/server/cut_pass.h"
#include "disk/server/history_operations.h"
#include "disk/server/named_attachments.h"
#include "disk/state/attachment_rules.h"
#include "disk/state/detachment_log.h"

namespace varve::disk {

namespace {

constexpr Duration disconnect_timeout = 250ms;
constexpr Duration min_limited_fold_interval = 1s;

// Any client of a disk can request a fold of its whole stream by naming NAME@now. The requests that
// wait share one fold.
Task<> wait_for_fold_allowance(OwnedDisk& disk, MonotonicTime now) {
  if (disk.unfolded.empty() || !RateLimiter::has_limits(disk.get_settings())) co_return;
  MonotonicTime& fold_time = disk.admission.requested_fold_time;
  if (fold_time <= now) fold_time = std::max(now, fold_time + min_limited_fold_interval);
  co_await sleep_until(fold_time);
}

Task<Status> fold_entries(OwnedStream& stream, OwnedDisk& disk) {
  if (disk.unfolded.empty()) co_return Status();
  const ServerContext& context = stream.get_state().context;
  co_return co_await stream.get_fold_pipeline().wait_for_disk_fold(
      disk, context.get_deadline(context.options.operation_timeout));
}

Task<> wait_until_not_held(OwnedDisk& disk) {
  while (disk.is_held()) co_await disk.changed.wait();
}

// The end of a hold needs operation_mutex, so nobody waits for that end with it.
Task<Semaphore::Permit> lock_unheld_disk(OwnedDisk& disk) {
  while (true) {
    co_await wait_until_not_held(disk);
    Semaphore::Permit lock = co_await disk.operation_mutex.acquire();
    if (!disk.is_held()) co_return lock;
  }
}

// One request, from the moment that it holds the disk's operation_mutex.
class OwnerOperation {
 public:
  OwnerOperation(const LocalDisk& local, meta::OperationGuard guard)
      : stream_(*local.stream), disk_(*local.disk), guard_(std::move(guard)) {}
  OwnerOperation(const OwnerOperation&) = delete;
  ~OwnerOperation() { disk_.unblock_writes(); }

  Task<Status> perform(const OwnerRequest& request, OwnerResponse& response) {
    switch (request.operation_case()) {
      case OwnerRequest::kRestore:
        co_return co_await restore(request.restore());
      case OwnerRequest::kHold:
        co_return co_await hold(request.hold());
      case OwnerRequest::kResize:
        VARVE_CO_RETURN_IF_ERROR(co_await quiesce_writes());
        co_return co_await resize_disk(stream_, disk_, request.resize().size_bytes(), guard_);
      case OwnerRequest::kReplay:
        co_return co_await replay(request.replay(), response);
      case OwnerRequest::kChangeSettings:
        co_return co_await change_settings(request.change_settings());
      case OwnerRequest::kRelease:
        co_return co_await release(request.release());
      case OwnerRequest::kAttach:
        co_return co_await attach_disk(stream_, disk_, request.attach(), guard_, response);
      case OwnerRequest::kDetach:
        co_return co_await detach_disk(stream_, disk_, request.detach(), guard_, response);
      case OwnerRequest::kClearDirectClientFence:
        co_return co_await clear_direct_client_fence(stream_, disk_, guard_);
      case OwnerRequest::kDeleteDisk:
        co_return co_await delete_disk(request.delete_disk());
      default:
        co_return absl::InvalidArgumentError("the owner request has no known operation");
    }
  }

 private:
  // The first fold takes most entries while writes go on, so they are blocked only briefly.
  Task<Status> quiesce_writes() {
    VARVE_CO_RETURN_IF_ERROR(co_await fold_entries(stream_, disk_));
    disk_.block_writes();
    co_return co_await fold_entries(stream_, disk_);
  }

  // A command can overtake the disconnect of a client that has just exited, so this waits a moment.
  Task<Status> check_no_writer() {
    const MonotonicTime deadline = context_.get_deadline(disconnect_timeout);
    while (disk_.attachments.has_writer() && context_.runtime.get_monotonic_time() < deadline)
      co_await sleep_for(disconnect_timeout / 25);
    co_return disk_.attachments.has_writer() ? make_attached_writer_error(disk_.record.value)
                                             : Status();
  }

  // For an operation after which the attachments can no longer write.
  Task<Status> exclude_writers(bool is_forced) {
    if (!is_forced) VARVE_CO_RETURN_IF_ERROR(co_await check_no_writer());
    VARVE_CO_RETURN_IF_ERROR(co_await quiesce_writes());
    co_return is_forced ? Status() : co_await check_no_writer();
  }

  Task<Status> restore(const OwnerRequest::Restore& request) {
    VARVE_CO_RETURN_IF_ERROR(co_await exclude_writers(request.is_forced()));
    co_return co_await restore_disk(stream_, disk_, SequenceNumber{request.sequence()}, guard_);
  }

  // The record then keeps the writes blocked, under this owner and under any later one.
  Task<Status> hold(const OwnerRequest::Hold& request) {
    VARVE_CO_RETURN_IF_ERROR(co_await exclude_writers(request.is_forced()));
    if (disk_.is_closed()) co_return absl::AbortedError("the owner has been fenced");
    DiskRecord record = disk_.record.value;
    *record.mutable_hold() = make_hold(request.operation_id(), request.member_index());
    meta::Transaction transaction;
    guard_.add_comparison(transaction);
    co_return co_await stream_.update_record(disk_, std::move(record), std::move(transaction));
  }

  // The fold applies the retention that it finds, so a shortening holds the unfolded entries too.
  void apply_retention(DiskRecord& record, Duration retention) const {
    const Duration former_retention(record.settings().retention_ns());
    change_retention(record, retention, disk_.get_last_timestamp(), context_.get_cluster_time());
    if (retention >= former_retention) return;
    // Only a new head records a raise, and a full store may have no space for one.
    const history::DiskHead& head = disk_.history->get_head();
    const bool lacks_raise =
        head.oldest_sequence != head.last_sequence &&
        head.retention_schedule.get_retention(head.last_sequence) < former_retention;
    hold_earlier_states(record, lacks_raise ? WallTime() : head.last_timestamp);
  }

  Task<Status> change_settings(const OwnerRequest::ChangeSettings& request) {
    // The sender repeats a request whose response was lost.
    VARVE_CO_ASSIGN_OR_RETURN(const bool is_applied, co_await guard_.has_effect(context_.meta));
    if (is_applied) co_return Status();
    if (disk_.is_closed()) co_return absl::AbortedError("the owner has been fenced");
    const uint64_t retention_ns = disk_.get_settings().retention_ns();
    if (request.refuses_shorter_retention() && request.has_retention_ns() &&
        request.retention_ns() < retention_ns) {
      co_return make_error(StatusCode::kPermissionDenied,
                           "only the role admin may lower the retention of '{}' from {}",
                           disk_.record.value.name(), format_duration(Duration(retention_ns)));
    }
    meta::Transaction transaction;
    Quota quota;
    if (request.has_max_iops() || request.has_max_bytes_per_second()) {
      VARVE_CO_ASSIGN_OR_RETURN(
          const ProjectRecord project,
          co_await require_project(context_.meta, disk_.record.value.name(), transaction));
      quota = project.quota();
      if (disk_.is_closed()) co_return absl::AbortedError("the owner has been fenced");
    }
    Semaphore::Permit lock;
    if (request.has_retention_ns()) {
      // A running fold either commits before this change, or compares its expiry with the result.
      lock = co_await stream_.get_state().head_commit_mutex.acquire();
      if (disk_.is_closed()) co_return absl::AbortedError("the owner has been fenced");
      // A write during the commit would have the former retention, but a later time than the hold.
      disk_.block_writes();
    }
    DiskRecord record = disk_.record.value;
    DiskSettings& settings = *record.mutable_settings();
    if (request.has_retention_ns()) apply_retention(record, Duration(request.retention_ns()));
    if (request.has_label_change())
      VARVE_CO_RETURN_IF_ERROR(apply_label_change(settings, request.label_change()));
    if (request.has_is_excluded_from_backup())
      settings.set_is_excluded_from_backup(request.is_excluded_from_backup());
    if (!request.only_fits_rate_limits()) {
      if (request.has_max_iops()) settings.set_max_iops(request.max_iops());
      if (request.has_max_bytes_per_second())
        settings.set_max_bytes_per_second(request.max_bytes_per_second());
    }
    // The sender has checked the quota, but that may have been lowered since.
    fit_rate_limits(record, quota);
    guard_.add_comparison(transaction);
    guard_.add_effect(transaction, "");
    VARVE_CO_RETURN_IF_ERROR(
        co_await stream_.update_record(disk_, std::move(record), std::move(transaction)));
    disk_.admission.rate_limiter.reset_allowance();
    disk_.changed.notify_all();
    co_return Status();
  }

  // A release closes the disk before its commit, so it must not begin during an outage. A
  // comparison of the guard in that commit would be too late too.
  Task<Status> check_release_can_commit() {
    if (!guard_.key.empty()) co_return co_await guard_.check_is_current(context_.meta);
    std::vector<std::string> keys{get_disk_key(disk_.get_id())};
    co_return (co_await context_.meta.get_current(std::move(keys))).status();
  }

  Task<Status> check_release(OwnerRequest::Release::Condition condition) {
    VARVE_CO_RETURN_IF_ERROR(co_await check_release_can_commit());
    if (disk_.is_closed()) co_return absl::AbortedError("the disk has left this server");
    if ((condition == OwnerRequest::Release::NOTHING_ATTACHED && !disk_.attachments.empty()) ||
        (condition == OwnerRequest::Release::ONLY_GATEWAYS_ATTACHED &&
         !disk_.attachments.are_all_resumable())) {
      co_return absl::FailedPreconditionError(
          "the disk has clients that would lose their connection");
    }
    co_return Status();
  }

  // Writes continue until the disk is closed. They add no reference, so after one wait for the fold
  // the disk either has no unfolded entry, or only those that can be handed over.
  Task<Status> release(const OwnerRequest::Release& request) {
    VARVE_CO_RETURN_IF_ERROR(co_await check_release(request.condition()));
    disk_.admission.awaits_handover = true;
    const absl::Cleanup allow_references = [this] { disk_.admission.awaits_handover = false; };
    if (!stream_.get_handover().can_hand_over(disk_) && !disk_.unfolded.empty()) {
      VARVE_CO_RETURN_IF_ERROR(co_await fold_entries(stream_, disk_));
      VARVE_CO_RETURN_IF_ERROR(co_await check_release(request.condition()));
    }
    if (!can_log_detachments(stream_.get_state()) &&
        disk_.attachments.get_detachments().size() > max_recorded_detachment_count) {
      stream_.get_fold_pipeline().request_fold();
      co_return absl::AbortedError("the disk has more detachments than its record can carry");
    }
    if (stream_.get_handover().can_hand_over(disk_)) {
      co_return co_await stream_.get_handover().hand_over_disk(disk_,
                                                               NodeId{request.next_node_id()});
    }
    DiskRecord record = disk_.record.value;
    record.set_next_node_id(request.next_node_id());
    co_return co_await stream_.release_disk(disk_, std::move(record));
  }

  // A replay adds layers faster than merges remove them, and each checkpoint keeps the depth that
  // it had. A step that applies no entry makes the caller repeat it.
  Task<Status> replay(const OwnerRequest::Replay& request, OwnerResponse& response) {
    if (disk_.is_merge_lagging()) {
      co_await sleep_for(20ms);
      co_return Status();
    }
    const SequenceNumber expected_sequence{request.expected_target_sequence()};
    const bool is_continuation = expected_sequence != SequenceNumber{};
    VARVE_CO_RETURN_IF_ERROR(co_await exclude_writers(request.is_forced() || is_continuation));
    if (is_continuation && disk_.unfolded.get_last_sequence() != expected_sequence &&
        is_rule_enforced("disk.replay_is_contiguous")) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "another client has changed '{}' after its sequence {}",
                           disk_.record.value.name(), expected_sequence);
    }
    VARVE_CO_ASSIGN_OR_RETURN(const uint64_t entry_count,
                              co_await replay_entries(stream_, disk_, request, guard_));
    response.set_replayed_entry_count(entry_count);
    if (const auto disk = stream_.find_disk(disk_.get_id()))
      stream_.get_fold_pipeline().get_merger().start_merge_if_due(disk);
    co_return Status();
  }

  Task<Status> delete_disk(const OwnerRequest::Delete& request) {
    bool is_release_deferred = co_await lacks_space_to_fold();
    if (!is_release_deferred) {
      const Status status = co_await exclude_writers(request.is_forced());
      // The store may have become full during the fold.
      if (!status.ok()) is_release_deferred = co_await lacks_space_to_fold();
      if (!is_release_deferred) VARVE_CO_RETURN_IF_ERROR(status);
    }
    if (is_release_deferred && !request.is_forced()) {
      VARVE_CO_RETURN_IF_ERROR(co_await check_no_writer());
    }
    disk_.block_writes();
    DiskRecord record = disk_.record.value;
    record.set_oldest_valid_attachment_id(
        get_value(disk_.attachments.get_state().fence.attachment_id));
    VARVE_CO_ASSIGN_OR_RETURN(
        meta::Transaction transaction,
        co_await prepare_deletion(context_.meta, record, context_.get_cluster_time()));
    guard_.add_comparison(transaction);
    if (!is_release_deferred) {
      co_return co_await stream_.release_disk(disk_, std::move(record), std::move(transaction));
    }
    // The disk stays owned until its entries are folded, or until a purge frees the space.
    VARVE_CO_RETURN_IF_ERROR(
        co_await stream_.update_record(disk_, std::move(record), std::move(transaction)));
    disk_.attachments.close_all(absl::UnavailableError("the disk has been deleted"));
    co_return Status();
  }

  Task<bool> lacks_space_to_fold() {
    if (disk_.unfolded.empty() || !context_.store.is_full()) co_return false;
    FoldPipeline& pipeline = stream_.get_fold_pipeline();
    (co_await pipeline.wait_for_fold(context_.get_deadline(1s))).IgnoreError();
    co_return absl::IsResourceExhausted(pipeline.get_last_error());
  }

  OwnedStream& stream_;
  OwnedDisk& disk_;
  const meta::OperationGuard guard_;
  ServerContext& context_ = stream_.get_state().context;
};

}  // namespace

Task<Result<OwnerResponse>> perform_owner_request(LocalDisk local, OwnerRequest request) {
  OwnedDisk& disk = *local.disk;
  ServerContext& context = local.stream->get_state().context;
  OwnerResponse response;
  if (disk.is_held()) {
    co_await wait_until_not_held(disk);
    if (disk.is_closed()) co_return absl::AbortedError("the disk has left this server");
  }
  if (request.has_read_cut()) co_return co_await read_owned_disks(local.stream, request.read_cut());
  if (request.has_fold()) {
    co_await wait_for_fold_allowance(disk, context.runtime.get_monotonic_time());
    VARVE_CO_RETURN_IF_ERROR(co_await fold_entries(*local.stream, disk));
    // A fold skips a disk that is handed over meanwhile.
    if (disk.is_closed() && is_rule_enforced("disk.fold_request_follows_handover")) {
      co_return absl::AbortedError("the disk has left this server");
    }
  } else if (!request.has_describe()) {
    const Semaphore::Permit lock = co_await lock_unheld_disk(disk);
    // A stale request must not block or disconnect clients. Its commit compares the guard again.
    const meta::OperationGuard guard = get_guard(request);
    VARVE_CO_RETURN_IF_ERROR(co_await guard.check_is_current(context.meta));
    if (disk.is_closed()) co_return absl::AbortedError("the disk has left this server");
    if (disk.record.value.is_deleted()) co_return absl::NotFoundError("the disk has been deleted");
    OwnerOperation operation(local, guard);
    VARVE_CO_RETURN_IF_ERROR(co_await operation.perform(request, response));
  }

  const SequenceNumber sequence = disk.unfolded.get_visible_sequence();
  const WallTime timestamp = sequence > disk.unfolded.get_folded_sequence()
                                 ? disk.unfolded.get_entry(sequence).header.timestamp
                                 : disk.history->get_head().last_timestamp;
  response.set_node_id(get_value(context.node_id));
  response.set_oldest_valid_attachment_id(
      get_value(disk.attachments.get_state().fence.attachment_id));
  *response.mutable_last_refusal() = disk.attachments.get_last_refusal();
  response.set_head(serialize_hash(disk.history->get_head_hash()));
  response.set_last_sequence(get_value(sequence));
  response.set_last_timestamp_ns(timestamp.time_since_epoch().count());
  co_return response;
}

}  // namespace varve::disk
