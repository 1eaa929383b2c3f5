#include "backup/comparison.h"

#include "backup/point_download.h"
#include "runtime/combinators.h"

namespace varve::backup {
namespace {

constexpr size_t max_concurrent_disk_count = 4;
constexpr uint64_t max_read_length = mebibyte;

// Receives a point as a disk would, and compares it with a state instead of writing it.
class ComparingWriter : public DiskWriter {
 public:
  explicit ComparingWriter(SourceState& state) : state_(state) {}

  // Afterwards, write_zeros reads only the ranges of the state that have data.
  Task<Status> load_allocation() {
    while (true) {
      VARVE_CO_ASSIGN_OR_RETURN(const auto ranges, co_await state_.read_changes());
      if (ranges.empty()) co_return Status();
      std::ranges::copy_if(ranges, std::back_inserter(data_ranges_),
                           [](const BlockRange& range) { return !range.is_zero; });
    }
  }

  uint64_t get_compared_bytes() const { return compared_bytes_; }

  Task<Status> write_bytes(uint64_t offset, Buffer bytes) override {
    compared_bytes_ += bytes.size();
    co_return co_await compare_bytes(offset, bytes);
  }

  Task<Status> write_zeros(ByteRange range) override {
    compared_bytes_ += range.length;
    const auto get_end = [](const BlockRange& data) {
      return (data.address + data.block_count) * block_size;
    };
    const uint64_t range_end = range.offset + range.length;
    for (auto data = std::ranges::upper_bound(data_ranges_, range.offset, {}, get_end);
         data != data_ranges_.end() && data->address * block_size < range_end; ++data) {
      const uint64_t end = std::min(range_end, get_end(*data));
      for (uint64_t offset = std::max(range.offset, data->address * block_size); offset < end;
           offset += max_read_length) {
        VARVE_CO_RETURN_IF_ERROR(co_await compare_bytes(
            offset, Buffer::allocate_zeroed(std::min(max_read_length, end - offset))));
      }
    }
    co_return Status();
  }

  Task<> close_disk() override { co_return; }

 private:
  Task<Status> compare_bytes(uint64_t offset, Buffer saved) {
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer expected,
                              co_await state_.read_bytes({offset, saved.size()}));
    if (to_string_view(saved) == to_string_view(expected)) co_return Status();
    const auto difference = std::ranges::mismatch(saved.get_span(), expected.get_span());
    co_return make_error(StatusCode::kDataLoss, "it differs from the cluster at offset {}",
                         offset + (difference.in1 - saved.get_span().begin()));
  }

  SourceState& state_;
  std::vector<BlockRange> data_ranges_;
  uint64_t compared_bytes_ = 0;
};

// Returns kOutOfRange or kNotFound if the source lacks the state of point.
Task<Status> compare_point(Repository& repository, Source& source, const format::Point& point) {
  VARVE_CO_ASSIGN_OR_RETURN(const WallTime entry_time,
                            co_await source.read_entry_time(point.disk(), point.sequence()));
  if (get_time_ns(entry_time) != point.entry_time_ns())
    co_return absl::OutOfRangeError("another write has the sequence of the point");
  VARVE_CO_ASSIGN_OR_RETURN(const std::unique_ptr<SourceState> state,
                            co_await source.open_state(point, std::nullopt));
  if (state->get_size() != point.size_bytes()) {
    co_return make_error(StatusCode::kDataLoss, "it has {} bytes, and {} in the cluster",
                         point.size_bytes(), state->get_size());
  }
  ComparingWriter writer(*state);
  VARVE_CO_RETURN_IF_ERROR(co_await writer.load_allocation());
  // With a base, the download includes the ranges of zeros.
  VARVE_CO_RETURN_IF_ERROR(
      co_await download_point(repository, point, /*base_generation=*/0, writer));
  if (writer.get_compared_bytes() == point.size_bytes()) co_return Status();
  co_return make_error(StatusCode::kDataLoss, "its map covers {} of {} bytes",
                       writer.get_compared_bytes(), point.size_bytes());
}

}  // namespace

Task<Result<ComparisonReport>> compare_points(Repository& repository, Source& source,
                                              const BackupState& state) {
  if (const std::string& cluster_id = state.header.settings().cluster_id();
      cluster_id != source.get_cluster_id()) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "this is the backup of cluster {}, not of {}", cluster_id,
                         source.get_cluster_id());
  }
  std::vector<const format::Point*> points;
  points.reserve(state.points.size());
  for (const auto& [disk_id, point] : state.points) points.push_back(&point);
  ComparisonReport report;
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      points.size(), max_concurrent_disk_count, [&](size_t index) -> Task<Status> {
        const format::Point& point = *points[index];
        const Status status = co_await compare_point(repository, source, point);
        if (absl::IsOutOfRange(status) || absl::IsNotFound(status)) {
          ++report.skipped_point_count;
          co_return Status();
        }
        ++report.compared_point_count;
        if (!absl::IsDataLoss(status)) co_return status;
        report.problems.push_back(fmt::format("disk '{}' at sequence {}: {}", point.disk().name(),
                                              point.sequence(), status));
        co_return Status();
      }));
  std::ranges::sort(report.problems);
  co_return report;
}

}  // namespace varve::backup
