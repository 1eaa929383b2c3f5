#include "store/engine/local_store.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "store/engine/local_store_components.h"

namespace varve::store {

namespace {

bool is_io_size(uint64_t size) { return size > 0 && size % io_alignment == 0; }

Status validate_options(const LocalStoreOptions& options, const IndexOptions& index_options) {
  const std::pair<bool, std::string_view> conditions[] = {
      {!options.directories.empty(), "directories is not empty"},
      {options.min_pack_size > 0 && options.min_pack_size <= options.max_pack_size &&
           options.max_pack_size <= gibibyte,
       "0 < min_pack_size <= max_pack_size <= 1 GiB"},
      {options.max_commit_size > 0 && options.max_commit_size <= max_extent_size / 2,
       "0 < max_commit_size <= 32 MiB"},
      {is_io_size(options.max_io_size) && is_io_size(options.max_write_size) &&
           is_io_size(options.scheduler.step_size),
       "max_io_size, max_write_size and step_size are positive multiples of 4096"},
      {std::has_single_bit(options.index_shard_count) &&
           options.index_shard_count <= partition_count,
       "index_shard_count is a power of two up to 4096"},
      {std::has_single_bit(index_options.segment_page_count) &&
           index_options.segment_page_count <= 4096,
       "segment_page_count is a power of two up to 4096"},
      {options.max_queued_bytes > 0 && options.max_open_pack_count > 0 &&
           options.memtable_entry_count > 0 && options.index_scan_page_count > 0,
       "max_queued_bytes, max_open_pack_count, memtable_entry_count and index_scan_page_count are "
       "positive"}};
  for (const auto& [is_met, condition] : conditions) {
    if (!is_met)
      return make_error(StatusCode::kInvalidArgument, "the store requires: {}", condition);
  }
  return {};
}

}  // namespace

Task<> LocalStore::Components::run_space_polls() {
  while (files.get_device_status().ok()) {
    // A full store refuses writes, which costs its clients more than a fast compaction does.
    device.set_compaction_urgency(space.get_usage().is_nearly_full);
    co_await sleep_for(options.space_poll_interval);
    const Status status = co_await space.refresh();
    if (!status.ok()) spdlog::warn("cannot read the store's free space: error={}", status);
    co_await files.detect_lost_directories(status);
  }
}

Task<> LocalStore::Components::run_cleanups() {
  while (files.get_device_status().ok()) {
    if (!is_cleanup_requested) co_await has_cleanup_request.wait_for(options.cleanup_delay);
    is_cleanup_requested = false;
    dropped_bytes = 0;
    if (!std::exchange(is_cleanup_due, false)) continue;
    const Status status = (co_await compactor.compact(CompactionGoal::economical)).status();
    if (status.ok()) continue;
    spdlog::warn("store compaction failed: error={}", status);
    is_cleanup_due = true;
  }
}

Task<> LocalStore::Components::run_index_rebuilds() {
  while (files.get_device_status().ok()) {
    while (!index_state.is_damaged) co_await index_state.has_changed.wait();
    spdlog::warn("rebuilding a damaged store index: directory={}", options.directories.front());
    // Puts wait in their index search, so after these two steps nothing is appended.
    const Semaphore::Permit pause = co_await compactor.pause();
    Status status = ignore_full_device(co_await writer.rotate_pack());
    if (status.ok()) status = co_await recovery.rebuild_index();
    index_state.is_damaged = !files.check_write(status).ok();
    index_state.has_changed.notify_all();
  }
}

Task<Result<std::unique_ptr<LocalStore>>> LocalStore::open(Runtime& runtime,
                                                           LocalStoreOptions options,
                                                           IndexOptions index_options) {
  VARVE_CO_RETURN_IF_ERROR(validate_options(options, index_options));
  auto components =
      std::make_unique<Components>(std::move(options), std::move(index_options), runtime);
  VARVE_CO_ASSIGN_OR_RETURN(const PackId next_pack_id, co_await components->recovery.recover());
  components->writer.start(next_pack_id);
  VARVE_CO_RETURN_IF_ERROR(co_await components->space.refresh());
  co_await components->put_marks.load();
  // The packs that the marks name may be lost, and a new one with such an id would count as old.
  components->writer.skip_to_pack(components->put_marks.get_first_unnamed_pack());
  components->tasks.spawn(components->run_space_polls());
  components->tasks.spawn(components->run_cleanups());
  components->tasks.spawn(components->run_index_rebuilds());
  co_return std::unique_ptr<LocalStore>(new LocalStore(std::move(components)));
}

LocalStore::LocalStore(std::unique_ptr<Components> components)
    : components_(std::move(components)) {}

LocalStore::~LocalStore() = default;

DeviceScheduler& LocalStore::get_device_scheduler() { return components_->device; }

bool LocalStore::is_busy() const { return components_->device.is_contended(Priority::repair); }

LossReport LocalStore::take_loss_report() {
  // The cleanup saves the deletion marks, so that a restart does not revive the damaged copies.
  components_->is_cleanup_due |= components_->table.has_losses();
  return components_->table.take_loss_report();
}

uint64_t LocalStore::get_loss_count() const { return components_->table.get_loss_count(); }

void LocalStore::confirm_losses(uint64_t loss_count) {
  components_->is_cleanup_due |= components_->table.confirm_losses(loss_count);
}

bool LocalStore::has_replaced_directory() const {
  return components_->files.has_replaced_directory();
}

Task<Status> LocalStore::clear_replacement_flag() {
  return components_->files.clear_replacement_flag();
}

StoreId LocalStore::get_store_id() const { return components_->files.get_store_id(); }

void LocalStore::skip_to_pack(PackId pack_id) { components_->writer.skip_to_pack(pack_id); }

void LocalStore::set_pack_id_limit(PackId limit) { components_->writer.set_pack_id_limit(limit); }

PackId LocalStore::get_next_pack_id() const { return components_->writer.get_next_pack_id(); }

WriteMark LocalStore::get_write_mark() const { return components_->writer.get_write_mark(); }

bool LocalStore::has_reached_write_mark(WriteMark write_mark) const {
  const auto pack_id = static_cast<PackId>(get_value(write_mark) >> 32);
  // The pack list tells whether a pack without a file has been lost or compacted.
  const PackState* pack = components_->table.find_pack(pack_id);
  return write_mark <= (pack ? to_write_mark({pack_id, pack->object_count}) : get_write_mark());
}

Task<> LocalStore::check_recent_packs(PackId first_pack_id) {
  return components_->recovery.check_recent_packs(first_pack_id,
                                                  components_->writer.get_newest_pack());
}

Task<PackListToken> LocalStore::prepare_pack_list_token(PackListToken published_token) {
  return components_->run_to_completion(components_->pack_list.prepare_token(published_token));
}

bool LocalStore::has_pack_list_token(PackListToken token) const {
  return components_->pack_list.has_token(token);
}

Status LocalStore::get_device_status() const { return components_->files.get_device_status(); }

StoreUsage LocalStore::get_usage() const {
  StoreUsage usage = components_->space.get_usage();
  usage.index_memory_bytes += components_->saved_marks.get_memory_bytes();
  return usage;
}

void LocalStore::enable_collection(GcEpoch start_revision) {
  components_->put_marks.set_start_revision(start_revision);
  observe_epoch(get_epoch());
  components_->saved_marks.start_loading();
}

void LocalStore::observe_epoch(GcEpoch epoch) {
  components_->put_marks.observe_epoch(epoch);
  // A newer epoch clears the marks of puts and probes, so the older cycle would delete the objects
  // of roots that were published during it.
  if (epoch != GcEpoch{} && is_rule_enforced("store.newer_epoch_ends_cycle")) {
    components_->saved_marks.end_cycle(GcEpoch{get_value(epoch) - 1});
  }
}

GcEpoch LocalStore::get_epoch() const { return components_->table.get_epoch(); }

void LocalStore::end_cycle(GcEpoch epoch) {
  components_->saved_marks.end_cycle(epoch);
  components_->put_marks.mark_all(epoch);
}

PutMarkPosition LocalStore::get_put_mark_position() const {
  return components_->put_marks.get_position();
}

void LocalStore::distrust_put_marks(GcEpoch epoch) {
  components_->put_marks.record_rollback(epoch);
}

SavedMarks& LocalStore::get_saved_marks() { return components_->saved_marks; }

Task<Result<SweepResult>> LocalStore::sweep(GcEpoch epoch, PeerFilterFetcher fetch_peer_filters) {
  const Semaphore::Permit lock = co_await components_->sweep_mutex.acquire();
  Result<SweepResult> result =
      co_await components_->sweeper.sweep(epoch, std::move(fetch_peer_filters));
  components_->is_cleanup_due |= result.ok() && result->deleted_count > 0;
  co_return result;
}

Task<> LocalStore::wait_for_sweep() {
  const Semaphore::Permit lock = co_await components_->sweep_mutex.acquire();
}

void LocalStore::request_cleanup() {
  components_->is_cleanup_due = components_->is_cleanup_requested = true;
  components_->has_cleanup_request.notify_all();
}

uint64_t LocalStore::get_reclaimed_bytes() const {
  return components_->compactor.get_reclaimed_bytes();
}

Task<Result<CompactionResult>> LocalStore::compact(CompactionGoal goal) {
  components_->is_cleanup_due = false;
  co_return co_await components_->run_to_completion(components_->compactor.compact(goal));
}

}  // namespace varve::store
