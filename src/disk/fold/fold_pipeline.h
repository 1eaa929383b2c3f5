#pragma once

#include "disk/fold/entry_converter.h"
#include "disk/fold/head_publication.h"
#include "disk/fold/layer_merger.h"
#include "disk/state/server_status.h"

namespace varve::disk {

// Folds the durable entries of one stream into its disks' histories, one fold at a time, retrying
// after every failure. A fold also installs finished merges, and flushes and expires history.
class FoldPipeline {
 public:
  explicit FoldPipeline(StreamState& stream);

  // Starts a fold if one has become due.
  void check_backlog();
  // Folds, without delay, every entry that the stream has now, recovered ones included.
  void request_fold(Priority priority = Priority::client);
  // Does the same, and returns when a fold has covered it.
  Task<Status> wait_for_fold(MonotonicTime deadline, Priority priority = Priority::client);
  // Like wait_for_fold, which does not wait for a disk that needs a missing object. This retries
  // the fold of such a disk, and returns its error.
  // It waits past deadline while has_active_requested_fold, unless the disk's writes are blocked.
  Task<Status> wait_for_disk_fold(OwnedDisk& disk, MonotonicTime deadline);
  // True if a request awaits a fold that has neither failed nor stopped making progress.
  bool has_active_requested_fold() const;
  // Not ok while folds fail.
  const Status& get_last_error() const { return last_error_; }
  // Adds the folds that fail or make no progress.
  void add_to_status(DiskServerStatus& status) const;
  LayerMerger& get_merger() { return merger_; }

 private:
  // Each scope is tried if the store has no space for the previous one. The last two use the expiry
  // reserve.
  enum class FoldScope : uint8_t { everything, entries_and_expiry, expiry };
  // The result of StripeFold::publish_blocks, which runs beside the upload of the other blocks.
  using StripePublication = Future<Result<size_t>>;
  struct DiskFold {
    OwnedDisk* disk = nullptr;
    SequenceNumber last_sequence{};
    history::AttachmentState attachments;
    EntryConverter converter;
    size_t lost_block_count = 0;  // Of its references and its patched blocks.
  };

  Task<Status> wait_for_request(MonotonicTime deadline, Priority priority, const OwnedDisk* disk);
  bool has_unserved_request() const;
  MonotonicTime get_next_fold_time() const;
  Task<> run_folds();
  FoldCut select_cut() const;
  // Returns the disks of cut, and those whose head must change for another reason.
  std::vector<DiskFold> select_disks(const FoldCut& cut, FoldScope scope) const;
  Task<Status> fold_once();
  // Repeats, with half the cut, a fold whose objects a collection cycle has swept.
  Task<Status> fold_between_cycles();
  Task<Status> try_fold(FoldScope scope);
  Task<Status> convert_entries(DiskFold& fold, store::ObjectWriter& writer, BlockUploader& uploader,
                               const StripePublication& stripe_publication);
  Task<Status> publish_disks(std::vector<DiskFold>& folds, HeadPublication& publication,
                             BatchNumber last_batch);
  // Returns status, the result of reading the objects that disk needs, or an error that names disk.
  Status check_read_result(OwnedDisk& disk, const Status& status) const;
  void record_fold_duration(Duration duration);
  void select_threshold(uint64_t folded_bytes);
  Priority get_priority() const;
  BlockUploader::Options get_uploader_options();

  StreamState& stream_;
  LayerMerger merger_;
  UploadWindow upload_window_;
  uint64_t threshold_bytes_ = 0;
  uint64_t max_cut_bytes_ = UINT64_MAX;     // Lower while folds do not fit between two cycles.
  uint64_t timely_cut_bytes_ = UINT64_MAX;  // What a fold stores within target_fold_duration.
  uint64_t last_cut_bytes_ = 0;
  MonotonicTime last_fold_time_;
  BatchNumber requested_batch_{};
  uint64_t request_count_ = 0;
  uint64_t served_request_count_ = 0;
  bool has_client_request_ = false;
  Status last_error_;
  MonotonicTime first_failure_time_;  // Since the last successful fold.
  // Of the running fold's start or last progress.
  std::optional<MonotonicTime> progress_time_;
  bool has_stored_blocks_ = false;  // Of the running fold.
  MonotonicTime next_retry_time_ = MonotonicTime::max();
  bool was_store_full_ = false;
  store::PutSession put_session_{};  // The last that run_folds has seen.
  Condition fold_may_be_due_;
  MonotonicTime wake_time_;
  Condition fold_finished_;
  TaskGroup tasks_;
};

}  // namespace varve::disk
