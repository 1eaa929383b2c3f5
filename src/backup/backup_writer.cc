#include "backup/backup_writer.h"

#include <spdlog/spdlog.h>

#include "backup/shards.h"
#include "backup/source_identity.h"
#include "base/parse.h"
#include "base/project_name.h"
#include "base/safety_rule.h"
#include "runtime/combinators.h"
#include "runtime/runtime.h"

namespace varve::backup {
namespace {

// With the default interval, every second round has a manifest.
constexpr Duration max_manifest_interval = 45s;
constexpr int max_round_attempt_count = 8;
// Unless it wrote the last index, a writer waits this fraction of the interval longer for the next.
constexpr int index_delay_divisor = 4;

// The messages have no map fields, so their encoding is deterministic.
template <typename Message>
bool are_equal(const Message& left, const Message& right) {
  return left.SerializeAsString() == right.SerializeAsString();
}

bool has_same_state(const format::Point& point, const std::optional<format::Point>& base) {
  return base && are_equal(point.disk(), base->disk()) && point.sequence() == base->sequence() &&
         point.entry_time_ns() == base->entry_time_ns() &&
         point.compacted_index_number() == base->compacted_index_number();
}

bool are_one_cut(const std::vector<std::optional<format::Point>>& bases) {
  return std::ranges::all_of(bases, [&](const std::optional<format::Point>& base) {
    return base && bases.front() && base->cut_time_ns() == bases.front()->cut_time_ns();
  });
}

bool may_lack_unfolded_writes(const SourceDisk& disk) {
  return disk.may_have_unfolded_writes && is_rule_enforced("backup.point_has_acknowledged_writes");
}

std::shared_ptr<const PackSet> list_sparse_packs(const format::Index& index) {
  auto packs = std::make_shared<PackSet>();
  for (const format::Pack& pack : index.sparse_packs()) packs->insert(PackId::decode(pack));
  return packs;
}

// Returns each group's members, and each other disk by itself.
std::vector<std::vector<SourceDisk>> partition_disks(const SourceCatalog& catalog) {
  std::vector<std::vector<SourceDisk>> units;
  std::map<std::string, std::vector<SourceDisk>> groups;
  for (const SourceDisk& disk : catalog.disks) {
    if (disk.disk.group_name().empty() || !is_rule_enforced("backup.group_is_one_cut")) {
      units.push_back({disk});
    } else {
      groups[disk.disk.group_name()].push_back(disk);
    }
  }
  for (auto& [name, members] : groups) units.push_back(std::move(members));
  return units;
}

}  // namespace

Status BackupWriter::check_may_write() const {
  if (state_.header.is_final() && is_rule_enforced("backup.final_manifest_stops_writer")) {
    return make_error(StatusCode::kFailedPrecondition,
                      "a standby was promoted from this backup as of {}, which has ended it",
                      format_time(make_time(state_.header.time_ns())));
  }
  // All saved disks would count as deleted, and would expire.
  if (const std::string& cluster_id = state_.header.settings().cluster_id();
      state_.header.number() != 0 && cluster_id != source_.get_cluster_id()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "this is the backup of cluster {}, not of {}; configure another prefix, and "
                      "run `varve backup init`",
                      cluster_id, source_.get_cluster_id());
  }
  return source_error_;
}

bool BackupWriter::has_ended() const { return !check_may_write().ok(); }

WallTime BackupWriter::get_saved_time() const {
  return compute_saved_time(/*includes_pending_manifest=*/false);
}

WallTime BackupWriter::compute_saved_time(bool includes_pending_manifest) const {
  if (work_ == nullptr || catalog_time_ == WallTime())
    return make_time(state_.header.saved_time_ns());
  std::map<uint64_t, WallTime> pending_times;
  for (const Upload& upload : work_->uploads) {
    if (!includes_pending_manifest || !upload.is_in_manifest || !upload.fold_status.ok()) continue;
    for (const SourceDisk& disk : upload.disks) pending_times[disk.disk.id()] = upload.catalog_time;
  }
  WallTime time = std::min(catalog_time_, work_->repair_time.value_or(catalog_time_));
  for (const auto& [disk_id, progress] : work_->progress) {
    const auto pending = pending_times.find(disk_id);
    time = std::min(time, pending != pending_times.end() ? pending->second : progress.saved_time);
  }
  return time;
}

