#include "disk/operations/disk_activity.h"

#include "disk/server/disk_server.h"
#include "disk/state/attachment_rules.h"

namespace varve::disk {
namespace {

DiskActivity summarize_disk(OwnedDisk& disk, MonotonicTime now) {
  DiskActivity activity = summarize_head(disk.history->get_head());
  activity.set_disk_id(get_value(disk.get_id()));
  const RequestMeter::Totals reads = disk.load.get_reads_per_second(now);
  const RequestMeter::Totals writes = disk.load.get_writes_per_second(now);
  activity.set_read_iops(reads.request_count);
  activity.set_read_bytes_per_second(reads.byte_count);
  activity.set_write_iops(writes.request_count);
  activity.set_write_bytes_per_second(writes.byte_count);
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
  activity.set_history_bytes((head.totals - head.oldest_totals).stored_block_count * block_size);
  return activity;
}

Task<ActivityResponse> list_disk_activities(DiskServer& server, ActivityRequest request) {
  ActivityResponse response;
  const std::shared_ptr<OwnedStream> stream = server.get_streams().find_stream();
  if (stream == nullptr) co_return response;
  const MonotonicTime now = server.get_context().runtime.get_monotonic_time();
  for (const auto& [id, disk] : stream->get_state().disks) {
    if (request.disk_id() == 0 || DiskId{request.disk_id()} == id)
      *response.add_disks() = summarize_disk(*disk, now);
  }
  co_return response;
}

}  // namespace varve::disk
