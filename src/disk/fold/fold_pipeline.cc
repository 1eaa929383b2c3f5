#include "disk/fold/fold_pipeline.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "disk/catalog/retention_holds.h"
#include "disk/fold/compat/entry_copy.h"
#include "disk/fold/skipped_disks.h"
#include "disk/fold/stored_payload.h"
#include "disk/fold/striped_payload.h"
#include "disk/fold/unconfirmed_references.h"
#include "disk/fold/unfolded_marking.h"
#include "disk/state/attachment_rules.h"
#include "disk/state/detachment_log.h"
#include "meta/gc_epoch.h"
#include "runtime/combinators.h"

namespace varve::disk {

namespace {
// Disks whose store reads overlap within one fold.
constexpr size_t max_concurrent_disk_count = 128;
constexpr Duration retry_delay = 200ms;
constexpr Duration target_fold_duration = 2s;
constexpr Duration persistent_failure_duration = 5s;
constexpr Duration stall_duration = 30s;
// The status names a stalled fold for stall_duration before the commands that await it fail.
constexpr Duration stall_timeout = 2 * stall_duration;
constexpr Duration stall_poll_interval = 1s;
constexpr Duration space_poll_interval = 1s;
constexpr const char* timeout_message = "timed out waiting for recent writes to be folded";

// Returns for each block of a write whether a later visible entry touches it, or nothing if none
// is.
std::vector<bool> find_overwritten_blocks(UnfoldedEntries& entries, const UnfoldedEntry& entry) {
  std::vector<bool> is_overwritten;
  if (entry.header.operation != Operation::write || entry.header.has_reference)
    return is_overwritten;
  const ByteRange range = entry.get_range();
  const uint64_t first_block = range.get_first_block();
  for (const Patch& patch : entries.find_patches(
           {first_block * block_size, range.get_end_block() * block_size}, SIZE_MAX)) {
    if (patch.sequence <= entry.header.sequence) continue;
    is_overwritten.resize(range.get_block_count());
    std::fill_n(is_overwritten.begin() +
                    static_cast<ptrdiff_t>(patch.range.get_first_block() - first_block),
                patch.range.get_block_count(), true);
  }
  return is_overwritten;
}

}  // namespace

FoldPipeline::FoldPipeline(StreamState& stream)
    : stream_(stream),
      merger_(stream),
      last_fold_time_(stream.context.runtime.get_monotonic_time()) {
  select_threshold(0);
  tasks_.spawn(run_folds());
}

void FoldPipeline::check_backlog() {
  if (get_next_fold_time() < wake_time_) fold_may_be_due_.notify_all();
}

void FoldPipeline::request_fold(Priority priority) {
  has_client_request_ |= priority == Priority::client;
  requested_batch_ = stream_.backlog.get_last_batch();
  ++request_count_;
  check_backlog();
}

Task<Status> FoldPipeline::wait_for_fold(MonotonicTime deadline, Priority priority) {
  return wait_for_request(deadline, priority, nullptr);
}

Task<Status> FoldPipeline::wait_for_disk_fold(OwnedDisk& disk, MonotonicTime deadline) {
  const SequenceNumber last_sequence = disk.unfolded.get_last_sequence();
  disk.fold_failure.retry_time = MonotonicTime::min();
  while (true) {
    const SequenceNumber previous_sequence = disk.unfolded.get_folded_sequence();
    VARVE_CO_RETURN_IF_ERROR(co_await wait_for_request(deadline, Priority::client, &disk));
    if (disk.is_closed() || disk.unfolded.get_folded_sequence() >= last_sequence)
      co_return Status();
    if (disk.unfolded.get_folded_sequence() == previous_sequence &&
        stream_.context.runtime.get_monotonic_time() >= deadline) {
      co_return absl::UnavailableError(timeout_message);
    }
  }
}

bool FoldPipeline::has_active_requested_fold() const {
  const MonotonicTime now = stream_.context.runtime.get_monotonic_time();
  return has_unserved_request() && (last_error_.ok() || has_stored_blocks_) &&
         now - progress_time_.value_or(last_fold_time_) < stall_timeout;
}

Task<Status> FoldPipeline::wait_for_request(MonotonicTime deadline, Priority priority,
                                            const OwnedDisk* disk) {
  request_fold(priority);
  const uint64_t request_number = request_count_;
  const BatchNumber batch = requested_batch_;
  const auto has_own_error = [&] { return disk != nullptr && !disk->fold_failure.error.ok(); };
  bool is_extended = false;
  while (served_request_count_ < request_number || stream_.backlog.get_folded_batch() < batch) {
    if (stream_.writer->is_fenced()) co_return absl::AbortedError("the owner has been fenced");
    // The caller may hold the disk's operation_mutex, which store_unfolded_entries needs.
    if (has_own_error() && !last_error_.ok())
      co_return make_error(StatusCode::kUnavailable, "cannot fold: {}", disk->fold_failure.error);
    // Past the first deadline, a fold that fails ends the wait.
    if (co_await fold_finished_.wait_until(deadline) && (last_error_.ok() || !is_extended))
      continue;
    if (!last_error_.ok() && !has_stored_blocks_) {
      co_return make_error(StatusCode::kUnavailable, "cannot fold: {}",
                           has_own_error() ? disk->fold_failure.error : last_error_);
    }
    if (disk == nullptr || !disk->accepts_writes() || !has_active_requested_fold())
      co_return absl::UnavailableError(timeout_message);
    deadline = stream_.context.get_deadline(stall_poll_interval);
    is_extended = true;
  }
  co_return Status();
}

void FoldPipeline::add_to_status(DiskServerStatus& status) const {
  const MonotonicTime now = stream_.context.runtime.get_monotonic_time();
  const auto add_error = [&](const Status& error, Duration duration) {
    if (error.ok()) return;
    std::string reason = fmt::format("cannot fold: {}", error);
    if (std::ranges::count(status.wait_reasons, reason) == 0)
      status.wait_reasons.push_back(std::move(reason));
    status.has_unavailable_disks |= duration >= persistent_failure_duration;
  };
  add_error(last_error_, last_fold_time_ - first_failure_time_);
  for (const auto& [disk_id, disk] : stream_.disks) {
    if (disk->is_closed()) continue;
    add_error(disk->fold_failure.error, now - disk->fold_failure.first_time);
    if (has_single_domain_copy(stream_.context, *disk)) {
      status.wait_reasons.push_back(
          fmt::format("the unfolded writes of disk '{}' may be in one failure domain",
                      disk->record.value.name()));
    }
  }
  if (progress_time_ && now - *progress_time_ >= stall_duration) {
    status.wait_reasons.push_back(
        fmt::format("a fold has made no progress for over {} s", stall_duration / 1s));
    status.has_unavailable_disks = true;
  }
}

bool FoldPipeline::has_unserved_request() const {
  return served_request_count_ < request_count_ ||
         (stream_.backlog.get_folded_batch() < requested_batch_ &&
          stream_.backlog.get_durable_bytes() > 0);
}

MonotonicTime FoldPipeline::get_next_fold_time() const {
  const DiskServerOptions& options = stream_.context.options;
  const uint64_t durable_bytes = stream_.backlog.get_durable_bytes();
  if (has_unserved_request() || !last_error_.ok() || stream_.writer->is_fenced() ||
      durable_bytes >= std::min(threshold_bytes_, stream_.admission.get_max_fold_bytes()) ||
      (durable_bytes > 0 &&
       (stream_.writer->is_fold_high_priority() || stream_.admission.has_reserved_headroom()))) {
    return MonotonicTime::min();
  }
  return std::min(next_retry_time_,
                  options.max_fold_delay +
                      (durable_bytes > 0 ? stream_.backlog.get_oldest_time() : last_fold_time_));
}

Task<> FoldPipeline::run_folds() {
  Runtime& runtime = stream_.context.runtime;
  while (!stream_.writer->is_fenced()) {
    // Restores also use the reserve of a full store, so the last acknowledged writes go first.
    const bool is_store_full = stream_.context.store.is_full();
    const bool has_entries = stream_.backlog.get_total_bytes() > 0;
    if (!std::exchange(was_store_full_, is_store_full) && is_store_full && has_entries)
      request_fold();
    const store::PutSession session = stream_.context.store.get_put_session();
    if (std::exchange(put_session_, session) != session &&
        has_references_outside_session(stream_, session)) {
      request_fold(Priority::fold);
    }
    wake_time_ = std::min(get_next_fold_time(), stream_.context.get_deadline(space_poll_interval));
    if (runtime.get_monotonic_time() < wake_time_) {
      co_await fold_may_be_due_.wait_until(wake_time_);
      continue;
    }
    // Requests of the same loop iteration share this fold.
    co_await runtime.wait_for_end_of_iteration();
    progress_time_ = runtime.get_monotonic_time();
    const Status status = co_await fold_once();
    progress_time_.reset();
    has_stored_blocks_ = false;
    next_retry_time_ = get_next_retry_time(stream_);
    if (!status.ok() && last_error_.ok()) {
      spdlog::warn("fold failed stream_id={} error={}", stream_.writer->get_id(), status);
      first_failure_time_ = runtime.get_monotonic_time();
    }
    last_error_ = status;
    last_fold_time_ = runtime.get_monotonic_time();
    has_client_request_ &= has_unserved_request();
    stream_.admission.end_fold(stream_.disks, status.ok());
    fold_finished_.notify_all();
    if (!status.ok()) co_await sleep_for(retry_delay);
  }
  fold_finished_.notify_all();
}

// A disk's recovered or skipped entries precede its entries in the backlog, so a batch waits until
// those of all its disks fit. The batches before it get half of the fold, since only they free
// memory.
FoldCut FoldPipeline::select_cut() const {
  const auto get_last_early_sequence = [](const OwnedDisk& disk) {
    return std::max(disk.recovered.get_last_sequence(), disk.fold_failure.skipped_sequence);
  };
  std::set<DiskId> blocked_disk_ids;
  for (const auto& [disk_id, disk] : stream_.disks) {
    if (!disk->is_closed() && !disk->fold_failure.is_skipped &&
        disk->unfolded.get_folded_sequence() < get_last_early_sequence(*disk)) {
      blocked_disk_ids.insert(disk_id);
    }
  }
  // Each fold has a fixed cost, which much smaller ones would add to an overload.
  const ServerContext& context = stream_.context;
  const uint64_t min_bytes = context.scale_fold_size(context.options.max_unfolded_bytes) / 16;
  const uint64_t max_bytes = std::min({max_cut_bytes_, stream_.admission.get_max_fold_bytes(),
                                       std::max(timely_cut_bytes_, min_bytes)});
  if (blocked_disk_ids.empty()) return stream_.backlog.select_cut(max_bytes, {});

  const uint64_t batch_share =
      is_rule_enforced("disk.fold_shares_with_recovered_entries") ? max_bytes / 2 : 0;
  const uint64_t max_recovered_bytes =
      max_bytes -
      std::min(batch_share, stream_.backlog.select_cut(batch_share, blocked_disk_ids).bytes);
  FoldCut recovered_cut;
  while (!blocked_disk_ids.empty() && recovered_cut.recovered_bytes < max_recovered_bytes) {
    OwnedDisk& disk = *stream_.disks.at(*blocked_disk_ids.begin());
    SequenceNumber sequence = disk.unfolded.get_folded_sequence();
    while (sequence < get_last_early_sequence(disk) &&
           recovered_cut.recovered_bytes < max_recovered_bytes) {
      sequence = get_next(sequence);
      recovered_cut.recovered_bytes +=
          Backlog::compute_entry_bytes(disk.unfolded.get_entry(sequence).header);
    }
    recovered_cut.disks[disk.get_id()] = {&disk, sequence};
    if (sequence == get_last_early_sequence(disk)) blocked_disk_ids.erase(disk.get_id());
  }
  FoldCut cut = stream_.backlog.select_cut(
      subtract_saturating(max_bytes, recovered_cut.recovered_bytes), blocked_disk_ids);
  cut.disks.merge(recovered_cut.disks);
  cut.recovered_bytes = recovered_cut.recovered_bytes;
  cut.omits_recovered_entries = !blocked_disk_ids.empty();
  return cut;
}

std::vector<FoldPipeline::DiskFold> FoldPipeline::select_disks(const FoldCut& cut,
                                                               FoldScope scope) const {
  const meta::ClusterTime now = stream_.context.get_cluster_time();
  std::vector<DiskFold> folds;
  for (const auto& [disk_id, disk] : stream_.disks) {
    if (disk->is_closed() || disk->fold_failure.is_skipped) continue;
    // A head that descends from the former one must not follow the restored head.
    if (disk->is_held() && is_rule_enforced("disk.fold_skips_held_disk")) continue;
    const SequenceNumber folded_sequence = disk->unfolded.get_folded_sequence();
    const auto disk_cut = cut.disks.find(disk_id);
    const SequenceNumber last_sequence =
        disk_cut != cut.disks.end() ? disk_cut->second.last_sequence : folded_sequence;
    const history::RetentionPolicy retention = stream_.get_retention_policy(*disk, now);
    if (last_sequence > folded_sequence || disk->merge.get_finished() ||
        (scope != FoldScope::expiry && has_foldable_detachment(*disk, last_sequence)) ||
        (scope == FoldScope::everything ? disk->history->is_maintenance_due(now, retention)
                                        : disk->history->has_expired_history(now, retention))) {
      folds.push_back({disk.get(), last_sequence, disk->history->get_head().attachments, {}});
    }
  }
  return folds;
}

Task<Status> FoldPipeline::fold_once() {
  VARVE_CO_RETURN_IF_ERROR(co_await select_skipped_disks(stream_, last_error_.ok()));
  Status status = co_await fold_between_cycles();
  if (absl::IsResourceExhausted(status)) status = co_await try_fold(FoldScope::entries_and_expiry);
  // Expiry must not wait for entries that fit only once it has freed space.
  if (absl::IsResourceExhausted(status)) (co_await try_fold(FoldScope::expiry)).IgnoreError();
  if (status.ok()) resume_retried_disk(stream_);
  co_return status;
}

// A cycle can sweep the objects of a slow put or retention. That must not fail the commands that
// await this fold.
Task<Status> FoldPipeline::fold_between_cycles() {
  constexpr int max_attempt_count = 10;
  for (int attempt_count = 1;; ++attempt_count) {
    const GcEpoch previous_epoch = stream_.retained_epoch;
    const Status status = co_await try_fold(FoldScope::everything);
    const bool has_met_cycle = stream_.retained_epoch != previous_epoch;
    if (status.ok() && !has_met_cycle)
      max_cut_bytes_ = 2 * std::min(max_cut_bytes_, UINT64_MAX / 2);
    if (!absl::IsNotFound(status) || !has_met_cycle) co_return status;
    if (is_rule_enforced("disk.swept_fold_halves_cut"))
      max_cut_bytes_ =
          std::max<uint64_t>(std::min(max_cut_bytes_, last_cut_bytes_) / 2, block_size);
    if (attempt_count == max_attempt_count) co_return status;
  }
}

Task<Status> FoldPipeline::try_fold(FoldScope scope) {
  static auto& fold_duration =
      get_latency_histogram("varve_fold_duration_seconds", "Duration of successful folds.");
  const Semaphore::Permit lock = co_await stream_.head_mutex.acquire();
  const MonotonicTime start_time = stream_.context.runtime.get_monotonic_time();
  uint64_t request_count = request_count_;
  const bool takes_entries = scope != FoldScope::expiry;
  const auto select_scope_cut = [&] {
    return takes_entries ? select_cut() : FoldCut{.last_batch = stream_.backlog.get_folded_batch()};
  };
  if ((takes_entries && stream_.backlog.get_durable_bytes() > 0) ||
      !select_disks(select_scope_cut(), scope).empty()) {
    VARVE_CO_ASSIGN_OR_RETURN(const GcEpoch gc_epoch,
                              co_await meta::read_gc_epoch(stream_.context.meta));
    merger_.observe_gc_epoch(gc_epoch);
    const FoldCut cut = select_scope_cut();
    VARVE_CO_RETURN_IF_ERROR(check_skipped_entries(cut));
    stream_.admission.begin_fold(cut);
    last_cut_bytes_ = cut.bytes + cut.recovered_bytes;
    // Acquiring a disk with recovered entries is a request, so the next fold follows at once.
    if (cut.omits_recovered_entries) request_count = served_request_count_;
    std::vector<DiskFold> folds = select_disks(cut, scope);
    HeadPublication publication(stream_, gc_epoch);
    if (scope != FoldScope::everything) publication.use_expiry_reserve();
    std::map<DiskId, SequenceNumber> head_sequences;
    for (const DiskFold& fold : folds) {
      publication.add_disk(*fold.disk);
      head_sequences[fold.disk->get_id()] = fold.last_sequence;
    }
    co_await relog_unfolded_detachments(stream_, cut.last_batch, std::move(head_sequences));
    VARVE_CO_RETURN_IF_ERROR(co_await publish_disks(folds, publication, cut.last_batch));
    record_skipped_entries(cut);
    stream_.backlog.drop_folded(cut);
    select_threshold(has_unserved_request() ? 0 : cut.bytes);
    const Duration duration = stream_.context.runtime.get_monotonic_time() - start_time;
    fold_duration.Observe(duration / 1.0s);
    record_fold_duration(duration);
  }
  if (!takes_entries) co_return Status();
  served_request_count_ = request_count;
  for (const auto& [disk_id, disk] : stream_.disks) merger_.start_merge_if_due(disk);
  co_return Status();
}

// While a node is down, a lost object is only unavailable. But so is any object in a short outage,
// through which the disk's writes should continue.
Status FoldPipeline::check_read_result(OwnedDisk& disk, const Status& status) const {
  const MonotonicTime now = stream_.context.runtime.get_monotonic_time();
  const bool is_persistent =
      !disk.fold_failure.error.ok() ||
      (!last_error_.ok() && now - first_failure_time_ >= persistent_failure_duration);
  const bool is_missing =
      absl::IsNotFound(status) || (absl::IsUnavailable(status) && is_persistent);
  return is_missing ? record_fold_failure(disk, status) : status;
}

// A fold that meets both a collection cycle and the failure of a store node must put its blocks
// again, as three copies. It frees no backlog space meanwhile, so slow folds are kept short.
void FoldPipeline::record_fold_duration(Duration duration) {
  if (!is_rule_enforced("disk.slow_fold_shortens_cut")) return;
  // A smaller cut shortens only the time until the last block was stored.
  const Duration fixed_duration =
      std::min(duration, stream_.context.runtime.get_monotonic_time() - *progress_time_);
  const Duration put_duration = duration - fixed_duration;
  const Duration target = std::max(target_fold_duration, 4 * fixed_duration);
  const uint64_t bytes = last_cut_bytes_ * (target / 1ms) / (1 + put_duration / 1ms);
  timely_cut_bytes_ = put_duration > target ? bytes : std::max(timely_cut_bytes_, bytes);
}

// Streams whose load begins together, or that fold together for a collection cycle, would keep
// folding at the same times. One fold of a random size gives each a phase of its own.
void FoldPipeline::select_threshold(uint64_t folded_bytes) {
  const uint64_t max_bytes =
      stream_.context.scale_fold_size(stream_.context.options.fold_threshold_bytes);
  const uint64_t min_bytes = max_bytes / 8;
  threshold_bytes_ = folded_bytes >= min_bytes ? max_bytes
                                               : max_bytes - stream_.context.runtime.get_random() %
                                                                 (max_bytes - min_bytes + 1);
}

// Beside quiet disks, a fold that lags keeps to its share of the devices until writes wait for it.
Priority FoldPipeline::get_priority() const {
  const bool is_awaited =
      has_client_request_ || stream_.writer->is_fold_high_priority() ||
      stream_.admission.has_paced_writes() ||
      (stream_.admission.is_lagging() && !stream_.admission.has_guaranteed_traffic());
  return is_awaited ? Priority::client : Priority::fold;
}

BlockUploader::Options FoldPipeline::get_uploader_options() {
  const uint64_t max_threshold_bytes =
      stream_.context.scale_fold_size(stream_.context.options.fold_threshold_bytes);
  return {.get_priority = [this] { return get_priority(); },
          .is_pipelined =
              [this, max_threshold_bytes] {
                // A cut beyond the threshold has had to wait for the previous fold.
                return last_cut_bytes_ > max_threshold_bytes + max_threshold_bytes / 8 ||
                       stream_.admission.is_lagging() || has_unserved_request() ||
                       get_priority() == Priority::client;
              },
          .report_progress =
              [this](uint64_t bytes) {
                progress_time_ = stream_.context.runtime.get_monotonic_time();
                has_stored_blocks_ = true;
                stream_.admission.add_fold_progress(bytes);
              }};
}

Task<Status> FoldPipeline::publish_disks(std::vector<DiskFold>& folds, HeadPublication& publication,
                                         BatchNumber last_batch) {
  const BlockUploader::Options options = get_uploader_options();
  StripeFold stripes(stream_);
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(folds.size(), max_concurrent_disk_count, [&](size_t index) {
        return stripes.add_entries(*folds[index].disk, folds[index].last_sequence);
      }));
  Status read_error;
  const PublicationOptions stripe_options{
      options.get_priority, options.report_progress, [&](DiskId disk_id, const Status& status) {
        const auto get_disk_id = [](const DiskFold& fold) { return fold.disk->get_id(); };
        read_error.Update(
            check_read_result(*std::ranges::find(folds, disk_id, get_disk_id)->disk, status));
      }};
  const StripePublication stripe_publication;
  const auto publish_stripes = [&]() -> Task<> {
    stripe_publication.set_value(
        co_await stripes.publish_blocks(publication.get_writer(), stripe_options));
  };
  TaskGroup tasks;
  tasks.spawn(publish_stripes());

