#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <memory>

#include "runtime/runtime.h"
#include "store/engine/mark_filter.h"
#include "store/index/index_options.h"
#include "store/local_store_types.h"
#include "store/mark.h"
#include "store/object_store.h"
#include "store/pack/direct_read.h"
#include "store/pack/pack_format.h"
#include "store/record_key.h"

namespace varve {
class DeviceScheduler;
}  // namespace varve

namespace varve::store {

class SavedMarks;

struct DropCandidates : ListHook {
  absl::flat_hash_set<Hash> keys;
};

// The objects of one store node: append-only packs, and an index that is derived from them.
//
// Invariants: an object is present only if its whole hash matches a record inside the synced
// length of a live pack. It stays present until it is swept, dropped or found damaged; a crash may
// undo those, but then the bytes are still there.
// Thread: owned by one event loop. Calls may overlap, and any call may be cancelled; all must end
// before the LocalStore is destroyed. After a device failure every Task fails with kUnavailable.
class LocalStore {
 public:
  static Task<Result<std::unique_ptr<LocalStore>>> open(Runtime& runtime, LocalStoreOptions options,
                                                        IndexOptions index_options = {});
  LocalStore(const LocalStore&) = delete;
  ~LocalStore();

  // Succeeds when every object is durable and marked. Returns kInvalidArgument for a wrong size or
  // checksum, and kResourceExhausted if an absent object does not fit the space for object_class.
  Task<Status> put(std::vector<EncodedObject> objects, ObjectClass object_class, GcEpoch epoch,
                   Priority priority = Priority::client);
  // Like put, for a copy whose source no put relies on. find_used omits it until a put or probe
  // names it. A restart can end that earlier.
  Task<Status> put_unused(EncodedObject object, ObjectClass object_class, GcEpoch epoch,
                          Priority priority);
  // Returns which objects are present, and marks those.
  Task<Result<std::vector<bool>>> probe(std::vector<Hash> hashes, GcEpoch epoch);
  // Returns which objects are present, without marking them.
  Task<Result<std::vector<bool>>> contains(std::vector<Hash> hashes);
  // Returns which objects are present and may have been put or probed since epoch was observed, in
  // any process. If all hashes are fragment keys, it omits the marks that a rollback has lost.
  // Returns kAborted after a newer epoch.
  Task<Result<std::vector<bool>>> find_used(std::vector<Hash> hashes, GcEpoch epoch);
  // Returns the verified stored forms, in order, and nullopt for each absent object. A
  // damaged copy becomes absent and enters the loss report. Objects may share an allocation.
  Task<Result<std::vector<std::optional<EncodedObject>>>> get(
      std::vector<Hash> hashes, Verification verification = Verification::checksum,
      Priority priority = Priority::client);
  // Divides hashes into batches of about max_bytes whose objects are close together in the packs.
  Task<Result<std::vector<std::vector<Hash>>>> group_by_location(std::vector<Hash> hashes,
                                                                 uint64_t max_bytes);
  // Returns, for each hash in order, its own key if that is present, and else those of its
  // locators.
  Task<Result<std::vector<PrefixMatch>>> find_by_prefix(std::vector<Hash> hashes);
  // Returns the records of those keys, with the stored form of each that is not a locator.
  Task<Result<std::vector<EncodedObject>>> get_or_locate(std::vector<Hash> hashes,
                                                         Priority priority);
  // Locates the records of get_or_locate. Returns none if that takes I/O, or if a hash has none.
  std::vector<DirectRead> plan_direct_reads(std::span<const Hash> hashes);
  // Returns unverified bytes, up to the end of each record; none if it is absent or unreadable.
  Task<Result<std::vector<Buffer>>> read_ranges(std::vector<RecordRange> ranges, Priority priority);
  // Lists a prefix of an inclusive range of sort keys. No other listing, and no sweep, sees
  // fragments.
  Task<Result<HashPage>> list_fragments(uint64_t first_key, uint64_t last_key);
  Task<Result<uint64_t>> sum_fragment_sizes(uint64_t first_key, uint64_t last_key);
  // Like list_partition, for the locators of all partitions.
  Task<Result<HashPage>> list_locators(uint64_t cursor);
  // Returns the next few thousand hashes at most. cursor is zero or a next_cursor.
  Task<Result<HashPage>> list_partition(PartitionIndex partition, uint64_t cursor = 0);
  // Like list_partition, for the objects that are stored in at most block_size bytes.
  Task<Result<HashPage>> list_small_objects(PartitionIndex partition, uint64_t cursor);
  std::vector<PartitionSize> estimate_partition_sizes() const;
  // Makes objects absent, atomically with checking that get_epoch() is still epoch and that
  // is_allowed, if set, returns true; otherwise returns kAborted. Their space is reclaimed in the
  // background.
  Task<Status> drop(std::vector<Hash> hashes, GcEpoch epoch, std::function<bool()> is_allowed = {});
  // Like drop, but keeps the objects that find_used would return.
  Task<Status> drop_unused(std::vector<Hash> hashes, GcEpoch epoch);
  // Until candidates is destroyed, each put and probe removes its keys from it.
  void track_candidates(DropCandidates& candidates);
  // Like drop, but keeps the objects that are not in candidates.
  Task<Status> drop_candidates(std::vector<Hash> hashes, const DropCandidates& candidates);

