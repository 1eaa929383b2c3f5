#include "disk/operations/disk_admin.h"

#include "base/parse.h"
#include "base/safety_rule.h"
#include "disk/fold/unfolded_marking.h"
#include "disk/operations/history_expiry.h"
#include "disk/operations/history_operations.h"
#include "disk/ownership/disk_mover.h"
#include "disk/retry.h"
#include "history/history_queries.h"
#include "meta/gc_epoch.h"

namespace varve::disk {

namespace {

constexpr uint64_t max_disk_size = uint64_t{1} << 50;

Status check_disk_size(uint64_t size_bytes) {
  if (size_bytes > 0 && size_bytes <= max_disk_size) return {};
  return make_error(StatusCode::kInvalidArgument, "a disk's size is 1 byte to {}, not {} bytes",
                    format_size(max_disk_size), size_bytes);
}

Status make_name_conflict(std::string_view name) {
  return make_error(StatusCode::kAlreadyExists, "a disk or image named '{}' already exists", name);
}

OwnerRequest make_owner_request(const DiskRecord& record) {
  OwnerRequest request;
  request.set_disk_id(record.id());
  return request;
}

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

}  // namespace

DiskAdmin::DiskAdmin(DiskServer& server)
    : server_(server), context_(server.get_context()), orphan_recovery_(server) {}

Task<Result<DiskRecord>> DiskAdmin::find_writable_disk(std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(VersionedDisk disk, co_await find_live_disk(context_.meta, name));
  if (!disk.value.is_image()) co_return std::move(disk.value);
  co_return make_error(StatusCode::kFailedPrecondition, "'{}' is a read-only image, not a disk",
                       name);
}

Task<Result<DiskRecord>> DiskAdmin::create_disk(NewDisk disk) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(disk.name));
  DiskRecord record;
  record.set_id(std::max<uint64_t>(context_.runtime.get_random(), 1));
  record.set_name(disk.name);
  record.set_is_image(disk.is_image);
  record.set_is_temporary(disk.is_temporary);
  *record.mutable_settings() = disk.settings;
  VARVE_CO_RETURN_IF_ERROR(co_await retry_with_backoff(
      context_.options.operation_timeout, [&](bool) { return try_create_disk(disk, record); }));
  co_return record;
}

Task<Result<history::Checkpoint>> DiskAdmin::write_initial_checkpoint(NewDisk& disk,
                                                                      store::ObjectWriter& writer) {
  auto* source = std::get_if<DiskVersion>(&disk.source);
  if (source == nullptr) {
    VARVE_CO_RETURN_IF_ERROR(check_disk_size(std::get<uint64_t>(disk.source)));
    co_return history::Checkpoint{.size_bytes = std::get<uint64_t>(disk.source)};
  }
  VARVE_CO_ASSIGN_OR_RETURN(const DiskName source_name, parse_disk_name(source->name));
  const auto find_disk = std::holds_alternative<LatestPoint>(source->point) && !source_name.id
                             ? find_live_disk
                             : find_live_or_deleted_disk;
  VARVE_CO_ASSIGN_OR_RETURN(const VersionedDisk origin,
                            co_await find_disk(context_.meta, source->name));
  VARVE_CO_ASSIGN_OR_RETURN(const ResolvedVersion version,
                            co_await server_.resolve_version(origin.value, source->point));
  // A retry then needs no fold, so it is quick enough to fit between two collection cycles.
  source->point = version.sequence;
  co_return convert_missing_to_conflict(co_await history::write_checkpoint_at(
      context_.history, version.head, version.sequence, writer));
}