  BlockUploader uploader(stream_.context.store, publication.get_writer(), upload_window_, options);
  Status upload_status = co_await for_each_concurrently(
      folds.size(), max_concurrent_disk_count, [&](size_t index) -> Task<Status> {
        return convert_entries(folds[index], publication.get_writer(), uploader,
                               stripe_publication);
      });
  if (upload_status.ok()) upload_status = co_await uploader.finish();
  const Result<size_t> lost_block_count = co_await stripe_publication.wait_for_value();
  VARVE_CO_RETURN_IF_ERROR(read_error);
  VARVE_CO_RETURN_IF_ERROR(lost_block_count);
  VARVE_CO_RETURN_IF_ERROR(upload_status);

  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      folds.size(), max_concurrent_disk_count, [&](size_t index) -> Task<Status> {
        DiskFold& fold = folds[index];
        co_return check_read_result(
            *fold.disk, co_await publication.prepare_head(*fold.disk, fold.converter.take_entries(),
                                                          std::move(fold.attachments)));
      }));
  meta::Transaction transaction;
  // The holders of a large write cannot report a rollback that preceded its recorded offsets.
  if ((*lost_block_count > 0 || std::ranges::any_of(folds, &DiskFold::lost_block_count)) &&
      is_rule_enforced("disk.fold_reports_lost_blocks")) {
    transaction.mutations.push_back({meta::lost_block_key, ""});
  }
  VARVE_CO_RETURN_IF_ERROR(co_await publication.commit(last_batch, std::move(transaction)));
  stripes.discard_unused_stripes();
  co_return Status();
}

