#include "disk/balance/orphan_recovery.h"

#include <spdlog/spdlog.h>

#include "disk/server/disk_server.h"
#include "runtime/combinators.h"

namespace varve::disk {

namespace {

constexpr size_t max_concurrent_request_count = 128;
// After an outage of etcd itself, a writer can wait this long for a request that it sent before.
constexpr Duration etcd_recovery_timeout = 7s;
// A longer interval between two listings may have been such an outage.
constexpr Duration max_listing_interval = 3s;
// Reading a large catalog in every pass would take etcd's time from the takeovers.
constexpr int64_t max_read_records_per_second = 10000;

}  // namespace

Task<Status> OrphanRecovery::run_pass() {
  ServerContext& context = server_.get_context();
  // A controller that cannot reach the log is more likely cut off than all other nodes are.
  const auto own_stream =
      co_await server_.get_streams().wait_for_stream(context.options.owner_timeout);
  if (!own_stream.ok()) {
    unresponsive_start_times_.clear();
    co_return own_stream.status();
  }
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await context.meta.list(log::stream_key_prefix));
  const MonotonicTime now = context.runtime.get_monotonic_time();
  if (now > std::exchange(listing_time_, now) + max_listing_interval)
    etcd_outage_start_times_.clear();
  VARVE_CO_ASSIGN_OR_RETURN(const StreamRecords streams, parse_stream_records(listing));
  const std::set<StreamId> orphans = co_await find_orphaned_streams(streams);
  if (orphans.empty() || now < next_catalog_read_time_) co_return Status();

  VARVE_CO_ASSIGN_OR_RETURN(const CatalogSnapshot catalog, co_await read_catalog(context.meta));
  next_catalog_read_time_ = now + 1s * (std::ssize(catalog.disks) / max_read_records_per_second);
  std::vector<Task<Status>> recoveries;
  recoveries.reserve(orphans.size());
  for (const StreamId stream_id : orphans) recoveries.push_back(recover_stream(stream_id, catalog));
  Status status;
  for (const Status& result : co_await wait_for_all(std::move(recoveries))) status.Update(result);
  co_return status;
}

Task<std::set<StreamId>> OrphanRecovery::find_orphaned_streams(const StreamRecords& streams) {
  const auto is_deleted = [&](const auto& entry) { return !streams.contains(entry.first); };
  std::erase_if(unresponsive_start_times_, is_deleted);
  std::erase_if(etcd_outage_start_times_, is_deleted);
  std::vector<Task<bool>> checks;
  for (const auto& [stream_id, stream] : streams) {
    checks.push_back(is_stream_orphaned(stream_id, stream.value));
  }
  const std::vector<bool> results = co_await wait_for_all(std::move(checks));
  std::set<StreamId> orphans;
  size_t index = 0;
  for (const auto& [stream_id, stream] : streams) {
    if (results[index++]) orphans.insert(stream_id);
  }
  co_return orphans;
}

Task<bool> OrphanRecovery::is_stream_orphaned(StreamId stream_id, log::StreamRecord stream) {
  if (stream.is_fenced()) co_return true;
  ServerContext& context = server_.get_context();
  const Result<ProbeResponse> probe =
      co_await probe_stream(context, stream_id, stream, DiskId{}, context.options.owner_timeout);
  if (probe.ok() && probe->is_stream_alive()) {
    unresponsive_start_times_.erase(stream_id);
    if (!probe->lacks_etcd()) {
      etcd_outage_start_times_.erase(stream_id);
      co_return false;
    }
    const auto start = etcd_outage_start_times_.try_emplace(stream_id, listing_time_).first;
    if (listing_time_ - start->second < etcd_recovery_timeout) co_return false;
    spdlog::info("event=owner_lacks_etcd node_id={} stream_id={}", stream.node_id(), stream_id);
    co_return true;
  }
  // A node that denies the stream may still be creating it, so that needs a second look too.
  const MonotonicTime now = context.runtime.get_monotonic_time();
  const Duration unresponsive_duration =
      now - unresponsive_start_times_.try_emplace(stream_id, now).first->second;
  if (probe.ok()) co_return unresponsive_duration >= context.options.owner_timeout;
  if (unresponsive_duration < context.options.orphan_timeout) co_return false;
  OwnerChecker checker(context);
  co_return co_await checker.check_owner(stream_id, stream, DiskId{}) != OwnerState::alive;
}

Task<Status> OrphanRecovery::recover_stream(StreamId stream_id, const CatalogSnapshot& catalog) {
  ServerContext& context = server_.get_context();
  const auto stream = catalog.streams.find(stream_id);
  if (stream == catalog.streams.end()) co_return Status();
  bool is_named = false;
  std::vector<DiskId> owned_disk_ids;
  for (const auto& [record, revision] : catalog.disks) {
    is_named |= references_stream(record, stream_id);
    if (StreamId{record.owner_stream_id()} == stream_id)
      owned_disk_ids.push_back(DiskId{record.id()});
  }
  if (owned_disk_ids.empty()) {
    VARVE_CO_RETURN_IF_ERROR(
        co_await log::RecoveredStream::recover(context, stream_id, context.options.stream));
  } else {
    VARVE_CO_RETURN_IF_ERROR(co_await server_.get_acquirer().recover_stream(stream_id));
  }
  // Until it is fenced, a stream can acquire disks that the catalog does not show.
  if (!is_named && stream->second.value.is_fenced()) {
    VARVE_CO_RETURN_IF_ERROR(
        co_await remove_abandoned_pins(context.meta, context.get_cluster_time()));
    co_return co_await log::delete_stream(context, stream_id);
  }
  // The gateways are resuming these disks, and a second acquirer would only delay them.
  const MonotonicTime now = context.runtime.get_monotonic_time();
  if (now - unresponsive_start_times_.try_emplace(stream_id, now).first->second <
      context.options.orphan_timeout) {
    co_return Status();
  }
  std::vector<NodeId> successors = list_successors(context, NodeId{stream->second.value.node_id()});
  if (successors.empty()) successors.push_back(context.node_id);
  co_return co_await attempt_each_concurrently(
      owned_disk_ids.size(), max_concurrent_request_count, [&](size_t index) {
        return assign_disk(owned_disk_ids[index],
                           successors[next_node_index_++ % successors.size()]);
      });
}

Task<Status> OrphanRecovery::assign_disk(DiskId disk_id, NodeId node_id) {
  ServerContext& context = server_.get_context();
  const Status status =
      co_await acquire_disk_on_node(context, disk_id, node_id, context.options.orphan_timeout);
  // kAborted: a client has had another node take the disk over.
  co_return absl::IsAborted(status) ? Status() : status;
}

}  // namespace varve::disk
