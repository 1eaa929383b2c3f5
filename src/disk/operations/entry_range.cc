#include "disk/operations/entry_range.h"

#include "base/parse.h"
#include "disk/catalog/ambiguous_time.h"
#include "disk/catalog/change_effect.pb.h"
#include "disk/server/history_operations.h"
#include "history/history_queries.h"

namespace varve::disk {
namespace {

// Returns the first sequence of a range whose entries are those of version up to its sequence.
Task<Result<SequenceNumber>> resolve_first_sequence(ServerContext& context,
                                                    const ResolvedVersion& version,
                                                    DiskPoint first) {
  const history::DiskHead& head = version.head;
  if (const auto* time = std::get_if<WallTime>(&first)) {
    if (const WallTime now = context.get_cluster_time().wall_time;
        *time > std::max(now, head.last_timestamp)) {
      co_return make_error(StatusCode::kOutOfRange,
                           "time {} is in the future; the history of '{}' spans {} to {} (now)",
                           format_time(*time), version.record.name(),
                           format_time(head.oldest_timestamp), format_time(now));
    }
    // Nothing precedes the creation of a disk, so an earlier time loses no entry.
    if (*time <= head.oldest_timestamp && head.oldest_sequence == SequenceNumber{}) {
      co_return SequenceNumber{1};
    }
    VARVE_CO_ASSIGN_OR_RETURN(
        const SequenceNumber previous_sequence,
        co_await history::find_sequence_at_time(context.history, head, *time - 1ns));
    co_return get_next(previous_sequence);
  }
  const auto* sequence = std::get_if<SequenceNumber>(&first);
  if (sequence == nullptr || (*sequence == SequenceNumber{} && head.oldest_sequence == *sequence)) {
    co_return get_next(head.oldest_sequence);
  }
  if (head.oldest_sequence < *sequence && *sequence <= get_next(head.last_sequence)) {
    co_return *sequence;
  }
  co_return make_error(
      StatusCode::kOutOfRange, "sequence {} is outside the log of '{}', which has entries {} to {}",
      *sequence, version.record.name(), get_next(head.oldest_sequence), head.last_sequence);
}

// Returns kFailedPrecondition if first is a time that is ambiguous in the history of version.
Task<Status> check_range_start(ServerContext& context, const ResolvedVersion& version,
                               DiskPoint first) {
  VARVE_CO_ASSIGN_OR_RETURN(auto intervals,
                            co_await read_ambiguous_intervals(context.meta, version.record, first));
  co_return co_await check_time_is_unambiguous(context.history, version.head, version.record.name(),
                                               std::move(intervals));
}

Task<Status> check_replay_range(ServerContext& context, const ResolvedVersion& source,
                                SequenceNumber first_sequence, const DiskRecord& target) {
  constexpr uint64_t max_entry_count = 4096;
  for (SequenceNumber next_sequence = first_sequence; next_sequence <= source.sequence;) {
    const uint64_t entry_count = get_value(source.sequence) - get_value(next_sequence) + 1;
    VARVE_CO_ASSIGN_OR_RETURN(
        const std::vector<history::HistoryEntry> entries,
        co_await history::read_history_entries(context.history, source.head, next_sequence,
                                               std::min(entry_count, max_entry_count)));
    for (const history::HistoryEntry& entry : entries)
      VARVE_CO_RETURN_IF_ERROR(check_replayable(entry, target));
    next_sequence = get_next(next_sequence, entries.size());
    co_await context.runtime.wait_for_next_iteration();
  }
  co_return Status();
}

// The head of a snapshot has no entries.
Status check_has_no_snapshot(const EntryRange& range) {
  if (!std::holds_alternative<SnapshotPoint>(range.first) &&
      !std::holds_alternative<SnapshotPoint>(range.last)) {
    return {};
  }
  return absl::InvalidArgumentError(
      "a range of entries is given by sequences or times, not by a snapshot");
}

}  // namespace

Task<Result<ResolvedRange>> resolve_entry_range(DiskServer& server, std::string name,
                                                EntryRange range) {
  VARVE_CO_RETURN_IF_ERROR(check_has_no_snapshot(range));
  ServerContext& context = server.get_context();
  VARVE_CO_ASSIGN_OR_RETURN(const VersionedDisk disk,
                            co_await find_live_or_deleted_disk(context.meta, name));
  VARVE_CO_ASSIGN_OR_RETURN(const ResolvedVersion version,
                            co_await server.resolve_version(disk.value, range.last));
  VARVE_CO_ASSIGN_OR_RETURN(const SequenceNumber first_sequence,
                            co_await resolve_first_sequence(context, version, range.first));
  // A range that starts at the oldest entry omits none, whatever the timestamps are.
  if (first_sequence > get_next(version.head.oldest_sequence)) {
    VARVE_CO_RETURN_IF_ERROR(co_await check_range_start(context, version, range.first));
  }
  if (first_sequence > get_next(version.sequence)) {
    co_return make_error(StatusCode::kInvalidArgument,
                         "the range ends at sequence {}, before it starts at sequence {}",
                         version.sequence, first_sequence);
  }
  co_return ResolvedRange{version.head_hash, first_sequence, version.sequence,
                          format_qualified_name(disk.value.name(), disk.value.id())};
}

Task<Result<SequenceNumber>> replay_entry_range(DiskServer& server, std::string source_name,
                                                EntryRange range, std::string target_name,
                                                bool is_forced, meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(check_has_no_snapshot(range));
  ServerContext& context = server.get_context();
  VARVE_CO_ASSIGN_OR_RETURN(const DiskRecord target,
                            co_await find_writable_disk(context.meta, target_name));
  VARVE_CO_ASSIGN_OR_RETURN(const VersionedDisk disk,
                            co_await find_live_or_deleted_disk(context.meta, source_name));
  VARVE_CO_ASSIGN_OR_RETURN(const PinnedVersion pinned,
                            co_await server.pin_version(disk.value, range.last));
  const ResolvedVersion& source = pinned.version;
  VARVE_CO_ASSIGN_OR_RETURN(const SequenceNumber first_sequence,
                            co_await resolve_first_sequence(context, source, range.first));
  VARVE_CO_RETURN_IF_ERROR(co_await check_range_start(context, source, range.first));
  if (first_sequence > source.sequence) {
    co_return make_error(StatusCode::kInvalidArgument, "the range holds no entry of '{}'",
                         source_name);
  }
  VARVE_CO_RETURN_IF_ERROR(co_await check_replay_range(context, source, first_sequence, target));

  OwnerRequest request = make_owner_request(DiskId{target.id()}, guard);
  OwnerRequest::Replay& replay = *request.mutable_replay();
  replay.set_source_head(serialize_hash(source.head_hash));
  replay.set_first_sequence(get_value(first_sequence));
  replay.set_last_sequence(get_value(source.sequence));
  replay.set_is_forced(is_forced);
  replay.set_source_name(source_name);
  while (true) {
    replay.set_applied_entry_count(replay.first_sequence() - get_value(first_sequence));
    const Result<OwnerResponse> response = co_await server.call_owner(request);
    if (!response.ok()) {
      // The recorded effect also tells whether the failed step was applied.
      if (!guard.effect_key.empty() || replay.applied_entry_count() == 0)
        co_return response.status();
      PartialReplay progress;
      progress.set_source_name(source_name);
      progress.set_next_source_sequence(replay.first_sequence());
      progress.set_target_name(target_name);
      progress.set_initial_target_sequence(replay.expected_target_sequence() -
                                           replay.applied_entry_count());
      co_return make_partial_replay_error(progress, response.status());
    }
    if (response->replayed_entry_count() == 0) continue;
    replay.set_expected_target_sequence(response->last_sequence());
    replay.set_first_sequence(replay.first_sequence() + response->replayed_entry_count());
    if (replay.first_sequence() > replay.last_sequence()) {
      co_return SequenceNumber{response->last_sequence()};
    }
  }
}

Status make_partial_replay_error(const PartialReplay& replay, const Status& cause) {
  // The code of a refusal would tell the caller that nothing was applied.
  return make_error(absl::IsDataLoss(cause) ? StatusCode::kDataLoss : StatusCode::kAborted,
                    "the replay stopped at sequence {} of '{}': {}; to undo it: varve disk "
                    "restore {} --sequence {} --in-place",
                    replay.next_source_sequence(), replay.source_name(), cause,
                    replay.target_name(), replay.initial_target_sequence());
}

}  // namespace varve::disk
