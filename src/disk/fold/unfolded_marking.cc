#include "disk/fold/unfolded_marking.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "disk/catalog/disk_roots.h"
#include "disk/catalog/retry.h"
#include "disk/fold/stored_entries.h"
#include "disk/fold/stored_payload.h"
#include "disk/fold/striped_payload.h"
#include "disk/protocol/owner_protocol.h"
#include "runtime/combinators.h"

namespace varve::disk {

namespace {

constexpr size_t max_concurrent_search_count = 256;

// An entry of a disk that no longer names the stream has been folded, and the fold marked it.
Task<Status> mark_fenced_stream(ServerContext& context, StreamId stream_id, GcEpoch gc_epoch) {
  if (!is_rule_enforced("disk.mark_references_of_fenced_streams")) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const auto log, co_await log::RecoveredStream::recover(
                                                context, stream_id, context.options.stream));
  VARVE_CO_ASSIGN_OR_RETURN(const CatalogSnapshot catalog, co_await read_catalog(context.meta));
  std::vector<UnfoldedEntry> references;
  std::vector<log::PayloadLocation> locations;
  for (const auto& [record, revision] : catalog.disks) {
    if (!references_stream(record, stream_id)) continue;
    VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await log->read_entries(DiskId{record.id()}));
    for (const log::RecoveredEntry& entry : entries) {
      if (!entry.header.has_reference) continue;
      references.push_back({entry.header, {}});
      locations.push_back(entry.payload_location);
    }
  }
  VARVE_CO_ASSIGN_OR_RETURN(auto payloads, co_await log->read_payloads(std::move(locations)));
  for (size_t index = 0; index < references.size(); ++index)
    references[index].payload = std::move(payloads[index]);
  co_return co_await mark_references(context.store, std::move(references), gc_epoch);
}

// Entries that have left a record since the cycle began were folded, and the fold marked them.
Task<Status> mark_stored_entries(ServerContext& context, GcEpoch gc_epoch) {
  if (!is_rule_enforced("disk.mark_references_of_stored_entries")) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const CatalogSnapshot catalog, co_await read_catalog(context.meta));
  for (const VersionedDisk& disk : catalog.disks) {
    if (!disk.value.has_stored_entries()) continue;
    auto entries = co_await load_stored_entries(context.store, disk.value.stored_entries());
    if (!entries.ok()) {
      co_return make_error(StatusCode::kUnavailable, "cannot read the unfolded writes of '{}': {}",
                           disk.value.name(), entries.status());
    }
    std::erase_if(*entries, [](const UnfoldedEntry& entry) { return !entry.header.has_reference; });
    VARVE_CO_RETURN_IF_ERROR(
        co_await mark_references(context.store, *std::move(entries), gc_epoch));
  }
  co_return Status();
}

Task<Status> try_mark_stream(ServerContext& context, StreamId stream_id, GcEpoch gc_epoch) {
  if (stream_id == stored_entries_stream_id)
    co_return co_await mark_stored_entries(context, gc_epoch);
  VARVE_CO_ASSIGN_OR_RETURN(const auto stream,
                            co_await read_record<log::StreamRecord>(
                                context.meta, log::get_stream_key(stream_id), ReadMode::current));
  Status status;
  if (!stream.exists() || stream.value.is_fenced()) {
    if (stream.exists()) status = co_await mark_fenced_stream(context, stream_id, gc_epoch);
    // Entries may have moved from its log to the store since the cycle listed its roots.
    if (status.ok() && is_rule_enforced("disk.mark_entries_stored_during_cycle"))
      co_return co_await mark_stored_entries(context, gc_epoch);
  } else {
    MarkRequest request;
    request.set_stream_id(get_value(stream_id));
    request.set_thread_index(stream.value.thread_index());
    request.set_gc_epoch(get_value(gc_epoch));
    status = get_status(co_await call_server_node<MarkResponse>(
        context, NodeId{stream.value.node_id()}, mark_method, request,
        context.options.orphan_timeout));
  }
  if (status.ok()) co_return status;
  // Even kNotFound passes, once the stream is deleted or its expired entries are no longer named.
  co_return make_error(StatusCode::kUnavailable, "cannot mark the unfolded writes of node {}: {}",
                       stream.value.node_id(), status);
}

