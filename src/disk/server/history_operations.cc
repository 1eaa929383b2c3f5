#include "disk/server/history_operations.h"

#include "base/safety_rule.h"
#include "disk/catalog/change_effect.pb.h"
#include "disk/catalog/compat/fenced_direct_clients.h"
#include "disk/catalog/history_quota.h"
#include "disk/catalog/restore_change.h"
#include "disk/state/attachment_rules.h"
#include "history/history_queries.h"
#include "meta/gc_epoch.h"
#include "meta/time/change_time.h"

namespace varve::disk {

namespace {

// One step of a replay blocks the target's writes and the stream's fold, so it is bounded.
constexpr size_t max_replay_entry_count = 16 * kibibyte;
constexpr size_t max_replay_hash_count = 256 * kibibyte;

struct NewEntries {
  std::vector<history::HistoryEntry> entries;  // Without sequence numbers and timestamps.
  uint64_t size_bytes = 0;                     // Of the disk afterwards.
  bool fences_attachments = false;
  std::optional<RestoredState> restored_state = {};  // Only of a restore.
};

// ObjectStore::retain also returns kNotFound while the holders of an object are unreachable. The
// operation has not been applied then, so its sender may repeat it.
Status convert_retention_error(const Status& status) {
  return absl::IsNotFound(status) ? absl::AbortedError(status.message()) : status;
}

// Publishes the entries that make_entries(ObjectWriter&), a Task<Result<NewEntries>>, returns.
template <typename Function>
Task<Status> publish_entries(OwnedStream& stream, OwnedDisk& disk, meta::OperationGuard guard,
                             Function make_entries, ChangeEffect effect = {}) {
  StreamState& state = stream.get_state();
  const Semaphore::Permit lock = co_await state.head_mutex.acquire();
  VARVE_CO_ASSIGN_OR_RETURN(const GcEpoch gc_epoch,
                            co_await meta::read_gc_epoch(state.context.meta));
  if (disk.is_closed()) co_return absl::AbortedError("the owner has been fenced");
  HeadPublication publication(state, gc_epoch);
  publication.add_disk(disk);
  VARVE_CO_ASSIGN_OR_RETURN(NewEntries change, co_await make_entries(publication.get_writer()));

  SequenceNumber sequence = disk.unfolded.get_last_sequence();
  const WallTime timestamp =
      disk.issue_timestamp(state.context.clock, state.context.runtime.get_monotonic_time());
  for (history::HistoryEntry& entry : change.entries) {
    entry.sequence = sequence = get_next(sequence);
    entry.timestamp = timestamp;
  }
  VARVE_CO_RETURN_IF_ERROR(convert_retention_error(
      co_await meta::persist_change_time(state.context.meta, state.context.get_cluster_time())));
  history::AttachmentState attachments = disk.attachments.get_state();
  if (change.fences_attachments) attachments = disk.attachments.prepare_revocation();
  VARVE_CO_RETURN_IF_ERROR(
      co_await publication.prepare_head(disk, std::move(change.entries), std::move(attachments)));

  DiskRecord record = disk.record.value;
  if (change.restored_state) {
    apply_restore_change(
        record, co_await make_restore_change(
                    state.context.meta, state.context.history, record, disk.history->get_head(),
                    publication.get_prepared_head(disk), *std::move(change.restored_state),
                    state.context.get_cluster_time().wall_time));
  } else {
    change_size(record, change.size_bytes);
    extend_direct_client_fence(record, disk.unfolded.get_last_sequence(), sequence);
  }
  if (change.fences_attachments) {
    replace_named_attachments(record, disk.attachments.get_state().fence.attachment_id,
                              [&] { return disk.attachments.allocate_id(); });
  }
  meta::Transaction transaction;
  transaction.put(get_disk_key(disk.get_id()), disk.record.revision, record.SerializeAsString());
  guard.add_comparison(transaction);
  effect.set_last_sequence(get_value(sequence));
  guard.add_effect(transaction, effect.SerializeAsString());
  const Result<meta::Revision> revision =
      co_await publication.commit(state.backlog.get_folded_batch(), std::move(transaction));
  if (absl::IsFailedPrecondition(revision.status())) {
    co_return absl::UnknownError("the owner was fenced while it committed the operation");
  }
  VARVE_CO_RETURN_IF_ERROR(convert_retention_error(revision.status()));
  disk.record = {std::move(record), *revision};
  co_return Status();
}

Task<Result<std::vector<history::HistoryEntry>>> read_replay_step(history::HistoryContext& history,
                                                                  OwnerRequest::Replay request) {
  VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, parse_hash(request.source_head()));
  VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head,
                            co_await history::load_disk_head(history, head_hash));
  const uint64_t entry_count = request.last_sequence() - request.first_sequence() + 1;
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<history::HistoryEntry> entries,
                            co_await history::read_history_entries(
                                history, head, SequenceNumber{request.first_sequence()},
                                std::min(entry_count, max_replay_entry_count)));
  size_t hash_count = 0;
  const auto end = std::ranges::find_if(entries, [&](const history::HistoryEntry& entry) {
    return std::exchange(hash_count, hash_count + entry.block_hashes.size()) >
           max_replay_hash_count;
  });
  entries.erase(end, entries.end());
  co_return entries;
}

