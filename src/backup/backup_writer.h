#pragma once

#include <list>

#include "backup/expiry.h"
#include "backup/pack_damage.h"
#include "backup/point_uploader.h"

namespace varve::backup {

// Saves the disks of one shard in rounds. A round begins an upload for each changed disk or group,
// and commits the finished ones in one manifest. The others continue, and join a later manifest.
// Any number of writers may use one shard, but they repeat each other's work. A round without
// changes commits a manifest about once a minute, so that a standby learns the saved time.
// Thread: one event loop.
class BackupWriter {
 public:
  // shards has the repository of each shard, by index.
  BackupWriter(std::vector<Repository*> shards, uint32_t shard_index, Source& source,
               PackWriterOptions options = {})
      : shards_(std::move(shards)),
        repository_(*shards_.at(shard_index)),
        source_(source),
        options_(options) {}

  // Waits for uploads for at most half the interval or, if waits_for_all, for them and for expiry.
  // Returns the first error of any disk, after it has committed the others.
  Task<Status> run_round(bool waits_for_all = false);

  const BackupState& get_state() const { return state_; }
  // True if no later round can succeed: after a promotion, or for another source.
  bool has_ended() const;
  // Every write that was acknowledged before this time is committed.
  WallTime get_saved_time() const;

 private:
  // Of one disk, or of all members of a group.
  struct Upload {
    std::vector<SourceDisk> disks;
    WallTime catalog_time;
    std::vector<std::optional<format::Point>> bases;
    std::map<uint64_t, uint64_t> image_generations;  // Of the points of images that it begins with.
    std::vector<format::Point> points;               // Empty if nothing has changed.
    PackSet used_packs;
    std::optional<Status> status;
    Status fold_status;           // Unless it is OK, points lack acknowledged writes.
    bool is_in_manifest = false;  // In Work::pending_manifest.
    TaskGroup task;
  };
  struct DiskProgress {
    std::string saved_token;
    WallTime saved_time;
    bool has_failed = false;  // Its last upload.
    bool has_failed_fold = false;
  };
  // What a writer discards when another one has written an index.
  struct Work {
    explicit Work(BackupWriter& writer)
        : packs(writer.repository_, writer.state_, writer.options_),
          uploader(writer.repository_, writer.source_, packs, writer.options_.max_batch_count) {}

    PackWriter packs;
    PointUploader uploader;
    Semaphore cut_slots{32};
    Semaphore fold_slots{32};
    Semaphore fold_retry_slots{32};               // A stuck fold holds its slot until a timeout.
    std::shared_ptr<const PackSet> sparse_packs;  // Of the last index.
    std::list<Upload> uploads;
    std::map<uint64_t, DiskProgress> progress;  // For each disk of the last catalog.
    // The saved disks that belong to another shard, which has no newer point yet.
    std::set<uint64_t> moving_disk_ids;
    std::set<uint64_t> sealed_disk_ids;            // The saved ones whose successors have no point.
    std::map<uint32_t, BackupState> other_states;  // Of the shards that those two depend on.
    std::optional<EncodedManifest> pending_manifest;
    // Since the preparation of an index began: the packs that manifests have added.
    std::optional<std::map<PackId, format::PackEntry>> packs_after_scan;
    std::optional<IndexDraft> index_draft;
    bool is_deleting = false;
    Status maintenance_error;
    // The saved time when damage was found, until the affected disks are saved again.
    std::optional<WallTime> repair_time;
    bool has_lost_commit = false;
    TaskGroup maintenance_tasks;
  };

  Task<Status> load_state();
  Status check_may_write() const;
  WallTime get_time() const { return repository_.get_clock().get_time(); }
  // Fails, and ends the writer, unless the catalog continues the one that state_ follows.
  Task<Result<SourceCatalog>> read_catalog();
  Task<Status> try_run_round(bool waits_for_all);
  bool has_running_tasks() const;
  // Counts the uploads of the pending manifest as saved if includes_pending_manifest.
  WallTime compute_saved_time(bool includes_pending_manifest) const;
  void update_progress(const SourceCatalog& catalog, WallTime catalog_time);
  // Returns the successor, if any, of each saved disk that has been sealed.
  std::map<uint64_t, std::optional<format::Disk>> find_successors(
      const SourceCatalog& catalog) const;
  // Reduces catalog to this shard, and finds the other disks that keep their points.
  Task<> select_disks(SourceCatalog& catalog);
  // Each of units is a group's members, or one disk. Returns those that wait for an image's upload.
  std::vector<std::vector<SourceDisk>> begin_uploads(std::vector<std::vector<SourceDisk>> units);
  Task<Status> wait_for_uploads(std::optional<MonotonicTime> deadline);
  // Returns the point with whose layers the first point of disk can begin, or null.
  const format::Point* find_image_point(const SourceDisk& disk) const;
  // False if an index may have omitted the packs of a point that upload has begun with.
  bool has_committed_bases(const Upload& upload) const;
  bool has_changed(const SourceDisk& disk) const;
  bool needs_compaction(uint64_t disk_id) const;
  Task<> run_upload(Upload& upload);
  // Folds the acknowledged writes that the points lack. Returns whether upload needs a cut.
  Task<Result<bool>> fold_new_writes(Upload& upload);
  Task<Status> upload_cut(Upload& upload);
  Task<> check_damage_reports();
  // True if a pack is known to be damaged, and the last index does not have it replaced.
  bool has_unindexed_damage() const;
  bool is_index_due() const;
  void begin_index();
  void end_finished_repair();
  Task<> run_index_preparation(PackSet unfinished_packs);
  Task<> run_deletion(uint64_t first_number);
  // Removes the uploads that have nothing to commit, and returns the first error of one.
  Status remove_ended_uploads();
  void record_progress(const Upload& upload);
  Task<Status> commit_changes(const SourceCatalog& catalog);
  format::Header make_header(const SourceCatalog& catalog, const format::Manifest& manifest) const;
  void convert_to_index(format::Manifest& manifest) const;
  Task<Status> commit_pending_manifest();
  void record_new_packs(const format::Manifest& manifest);
  // Applies the manifests of another writer, and keeps the uploads that they leave valid.
  Task<Status> follow_other_writer();

  std::vector<Repository*> shards_;
  Repository& repository_;
  Source& source_;
  PackWriterOptions options_;
  BackupState state_;
  WallTime catalog_time_;
  Status source_error_;  // Permanent.
  DamageReports damage_reports_;
  bool has_other_index_writer_ = false;
  Condition has_task_ended_;
  std::unique_ptr<Work> work_;
};

}  // namespace varve::backup
