#include "control/history_reader.h"

#include "control/admin_conversions.h"
#include "history/disk_diff.h"
#include "history/history_queries.h"
#include "history/history_statistics.h"

namespace varve::control {
namespace {

constexpr Duration max_counted_bucket_duration = 500ms;

size_t get_max_count(const admin::ReadHistory& request) {
  return request.max_count() == 0 ? SIZE_MAX : request.max_count();
}

void append_entry(const history::HistoryEntry& entry, admin::QueryResponse& response) {
  admin::LogEntry& message = *response.add_entries();
  message.set_sequence(get_value(entry.sequence));
  message.set_time_ns(get_time_ns(entry.timestamp));
  message.set_operation(get_value(entry.operation));
  message.set_offset(entry.offset);
  message.set_length(entry.length);
}

void append_bucket(const history::TimelineBucket& bucket, admin::QueryResponse& response) {
  admin::TimelineBucket& message = *response.add_buckets();
  message.set_start_time_ns(get_time_ns(bucket.start_time));
  message.set_end_time_ns(get_time_ns(bucket.end_time));
  message.set_first_sequence(get_value(bucket.first_sequence));
  message.set_entry_count(get_value(bucket.last_sequence) + 1 - get_value(bucket.first_sequence));
  message.set_written_bytes(bucket.totals.written_bytes);
  message.set_compressed_bytes(bucket.totals.compressed_bytes);
}

admin::QueryResponse convert_diff_page(const history::DiffPage& page, admin::HistoryCursor cursor) {
  admin::QueryResponse response;
  for (const history::ChangedExtent& extent : page.extents) {
    admin::Extent& message = *response.add_extents();
    message.set_offset(extent.offset);
    message.set_length(extent.length);
  }
  if (page.next_offset) {
    cursor.set_offset(*page.next_offset);
    *response.mutable_next_cursor() = cursor;
  }
  return response;
}

admin::Range convert_cursor(const admin::HistoryCursor& cursor) {
  admin::Range range;
  range.set_name(cursor.disk_name());
  range.mutable_first()->set_sequence(cursor.first_sequence());
  range.mutable_last()->set_sequence(cursor.last_sequence());
  if (!cursor.first_snapshot().empty())
    range.mutable_first()->set_snapshot(cursor.first_snapshot());
  if (!cursor.last_snapshot().empty()) range.mutable_last()->set_snapshot(cursor.last_snapshot());
  return range;
}

Task<Result<history::DiffPage>> compare_versions(history::HistoryContext& history,
                                                 const disk::ResolvedVersion& first,
                                                 const disk::ResolvedVersion& last,
                                                 uint64_t offset) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto first_map, co_await history::open_block_map_at(
                                                      history, first.head, first.sequence));
  VARVE_CO_ASSIGN_OR_RETURN(const auto last_map,
                            co_await history::open_block_map_at(history, last.head, last.sequence));
  co_return co_await history::find_changed_extents(history, *first_map, *last_map, offset);
}

}  // namespace

Task<Result<history::DiskHead>> HistoryReader::load_head(admin::HistoryCursor cursor) {
  VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, parse_hash(cursor.head()));
  co_return co_await history::load_disk_head(history_, head_hash);
}

Task<Result<admin::HistoryCursor>> HistoryReader::open_cursor(std::string name,
                                                              disk::EntryRange range) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const disk::ResolvedRange resolved,
      co_await disks_.call_on_admin_loop(&disk::DiskAdmin::resolve_range, name, range));
  admin::HistoryCursor cursor;
  cursor.set_head(serialize_hash(resolved.head_hash));
  cursor.set_disk_name(resolved.qualified_name);
  cursor.set_first_sequence(get_value(resolved.first_sequence));
  cursor.set_last_sequence(get_value(resolved.last_sequence));
  co_return cursor;
}

// Nothing pins the head of a cursor, so its objects can be collected once a newer head replaces it.
Task<Result<admin::QueryResponse>> HistoryReader::read_with_cursor(admin::HistoryCursor cursor,
                                                                   PageReader read_page) {
  while (true) {
    Result<admin::QueryResponse> page = co_await read_page(cursor);
    if (!absl::IsNotFound(page.status()) || cursor.disk_name().empty()) co_return page;
    const SequenceNumber newest_sequence{std::max(cursor.first_sequence(), cursor.last_sequence())};
    VARVE_CO_ASSIGN_OR_RETURN(const admin::HistoryCursor current,
                              co_await open_cursor(cursor.disk_name(), {.last = newest_sequence}));
    if (current.head() == cursor.head()) co_return page;
    cursor.set_head(current.head());
  }
}

Task<Result<uint64_t>> HistoryReader::resolve_point(std::string name, admin::Point point) {
  if (point.point_case() == admin::Point::POINT_NOT_SET) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const disk::DiskDescription disk,
        co_await disks_.call_on_admin_loop(&disk::DiskAdmin::describe_disk, name));
    co_return get_value(disk.last_sequence);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto cursor,
                            co_await open_cursor(name, {.last = convert_point(point)}));
  co_return cursor.last_sequence();
}

