#include "disk/io/disk_attachment.h"

#include "base/safety_rule.h"
#include "disk/fold/stored_payload.h"
#include "disk/fold/striped_payload.h"
#include "disk/io/client_confirmation.h"
#include "disk/io/owner_floor.h"
#include "disk/io/reading_attachment.h"
#include "disk/io/write_classifier.h"
#include "disk/state/attachment_rules.h"
#include "disk/state/detachment_log.h"
#include "runtime/combinators.h"

namespace varve::disk {

namespace {

// Adjacent patches can form one extent.
constexpr size_t min_allocation_patch_count = 128;
constexpr size_t max_allocation_patch_count = 4096;
constexpr size_t max_patches_per_block = 8;
constexpr Duration put_timeout_without_etcd = 1s;
// The write then goes through the log, instead of waiting for stalled devices.
constexpr Duration put_timeout = 3s;
constexpr Duration put_backoff = 10s;

Status make_fenced_error(const OwnedDisk& disk) {
  return make_error(StatusCode::kPermissionDenied,
                    "this connection to '{}' is fenced by a newer writer or by a restore, "
                    "replay, deletion or accepted loss",
                    disk.record.value.name());
}

class DiskAttachment final : public ReadingAttachment {
 public:
  DiskAttachment(LocalDisk local, exports::ExportInfo info, const exports::AttachRequest& request)
      : ReadingAttachment(local.stream->get_state().context, std::move(info)),
        local_(std::move(local)),
        confirmation_(disk_, rank_, request.resumed_session_id != SessionId{}) {
    disk_.attachments.add(get_info().session_id, state_);
    state_.is_resumable = request.is_resumable;
    state_.attachment_id = rank_.attachment_id;
    state_.client_name = request.client_name;
    state_.client_address = request.client_address;
    state_.gateway_id = request.gateway_id;
  }

  ~DiskAttachment() override {
    const MonotonicTime now = stream_.context.runtime.get_monotonic_time();
    disk_.attachments.remove(get_info().session_id, state_, now);
    if (state_.is_resumable && state_.close_reason.ok() && !has_detached_)
      disk_.attachments.expect_resumption(now + stream_.context.options.resumption_timeout);
  }

  // Afterwards, only a client that is still connected can change what this one reads.
  Task<Status> wait_for_earlier_writes() {
    co_await confirmation_.wait_for_earlier_probes();
    if (!is_rule_enforced("disk.attachment_waits_for_earlier_writes")) co_return Status();
    co_return co_await wait_until_durable(disk_.unfolded.get_last_sequence());
  }

  void set_client_probe(ClientProbe probe) override { confirmation_.set_probe(std::move(probe)); }
  void set_next_write_range(uint64_t offset, uint32_t length) override {
    confirmation_.set_next_write_range(ByteRange::from_length(offset, length));
  }

  bool has_rate_limit() const override { return RateLimiter::has_limits(disk_.get_settings()); }

  Task<Status> wait_for_rate_limit(uint64_t payload_size) override {
    Runtime& runtime = stream_.context.runtime;
    RateLimiter& limiter = disk_.admission.rate_limiter;
    RateLimiter::Reservation reservation(limiter, payload_size);
    while (state_.close_reason.ok()) {
      const MonotonicTime now = runtime.get_monotonic_time();
      if (reservation.try_start(disk_.get_settings(), now)) break;
      disk_.latency.record_throttling(now, reservation.get_start_time());
      co_await disk_.changed.wait_until(reservation.get_start_time());
    }
    co_return state_.close_reason;
  }

  bool try_admit(bool is_write, uint64_t payload_size) override {
    disk_.load.record_request(stream_.context.runtime.get_monotonic_time(), is_write, payload_size);
    return !is_write || (disk_.accepts_writes() && !confirmation_.find_blocking_probe() &&
                         !confirmation_.needs_probe() && !history_restriction_.is_active() &&
                         stream_.admission.try_admit_write(disk_.admission, payload_size));
  }

