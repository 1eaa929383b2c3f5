#include "disk/server/cut_pass.h"

#include "base/parse.h"
#include "disk/catalog/ambiguous_time.h"
#include "disk/catalog/retry.h"
#include "history/history_queries.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

constexpr size_t max_concurrent_disk_count = 256;

WallTime get_time(const OwnerRequest::ReadCut& request) {
  return WallTime(Duration(request.time_ns()));
}

// The first pass moves later timestamps past the time, so the owner's clock must be near it too.
Status check_time_range(const ServerContext& context, const OwnerRequest::ReadCut& request,
                        std::string_view name, WallTime oldest_timestamp, WallTime last_timestamp) {
  const WallTime now = std::min(WallTime(Duration(request.sender_time_ns())),
                                context.get_cluster_time().wall_time + meta::max_clock_error);
  const WallTime time = get_time(request);
  if (oldest_timestamp <= time && time <= std::max(now, last_timestamp)) return {};
  return make_error(StatusCode::kOutOfRange,
                    "time {} is outside the history of '{}', which spans {} to {} (now)",
                    format_time(time), name, format_time(oldest_timestamp), format_time(now));
}

CutReading make_reading(SequenceNumber sequence, WallTime last_unordered_timestamp,
                        const FloorLeads& leads, const OwnerRequest::ReadCut& request) {
  CutReading reading;
  reading.set_sequence(get_value(sequence));
  reading.set_last_unordered_timestamp_ns(last_unordered_timestamp.time_since_epoch().count());
  reading.set_is_within_floor_lead(!list_ambiguous_intervals(leads, get_time(request)).empty());
  return reading;
}

Task<Result<SequenceNumber>> find_folded_sequence(ServerContext& context, history::DiskHead head,
                                                  WallTime time) {
  if (time >= head.last_timestamp) co_return head.last_sequence;
  co_return convert_missing_to_conflict(
      co_await history::find_sequence_at_time(context.history, std::move(head), time));
}

// Returns the last sequence at or before time, durable or not.
Task<Result<SequenceNumber>> find_sequence(ServerContext& context, OwnedDisk& disk, WallTime time) {
  const auto& entries = disk.unfolded.get_entries();
  const auto end = std::ranges::partition_point(
      entries, [&](const UnfoldedEntry& entry) { return entry.header.timestamp <= time; });
  if (end != entries.begin()) co_return std::prev(end)->header.sequence;
  co_return co_await find_folded_sequence(context, disk.history->get_head(), time);
}

WallTime find_last_unordered_timestamp(const OwnedDisk& disk) {
  const auto& entries = disk.unfolded.get_entries();
  const auto last = std::find_if(entries.rbegin(), entries.rend(), [](const UnfoldedEntry& entry) {
    return !entry.header.has_floor;
  });
  return last != entries.rend() ? last->header.timestamp
                                : disk.history->get_head().get_last_unordered_timestamp();
}

void release_hold(OwnedDisk& disk, uint64_t cut_id) {
  if (disk.holding_cut_ids.erase(cut_id) != 0) disk.changed.notify_all();
}

Task<> release_holds_after_timeout(std::vector<std::shared_ptr<OwnedDisk>> disks, uint64_t cut_id) {
  co_await sleep_for(max_cut_hold_duration);
  for (const std::shared_ptr<OwnedDisk>& disk : disks) release_hold(*disk, cut_id);
}

// Adds nothing to response if the disk leaves this server.
Task<Status> read_owned_disk(ServerContext& context, OwnedDisk& disk,
                             const OwnerRequest::ReadCut& request, OwnerResponse& response) {
  SequenceNumber sequence = disk.unfolded.get_last_sequence();
  if (request.has_time_ns()) {
    VARVE_CO_RETURN_IF_ERROR(check_time_range(context, request, disk.record.value.name(),
                                              disk.history->get_head().oldest_timestamp,
                                              disk.get_last_timestamp()));
    disk.raise_min_timestamp(get_time(request) + 1ns);
    VARVE_CO_ASSIGN_OR_RETURN(sequence, co_await find_sequence(context, disk, get_time(request)));
  } else if (!request.is_first_pass()) {
    release_hold(disk, request.cut_id());
  }
  while (!disk.is_closed() && disk.unfolded.get_visible_sequence() < sequence)
    co_await disk.changed.wait();
  if (disk.is_closed()) co_return Status();
  CutReading& reading = *response.add_cut_readings() =
      make_reading(sequence, find_last_unordered_timestamp(disk), disk.floor_leads, request);
  reading.set_disk_id(get_value(disk.get_id()));
  co_return Status();
}

}  // namespace

Task<Result<OwnerResponse>> read_owned_disks(std::shared_ptr<OwnedStream> stream,
                                             OwnerRequest::ReadCut request) {
  // A former owner would give the same stale answer in both passes.
  if (!co_await stream->confirm_ownership())
    co_return absl::AbortedError("the owner cannot reach three log nodes");
  std::vector<std::shared_ptr<OwnedDisk>> disks;
  for (const uint64_t disk_id : request.disk_ids()) {
    // The sender then asks for a held disk alone, which waits for the end of the hold.
    auto disk = stream->find_disk(DiskId{disk_id});
    if (disk != nullptr && !disk->is_held()) disks.push_back(std::move(disk));
  }
  if (request.is_first_pass() && !request.has_time_ns()) {
    for (const std::shared_ptr<OwnedDisk>& disk : disks)
      disk->holding_cut_ids.insert(request.cut_id());
    stream->spawn(release_holds_after_timeout(disks, request.cut_id()));
  }
  OwnerResponse response;
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(disks.size(), max_concurrent_disk_count, [&](size_t index) {
        return read_owned_disk(stream->get_state().context, *disks[index], request, response);
      }));
  std::ranges::sort(*response.mutable_cut_readings(), {}, &CutReading::disk_id);
  co_return response;
}

Task<Result<CutReading>> read_unowned_disk(ServerContext& context, DiskRecord record,
                                           history::DiskHead head, OwnerRequest::ReadCut request) {
  SequenceNumber sequence = head.last_sequence;
  if (request.has_time_ns()) {
    VARVE_CO_RETURN_IF_ERROR(check_time_range(context, request, record.name(),
                                              head.oldest_timestamp, head.last_timestamp));
    VARVE_CO_ASSIGN_OR_RETURN(sequence,
                              co_await find_folded_sequence(context, head, get_time(request)));
  }
  co_return make_reading(sequence, head.get_last_unordered_timestamp(), record.floor_leads(),
                         request);
}

}  // namespace varve::disk
