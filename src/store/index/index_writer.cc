#include "store/index/index_writer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/safety_rule.h"
#include "runtime/combinators.h"
#include "store/index/index_merge.h"

namespace varve::store {

namespace {

// Bounds the footers that a restart reads when objects are large.
constexpr size_t max_memtable_pack_count = 128;
// Puts wait while a shard has more runs.
constexpr size_t max_run_count_per_shard = 32;
constexpr size_t max_concurrent_load_count = 8;
// Flushes and merges go on without a manifest whose save takes longer. The previous one stays
// valid, with its runs and a longer replay.
constexpr Duration manifest_timeout = 1s;
// Of both memtables, each of which can exceed memtable_entry_count by a pack.
constexpr uint64_t memtable_bytes_per_entry = 256;
// A purge is due when the runs have this many entries per live object.
constexpr double max_entries_per_object = 1.2;

Task<Result<WrittenRun>> write_run_file(RunWriter::Options options,
                                        std::function<Task<Status>(RunWriter&)> source) {
  RunWriter writer(std::move(options));
  VARVE_CO_RETURN_IF_ERROR(co_await writer.create_file());
  VARVE_CO_RETURN_IF_ERROR(co_await source(writer));
  co_return co_await writer.finish();
}

}  // namespace

IndexWriter::IndexWriter(const LocalStoreOptions& options, StoreFiles& files, PackTable& table,
                         IndexState& state)
    : options_(options), files_(files), table_(table), state_(state) {
  tasks_.spawn(run_flushes());
  for (size_t count = 0; count < state_.helpers.get_concurrency(); ++count)
    tasks_.spawn(run_merges());
}

Task<Status> IndexWriter::load(PackId first_unknown_pack) {
  const Status status = co_await load_runs(first_unknown_pack);
  if (absl::IsDataLoss(status)) spdlog::warn("rebuilding the store index: error={}", status);
  if (absl::IsNotFound(status) || absl::IsDataLoss(status)) co_return co_await reset();
  co_return status;
}

Task<Status> IndexWriter::load_runs(PackId first_unknown_pack) {
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer payload,
                            co_await files_.load_envelope(FileKind::manifest, 0));
  VARVE_CO_ASSIGN_OR_RETURN(const Manifest manifest, decode_manifest(payload));
  if (manifest.shard_count != state_.shards.size()) {
    co_return make_error(StatusCode::kDataLoss, "shard_count={} differs from index_shard_count={}",
                         manifest.shard_count, state_.shards.size());
  }
  // Without its saved state a pack revives deleted objects, which the runs may have left out.
  if (first_unknown_pack < manifest.first_unindexed_pack) {
    co_return make_error(StatusCode::kDataLoss, "pack_id={} has no saved state",
                         first_unknown_pack);
  }
  const Semaphore::Permit lock = co_await merge_slots_.acquire(UINT64_MAX);
  publish_change();
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<RunFile> run_files, co_await list_run_files());
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      manifest.runs.size(), max_concurrent_load_count, [&](size_t index) -> Task<Status> {
        const RunInfo& info = manifest.runs[index];
        const auto file = std::ranges::find(run_files, info.run_id, &RunFile::run_id);
        next_run_id_ = std::max(next_run_id_, get_next(info.run_id));
        Result<std::shared_ptr<IndexRun>> run = absl::NotFoundError("it has no file");
        if (file != run_files.end()) {
          run = co_await IndexRun::load(files_, state_.cache, state_.filter_cache, info,
                                        file->directory_index);
        }
        if (run.ok()) state_.shards[info.shard_index].push_back(*run);
        if (!absl::IsNotFound(run.status()) && !absl::IsDataLoss(run.status()))
          co_return run.status();
        if (lost_shards_.insert(info.shard_index).second) {
          spdlog::warn("rebuilding a shard of the store index: shard_index={} run_id={} error={}",
                       info.shard_index, info.run_id, run.status());
        }
        co_return Status();
      }));
  for (uint32_t index = 0; index < state_.shards.size(); ++index) {
    if (lost_shards_.contains(index)) state_.shards[index].clear();
  }
  if (has_lost_shards()) restoration_end_ = manifest.first_unindexed_pack;
  first_unindexed_pack_ = manifest.first_unindexed_pack;
  publish_change();
  co_return co_await remove_unused_runs(std::move(run_files));
}

