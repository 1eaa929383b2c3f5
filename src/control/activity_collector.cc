#include "control/activity_collector.h"

#include <set>

#include "disk/catalog/catalog.h"
#include "disk/operations/disk_activity.h"
#include "disk/protocol/owner_protocol.h"
#include "history/history_queries.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

constexpr Duration request_timeout = 3s;
constexpr size_t max_concurrent_read_count = 256;

bool is_busy(const disk::DiskActivity& activity) {
  return activity.read_iops() > 0 || activity.write_iops() > 0 || activity.queue_depth() > 0 ||
         activity.throttled_fraction() > 0 ||
         activity.history_quota_state() != disk::DiskActivity::UNRESTRICTED;
}

}  // namespace

void ActivityCollector::add_disk(admin::Disk& disk, const disk::DiskRecord& record) {
  disks_.push_back(&disk);
  if (disk.owner_node_id() != 0) {
    requests_[NodeId{disk.owner_node_id()}].add_disk_ids(disk.id());
    owned_disks_[disk.id()] = &disk;
  } else if (const Result<Hash> head_hash = parse_hash(record.head());
             head_hash.ok() && record.owner_stream_id() == 0) {
    unread_heads_.emplace_back(&disk, *head_hash);
  }
}

Task<> ActivityCollector::collect_activities() {
  TaskGroup tasks;
  for (const auto& [node_id, request] : requests_) tasks.spawn(query_owner(node_id, request));
  for (size_t count = 0; count < max_concurrent_read_count && !unread_heads_.empty(); ++count)
    tasks.spawn(read_heads());
  co_await tasks.wait_until_empty();
  co_await add_shares_of_removed_images();
}

Task<> ActivityCollector::add_shares_of_removed_images() {
  std::erase_if(disks_, [](admin::Disk* disk) { return disk->activity().image_shares().empty(); });
  if (disks_.empty()) co_return;
  // If the images are unknown, every share counts, so that private_bytes stays an upper bound.
  std::set<std::string> image_keys;
  for (const admin::Disk* disk : disks_) {
    for (const disk::ImageShare& share : disk->activity().image_shares())
      image_keys.insert(disk::get_disk_key(DiskId{share.image_id()}));
  }
  const auto images = co_await run_with_timeout(
      request_timeout,
      disk::read_current_values(context_.meta, {image_keys.begin(), image_keys.end()}));
  image_keys.clear();
  for (const meta::KeyValue& image : images.value_or(std::vector<meta::KeyValue>())) {
    if (image.exists()) image_keys.insert(image.key);
  }
  for (admin::Disk* disk : disks_) {
    disk::DiskActivity& activity = *disk->mutable_activity();
    uint64_t private_bytes = activity.private_bytes();
    for (const disk::ImageShare& share : activity.image_shares()) {
      if (share.image_id() == disk->id() ||
          !image_keys.contains(disk::get_disk_key(DiskId{share.image_id()})))
        private_bytes += share.byte_count();
    }
    activity.set_private_bytes(std::min(private_bytes, disk->size_bytes()));
    activity.clear_image_shares();
  }
}

Task<> ActivityCollector::query_owner(NodeId node_id, disk::ActivityRequest request) {
  auto response = co_await disk::call_server_node<disk::ActivityResponse>(
      context_, node_id, disk::activity_method, request, request_timeout);
  if (!response.ok()) co_return;
  for (disk::DiskActivity& activity : *response->mutable_disks()) {
    const auto disk = owned_disks_.find(activity.disk_id());
    if (disk != owned_disks_.end()) *disk->second->mutable_activity() = std::move(activity);
  }
}

Task<> ActivityCollector::read_heads() {
  while (!unread_heads_.empty()) {
    const auto [disk, head_hash] = unread_heads_.back();
    unread_heads_.pop_back();
    const Result<history::DiskHead> head =
        co_await run_with_timeout(request_timeout, history::load_disk_head(history_, head_hash));
    if (head.ok()) *disk->mutable_activity() = disk::summarize_head(*head);
    // Each reader waits out at most one timeout, so an unavailable store delays a list only once.
    if (is_transient_error(head.status())) co_return;
  }
}

Task<std::vector<admin::Disk>> collect_busy_disks(
    meta::NodeContext context, google::protobuf::RepeatedPtrField<std::string>& warnings) {
  std::vector<admin::Disk> disks;
  const auto query_node = [&](NodeId node_id) -> Task<> {
    auto response = co_await disk::call_server_node<disk::ActivityResponse>(
        context, node_id, disk::activity_method, disk::ActivityRequest(), request_timeout);
    if (!response.ok()) {
      warnings.Add(fmt::format("the disks of node {} are missing: {}", node_id, response.status()));
      co_return;
    }
    for (disk::DiskActivity& activity : *response->mutable_disks()) {
      if (!is_busy(activity)) continue;
      admin::Disk& disk = disks.emplace_back();
      disk.set_id(activity.disk_id());
      disk.set_owner_node_id(get_value(node_id));
      *disk.mutable_activity() = std::move(activity);
    }
  };
  TaskGroup tasks;
  for (const auto& [id, node] : context.membership.get_nodes()) {
    if (!node.server_address().empty() && !node.is_removed() && node.state() == meta::NODE_STATE_UP)
      tasks.spawn(query_node(id));
  }
  co_await tasks.wait_until_empty();
  co_return disks;
}

}  // namespace varve::control
