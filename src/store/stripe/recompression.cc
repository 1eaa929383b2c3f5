#include "store/stripe/recompression.h"

#include <ctime>

#include "base/compression.h"
#include "base/metrics.h"
#include "base/slices.h"
#include "runtime/cross_thread.h"
#include "store/object_encoding.h"

namespace varve::store {

namespace {

// A job takes about 1.5 ms, for which a large write may have to wait.
constexpr size_t blocks_per_job = 64;

// Only a metric depends on it, so it needs no counterpart in the simulator.
double get_thread_cpu_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

std::vector<EncodedObject> recompress_part(std::vector<EncodedObject> blocks) {
  static prometheus::Counter& cpu_seconds = get_counter(
      "varve_store_recompression_cpu_seconds_total", "CPU time that collection spent on zstd.");
  static prometheus::Counter& saved_bytes = get_counter(
      "varve_store_recompression_saved_bytes_total", "Bytes by which zstd has shrunk blocks.");
  const double start_seconds = get_thread_cpu_seconds();
  std::string scratch;
  for (EncodedObject& block : blocks) {
    const ByteSpan encoding = try_recompress_block(block.bytes, scratch);
    if (encoding.empty()) continue;
    saved_bytes.Increment(static_cast<double>(block.bytes.size() - encoding.size()));
    block.bytes = Buffer::copy_from(encoding);
    block.checksum = compute_object_checksum(block);
  }
  cpu_seconds.Increment(get_thread_cpu_seconds() - start_seconds);
  return blocks;
}

}  // namespace

Task<> Recompressor::recompress_blocks(std::span<EncodedObject> blocks) {
  const Semaphore::Permit slot = co_await job_slots_.acquire();
  for (const std::span<EncodedObject> part : split_into_slices(blocks, blocks_per_job)) {
    auto job = [copies = std::vector(part.begin(), part.end())]() mutable {
      return recompress_part(std::move(copies));
    };
    std::vector<EncodedObject> results = co_await run_in_worker(std::move(job));
    std::ranges::move(results, part.begin());
  }
}

}  // namespace varve::store
