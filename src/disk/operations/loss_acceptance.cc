#include "disk/operations/loss_acceptance.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/safety_rule.h"
#include "disk/catalog/forced_revocation.h"
#include "disk/catalog/intents.h"
#include "disk/catalog/retry.h"
#include "disk/catalog/snapshots.h"
#include "disk/catalog/stream_table.h"
#include "disk/operations/disk_sealing.h"
#include "disk/protocol/owner_protocol.h"
#include "log/stream_loss.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

constexpr size_t max_concurrent_stream_count = 16;
constexpr size_t max_concurrent_disk_count = 32;

// Unlike a recovery, this also succeeds for a stream that has lost batches.
Task<Status> fence_stream(ServerContext& context, StreamId id) {
  co_return (co_await log::find_stream_loss(context, id, context.options.stream)).status();
}

// An owner that has recovered a stream with the lost entries can never fold them. Once it is
// fenced, nobody acquires those disks until the stream has its new end.
Task<Status> fence_successors(ServerContext& context, StreamId id) {
  VARVE_CO_ASSIGN_OR_RETURN(const CatalogSnapshot catalog, co_await read_catalog(context.meta));
  std::set<StreamId> successor_ids;
  for (const auto& [record, revision] : catalog.disks) {
    if (references_stream(record, id)) successor_ids.insert(StreamId{record.owner_stream_id()});
  }
  successor_ids.erase(id);
  for (const StreamId successor_id : successor_ids) {
    VARVE_CO_RETURN_IF_ERROR(co_await fence_stream(context, successor_id));
  }
  co_return Status();
}

Task<Status> seal_disks_of_stream(ServerContext& context, StreamId id, meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(CatalogSnapshot catalog, co_await read_catalog(context.meta));
  std::erase_if(catalog.disks, [&](const VersionedDisk& disk) {
    return disk.value.is_sealed() || !references_stream(disk.value, id);
  });
  co_return co_await for_each_concurrently(
      catalog.disks.size(), max_concurrent_disk_count, [&](size_t index) -> Task<Status> {
        const VersionedDisk& disk = catalog.disks[index];
        const auto owner = catalog.streams.find(StreamId{disk.value.owner_stream_id()});
        if (owner != catalog.streams.end() && !owner->second.value.is_fenced())
          co_return absl::AbortedError("the disk has a new owner");
        co_return co_await seal_disk(context, disk, id, guard);
      });
}

// None of them has a running owner, since the recovery has restarted every node.
Task<Status> seal_recovered_disks(ServerContext& context, meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(CatalogSnapshot catalog, co_await read_catalog(context.meta));
  std::erase_if(catalog.disks,
                [](const VersionedDisk& disk) { return !is_sealing_due(disk.value); });
  co_return co_await attempt_each_concurrently(
      catalog.disks.size(), max_concurrent_disk_count, [&](size_t index) {
        return seal_disk(context, catalog.disks[index], forced_recovery_stream_id, guard);
      });
}

// The writer's clock may be slower than this node's.
Duration get_writer_delay(const log::StreamRecord& stream) {
  return stream.is_recovered() ? 0s : Duration(stream.max_fence_delay_ns()) * 102 / 100;
}

// A writer that is cut off with three members of its segment has not been sealed.
// Returns the streams that were fenced before the wait.
Task<Result<std::set<StreamId>>> wait_for_writers(ServerContext& context,
                                                  const std::vector<StreamId>& ids) {
  Duration delay{};
  std::set<StreamId> fenced_ids;
  for (const StreamId id : ids) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto stream,
                              co_await read_record<log::StreamRecord>(
                                  context.meta, log::get_stream_key(id), ReadMode::current));
    if (!stream.value.is_fenced()) continue;
    fenced_ids.insert(id);
    if (stream.value.is_recovered()) continue;
    if (stream.value.max_fence_delay_ns() == 0) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "node {} wrote stream_id={} with an older release, which has no time "
                           "limit; switch its former host off, and pass --hosts-are-off",
                           stream.value.node_id(), id);
    }
    delay = std::max(delay, get_writer_delay(stream.value));
  }
  if (delay > 0s) spdlog::info("event=waiting_for_lost_writers delay_s={}", delay / 1s);
  co_await sleep_for(delay);
  co_return fenced_ids;
}