  Task<Status> admit(bool is_write, uint64_t payload_size) override {
    if (is_write && history_restriction_.is_active()) co_await wait_for_history_quota(payload_size);
    if (is_write) co_await stream_.admission.admit_write(disk_, payload_size);
    if (is_write) VARVE_CO_RETURN_IF_ERROR(co_await wait_until_writable());
    co_return state_.close_reason;
  }

  bool are_writes_stalled() const override {
    return !disk_.accepts_writes() || disk_.admission.awaits_missing_object || is_throttled();
  }

  Task<> wait_while_writes_are_stalled() override {
    while (are_writes_stalled()) {
      if (is_throttled()) {
        disk_.latency.record_throttling(stream_.context.runtime.get_monotonic_time(),
                                        history_restriction_.next_write_time);
        co_await disk_.changed.wait_until(history_restriction_.next_write_time);
      } else {
        co_await disk_.changed.wait();
      }
    }
  }

  // A put takes longer than an append and delays the writes behind it, which only a writer that
  // cares for throughput should pay.
  bool should_store_payload(uint64_t offset, uint32_t length) override {
    const DiskServerOptions& options = stream_.context.options;
    if (length < options.min_stored_write_size ||
        ((offset | length) % block_size != 0 &&
         !stream_.context.membership.has_version(meta::ClusterVersion::v3))) {
      streamed_bytes_ /= 2;
      log_credit_bytes_ = std::min(log_credit_bytes_ + options.min_stored_write_size,
                                   2 * options.max_disk_in_flight_bytes);
      return false;
    }
    streamed_bytes_ = std::min(streamed_bytes_ + length, 4 * options.min_streamed_bytes);
    // In the log, so large a write delays every other disk of the stream. That is acceptable only
    // for a rare one among small writes (journal/log/decisions/rare-large-writes.md).
    bool is_oversized = length >= options.max_disk_in_flight_bytes;
    if (is_oversized && length <= log_credit_bytes_) {
      log_credit_bytes_ -= length;
      is_oversized = false;
    }
    if (has_payload_stripes(get_store()) && !stream_.admission.has_space_for_stripes(length))
      return false;
    return (is_oversized || streamed_bytes_ >= options.min_streamed_bytes) && stream_.gc_epoch &&
           stream_.context.runtime.get_monotonic_time() >= stream_.next_stored_write_time &&
           !get_store().is_full() && !history_restriction_.refuses_writes &&
           !disk_.attachments.is_fenced(rank_) && !disk_.admission.awaits_handover;
  }

  Task<Buffer> store_payload(Buffer payload) override {
    const bool has_neighbors = stream_.admission.has_guaranteed_traffic();
    Task<Result<Buffer>> put = varve::disk::store_payload(get_store(), std::move(payload),
                                                          *stream_.gc_epoch, !has_neighbors);
    // A fallback node takes a copy only after it has recorded that in etcd.
    const Duration timeout =
        stream_.context.meta.lacks_etcd() ? put_timeout_without_etcd : put_timeout;
    const Result<Buffer> reference = co_await run_with_timeout(timeout, std::move(put));
    if (!reference.ok()) stream_.next_stored_write_time = stream_.context.get_deadline(put_backoff);
    co_return reference.value_or(Buffer());
  }