Task<Status> DiskAdmin::try_create_disk(NewDisk& disk, DiskRecord& record) {
  VARVE_CO_ASSIGN_OR_RETURN(const GcEpoch gc_epoch, co_await meta::read_gc_epoch(context_.meta));
  store::ObjectWriter writer(context_.store, gc_epoch);
  VARVE_CO_ASSIGN_OR_RETURN(history::Checkpoint checkpoint,
                            co_await write_initial_checkpoint(disk, writer));
  const meta::ClusterTime now = context_.get_cluster_time();
  record.set_size_bytes(checkpoint.size_bytes);
  record.set_created_at_ns(now.wall_time.time_since_epoch().count());
  VARVE_CO_ASSIGN_OR_RETURN(
      const Hash head_hash,
      co_await history::create_disk_head(context_.history, std::move(checkpoint), now, writer,
                                         DiskId{record.is_image() ? record.id() : 0}));
  VARVE_CO_RETURN_IF_ERROR(co_await writer.flush());
  record.set_head(serialize_hash(head_hash));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue last_removal,
                            co_await context_.meta.get(last_removal_key));

  NameRecord name_record;
  name_record.set_disk_id(record.id());
  meta::Transaction transaction;
  transaction.put(get_name_key(record.name()), meta::Revision{}, name_record.SerializeAsString());
  transaction.put(get_disk_key(DiskId{record.id()}), meta::Revision{}, record.SerializeAsString());
  if (record.is_image()) add_image_key(transaction, record);
  if (is_rule_enforced("disk.create_precedes_removals"))
    transaction.require_revision(last_removal_key, last_removal.revision);
  // The source may have stopped being a root, and a later cycle has not seen the new head.
  if (is_rule_enforced("disk.create_requires_gc_epoch"))
    meta::require_gc_epoch(transaction, gc_epoch);
  VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                            co_await creations_.commit(std::move(transaction)));
  // The record exists if an earlier copy of the transaction was applied.
  if (result.is_applied || result.current_values[1].exists()) co_return Status();
  if (result.current_values[0].exists()) co_return make_name_conflict(record.name());
  co_return absl::AbortedError("a collection cycle or a purge intervened");
}

Task<Result<DiskDescription>> DiskAdmin::describe_disk(std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(const VersionedDisk disk,
                            co_await find_live_or_deleted_disk(context_.meta, name));
  co_return co_await retry_with_backoff(context_.options.operation_timeout,
                                        [&](bool) { return try_describe_disk(disk.value); });
}

Task<Result<DiskDescription>> DiskAdmin::try_describe_disk(DiskRecord record) {
  VARVE_CO_ASSIGN_OR_RETURN(const PublishedHead published,
                            co_await read_published_head(context_.meta, context_.store, record));
  VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head,
                            convert_missing_to_conflict(co_await history::load_disk_head(
                                context_.history, published.head_hash)));
  DiskDescription description{{.record = published.record.value},
                              head.last_sequence,
                              head.oldest_sequence,
                              head.oldest_timestamp,
                              head.last_timestamp,
                              published.head_hash};
  if (published.record.value.owner_stream_id() == 0) co_return description;

  OwnerRequest request = make_owner_request(record);
  request.mutable_describe();
  VARVE_CO_ASSIGN_OR_RETURN(const OwnerResponse response,
                            convert_missing_to_conflict(co_await server_.call_owner(request)));
  description.listing.owner = NodeId{response.node_id()};
  description.last_sequence = SequenceNumber{response.last_sequence()};
  description.last_timestamp = WallTime(Duration(response.last_timestamp_ns()));
  co_return description;
}

Task<Result<ResolvedRange>> DiskAdmin::resolve_range(std::string name, EntryRange range) {
  VARVE_CO_ASSIGN_OR_RETURN(const VersionedDisk disk,
                            co_await find_live_or_deleted_disk(context_.meta, name));
  VARVE_CO_ASSIGN_OR_RETURN(const ResolvedVersion version,
                            co_await server_.resolve_version(disk.value, range.last));
  VARVE_CO_ASSIGN_OR_RETURN(const SequenceNumber first_sequence,
                            co_await resolve_first_sequence(context_, version, range.first));
  if (first_sequence > get_next(version.sequence)) {
    co_return make_error(StatusCode::kInvalidArgument,
                         "the range ends at sequence {}, before it starts at sequence {}",
                         version.sequence, first_sequence);
  }
  co_return ResolvedRange{version.head_hash, first_sequence, version.sequence};
}