// Returns the record with which the disk gives up the entries that the live stream id has handed
// over and lost, or nullopt if there are none. Ending that stream would rewind its other disks too.
Task<Result<std::optional<DiskRecord>>> drop_lost_handover(ServerContext& context, StreamId id,
                                                           const log::StreamRecord& stream,
                                                           DiskRecord record) {
  for (FencedStream& entries : *record.mutable_fenced_streams()) {
    if (StreamId{entries.stream_id()} != id || entries.first_batch() == 0) continue;
    VARVE_CO_ASSIGN_OR_RETURN(const std::optional<BatchNumber> last_intact_batch,
                              co_await log::find_held_batch_loss(
                                  context, id, stream, BatchNumber{entries.first_batch()},
                                  BatchNumber{entries.last_batch()}, context.options.stream));
    if (!last_intact_batch) continue;
    entries.set_last_batch(get_value(*last_intact_batch));
    record.set_loss_epoch(std::max(record.loss_epoch(), record.epoch() + 1));
    co_return record;
  }
  co_return std::nullopt;
}

// kAborted means that a record has changed, by this call or otherwise.
Task<Status> try_accept_lost_handovers(ServerContext& context, StreamId id,
                                       const log::StreamRecord& stream,
                                       meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(const CatalogSnapshot catalog, co_await read_catalog(context.meta));
  Status status;
  for (const auto& [record, revision] : catalog.disks) {
    VARVE_CO_ASSIGN_OR_RETURN(const std::optional<DiskRecord> next_record,
                              co_await drop_lost_handover(context, id, stream, record));
    if (!next_record) continue;
    // Only the owner may write the record until it is fenced.
    if (!record.is_handed_over()) VARVE_CO_RETURN_IF_ERROR(co_await fence_owner(context, record));
    VARVE_CO_RETURN_IF_ERROR(co_await seal_disk(context, {*next_record, revision}, id, guard));
    status = absl::AbortedError("the disk has changed meanwhile");
  }
  co_return status;
}

Task<Status> try_end_lost_stream(ServerContext& context, StreamId id, bool is_writer_stopped,
                                 meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto stream,
                            co_await read_record<log::StreamRecord>(
                                context.meta, log::get_stream_key(id), ReadMode::current));
  if (!stream.value.is_fenced())
    co_return co_await try_accept_lost_handovers(context, id, stream.value, guard);
  VARVE_CO_ASSIGN_OR_RETURN(std::optional<log::StreamLoss> loss,
                            co_await log::find_stream_loss(context, id, context.options.stream));
  if (!loss) co_return Status();
  if (!is_writer_stopped) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "stream_id={} has been fenced meanwhile; repeat the command", id);
  }
  VARVE_CO_RETURN_IF_ERROR(co_await fence_successors(context, id));
  if (is_rule_enforced("disk.accepted_loss_seals_disks"))
    VARVE_CO_RETURN_IF_ERROR(co_await seal_disks_of_stream(context, id, guard));
  co_return co_await log::accept_stream_loss(context, id, *std::move(loss), guard);
}

Task<Status> try_discard_disk_record(ServerContext& context, DiskId id,
                                     meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(
      VersionedDisk disk,
      co_await read_record<DiskRecord>(context.meta, get_disk_key(id), ReadMode::current));
  if (!disk.exists()) co_return Status();
  VARVE_CO_RETURN_IF_ERROR(co_await fence_owner(context, disk.value));
  VARVE_CO_ASSIGN_OR_RETURN(
      const bool is_dropped,
      co_await try_drop_disk(context.meta, std::move(disk), context.get_cluster_time(),
                             context.membership.get_cluster_version(), guard));
  co_return is_dropped ? Status() : absl::AbortedError("the disk has changed meanwhile");
}

Task<Status> check_head_exists(store::ObjectStore& store, const DiskRecord& record,
                               const log::StreamRecord& owner) {
  VARVE_CO_ASSIGN_OR_RETURN(const Hash root, parse_hash(owner.root()));
  VARVE_CO_ASSIGN_OR_RETURN(const StreamTable table, co_await StreamTable::load(store, root));
  VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, table.resolve_head(record));
  const std::vector<Hash> hashes{head_hash};
  co_return (co_await store.get_many(hashes, store::CachePolicy::bypass)).status();
}