Task<> IndexWriter::end_restoration() {
  lost_shards_.clear();
  while (state_.frozen_memtable && flush_status_.ok()) co_await state_.has_changed.wait();
  // The last restored pack may have filled a memtable, whose flush has ended the restoration.
  if (!is_restoring()) co_return;
  active_pack_count_ = max_memtable_pack_count;
  finish_pack(PackId{get_value(restoration_end_) - 1});
}

Task<Status> IndexWriter::reset() {
  const Semaphore::Permit merge_lock = co_await merge_slots_.acquire(UINT64_MAX);
  const Semaphore::Permit flush_lock = co_await flush_mutex_.acquire();
  // A manifest that is being saved names the runs that this removes.
  const Semaphore::Permit manifest_lock = co_await manifest_mutex_.acquire();
  state_.active_memtable = IndexState::create_memtable(options_);
  state_.frozen_memtable.reset();
  for (IndexRuns& runs : state_.shards) runs.clear();
  ++state_.generation;
  first_unindexed_pack_ = restoration_end_ = {};
  lost_shards_.clear();
  active_pack_count_ = 0;
  obsolete_runs_.clear();
  flush_status_ = merge_status_ = Status();
  publish_change();
  VARVE_CO_RETURN_IF_ERROR(co_await files_.remove_file(FileKind::manifest, 0));
  VARVE_CO_RETURN_IF_ERROR(co_await files_.sync_directory());
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<RunFile> run_files, co_await list_run_files());
  co_return co_await remove_unused_runs(std::move(run_files));
}

Task<Result<std::vector<RunFile>>> IndexWriter::list_run_files() {
  std::vector<RunFile> files;
  for (size_t index = 0; index < files_.get_directory_count(); ++index) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto numbers,
                              co_await files_.list_directory(FileKind::run, index));
    for (const uint64_t number : numbers) files.push_back({static_cast<RunId>(number), index});
  }
  co_return files;
}

Task<Status> IndexWriter::remove_run_file(RunFile file) {
  return files_.remove_file(FileKind::run, get_value(file.run_id), file.directory_index);
}

Task<Status> IndexWriter::remove_unused_runs(std::vector<RunFile> files) {
  for (const IndexRuns& runs : state_.shards) {
    for (const auto& run : runs) std::erase(files, run->get_file());
  }
  for (const RunFile& file : files) VARVE_CO_RETURN_IF_ERROR(co_await remove_run_file(file));
  co_return Status();
}

void IndexWriter::insert(const IndexEntry& entry) {
  // No sweep would find a live location that has no entry.
  if (const auto replaced = state_.active_memtable->insert(entry)) {
    table_.supersede(*replaced, entry.location);
  }
  if (state_.observe_insertion && !state_.is_damaged) state_.observe_insertion(entry);
}

void IndexWriter::finish_pack(PackId pack_id) {
  const bool is_due = ++active_pack_count_ >= max_memtable_pack_count ||
                      state_.active_memtable->get_entry_count() >= options_.memtable_entry_count;
  if (!is_due || state_.frozen_memtable) return;
  state_.frozen_memtable =
      std::exchange(state_.active_memtable, IndexState::create_memtable(options_));
  first_active_pack_ = get_next(pack_id);
  active_pack_count_ = 0;
  state_.has_changed.notify_all();
}

Task<Status> IndexWriter::wait_for_capacity() {
  while (files_.get_device_status().ok()) {
    if (state_.frozen_memtable &&
        state_.active_memtable->get_entry_count() >= options_.memtable_entry_count) {
      VARVE_CO_RETURN_IF_ERROR(flush_status_);
    } else if (run_size_.max_shard_run_count > max_run_count_per_shard && is_merge_due()) {
      // A rebuild is about to discard the runs that cannot be merged.
      if (absl::IsDataLoss(merge_status_)) break;
      VARVE_CO_RETURN_IF_ERROR(merge_status_);
    } else {
      break;
    }
    co_await state_.has_changed.wait();
  }
  co_return files_.get_device_status();
}

