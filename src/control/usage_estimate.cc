#include "control/usage_estimate.h"

#include "disk/catalog/catalog.h"
#include "disk/catalog/stream_table.h"
#include "history/history_queries.h"
#include "history/history_statistics.h"
#include "log/stream_record.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

constexpr size_t max_sample_count = 48;
constexpr size_t max_concurrent_sample_count = 8;

Task<Result<history::DiskUsage>> measure_published_head(history::HistoryContext& history,
                                                        const disk::DiskRecord& disk,
                                                        const disk::StreamRecords& streams) {
  const auto stream = streams.find(StreamId{disk.owner_stream_id()});
  VARVE_CO_ASSIGN_OR_RETURN(const Hash root,
                            parse_hash(stream == streams.end() ? "" : stream->second.value.root()));
  VARVE_CO_ASSIGN_OR_RETURN(const auto table,
                            co_await disk::StreamTable::load(history.get_store(), root));
  VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, table.resolve_head(disk));
  VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head,
                            co_await history::load_disk_head(history, head_hash));
  co_return co_await history::measure_disk_usage(history, head);
}

}  // namespace

Task<Result<uint64_t>> estimate_referenced_bytes(meta::MetaStore& meta,
                                                 history::HistoryContext& history,
                                                 uint64_t approximate_disk_count) {
  // Keys end in random hexadecimal ids, so each digit of a prefix selects a uniform sixteenth.
  std::string prefix = disk::disk_key_prefix;
  uint64_t scale = 1;
  while (approximate_disk_count / scale / 16 >= max_sample_count) {
    prefix += '8';
    scale *= 16;
  }
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult disks, co_await meta.list(prefix));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult stream_listing,
                            co_await meta.list(log::stream_key_prefix, disks.revision));
  VARVE_CO_ASSIGN_OR_RETURN(const disk::StreamRecords streams,
                            disk::parse_stream_records(stream_listing));
  const size_t sample_count = std::min(disks.entries.size(), max_sample_count);
  uint64_t sampled_bytes = 0;
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      sample_count, max_concurrent_sample_count, [&](size_t index) -> Task<Status> {
        VARVE_CO_ASSIGN_OR_RETURN(const auto disk,
                                  meta::parse_versioned<disk::DiskRecord>(disks.entries[index]));
        VARVE_CO_ASSIGN_OR_RETURN(const history::DiskUsage usage,
                                  co_await measure_published_head(history, disk.value, streams));
        sampled_bytes += std::max(usage.live_bytes, usage.history_bytes);
        co_return Status();
      }));
  co_return sample_count == 0 ? 0 : sampled_bytes / sample_count* disks.entries.size() * scale;
}

}  // namespace varve::control
