#include "disk/operations/cut.h"

#include "base/safety_rule.h"
#include "disk/catalog/ambiguous_time.h"
#include "disk/catalog/retry.h"
#include "disk/server/cut_pass.h"
#include "history/history_queries.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

constexpr size_t max_concurrent_owner_count = 1024;
constexpr size_t max_concurrent_disk_count = 64;

// One reading of every disk of a cut.
class CutPass {
 public:
  // request names no disk. The arguments outlive the pass.
  CutPass(DiskServer& server, const std::vector<DiskRecord>& disks, OwnerRequest::ReadCut request)
      : server_(server), disks_(disks), request_(std::move(request)), readings_(disks.size()) {
    for (size_t index = 0; index < disks.size(); ++index) {
      const uint64_t stream_id = disks[index].owner_stream_id();
      (stream_id == 0 ? unowned_indexes_ : indexes_by_stream_[stream_id]).push_back(index);
    }
  }

  // Unowned disks are read first and last, so that no hold of writes lasts through those reads.
  Task<Result<std::vector<CutReading>>> run() {
    if (request_.is_first_pass())
      VARVE_CO_RETURN_IF_ERROR(co_await read_each_disk(unowned_indexes_));
    auto batch = indexes_by_stream_.begin();
    VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
        indexes_by_stream_.size(), max_concurrent_owner_count,
        [&](size_t /*index*/) { return read_batch((batch++)->second); }));
    if (!request_.is_first_pass())
      VARVE_CO_RETURN_IF_ERROR(co_await read_each_disk(unowned_indexes_));
    co_return std::move(readings_);
  }

 private:
  // The records are hints, so the stream may have lost any of the disks.
  Task<Status> read_batch(const std::vector<size_t>& indexes) {
    VARVE_CO_ASSIGN_OR_RETURN(const std::vector<size_t> remaining, co_await ask_owner(indexes));
    co_return co_await read_each_disk(remaining);
  }

  // Asks the owner of the first disk. Returns the indexes of the disks that its stream lacks.
  Task<Result<std::vector<size_t>>> ask_owner(std::vector<size_t> indexes) {
    OwnerRequest request = make_owner_request(DiskId{disks_[indexes.front()].id()});
    OwnerRequest::ReadCut& read = *request.mutable_read_cut() = request_;
    for (const size_t index : indexes) read.add_disk_ids(disks_[index].id());
    const Result<OwnerResponse> response = co_await server_.call_owner(std::move(request));
    if (absl::IsNotFound(response.status())) co_return indexes;  // The first disk is deleted.
    VARVE_CO_RETURN_IF_ERROR(response.status());
    std::vector<size_t> remaining;
    for (const size_t index : indexes) {
      const auto found = std::ranges::equal_range(response->cut_readings(), disks_[index].id(), {},
                                                  &CutReading::disk_id);
      if (found.empty()) {
        remaining.push_back(index);
      } else {
        readings_[index] = found.front();
      }
    }
    co_return remaining;
  }

  Task<Status> read_each_disk(const std::vector<size_t>& indexes) {
    co_return co_await for_each_concurrently(
        indexes.size(), max_concurrent_disk_count,
        [&](size_t index) { return read_disk(indexes[index]); });
  }

  Task<Status> read_disk(size_t index) {
    ServerContext& context = server_.get_context();
    VARVE_CO_ASSIGN_OR_RETURN(
        const PublishedHead published,
        co_await read_published_head(context.meta, context.store, disks_[index]));
    const DiskRecord& record = published.record.value;
    if (record.owner_stream_id() != 0) {
      VARVE_CO_ASSIGN_OR_RETURN(const std::vector<size_t> remaining,
                                co_await ask_owner(std::vector(1, index)));
      if (remaining.empty()) co_return Status();
      co_return make_error(StatusCode::kAborted, "'{}' has left its owner", record.name());
    }
    VARVE_CO_ASSIGN_OR_RETURN(history::DiskHead head,
                              convert_missing_to_conflict(co_await history::load_disk_head(
                                  context.history, published.head_hash)));
    VARVE_CO_ASSIGN_OR_RETURN(
        readings_[index], co_await read_unowned_disk(context, record, std::move(head), request_));
    co_return Status();
  }

  DiskServer& server_;
  const std::vector<DiskRecord>& disks_;
  const OwnerRequest::ReadCut request_;
  std::map<uint64_t, std::vector<size_t>> indexes_by_stream_;
  std::vector<size_t> unowned_indexes_;
  std::vector<CutReading> readings_;
};