uint64_t IndexWriter::get_memory_bytes() const {
  return run_size_.memory_bytes + state_.filter_cache.get_bytes() +
         state_.active_memtable->get_memory_bytes() +
         (state_.frozen_memtable ? state_.frozen_memtable->get_memory_bytes() : 0);
}

void IndexWriter::publish_change() {
  run_size_ = {};
  for (const IndexRuns& runs : state_.shards) {
    run_size_.max_shard_run_count = std::max(run_size_.max_shard_run_count, runs.size());
    for (const auto& run : runs) {
      run_size_.file_bytes += run->get_reader()->get_layout().get_file_size();
      run_size_.memory_bytes += run->get_memory_bytes();
      run_size_.entry_count += run->get_reader()->get_entry_count();
    }
  }
  const uint64_t budget_bytes =
      compute_index_budget(state_.index_options, get_capacity_bytes(options_, files_),
                           table_.get_live_count())
          .index_bytes;
  const uint64_t other_bytes = table_.get_memory_bytes() + run_size_.memory_bytes +
                               options_.memtable_entry_count * memtable_bytes_per_entry;
  state_.filter_cache.set_max_bytes(
      std::max(subtract_saturating(budget_bytes, other_bytes), budget_bytes / 8));
  state_.has_changed.notify_all();
}

Task<Result<std::shared_ptr<IndexRun>>> IndexWriter::write_run(uint32_t shard_index,
                                                               uint64_t max_entry_count,
                                                               RunSource source) {
  if (max_entry_count == 0) co_return nullptr;
  VARVE_CO_RETURN_IF_ERROR(files_.get_device_status());
  const RunFile file{std::exchange(next_run_id_, get_next(next_run_id_)),
                     files_.select_run_directory(shard_index)};
  const uint64_t number = get_value(file.run_id);
  const RunWriter::Options options{
      .info = {.run_id = file.run_id,
               .shard_index = static_cast<uint16_t>(shard_index),
               .has_keyed_checksums =
                   RunLayout::encode_format(state_.index_options.segment_page_count),
               .filter_key_count = max_entry_count},
      .index_key = files_.get_index_key(),
      .path = files_.get_path(FileKind::run, number, file.directory_index),
      .max_io_size = options_.max_io_size,
      .max_kept_filter_bytes =
          state_.filter_cache.get_free_bytes() / (2 * state_.helpers.get_concurrency())};
  Result<WrittenRun> written = co_await state_.helpers.run_job(
      [options, source = std::move(source)] { return write_run_file(options, source); });
  // kDataLoss is the failure of an input, not of a write.
  const Status status =
      absl::IsDataLoss(written.status()) ? written.status() : files_.check_write(written.status());
  if (!status.ok() || written->info.page_count == 0) {
    VARVE_CO_RETURN_IF_ERROR(co_await remove_run_file(file));
    VARVE_CO_RETURN_IF_ERROR(status);
    co_return nullptr;
  }
  auto opened_file = co_await files_.open_file(FileKind::run, number, file.directory_index);
  VARVE_CO_RETURN_IF_ERROR(files_.check_write(opened_file.status()));
  auto run = std::make_shared<IndexRun>(
      state_.cache, state_.filter_cache,
      std::make_shared<const RunReader>(written->info, options.index_key, *std::move(opened_file),
                                        std::move(written->summary)),
      file.directory_index);
  run->cache_filters(std::move(written->filters));
  unsynced_runs_.push_back(file);
  co_return run;
}

Task<Status> IndexWriter::request_manifest() {
  if (is_restoring() && is_rule_enforced("store.manifest_follows_restoration")) {
    // No manifest names the runs that were written since the start.
    for (const RunFile& file : std::vector(obsolete_runs_)) {
      if (std::erase(unsynced_runs_, file) == 0) continue;
      std::erase(obsolete_runs_, file);
      VARVE_CO_RETURN_IF_ERROR(co_await remove_run_file(file));
    }
    co_return Status();
  }
  const bool is_queued = queued_manifest_save_.has_value();
  const Future<Status> outcome =
      is_queued ? *queued_manifest_save_ : queued_manifest_save_.emplace();
  if (!is_queued) tasks_.spawn(run_manifest_save(outcome));
  if (Scheduler::get_current().get_monotonic_time() >= manifest_deadline_) co_return Status();
  const Status status = co_await run_with_timeout(manifest_timeout, outcome.wait_for_value());
  co_return absl::IsDeadlineExceeded(status) ? Status() : status;
}

