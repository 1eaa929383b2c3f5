#include "disk/operations/disk_sealing.h"

#include "base/safety_rule.h"
#include "disk/catalog/intents.h"
#include "disk/catalog/labels.h"
#include "disk/catalog/snapshots.h"
#include "meta/recovery_count.h"
#include "meta/transaction_runner.h"

namespace varve::disk {
namespace {

// NAME@N must not denote another state than before, so a clone that takes the name begins after
// every number that the sealed disk can have used. A forced recovery may also have lost such a
// clone.
uint64_t get_sequence_offset(const ServerContext& context) {
  constexpr uint64_t max_lost_entry_count = 1'000'000'000'000;
  if (!context.membership.has_version(meta::ClusterVersion::v4) ||
      !is_rule_enforced("disk.clone_with_sealed_name_begins_later")) {
    return 0;
  }
  const meta::RecoveryCount count = meta::get_recovery_count(context.membership.get_revision());
  return max_lost_entry_count * (get_value(count) + 1);
}

}  // namespace

std::string get_recovery_clone_key(DiskId sealed_disk_id) {
  return fmt::format("{}{:016x}", recovery_clone_key_prefix, sealed_disk_id);
}

Task<Status> seal_disk(ServerContext& context, VersionedDisk disk, StreamId lost_stream_id,
                       meta::OperationGuard guard) {
  DiskRecord& record = disk.value;
  VARVE_CO_ASSIGN_OR_RETURN(record, co_await resolve_hold(context.meta, record));
  const bool needs_clone = !record.is_deleted() && !record.is_temporary();
  meta::Transaction transaction;
  if (!record.is_deleted()) {
    VARVE_CO_ASSIGN_OR_RETURN(
        transaction, co_await prepare_deletion(context.meta, record, context.get_cluster_time()));
  }
  record.set_is_sealed(true);
  transaction.put(get_disk_key(DiskId{record.id()}), disk.revision, record.SerializeAsString());
  if (needs_clone) {
    RecoveryClone clone;
    clone.set_sealed_disk_id(record.id());
    clone.set_sealed_disk_name(record.name());
    clone.set_clone_id(std::max<uint64_t>(context.runtime.get_random(), 1));
    clone.set_stream_id(get_value(lost_stream_id));
    transaction.put(get_recovery_clone_key(DiskId{record.id()}), {}, clone.SerializeAsString());
  }
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::CommitResult result,
      co_await meta::commit_transaction(context.meta, {.guard = guard}, std::move(transaction)));
  co_return result.is_applied ? Status() : absl::AbortedError("the disk has changed meanwhile");
}

Task<Result<bool>> is_sealed_disk_needed(meta::MetaStore& meta, DiskId id) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto clone,
      co_await read_record<RecoveryClone>(meta, get_recovery_clone_key(id), ReadMode::current));
  VARVE_CO_ASSIGN_OR_RETURN(const auto snapshots, co_await list_snapshots(meta, id));
  co_return clone.exists() || !snapshots.empty();
}

Task<Result<std::vector<RecoveryClone>>> list_recovery_clones(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision, co_await read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await meta.list(recovery_clone_key_prefix, revision));
  std::vector<RecoveryClone> clones;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(clones.emplace_back(),
                              parse_message<RecoveryClone>(to_bytes(entry.value)));
  }
  co_return clones;
}

Task<Result<std::optional<DiskRecord>>> create_recovery_clone(ServerContext& context,
                                                              DiskCreator& creator,
                                                              RecoveryClone clone, std::string name,
                                                              meta::OperationGuard guard) {
  const std::vector<std::string> keys{get_disk_key(DiskId{clone.clone_id()}),
                                      get_disk_key(DiskId{clone.sealed_disk_id()})};
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await context.meta.get_current(keys));
  VARVE_CO_ASSIGN_OR_RETURN(const auto existing, meta::parse_versioned<DiskRecord>(entries[0]));
  VARVE_CO_ASSIGN_OR_RETURN(const auto sealed, meta::parse_versioned<DiskRecord>(entries[1]));
  if (existing.exists()) co_return existing.value;
  if (!sealed.exists()) co_return std::nullopt;
  NewDisk disk{
      .name = std::move(name),
      .settings = sealed.value.settings(),
      .source = DiskVersion{format_qualified_name(sealed.value.name(), sealed.value.id()), {}},
      .id = DiskId{clone.clone_id()},
      .replaces_source = true};
  if (disk.name == sealed.value.name()) disk.sequence_offset = get_sequence_offset(context);
  LabelChange change;
  Label& label = *change.mutable_added_label_list()->add_labels();
  label.set_key(sealed_disk_label_key);
  label.set_value(fmt::format("{:016x}", clone.sealed_disk_id()));
  // If max_label_count omits the label, a backup keeps the sealed disk's point until its purge.
  apply_label_change(disk.settings, change).IgnoreError();
  VARVE_CO_ASSIGN_OR_RETURN(DiskRecord record,
                            co_await creator.create_disk(std::move(disk), std::move(guard)));
  co_return record;
}

}  // namespace varve::disk
