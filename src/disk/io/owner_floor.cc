#include "disk/io/owner_floor.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/encoding.h"
#include "base/safety_rule.h"
#include "meta/time/clock_errors.h"

namespace varve::disk {
namespace {

// A lead is recorded this far past its floor, so a lasting one costs one etcd write in this time.
constexpr Duration lead_extension = 10s;
constexpr int max_lead_count = 8;

uint64_t compute_floor_checksum(ChecksumKey key, WallTime time) {
  const int64_t time_ns = time.time_since_epoch().count();
  return compute_keyed_checksum(key, get_object_bytes(time_ns));
}

// Returns false if the leads of disk already cover first_time to last_time. No lead starts after
// first_time, which is at least the disk's last timestamp.
bool add_floor_lead(OwnedDisk& disk, WallTime first_time, WallTime last_time) {
  FloorLeads& leads = disk.floor_leads;
  const auto get_last_time = [](const FloorLead& lead) {
    return WallTime(Duration(lead.last_time_ns()));
  };
  if (leads.empty() || get_last_time(*leads.rbegin()) < first_time)
    leads.Add()->set_first_time_ns(first_time.time_since_epoch().count());
  if (get_last_time(*leads.rbegin()) >= last_time) return false;
  leads.rbegin()->set_last_time_ns((last_time + lead_extension).time_since_epoch().count());
  while (get_last_time(leads[0]) < disk.history->get_head().oldest_timestamp)
    leads.erase(leads.begin());
  if (leads.size() > max_lead_count) {
    leads[1].set_first_time_ns(leads[0].first_time_ns());
    leads.erase(leads.begin());
  }
  return true;
}

// Every record that the owner writes has the leads, so a disk that has been released needs nothing.
Task<> write_floor_leads(OwnedStream& stream, std::shared_ptr<OwnedDisk> disk) {
  const Semaphore::Permit lock = co_await disk->operation_mutex.acquire();
  disk->is_lead_write_queued = false;
  if (!disk->is_closed()) (co_await stream.update_record(*disk, disk->record.value)).IgnoreError();
}

}  // namespace

exports::Floor make_floor(const LocalDisk& local) {
  const WallTime time = local.disk->get_last_timestamp();
  return {time, compute_floor_checksum(local.stream->get_state().context.floor_key, time)};
}

bool apply_floor(const LocalDisk& local, exports::Floor floor) {
  OwnedDisk& disk = *local.disk;
  if (floor.time <= disk.get_last_timestamp()) return true;
  const ServerContext& context = local.stream->get_state().context;
  const WallTime now = context.get_cluster_time().wall_time;
  if (floor.time > now + meta::max_clock_error) {
    if (floor.checksum != compute_floor_checksum(context.floor_key, floor.time) &&
        is_rule_enforced("disk.distant_floor_needs_checksum")) {
      return false;
    }
    if (is_rule_enforced("disk.distant_floor_is_recorded") &&
        add_floor_lead(disk, std::max(now, disk.get_last_timestamp()), floor.time) &&
        !std::exchange(disk.is_lead_write_queued, true)) {
      spdlog::warn("event=floor_ahead_of_clock disk={} lead_ms={}", disk.record.value.name(),
                   (floor.time - now) / 1ms);
      local.stream->spawn(write_floor_leads(*local.stream, local.disk));
    }
  }
  if (is_rule_enforced("disk.timestamp_respects_floor")) disk.raise_min_timestamp(floor.time);
  return true;
}

}  // namespace varve::disk