Task<Result<admin::QueryResponse>> HistoryReader::read_log_page(admin::ReadHistory request) {
  admin::HistoryCursor cursor = request.cursor();
  if (request.has_range()) {
    VARVE_CO_ASSIGN_OR_RETURN(
        cursor, co_await open_cursor(request.range().name(), convert_range(request.range())));
  }
  co_return co_await read_with_cursor(
      std::move(cursor), std::bind_front(&HistoryReader::read_entries, this,
                                         std::min(get_max_count(request), log_page_entry_count_)));
}

Task<Result<admin::QueryResponse>> HistoryReader::read_entries(size_t max_entry_count,
                                                               admin::HistoryCursor cursor) {
  VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head, co_await load_head(cursor));
  admin::QueryResponse response;
  while (cursor.first_sequence() <= cursor.last_sequence()) {
    const size_t max_count = std::min<size_t>(max_entry_count - response.entries_size(),
                                              cursor.last_sequence() - cursor.first_sequence() + 1);
    if (max_count == 0) {
      *response.mutable_next_cursor() = cursor;
      break;
    }
    VARVE_CO_ASSIGN_OR_RETURN(
        const std::vector<history::HistoryEntry> entries,
        co_await history::read_history_entries(history_, head,
                                               SequenceNumber{cursor.first_sequence()}, max_count));
    if (entries.empty()) break;
    for (const history::HistoryEntry& entry : entries) append_entry(entry, response);
    cursor.set_first_sequence(cursor.first_sequence() + entries.size());
  }
  co_return response;
}

Task<Result<admin::QueryResponse>> HistoryReader::read_diff_page(admin::ReadHistory request) {
  admin::HistoryCursor cursor = request.cursor();
  if (request.range().first().has_snapshot() || request.range().last().has_snapshot()) {
    co_return co_await read_snapshot_diff(request.range(), request.first_offset(),
                                          get_max_count(request));
  }
  if (!cursor.first_snapshot().empty() || !cursor.last_snapshot().empty()) {
    co_return co_await read_snapshot_diff(convert_cursor(cursor), cursor.offset(),
                                          get_max_count(request));
  }
  if (request.has_range()) {
    const admin::Range& range = request.range();
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto first,
        co_await open_cursor(range.name(), {.last = convert_point(range.first())}));
    VARVE_CO_ASSIGN_OR_RETURN(
        cursor, co_await open_cursor(first.disk_name(), {.last = convert_point(range.last())}));
    cursor.set_first_sequence(first.last_sequence());
    cursor.set_offset(align_down(request.first_offset(), block_size));
  }
  co_return co_await read_with_cursor(
      std::move(cursor),
      std::bind_front(&HistoryReader::read_extents, this, get_max_count(request)));
}

Task<Result<admin::QueryResponse>> HistoryReader::read_extents(size_t max_extent_count,
                                                               admin::HistoryCursor cursor) {
  const auto compare = [&]() -> Task<Result<history::DiffPage>> {
    VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head, co_await load_head(cursor));
    co_return co_await history::find_changed_extents(
        history_, head, SequenceNumber{cursor.first_sequence()},
        SequenceNumber{cursor.last_sequence()}, cursor.offset());
  };
  co_return co_await read_cached_diff(cursor, max_extent_count, compare);
}

Task<Result<admin::QueryResponse>> HistoryReader::read_cached_diff(
    admin::HistoryCursor cursor, size_t max_extent_count,
    std::function<Task<Result<history::DiffPage>>()> compare) {
  Runtime& runtime = Runtime::get_current();
  auto page = diff_cache_.find_page(cursor, max_extent_count, runtime.get_monotonic_time());
  if (!page) {
    VARVE_CO_ASSIGN_OR_RETURN(history::DiffPage whole_page, co_await compare());
    page = diff_cache_.add_page(cursor, std::move(whole_page), max_extent_count,
                                runtime.get_monotonic_time());
  }
  co_return convert_diff_page(*page, std::move(cursor));
}

Task<Result<admin::QueryResponse>> HistoryReader::read_snapshot_diff(admin::Range range,
                                                                     uint64_t offset,
                                                                     size_t max_extent_count) {
  const auto resolve_point = [&](const admin::Point& point) {
    return disks_.call_on_admin_loop(&disk::DiskAdmin::resolve_version,
                                     disk::DiskVersion{range.name(), convert_point(point)});
  };
  // The head of a state that is no snapshot can be collected once a newer one replaces it.
  for (std::pair<Hash, Hash> failed_hashes;;) {
    VARVE_CO_ASSIGN_OR_RETURN(const disk::ResolvedVersion first,
                              co_await resolve_point(range.first()));
    range.set_name(disk::format_qualified_name(first.record.name(), first.record.id()));
    VARVE_CO_ASSIGN_OR_RETURN(const disk::ResolvedVersion last,
                              co_await resolve_point(range.last()));
    admin::HistoryCursor cursor;
    cursor.set_disk_name(range.name());
    cursor.set_first_sequence(get_value(first.sequence));
    cursor.set_last_sequence(get_value(last.sequence));
    if (first.snapshot) cursor.set_first_snapshot(first.snapshot->name);
    if (last.snapshot) cursor.set_last_snapshot(last.snapshot->name);
    cursor.set_offset(align_down(offset, block_size));
    Result<admin::QueryResponse> page = co_await read_cached_diff(cursor, max_extent_count, [&] {
      return compare_versions(history_, first, last, cursor.offset());
    });
    const std::pair hashes(first.head_hash, last.head_hash);
    if (!absl::IsNotFound(page.status()) || std::exchange(failed_hashes, hashes) == hashes)
      co_return page;
  }
}

