#include "disk/fold/layer_merger.h"

#include <spdlog/spdlog.h>

namespace varve::disk {

void LayerMerger::start_merge_if_due(const std::shared_ptr<OwnedDisk>& disk) {
  if (disk->is_merge_started || !disk->plan_merge()) return;
  disk->is_merge_started = true;
  merges_.spawn(run_merge(disk));
}

Task<> LayerMerger::run_merge(std::shared_ptr<OwnedDisk> disk) {
  const Semaphore::Permit slot = co_await merge_slots_.acquire();
  const Status status = co_await merge_disk(*disk);
  if (!status.ok())
    spdlog::info("merge failed disk={} error={}", disk->record.value.name(), status);
  disk->is_merge_started = disk->finished_merge.has_value();
}

Task<Status> LayerMerger::merge_disk(OwnedDisk& disk) {
  if (disk.is_closed()) co_return Status();
  std::optional<history::MergePlan> plan = disk.plan_merge();
  if (!plan) co_return Status();
  store::ObjectWriter writer(context_.store, gc_epoch_);
  VARVE_CO_ASSIGN_OR_RETURN(
      history::MergeResult result,
      co_await history::merge_layers(context_.history, std::move(*plan), writer));
  VARVE_CO_RETURN_IF_ERROR(co_await writer.flush());
  disk.finished_merge.emplace(FinishedMerge{std::move(result), std::move(writer)});
  co_return Status();
}

}  // namespace varve::disk