// Otherwise cycles that are shorter than a fold or a merge would sweep each attempt at it. Safety
// does not rest on this, since publishing renews the objects. So a repeated request does not wait.
Task<> retain_unpublished_objects(StreamState& stream, GcEpoch gc_epoch) {
  if (gc_epoch <= stream.retained_epoch ||
      stream.context.runtime.should_inject_fault("disk.skip_unpublished_objects")) {
    co_return;
  }
  stream.retained_epoch = gc_epoch;
  std::vector<std::shared_ptr<store::ObjectWriter>> writers;
  std::vector<Task<Status>> retentions;
  for (const auto& pointer : stream.object_writers) {
    const std::shared_ptr<store::ObjectWriter> writer = pointer.lock();
    if (writer == nullptr || writer->get_gc_epoch() >= gc_epoch) continue;
    writers.push_back(writer);
    retentions.push_back(writer->retain_stored_objects(gc_epoch));
  }
  co_await wait_for_all(std::move(retentions));
}

}  // namespace

Task<Result<size_t>> retain_referenced_blocks(store::ObjectStore& store, std::vector<Hash> hashes,
                                              GcEpoch gc_epoch) {
  const Status status = co_await store.retain(hashes, gc_epoch);
  if (status.ok()) co_return 0;
  if (!absl::IsNotFound(status)) co_return status;
  // That code also stands for a holder that is down. Only the kNotFound of a get proves absence.
  std::vector<Hash> surviving_hashes;
  const auto search_block = [&](size_t index) -> Task<Status> {
    std::vector<Hash> block_hash{hashes[index]};
    const auto contents =
        co_await store.get_many(std::move(block_hash), store::CachePolicy::bypass);
    if (contents.ok()) surviving_hashes.push_back(hashes[index]);
    co_return absl::IsNotFound(contents.status()) ? Status() : contents.status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(hashes.size(), max_concurrent_search_count, search_block));
  const size_t lost_count = hashes.size() - surviving_hashes.size();
  if (lost_count > 0)
    spdlog::warn("no store node has block_count={} of unfolded writes", lost_count);
  const Status retry_status = co_await store.retain(std::move(surviving_hashes), gc_epoch);
  if (retry_status.ok()) co_return lost_count;
  co_return absl::IsNotFound(retry_status) ? absl::UnavailableError(retry_status.message())
                                           : retry_status;
}

Task<Status> mark_references(store::ObjectStore& store, std::vector<UnfoldedEntry> entries,
                             GcEpoch gc_epoch) {
  std::vector<Hash> hashes;
  std::vector<UnfoldedEntry> striped_entries;
  for (UnfoldedEntry& entry : entries) {
    if (!entry.header.has_locators) {
      append_unmarked_hashes(entry, gc_epoch, hashes);
    } else if (get_reference_header(entry.payload).gc_epoch < gc_epoch) {
      striped_entries.push_back(std::move(entry));
    }
  }
  // An unreadable entry must fail the cycle, which would sweep the fragments that remain.
  VARVE_CO_RETURN_IF_ERROR(co_await publish_entries(store, std::move(striped_entries), gc_epoch));
  if (hashes.empty()) co_return Status();
  co_return (co_await retain_referenced_blocks(store, std::move(hashes), gc_epoch)).status();
}

Task<Status> mark_unfolded_blocks(ServerContext& context, GcEpoch gc_epoch, StreamId stream_id) {
  co_return co_await retry_with_backoff(context.options.operation_timeout, [&](bool /*is_retry*/) {
    return try_mark_stream(context, stream_id, gc_epoch);
  });
}

Task<Status> mark_own_unfolded_blocks(StreamState& stream, GcEpoch gc_epoch) {
  stream.advance_gc_epoch(gc_epoch);
  co_await retain_unpublished_objects(stream, gc_epoch);
  if (!is_rule_enforced("disk.mark_references_of_live_streams")) co_return Status();
  std::vector<UnfoldedEntry> references;
  for (const auto& [disk_id, disk] : stream.disks) {
    // Recovered entries are marked with the fenced stream or the stored entries that hold them.
    for (const UnfoldedEntry& entry : disk->unfolded.get_entries()) {
      if (entry.header.has_reference && entry.header.disk_epoch == disk->get_epoch())
        references.push_back(entry);
    }
  }
  stream.share_stripes();
  co_return co_await mark_references(stream.context.store, std::move(references), gc_epoch);
}

}  // namespace varve::disk
