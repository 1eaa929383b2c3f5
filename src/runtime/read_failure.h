#pragma once

#include <functional>

#include "runtime/file_system.h"

// Tells the loss of some bytes from a transient error, and from an outage of their whole device.
namespace varve {

// Returns kUnavailable unless the device of some file can be read.
using DeviceCheck = std::function<Task<Status>()>;

// Repeats an operation that has failed. An outage that all replicas share must not discard their
// copies, so a failure is conclusive only between two reads of the same device that succeed.
template <typename T, typename Operation>
Task<Result<T>> confirm_failure(Operation start_operation, DeviceCheck check_device) {
  VARVE_CO_RETURN_IF_ERROR(co_await check_device());
  Result<T> result = co_await start_operation();
  if (result.ok()) co_return result;
  VARVE_CO_RETURN_IF_ERROR(co_await check_device());
  co_return absl::DataLossError(result.status().message());
}

// Retries a failed read a few times.
Task<Result<Buffer>> read_with_retries(File& file, uint64_t offset, size_t size);

// Repeats a read that has failed. Returns kDataLoss if the bytes are lost, and kUnavailable if the
// whole device is unreadable.
Task<Result<Buffer>> reread_range(File& file, uint64_t offset, size_t size,
                                  DeviceCheck check_device);

}  // namespace varve