Task<Result<WallTime>> HistoryReader::read_entry_time(history::DiskHead head, uint64_t sequence) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await history::read_history_entries(
                                                    history_, head, SequenceNumber{sequence}, 1));
  co_return entries.front().timestamp;
}

Task<Result<admin::QueryResponse>> HistoryReader::read_timeline_buckets(
    admin::ReadTimeline request) {
  const uint32_t bucket_count = request.bucket_count();
  if (bucket_count == 0 || bucket_count > history::max_timeline_bucket_count) {
    co_return make_error(StatusCode::kInvalidArgument, "bucket_count={} must be from 1 to {}",
                         bucket_count, history::max_timeline_bucket_count);
  }
  const admin::Point& first = request.range().first();
  const admin::Point& last = request.range().last();
  if (first.has_time_ns() && last.has_time_ns() && last.time_ns() < first.time_ns())
    co_return absl::InvalidArgumentError("the range ends before it starts");
  // Unlike a sequence, a time may lie outside the history. An end within it may need no fold.
  disk::EntryRange range = convert_range(request.range());
  if (first.has_time_ns()) range.first = disk::LatestPoint();
  Result<admin::HistoryCursor> cursor = co_await open_cursor(request.range().name(), range);
  // Buckets are bounded by recorded timestamps, so the end may be an ambiguous time too.
  if ((absl::IsOutOfRange(cursor.status()) || absl::IsFailedPrecondition(cursor.status())) &&
      last.has_time_ns()) {
    range.last = disk::LatestPoint();
    cursor = co_await open_cursor(request.range().name(), range);
  }
  VARVE_CO_RETURN_IF_ERROR(cursor.status());
  co_return co_await read_with_cursor(*std::move(cursor), [&](admin::HistoryCursor current) {
    return read_buckets(std::move(current), request);
  });
}

Task<Result<admin::QueryResponse>> HistoryReader::read_buckets(admin::HistoryCursor cursor,
                                                               admin::ReadTimeline request) {
  VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head, co_await load_head(cursor));
  admin::QueryResponse response;
  if (cursor.last_sequence() < cursor.first_sequence()) co_return response;
  VARVE_CO_ASSIGN_OR_RETURN(WallTime first_time,
                            co_await read_entry_time(head, cursor.first_sequence()));
  VARVE_CO_ASSIGN_OR_RETURN(WallTime last_time,
                            co_await read_entry_time(head, cursor.last_sequence()));
  if (const admin::Point& first = request.range().first(); first.has_time_ns())
    first_time = std::max(first_time, WallTime(Duration(first.time_ns())));
  if (const admin::Point& last = request.range().last(); last.has_time_ns())
    last_time = std::min(head.last_timestamp, WallTime(Duration(last.time_ns())));
  if (last_time < first_time) co_return response;
  const uint32_t bucket_count = request.bucket_count();
  // Whole milliseconds, so that the printed times are exact.
  const WallTime start_time = std::chrono::floor<std::chrono::milliseconds>(first_time);
  const Duration bucket_duration =
      std::chrono::floor<std::chrono::milliseconds>((last_time - start_time) / bucket_count) + 1ms;
  VARVE_CO_ASSIGN_OR_RETURN(const auto buckets,
                            co_await history::read_timeline(
                                history_, head, start_time, bucket_duration,
                                (last_time - start_time) / bucket_duration + 1,
                                std::chrono::floor<std::chrono::milliseconds>(last_time) + 1ms));
  for (const history::TimelineBucket& bucket : buckets) {
    append_bucket(bucket, response);
    if (bucket_duration > max_counted_bucket_duration) continue;
    VARVE_CO_ASSIGN_OR_RETURN(const auto writes,
                              co_await history::sum_incompressible_writes(history_, head, bucket));
    admin::TimelineBucket& message = *response.mutable_buckets()->rbegin();
    message.set_incompressible_bytes(writes.byte_count);
    message.set_first_incompressible_time_ns(get_time_ns(writes.first_time));
    message.set_last_incompressible_time_ns(get_time_ns(writes.last_time));
  }
  co_return response;
}

}  // namespace varve::control