Task<Status> BackupWriter::load_state() {
  catalog_time_ = {};
  VARVE_CO_RETURN_IF_ERROR(co_await repository_.update_state(state_));
  VARVE_CO_RETURN_IF_ERROR(check_may_write());
  work_ = std::make_unique<Work>(*this);
  work_->sparse_packs = list_sparse_packs(state_.index);
  co_await check_damage_reports();
  co_return Status();
}

Task<Result<SourceCatalog>> BackupWriter::read_catalog() {
  VARVE_CO_ASSIGN_OR_RETURN(const WallTime cluster_time, co_await source_.read_cluster_time());
  repository_.get_clock().record_cluster_time(cluster_time);
  const WallTime catalog_time = get_time();
  VARVE_CO_ASSIGN_OR_RETURN(SourceCatalog catalog, co_await source_.read_catalog());
  VARVE_CO_ASSIGN_OR_RETURN(const std::optional<std::string> mismatch,
                            co_await find_source_mismatch(source_, catalog, state_, shards_));
  if (mismatch) co_return source_error_ = absl::FailedPreconditionError(*mismatch);
  co_await select_disks(catalog);
  update_progress(catalog, catalog_time);
  co_return catalog;
}

Task<Status> BackupWriter::run_round(bool waits_for_all) {
  // A writer that waited for its next round could lose that commit too, and every later one.
  for (int attempt_count = 1;; ++attempt_count) {
    const Status status = co_await try_run_round(waits_for_all);
    if (work_ == nullptr || !std::exchange(work_->has_lost_commit, false) ||
        attempt_count == max_round_attempt_count)
      co_return status;
  }
}

Task<Status> BackupWriter::try_run_round(bool waits_for_all) {
  Runtime& runtime = Runtime::get_current();
  if (work_ == nullptr) VARVE_CO_RETURN_IF_ERROR(co_await load_state());
  if (work_->pending_manifest) VARVE_CO_RETURN_IF_ERROR(co_await commit_pending_manifest());
  const MonotonicTime deadline =
      runtime.get_monotonic_time() + Duration(state_.header.settings().interval_ns()) / 2;
  VARVE_CO_ASSIGN_OR_RETURN(const SourceCatalog catalog, co_await read_catalog());
  // A disk whose upload has outlasted the last round can then begin its next one in this round.
  Status status = remove_ended_uploads();
  if (std::ranges::any_of(work_->uploads,
                          [](const Upload& upload) { return upload.status.has_value(); }))
    VARVE_CO_RETURN_IF_ERROR(co_await commit_changes(catalog));
  auto waiting_units = begin_uploads(partition_disks(catalog));
  begin_index();
  while (true) {
    VARVE_CO_RETURN_IF_ERROR(
        co_await wait_for_uploads(waits_for_all ? std::nullopt : std::optional(deadline)));
    status.Update(remove_ended_uploads());
    VARVE_CO_RETURN_IF_ERROR(co_await commit_changes(catalog));
    if (waiting_units.empty() || (!waits_for_all && runtime.get_monotonic_time() >= deadline))
      break;
    waiting_units = begin_uploads(std::move(waiting_units));
  }
  if (waits_for_all) co_await work_->maintenance_tasks.wait_until_empty();
  end_finished_repair();
  status.Update(work_->packs.get_upload_status());
  status.Update(std::exchange(work_->maintenance_error, {}));
  if (waits_for_all && work_->repair_time) {
    status.Update(absl::DataLossError(
        "a pack is damaged, and the affected disks are not saved again yet; run another round"));
  }
  if (absl::IsDataLoss(status)) {
    // If another writer has expired the objects, no commit may ever reveal that.
    const uint64_t number = state_.header.number();
    VARVE_CO_RETURN_IF_ERROR(co_await follow_other_writer());
    if (state_.header.number() != number)
      co_return absl::AbortedError("another process has continued the backup");
  }
  co_return status;
}