Task<> IndexWriter::run_manifest_save(Future<Status> outcome) {
  const Semaphore::Permit lock = co_await manifest_mutex_.acquire();
  queued_manifest_save_.reset();
  manifest_deadline_ = Scheduler::get_current().get_monotonic_time() + manifest_timeout;
  outcome.set_value(co_await save_manifest());
  manifest_deadline_ = MonotonicTime::max();
}

Task<Status> IndexWriter::save_manifest() {
  Manifest manifest{.shard_count = options_.index_shard_count,
                    .first_unindexed_pack = first_unindexed_pack_};
  for (const IndexRuns& runs : state_.shards) {
    for (const auto& run : runs) manifest.runs.push_back(run->get_info());
  }
  const std::vector<RunFile> replaced_runs = obsolete_runs_, new_runs = unsynced_runs_;
  VARVE_CO_RETURN_IF_ERROR(co_await table_.save());
  for (size_t index = 0; index < files_.get_directory_count(); ++index) {
    if (std::ranges::count(new_runs, index, &RunFile::directory_index) == 0) continue;
    VARVE_CO_RETURN_IF_ERROR(co_await files_.sync_directory(index));
  }
  for (const RunFile& file : new_runs) std::erase(unsynced_runs_, file);
  VARVE_CO_RETURN_IF_ERROR(
      co_await files_.save_envelope(FileKind::manifest, 0, encode_manifest(manifest)));
  for (const RunFile& file : replaced_runs) {
    VARVE_CO_RETURN_IF_ERROR(co_await remove_run_file(file));
    std::erase(obsolete_runs_, file);
  }
  co_return Status();
}

Task<> IndexWriter::pause_after_error() {
  state_.has_changed.notify_all();
  co_await has_freed_space_.wait_for(options_.space_poll_interval);
}

void IndexWriter::resume_after_freeing_space() {
  flush_status_ = ignore_full_device(flush_status_);
  merge_status_ = ignore_full_device(merge_status_);
  has_freed_space_.notify_all();
}

Task<> IndexWriter::run_flushes() {
  while (files_.get_device_status().ok()) {
    while (!state_.frozen_memtable) co_await state_.has_changed.wait();
    flush_status_ = co_await flush_memtable();
    if (!flush_status_.ok()) co_await pause_after_error();
  }
  state_.has_changed.notify_all();
}

Task<Status> IndexWriter::flush_memtable() {
  const Semaphore::Permit lock = co_await flush_mutex_.acquire();
  if (!state_.frozen_memtable) co_return Status();
  IndexRuns new_runs;
  const auto flush_shard = [&](size_t shard_index) -> Task<Status> {
    const KeyRange range = state_.get_shard_range(shard_index);
    uint64_t entry_count = 0;
    for (auto index = range.get_first_partition(); index <= range.get_last_partition(); ++index) {
      entry_count += state_.frozen_memtable->get_entry_count(index);
    }
    RunSource source = [memtable = state_.frozen_memtable, range,
                        table = table_.shared_from_this()](RunWriter& writer) {
      return copy_memtable(*memtable, range, *table, writer);
    };
    VARVE_CO_ASSIGN_OR_RETURN(auto run,
                              co_await write_run(shard_index, entry_count, std::move(source)));
    if (run != nullptr) new_runs.push_back(std::move(run));
    co_return Status();
  };
  const Status status = co_await for_each_concurrently(
      state_.shards.size(), state_.helpers.get_concurrency(), flush_shard);
  if (!status.ok()) {
    for (const auto& new_run : new_runs) {
      VARVE_CO_RETURN_IF_ERROR(co_await remove_run_file(new_run->get_file()));
      std::erase(unsynced_runs_, new_run->get_file());
    }
    co_return status;
  }
  for (auto& run : new_runs) state_.shards[run->get_info().shard_index].push_back(std::move(run));
  state_.frozen_memtable.reset();
  ++state_.generation;
  first_unindexed_pack_ = first_active_pack_;
  if (first_unindexed_pack_ >= restoration_end_) restoration_end_ = {};
  publish_change();
  // The previous manifest stays valid, with a longer replay.
  co_return ignore_full_device(co_await request_manifest());
}

