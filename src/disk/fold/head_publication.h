#pragma once

#include "disk/state/stream_state.h"

namespace varve::disk {

// New heads for some disks of a stream, which take effect together in one etcd transaction. The
// creator holds StreamState::head_mutex for the lifetime of this object.
class HeadPublication {
 public:
  HeadPublication(StreamState& stream, GcEpoch gc_epoch)
      : stream_(stream), shared_writer_(stream.create_object_writer(gc_epoch)) {}
  HeadPublication(const HeadPublication&) = delete;
  ~HeadPublication();

  store::ObjectWriter& get_writer() { return writer_; }
  // For a fold that a full store has refused. No checkpoint is written merely for its age.
  void use_expiry_reserve() {
    writer_.use_expiry_reserve();
    uses_expiry_reserve_ = true;
  }

  // Keeps disk, which is not closed, from being released. Call it before reading the disk's head.
  void add_disk(OwnedDisk& disk);
  // Stores the head that results from entries, and from the disk's finished merge if it has one.
  Task<Status> prepare_head(OwnedDisk& disk, std::vector<history::HistoryEntry> entries,
                            history::AttachmentState attachments);
  // Precondition: prepare_head has succeeded for disk. The commit may cancel the head's expiry.
  const history::DiskHead& get_prepared_head(const OwnedDisk& disk) const {
    return heads_.at(disk.get_id()).update->head;
  }
  // Publishes the stream's table together with transaction, and installs the heads. Returns the
  // revision. After an error nothing was published, unless the stream is fenced.
  Task<Result<meta::Revision>> commit(BatchNumber folded_through, meta::Transaction transaction);

 private:
  struct PendingHead {
    std::shared_ptr<OwnedDisk> disk;
    std::optional<history::HistoryUpdate> update;
    bool installs_merge = false;
    // Set if update expires history, so that it can be prepared again without the expiry.
    std::optional<history::HistoryChange> expiring_change;
  };

  Task<std::optional<history::MergeResult>> take_finished_merge(OwnedDisk& disk);
  // True if head expires history, and its disk's record has since come to retain more.
  bool has_outdated_expiry(const PendingHead& head) const;
  // Prepares each such head again without expiry, so that it cannot become outdated twice.
  Task<Status> cancel_outdated_expiries();
  // Stores the table, and returns its hash with head_commit_mutex in lock and no outdated expiry.
  Task<Result<Hash>> store_table_and_lock(std::optional<Semaphore::Permit>& lock);
  Buffer encode_table() const;
  Task<> install_heads();

  StreamState& stream_;
  std::shared_ptr<store::ObjectWriter> shared_writer_;
  store::ObjectWriter& writer_ = *shared_writer_;
  std::map<DiskId, PendingHead> heads_;
  std::optional<Hash> table_hash_;  // Set while the stored table has the current heads.
  bool uses_expiry_reserve_ = false;
};

}  // namespace varve::disk
