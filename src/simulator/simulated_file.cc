#include "simulator/simulated_file.h"

#include "base/checksum.h"

namespace varve::simulator {
namespace {

Status make_io_error(std::string_view operation) {
  return make_error(StatusCode::kInternal, "simulated I/O error in operation={}", operation);
}

}  // namespace

Task<Result<Buffer>> SimulatedFile::read(uint64_t offset, size_t size) {
  SimulatedDisk& disk = disk_;
  const std::shared_ptr<FileContents> contents = contents_;
  co_await sleep_for(disk.draw_latency(size));
  if (disk.events_.get_random().draw_bool(disk.options_.read_error_probability) ||
      !contents->is_readable(offset, size)) {
    co_return make_io_error("read");
  }
  co_return contents->read(offset, size);
}

Task<Status> SimulatedFile::write(uint64_t offset, Buffer data, Durability durability) {
  VARVE_CHECK((offset | data.size() | reinterpret_cast<uintptr_t>(data.data())) %
                      Buffer::direct_io_alignment ==
                  0,
              "unaligned direct write: offset={} size={} address={}", offset, data.size(),
              fmt::ptr(data.data()));
  // The bytes are read on completion, as by DMA, so that reusing the buffer early is visible.
  auto effect = [&disk = disk_, contents = contents_, offset, data, durability](bool is_complete) {
    VARVE_RETURN_IF_ERROR(disk.check_space(*contents, offset + data.size()));
    Random& random = disk.events_.get_random();
    disk.events_.add_to_trace(compute_crc32c(data));
    contents->write(offset, Buffer::copy_from(data));
    if (random.draw_bool(disk.options_.write_error_probability)) {
      contents->lose_unsynced_changes(random);
      return make_io_error("write");
    }
    if (is_complete && durability == Durability::synced) {
      contents->make_range_durable(offset, data.size());
    }
    return Status();
  };
  return disk_.submit(std::move(effect), data.size());
}

Task<Status> SimulatedFile::punch_hole(uint64_t offset, uint64_t size) {
  co_return co_await disk_.submit([contents = contents_, offset, size](bool /*is_complete*/) {
    contents->punch_hole(offset, size);
    return Status();
  });
}

Task<Status> SimulatedFile::sync() {
  co_return co_await disk_.submit(
      [&disk = disk_, contents = contents_, point = contents_->get_sync_point()](bool is_complete) {
        Random& random = disk.events_.get_random();
        if (random.draw_bool(disk.options_.sync_error_probability)) {
          contents->lose_unsynced_changes(random);
          return make_io_error("sync");
        }
        if (is_complete) contents->sync(point);
        return Status();
      });
}

Task<Status> SimulatedFile::write_and_sync(uint64_t offset, Buffer data) {
  VARVE_CO_RETURN_IF_ERROR(co_await write(offset, std::move(data), Durability::unsynced));
  co_return co_await sync();
}

Task<Status> SimulatedFile::resize(uint64_t size, bool may_shrink) {
  return disk_.submit([&disk = disk_, contents = contents_, size, may_shrink](bool) {
    VARVE_RETURN_IF_ERROR(disk.check_space(*contents, size));
    if (may_shrink || size > contents->get_size()) contents->resize(size);
    return Status();
  });
}

}  // namespace varve::simulator
