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
  return confirm_failure<Buffer>(
      [&file, offset, size] { return read_with_retries(file, offset, size); },
      std::move(check_device));
}

}  // namespace varve