bool BackupWriter::has_running_tasks() const {
  return !work_->maintenance_tasks.empty() ||
         std::ranges::any_of(work_->uploads, [](const Upload& upload) { return !upload.status; });
}

Task<Status> BackupWriter::wait_for_uploads(std::optional<MonotonicTime> deadline) {
  Runtime& runtime = Runtime::get_current();
  while (has_running_tasks() && (!deadline || runtime.get_monotonic_time() < *deadline)) {
    // While the bucket fails, uploads wait for their packs without an end.
    if (!deadline) VARVE_CO_RETURN_IF_ERROR(work_->packs.get_upload_status());
    co_await has_task_ended_.wait_until(deadline.value_or(runtime.get_monotonic_time() + 1s));
  }
  co_return Status();
}

std::map<uint64_t, std::optional<format::Disk>> BackupWriter::find_successors(
    const SourceCatalog& catalog) const {
  std::map<uint64_t, std::optional<format::Disk>> successors;
  if (!is_rule_enforced("backup.sealed_disk_keeps_its_point")) return successors;
  for (const uint64_t disk_id : catalog.sealed_disk_ids) {
    if (state_.points.contains(disk_id)) successors[disk_id] = std::nullopt;
  }
  for (const SourceDisk& disk : catalog.disks) {
    const auto point = state_.points.find(disk.predecessor_id);
    if (point != state_.points.end() &&
        get_project_name(point->second.disk().name()) == get_project_name(disk.disk.name()))
      successors[disk.predecessor_id] = disk.disk;
  }
  return successors;
}

Task<> BackupWriter::select_disks(SourceCatalog& catalog) {
  const format::Settings& settings = state_.header.settings();
  const auto successors = find_successors(catalog);
  const auto other_shards = select_shard_disks(catalog, settings);
  auto former_states = std::exchange(work_->other_states, {});
  const auto read_shard_state = [&](uint32_t shard_index) -> Task<const BackupState*> {
    if (shard_index == settings.shard_index()) co_return &state_;
    const auto [entry, is_new] = work_->other_states.try_emplace(shard_index);
    if (is_new) {
      entry->second = std::move(former_states[shard_index]);
      // The writer of that shard reports its errors.
      (co_await shards_.at(shard_index)->update_state(entry->second)).IgnoreError();
    }
    co_return &entry->second;
  };
  work_->sealed_disk_ids.clear();
  for (const auto& [disk_id, successor] : successors) {
    if (successor) {
      const BackupState* other =
          co_await read_shard_state(get_shard_index(*successor, get_shard_count(settings)));
      if (other->points.contains(successor->id())) continue;
    }
    work_->sealed_disk_ids.insert(disk_id);
  }
  work_->moving_disk_ids.clear();
  if (!is_rule_enforced("backup.moving_disk_keeps_its_point")) co_return;
  for (const auto& [disk_id, shard_index] : other_shards) {
    if (!state_.points.contains(disk_id)) continue;
    const BackupState& other = *co_await read_shard_state(shard_index);
    // A restore selects the states of all shards by one time.
    const auto point = other.points.find(disk_id);
    if (point == other.points.end() || !is_newer_point(point->second, state_.points.at(disk_id)) ||
        make_time(other.header.time_ns()) > get_time()) {
      work_->moving_disk_ids.insert(disk_id);
    }
  }
}

const format::Point* BackupWriter::find_image_point(const SourceDisk& disk) const {
  const auto image = state_.points.find(disk.image_id);
  const bool is_usable = image != state_.points.end() && work_->progress.contains(disk.image_id) &&
                         !needs_compaction(disk.image_id) && !work_->repair_time;
  return is_usable && !state_.points.contains(disk.disk.id()) ? &image->second : nullptr;
}

bool BackupWriter::needs_compaction(uint64_t disk_id) const {
  const auto point = state_.points.find(disk_id);
  return point != state_.points.end() &&
         point->second.compacted_index_number() != state_.header.index_number() &&
         std::ranges::binary_search(state_.index.sparse_disk_ids(), disk_id);
}

