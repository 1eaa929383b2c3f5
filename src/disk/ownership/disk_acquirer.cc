#include "disk/ownership/disk_acquirer.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "disk/catalog/forced_revocation.h"
#include "disk/fold/stored_entries.h"
#include "disk/protocol/owner_protocol.h"
#include "disk/state/attachment_rules.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

// Without the detachments of a stream whose other entries are folded, a command needs --force. That
// must not keep the disk unavailable.
constexpr Duration detachment_read_timeout = 5s;

// The record names a stream for a moment after the fold, when its copies may already be lost.
bool are_entries_folded(const FencedStream& stream, const OwnedDisk& disk) {
  const SequenceNumber last_sequence{stream.last_sequence()};
  const SequenceNumber safe_sequence =
      std::max(disk.unfolded.get_folded_sequence(), get_stored_sequence(disk.record.value));
  return last_sequence != SequenceNumber{} && last_sequence <= safe_sequence &&
         is_rule_enforced("disk.takeover_skips_folded_streams");
}

// Returns false if entries has no detachment.
bool adopt_detachments(OwnedDisk& disk, std::span<const log::RecoveredEntry> entries) {
  bool has_detachments = false;
  for (const log::RecoveredEntry& entry : entries) {
    if (!entry.header.is_detachment || !is_rule_enforced("disk.takeover_adopts_detachments"))
      continue;
    disk.attachments.add_recovered_detachment(entry.header.session_id, entry.header.request_number);
    has_detachments = true;
  }
  return has_detachments;
}

Task<Status> adopt_stored_entries(store::ObjectStore& store, OwnedDisk& disk) {
  const DiskRecord& record = disk.record.value;
  if (get_stored_sequence(record) <= disk.unfolded.get_folded_sequence()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<UnfoldedEntry> entries,
                            co_await load_stored_entries(store, record.stored_entries()));
  for (UnfoldedEntry& entry : entries) {
    const SequenceNumber sequence = entry.header.sequence;
    if (sequence <= disk.unfolded.get_folded_sequence()) continue;
    if (sequence != get_next(disk.unfolded.get_last_sequence())) {
      co_return make_error(StatusCode::kDataLoss,
                           "the stored entries of '{}' continue with sequence={} after sequence={}",
                           record.name(), sequence, disk.unfolded.get_last_sequence());
    }
    disk.append_entry(std::move(entry));
    disk.unfolded.make_visible(sequence);
    co_await yield_if_due(Priority::client);
  }
  disk.fold_failure.skipped_sequence = disk.unfolded.get_last_sequence();
  co_return Status();
}

// A sample of the usage needs the counters at the first takeover since the previous sample.
void record_takeover(DiskRecord& record) {
  constexpr int max_takeover_count = 8;
  auto& takeovers = *record.mutable_takeovers();
  if (!takeovers.empty() && takeovers.rbegin()->read_count() == record.read_count())
    takeovers.RemoveLast();
  if (takeovers.size() == max_takeover_count) takeovers.erase(takeovers.begin());
  Takeover& takeover = *takeovers.Add();
  takeover.set_epoch(record.epoch());
  takeover.set_read_count(record.read_count());
  takeover.set_read_bytes(record.read_bytes());
}

}  // namespace

Task<Result<NodeId>> DiskAcquirer::acquire_disk(std::shared_ptr<OwnedStream> stream,
                                                VersionedDisk record, bool may_decline) {
  const auto [acquisition, is_new] = acquisitions_.try_emplace(DiskId{record.value.id()});
  const Future<Result<NodeId>> result = acquisition->second;
  if (is_new)
    tasks_.spawn(run_acquisition(std::move(stream), std::move(record), may_decline, result));
  return result.wait_for_value();
}

void DiskAcquirer::add_to_status(DiskServerStatus& status) const {
  for (const auto& [stream_id, failure] : failures_) {
    if (context_.runtime.get_monotonic_time() >= failure.expiry_time) continue;
    status.wait_reasons.push_back(
        fmt::format("cannot take over from a failed server: {}", failure.status));
    status.has_unavailable_disks = true;
  }
}

Task<Status> DiskAcquirer::recover_stream(StreamId stream_id) {
  co_return (co_await recover_owner({stream_id})).status();
}

void DiskAcquirer::prefetch_history(const DiskRecord& record, const log::StreamRecord& owner) {
  const auto [entry, is_new] = prefetches_.try_emplace(DiskId{record.id()});
  if (!is_new) return;
  entry->second = std::make_shared<Prefetch>();
  tasks_.spawn(run_prefetch(record, parse_hash(owner.root()).value_or(Hash{}), entry->second));
}

