#include "disk/io/reading_attachment.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "runtime/runtime.h"

namespace varve::disk {

namespace {
constexpr Duration retry_delay = 100ms;
constexpr int max_missing_object_count = 10;
// A hole costs a client that asks for one extent at a time up to five round trips, which take
// longer than reading this many zeros. A mirror allocates 64 KiB per block anyway, and at most five
// times as much with this.
constexpr uint64_t min_coarse_hole_length = 256 * kibibyte;
// A client gets exact extents until it has been sent this many short holes, one per request.
constexpr uint64_t max_exact_short_hole_count = 1024;
constexpr size_t max_merged_extent_count = 128;

void record_read() {
  Runtime::get_current().get_deferred_input().suspend();
  static auto& read_count = get_counter("varve_reads_total", "Read requests.");
  read_count.Increment();
}

std::shared_ptr<ReadQueue> get_read_queue(ServerContext& context) {
  if (context.read_queue == nullptr) context.read_queue = std::make_shared<ReadQueue>();
  return context.read_queue;
}

}  // namespace

ReadingAttachment::ReadingAttachment(ServerContext& context, exports::ExportInfo info)
    : store_(context.store), info_(std::move(info)), reader_(get_read_queue(context)) {}

Status ReadingAttachment::check_range(uint64_t offset, uint64_t length) const {
  // A restore can shrink a disk under its fenced attachments.
  const uint64_t size_bytes = std::min(info_.size_bytes, get_block_map().get_size_bytes());
  if (length > 0 && length <= size_bytes && offset <= size_bytes - length) return {};
  return make_error(StatusCode::kOutOfRange,
                    "offset={} length={} is not a range of '{}', which has size={}", offset, length,
                    info_.canonical_name, size_bytes);
}

template <typename T, typename... Arguments>
Task<Result<T>> ReadingAttachment::retry_request(
    Task<Result<T>> (ReadingAttachment::*attempt)(ByteRange, Arguments...), uint64_t offset,
    uint64_t length, const RetryWait* wait_for_retry, Arguments... arguments) {
  reader_.begin_read();
  const absl::Cleanup end_read = [this] { reader_.end_read(); };
  for (int missing_object_count = 0;;) {
    VARVE_CO_RETURN_IF_ERROR(get_close_reason());
    VARVE_CO_RETURN_IF_ERROR(check_is_not_revoked());
    VARVE_CO_RETURN_IF_ERROR(check_range(offset, length));
    Result<T> result =
        co_await (this->*attempt)(ByteRange::from_length(offset, length), arguments...);
    // The attempt may have waited, and then have chosen a version from after the revocation.
    VARVE_CO_RETURN_IF_ERROR(check_is_not_revoked());
    if (result.ok()) co_return result;
    // A version that was overwritten and collected during the attempt is missing only once.
    const bool is_missing = absl::IsNotFound(result.status()) || absl::IsDataLoss(result.status());
    if (is_missing && ++missing_object_count == max_missing_object_count) {
      spdlog::error("read failed disk={} offset={} error={}", info_.canonical_name, offset,
                    result.status());
      co_return absl::DataLossError(result.status().message());
    }
    VARVE_CO_RETURN_IF_ERROR(get_close_reason());
    if (wait_for_retry != nullptr) {
      co_await (*wait_for_retry)(retry_delay);
    } else {
      co_await sleep_for(retry_delay);
    }
  }
}

Task<Result<BufferChain>> ReadingAttachment::start_read(uint64_t offset, uint32_t length,
                                                        const RetryWait* wait_for_retry) {
  record_read();
  if (check_range(offset, length).ok()) {
    const ByteRange range = ByteRange::from_length(offset, length);
    read_ahead_.record_read(range, get_block_map());
    if (read_ahead_.is_fetching(range))
      return read_after_read_ahead(offset, length, wait_for_retry);
  }
  return retry_request(&ReadingAttachment::try_read, offset, length, wait_for_retry);
}

Task<Result<BufferChain>> ReadingAttachment::read_after_read_ahead(
    uint64_t offset, uint32_t length, const RetryWait* wait_for_retry) {
  co_await read_ahead_.wait_until_fetched(ByteRange::from_length(offset, length));
  co_return co_await retry_request(&ReadingAttachment::try_read, offset, length, wait_for_retry);
}

std::optional<Buffer> ReadingAttachment::try_read_cached(uint64_t offset, uint32_t length) {
  if (!is_immutable() || offset % block_size + length > block_size ||
      !check_range(offset, length).ok() || !get_close_reason().ok()) {
    return std::nullopt;
  }
  const ByteRange range = ByteRange::from_length(offset, length);
  const std::optional<Hash> hash = get_block_map().find_cached_hash(range.get_first_block());
  if (!hash) return std::nullopt;
  std::optional<Buffer> block = store_.find_cached(*hash);
  if (!block) return std::nullopt;
  record_read();
  read_ahead_.record_read(range, get_block_map());
  read_ahead_.release_range(range);
  if (length == block->size()) return block;
  return block->slice(offset % block_size, length);
}

Task<Result<std::vector<exports::AllocationExtent>>> ReadingAttachment::get_allocation(
    uint64_t offset, uint64_t length, size_t max_extent_count) {
  const bool is_coarse = max_extent_count == 1 && short_hole_count_ >= max_exact_short_hole_count;
  VARVE_CO_ASSIGN_OR_RETURN(
      auto extents,
      co_await retry_request(&ReadingAttachment::try_get_allocation, offset, length, nullptr,
                             is_coarse ? max_merged_extent_count : max_extent_count));
  extents = align_extents(extents, length);
  if (is_coarse) co_return std::vector{merge_short_holes(extents, min_coarse_hole_length)};
  const exports::AllocationExtent& first = extents.front();
  if (max_extent_count == 1 && first.is_zero &&
      first.length < std::min(length, min_coarse_hole_length)) {
    ++short_hole_count_;
  }
  co_return extents;
}

Task<Status> ReadingAttachment::prefetch(uint64_t offset, uint64_t length) {
  VARVE_CO_RETURN_IF_ERROR(check_is_not_revoked());
  VARVE_CO_RETURN_IF_ERROR(check_range(offset, length));
  const ByteRange range = ByteRange::from_length(offset, length);
  (co_await prefetch_range(store_, get_block_map(), range)).IgnoreError();
  co_return Status();
}

}  // namespace varve::disk
