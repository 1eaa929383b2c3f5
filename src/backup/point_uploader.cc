#include "backup/point_uploader.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "runtime/combinators.h"

namespace varve::backup {
namespace {

constexpr uint64_t max_read_block_count = 256;
constexpr uint64_t max_batch_block_count = 1024;
constexpr size_t max_concurrent_batch_count = 8;
constexpr size_t max_concurrent_read_count = 32;
// Beyond the end of any disk.
constexpr uint64_t max_block_address = uint64_t{1} << 48;

uint64_t count_blocks(uint64_t size_bytes) { return divide_rounding_up(size_bytes, block_size); }

// Removes and returns the first ranges, up to the size of a batch.
std::vector<BlockRange> take_batch(std::deque<BlockRange>& ranges, uint64_t end_address) {
  std::vector<BlockRange> batch;
  for (uint64_t block_count = 0; !ranges.empty() && block_count < max_batch_block_count;) {
    BlockRange range = ranges.front();
    if (!range.is_zero) {
      range.block_count = std::min({range.block_count, max_read_block_count,
                                    subtract_saturating(end_address, range.address)});
    }
    ranges.front().address += range.block_count;
    ranges.front().block_count -= range.block_count;
    if (range.block_count == 0 || ranges.front().block_count == 0) ranges.pop_front();
    if (range.block_count != 0) batch.push_back(range);
    block_count += range.is_zero ? 1 : range.block_count;
  }
  return batch;
}

}  // namespace

Task<Result<bool>> PointUploader::is_base_valid(const format::Point& base,
                                                const format::Disk& disk) {
  const Result<WallTime> time = co_await source_.read_entry_time(disk, base.sequence());
  if (!absl::IsOutOfRange(time.status())) VARVE_CO_RETURN_IF_ERROR(time.status());
  // A forced recovery of etcd can give the sequence to another write.
  if (time.ok() && (get_time_ns(*time) == base.entry_time_ns() ||
                    !is_rule_enforced("backup.base_has_same_timestamp"))) {
    co_return true;
  }
  spdlog::warn("disk={} no longer has sequence={} of its last point, so all of it is saved again",
               disk.name(), base.sequence());
  co_return false;
}

Task<Result<format::Point>> PointUploader::upload_point(PointRequest request, PackSet& used_packs) {
  format::Point& point = request.point;
  std::optional<format::Point>& base = request.base;
  Semaphore::Permit slot = co_await incremental_point_slots_.acquire();
  VARVE_CO_ASSIGN_OR_RETURN(const WallTime entry_time,
                            co_await source_.read_entry_time(point.disk(), point.sequence()));
  point.set_entry_time_ns(get_time_ns(entry_time));
  if (base) {
    VARVE_CO_ASSIGN_OR_RETURN(const bool is_valid, co_await is_base_valid(*base, point.disk()));
    if (!is_valid) base.reset();
  }
  if (base && base->sequence() == point.sequence() && request.sparse_packs == nullptr) {
    point.set_size_bytes(base->size_bytes());
    *point.mutable_layers() = base->layers();
    co_return point;
  }
  if (request.image) {
    base = std::move(request.image);
    point.set_first_generation(point.generation());
    point.set_image_id(base->disk().id());
    slot = {};
    slot = co_await clone_point_slots_.acquire();
  }
  // Only committed layers are merged, since their pages must be read from the bucket.
  LayerList layers = base ? get_layers(*base) : LayerList();
  const size_t first_index =
      request.sparse_packs != nullptr ? 0 : select_first_merged_layer(layers);
  const Status merge_status = co_await merge_layers(layers, first_index, used_packs);
  if (absl::IsDataLoss(merge_status)) {
    spdlog::error("the map of disk={} is damaged, so all of it is saved again: {}",
                  point.disk().name(), merge_status);
    base.reset();
    layers.clear();
  } else {
    VARVE_CO_RETURN_IF_ERROR(merge_status);
  }
  if (!base) {
    slot = {};
    slot = co_await first_point_slots_.acquire();
  }
  VARVE_CO_ASSIGN_OR_RETURN(const std::unique_ptr<SourceState> state,
                            co_await source_.open_state(point, base));
  Upload upload{*state, point.generation(), used_packs, std::move(layers)};
  if (base && request.sparse_packs != nullptr) {
    VARVE_CO_RETURN_IF_ERROR(
        co_await copy_sparse_extents(upload, get_layers(*base), *request.sparse_packs));
  }
  VARVE_CO_RETURN_IF_ERROR(
      co_await copy_ranges(upload, std::bind_front(&SourceState::read_changes, state.get())));
  VARVE_CO_RETURN_IF_ERROR(
      co_await copy_disk_end(upload, base ? std::optional(base->size_bytes()) : std::nullopt));
  point.set_size_bytes(state->get_size());
  point.mutable_layers()->Add(upload.layers.begin(), upload.layers.end());
  co_return point;
}

Task<Status> PointUploader::merge_layers(LayerList& layers, size_t first_index,
                                         PackSet& used_packs) {
  MapScanner scanner(repository_, {layers.begin() + first_index, layers.end()});
  layers.resize(first_index);
  LayerWriter writer(packs_, used_packs);
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(std::vector<Extent> extents, co_await scanner.read_extents());
    if (extents.empty()) break;
    co_await writer.add_extents(std::move(extents));
  }
  co_await writer.finish_layer(layers);
  co_return Status();
}