Task<Status> DiskAdmin::check_no_writer(std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(const DiskRecord record, co_await find_writable_disk(name));
  OwnerRequest request = make_owner_request(record);
  request.mutable_check_no_writer();
  co_return (co_await server_.call_owner(request)).status();
}

Task<Result<SequenceNumber>> DiskAdmin::restore_in_place(DiskVersion version, bool is_forced) {
  VARVE_CO_ASSIGN_OR_RETURN(const DiskRecord record, co_await find_writable_disk(version.name));
  VARVE_CO_ASSIGN_OR_RETURN(const ResolvedVersion resolved,
                            co_await server_.resolve_version(record, version.point));
  OwnerRequest request = make_owner_request(record);
  request.mutable_restore()->set_sequence(get_value(resolved.sequence));
  request.mutable_restore()->set_is_forced(is_forced);
  VARVE_CO_ASSIGN_OR_RETURN(const OwnerResponse response, co_await server_.call_owner(request));
  co_return SequenceNumber{response.last_sequence()};
}

Task<Status> DiskAdmin::check_replay_range(const ResolvedVersion& source,
                                           SequenceNumber first_sequence,
                                           const DiskRecord& target) {
  constexpr uint64_t max_entry_count = 4096;
  for (SequenceNumber next_sequence = first_sequence; next_sequence <= source.sequence;) {
    const uint64_t entry_count = get_value(source.sequence) - get_value(next_sequence) + 1;
    VARVE_CO_ASSIGN_OR_RETURN(
        const std::vector<history::HistoryEntry> entries,
        co_await history::read_history_entries(context_.history, source.head, next_sequence,
                                               std::min(entry_count, max_entry_count)));
    for (const history::HistoryEntry& entry : entries)
      VARVE_CO_RETURN_IF_ERROR(check_replayable(entry, target));
    next_sequence = get_next(next_sequence, entries.size());
    co_await context_.runtime.wait_for_next_iteration();
  }
  co_return Status();
}

Task<Result<SequenceNumber>> DiskAdmin::replay_entries(std::string source_name, EntryRange range,
                                                       std::string target_name, bool is_forced) {
  VARVE_CO_ASSIGN_OR_RETURN(const DiskRecord target, co_await find_writable_disk(target_name));
  VARVE_CO_ASSIGN_OR_RETURN(const VersionedDisk disk,
                            co_await find_live_or_deleted_disk(context_.meta, source_name));
  VARVE_CO_ASSIGN_OR_RETURN(const PinnedVersion pinned,
                            co_await server_.pin_version(disk.value, range.last));
  const ResolvedVersion& source = pinned.version;
  VARVE_CO_ASSIGN_OR_RETURN(const SequenceNumber first_sequence,
                            co_await resolve_first_sequence(context_, source, range.first));
  if (first_sequence > source.sequence) {
    co_return make_error(StatusCode::kInvalidArgument, "the range holds no entry of '{}'",
                         source_name);
  }
  VARVE_CO_RETURN_IF_ERROR(co_await check_replay_range(source, first_sequence, target));

  OwnerRequest request = make_owner_request(target);
  OwnerRequest::Replay& replay = *request.mutable_replay();
  replay.set_source_head(serialize_hash(source.head_hash));
  replay.set_first_sequence(get_value(first_sequence));
  replay.set_last_sequence(get_value(source.sequence));
  replay.set_is_forced(is_forced);
  while (true) {
    const Result<OwnerResponse> response = co_await server_.call_owner(request);
    const uint64_t applied_count = replay.first_sequence() - get_value(first_sequence);
    if (!response.ok() && applied_count == 0) co_return response.status();
    if (!response.ok()) {
      // The code of a refusal would tell the caller that nothing was applied.
      co_return make_error(
          absl::IsDataLoss(response.status()) ? StatusCode::kDataLoss : StatusCode::kAborted,
          "the replay stopped at sequence {} of '{}': {}; to undo it: varve disk "
          "restore {} --sequence {} --in-place",
          replay.first_sequence(), source_name, response.status(), target_name,
          replay.expected_target_sequence() - applied_count);
    }
    if (response->replayed_entry_count() == 0) continue;
    replay.set_expected_target_sequence(response->last_sequence());
    replay.set_first_sequence(replay.first_sequence() + response->replayed_entry_count());
    if (replay.first_sequence() > replay.last_sequence()) {
      co_return SequenceNumber{response->last_sequence()};
    }
  }
}