  // Puts, gets, scrubs and compaction acquire the device themselves.
  DeviceScheduler& get_device_scheduler();
  // True if a client or a fold has used the device recently.
  bool is_busy() const;

  // Verifies every object, reading at most bytes_per_second, and returns take_loss_report().
  Task<Result<LossReport>> scrub(uint64_t bytes_per_second);
  // Returns the losses that recovery, gets, compaction and scrubs have found since the last call.
  LossReport take_loss_report();
  uint64_t get_loss_count() const;  // As in LossReport.
  // Says that the reports through loss_count are recorded elsewhere. Until then a restart reports
  // an unknown loss, or else finds the damaged copies still in place.
  void confirm_losses(uint64_t loss_count);
  // Keeps a restart from reviving the copies that are absent now.
  Task<Status> save_deletion_marks();

  // A store whose id differs from, or whose mark is below, a pair that it published has lost data.
  // Compare before the first put.
  StoreId get_store_id() const;
  WriteMark get_write_mark() const;
  // As in StoreFiles.
  bool has_replaced_directory() const;
  Task<Status> clear_replacement_flag();
  // Also false if the pack of write_mark is truncated and a newer one exists.
  bool has_reached_write_mark(WriteMark write_mark) const;
  // Adds an unknown loss to the report if a pack of the previous process is missing or unfinished
  // before the newest one. first_pack_id was its first get_next_pack_id. Call it before any put.
  Task<> check_recent_packs(PackId first_pack_id);
  // No pack that is created later has a lower id. Call it before the first put.
  void skip_to_pack(PackId pack_id);
  // A write that needs a pack with an id of at least limit waits for a higher limit. At first there
  // is none. The store knows only the ids of its current directories, so a caller that changes them
  // must use these two methods to keep the ids of all its directories distinct.
  void set_pack_id_limit(PackId limit);
  PackId get_next_pack_id() const;
  // PackList documents these. A store that lacks a published token may have lost data.
  Task<PackListToken> prepare_pack_list_token(PackListToken published_token);
  bool has_pack_list_token(PackListToken token) const;
  PutMarkPosition get_put_mark_position() const;
  // Not ok, permanently, after a failed write or sync.
  Status get_device_status() const;
  StoreUsage get_usage() const;

  // start_revision is that of an etcd write, not a read, made after this process started. Call it
  // once, before the first cycle.
  void enable_collection(GcEpoch start_revision);
  // A newer epoch ends the current cycle. put, probe and drop observe theirs too.
  void observe_epoch(GcEpoch epoch);
  GcEpoch get_epoch() const;
  // Says that the cycle of epoch sweeps no more, so that its marks need not be kept.
  void end_cycle(GcEpoch epoch);
  // Makes every object but a fragment count as marked in epoch, whose put marks may be lost.
  void distrust_put_marks(GcEpoch epoch);
  SavedMarks& get_saved_marks();
  // Deletes the objects of the subscribed partitions that the walk has not marked, and that were
  // neither put nor probed since epoch was observed. Requires SavedMarks::complete_marks. It skips
  // the partitions that earlier calls have swept, and returns the sum of all calls.
  // Where fetch_peer_filters yields two filters, the majority of the three decides what is marked.
  Task<Result<SweepResult>> sweep(GcEpoch epoch, PeerFilterFetcher fetch_peer_filters = {});
  // Returns when the running sweep, if any, has ended.
  Task<> wait_for_sweep();
  // Starts a compaction in the background, without waiting for cleanup_delay.
  void request_cleanup();
  // The net bytes that the finished compactions of this process have freed.
  uint64_t get_reclaimed_bytes() const;
  // Reclaims the space of deleted objects, also on a device that has no free space.
  Task<Result<CompactionResult>> compact(CompactionGoal goal = CompactionGoal::thorough);

 private:
  struct Components;

  explicit LocalStore(std::unique_ptr<Components> components);

  std::unique_ptr<Components> components_;
};

}  // namespace varve::store