Task<Status> PointUploader::copy_sparse_extents(Upload& upload, LayerList layers,
                                                const PackSet& sparse_packs) {
  MapScanner scanner(repository_, layers);
  co_return co_await copy_ranges(upload, [&]() -> Task<Result<RangeList>> {
    RangeList ranges;
    while (ranges.empty()) {
      VARVE_CO_ASSIGN_OR_RETURN(const auto extents, co_await scanner.read_extents());
      if (extents.empty()) break;
      for (const Extent& extent : extents) {
        if (sparse_packs.contains(extent.location.frame.pack))
          ranges.push_back({extent.address, extent.block_count});
      }
    }
    co_return ranges;
  });
}

// A later growth is diffed against zeros, and a standby may still have data past the new end.
Task<Status> PointUploader::copy_disk_end(Upload& upload, std::optional<uint64_t> base_size) {
  const uint64_t size = upload.state.get_size();
  if (base_size == size) co_return Status();
  RangeList ranges;
  if (base_size && std::min(size, *base_size) % block_size != 0)
    ranges.push_back({std::min(size, *base_size) / block_size, 1});
  if (!base_size || size < *base_size)
    ranges.push_back({count_blocks(size), max_block_address - count_blocks(size), true});
  co_return co_await copy_ranges(
      upload, [&]() -> Task<Result<RangeList>> { co_return std::exchange(ranges, {}); });
}

Task<Status> PointUploader::copy_ranges(Upload& upload, RangeReader read_ranges) {
  LayerWriter writer(packs_, upload.used_packs);
  std::deque<BlockRange> ranges;
  std::deque<Future<Result<std::vector<Extent>>>> batches;
  TaskGroup tasks;
  for (bool has_more = true; has_more || !ranges.empty() || !batches.empty();) {
    if (has_more && ranges.size() < max_batch_block_count / max_read_block_count) {
      VARVE_CO_ASSIGN_OR_RETURN(const RangeList next_ranges, co_await read_ranges());
      ranges.insert(ranges.end(), next_ranges.begin(), next_ranges.end());
      has_more = !next_ranges.empty();
    } else if (!ranges.empty() && batches.size() < max_concurrent_batch_count) {
      tasks.spawn(copy_batch(upload, take_batch(ranges, count_blocks(upload.state.get_size())),
                             batches.emplace_back()));
    } else {
      VARVE_CO_ASSIGN_OR_RETURN(auto extents, co_await batches.front().wait_for_value());
      batches.pop_front();
      co_await writer.add_extents(std::move(extents));
    }
  }
  co_await writer.finish_layer(upload.layers);
  co_return Status();
}

// Returns one buffer of whole blocks per range, which is empty for zeros.
Task<Result<BufferChain>> PointUploader::read_batch(SourceState& state, const RangeList& ranges) {
  BufferChain buffers(ranges.size());
  const auto read_range = [&](size_t index) -> Task<Status> {
    if (ranges[index].is_zero) co_return Status();
    const uint64_t offset = ranges[index].address * block_size;
    const uint64_t length = ranges[index].block_count * block_size;
    const uint64_t read_length = std::min(length, state.get_size() - offset);
    VARVE_CO_ASSIGN_OR_RETURN(buffers[index], co_await state.read_bytes({offset, read_length}));
    if (read_length < length) {
      buffers[index] =
          concatenate_buffers({buffers[index], Buffer::allocate_zeroed(length - read_length)});
    }
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(ranges.size(), max_concurrent_read_count, read_range));
  co_return buffers;
}

Task<> PointUploader::copy_batch(Upload& upload, RangeList ranges,
                                 Future<Result<std::vector<Extent>>> result) {
  const Semaphore::Permit slot = co_await batch_slots_.acquire();
  Result<BufferChain> buffers = co_await read_batch(upload.state, ranges);
  if (!buffers.ok()) co_return result.set_value(buffers.status());
  const std::vector<BlockLocation> locations =
      co_await packs_.store_blocks(*std::move(buffers), upload.used_packs);
  std::vector<Extent> extents;
  auto location = locations.begin();
  for (const BlockRange& range : ranges) {
    if (range.is_zero) {
      append_extent(extents, {range.address, range.block_count, upload.generation});
      continue;
    }
    for (uint64_t index = 0; index < range.block_count; ++index)
      append_extent(extents, {range.address + index, 1, upload.generation, *location++});
  }
  result.set_value(std::move(extents));
}

}  // namespace varve::backup
