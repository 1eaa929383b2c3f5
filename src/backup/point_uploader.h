#pragma once

#include "backup/extent_map.h"
#include "backup/source.h"
#include "runtime/semaphore.h"

namespace varve::backup {

struct PointRequest {
  format::Point point;                // Has its disk, sequence, cut_time_ns and generation.
  std::optional<format::Point> base;  // The disk's committed point.
  // Without base: the committed point of an image, whose layers the new point begins with.
  std::optional<format::Point> image;
  // Unless it is null, the new point refers to none of these packs.
  std::shared_ptr<const PackSet> sparse_packs;
};

// Stores the blocks and the map of new points. Thread: one event loop.
class PointUploader {
 public:
  PointUploader(Repository& repository, Source& source, PackWriter& packs, size_t max_batch_count)
      : repository_(repository), source_(source), packs_(packs), batch_slots_(max_batch_count) {}

  // The result refers to the packs of the base or image, and to used_packs, which may still be
  // uploading.
  Task<Result<format::Point>> upload_point(PointRequest request, PackSet& used_packs);

 private:
  using RangeList = std::vector<BlockRange>;
  // Returns ascending ranges, and nothing only at the end.
  using RangeReader = std::function<Task<Result<RangeList>>()>;
  struct Upload {
    SourceState& state;
    uint64_t generation;
    PackSet& used_packs;
    LayerList layers;
  };

  Task<Result<bool>> is_base_valid(const format::Point& base, const format::Disk& disk);
  Task<Status> merge_layers(LayerList& layers, size_t first_index, PackSet& used_packs);
  Task<Status> copy_sparse_extents(Upload& upload, LayerList layers, const PackSet& sparse_packs);
  Task<Status> copy_disk_end(Upload& upload, std::optional<uint64_t> base_size);
  // Adds a layer with the contents of the ranges. Those with data are cut at the disk's end.
  Task<Status> copy_ranges(Upload& upload, RangeReader read_ranges);
  Task<> copy_batch(Upload& upload, RangeList ranges, Future<Result<std::vector<Extent>>> result);
  Task<Result<BufferChain>> read_batch(SourceState& state, const RangeList& ranges);

  Repository& repository_;
  Source& source_;
  PackWriter& packs_;
  // Separate, so that first points, which take long, do not delay the others.
  Semaphore first_point_slots_{2};
  Semaphore clone_point_slots_{8};
  Semaphore incremental_point_slots_{32};
  Semaphore batch_slots_;
};

}  // namespace varve::backup
