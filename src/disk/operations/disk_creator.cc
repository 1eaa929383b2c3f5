#include "disk/operations/disk_creator.h"

#include "base/parse.h"
#include "base/project_name.h"
#include "base/safety_rule.h"
#include "base/staging_name.h"
#include "disk/catalog/change_effect.pb.h"
#include "disk/catalog/intents.h"
#include "disk/catalog/quota.h"
#include "disk/catalog/retry.h"
#include "disk/operations/fold_reserve.h"
#include "history/history_queries.h"
#include "history/initial_head.h"
#include "meta/gc_epoch.h"
#include "runtime/combinators.h"

namespace varve::disk {

namespace {

constexpr const char* commit_conflict_message = "a collection cycle or a purge intervened";
constexpr uint64_t max_disk_size = uint64_t{1} << 50;

Status grow_checkpoint(history::Checkpoint& checkpoint, uint64_t size_bytes) {
  if (size_bytes == 0) return {};
  VARVE_RETURN_IF_ERROR(check_disk_size(size_bytes));
  if (size_bytes < checkpoint.size_bytes) {
    return make_error(StatusCode::kFailedPrecondition,
                      "a clone cannot be smaller than its source, which has {} bytes, more than {}",
                      checkpoint.size_bytes, size_bytes);
  }
  checkpoint.size_bytes = size_bytes;
  return {};
}

}  // namespace

Status check_disk_size(uint64_t size_bytes) {
  if (size_bytes > 0 && size_bytes <= max_disk_size) return {};
  return make_error(StatusCode::kInvalidArgument, "a disk's size is 1 byte to {}, not {} bytes",
                    format_size(max_disk_size), size_bytes);
}

// What the attempts of one creation share.
struct DiskCreator::Creation {
  NewDisk& disk;
  const meta::OperationGuard& guard;
  DiskRecord record = {};
  VersionedProject project = {};
  meta::KeyValue reservation = {};
  meta::KeyValue last_removal = {};
  // Of a clone that continues the numbering of its source.
  std::optional<history::HistoryPosition> first_position = {};
};

Task<Result<DiskRecord>> DiskCreator::create_disk(NewDisk disk, meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(validate_scoped_name(disk.name));
  VARVE_CO_RETURN_IF_ERROR(co_await wait_for_folds_of_failed_owners(context_));
  Creation creation{disk, guard};
  DiskRecord& record = creation.record;
  record.set_id(disk.id != DiskId{} ? get_value(disk.id)
                                    : std::max<uint64_t>(context_.runtime.get_random(), 1));
  record.set_name(disk.name);
  record.set_is_image(disk.is_image);
  record.set_is_temporary(disk.is_temporary);
  const Duration timeout = context_.options.operation_timeout;
  const auto attempt_creation = [&](bool is_retry) { return try_create_disk(creation, is_retry); };
  Status status = co_await retry_with_backoff(timeout, attempt_creation);
  // The source's fold can use up timeout, so the attempts that need no fold get their own.
  if (status.message() == commit_conflict_message)
    status = co_await retry_with_backoff(timeout, attempt_creation);
  VARVE_CO_RETURN_IF_ERROR(status);
  co_return record;
}

Task<Status> DiskCreator::apply_quota(Creation& creation, bool is_retry) {
  DiskRecord& record = creation.record;
  const std::string project_name(get_project_name(record.name()));
  // A hint suffices at first, since the creating transaction compares its revision.
  VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue entry,
                            co_await context_.meta.get(get_project_key(project_name)));
  Result<VersionedProject> project = parse_project(project_name, entry);
  if (is_retry || !project.ok()) project = co_await read_project(context_.meta, project_name);
  VARVE_CO_ASSIGN_OR_RETURN(creation.project, std::move(project));
  if (limits_usage(creation.project.value.quota()) && !creation.reservation.exists() &&
      !creation.disk.replaces_source && !creation.disk.restoration) {
    VARVE_CO_ASSIGN_OR_RETURN(
        creation.reservation,
        co_await reserve_disk(context_.meta, record.name(), record.size_bytes(), Growth::new_disk,
                              creation.guard, creation.project));
  }
  co_return Status();
}

Task<Status> DiskCreator::write_head(Creation& creation, history::Checkpoint checkpoint,
                                     store::ObjectWriter& writer) {
  DiskRecord& record = creation.record;
  context_.clock.report_stamped_disk(DiskId{record.id()}, WallTime());
  const meta::ClusterTime now = context_.get_cluster_time();
  record.set_created_at_ns(now.wall_time.time_since_epoch().count());
  Hash head_hash;
  if (std::optional<history::HistoryPosition>& start = creation.first_position) {
    start->timestamp = now.wall_time;
    head_hash =
        writer.add_object(history::make_initial_head(std::move(checkpoint), *start).encode());
  } else {
    VARVE_CO_ASSIGN_OR_RETURN(head_hash, co_await history::create_disk_head(
                                             context_.history, std::move(checkpoint), now, writer,
                                             DiskId{record.is_image() ? record.id() : 0}));
  }
  record.set_head(serialize_hash(head_hash));
  VARVE_CO_RETURN_IF_ERROR(co_await writer.prepare_publication());
  VARVE_CO_ASSIGN_OR_RETURN(creation.last_removal, co_await context_.meta.get(last_removal_key));
  co_return Status();
}