// Replaces each record that still exists with a newer hint of its owner.
Task<Status> update_records(meta::MetaStore& meta, std::vector<DiskRecord>& disks) {
  std::vector<std::string> keys;
  keys.reserve(disks.size());
  for (const DiskRecord& record : disks) keys.push_back(get_disk_key(DiskId{record.id()}));
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await meta.get_many(std::move(keys)));
  for (size_t index = 0; index < disks.size(); ++index) {
    VARVE_CO_ASSIGN_OR_RETURN(VersionedDisk disk,
                              meta::parse_versioned<DiskRecord>(entries[index]));
    if (disk.exists()) disks[index] = std::move(disk.value);
  }
  co_return Status();
}

// A write in the result was durable during the first pass. So each write that was acknowledged
// before its submission is seen by the second pass, and has no later timestamp, by the floors.
Task<Result<std::vector<CutReading>>> try_read_twice(DiskServer& server,
                                                     std::vector<DiskRecord>& disks,
                                                     std::optional<WallTime> time) {
  ServerContext& context = server.get_context();
  VARVE_CO_RETURN_IF_ERROR(co_await update_records(context.meta, disks));
  OwnerRequest::ReadCut request;
  request.set_cut_id(context.runtime.get_random());
  if (time) request.set_time_ns(time->time_since_epoch().count());
  request.set_sender_time_ns(context.get_cluster_time().wall_time.time_since_epoch().count());
  request.set_is_first_pass(true);
  CutPass first_pass(server, disks, request);
  VARVE_CO_ASSIGN_OR_RETURN(const std::vector<CutReading> first, co_await first_pass.run());
  if (!is_rule_enforced("disk.cut_reads_twice")) co_return first;

  request.set_is_first_pass(false);
  CutPass second_pass(server, disks, request);
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<CutReading> second, co_await second_pass.run());
  for (size_t index = 0; index < disks.size(); ++index) {
    if (first[index].sequence() == second[index].sequence()) continue;
    co_return make_error(StatusCode::kAborted,
                         "'{}' went from sequence {} to {} while the other disks were read",
                         disks[index].name(), first[index].sequence(), second[index].sequence());
  }
  co_return second;
}

// Only a disk that a clock error may concern is folded, to look for entries in the error's range.
Task<Status> check_time(DiskServer& server, const std::vector<DiskRecord>& disks,
                        const std::vector<CutReading>& readings, WallTime time) {
  const ServerContext& context = server.get_context();
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::ClockErrorRecord errors,
      co_await retry_with_backoff(context.options.operation_timeout,
                                  [&](bool) { return meta::read_clock_errors(context.meta); }));
  const auto check_disk = [&](size_t index) -> Task<Status> {
    const DiskRecord& record = disks[index];
    if (!readings[index].is_within_floor_lead() &&
        list_ambiguous_intervals(errors, DiskId{record.id()}, time).empty()) {
      co_return Status();
    }
    co_return (co_await server.resolve_version(record, time)).status();
  };
  co_return co_await for_each_concurrently(disks.size(), max_concurrent_disk_count, check_disk);
}

}  // namespace

Task<Result<std::vector<CutPoint>>> select_cut(DiskServer& server, std::vector<DiskRecord> disks,
                                               std::optional<WallTime> time) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const std::vector<CutReading> readings,
      co_await retry_with_backoff(server.get_context().options.operation_timeout,
                                  [&](bool) { return try_read_twice(server, disks, time); }));
  if (time) VARVE_CO_RETURN_IF_ERROR(co_await check_time(server, disks, readings, *time));
  std::vector<CutPoint> points;
  points.reserve(readings.size());
  for (const CutReading& reading : readings) {
    const WallTime unordered_time{Duration(reading.last_unordered_timestamp_ns())};
    points.push_back({.sequence = SequenceNumber{reading.sequence()},
                      .may_be_unordered = time && disks.size() > 1 &&
                                          unordered_time + meta::max_clock_error > *time});
  }
  co_return points;
}

}  // namespace varve::disk