Task<Status> FoldPipeline::convert_entries(DiskFold& fold, store::ObjectWriter& writer,
                                           BlockUploader& uploader,
                                           const StripePublication& stripe_publication) {
  OwnedDisk& disk = *fold.disk;
  VARVE_CO_RETURN_IF_ERROR(
      co_await disk.recovered.load_payloads_through(disk.unfolded, fold.last_sequence));
  fold.converter.set_retention(Duration(disk.get_settings().retention_ns()));
  const bool is_shared = disk.get_settings().is_shared();
  for (const auto& [id, detached_writer] : disk.attachments.get_detachments())
    record_detachment(fold.attachments, id, detached_writer.last_request_number);
  std::vector<Hash> unmarked_hashes;
  bool has_striped_entries = false;
  for (auto sequence = get_next(disk.unfolded.get_folded_sequence());
       sequence <= fold.last_sequence; sequence = get_next(sequence)) {
    const UnfoldedEntry& unfolded = disk.unfolded.get_entry(sequence);
    const auto& [header, payload, known_hashes] = unfolded;
    record_entry(fold.attachments, header, is_shared);
    disk.attachments.apply_detachment(fold.attachments, header.session_id);
    history::HistoryEntry entry{.sequence = sequence,
                                .timestamp = header.timestamp,
                                .operation = header.operation,
                                .offset = header.offset,
                                .length = header.length,
                                .has_floor = header.has_floor};
    if (header.has_reference) {
      const std::span<const Hash> hashes = get_reference_hashes(unfolded);
      entry.block_hashes.assign(hashes.begin(), hashes.end());
      entry.compressed_percent = get_reference_header(payload).compressed_percent;
      has_striped_entries |= header.has_locators;
      if (!header.has_locators) {
        writer.add_stored_objects(hashes);
        append_unconfirmed_hashes(unfolded, writer, unmarked_hashes);
      }
    }
    fold.converter.add_change(std::move(entry), header.has_reference ? nullptr : &payload,
                              known_hashes, find_overwritten_blocks(disk.unfolded, unfolded));
    if (get_value(sequence) % 64 == 0) co_await yield_if_due(Priority::fold);
  }
  // The cycle may ask the stream to mark only after this fold has dropped the entries.
  if (!unmarked_hashes.empty() && is_rule_enforced("disk.fold_marks_references")) {
    const Result<size_t> lost_block_count = co_await retain_referenced_blocks(
        stream_.context.store, std::move(unmarked_hashes), writer.get_gc_epoch());
    VARVE_CO_RETURN_IF_ERROR(check_read_result(disk, lost_block_count.status()));
    fold.lost_block_count = *lost_block_count;
  }
  // A partial write reads the former version of its block by hash.
  if (has_striped_entries && fold.converter.patches_replayed_block())
    VARVE_CO_RETURN_IF_ERROR(co_await stripe_publication.wait_for_value());
  // A sealed disk takes no more writes, and its loss is accepted, so it awaits no lost block.
  if (disk.record.value.is_sealed()) fold.converter.accept_lost_blocks();
  const Status status = co_await fold.converter.convert_changes(
      stream_.context.store, disk.history->get_block_map(), uploader);
  fold.lost_block_count += fold.converter.get_lost_block_count();
  co_return uploader.has_failed() ? status : check_read_result(disk, status);
}

}  // namespace varve::disk