bool IndexWriter::is_merge_due() const {
  return std::ranges::any_of(
      state_.shards, [](const IndexRuns& runs) { return !select_merge_inputs(runs).empty(); });
}

bool IndexWriter::can_start_merge(uint32_t shard_index) const {
  if (merging_shards_.empty()) return true;
  const uint64_t capacity_bytes = get_capacity_bytes(options_, files_);
  const uint64_t available_bytes =
      std::min(files_.get_total_space().available_bytes,
               subtract_saturating(capacity_bytes, table_.get_file_bytes() + run_size_.file_bytes));
  return !merging_shards_.contains(shard_index) &&
         available_bytes > run_size_.file_bytes + capacity_bytes / 20;
}

IndexRuns IndexWriter::select_next_merge() const {
  IndexRuns inputs;
  size_t max_run_count = 0;
  for (uint32_t shard_index = 0; shard_index < state_.shards.size(); ++shard_index) {
    const IndexRuns& runs = state_.shards[shard_index];
    if (runs.size() <= max_run_count || !can_start_merge(shard_index)) continue;
    IndexRuns candidates = select_merge_inputs(runs);
    if (candidates.empty()) continue;
    inputs = std::move(candidates);
    max_run_count = runs.size();
  }
  return inputs;
}

Task<> IndexWriter::run_merges() {
  while (files_.get_device_status().ok()) {
    while (select_next_merge().empty()) co_await state_.has_changed.wait();
    Semaphore::Permit slot = co_await merge_slots_.acquire();
    IndexRuns inputs = select_next_merge();
    if (inputs.empty()) continue;
    merge_status_ = co_await replace_runs(std::move(inputs));
    slot = {};
    if (!merge_status_.ok()) co_await pause_after_error();
  }
  state_.has_changed.notify_all();
}

Task<Status> IndexWriter::replace_runs(IndexRuns inputs) {
  const uint32_t shard_index = inputs.front()->get_info().shard_index;
  merging_shards_.insert(shard_index);
  const absl::Cleanup end_merge = [&] {
    merging_shards_.erase(shard_index);
    state_.has_changed.notify_all();
  };
  uint64_t entry_count = 0;
  for (const auto& run : inputs) entry_count += run->get_reader()->get_entry_count();
  RunSource source = [readers = list_readers(inputs), table = table_.shared_from_this()](
                         RunWriter& writer) { return merge_runs(readers, *table, writer); };
  auto output = co_await write_run(shard_index, entry_count, std::move(source));
  state_.check_read(output.status());
  VARVE_CO_RETURN_IF_ERROR(output.status());
  IndexRuns& runs = state_.shards[shard_index];
  for (const auto& input : std::exchange(inputs, {})) {
    std::erase(runs, input);
    obsolete_runs_.push_back(input->get_file());
  }
  if (*output != nullptr) runs.push_back(*std::move(output));
  publish_change();
  co_return co_await request_manifest();
}

Task<Status> IndexWriter::purge_shard(uint32_t shard_index) {
  const Semaphore::Permit slot = co_await merge_slots_.acquire();
  while (!can_start_merge(shard_index)) co_await state_.has_changed.wait();
  if (state_.shards[shard_index].empty()) co_return Status();
  co_return co_await replace_runs(state_.shards[shard_index]);
}

Task<Status> IndexWriter::purge_dead_entries() {
  if (run_size_.entry_count <= max_entries_per_object * table_.get_live_count()) co_return Status();
  const Status status =
      co_await for_each_concurrently(state_.shards.size(), state_.helpers.get_concurrency(),
                                     std::bind_front(&IndexWriter::purge_shard, this));
  // The rebuild that damage causes leaves out the dead entries too.
  if (!status.ok()) co_return absl::IsDataLoss(status) ? Status() : status;
  // The replaced runs are removed when the last requested save has ended.
  const Semaphore::Permit lock = co_await manifest_mutex_.acquire();
  co_return Status();
}

}  // namespace varve::store