  Result<SequenceNumber> submit_write(const exports::WriteRequest& request) override {
    const SessionId id = get_info().session_id;
    VARVE_RETURN_IF_ERROR(state_.close_reason);
    VARVE_CHECK(disk_.accepts_writes(), "disk_id={} got a write without admission", disk_.get_id());
    if (disk_.attachments.is_fenced(rank_)) return make_fenced_error(disk_);
    // After the fence: a resent write may have been applied before a restore shrank the disk.
    VARVE_RETURN_IF_ERROR(check_range(request.offset, request.length));
    if (is_request_applied(disk_.attachments.get_state(), id, request.request_number)) {
      return disk_.unfolded.get_last_sequence();
    }
    if (!stream_.admission.has_space_for(request.operation,
                                         ByteRange::from_length(request.offset, request.length))) {
      return absl::ResourceExhaustedError("the cluster is full");
    }
    if (history_restriction_.refuses(request.operation))
      return absl::ResourceExhaustedError(
          "the disk exceeds its share of the project's history quota");
    state_.has_written = true;
    stream_.admission.charge_partial_blocks(disk_.admission,
                                            ByteRange::from_length(request.offset, request.length));
    // A cycle that began during the put has neither seen its blocks nor had this entry marked.
    const bool has_reference =
        !request.reference.empty() && !disk_.admission.awaits_handover &&
        (get_reference_header(request.reference).gc_epoch == stream_.gc_epoch ||
         !is_rule_enforced("disk.reference_needs_current_epoch"));
    const log::EntryHeader header{
        .operation = request.operation,
        .session_id = id,
        .joined_attachment_id = get_joined_attachment_id(
            disk_.attachments.get_state(), rank_, disk_.get_settings().is_shared(),
            stream_.context.membership.get_cluster_version()),
        .request_number = request.request_number,
        .offset = request.offset,
        .length = request.length,
        .has_reference = has_reference,
        .has_locators = has_reference &&
                        request.reference.size() > log::get_reference_size(log::get_padded_length(
                                                       request.offset, request.length)),
        .has_floor =
            has_floor_ && stream_.context.membership.has_version(meta::ClusterVersion::v3)};
    last_sequence_ = local_.stream->append_entry(
        disk_, header, has_reference ? request.reference : request.payload,
        classify_write(request));
    if (header.has_locators)
      collect_stripe_ids(disk_.unfolded.get_entry(last_sequence_), stream_.private_stripe_ids);
    return last_sequence_;
  }

  bool do_writes_wait() const override {
    return last_write_class_ == log::WriteClass::asynchronous;
  }

  SequenceNumber get_durable_sequence() const override {
    return disk_.unfolded.get_visible_sequence();
  }

  Task<Status> wait_until_durable(SequenceNumber sequence) override {
    while (get_durable_sequence() < sequence) {
      VARVE_CO_RETURN_IF_ERROR(state_.close_reason);
      co_await disk_.changed.wait();
    }
    co_return Status();
  }

  void raise_floor(exports::Floor floor) override { has_floor_ = apply_floor(local_, floor); }
  exports::Floor get_floor() const override { return make_floor(local_); }

  Task<Result<exports::Floor>> refresh_floor() override {
    if (is_rule_enforced("disk.refresh_needs_confirmation"))
      VARVE_CO_RETURN_IF_ERROR(co_await confirm_read(stream_.writer->request_confirmation()));
    VARVE_CO_RETURN_IF_ERROR(state_.close_reason);
    co_return get_floor();
  }

  void record_read_completion(uint32_t length, MonotonicTime arrival_time) override {
    static auto& histogram = get_latency_histogram(
        "varve_read_latency_seconds", "Time from the arrival of a disk's read to its reply.");
    const MonotonicTime now = stream_.context.runtime.get_iteration_start_time();
    // A rate limit says nothing about the node's health.
    if (!has_rate_limit()) histogram.Observe((now - arrival_time) / 1.0s);
    disk_.latency.record_completion(/*is_write=*/false, arrival_time, now);
    ++disk_.reads.request_count;
    disk_.reads.byte_count += length;
  }

  void record_write_completion(MonotonicTime arrival_time) override {
    disk_.latency.record_completion(/*is_write=*/true, arrival_time,
                                    stream_.context.runtime.get_iteration_start_time());
  }

  void detach() override {
    if (!state_.close_reason.ok()) return;
    state_.has_written = false;
    has_detached_ = true;
    disk_.attachments.detach(get_info().session_id);
  }

  Task<Status> wait_until_detachment_is_durable() override {
    const SessionId id = get_info().session_id;
    while (state_.close_reason.ok() && !is_detachment_durable(stream_, disk_, id)) {
      if (disk_.attachments.get_detachments().at(id).batch == BatchNumber{} ||
          stream_.writer->is_fenced()) {
        co_await disk_.changed.wait();
      } else {
        co_await stream_.writer->wait_for_progress();
      }
    }
    co_return state_.close_reason;
  }

  Task<Status> wait_until_closed() override {
    while (state_.close_reason.ok()) co_await state_.is_closed.wait();
    co_return state_.close_reason;
  }