Task<> DiskAcquirer::run_prefetch(DiskRecord record, Hash root,
                                  std::shared_ptr<Prefetch> prefetch) {
  constexpr Duration reuse_period = 4s;
  const Result<StreamTable> table = co_await StreamTable::load(context_.store, root);
  const Result<Hash> head_hash = table.ok() ? table->resolve_head(record) : table.status();
  if (head_hash.ok()) {
    prefetch->head_hash = *head_hash;
    auto history =
        co_await history::DiskHistory::open(context_.history, *head_hash, context_.options.history);
    if (history.ok()) prefetch->history = *std::move(history);
    prefetch->is_finished.set_value(true);
    co_await sleep_for(reuse_period);
  }
  prefetches_.erase(DiskId{record.id()});
}

Task<Result<std::unique_ptr<history::DiskHistory>>> DiskAcquirer::open_history(DiskId disk_id,
                                                                               Hash head_hash) {
  if (const auto entry = prefetches_.find(disk_id);
      entry != prefetches_.end() && entry->second->head_hash == head_hash) {
    const std::shared_ptr<Prefetch> prefetch = entry->second;
    co_await prefetch->is_finished.wait_for_value();
    if (prefetch->history != nullptr) co_return std::move(prefetch->history);
  }
  co_return co_await history::DiskHistory::open(context_.history, head_hash,
                                                context_.options.history);
}

Task<> DiskAcquirer::run_acquisition(std::shared_ptr<OwnedStream> stream, VersionedDisk record,
                                     bool may_decline, Future<Result<NodeId>> result) {
  const DiskId disk_id{record.value.id()};
  const Result<NodeId> node_id =
      co_await load_and_acquire(std::move(stream), std::move(record), may_decline);
  acquisitions_.erase(disk_id);
  result.set_value(node_id);
}

// One gateway's disks all come to one successor, whose folds would have to store their backlogs
// beside its own. Every node selects the same successor for a disk.
Task<NodeId> DiskAcquirer::select_successor(const OwnedDisk& disk, StreamId failed_stream_id) {
  uint64_t bytes = 0;
  for (const UnfoldedEntry& entry : disk.unfolded.get_entries())
    bytes += Backlog::compute_entry_bytes(entry.header);
  if (bytes < context_.options.fold_threshold_bytes / 2 ||
      std::exchange(declined_disks_[disk.get_id()], failed_stream_id) == failed_stream_id) {
    co_return context_.node_id;
  }
  const auto failed_stream = co_await read_record<log::StreamRecord>(
      context_.meta, log::get_stream_key(failed_stream_id), ReadMode::hint);
  if (!failed_stream.ok()) co_return context_.node_id;
  const std::vector<NodeId> successors =
      list_successors(context_, NodeId{failed_stream->value.node_id()});
  if (successors.empty()) co_return context_.node_id;
  const NodeId node_id = successors[get_value(disk.get_id()) % successors.size()];
  if (node_id == context_.node_id) co_return node_id;
  const Result<ProbeResponse> response = co_await call_server_node<ProbeResponse>(
      context_, node_id, probe_method, ProbeRequest(), context_.options.owner_timeout);
  co_return response.ok() ? node_id : context_.node_id;
}

Task<Result<NodeId>> DiskAcquirer::load_and_acquire(std::shared_ptr<OwnedStream> stream,
                                                    VersionedDisk record, bool may_decline) {
  VARVE_CO_RETURN_IF_ERROR(check_sealing_is_not_due(record.value));
  const StreamId failed_stream_id{record.value.is_handed_over() ? 0
                                                                : record.value.owner_stream_id()};
  VARVE_CO_ASSIGN_OR_RETURN(record.value, co_await holds_.resolve_hold(std::move(record.value)));
  // An older release records no detachment. It releases a disk only when no gateway resumes it.
  const bool is_untracked = record.value.first_tracked_epoch() == 0;
  const bool had_owner = record.value.owner_stream_id() != 0 || record.value.next_node_id() != 0;
  if (is_untracked) record.value.set_first_tracked_epoch(had_owner ? 1 : record.value.epoch() + 1);
  record.value.clear_next_node_id();
  if (record.value.attachment_key() == 0)
    record.value.set_attachment_key(stream->get_state().writer->derive_secret(record.value.id()));
  const Result<std::shared_ptr<OwnedDisk>> disk = co_await load_disk(std::move(record));
  // The streams and objects that a superseded record names may be gone.
  if (absl::IsNotFound(disk.status()))
    co_return make_error(StatusCode::kAborted, "cannot load the disk: {}", disk.status());
  VARVE_CO_RETURN_IF_ERROR(disk.status());
  if (may_decline && failed_stream_id != StreamId{}) {
    const NodeId node_id = co_await select_successor(**disk, failed_stream_id);
    if (node_id != context_.node_id) co_return node_id;
  }
  declined_disks_.erase((*disk)->get_id());
  if (failed_stream_id != StreamId{}) record_takeover((*disk)->record.value);
  if (is_untracked) (*disk)->attachments.detach_unnumbered_writers();
  (*disk)->record.value.set_owner_stream_id(get_value(stream->get_id()));
  VARVE_CO_RETURN_IF_ERROR(co_await stream->acquire_disk(*disk));
  co_return context_.node_id;
}

