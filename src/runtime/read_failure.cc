#include "runtime/read_failure.h"

namespace varve {

Task<Status> check_file_readable(FileSystem& file_system, std::string path) {
  constexpr int read_count = 10;
  VARVE_CO_ASSIGN_OR_RETURN(const auto file,
                            co_await file_system.open_file(path, OpenMode::existing));
  for (int index = 0; index < read_count; ++index) {
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer bytes,
                              co_await file->read(0, Buffer::direct_io_alignment));
    if (bytes.empty()) co_return make_error(StatusCode::kNotFound, "path={} is empty", path);
  }
  co_return Status();
}

Task<Result<Buffer>> read_with_retries(File& file, uint64_t offset, size_t size) {
  constexpr int max_attempt_count = 3;
  for (int attempt_count = 1;; ++attempt_count) {
    Result<Buffer> bytes = co_await file.read(offset, size);
    if (bytes.ok() || attempt_count == max_attempt_count) co_return bytes;
  }
}

Task<Result<Buffer>> reread_range(File& file, uint64_t offset, size_t size,
                                  DeviceCheck check_device) {
  // A long read fails far more often than the device's check, so only a block proves a loss.
  constexpr uint64_t alignment = Buffer::direct_io_alignment;
  const uint64_t first_offset = align_down(offset, alignment);
  const uint64_t block_count = (align_up(offset + size, alignment) - first_offset) / alignment;
  if (block_count <= 1) {
    co_return co_await confirm_failure<Buffer>(
        [&] { return read_with_retries(file, offset, size); }, std::move(check_device));
  }
  const uint64_t middle = first_offset + block_count / 2 * alignment;
  BufferChain halves;
  for (const auto& [begin, end] : {std::pair(offset, middle), std::pair(middle, offset + size)}) {
    Result<Buffer> bytes = co_await file.read(begin, end - begin);
    if (!bytes.ok()) bytes = co_await reread_range(file, begin, end - begin, check_device);
    VARVE_CO_RETURN_IF_ERROR(bytes.status());
    halves.push_back(*std::move(bytes));
  }
  co_return concatenate_buffers(halves);
}

}  // namespace varve