 private:
  const history::BlockMap& get_block_map() const override { return disk_.history->get_block_map(); }
  Status get_close_reason() const override { return state_.close_reason; }
  // A session that only a newer one of its attachment has fenced can still read.
  Status check_is_not_revoked() const override {
    if (!disk_.attachments.is_revoked(rank_.attachment_id) ||
        !is_rule_enforced("disk.revoked_attachment_reads_nothing")) {
      return {};
    }
    return make_fenced_error(disk_);
  }

  bool is_throttled() const {
    return history_restriction_.is_active() && !history_restriction_.refuses_writes &&
           stream_.context.runtime.get_monotonic_time() < history_restriction_.next_write_time;
  }

  // Each request delays the next one by its cost. A trim can add a block to the history too.
  Task<> wait_for_history_quota(uint64_t payload_size) {
    HistoryRestriction& restriction = history_restriction_;
    while (state_.close_reason.ok() && restriction.is_active() &&
           (payload_size == 0 || !restriction.refuses_writes)) {
      const MonotonicTime now = stream_.context.runtime.get_monotonic_time();
      if (now >= restriction.next_write_time) {
        restriction.next_write_time = now + Duration(1s) * std::max(payload_size, block_size) /
                                                restriction.max_bytes_per_second;
        break;
      }
      disk_.latency.record_throttling(now, restriction.next_write_time);
      co_await disk_.changed.wait_until(restriction.next_write_time);
    }
  }

  Task<Status> wait_until_writable() {
    while (state_.close_reason.ok()) {
      const bool needs_probe = confirmation_.needs_probe();
      // Each reply lets the connection send further probes.
      if (!disk_.accepts_writes() || (needs_probe && get_durable_sequence() < last_sequence_)) {
        co_await disk_.changed.wait();
      } else if (const auto deadline = confirmation_.find_blocking_probe()) {
        co_await disk_.changed.wait_until(*deadline);
      } else if (needs_probe) {
        VARVE_CO_ASSIGN_OR_RETURN(const bool is_confirmed, co_await confirmation_.run_probe());
        if (is_confirmed && disk_.accepts_writes()) break;
      } else {
        break;
      }
    }
    co_return state_.close_reason;
  }

  log::WriteClass classify_write(const exports::WriteRequest& request) {
    const Duration max_batch_delay = stream_.context.options.stream.max_batch_delay;
    return last_write_class_ = classifier_.classify_write(
               {.range = ByteRange::from_length(request.offset, request.length),
                .queue_depth = get_value(disk_.unfolded.get_last_sequence()) + 1 -
                               get_value(get_durable_sequence()),
                .time = stream_.context.runtime.get_monotonic_time(),
                .max_round_trip_time = max_batch_delay + 2 * stream_.writer->get_smoothed_latency(),
                .is_client_waiting = request.is_client_waiting});
  }

  bool is_immutable() const override { return false; }

  // No successor had acknowledged a write when confirmation was requested, so a version that was
  // chosen after that request is not stale. A lease would not show this if the host's clock had
  // stopped.
  Task<Status> confirm_read(log::PendingConfirmation confirmation) {
    if (!is_rule_enforced("disk.read_needs_confirmation")) co_return Status();
    const bool is_confirmed = co_await stream_.writer->wait_until_confirmed(confirmation);
    co_return is_confirmed ? Status() : absl::UnavailableError("this server has been fenced");
  }

  Task<> hasten_confirmation(log::PendingConfirmation confirmation) {
    co_await stream_.writer->wait_until_confirmed(confirmation);
  }

  // The operation that holds the disk may have committed, and been reported, before this server
  // learns of that. The caller repeats the read.
  Status check_no_hold() const {
    if (!disk_.is_held() || !is_rule_enforced("disk.hold_blocks_reads")) return {};
    return absl::UnavailableError("an operation holds the disk");
  }