Task<Result<std::shared_ptr<OwnedDisk>>> DiskAcquirer::load_disk(VersionedDisk record) {
  VARVE_CO_ASSIGN_OR_RETURN(Hash head_hash, parse_hash(record.value.head()));
  auto fenced_streams = record.value.fenced_streams();
  if (const StreamId owner_id{record.value.owner_stream_id()};
      owner_id != StreamId{} && !record.value.is_handed_over()) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto owner, co_await recover_owner({owner_id}));
    VARVE_CO_ASSIGN_OR_RETURN(head_hash, owner->table.resolve_head(record.value));
    FencedStream& fenced_stream = *fenced_streams.Add();
    fenced_stream.set_stream_id(get_value(owner_id));
    fenced_stream.set_epoch(record.value.epoch());
  }
  record.value.set_head(serialize_hash(head_hash));
  record.value.set_epoch(std::max(record.value.epoch() + 1, record.value.loss_epoch()));
  record.value.clear_fenced_streams();
  record.value.clear_is_handed_over();

  // Not before the recovery, which can wait for log nodes indefinitely.
  const auto long_slices = context_.runtime.get_loop_scheduler().lengthen_slices();
  // The entries are read while the history loads, and in one request for all disks.
  std::vector<Future<Result<StreamEntries>>> entry_lists(fenced_streams.size());
  TaskGroup reads;
  for (size_t index = 0; const FencedStream& fenced_stream : fenced_streams) {
    reads.spawn(
        read_stream_entries(fenced_stream, DiskId{record.value.id()}, entry_lists[index++]));
  }
  VARVE_CO_ASSIGN_OR_RETURN(auto history,
                            co_await open_history(DiskId{record.value.id()}, head_hash));
  auto disk = std::make_shared<OwnedDisk>(std::move(record), std::move(history));
  // All detachments come first, since one may follow the entries of an earlier stream.
  std::vector<std::optional<StreamEntries>> unfolded_lists(fenced_streams.size());
  for (int index = 0; index < fenced_streams.size(); ++index) {
    FencedStream& fenced_stream = fenced_streams[index];
    if (!are_entries_folded(fenced_stream, *disk)) {
      VARVE_CO_ASSIGN_OR_RETURN(unfolded_lists[index],
                                co_await entry_lists[index].wait_for_value());
      fenced_stream.set_has_detachments(adopt_detachments(*disk, unfolded_lists[index]->entries));
    } else if (fenced_stream.has_detachments()) {
      const Result<StreamEntries> list =
          co_await run_with_timeout(detachment_read_timeout, entry_lists[index].wait_for_value());
      fenced_stream.set_has_detachments(list.ok() && adopt_detachments(*disk, list->entries));
    }
  }
  VARVE_CO_RETURN_IF_ERROR(co_await adopt_stored_entries(context_.store, *disk));
  for (size_t index = 0; FencedStream & fenced_stream : fenced_streams) {
    const std::optional<StreamEntries>& entries = unfolded_lists[index++];
    if (!entries) {
      if (fenced_stream.has_detachments()) *disk->record.value.add_fenced_streams() = fenced_stream;
      continue;
    }
    const SequenceNumber last_sequence{fenced_stream.last_sequence()};
    VARVE_CO_ASSIGN_OR_RETURN(const bool has_entries,
                              co_await adopt_recovered_entries(*disk, fenced_stream, *entries));
    const DiskRecord& next_record = disk->record.value;
    if (disk->unfolded.get_last_sequence() < last_sequence &&
        next_record.loss_epoch() != next_record.epoch()) {
      co_return make_error(StatusCode::kUnavailable,
                           "the log of '{}' ends at sequence={} before sequence={}",
                           next_record.name(), disk->unfolded.get_last_sequence(), last_sequence);
    }
    fenced_stream.set_last_sequence(get_value(disk->unfolded.get_last_sequence()));
    if (has_entries || fenced_stream.has_detachments())
      *disk->record.value.add_fenced_streams() = fenced_stream;
  }
  disk->attachments.drop_folded_detachments(disk->history->get_head());
  // A client that resumed would find its acknowledged writes gone, or omit those that failed.
  disk->attachments.apply_record(disk->record.value);
  co_return disk;
}