Task<Result<SequenceNumber>> DiskAdmin::resize_disk(std::string name, uint64_t size_bytes) {
  VARVE_CO_RETURN_IF_ERROR(check_disk_size(size_bytes));
  VARVE_CO_ASSIGN_OR_RETURN(const DiskRecord record, co_await find_writable_disk(name));
  OwnerRequest request = make_owner_request(record);
  request.mutable_resize()->set_size_bytes(size_bytes);
  VARVE_CO_ASSIGN_OR_RETURN(const OwnerResponse response, co_await server_.call_owner(request));
  co_return SequenceNumber{response.last_sequence()};
}

Task<Status> DiskAdmin::change_settings(std::string name, SettingsChange change) {
  VARVE_CO_ASSIGN_OR_RETURN(const DiskRecord record, co_await find_writable_disk(name));
  OwnerRequest request = make_owner_request(record);
  OwnerRequest::ChangeSettings& settings = *request.mutable_change_settings();
  if (change.retention) settings.set_retention_ns(change.retention->count());
  if (change.max_iops) settings.set_max_iops(*change.max_iops);
  if (change.max_bytes_per_second) settings.set_max_bytes_per_second(*change.max_bytes_per_second);
  co_return (co_await server_.call_owner(request)).status();
}

Task<Status> DiskAdmin::move_disk(std::string name, NodeId node_id) {
  VARVE_CO_ASSIGN_OR_RETURN(const DiskRecord record, co_await find_writable_disk(name));
  const Result<ProbeResponse> probe = co_await call_server_node<ProbeResponse>(
      context_, node_id, probe_method, ProbeRequest(), 5 * context_.options.owner_timeout);
  if (!probe.ok()) {
    co_return make_error(StatusCode::kFailedPrecondition, "cannot move '{}' to node {}: {}", name,
                         node_id, probe.status());
  }
  co_return co_await move_disk_to_node(server_, DiskId{record.id()}, node_id);
}

Task<Status> DiskAdmin::delete_disk(std::string name, bool is_forced) {
  VARVE_CO_ASSIGN_OR_RETURN(const VersionedDisk disk, co_await find_live_disk(context_.meta, name));
  co_return co_await retry_with_backoff(context_.options.operation_timeout, [&](bool) {
    return try_delete_disk(DiskId{disk.value.id()}, is_forced);
  });
}

Task<Status> DiskAdmin::try_delete_disk(DiskId disk_id, bool is_forced) {
  const std::string key = get_disk_key(disk_id);
  VARVE_CO_ASSIGN_OR_RETURN(
      VersionedDisk disk, co_await read_record<DiskRecord>(context_.meta, key, ReadMode::current));
  DiskRecord& record = disk.value;
  const bool keeps_history = !record.is_temporary();
  if (!disk.exists() || (record.is_deleted() && keeps_history)) co_return Status();
  if (record.is_deleted()) co_return co_await discard_disk_record(context_, disk_id);
  if (record.owner_stream_id() != 0) {
    OwnerRequest request = make_owner_request(record);
    request.mutable_delete_disk()->set_is_forced(is_forced);
    VARVE_CO_RETURN_IF_ERROR(
        convert_missing_to_conflict(co_await server_.call_owner(request)).status());
    co_return keeps_history ? Status() : absl::AbortedError("the record is still to be removed");
  }
  VARVE_CO_ASSIGN_OR_RETURN(
      meta::Transaction transaction,
      co_await prepare_deletion(context_.meta, record, context_.get_cluster_time()));
  if (keeps_history) {
    transaction.put(key, disk.revision, record.SerializeAsString());
  } else {
    remove_disk_record(transaction, disk);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                            co_await context_.meta.commit(transaction));
  co_return result.is_applied ? Status() : absl::AbortedError("the disk has changed meanwhile");
}