  Task<Result<BufferChain>> try_read(ByteRange range) override {
    VARVE_CO_RETURN_IF_ERROR(check_no_hold());
    const log::PendingConfirmation confirmation = stream_.writer->request_confirmation();
    // The rounds of heartbeats are timed for the average read, which is then a busy reader's.
    TaskGroup early_round;
    if (is_overtaking_busy_readers()) early_round.spawn(hasten_confirmation(confirmation));
    const size_t max_patch_count = max_patches_per_block * range.get_block_count();
    std::optional<Semaphore::Permit> fragmented_read_permit;
    std::vector<Patch> patches;
    for (RecoveredPayloads::ReadHold hold(
             disk_.recovered, disk_.unfolded,
             [this] { return stream_.admission.exceeds_unfolded_bound(); });
         ;) {
      if (!fragmented_read_permit &&
          disk_.unfolded.find_patches(range, max_patch_count + 1).size() > max_patch_count) {
        fragmented_read_permit = co_await disk_.admission.fragmented_read_mutex.acquire();
        co_await yield_if_due(Priority::client);
      }
      patches = disk_.unfolded.get_patches(range);
      std::vector<SequenceNumber> unloaded_sequences;
      for (const Patch& patch : patches) {
        if (!patch.is_zero && patch.bytes.empty()) unloaded_sequences.push_back(patch.sequence);
      }
      if (unloaded_sequences.empty()) break;
      VARVE_CO_RETURN_IF_ERROR(co_await hold.load_payloads(std::move(unloaded_sequences)));
    }
    Result<BufferChain> bytes = co_await read_with_patches(range, std::move(patches));
    if (fragmented_read_permit && bytes.ok()) bytes = BufferChain{concatenate_buffers(*bytes)};
    fragmented_read_permit.reset();
    if (!stream_.writer->try_confirm(confirmation))
      VARVE_CO_RETURN_IF_ERROR(co_await confirm_read(confirmation));
    co_return bytes;
  }

  Task<Result<std::vector<exports::AllocationExtent>>> try_get_allocation(
      ByteRange range, size_t max_extent_count) override {
    VARVE_CO_RETURN_IF_ERROR(check_no_hold());
    const log::PendingConfirmation confirmation = stream_.writer->request_confirmation();
    const size_t max_count =
        std::clamp(max_extent_count, min_allocation_patch_count, max_allocation_patch_count);
    std::vector<Patch> patches = disk_.unfolded.find_patches(range, max_count);
    if (patches.size() == max_count) range.end = patches.back().range.end;
    auto extents =
        co_await read_allocation(get_block_map(), range, std::move(patches), max_extent_count);
    VARVE_CO_RETURN_IF_ERROR(co_await confirm_read(confirmation));
    co_return extents;
  }

