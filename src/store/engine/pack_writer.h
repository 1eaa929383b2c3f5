#pragma once

#include <absl/container/flat_hash_set.h>

#include <list>

#include "runtime/device_scheduler.h"
#include "store/index/index_writer.h"
#include "store/pack/extent_builder.h"

namespace varve::store {

// The outcomes of the group commits that one caller depends on.
class CommitSet {
 public:
  void add(uint64_t commit_number, const Future<Status>& outcome) {
    outcomes_.try_emplace(commit_number, outcome);
  }
  Task<Status> wait_until_durable();

 private:
  std::map<uint64_t, Future<Status>> outcomes_;
};

// Appends objects to the open pack by group commit. An object enters the pack table and the index
// only after its sync. One commit is in flight at a time, so only a pack's last extent can be torn.
// A pack is never appended to after a restart or a failed write. The next commits are assembled in
// memory meanwhile. Clients' objects pass a backlog, in commits that alternate with its own.
// The survivors of compaction outlive new objects, so they go to a second open pack. Its id
// precedes that of the pack for puts, which therefore determines the write mark, and both close
// together, since the index is saved only up to a pack boundary.
class PackWriter {
 public:
  PackWriter(const LocalStoreOptions& options, StoreFiles& files, PackTable& table,
             IndexWriter& index, DeviceScheduler& device)
      : options_(options), files_(files), table_(table), index_(index), device_(device) {}

  // Call it once, after recovery.
  void start(PackId next_pack_id);
  // No pack that is created later has a lower id.
  void skip_to_pack(PackId pack_id) { next_pack_id_ = std::max(next_pack_id_, pack_id); }
  // LocalStore documents it.
  void set_pack_id_limit(PackId limit);

  // Queues object, unless it has contents and a put of its hash is queued already. It is marked
  // when it is durable.
  void append(const EncodedObject& object, Priority priority, CommitSet& commits);
  // Queues a copy of the object at source, which replaces source if that is still live then.
  void relocate(const EncodedObject& object, const Location& source, Priority priority,
                CommitSet& commits);
  // After the queued commits, closes the open packs and durably creates the next one.
  Task<Status> rotate_pack();
  // Each class may queue bytes in proportion to its weight, so it gets that share of a slow device.
  Task<> wait_for_capacity(Priority priority);

  bool is_queued(const Hash& hash) { return find_queued_put(hash) != nullptr; }
  bool has_survivor_pack() const { return survivor_pack_.has_value(); }
  // True if an open pack has a deleted object.
  bool has_open_garbage() const;
  uint64_t get_queued_bytes() const;
  uint64_t get_target_pack_size() const;
  // The newest pack file and its object count, so that file is deleted only after rotate_pack.
  WriteMark get_write_mark() const { return to_write_mark({newest_pack_, newest_object_count_}); }
  PackId get_next_pack_id() const { return next_pack_id_; }
  PackId get_newest_pack() const { return newest_pack_; }

 private:
  // Refers to a Hash that does not move, and compares by value.
  struct HashReference {
    bool operator==(const HashReference& other) const { return *hash == *other.hash; }
    template <typename State>
    friend State AbslHashValue(State state, const HashReference& reference) {
      return State::combine(std::move(state), *reference.hash);
    }

    const Hash* hash;
  };
  using ByteCounts = std::array<uint64_t, priority_count>;  // By priority.
  struct Commit {
    uint64_t number = 0;
    std::optional<ExtentBuilder> extent;  // Empty for rotate_pack.
    absl::flat_hash_set<HashReference> put_hashes;
    std::vector<Location> sources;  // By entry, if is_relocation.
    ByteCounts byte_counts{};
    Priority priority = Priority::scrub;  // The highest of its objects.
    bool is_relocation = false;
    bool is_expedited = false;       // It was inserted before other commits.
    bool follows_expedited = false;  // No further commit is inserted directly before it.
    bool accepts_objects = true;
    Future<Status> outcome;
  };
  struct OpenPack {
    PackId pack_id;
    size_t directory_index;
    std::unique_ptr<File> file;
    uint64_t size = 0;
    std::vector<PackEntry> entries;
  };

  bool has_capacity(Priority priority) const;
  Commit* find_queued_put(const Hash& hash);
  using CommitIterator = std::list<Commit>::iterator;
  Commit& add_commit(CommitIterator position);
  Commit& add_data_commit(CommitIterator position, const EncodedObject& object, bool is_relocation);
  // Returns null unless a client's object gains by passing the queued commits.
  Commit* find_expedited_commit(const EncodedObject& object);
  // Adds object to a commit of its kind, or to a new one, and returns that.
  Commit& enqueue(const EncodedObject& object, Priority priority, bool is_relocation);
  // Makes commits depend on commit, and raises its priority.
  void join_commit(Commit& commit, Priority priority, CommitSet& commits);
  // True if the first commit gains nothing from waiting for more objects, or may not wait.
  bool is_commit_due() const;
  Task<> run_commits();
  // Returns the priority at which the first commit is written.
  Priority get_write_priority() const;
  Task<Status> write_extent(File& file, uint64_t offset, Buffer extent);
  Task<Status> execute_commit(Commit& commit);
  ExtentHeader make_extent_header(const OpenPack& pack, ExtentKind kind) const;
  void publish_objects(OpenPack& pack, const ExtentHeader& header, const Commit& commit);
  Task<Status> create_put_pack();
  Task<Status> create_pack(PackId pack_id, std::optional<OpenPack>& pack);
  bool is_full(const std::optional<OpenPack>& pack) const;
  Task<Status> write_footer(OpenPack& pack);
  Task<Status> seal_packs();
  // Closes the open packs without footers after write_status, an error of pack. Returns an error.
  Task<Status> abandon_packs(OpenPack& pack, Status write_status);
  void close_packs();

  const LocalStoreOptions& options_;
  StoreFiles& files_;
  PackTable& table_;
  IndexWriter& index_;
  DeviceScheduler& device_;
  PackId next_pack_id_{};
  PackId pack_id_limit_{UINT32_MAX};
  PackId newest_pack_{};
  uint32_t newest_object_count_ = 0;
  std::optional<OpenPack> pack_;
  std::optional<OpenPack> survivor_pack_;  // Set only while pack_ is.
  std::vector<Buffer> spare_buffers_;
  uint64_t next_commit_number_ = 0;
  std::list<Commit> commits_;
  ByteCounts queued_byte_counts_{};
  size_t last_put_count_ = 0;  // Of the last commit with puts. It sizes the next one.
  Condition has_commits_;
  Condition has_due_commit_;
  ShareQueue capacity_queue_;  // Keeps each class in its order of arrival.
  Condition has_capacity_;
  Condition has_new_pack_id_limit_;
  TaskGroup tasks_;
};

}  // namespace varve::store
