#include "disk/operations/loss_acceptance.h"

#include <set>

#include "disk/catalog/catalog.h"
#include "disk/catalog/retry.h"
#include "log/stream_loss.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

constexpr size_t max_concurrent_stream_count = 16;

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
    record.set_loss_epoch(record.epoch() + 1);
    co_return record;
  }
  co_return std::nullopt;
}

// kAborted means that a record has changed, by this call or otherwise.
Task<Status> try_accept_lost_handovers(ServerContext& context, StreamId id,
                                       const log::StreamRecord& stream, meta::ChangeClaim claim) {
  VARVE_CO_ASSIGN_OR_RETURN(const CatalogSnapshot catalog, co_await read_catalog(context.meta));
  Status status;
  for (const auto& [record, revision] : catalog.disks) {
    VARVE_CO_ASSIGN_OR_RETURN(const std::optional<DiskRecord> next_record,
                              co_await drop_lost_handover(context, id, stream, record));
    if (!next_record) continue;
    // Only the owner may write the record until it is fenced.
    if (!record.is_handed_over()) VARVE_CO_RETURN_IF_ERROR(co_await fence_owner(context, record));
    meta::Transaction transaction;
    transaction.put(get_disk_key(DiskId{record.id()}), revision, next_record->SerializeAsString());
    VARVE_CO_RETURN_IF_ERROR(
        co_await meta::commit_under_claim(context.meta, std::move(transaction), claim));
    status = absl::AbortedError("the disk has changed meanwhile");
  }
  co_return status;
}

Task<Status> try_end_lost_stream(ServerContext& context, StreamId id, meta::ChangeClaim claim) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto stream,
                            co_await read_record<log::StreamRecord>(
                                context.meta, log::get_stream_key(id), ReadMode::current));
  if (!stream.value.is_fenced())
    co_return co_await try_accept_lost_handovers(context, id, stream.value, claim);
  VARVE_CO_ASSIGN_OR_RETURN(std::optional<log::StreamLoss> loss,
                            co_await log::find_stream_loss(context, id, context.options.stream));
  if (!loss) co_return Status();
  VARVE_CO_RETURN_IF_ERROR(co_await fence_successors(context, id));
  co_return co_await log::accept_stream_loss(context, id, *std::move(loss), claim);
}

Task<Status> try_discard_disk_record(ServerContext& context, DiskId id, meta::ChangeClaim claim) {
  VARVE_CO_ASSIGN_OR_RETURN(
      VersionedDisk disk,
      co_await read_record<DiskRecord>(context.meta, get_disk_key(id), ReadMode::current));
  if (!disk.exists()) co_return Status();
  VARVE_CO_RETURN_IF_ERROR(co_await fence_owner(context, disk.value));
  VARVE_CO_ASSIGN_OR_RETURN(
      const bool is_dropped,
      co_await try_drop_disk(context.meta, std::move(disk), context.get_cluster_time(), claim));
  co_return is_dropped ? Status() : absl::AbortedError("the disk has changed meanwhile");
}

}  // namespace

Task<Result<std::vector<LostStream>>> find_lost_streams(ServerContext& context) {
  VARVE_CO_ASSIGN_OR_RETURN(const CatalogSnapshot catalog, co_await read_catalog(context.meta));
  std::vector<StreamId> fenced_ids;
  for (const auto& [id, stream] : catalog.streams) {
    if (stream.value.is_fenced()) fenced_ids.push_back(id);
  }
  std::vector<LostStream> streams;
  const auto add_if_lost = [&](size_t index) -> Task<Status> {
    const StreamId id = fenced_ids[index];
    VARVE_CO_ASSIGN_OR_RETURN(const std::optional<log::StreamLoss> loss,
                              co_await log::find_stream_loss(context, id, context.options.stream));
    if (!loss) co_return Status();
    LostStream& stream = streams.emplace_back(LostStream{.id = id});
    for (const auto& [record, revision] : catalog.disks) {
      if (references_stream(record, id)) stream.disk_names.push_back(record.name());
    }
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(fenced_ids.size(), max_concurrent_stream_count, add_if_lost));
  for (const auto& [id, stream] : catalog.streams) {
    if (stream.value.is_fenced()) continue;
    LostStream lost_stream{.id = id};
    for (const auto& [record, revision] : catalog.disks) {
      if (record.fenced_streams().empty()) continue;
      VARVE_CO_ASSIGN_OR_RETURN(const std::optional<DiskRecord> next_record,
                                co_await drop_lost_handover(context, id, stream.value, record));
      if (next_record) lost_stream.disk_names.push_back(record.name());
    }
    if (!lost_stream.disk_names.empty()) streams.push_back(std::move(lost_stream));
  }
  co_return streams;
}

Task<Status> end_lost_stream(ServerContext& context, StreamId id, meta::ChangeClaim claim) {
  return retry_with_backoff(context.options.operation_timeout,
                            [&context, id, claim = std::move(claim)](bool) {
                              return try_end_lost_stream(context, id, claim);
                            });
}

Task<Status> fence_owner(ServerContext& context, const DiskRecord& record) {
  if (record.owner_stream_id() == 0) co_return Status();
  co_return co_await fence_stream(context, StreamId{record.owner_stream_id()});
}

Task<Status> discard_disk_record(ServerContext& context, DiskId id, meta::ChangeClaim claim) {
  return retry_with_backoff(context.options.operation_timeout,
                            [&context, id, claim = std::move(claim)](bool) {
                              return try_discard_disk_record(context, id, claim);
                            });
}

}  // namespace varve::disk