bool BackupWriter::has_changed(const SourceDisk& disk) const {
  const auto point = state_.points.find(disk.disk.id());
  return point == state_.points.end() || !are_equal(point->second.disk(), disk.disk) ||
         disk.state_token.empty() ||
         disk.state_token != work_->progress.at(disk.disk.id()).saved_token;
}

void BackupWriter::update_progress(const SourceCatalog& catalog, WallTime catalog_time) {
  auto former_progress = std::exchange(work_->progress, {});
  for (const SourceDisk& disk : catalog.disks) {
    const uint64_t id = disk.disk.id();
    DiskProgress& progress = work_->progress[id] = std::move(former_progress[id]);
    WallTime saved_time = disk.creation_time;
    if (const auto point = state_.points.find(id); point != state_.points.end()) {
      saved_time = make_time(point->second.entry_time_ns());
      if (!state_.is_moving_disk(id))
        saved_time = std::max(saved_time, make_time(state_.header.saved_time_ns()));
    }
    progress.saved_time = std::max(progress.saved_time, std::min(saved_time, catalog_time));
    if (!has_changed(disk) && !may_lack_unfolded_writes(disk)) progress.saved_time = catalog_time;
  }
  catalog_time_ = catalog_time;
}

std::vector<std::vector<SourceDisk>> BackupWriter::begin_uploads(
    std::vector<std::vector<SourceDisk>> units) {
  std::set<uint64_t> busy_ids;
  for (const Upload& upload : work_->uploads) {
    for (const SourceDisk& disk : upload.disks) busy_ids.insert(disk.disk.id());
  }
  const auto is_busy = [&](const SourceDisk& disk) { return busy_ids.contains(disk.disk.id()); };
  const auto needs_point = [&](const SourceDisk& disk) {
    return has_changed(disk) || may_lack_unfolded_writes(disk) || needs_compaction(disk.disk.id());
  };
  std::erase_if(units, [&](const std::vector<SourceDisk>& disks) {
    return std::ranges::any_of(disks, is_busy) || std::ranges::none_of(disks, needs_point);
  });
  for (const std::vector<SourceDisk>& disks : units) {
    for (const SourceDisk& disk : disks) busy_ids.insert(disk.disk.id());
  }
  const auto waits_for_image = [&](const SourceDisk& disk) {
    const auto image = work_->progress.find(disk.image_id);
    return image != work_->progress.end() && !image->second.has_failed &&
           busy_ids.contains(disk.image_id) && !state_.points.contains(disk.disk.id());
  };
  std::vector<std::vector<SourceDisk>> waiting_units;
  for (std::vector<SourceDisk>& disks : units) {
    if (std::ranges::any_of(disks, waits_for_image)) {
      waiting_units.push_back(std::move(disks));
      continue;
    }
    Upload& upload = work_->uploads.emplace_back();
    upload.disks = std::move(disks);
    upload.catalog_time = catalog_time_;
    upload.task.spawn(run_upload(upload));
  }
  return waiting_units;
}

Task<> BackupWriter::run_upload(Upload& upload) {
  upload.status = co_await upload_cut(upload);
  has_task_ended_.notify_all();
}