Task<Result<history::Checkpoint>> DiskCreator::write_initial_checkpoint(
    Creation& creation, store::ObjectWriter& writer) {
  NewDisk& disk = creation.disk;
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
  inherit_from_source(creation.record, origin.value);
  if (disk.sequence_offset != 0) {
    history::HistoryPosition start;
    start.sequence = SequenceNumber{get_value(version.sequence) + disk.sequence_offset};
    // The history quota compares these totals with those of the source's snapshots. The billed
    // totals begin at zero.
    start.totals.zeroed_bytes = version.head.totals.zeroed_bytes;
    start.totals.stored_block_count = version.head.totals.stored_block_count;
    creation.first_position = start;
    creation.record.set_last_restore_sequence(origin.value.last_restore_sequence());
  }
  // The staging disk of an import has the image's share of the quota.
  disk.replaces_source |= disk.is_image && origin.value.is_temporary() &&
                          get_project_name(origin.value.name()) == get_project_name(disk.name);
  // A retry then needs no fold, so it is quick enough to fit between two collection cycles.
  *source = {format_qualified_name(origin.value.name(), origin.value.id()),
             version.get_fixed_point()};
  co_return convert_missing_to_conflict(co_await history::write_checkpoint_at(
      context_.history, version.head, version.sequence, writer));
}

Task<Status> DiskCreator::try_create_disk(Creation& creation, bool is_retry) {
  DiskRecord& record = creation.record;
  *record.mutable_settings() = creation.disk.settings;
  const meta::OperationGuard& guard = creation.guard;
  VARVE_CO_ASSIGN_OR_RETURN(const GcEpoch gc_epoch, co_await meta::read_gc_epoch(context_.meta));
  store::ObjectWriter writer(context_.store, gc_epoch);
  VARVE_CO_ASSIGN_OR_RETURN(history::Checkpoint checkpoint,
                            co_await write_initial_checkpoint(creation, writer));
  VARVE_CO_RETURN_IF_ERROR(grow_checkpoint(checkpoint, creation.disk.clone_size_bytes));
  record.set_size_bytes(checkpoint.size_bytes);
  std::vector<Task<Status>> steps;
  steps.push_back(apply_quota(creation, is_retry));
  steps.push_back(write_head(creation, std::move(checkpoint), writer));
  for (const Status& status : co_await wait_for_all(std::move(steps)))
    VARVE_CO_RETURN_IF_ERROR(status);
  if (const std::optional<Restoration>& restoration = creation.disk.restoration) {
    *record.mutable_settings() = creation.disk.settings;
    record.set_restored_from(restoration->tag);
    record.set_source_image_id(get_value(restoration->source_image_id));
  } else if (is_staging_name(record.name())) {
    *record.mutable_settings() = creation.disk.settings;
  } else if (creation.disk.replaces_source && !record.is_image()) {
    // A lowered max_retention_ns applies to no existing disk, and this one continues such a disk.
    fit_rate_limits(record, creation.project.value.quota());
  } else {
    fit_settings(record, creation.project.value.quota());
  }

  NameRecord name_record;
  name_record.set_disk_id(record.id());
  name_record.set_is_temporary(record.is_temporary());
  meta::Transaction transaction;
  transaction.put(get_name_key(record.name()), meta::Revision{}, name_record.SerializeAsString());
  transaction.put(get_disk_key(DiskId{record.id()}), meta::Revision{}, record.SerializeAsString());
  if (record.is_image()) add_image_key(transaction, record);
  if (record.settings().is_published()) {
    transaction.mutations.push_back(
        {get_published_image_key(record), get_disk_key(DiskId{record.id()})});
  }
  if (is_rule_enforced("disk.create_precedes_removals"))
    transaction.require_revision(last_removal_key, creation.last_removal.revision);
  // The source may have stopped being a root, and a later cycle has not seen the new head.
  if (is_rule_enforced("disk.create_requires_gc_epoch"))
    meta::require_gc_epoch(transaction, gc_epoch);
  const std::string& project_name = creation.project.value.name();
  transaction.require_revision(get_project_key(project_name), creation.project.revision);
  if (creation.reservation.exists()) {
    transaction.mutations.push_back({creation.reservation.key, std::nullopt});
  } else if (project_name != default_project_name) {
    transaction.mutations.push_back({get_project_activity_key(project_name), ""});
  }
  guard.add_comparison(transaction);
  ChangeEffect effect;
  *effect.mutable_created_disk() = record;
  guard.add_effect(transaction, effect.SerializeAsString());
  VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                            co_await creations_.commit(std::move(transaction)));
  // The record exists if an earlier copy of the transaction was applied.
  if (result.is_applied || result.current_values[1].exists()) co_return Status();
  VARVE_CO_RETURN_IF_ERROR(guard.check_result(result));
  if (result.current_values[0].exists()) {
    // An operation may only have reserved the name.
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto name,
        co_await read_settled_name(context_.meta, record.name(), ReadMode::current));
    if (name.exists())
      co_return name.value.disk_id() == record.id() ? Status() : make_name_conflict(record.name());
  }
  co_return absl::AbortedError(commit_conflict_message);
}

}  // namespace varve::disk