Task<Result<bool>> try_discard_disk_with_lost_head(ServerContext& context, DiskId id,
                                                   meta::OperationGuard guard) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const VersionedDisk disk,
      co_await read_record<DiskRecord>(context.meta, get_disk_key(id), ReadMode::current));
  if (!disk.exists()) co_return true;
  const std::string stream_key = log::get_stream_key(StreamId{disk.value.owner_stream_id()});
  VARVE_CO_ASSIGN_OR_RETURN(const auto owner, co_await read_record<log::StreamRecord>(
                                                  context.meta, stream_key, ReadMode::current));
  VARVE_CO_ASSIGN_OR_RETURN(const DiskRecord record,
                            co_await resolve_hold(context.meta, disk.value));
  const Status status = co_await check_head_exists(context.store, record, owner.value);
  if (status.ok()) co_return false;
  if (!absl::IsNotFound(status)) co_return status;
  if (owner.exists() && !owner.value.is_fenced()) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "no node stores the head of '{}', but node {} still serves the disk; a "
                         "write to it stores a new head",
                         disk.value.name(), owner.value.node_id());
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto snapshots, co_await list_snapshots(context.meta, id));
  if (!std::ranges::all_of(snapshots, &SnapshotRecord::is_deleted)) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "no node stores the head of '{}', so it would be removed with its "
                         "snapshots; clone the ones to keep, and delete them all first",
                         disk.value.name());
  }
  // The comparison of the record shows that the head was a root throughout, and so was not swept.
  VARVE_CO_ASSIGN_OR_RETURN(
      const bool is_dropped,
      co_await try_drop_disk(context.meta, disk, context.get_cluster_time(),
                             context.membership.get_cluster_version(), guard));
  if (is_dropped) co_return true;
  co_return absl::AbortedError("the disk has changed meanwhile");
}

// A writer that may be alive is not fenced, since it can still fold the lost entries from memory.
Task<bool> has_writer_ended(ServerContext& context, StreamId id, const log::StreamRecord& stream) {
  const meta::NodeRecord* server = context.membership.find_node(NodeId{stream.node_id()});
  if (server != nullptr && server->is_removed()) co_return true;
  const Result<ProbeResponse> probe =
      co_await probe_stream(context, id, stream, DiskId{}, context.options.owner_timeout);
  co_return probe.ok() && !probe->is_stream_alive();
}

// Returns, in order, the fenced streams, and those without a writer that have lost a segment. The
// controller can take minutes to fence the latter, while it waits for another lost stream.
Task<Result<std::vector<StreamId>>> list_ended_streams(ServerContext& context,
                                                       const StreamRecords& streams) {
  VARVE_CO_RETURN_IF_ERROR(co_await context.membership.refresh());
  VARVE_CO_ASSIGN_OR_RETURN(const auto log_nodes,
                            co_await log::list_log_node_records(context.meta));
  std::vector<StreamId> ids;
  std::vector<StreamId> unfenced_ids;
  std::vector<Task<bool>> checks;
  for (const auto& [id, stream] : streams) {
    if (stream.value.is_fenced()) {
      ids.push_back(id);
    } else if (log::has_lost_segment(stream.value, context.membership, log_nodes)) {
      unfenced_ids.push_back(id);
      checks.push_back(has_writer_ended(context, id, stream.value));
    }
  }
  const std::vector<bool> results = co_await wait_for_all(std::move(checks));
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index]) ids.push_back(unfenced_ids[index]);
  }
  std::ranges::sort(ids);
  co_return ids;
}

}  // namespace

