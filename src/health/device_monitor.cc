#include "health/device_monitor.h"

#include <spdlog/spdlog.h>

#include "runtime/combinators.h"
#include "runtime/read_failure.h"

namespace varve::health {
namespace {

constexpr Duration probe_interval = 1s;
constexpr Duration min_logged_latency = 500ms;
constexpr size_t probe_size = Buffer::direct_io_alignment;

void record_error(DeviceReport& report, const Status& status) {
  if (report.error().empty()) spdlog::error("event=device_probe_failed error=\"{}\"", status);
  report.set_error(std::string(status.message()));
}

// If neither file opens, the error is that of probe_file_name, unless the device is full.
Task<Result<std::unique_ptr<File>>> open_probe_file(FileSystem& file_system,
                                                    std::string directory) {
  auto file = co_await file_system.open_file(directory + "/" + probe_file_name, OpenMode::create);
  if (file.ok() || absl::IsResourceExhausted(file.status())) co_return file;
  auto fallback_file =
      co_await file_system.open_file(directory + "/" + fallback_probe_file_name, OpenMode::create);
  if (absl::IsResourceExhausted(fallback_file.status())) co_return fallback_file;
  if (!fallback_file.ok()) co_return file;
  spdlog::warn("event=probe_file_unusable error=\"{}\"", file.status());
  co_return fallback_file;
}

}  // namespace

DeviceMonitor::DeviceMonitor(Runtime& runtime, const std::vector<Device>& devices)
    : runtime_(runtime) {
  for (const Device& device : devices) {
    DeviceReport& report = reports_.emplace_back();
    report.set_directory(device.directory);
    report.set_has_log(device.has_log);
    report.set_has_store(device.has_store);
    tasks_.spawn(probe_periodically(report));
  }
}

Task<> DeviceMonitor::probe_periodically(DeviceReport& report) {
  std::unique_ptr<File> file;
  std::array<Duration, 3> latencies{};
  for (size_t probe_count = 0;; ++probe_count) {
    co_await sleep_for(probe_interval);
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    std::optional<Status> status;
    Condition is_done;
    TaskGroup probe;
    probe.spawn(store_result(run_probe(report, file), status, is_done));
    while (!status && !co_await is_done.wait_for(probe_interval)) {
      report.set_pending_ns(report.pending_ns() + probe_interval.count());
    }
    report.set_pending_ns(0);
    const Duration latency = runtime_.get_monotonic_time() - start_time;
    if (latency >= min_logged_latency) {
      spdlog::warn("event=device_stalled directory={} duration_ms={}", report.directory(),
                   latency / 1ms);
    }
    latencies[probe_count % latencies.size()] = latency;
    report.set_latency_ns(std::ranges::min(latencies).count());
    // The roles report a full device.
    if (status->ok() || absl::IsResourceExhausted(*status)) {
      report.clear_error();
      continue;
    }
    record_error(report, *status);
    file.reset();
  }
}

Task<Status> DeviceMonitor::run_probe(DeviceReport& report, std::unique_ptr<File>& file) {
  if (file == nullptr) {
    VARVE_CO_ASSIGN_OR_RETURN(
        file, co_await open_probe_file(runtime_.get_file_system(), report.directory()));
  }
  const Buffer block = Buffer::allocate_aligned(probe_size);
  std::ranges::fill(block, std::byte{0});
  for (;; co_await sleep_for(probe_interval)) {
    // Unlike write, this runs on a thread of the blocking pool, which a frozen file system may
    // stop.
    const Status status = co_await file->write_and_sync(0, block);
    if (!status.ok() && !absl::IsResourceExhausted(status)) co_return status;
    const Result<Buffer> bytes = co_await read_with_retries(*file, 0, probe_size);
    if (bytes.ok()) co_return status;
    // No role gives up a device that only fails reads. The probe stays pending, as in a stall, so
    // that the node counts as lost after lost_after.
    record_error(report, bytes.status());
  }
}

}  // namespace varve::health