Task<Result<bool>> BackupWriter::fold_new_writes(Upload& upload) {
  bool needs_cut = std::ranges::any_of(upload.disks, [&](const SourceDisk& disk) {
    return has_changed(disk) || needs_compaction(disk.disk.id());
  });
  const bool is_retry = work_->progress.at(upload.disks.front().disk.id()).has_failed_fold;
  Semaphore& fold_slots = is_retry ? work_->fold_retry_slots : work_->fold_slots;
  std::vector<std::pair<format::Disk, uint64_t>> last_sequences;
  for (const SourceDisk& disk : upload.disks) {
    if (!may_lack_unfolded_writes(disk)) continue;
    // These reads do not queue behind the folds, so one fold of a stream serves most of its disks.
    const Semaphore::Permit slot = co_await work_->cut_slots.acquire();
    VARVE_CO_ASSIGN_OR_RETURN(const uint64_t sequence,
                              co_await source_.read_last_sequence(disk.disk));
    const auto point = state_.points.find(disk.disk.id());
    if (point == state_.points.end() || point->second.sequence() != sequence || needs_cut)
      last_sequences.emplace_back(disk.disk, sequence);
  }
  for (const auto& [disk, sequence] : last_sequences) {
    const Semaphore::Permit slot = co_await fold_slots.acquire();
    upload.fold_status = co_await source_.fold_writes(disk, sequence);
    if (!upload.fold_status.ok()) break;  // The folded state is still saved.
  }
  co_return needs_cut || !last_sequences.empty();
}

Task<Status> BackupWriter::upload_cut(Upload& upload) {
  std::vector<format::Disk> disks;
  std::vector<PointRequest> requests;
  for (const SourceDisk& disk : upload.disks) {
    disks.push_back(disk.disk);
    PointRequest& request = requests.emplace_back();
    *request.point.mutable_disk() = disk.disk;
    request.point.set_generation(state_.get_next_number());
    request.point.set_cut_time_ns(
        std::max(get_time_ns(upload.catalog_time), state_.header.time_ns() + 1));
    if (const auto base = state_.points.find(disk.disk.id()); base != state_.points.end()) {
      request.base = base->second;
      request.point.set_compacted_index_number(base->second.compacted_index_number());
      request.point.set_first_generation(base->second.first_generation());
      request.point.set_image_id(base->second.image_id());
    } else if (const format::Point* image = find_image_point(disk)) {
      request.image = *image;
      upload.image_generations[disk.image_id] = image->generation();
    }
    if (needs_compaction(disk.disk.id())) {
      request.sparse_packs = work_->sparse_packs;
      request.point.set_compacted_index_number(state_.header.index_number());
    }
    upload.bases.push_back(request.base);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const bool needs_cut, co_await fold_new_writes(upload));
  if (!needs_cut) co_return Status();
  {
    const Semaphore::Permit slot = co_await work_->cut_slots.acquire();
    VARVE_CO_ASSIGN_OR_RETURN(const auto sequences, co_await source_.select_cut(disks));
    for (size_t index = 0; index < disks.size(); ++index)
      requests[index].point.set_sequence(sequences.at(index));
  }
  std::vector<format::Point> points(disks.size());
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(disks.size(), disks.size(), [&](size_t index) -> Task<Status> {
        VARVE_CO_ASSIGN_OR_RETURN(points[index], co_await work_->uploader.upload_point(
                                                     requests[index], upload.used_packs));
        co_return Status();
      }));
  // A member that has left its group and returned lacks the group's cuts in between.
  if (!std::ranges::equal(points, upload.bases, has_same_state) || !are_one_cut(upload.bases))
    upload.points = std::move(points);
  co_return Status();
}

Task<> BackupWriter::check_damage_reports() {
  if (const Status status = co_await damage_reports_.check_new_reports(repository_, state_);
      !status.ok()) {
    work_->maintenance_error =
        make_error(status.code(), "cannot check the reports of damaged packs: {}", status);
  }
  if (has_unindexed_damage() && !work_->repair_time) work_->repair_time = get_saved_time();
}

bool BackupWriter::has_unindexed_damage() const {
  return is_rule_enforced("backup.reported_pack_is_saved_again") &&
         std::ranges::any_of(damage_reports_.get_damaged_packs(), [&](const PackId& pack) {
           return state_.packs.contains(pack) && !work_->sparse_packs->contains(pack);
         });
}

void BackupWriter::end_finished_repair() {
  if (work_->repair_time && !has_unindexed_damage() && !work_->packs_after_scan &&
      std::ranges::none_of(work_->progress,
                           [&](const auto& entry) { return needs_compaction(entry.first); }))
    work_->repair_time.reset();
}

