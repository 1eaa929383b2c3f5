#include "bench/history_check.h"

#include "bench/bench_disks.h"

namespace varve::bench {
namespace {

constexpr size_t request_concurrency = 32;
constexpr size_t random_ranges_per_restore = 30;
constexpr uint64_t max_range_size = 256 * kibibyte;
constexpr Duration restore_timeout = 2min;

Task<Status> read_log(control::AdminClient& admin, checker::DiskObservations& disk) {
  admin::Query query;
  query.mutable_read_log()->mutable_range()->set_name(disk.name);
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(const admin::QueryResponse page, co_await admin.run_query(query));
    for (const admin::LogEntry& entry : page.entries()) {
      disk.log.push_back({SequenceNumber{entry.sequence()},
                          static_cast<Operation>(entry.operation()), entry.offset(),
                          entry.length()});
    }
    if (!page.has_next_cursor()) break;
    *query.mutable_read_log()->mutable_cursor() = page.next_cursor();
  }
  if (!disk.log.empty() && disk.log.front().sequence == SequenceNumber{1}) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const admin::DiskDetails details,
                            co_await admin.describe_disk(disk.name));
  disk.last_expired_sequence = SequenceNumber{details.oldest_sequence()};
  co_return Status();
}

// Reads the state after log[entry_index]: the ranges of that entry and of the next, which show an
// off-by-one restore, and those of random entries.
Task<Status> read_restored_ranges(BenchContext& context, const checker::PayloadCodec& codec,
                                  checker::DiskObservations& disk, size_t entry_index) {
  VARVE_CO_ASSIGN_OR_RETURN(const admin::DiskDetails details,
                            co_await context.admin.describe_disk(disk.name));
  if (details.nbd_addresses().empty())
    co_return make_error(StatusCode::kUnavailable, "no node serves disk {}", disk.name);
  const SequenceNumber sequence = disk.log[entry_index].sequence;
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto client,
      co_await nbd::NbdClient::connect(context.runtime, details.nbd_addresses(0),
                                       fmt::format("{}@{}", disk.name, sequence), context.tls));
  for (size_t range_index = 0; range_index < 2 + random_ranges_per_restore; ++range_index) {
    const size_t index = range_index < 2 ? entry_index + range_index : context.runtime.get_random();
    const checker::LoggedEntry& entry = disk.log[index % disk.log.size()];
    const uint64_t offset = align_down(entry.offset, block_size);
    const uint64_t end_offset = std::min({align_up(entry.offset + entry.length, block_size),
                                          offset + max_range_size, details.disk().size_bytes()});
    if (end_offset <= offset) continue;
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer data,
                              co_await client->read(offset, end_offset - offset));
    disk.restored_ranges.push_back({sequence, offset, codec.describe(offset, data)});
  }
  co_await client->disconnect();
  co_return Status();
}

Status link_clones_to_sources(std::vector<checker::DiskObservations>& disks) {
  std::map<std::string, SequenceNumber> last_sequences;
  for (checker::DiskObservations& disk : disks) {
    last_sequences[disk.name] =
        disk.log.empty() ? disk.last_expired_sequence : disk.log.back().sequence;
    const std::optional<std::string> source_name = find_image_source_name(disk.name);
    if (!source_name) continue;
    if (!last_sequences.contains(*source_name)) {
      return make_error(StatusCode::kInvalidArgument,
                        "disk {} is a clone, so the history of shard 0, or its .images file, is "
                        "needed too",
                        disk.name);
    }
    disk.origin = checker::DiskState{*source_name, last_sequences[*source_name]};
  }
  return {};
}

}  // namespace

Task<Result<checker::CheckSummary>> check_recorded_history(BenchContext& context,
                                                           const checker::ClientHistory& history,
                                                           size_t restore_count, ByteSpan corpus) {
  std::vector<checker::DiskObservations> disks;
  for (const std::string& name : history.get_disk_names()) disks.push_back({.name = name});
  // The checker needs each origin before its clones.
  std::ranges::partition(disks, [](const checker::DiskObservations& disk) {
    return !find_image_source_name(disk.name);
  });

  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      disks.size(), request_concurrency,
      [&](size_t index) { return read_log(context.admin, disks[index]); }));
  VARVE_CO_RETURN_IF_ERROR(link_clones_to_sources(disks));

  std::vector<size_t> written_indexes;
  for (size_t index = 0; index < disks.size(); ++index) {
    if (!disks[index].log.empty()) written_indexes.push_back(index);
  }
  const checker::PayloadCodec codec(history.get_run_seed(), corpus);
  const auto sample_restore = [&](size_t restore_index) {
    const size_t index = written_indexes[context.runtime.get_random() % written_indexes.size()];
    const size_t entry_count = disks[index].log.size();
    const size_t entry_index =
        restore_index % 2 == 0 ? entry_count - 1 : context.runtime.get_random() % entry_count;
    return run_with_timeout(restore_timeout,
                            read_restored_ranges(context, codec, disks[index], entry_index));
  };
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      written_indexes.empty() ? 0 : restore_count, request_concurrency, sample_restore));
  co_return checker::check_history(history, disks);
}

}  // namespace varve::bench
