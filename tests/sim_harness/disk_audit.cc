#include "sim_harness/disk_audit.h"

#include <spdlog/spdlog.h>

#include "nbd/nbd_client.h"

namespace varve {
namespace {

Status merge_log_entry(TrackedDisk& disk, const admin::LogEntry& message) {
  const checker::LoggedEntry entry{SequenceNumber{message.sequence()},
                                   static_cast<Operation>(message.operation()), message.offset(),
                                   message.length()};
  std::vector<checker::LoggedEntry>& log = disk.observations.log;
  if (message.sequence() > disk.get_audited_sequence()) {
    if (!log.empty() && message.time_ns() < disk.log_timestamps.back()) {
      return make_error(StatusCode::kDataLoss, "the time decreases at sequence={}", entry.sequence);
    }
    spdlog::trace("log entry: disk={} {}", disk.get_name(), message.ShortDebugString());
    log.push_back(entry);
    disk.log_timestamps.push_back(message.time_ns());
    return {};
  }
  const auto known =
      std::ranges::lower_bound(log, entry.sequence, {}, &checker::LoggedEntry::sequence);
  if (known == log.end() || known->sequence != entry.sequence) return {};
  if (*known == entry && disk.log_timestamps[known - log.begin()] == message.time_ns()) return {};
  return make_error(StatusCode::kDataLoss, "the entry with sequence={} changed", entry.sequence);
}

Task<Status> record_export(WorkloadState& state, TrackedDisk& disk, std::string name,
                           checker::LoggedEntry range, Duration delay) {
  const bool uses_gateway = state.random.draw_bool(0.2);
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto client,
      co_await nbd::NbdClient::connect(state.cluster.get_driver(),
                                       state.cluster.draw_nbd_address(uses_gateway), name));
  co_await sleep_for(delay);
  const uint64_t size = client->get_info().size_bytes;
  const uint64_t start = align_down(range.offset, block_size);
  const uint64_t end =
      range.length == 0 ? size : std::min(size, align_up(range.offset + range.length, block_size));
  const Result<Buffer> bytes = co_await client->read(start, static_cast<uint32_t>(end - start));
  // The gateway reopens the export after a failure, by which time the state may have expired.
  if (absl::IsDataLoss(bytes.status()) && uses_gateway) {
    co_return absl::UnavailableError(bytes.status().message());
  }
  VARVE_CO_RETURN_IF_ERROR(bytes.status());
  disk.observations.restored_ranges.push_back(
      {range.sequence, start, state.codec.describe(start, *bytes)});
  co_return Status();
}

// The node that read chooses may have been destroyed.
Task<Status> try_other_nodes(std::function<Task<Status>()> read) {
  Status status = co_await read();
  for (int count = 0; count < 10 && absl::IsUnavailable(status); ++count) status = co_await read();
  co_return status;
}

void check_retained_states(WorkloadState& state, const TrackedDisk& disk,
                           const Result<admin::DiskDetails>& details) {
  for (const auto& [sequence, end_time] : disk.retained_states) {
    const bool is_gone =
        details.ok() ? details->oldest_sequence() > sequence : absl::IsNotFound(details.status());
    if (!is_gone || state.get_time() >= end_time) continue;
    state.report_failure(make_error(StatusCode::kDataLoss, "sequence={} is retained until {} ms",
                                    sequence, end_time / 1ms),
                         "a state expired early on disk=" + disk.get_name());
  }
}

}  // namespace

Task<Result<admin::DiskDetails>> describe_disk(WorkloadState& state, TrackedDisk& disk) {
  const Result<admin::DiskDetails> result =
      co_await state.cluster.get_admin().describe_disk(disk.get_name());
  check_retained_states(state, disk, result);
  VARVE_CO_ASSIGN_OR_RETURN(admin::DiskDetails details, result);
  // The slack covers the drift of the clocks.
  const Duration window_start = state.get_time() - disk.retention * 99 / 100;
  const auto old_request_count = static_cast<uint64_t>(
      std::ranges::upper_bound(disk.request_times, window_start) - disk.request_times.begin());
  if (details.oldest_sequence() > old_request_count) {
    state.report_failure(
        make_error(StatusCode::kDataLoss, "oldest_sequence={} old_request_count={}",
                   details.oldest_sequence(), old_request_count),
        "history expired early on disk=" + disk.get_name());
  }
  co_return details;
}

