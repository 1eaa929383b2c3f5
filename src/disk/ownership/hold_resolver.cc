#include "disk/ownership/hold_resolver.h"

#include <spdlog/spdlog.h>

namespace varve::disk {
namespace {

constexpr Duration retry_delay = 200ms;

}  // namespace

Task<Result<DiskRecord>> HoldResolver::resolve_hold(DiskRecord record) {
  if (!record.has_hold()) co_return record;
  const auto [entry, is_new] = decisions_.try_emplace(record.hold().operation_id());
  const Future<Status> decision = entry->second;
  if (is_new) tasks_.spawn(run_decision_wait(entry->first, decision));
  VARVE_CO_RETURN_IF_ERROR(co_await decision.wait_for_value());
  co_return co_await disk::resolve_hold(context_.meta, std::move(record));
}

Task<> HoldResolver::run_decision_wait(std::string operation_id, Future<Status> result) {
  const Status status = (co_await wait_for_decision(context_.meta, operation_id)).status();
  decisions_.erase(operation_id);
  result.set_value(status);
}

void HoldResolver::watch_disk(LocalDisk local) { tasks_.spawn(run_watch(std::move(local))); }

Task<> HoldResolver::run_watch(LocalDisk local) {
  for (bool has_warned = false; !local.disk->is_closed(); co_await sleep_for(retry_delay)) {
    const Status status = co_await try_end_hold(local);
    if (status.ok()) co_return;
    if (!std::exchange(has_warned, true)) {
      spdlog::warn("cannot end the hold of disk={} error={}", local.disk->record.value.name(),
                   status);
    }
  }
}

Task<Status> HoldResolver::try_end_hold(const LocalDisk& local) {
  OwnedDisk& disk = *local.disk;
  // Without the mutex, so that an idle disk can be released meanwhile, together with its hold.
  VARVE_CO_RETURN_IF_ERROR(co_await resolve_hold(disk.record.value));
  const Semaphore::Permit lock = co_await disk.operation_mutex.acquire();
  // No later fold selects a held disk.
  while (disk.is_head_changing()) co_await disk.changed.wait();
  if (disk.is_closed()) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(DiskRecord record, co_await resolve_hold(disk.record.value));
  std::optional<history::HistoryUpdate> update;
  if (DiskEpoch{record.epoch()} != disk.get_epoch()) {
    VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash, parse_hash(record.head()));
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto history,
        co_await history::DiskHistory::open(context_.history, head_hash, context_.options.history));
    update = {head_hash, history->get_head(), history->get_block_map().get_stack()};
    disk.floor_leads = record.floor_leads();
  }
  VARVE_CO_RETURN_IF_ERROR(co_await local.stream->update_record(disk, std::move(record)));
  // Nothing runs between the change of disk.record and this.
  if (update) {
    disk.attachments.apply_record(disk.record.value);
    disk.apply_update(*std::move(update));
  }
  disk.changed.notify_all();
  co_return Status();
}

}  // namespace varve::disk
