#include "backup/point_download.h"

#include "backup/extent_map.h"
#include "runtime/combinators.h"

namespace varve::backup {
namespace {

// A frame is read once per window, however many of the window's extents refer to it.
constexpr size_t max_window_extent_count = 64 * 1024;
constexpr size_t max_request_frame_count = 16;
// Reading this many unused bytes costs less than another request.
constexpr uint64_t max_gap_size = 256 * kibibyte;
constexpr uint64_t max_write_size = 4 * mebibyte;
constexpr size_t max_concurrent_write_count = 16;

// The extents that one request serves.
struct FrameRequest {
  std::vector<FrameLocation> frames;
  std::vector<Extent> extents;
};

std::vector<FrameRequest> plan_requests(std::vector<Extent> extents) {
  std::ranges::sort(extents, {}, [](const Extent& extent) { return extent.location.frame; });
  std::vector<FrameRequest> requests;
  FrameLocation last;
  for (const Extent& extent : extents) {
    if (const FrameLocation& frame = extent.location.frame; frame != last) {
      if (requests.empty() || frame.pack != last.pack ||
          frame.offset > last.offset + last.size + max_gap_size ||
          requests.back().frames.size() == max_request_frame_count) {
        requests.emplace_back();
      }
      requests.back().frames.push_back(last = frame);
    }
    requests.back().extents.push_back(extent);
  }
  return requests;
}

Task<Status> copy_frames(Repository& repository, FrameRequest request, uint64_t size_bytes,
                         DiskWriter& disk) {
  VARVE_CO_ASSIGN_OR_RETURN(const std::vector<Buffer> contents,
                            co_await repository.read_frames(request.frames));
  struct Write {
    uint64_t offset = 0;
    uint64_t length = 0;
    BufferChain buffers;
  };
  std::vector<Write> writes;
  std::ranges::sort(request.extents, {}, &Extent::address);
  for (const Extent& extent : request.extents) {
    const auto& [frame, block_index] = extent.location;
    const Buffer& blocks =
        contents[std::ranges::lower_bound(request.frames, frame) - request.frames.begin()];
    const uint64_t offset = extent.address * block_size;
    const uint64_t length = std::min(extent.block_count * block_size, size_bytes - offset);
    if (block_index * block_size + length > blocks.size()) {
      co_return make_error(StatusCode::kDataLoss,
                           "an extent exceeds the frame at offset={} of object '{}'", frame.offset,
                           frame.pack.get_key());
    }
    if (writes.empty() || writes.back().offset + writes.back().length != offset ||
        writes.back().length + length > max_write_size) {
      writes.push_back({.offset = offset});
    }
    writes.back().buffers.push_back(blocks.slice(block_index * block_size, length));
    writes.back().length += length;
  }
  co_return co_await for_each_concurrently(
      writes.size(), max_concurrent_write_count, [&](size_t index) {
        return disk.write_bytes(writes[index].offset, concatenate_buffers(writes[index].buffers));
      });
}

Task<Status> copy_window(Repository& repository, std::vector<Extent> extents, uint64_t size_bytes,
                         DiskWriter& disk) {
  std::vector<ByteRange> zero_ranges;
  std::erase_if(extents, [&](const Extent& extent) {
    if (!extent.location.is_zero()) return false;
    const uint64_t offset = extent.address * block_size;
    zero_ranges.push_back({offset, std::min(extent.block_count * block_size, size_bytes - offset)});
    return true;
  });
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      zero_ranges.size(), max_concurrent_write_count,
      [&](size_t index) { return disk.write_zeros(zero_ranges[index]); }));
  std::vector<FrameRequest> requests = plan_requests(std::move(extents));
  co_return co_await for_each_concurrently(
      requests.size(), max_concurrent_request_count, [&](size_t index) {
        return copy_frames(repository, std::move(requests[index]), size_bytes, disk);
      });
}

}  // namespace

Task<Status> download_point(Repository& repository, format::Point point,
                            std::optional<uint64_t> base_generation, DiskWriter& disk) {
  const uint64_t generation = base_generation.value_or(0);
  LayerList layers = get_layers(point);
  std::erase_if(layers,
                [&](const format::Layer& layer) { return layer.generation() <= generation; });
  MapScanner scanner(repository, layers);
  std::vector<Extent> window;
  uint64_t next_address = 0;
  const auto zero_unmapped_blocks = [&](uint64_t end_address) {
    end_address = std::min(end_address, divide_rounding_up(point.size_bytes(), block_size));
    if (base_generation == 0 && next_address < end_address)
      window.push_back({.address = next_address, .block_count = end_address - next_address});
  };
  for (bool has_more = true; has_more;) {
    VARVE_CO_ASSIGN_OR_RETURN(const std::vector<Extent> extents, co_await scanner.read_extents());
    has_more = !extents.empty();
    for (const Extent& extent : extents) {
      zero_unmapped_blocks(extent.address);
      next_address = extent.address + extent.block_count;
    }
    if (!has_more) zero_unmapped_blocks(UINT64_MAX);
    std::ranges::copy_if(extents, std::back_inserter(window), [&](const Extent& extent) {
      return extent.generation > generation && extent.address * block_size < point.size_bytes() &&
             (base_generation || !extent.location.is_zero());
    });
    if (has_more && window.size() < max_window_extent_count) continue;
    VARVE_CO_RETURN_IF_ERROR(
        co_await copy_window(repository, std::exchange(window, {}), point.size_bytes(), disk));
  }
  co_return Status();
}

}  // namespace varve::backup