Task<> DiskAcquirer::read_stream_entries(FencedStream fenced_stream, DiskId disk_id,
                                         Future<Result<StreamEntries>> result) {
  const auto owner = co_await recover_owner({StreamId{fenced_stream.stream_id()},
                                             BatchNumber{fenced_stream.first_batch()},
                                             BatchNumber{fenced_stream.last_batch()}});
  if (!owner.ok()) co_return result.set_value(owner.status());
  auto entries = co_await (*owner)->log->read_entries(disk_id);
  if (!entries.ok()) co_return result.set_value(entries.status());
  result.set_value(StreamEntries{(*owner)->log, *std::move(entries)});
}

Task<Result<bool>> DiskAcquirer::adopt_recovered_entries(OwnedDisk& disk,
                                                         FencedStream& fenced_stream,
                                                         const StreamEntries& stream) {
  DiskRecord& record = disk.record.value;
  if (stream.log->get_accepted_loss_count() > fenced_stream.accepted_loss_count()) {
    fenced_stream.set_accepted_loss_count(stream.log->get_accepted_loss_count());
    record.set_loss_epoch(record.epoch());
  }
  const SequenceNumber initial_sequence = disk.unfolded.get_last_sequence();
  for (const log::RecoveredEntry& entry : stream.entries) {
    if (entry.header.is_detachment || entry.header.disk_epoch != DiskEpoch{fenced_stream.epoch()} ||
        entry.header.sequence <= initial_sequence) {
      continue;
    }
    if (entry.header.sequence != get_next(disk.unfolded.get_last_sequence())) {
      if (record.loss_epoch() == record.epoch()) break;  // These entries follow lost ones.
      co_return make_error(StatusCode::kDataLoss,
                           "the log of '{}' continues with sequence={} after sequence={}",
                           record.name(), entry.header.sequence, disk.unfolded.get_last_sequence());
    }
    disk.recovered.add_entry(stream.log, entry);
    disk.append_entry({.header = entry.header});
    disk.unfolded.make_visible(entry.header.sequence);
    co_await yield_if_due(Priority::client);
  }
  co_return disk.unfolded.get_last_sequence() > initial_sequence;
}

Task<Result<std::shared_ptr<const DiskAcquirer::FencedOwner>>> DiskAcquirer::recover_owner(
    EntrySource source) {
  const auto [entry, is_new] = recoveries_.try_emplace(source);
  const Recovery recovery = entry->second;
  if (is_new) tasks_.spawn(run_recovery(source, recovery));
  return recovery.wait_for_value();
}

Task<> DiskAcquirer::run_recovery(EntrySource source, Recovery recovery) {
  static auto& takeover_count =
      get_counter("varve_takeovers_total", "Streams of failed owners that this node recovered.");
  constexpr Duration reuse_period = 10s;
  const StreamId stream_id = source.stream_id;
  const MonotonicTime start_time = context_.runtime.get_monotonic_time();
  const auto owner = co_await load_owner(source);
  recovery.set_value(owner);
  std::erase_if(failures_, [&](const auto& entry) {
    return entry.first == stream_id ||
           entry.second.expiry_time <= context_.runtime.get_monotonic_time();
  });
  if (owner.ok()) {
    if (source.first_batch == BatchNumber{}) {
      spdlog::info("recovered a fenced stream stream_id={} duration_ms={}", stream_id,
                   (context_.runtime.get_monotonic_time() - start_time) / 1ms);
      takeover_count.Increment();
    }
    co_await sleep_for(reuse_period);
  } else if (!absl::IsNotFound(owner.status())) {
    failures_[stream_id] = {owner.status(), context_.get_deadline(4s)};
  }
  recoveries_.erase(source);
}

Task<Result<std::shared_ptr<const DiskAcquirer::FencedOwner>>> DiskAcquirer::load_owner(
    EntrySource source) {
  auto owner = std::make_shared<FencedOwner>();
  if (source.first_batch != BatchNumber{}) {
    VARVE_CO_ASSIGN_OR_RETURN(owner->log, co_await log::RecoveredStream::open_held_batches(
                                              context_, source.stream_id, source.first_batch,
                                              source.last_batch, context_.options.stream));
    owner->log->share_read_window(read_window_);
    co_return owner;
  }
  VARVE_CO_ASSIGN_OR_RETURN(owner->log, co_await log::RecoveredStream::recover(
                                            context_, source.stream_id, context_.options.stream));
  owner->log->share_read_window(read_window_);
  VARVE_CO_ASSIGN_OR_RETURN(owner->table,
                            co_await StreamTable::load(context_.store, owner->log->get_root()));
  co_return owner;
}

}  // namespace varve::disk