Task<Status> audit_log(WorkloadState& state, TrackedDisk& disk) {
  VARVE_CO_ASSIGN_OR_RETURN(const admin::DiskDetails details, co_await describe_disk(state, disk));
  if (disk.is_retired) co_return Status();
  const auto skip_expired_entries = [&](uint64_t last_expired_sequence) {
    if (last_expired_sequence <= disk.get_audited_sequence()) return;
    disk.observations.last_expired_sequence = SequenceNumber{last_expired_sequence};
  };
  skip_expired_entries(details.oldest_sequence());
  if (details.oldest_sequence() == details.last_sequence()) co_return Status();
  admin::Query query;
  query.mutable_read_log()->mutable_range()->set_name(disk.get_name());
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto page, co_await state.cluster.get_admin().run_query(query));
    if (query.read_log().has_range() && !page.entries().empty()) {
      skip_expired_entries(page.entries(0).sequence() - 1);
    }
    for (const admin::LogEntry& entry : page.entries()) {
      const Status status = merge_log_entry(disk, entry);
      if (!status.ok()) state.report_failure(status, "the log of disk=" + disk.get_name());
    }
    if (!page.has_next_cursor()) co_return Status();
    *query.mutable_read_log()->mutable_cursor() = page.next_cursor();
  }
}

Task<Status> read_past_state(WorkloadState& state, TrackedDisk& disk, checker::LoggedEntry range,
                             Duration delay) {
  return record_export(state, disk, fmt::format("{}@{}", disk.get_name(), range.sequence), range,
                       delay);
}

Task<Status> read_snapshot(WorkloadState& state, TrackedDisk& disk, TrackedSnapshot snapshot) {
  return record_export(state, disk, fmt::format("{}@snapshot:{}", disk.get_name(), snapshot.name),
                       {.sequence = SequenceNumber{snapshot.sequence}}, 0s);
}

Task<Status> read_origin_state(WorkloadState& state, TrackedDisk& origin,
                               const TrackedDisk& clone) {
  return record_export(state, origin, clone.get_name() + "@0",
                       {.sequence = clone.observations.origin->sequence}, 0s);
}

Task<Status> read_retained_states(WorkloadState& state, TrackedDisk& disk, size_t max_entry_count) {
  VARVE_CO_ASSIGN_OR_RETURN(const admin::DiskDetails details, co_await describe_disk(state, disk));
  std::vector<checker::LoggedEntry> ranges{{.sequence = SequenceNumber{details.oldest_sequence()}},
                                           {.sequence = SequenceNumber{details.last_sequence()}}};
  const double probability =
      static_cast<double>(max_entry_count) /
      static_cast<double>(details.last_sequence() - details.oldest_sequence() + 1);
  for (const checker::LoggedEntry& entry : disk.observations.log) {
    if (entry.sequence > ranges.front().sequence && state.random.draw_bool(probability)) {
      ranges.push_back(entry);
    }
  }
  for (const checker::LoggedEntry& range : ranges)
    VARVE_CO_RETURN_IF_ERROR(
        co_await try_other_nodes([&] { return read_past_state(state, disk, range); }));
  if (disk.is_retired) co_return Status();
  for (const TrackedSnapshot& snapshot : disk.snapshots)
    VARVE_CO_RETURN_IF_ERROR(
        co_await try_other_nodes([&] { return read_snapshot(state, disk, snapshot); }));
  co_return Status();
}

Result<checker::CheckSummary> check_observations(const WorkloadState& state) {
  std::vector<checker::DiskObservations> observations;
  observations.reserve(state.disks.size());
  for (const TrackedDisk& disk : state.disks) observations.push_back(disk.observations);
  return checker::check_history(state.history, observations);
}

}  // namespace varve
