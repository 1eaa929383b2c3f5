#include "disk/operations/disk_activity.h"

#include "disk/catalog/history_quota.h"
#include "disk/server/disk_server.h"
#include "disk/state/attachment_rules.h"

namespace varve::disk {
namespace {

LatencyPercentiles get_percentiles(const LatencyHistogram& histogram) {
  LatencyPercentiles percentiles;
  percentiles.set_p50_ns(histogram.get_quantile(0.5) / 1ns);
  percentiles.set_p99_ns(histogram.get_quantile(0.99) / 1ns);
  return percentiles;
}

DiskActivity summarize_disk(OwnedDisk& disk, MonotonicTime now) {
  DiskActivity activity = summarize_head(disk.history->get_head());
  activity.set_disk_id(get_value(disk.get_id()));
  const RequestMeter::Totals reads = disk.load.get_reads_per_second(now);
  const RequestMeter::Totals writes = disk.load.get_writes_per_second(now);
  activity.set_read_iops(reads.request_count);
  activity.set_read_bytes_per_second(reads.byte_count);
  activity.set_write_iops(writes.request_count);
  activity.set_write_bytes_per_second(writes.byte_count);
  const LatencyMeter::Summary latency = disk.latency.get_summary(now);
  *activity.mutable_read_latency() = get_percentiles(latency.reads);
  *activity.mutable_write_latency() = get_percentiles(latency.writes);
  activity.set_queue_depth(latency.queue_depth);
  activity.set_throttled_fraction(latency.throttled_fraction);
  if (const HistoryRestriction& restriction = disk.admission.history_restriction;
      restriction.is_active()) {
    activity.set_history_quota_state(restriction.refuses_writes ? DiskActivity::REFUSED
                                                                : DiskActivity::THROTTLED);
  }
  DiskCounters& counters = *activity.mutable_counters();
  counters.set_epoch(get_value(disk.get_epoch()));
  counters.set_read_count(disk.reads.request_count);
  counters.set_read_bytes(disk.reads.byte_count);
  for (const auto& [id, attachment] : disk.attachments.get_open()) {
    AttachedClient& client = *activity.add_clients();
    client.set_name(attachment->client_name);
    client.set_address(attachment->client_address);
    client.set_is_gateway(attachment->is_resumable);
    client.set_has_written(attachment->has_written);
    client.set_is_fenced(disk.attachments.is_fenced({attachment->attachment_id, id}));
  }
  return activity;
}

}  // namespace

DiskActivity summarize_head(const history::DiskHead& head) {
  DiskActivity activity;
  uint64_t block_count = head.open_update_count;
  for (const history::LayerReference& layer : head.open_interval.checkpoint.layers) {
    const uint64_t visible_count =
        layer.stored_block_count - std::min(layer.stored_block_count, layer.shadowed_block_count);
    if (layer.image_id == DiskId{}) {
      block_count += visible_count;
      continue;
    }
    ImageShare& share = *activity.add_image_shares();
    share.set_image_id(get_value(layer.image_id));
    share.set_byte_count(visible_count * block_size);
  }
  activity.set_private_bytes(std::min(block_count * block_size, head.size_bytes));
  activity.set_history_bytes(count_history_bytes(head));
  DiskCounters& counters = *activity.mutable_counters();
  counters.set_write_count(head.totals.write_count);
  counters.set_written_bytes(head.totals.written_bytes);
  counters.set_oldest_sequence(get_value(head.oldest_sequence));
  counters.set_oldest_changed_bytes(count_changed_bytes(head.oldest_totals));
  return activity;
}

Task<ActivityResponse> list_disk_activities(DiskServer& server, ActivityRequest request) {
  ActivityResponse response;
  const std::shared_ptr<OwnedStream> stream = server.get_streams().find_stream();
  if (stream == nullptr) co_return response;
  Runtime& runtime = server.get_context().runtime;
  if (request.disk_ids().empty()) {
    for (const auto& [id, disk] : stream->get_state().disks) request.add_disk_ids(get_value(id));
  }
  for (const uint64_t id : request.disk_ids()) {
    if (const auto disk = stream->find_disk(DiskId{id}))
      *response.add_disks() = summarize_disk(*disk, runtime.get_monotonic_time());
    co_await yield_if_due(Priority::fold);
  }
  co_return response;
}

}  // namespace varve::disk