  LocalDisk local_;
  StreamState& stream_ = local_.stream->get_state();
  OwnedDisk& disk_ = *local_.disk;
  HistoryRestriction& history_restriction_ = disk_.admission.history_restriction;
  const SessionRank rank_{get_info().attachment_id, get_info().session_id};
  OpenSession state_;
  WriteClassifier classifier_;
  log::WriteClass last_write_class_ = log::WriteClass::synchronous;
  uint64_t streamed_bytes_ = 0;
  uint64_t log_credit_bytes_ = 0;  // Small writes earn it, and oversized ones spend it.
  bool has_detached_ = false;
  bool has_floor_ = false;          // The client has sent a floor, and the last one was applied.
  SequenceNumber last_sequence_{};  // Of this connection's last entry.
  ClientConfirmation confirmation_;
};

// Fails if a write of the plain attachment id would revoke a named one.
Status check_no_older_named_attachment(const OwnedDisk& disk, AttachmentId id) {
  for (const NamedAttachment& named : disk.record.value.named_attachments()) {
    if (AttachmentId{named.id()} > id || disk.attachments.is_revoked(AttachmentId{named.id()}) ||
        !is_rule_enforced("disk.named_attachment_excludes_plain_names")) {
      continue;
    }
    return make_error(StatusCode::kPermissionDenied,
                      "'{0}' is attached to host={1}; use the export name that `varve disk info "
                      "{0}` lists, read '{0}@now', or run `varve disk detach`",
                      disk.record.value.name(), named.host());
  }
  return {};
}

// rank is that of the resumed session, or the first of the joined attachment.
Status check_secret(const OwnedDisk& disk, const exports::AttachRequest& request,
                    SessionRank rank) {
  // Only a former release has issued ids without a secret, so anybody can invent one.
  if (!has_resumption_secret(make_first_rank(rank.attachment_id).session_id))
    VARVE_RETURN_IF_ERROR(check_no_older_named_attachment(disk, rank.attachment_id));
  if (request.resumed_session_id == SessionId{} && request.secret_session_id != SessionId{})
    rank.session_id = request.secret_session_id;
  return check_resumption_secret(disk.record.value, rank, request.resumption_secret);
}

// Returns the rank of the session that request opens or resumes.
Result<SessionRank> admit_session(OwnedDisk& disk, const exports::AttachRequest& request,
                                  const JoinCheck& authorize_join) {
  const AttachmentId joined_id = request.joined_attachment_id;
  const bool is_resumption = request.resumed_session_id != SessionId{};
  if (!is_resumption && joined_id == AttachmentId{}) {
    if (disk.attachments.is_attaching())
      return absl::UnavailableError("the disk is being attached");
    VARVE_RETURN_IF_ERROR(check_no_older_named_attachment(disk, AttachmentId{UINT64_MAX}));
    return make_first_rank(disk.attachments.allocate_id());
  }
  SessionRank rank =
      is_resumption ? make_first_rank(request.resumed_session_id) : make_first_rank(joined_id);
  if (joined_id != AttachmentId{}) rank.attachment_id = joined_id;
  const DiskRecord& record = disk.record.value;
  if (authorize_join) VARVE_RETURN_IF_ERROR(authorize_join(record));
  if (rank.session_id > disk.attachments.get_newest_id()) {
    return make_error(StatusCode::kPermissionDenied, "'{}' never had session_id={:#x}",
                      record.name(), rank.session_id);
  }
  // A session that only a newer one of its attachment has fenced can still read.
  if (disk.attachments.is_revoked(rank.attachment_id)) return make_fenced_error(disk);
  if (!authorize_join) VARVE_RETURN_IF_ERROR(check_secret(disk, request, rank));
  if (!is_resumption) rank.session_id = disk.attachments.allocate_id();
  return rank;
}

}  // namespace

exports::ExportInfo make_export_info(const DiskRecord& record) {
  return {.disk_id = DiskId{record.id()},
          .size_bytes = record.size_bytes(),
          .is_read_only = record.is_image(),
          .allows_multiple_connections = record.settings().is_shared(),
          .canonical_name = record.name()};
}

Task<Result<std::unique_ptr<exports::Attachment>>> open_disk_attachment(
    LocalDisk local, exports::AttachRequest request, JoinCheck authorize_join) {
  const SessionId resumed_id = request.resumed_session_id;
  OwnedDisk& disk = *local.disk;
  // A restore or a replay chooses its fence before it commits. A session that opened in between
  // would read the former state, and remain writable.
  while (resumed_id == SessionId{} && !disk.accepts_writes() && !disk.is_closed() &&
         is_rule_enforced("disk.attachment_waits_for_operation")) {
    co_await disk.changed.wait();
  }
  if (disk.is_closed()) co_return absl::UnavailableError("the disk has left this server");
  if (disk.record.value.is_deleted()) co_return absl::NotFoundError("the disk has been deleted");
  exports::ExportInfo info = make_export_info(disk.record.value);
  VARVE_CO_ASSIGN_OR_RETURN(const SessionRank rank, admit_session(disk, request, authorize_join));
  info.attachment_id = rank.attachment_id;
  info.session_id = rank.session_id;
  info.has_floors = info.has_floor_frames = true;
  info.resumption_secret = derive_resumption_secret(disk.record.value, rank);
  if (!disk.attachments.is_fenced(rank))
    info.last_request_number =
        get_last_request_number(disk.attachments.get_state(), info.session_id);
  local.stream->get_history_quota().update_restriction(disk);
  auto attachment = std::make_unique<DiskAttachment>(std::move(local), std::move(info), request);
  if (resumed_id == SessionId{})
    VARVE_CO_RETURN_IF_ERROR(co_await attachment->wait_for_earlier_writes());
  co_return attachment;
}

}  // namespace varve::disk
