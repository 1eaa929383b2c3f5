#pragma once

#include <functional>

#include "runtime/file_system.h"

// Tells the loss of some bytes from a transient error, and from an outage of their whole device.
namespace varve {

// Returns kUnavailable unless check_file_readable succeeds for some file of a device.
using DeviceCheck = std::function<Task<Status>()>;

// Reads the first block of path several times, and fails if any read does, or if path is empty.
Task<Status> check_file_readable(FileSystem& file_system, std::string path);

// Repeats an operation that has failed. An outage that all replicas share must not discard their
// copies, so a failure is conclusive only if it recurs between checks of the same device that
// succeed. With independent errors of any rate, that happens to under one operation in 10^5.
template <typename T, typename Operation>
Task<Result<T>> confirm_failure(Operation start_operation, DeviceCheck check_device) {
  constexpr int max_round_count = 2;
  VARVE_CO_RETURN_IF_ERROR(co_await check_device());
  for (int round_count = 1;; ++round_count) {
    Result<T> result = co_await start_operation();
    if (result.ok() || absl::IsUnavailable(result.status())) co_return result;
    VARVE_CO_RETURN_IF_ERROR(co_await check_device());
    if (round_count == max_round_count) co_return absl::DataLossError(result.status().message());
  }
}

// Retries a failed read a few times.
Task<Result<Buffer>> read_with_retries(File& file, uint64_t offset, size_t size);

// Repeats a read that has failed. Returns kDataLoss if the bytes are lost, and kUnavailable if the
// whole device is unreadable.
Task<Result<Buffer>> reread_range(File& file, uint64_t offset, size_t size,
                                  DeviceCheck check_device);

}  // namespace varve