ChangeEffect make_replay_effect(const OwnerRequest::Replay& request, const OwnedDisk& target,
                                uint64_t entry_count) {
  ChangeEffect effect;
  if (request.first_sequence() + entry_count > request.last_sequence()) return effect;
  PartialReplay& replay = *effect.mutable_partial_replay();
  replay.set_source_name(request.source_name());
  replay.set_next_source_sequence(request.first_sequence() + entry_count);
  replay.set_target_name(target.record.value.name());
  replay.set_initial_target_sequence(get_value(target.unfolded.get_last_sequence()) -
                                     request.applied_entry_count());
  return effect;
}

}  // namespace

Task<Status> restore_disk(OwnedStream& stream, OwnedDisk& disk, SequenceNumber sequence,
                          meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(co_await publish_entries(
      stream, disk, guard, [&](store::ObjectWriter& writer) -> Task<Result<NewEntries>> {
        history::HistoryContext& context = stream.get_state().context.history;
        const history::DiskHead& head = disk.history->get_head();
        VARVE_CO_ASSIGN_OR_RETURN(
            history::Checkpoint checkpoint,
            co_await history::write_checkpoint_at(context, head, sequence, writer));
        VARVE_CO_ASSIGN_OR_RETURN(RestoredState state, co_await describe_restored_state(
                                                           context, head, sequence, checkpoint));
        const uint64_t size_bytes = checkpoint.size_bytes;
        const history::HistoryEntry entry{
            .operation = Operation::restore,
            .length = size_bytes,
            .restored_checkpoint = std::make_shared<history::Checkpoint>(std::move(checkpoint))};
        // A guest that is still running would write its cached state over the restored one.
        co_return NewEntries{{entry},
                             size_bytes,
                             is_rule_enforced("disk.restore_fences_attachments"),
                             std::move(state)};
      }));
  co_return Status();
}

Task<Status> resize_disk(OwnedStream& stream, OwnedDisk& disk, uint64_t size_bytes,
                         meta::OperationGuard guard) {
  const DiskRecord& record = disk.record.value;
  if (size_bytes == record.size_bytes()) co_return Status();
  if (size_bytes < record.size_bytes()) {
    co_return make_error(StatusCode::kInvalidArgument,
                         "a disk can only grow: '{}' has {} bytes, more than {}", record.name(),
                         record.size_bytes(), size_bytes);
  }
  co_return co_await publish_entries(
      stream, disk, guard, [&](store::ObjectWriter&) -> Task<Result<NewEntries>> {
        const history::HistoryEntry entry{.operation = Operation::resize, .length = size_bytes};
        co_return NewEntries{{entry}, size_bytes};
      });
}

Status check_replayable(const history::HistoryEntry& entry, const DiskRecord& target) {
  if (entry.operation == Operation::restore) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the range contains a restore at sequence {}, which cannot be replayed",
                      entry.sequence);
  }
  if (entry.offset + entry.length > target.size_bytes()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the entry at sequence {} ends at byte {}, past the {} bytes of '{}'",
                      entry.sequence, entry.offset + entry.length, target.size_bytes(),
                      target.name());
  }
  return {};
}

Task<Result<uint64_t>> replay_entries(OwnedStream& stream, OwnedDisk& disk,
                                      OwnerRequest::Replay request, meta::OperationGuard guard) {
  ServerContext& context = stream.get_state().context;
  if (context.store.is_full() || context.store.awaits_nodes_with_space())
    co_return absl::ResourceExhaustedError("the cluster is full");
  stream.get_history_quota().update_restriction(disk);
  if (disk.admission.history_restriction.refuses_writes) {
    co_return make_error(StatusCode::kResourceExhausted,
                         "'{}' exceeds its share of the project's history quota",
                         disk.record.value.name());
  }
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<history::HistoryEntry> entries,
                            co_await read_replay_step(context.history, request));
  const uint64_t size_bytes = disk.record.value.size_bytes();
  EntryConverter converter;
  std::vector<Hash> hashes;
  for (history::HistoryEntry& entry : entries) {
    VARVE_CO_RETURN_IF_ERROR(check_replayable(entry, disk.record.value));
    if (entry.operation == Operation::resize) entry.length = size_bytes;
    std::ranges::remove_copy(entry.block_hashes, std::back_inserter(hashes), Hash{});
    converter.add_change(std::move(entry), nullptr);
  }
  VARVE_CO_RETURN_IF_ERROR(co_await publish_entries(
      stream, disk, guard,
      [&](store::ObjectWriter& writer) -> Task<Result<NewEntries>> {
        // The source's pin is dropped when its holder fails. Marking the blocks makes the result
        // independent of it.
        if (is_rule_enforced("disk.replay_marks_blocks")) {
          writer.add_stored_objects(hashes);
          VARVE_CO_RETURN_IF_ERROR(convert_retention_error(
              co_await context.store.retain(hashes, writer.get_gc_epoch())));
        }
        UploadWindow window;
        BlockUploader uploader(context.store, writer, window, {});
        VARVE_CO_RETURN_IF_ERROR(co_await converter.convert_changes(
            context.store, disk.history->get_block_map(), uploader));
        VARVE_CO_RETURN_IF_ERROR(co_await uploader.finish());
        co_return NewEntries{converter.take_entries(), size_bytes,
                             is_rule_enforced("disk.replay_fences_attachments")};
      },
      make_replay_effect(request, disk, entries.size())));
  co_return entries.size();
}

}  // namespace varve::disk