bool BackupWriter::is_index_due() const {
  const Duration interval(state_.header.settings().index_interval_ns());
  WallTime due_time = state_.index.next_time_ns() != 0 ? make_time(state_.index.next_time_ns())
                                                       : state_.index_time + interval;
  // Each index discards the uploads of the other writers, so one writer keeps that task.
  if (has_other_index_writer_) due_time += interval / index_delay_divisor;
  // The last index may have the time of a clock that was ahead.
  const WallTime now = get_time();
  return due_time <= now || due_time > now + 2 * interval || has_unindexed_damage();
}

void BackupWriter::begin_index() {
  if (work_->packs_after_scan || !is_index_due()) return;
  PackSet used_packs;
  for (const Upload& upload : work_->uploads)
    used_packs.insert(upload.used_packs.begin(), upload.used_packs.end());
  work_->packs_after_scan.emplace();
  work_->maintenance_tasks.spawn(
      run_index_preparation(work_->packs.forget_packs(std::move(used_packs))));
}

Task<> BackupWriter::run_index_preparation(PackSet unfinished_packs) {
  Result<IndexDraft> draft =
      co_await prepare_index(repository_, state_, damage_reports_.get_damaged_packs());
  if (draft.ok()) {
    if (!is_rule_enforced("backup.index_lists_unfinished_packs")) unfinished_packs.clear();
    for (const PackId& pack : unfinished_packs)
      *draft->index.add_unfinished_packs() = pack.encode();
    if (!draft->error.ok()) work_->maintenance_error = draft->error;
    if (!draft->damage.ok()) {
      if (!work_->repair_time) work_->repair_time = get_saved_time();
      work_->maintenance_error = make_error(
          StatusCode::kDataLoss, "{}; the affected disks are saved again", draft->damage);
    }
    work_->index_draft = *std::move(draft);
  } else {
    work_->maintenance_error =
        make_error(draft.status().code(), "cannot write an index: {}", draft.status());
    work_->packs_after_scan.reset();
  }
  has_task_ended_.notify_all();
}

Task<> BackupWriter::run_deletion(uint64_t first_number) {
  work_->is_deleting = true;
  if (const Status status = co_await delete_expired_objects(repository_, first_number);
      !status.ok()) {
    work_->maintenance_error =
        make_error(status.code(), "cannot delete expired objects: {}", status);
  }
  work_->is_deleting = false;
  has_task_ended_.notify_all();
}

void BackupWriter::record_progress(const Upload& upload) {
  for (const SourceDisk& disk : upload.disks) {
    const auto entry = work_->progress.find(disk.disk.id());
    if (entry == work_->progress.end()) continue;
    const WallTime saved_time =
        upload.fold_status.ok() ? upload.catalog_time : entry->second.saved_time;
    entry->second = {.saved_token = disk.state_token,
                     .saved_time = saved_time,
                     .has_failed_fold = !upload.fold_status.ok()};
  }
}

bool BackupWriter::has_committed_bases(const Upload& upload) const {
  for (size_t index = 0; index < upload.disks.size(); ++index) {
    const uint64_t disk_id = upload.disks[index].disk.id();
    if (!work_->progress.contains(disk_id) ||
        (upload.bases[index] && !state_.points.contains(disk_id))) {
      return false;
    }
  }
  // The index that lists the affected disks may not know this upload.
  if ((work_->repair_time && !upload.image_generations.empty()) ||
      std::ranges::any_of(damage_reports_.get_damaged_packs(),
                          [&](const PackId& pack) { return upload.used_packs.contains(pack); })) {
    return false;
  }
  return !is_rule_enforced("backup.image_base_is_still_committed") ||
         std::ranges::all_of(upload.image_generations, [&](const auto& image) {
           const auto point = state_.points.find(image.first);
           return point != state_.points.end() && point->second.generation() == image.second;
         });
}