Task<Status> DiskAdmin::undelete_disk(std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(VersionedDisk disk, co_await find_deleted_disk(context_.meta, name));
  NameRecord name_record;
  name_record.set_disk_id(disk.value.id());
  while (disk.value.is_deleted()) {
    VARVE_CO_RETURN_IF_ERROR(co_await fence_owner(context_, disk.value));
    disk.value.clear_is_deleted();
    disk.value.clear_deleted_at_ns();
    disk.value.clear_deleted_at_uptime_ns();
    meta::Transaction transaction;
    transaction.put(get_disk_key(DiskId{disk.value.id()}), disk.revision,
                    disk.value.SerializeAsString());
    transaction.put(get_name_key(disk.value.name()), meta::Revision{},
                    name_record.SerializeAsString());
    transaction.mutations.push_back({get_deleted_name_key(disk.value), std::nullopt});
    const meta::CommitResult result =
        co_await meta::commit_until_settled(context_.meta, std::move(transaction));
    if (result.is_applied) break;
    VARVE_CO_ASSIGN_OR_RETURN(disk, meta::parse_versioned<DiskRecord>(result.current_values[0]));
    if (!disk.exists()) co_return make_error(StatusCode::kNotFound, "'{}' has been purged", name);
    if (disk.value.is_deleted() && result.current_values[1].exists())
      co_return make_name_conflict(disk.value.name());
  }
  co_return Status();
}

Task<Status> DiskAdmin::purge_disk(std::string name) {
  Result<VersionedDisk> disk = co_await find_deleted_disk(context_.meta, name);
  if (absl::IsNotFound(disk.status()) && (co_await find_live_disk(context_.meta, name)).ok()) {
    co_return make_error(StatusCode::kFailedPrecondition, "'{}' is not deleted; delete it first",
                         name);
  }
  while (disk.ok() && disk->exists()) {
    if (!disk->value.is_deleted()) {
      co_return make_error(StatusCode::kFailedPrecondition, "'{}' has been undeleted", name);
    }
    VARVE_CO_RETURN_IF_ERROR(co_await fence_owner(context_, disk->value));
    meta::Transaction transaction;
    remove_disk_record(transaction, *disk);
    const Result<meta::CommitResult> result = co_await context_.meta.commit(std::move(transaction));
    if (result.ok() && result->is_applied) break;
    disk = co_await read_record<DiskRecord>(context_.meta, get_disk_key(DiskId{disk->value.id()}),
                                            ReadMode::current);
  }
  co_return disk.status();
}

Task<Status> DiskAdmin::discard_disk(std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(const DiskRecord record, co_await find_writable_disk(name));
  co_return co_await discard_disk_record(context_, DiskId{record.id()});
}

Task<Status> DiskAdmin::recover_orphans() { return orphan_recovery_.run_pass(); }

Task<Status> DiskAdmin::balance_load() { return balance_disk_load(server_, isolation_planner_); }

Task<Status> DiskAdmin::mark_log(GcEpoch gc_epoch, StreamId stream_id) {
  return mark_unfolded_blocks(context_, gc_epoch, stream_id);
}

Task<Status> DiskAdmin::expire_history() { return expire_all_history(context_); }

}  // namespace varve::disk
