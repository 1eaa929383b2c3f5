#pragma once

#include <list>

#include "backup/expiry.h"
#include "backup/point_uploader.h"

namespace varve::backup {

// Saves the disks of a source in rounds. A round begins an upload for each changed disk or group,
// and commits the finished ones in one manifest. The others continue, and join a later manifest.
// Any number of writers may use one bucket, but they repeat each other's work.
// Thread: one event loop.
class BackupWriter {
 public:
  BackupWriter(Repository& repository, Source& source, PackWriterOptions options = {})
      : repository_(repository), source_(source), options_(options) {}

  // Waits for uploads for at most half the interval or, if waits_for_all, for them and for expiry.
  // Returns the first error of any disk, after it has committed the others.
  Task<Status> run_round(bool waits_for_all = false);

  const BackupState& get_state() const { return state_; }
  // True if no later round can succeed: after a promotion, or for another cluster.
  bool has_ended() const;
  // Everything that the source's catalog had at this time is committed.
  WallTime get_saved_time() const;

 private:
  // Of one disk, or of all members of a group.
  struct Upload {
    std::vector<SourceDisk> disks;
    WallTime catalog_time;
    std::vector<std::optional<format::Point>> bases;
    std::vector<format::Point> points;  // Empty if nothing has changed.
    PackSet used_packs;
    std::optional<Status> status;
    bool is_in_manifest = false;  // In Work::pending_manifest.
  };
  struct DiskProgress {
    std::string saved_token;
    WallTime saved_time;
  };
  // What a writer discards when another one has changed the state.
  struct Work {
    explicit Work(BackupWriter& writer)
        : packs(writer.repository_, writer.state_, writer.options_),
          uploader(writer.repository_, writer.source_, packs) {}

    PackWriter packs;
    PointUploader uploader;
    Semaphore cut_slots{32};
    std::shared_ptr<const PackSet> sparse_packs;  // Of the last index.
    std::list<Upload> uploads;
    std::map<uint64_t, DiskProgress> progress;  // For each disk of the last catalog.
    std::optional<EncodedManifest> pending_manifest;
    // Since the preparation of an index began: the packs that manifests have added.
    std::optional<std::map<PackId, format::PackEntry>> packs_after_scan;
    std::optional<IndexDraft> index_draft;
    bool is_deleting = false;
    Status maintenance_error;
    TaskGroup tasks;
  };

  Task<Status> load_state();
  Status check_may_write() const;
  void update_progress(const SourceCatalog& catalog, WallTime catalog_time);
  void begin_uploads(const SourceCatalog& catalog);
  bool has_changed(const SourceDisk& disk) const;
  bool needs_compaction(uint64_t disk_id) const;
  Task<> run_upload(Upload& upload);
  Task<Status> upload_cut(Upload& upload);
  void begin_index();
  Task<> run_index_preparation(PackSet unfinished_packs);
  Task<> run_deletion(uint64_t first_number);
  // Removes the uploads that have nothing to commit, and returns the first error of one.
  Status remove_ended_uploads();
  void record_progress(const Upload& upload);
  Task<Status> commit_changes(const SourceCatalog& catalog);
  void convert_to_index(format::Manifest& manifest) const;
  Task<Status> commit_pending_manifest();

  Repository& repository_;
  Source& source_;
  PackWriterOptions options_;
  BackupState state_;
  WallTime catalog_time_;
  Condition has_task_ended_;
  std::unique_ptr<Work> work_;
};

}  // namespace varve::backup