Status BackupWriter::remove_ended_uploads() {
  Status first_error;
  const auto add_error = [&](const Upload& upload, std::string_view prefix, const Status& cause) {
    const format::Disk& disk = upload.disks.front().disk;
    const bool is_group = !disk.group_name().empty();
    const Status error =
        make_error(cause.code(), "cannot save {}{} '{}': {}", prefix, is_group ? "group" : "disk",
                   is_group ? disk.group_name() : disk.name(), cause);
    if (!first_error.ok()) spdlog::error("{}", error);
    first_error.Update(error);
  };
  work_->uploads.remove_if([&](const Upload& upload) {
    if (!upload.status) return false;
    if (!has_committed_bases(upload)) return true;
    if (upload.status->ok()) {
      if (!upload.fold_status.ok()) add_error(upload, "the last writes of ", upload.fold_status);
      if (upload.points.empty()) record_progress(upload);
      return upload.points.empty();
    }
    for (const SourceDisk& member : upload.disks)
      work_->progress.at(member.disk.id()).has_failed = true;
    add_error(upload, "", *upload.status);
    return true;
  });
  return first_error;
}

Task<Status> BackupWriter::commit_changes(const SourceCatalog& catalog) {
  std::vector<Upload*> finished_uploads;
  PackSet packs;
  for (Upload& upload : work_->uploads) {
    if (!upload.status) continue;
    finished_uploads.push_back(&upload);
    packs.insert(upload.used_packs.begin(), upload.used_packs.end());
  }
  VARVE_CO_RETURN_IF_ERROR(co_await work_->packs.flush_packs(packs));

  format::Manifest manifest;
  for (const Upload* upload : finished_uploads)
    manifest.mutable_points()->Add(upload->points.begin(), upload->points.end());
  for (const PackId& pack : packs) *manifest.add_packs() = work_->packs.get_entry(pack);
  for (const auto& [disk_id, point] : state_.points) {
    if (work_->progress.contains(disk_id) || work_->moving_disk_ids.contains(disk_id)) continue;
    // A new disk with the name of a sealed one replaces it too.
    const auto has_same_name = [&](const format::Point& other) {
      return other.disk().name() == point.disk().name();
    };
    if (!work_->sealed_disk_ids.contains(disk_id) ||
        std::ranges::any_of(manifest.points(), has_same_name))
      manifest.add_removed_disk_ids(disk_id);
  }
  if (!are_equal(catalog.project_list, state_.project_list))
    *manifest.mutable_project_list() = catalog.project_list;
  const format::Header& last = state_.header;
  if (manifest.ByteSizeLong() == 0 && !work_->index_draft &&
      catalog.version.id == last.catalog_id() &&
      std::ranges::equal(work_->moving_disk_ids, last.moving_disk_ids()) &&
      abs(catalog_time_ - make_time(last.catalog_time_ns())) < max_manifest_interval) {
    co_return Status();
  }

  VARVE_CO_ASSIGN_OR_RETURN(
      const std::optional<std::string> mismatch,
      co_await record_manifest(source_, catalog, state_, state_.get_next_number()));
  if (mismatch) co_return source_error_ = absl::FailedPreconditionError(*mismatch);
  for (Upload* upload : finished_uploads) upload->is_in_manifest = true;
  co_await check_damage_reports();
  *manifest.mutable_header() = make_header(catalog, manifest);
  if (work_->index_draft) convert_to_index(manifest);
  work_->pending_manifest = repository_.encode_manifest(std::move(manifest));
  co_return co_await commit_pending_manifest();
}

format::Header BackupWriter::make_header(const SourceCatalog& catalog,
                                         const format::Manifest& manifest) const {
  // The owners' readings of cluster time differ from the one that this process has.
  const WallTime now = get_time();
  WallTime time = now;
  for (const format::Point& point : manifest.points()) {
    const WallTime entry_time = make_time(point.entry_time_ns());
    if (entry_time <= now + max_clock_skew) time = std::max(time, entry_time);
  }
  format::Header header = state_.make_next_header(time);
  header.set_catalog_id(catalog.version.id);
  header.set_catalog_revision(catalog.version.revision);
  if (catalog.version.id != 0) header.set_recorded_number(header.number());
  header.set_catalog_time_ns(get_time_ns(catalog_time_));
  header.set_saved_time_ns(get_time_ns(compute_saved_time(/*includes_pending_manifest=*/true)));
  header.mutable_moving_disk_ids()->Assign(work_->moving_disk_ids.begin(),
                                           work_->moving_disk_ids.end());
  return header;
}

