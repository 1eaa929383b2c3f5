#include "disk/fold/layer_merger.h"

#include <spdlog/spdlog.h>

#include "history/stored_merge.h"

namespace varve::disk {

namespace {

constexpr size_t max_batched_merge_bytes = 256 * kibibyte;
constexpr Duration max_batch_delay = 200ms;

}  // namespace

void LayerMerger::start_merge_if_due(const std::shared_ptr<OwnedDisk>& disk) {
  if (!disk->merge.is_idle() || !disk->plan_merge()) return;
  disk->merge.start();
  merges_.spawn(run_merge(disk));
}

Task<> LayerMerger::run_merge(std::shared_ptr<OwnedDisk> disk) {
  const Status status = co_await merge_disk(*disk);
  if (!status.ok())
    spdlog::info("merge failed disk={} error={}", disk->record.value.name(), status);
  disk->merge.abandon();
  merge_progress_.notify_all();
}

Task<bool> LayerMerger::wait_for_idle_disks(MonotonicTime deadline) {
  while (true) {
    bool is_any_running = false;
    bool is_any_finished = false;
    for (const auto& [disk_id, disk] : stream_.disks) {
      if (disk->merge.is_idle() || !disk->unfolded.empty()) continue;
      (disk->merge.is_running() ? is_any_running : is_any_finished) = true;
    }
    if (!is_any_running) co_return is_any_finished;
    if (!co_await merge_progress_.wait_until(deadline)) co_return is_any_finished;
  }
}

Task<Status> LayerMerger::flush_merge(store::ObjectWriter& writer) {
  if (writer.get_queued_bytes() == 0 || writer.get_queued_bytes() > max_batched_merge_bytes)
    co_return co_await writer.flush();
  next_batch_.writers.push_back(&writer);
  const Future<Status> result = next_batch_.result;
  merge_progress_.notify_all();
  if (next_batch_.writers.size() == 1) {
    const MonotonicTime deadline = stream_.context.get_deadline(max_batch_delay);
    // A merge of cached pages never suspends, so the next one may not have started yet.
    co_await stream_.context.runtime.wait_for_end_of_iteration();
    while (merge_slots_.get_used_count() > 0 && co_await merge_progress_.wait_until(deadline)) {
    }
    FlushBatch batch = std::exchange(next_batch_, {});
    result.set_value(co_await store::ObjectWriter::flush_together(std::move(batch.writers)));
  }
  co_return co_await result.wait_for_value();
}

Task<Status> LayerMerger::merge_disk(OwnedDisk& disk) {
  Semaphore::Permit slot = co_await merge_slots_.acquire();
  if (disk.is_closed()) co_return Status();
  std::optional<history::MergePlan> plan = disk.plan_merge();
  if (!plan) co_return Status();
  std::shared_ptr<store::ObjectWriter> writer = stream_.create_object_writer(gc_epoch_);
  Result<history::MergeResult> result =
      co_await merge_layers(stream_.context.history, *plan, *writer);
  if (result.ok()) {
    if (writer->get_queued_bytes() <= max_batched_merge_bytes) slot = {};
    if (const Status status = co_await flush_merge(*writer); !status.ok()) result = status;
  }
  slot = {};
  if (absl::IsResourceExhausted(result.status()) && can_free_blocks(*plan)) {
    slot = co_await merge_slots_.acquire();
    writer = stream_.create_object_writer(gc_epoch_);
    writer->use_merge_reserve();
    result = co_await store_merge(stream_.context.history, std::move(*plan), *writer);
  }
  VARVE_CO_RETURN_IF_ERROR(result);
  disk.merge.finish({*std::move(result), std::move(writer)});
  co_return Status();
}

}  // namespace varve::disk