Task<Result<std::vector<LostStream>>> find_lost_streams(ServerContext& context) {
  VARVE_CO_ASSIGN_OR_RETURN(const CatalogSnapshot catalog, co_await read_catalog(context.meta));
  VARVE_CO_ASSIGN_OR_RETURN(const std::vector<StreamId> ended_ids,
                            co_await list_ended_streams(context, catalog.streams));
  std::vector<LostStream> streams;
  const auto add_if_lost = [&](size_t index) -> Task<Status> {
    const StreamId id = ended_ids[index];
    VARVE_CO_ASSIGN_OR_RETURN(const std::optional<log::StreamLoss> loss,
                              co_await log::find_stream_loss(context, id, context.options.stream));
    if (!loss) co_return Status();
    LostStream& stream = streams.emplace_back(
        LostStream{.id = id, .writer_delay = get_writer_delay(loss->record.value)});
    for (const auto& [record, revision] : catalog.disks) {
      if (references_stream(record, id)) stream.disk_names.push_back(record.name());
    }
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(ended_ids.size(), max_concurrent_stream_count, add_if_lost));
  for (const auto& [id, stream] : catalog.streams) {
    if (std::ranges::binary_search(ended_ids, id)) continue;
    LostStream lost_stream{.id = id};
    for (const auto& [record, revision] : catalog.disks) {
      if (record.fenced_streams().empty()) continue;
      VARVE_CO_ASSIGN_OR_RETURN(const std::optional<DiskRecord> next_record,
                                co_await drop_lost_handover(context, id, stream.value, record));
      if (next_record) lost_stream.disk_names.push_back(record.name());
    }
    if (!lost_stream.disk_names.empty()) streams.push_back(std::move(lost_stream));
  }
  LostStream recovered{.id = forced_recovery_stream_id};
  for (const auto& [record, revision] : catalog.disks) {
    if (is_sealing_due(record)) recovered.disk_names.push_back(record.name());
  }
  if (!recovered.disk_names.empty()) streams.push_back(std::move(recovered));
  VARVE_CO_ASSIGN_OR_RETURN(const auto clones, co_await list_recovery_clones(context.meta));
  for (const RecoveryClone& clone : clones) {
    const StreamId id{clone.stream_id()};
    const auto listed = std::ranges::find(streams, id, &LostStream::id);
    LostStream& stream =
        listed != streams.end() ? *listed : streams.emplace_back(LostStream{.id = id});
    if (std::ranges::count(stream.disk_names, clone.sealed_disk_name()) == 0)
      stream.disk_names.push_back(clone.sealed_disk_name());
  }
  co_return streams;
}

Task<Status> end_lost_streams(ServerContext& context, std::vector<StreamId> ids, bool are_hosts_off,
                              meta::OperationGuard guard) {
  const bool seals_recovered_disks = std::erase(ids, forced_recovery_stream_id) > 0;
  std::set<StreamId> stopped_ids(ids.begin(), ids.end());
  if (!are_hosts_off && is_rule_enforced("disk.accepted_loss_waits_for_writer")) {
    VARVE_CO_ASSIGN_OR_RETURN(stopped_ids, co_await wait_for_writers(context, ids));
  }
  for (const StreamId id : ids) {
    VARVE_CO_RETURN_IF_ERROR(co_await retry_with_backoff(
        context.options.operation_timeout,
        [&](bool) { return try_end_lost_stream(context, id, stopped_ids.contains(id), guard); }));
  }
  if (!seals_recovered_disks) co_return Status();
  co_return co_await retry_with_backoff(context.options.operation_timeout,
                                        [&](bool) { return seal_recovered_disks(context, guard); });
}

Task<Result<bool>> discard_disk_with_lost_head(ServerContext& context, DiskId id,
                                               meta::OperationGuard guard) {
  co_return co_await retry_with_backoff(context.options.operation_timeout, [&](bool) {
    return try_discard_disk_with_lost_head(context, id, guard);
  });
}

Task<Status> fence_owner(ServerContext& context, const DiskRecord& record) {
  if (record.owner_stream_id() == 0) co_return Status();
  co_return co_await fence_stream(context, StreamId{record.owner_stream_id()});
}

Task<Status> discard_disk_record(ServerContext& context, DiskId id, meta::OperationGuard guard) {
  return retry_with_backoff(context.options.operation_timeout,
                            [&context, id, guard = std::move(guard)](bool) {
                              return try_discard_disk_record(context, id, guard);
                            });
}

}  // namespace varve::disk