void BackupWriter::convert_to_index(format::Manifest& manifest) const {
  const IndexDraft& draft = *work_->index_draft;
  BackupState next = state_;
  next.packs = draft.packs;
  next.packs.insert(work_->packs_after_scan->begin(), work_->packs_after_scan->end());
  const Status status = next.apply_manifest({manifest, Hash()});
  VARVE_CHECK(status.ok(), "{}", status);

  manifest.Clear();
  *manifest.mutable_header() = next.header;
  manifest.mutable_header()->set_index_number(next.header.number());
  manifest.mutable_header()->set_first_number(draft.first_number);
  *manifest.mutable_index() = draft.index;
  *manifest.mutable_project_list() = next.project_list;
  for (const auto& [disk_id, point] : next.points) *manifest.add_points() = point;
  for (const auto& [pack, entry] : next.packs) *manifest.add_packs() = entry;
}

Task<Status> BackupWriter::commit_pending_manifest() {
  const Status status = co_await repository_.commit_manifest(*work_->pending_manifest);
  if (absl::IsAborted(status)) {
    work_->pending_manifest.reset();
    for (Upload& upload : work_->uploads) upload.is_in_manifest = false;
    VARVE_CO_RETURN_IF_ERROR(co_await follow_other_writer());
    if (work_ != nullptr) work_->has_lost_commit = true;
  }
  VARVE_CO_RETURN_IF_ERROR(status);
  const StoredManifest manifest = std::exchange(work_->pending_manifest, std::nullopt)->manifest;
  VARVE_CO_RETURN_IF_ERROR(state_.apply_manifest(manifest));
  work_->uploads.remove_if([&](const Upload& upload) {
    if (upload.is_in_manifest) record_progress(upload);
    return upload.is_in_manifest;
  });
  if (manifest.message.has_index()) {
    has_other_index_writer_ = false;
    work_->index_draft.reset();
    work_->packs_after_scan.reset();
    work_->sparse_packs = list_sparse_packs(state_.index);
    if (!work_->is_deleting)
      work_->maintenance_tasks.spawn(run_deletion(state_.header.first_number()));
  } else {
    record_new_packs(manifest.message);
  }
  co_return Status();
}

void BackupWriter::record_new_packs(const format::Manifest& manifest) {
  if (!work_->packs_after_scan) return;
  for (const format::PackEntry& entry : manifest.packs())
    work_->packs_after_scan->emplace(PackId::decode(entry.pack()), entry);
}

Task<Status> BackupWriter::follow_other_writer() {
  bool has_index = false;
  std::set<uint64_t> changed_ids;
  Status status = co_await repository_.update_state(state_, [&](const format::Manifest& manifest) {
    has_index |= manifest.has_index();
    changed_ids.insert(manifest.removed_disk_ids().begin(), manifest.removed_disk_ids().end());
    for (const format::Point& point : manifest.points()) changed_ids.insert(point.disk().id());
    record_new_packs(manifest);
  });
  status.Update(check_may_write());
  has_other_index_writer_ |= has_index;
  // The other writer's index lists none of this writer's packs.
  if (has_index || has_ended()) {
    work_.reset();
    co_return status;
  }
  // Its points are the new bases.
  work_->uploads.remove_if([&](const Upload& upload) {
    return is_rule_enforced("backup.lost_commit_discards_stale_uploads") &&
           std::ranges::any_of(upload.disks, [&](const SourceDisk& disk) {
             return changed_ids.contains(disk.disk.id());
           });
  });
  for (const uint64_t disk_id : changed_ids) {
    const auto progress = work_->progress.find(disk_id);
    if (progress == work_->progress.end()) continue;
    progress->second.saved_token.clear();
    if (!state_.points.contains(disk_id)) progress->second.saved_time = {};
  }
  co_return status;
}

}  // namespace varve::backup
