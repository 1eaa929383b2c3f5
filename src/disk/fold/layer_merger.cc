#include "disk/fold/layer_merger.h"

#include <spdlog/spdlog.h>

#include "history/stored_merge.h"

namespace varve::disk {

void LayerMerger::start_merge_if_due(const std::shared_ptr<OwnedDisk>& disk) {
  if (!disk->merge.is_idle() || !disk->plan_merge()) return;
  disk->merge.start();
  merges_.spawn(run_merge(disk));
}

Task<> LayerMerger::run_merge(std::shared_ptr<OwnedDisk> disk) {
  const Semaphore::Permit slot = co_await merge_slots_.acquire();
  const Status status = co_await merge_disk(*disk);
  if (!status.ok())
    spdlog::info("merge failed disk={} error={}", disk->record.value.name(), status);
  disk->merge.abandon();
  has_merge_ended_.notify_all();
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
    if (!co_await has_merge_ended_.wait_until(deadline)) co_return is_any_finished;
  }
}

Task<Status> LayerMerger::merge_disk(OwnedDisk& disk) {
  if (disk.is_closed()) co_return Status();
  std::optional<history::MergePlan> plan = disk.plan_merge();
  if (!plan) co_return Status();
  std::shared_ptr<store::ObjectWriter> writer = stream_.create_object_writer(gc_epoch_);
  Result<history::MergeResult> result =
      co_await store_merge(stream_.context.history, *plan, *writer);
  if (absl::IsResourceExhausted(result.status()) && can_free_blocks(*plan)) {
    writer = stream_.create_object_writer(gc_epoch_);
    writer->use_merge_reserve();
    result = co_await store_merge(stream_.context.history, std::move(*plan), *writer);
  }
  VARVE_CO_RETURN_IF_ERROR(result);
  disk.merge.finish({*std::move(result), std::move(writer)});
  co_return Status();
}

}  // namespace varve::disk
