#include "runtime/read_failure.h"

namespace varve {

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
