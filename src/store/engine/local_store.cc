#include "store/engine/local_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/safety_rule.h"
#include "base/slices.h"
#include "store/engine/compactor.h"
#include "store/engine/local_store_recovery.h"
#include "store/engine/record_finder.h"
#include "store/engine/sweeper.h"
#include "store/object_encoding.h"

namespace varve::store {

namespace {

// The objects of a request that are handled in one loop iteration of the event loop.
constexpr size_t slice_object_count = 256;

bool is_io_size(uint64_t size) { return size > 0 && size % io_alignment == 0; }

Status validate_options(const LocalStoreOptions& options) {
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

Status validate_object(const EncodedObject& object) {
  if (object.hash.is_zero() || object.size > max_object_size || object.bytes.size() > object.size) {
    return make_error(StatusCode::kInvalidArgument,
                      "invalid object: hash={} size={} stored_size={}", format_hash(object.hash),
                      object.size, object.bytes.size());
  }
  if (object.checksum != compute_object_checksum(object)) {
    return make_error(StatusCode::kInvalidArgument, "hash={} has a wrong checksum={:#x}",
                      format_hash(object.hash), object.checksum);
  }
  return {};
}

// Awaits function(slice, first_index) for consecutive slices of elements.
template <typename Element, typename Function>
Task<Status> for_each_slice(std::vector<Element>& elements, Function function) {
  for (size_t first = 0; first < elements.size(); first += slice_object_count) {
    if (first > 0) co_await Scheduler::get_current().wait_for_next_iteration();
    const size_t count = std::min(slice_object_count, elements.size() - first);
    VARVE_CO_RETURN_IF_ERROR(co_await function(std::span(elements).subspan(first, count), first));
  }
  co_return Status();
}

template <typename T>
Task<> set_future(Task<T> task, Future<T> future) {
  future.set_value(co_await task);
}

// Both are optional, and are evaluated atomically with the drop.
struct DropFilter {
  std::function<bool()> is_allowed{};
  std::function<bool(const IndexEntry&)> is_kept{};
};

}  // namespace

// The parts of the store, each of which uses only earlier ones, and the operations that span them.
struct LocalStore::Components {
  explicit Components(LocalStoreOptions store_options, Runtime& runtime)
      : options(std::move(store_options)),
        files(runtime.get_file_system(), options),
        device(runtime, options.scheduler) {}

  // Runs task to its end even if the caller is cancelled.
  template <typename T>
  Task<T> run_to_completion(Task<T> task) {
    const Future<T> future;
    tasks.spawn(set_future(std::move(task), future));
    return future.wait_for_value();
  }

  Task<Status> put_slice(std::span<EncodedObject> objects, ObjectClass object_class,
                         Priority priority, bool is_used, CommitSet& commits);
  void acknowledge_duplicate(const IndexEntry& entry);
  Task<Status> get_slice(std::span<const Hash> hashes,
                         std::span<std::optional<EncodedObject>> objects, Verification verification,
                         Priority priority);
  // Returns which objects are present at a location that satisfies predicate.
  Task<Result<std::vector<bool>>> test_locations(std::vector<Hash> hashes,
                                                 std::function<bool(const Location&)> predicate);
  Task<Status> drop_objects(std::vector<Hash> hashes, GcEpoch epoch, DropFilter filter);
  Task<Status> drop_slice(std::span<const Hash> hashes, GcEpoch epoch, const DropFilter& filter);
  Task<Status> scrub_pack(PackId pack_id, uint64_t bytes_per_second);
  Task<> run_space_polls();
  Task<> run_cleanups();
  Task<> run_index_rebuilds();

  const LocalStoreOptions options;
  StoreFiles files;
  DeviceScheduler device;
  PackTable table{files};
  IndexState index_state{options};
  IndexWriter index_writer{options, files, table, index_state};
  IndexReader index_reader{options, files, table, index_state};
  PackReader reader{options, files, table, device};
  RecordFinder finder{index_reader, reader};
  PackWriter writer{options, files, table, index_writer, device};
  SpaceManager space{options, files, table, index_writer, writer};
  PackList pack_list{files, table, space};
  StoreRecovery recovery{files, table, pack_list, index_writer, reader};
  PutMarks put_marks{files, table, space};
  UnusedKeys& unused_keys = put_marks.get_unused_keys();
  SavedMarks saved_marks{files, index_reader, space};
  Sweeper sweeper{table, index_reader, put_marks, saved_marks};
  Semaphore sweep_mutex{1};
  Compactor compactor{options, files,  table, pack_list, index_writer,
                      reader,  writer, space, device};
  IntrusiveList<DropCandidates> drop_candidates;
  bool is_cleanup_due = false;
  bool is_cleanup_requested = false;
  Condition has_cleanup_request;
  TaskGroup tasks;
};

Task<Status> LocalStore::Components::put_slice(std::span<EncodedObject> objects,
                                               ObjectClass object_class, Priority priority,
                                               bool is_used, CommitSet& commits) {
  co_await writer.wait_for_capacity();
  const Status index_status = co_await index_writer.wait_for_capacity();
  std::vector<Hash> hashes;
  hashes.reserve(objects.size());
  uint32_t min_locator_time = UINT32_MAX;
  uint64_t total_bytes = 0;
  for (const EncodedObject& object : objects) {
    hashes.push_back(object.hash);
    total_bytes += get_packed_size(object.bytes.size());
    min_locator_time =
        std::min(min_locator_time, object.bytes.empty() ? get_locator_time(object.hash) : 0);
  }
  VARVE_CO_RETURN_IF_ERROR(co_await space.prepare_put(object_class, priority, total_bytes));
  VARVE_CO_ASSIGN_OR_RETURN(const auto locations,
                            co_await index_reader.find(hashes, min_locator_time));
  uint64_t new_bytes = 0;
  for (size_t index = 0; index < objects.size(); ++index) {
    if (!locations[index]) new_bytes += get_packed_size(objects[index].bytes.size());
  }
  if (new_bytes > 0) {
    VARVE_CO_RETURN_IF_ERROR(index_status);
    VARVE_CO_RETURN_IF_ERROR(space.admit_put(object_class, priority, new_bytes));
  }
  for (size_t index = 0; index < objects.size(); ++index) {
    // The checksum brings the bytes into the first-level cache, from which append copies them.
    VARVE_CO_RETURN_IF_ERROR(validate_object(objects[index]));
    if (!locations[index]) {
      if (is_used) unused_keys.remove_key(hashes[index]);
      writer.append(objects[index], priority, commits);
    } else if (is_used) {
      acknowledge_duplicate({hashes[index], *locations[index]});
    }
  }
  co_return Status();
}

void LocalStore::Components::acknowledge_duplicate(const IndexEntry& entry) {
  put_marks.mark(entry.location);
  if (is_rule_enforced("store.probe_makes_key_used")) unused_keys.remove_key(entry.hash);
}

Task<Status> LocalStore::Components::get_slice(std::span<const Hash> hashes,
                                               std::span<std::optional<EncodedObject>> objects,
                                               Verification verification, Priority priority) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto locations, co_await index_reader.find(hashes));
  std::vector<IndexEntry> entries;
  entries.reserve(hashes.size());
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (locations[index]) entries.push_back({hashes[index], *locations[index]});
  }
  VARVE_CO_ASSIGN_OR_RETURN(auto found_objects,
                            co_await reader.read_objects(entries, verification, priority));
  auto next_object = found_objects.begin();
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (!locations[index]) continue;
    objects[index] = std::move(*next_object++);
    if (objects[index]) continue;
    // The copy was damaged, or compaction has moved it. Another one may exist.
    VARVE_CO_RETURN_IF_ERROR(co_await get_slice(hashes.subspan(index, 1), objects.subspan(index, 1),
                                                verification, priority));
  }
  co_return Status();
}

Task<Result<std::vector<bool>>> LocalStore::Components::test_locations(
    std::vector<Hash> hashes, std::function<bool(const Location&)> predicate) {
  std::vector<bool> results;
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_slice(hashes, [&](auto slice, size_t /*first*/) -> Task<Status> {
        VARVE_CO_ASSIGN_OR_RETURN(const auto locations, co_await index_reader.find(slice));
        for (const auto& location : locations) results.push_back(location && predicate(*location));
        co_return Status();
      }));
  co_return results;
}

Task<Status> LocalStore::Components::drop_objects(std::vector<Hash> hashes, GcEpoch epoch,
                                                  DropFilter filter) {
  co_return co_await for_each_slice(
      hashes, [&](auto slice, size_t /*first*/) { return drop_slice(slice, epoch, filter); });
}

Task<Status> LocalStore::Components::drop_slice(std::span<const Hash> hashes, GcEpoch epoch,
                                                const DropFilter& filter) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto copies, co_await index_reader.find_all_copies(hashes));
  // The other holders marked the objects only for epoch, and a newer cycle may count on this copy.
  if (table.get_epoch() != epoch && is_rule_enforced("store.drop_checks_epoch")) {
    co_return make_error(StatusCode::kAborted, "epoch={} was ended by epoch={}", epoch,
                         table.get_epoch());
  }
  if (filter.is_allowed && !filter.is_allowed())
    co_return absl::AbortedError("is_allowed returned false");
  // The copies that are older than a kept one are kept too.
  std::optional<size_t> kept_hash_index;
  for (const auto& [hash_index, entry] : copies) {
    if (filter.is_kept && filter.is_kept(entry)) kept_hash_index = hash_index;
    if (hash_index == kept_hash_index) continue;
    table.mark_deleted(entry.location);
    compactor.add_dropped_record(entry);
    is_cleanup_due = true;
  }
  co_return Status();
}

Task<Status> LocalStore::Components::scrub_pack(PackId pack_id, uint64_t bytes_per_second) {
  VARVE_CO_ASSIGN_OR_RETURN(const bool has_file, co_await reader.reopen_pack(pack_id));
  // The writer would go on appending to the unlinked file.
  if (const PackState* pack = table.find_pack(pack_id); !has_file && pack && pack->is_open) {
    VARVE_CO_RETURN_IF_ERROR(ignore_full_device(co_await writer.rotate_pack()));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await reader.read_live_entries(pack_id));
  for (std::span<const IndexEntry> rest = entries; !rest.empty();) {
    const MonotonicTime start_time = Scheduler::get_current().get_monotonic_time();
    const std::span<const IndexEntry> batch = take_entry_batch(rest, options.max_io_size);
    VARVE_CO_RETURN_IF_ERROR(
        (co_await reader.read_objects(batch, Verification::hash, Priority::scrub)).status());
    co_await limit_rate(start_time, sum_record_sizes(batch), bytes_per_second);
  }
  co_return Status();
}

Task<> LocalStore::Components::run_space_polls() {
  while (files.get_device_status().ok()) {
    // A full store refuses writes, which costs its clients more than a fast compaction does.
    device.set_compaction_urgency(space.get_usage().is_nearly_full);
    co_await sleep_for(options.space_poll_interval);
    const Status status = co_await space.refresh();
    if (!status.ok()) spdlog::warn("cannot read the store's free space: error={}", status);
  }
}

Task<> LocalStore::Components::run_cleanups() {
  while (files.get_device_status().ok()) {
    if (!is_cleanup_requested) co_await has_cleanup_request.wait_for(options.cleanup_delay);
    is_cleanup_requested = false;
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
                                                           LocalStoreOptions options) {
  VARVE_CO_RETURN_IF_ERROR(validate_options(options));
  auto components = std::make_unique<Components>(std::move(options), runtime);
  VARVE_CO_ASSIGN_OR_RETURN(const PackId next_pack_id, co_await components->recovery.recover());
  components->writer.start(next_pack_id);
  VARVE_CO_RETURN_IF_ERROR(co_await components->space.refresh());
  co_await components->put_marks.load();
  components->tasks.spawn(components->run_space_polls());
  components->tasks.spawn(components->run_cleanups());
  components->tasks.spawn(components->run_index_rebuilds());
  co_return std::unique_ptr<LocalStore>(new LocalStore(std::move(components)));
}

LocalStore::LocalStore(std::unique_ptr<Components> components)
    : components_(std::move(components)) {}

LocalStore::~LocalStore() = default;

Task<Status> LocalStore::put(std::vector<EncodedObject> objects, ObjectClass object_class,
                             GcEpoch epoch, Priority priority) {
  observe_epoch(epoch);
  for (DropCandidates& candidates : components_->drop_candidates) {
    for (const EncodedObject& object : objects) candidates.keys.erase(object.hash);
  }
  CommitSet commits;
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_slice(objects, [&](auto slice, size_t /*first*/) {
    return components_->put_slice(slice, object_class, priority, /*is_used=*/true, commits);
  }));
  // The connection can now receive into the same buffer again, which is still in the cache.
  objects.clear();
  VARVE_CO_RETURN_IF_ERROR(co_await components_->put_marks.wait_until_durable());
  co_return co_await commits.wait_until_durable();
}

Task<Status> LocalStore::put_unused(EncodedObject object, ObjectClass object_class, GcEpoch epoch,
                                    Priority priority) {
  observe_epoch(epoch);
  if (!components_->writer.is_queued(object.hash)) {
    const UnusedKeys::WatchId watch_id = components_->unused_keys.begin_watch(object.hash);
    const Result<std::vector<bool>> is_present = co_await contains(std::vector(1, object.hash));
    components_->unused_keys.end_watch(object.hash, watch_id,
                                       is_present.ok() && !is_present->front());
  }
  CommitSet commits;
  VARVE_CO_RETURN_IF_ERROR(get_device_status());
  VARVE_CO_RETURN_IF_ERROR(co_await components_->put_slice(std::span(&object, 1), object_class,
                                                           priority, /*is_used=*/false, commits));
  co_return co_await commits.wait_until_durable();
}

Task<Result<std::vector<bool>>> LocalStore::probe(std::vector<Hash> hashes, GcEpoch epoch) {
  observe_epoch(epoch);
  for (DropCandidates& candidates : components_->drop_candidates) {
    for (const Hash& hash : hashes) candidates.keys.erase(hash);
  }
  std::vector<bool> is_present;
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_slice(hashes, [&](auto slice, size_t /*first*/) -> Task<Status> {
        VARVE_CO_ASSIGN_OR_RETURN(const auto locations,
                                  co_await components_->index_reader.find(slice));
        for (size_t index = 0; index < slice.size(); ++index) {
          if (locations[index]) {
            components_->acknowledge_duplicate({slice[index], *locations[index]});
          }
          // A queued object is not durable yet, and the sender omits the bytes of a present one.
          is_present.push_back(locations[index] || (!is_rule_enforced("store.probe_only_synced") &&
                                                    components_->writer.is_queued(slice[index])));
        }
        co_return Status();
      }));
  VARVE_CO_RETURN_IF_ERROR(co_await components_->put_marks.wait_until_durable());
  co_return is_present;
}

Task<Result<std::vector<bool>>> LocalStore::contains(std::vector<Hash> hashes) {
  return components_->test_locations(std::move(hashes), [](const Location&) { return true; });
}

Task<Result<std::vector<bool>>> LocalStore::find_used(std::vector<Hash> hashes, GcEpoch epoch) {
  observe_epoch(epoch);
  const auto is_marked =
      std::ranges::all_of(hashes, is_fragment_key) ? &PutMarks::has_mark : &PutMarks::is_marked;
  auto is_used = co_await components_->test_locations(
      hashes, std::bind_front(is_marked, &components_->put_marks));
  for (size_t index = 0; is_used.ok() && index < hashes.size(); ++index) {
    if (components_->unused_keys.contains(hashes[index])) (*is_used)[index] = false;
  }
  if (get_epoch() == epoch) co_return is_used;
  co_return make_error(StatusCode::kAborted, "epoch={} was ended by epoch={}", epoch, get_epoch());
}

Task<Result<std::vector<std::optional<EncodedObject>>>> LocalStore::get(std::vector<Hash> hashes,
                                                                        Verification verification,
                                                                        Priority priority) {
  std::vector<std::optional<EncodedObject>> objects(hashes.size());
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_slice(hashes, [&](auto slice, size_t first) {
    return components_->get_slice(slice, std::span(objects).subspan(first, slice.size()),
                                  verification, priority);
  }));
  co_return objects;
}

Task<Result<std::vector<std::vector<Hash>>>> LocalStore::group_by_location(std::vector<Hash> hashes,
                                                                           uint64_t max_bytes) {
  // A list per pack keeps each sort short.
  std::map<PackId, std::vector<IndexEntry>> entries_by_pack;
  for (const auto slice : split_into_slices(std::span(hashes), slice_object_count)) {
    co_await yield_if_due(Priority::repair);
    VARVE_CO_ASSIGN_OR_RETURN(const auto locations, co_await components_->index_reader.find(slice));
    for (size_t index = 0; index < slice.size(); ++index) {
      const Location location = locations[index].value_or(Location());
      entries_by_pack[location.pack_id].push_back({slice[index], location});
    }
  }
  std::vector<IndexEntry> entries;
  entries.reserve(hashes.size());
  for (auto& [pack_id, pack_entries] : entries_by_pack) {
    co_await yield_if_due(Priority::repair);
    std::ranges::sort(pack_entries, {}, [](const auto& entry) { return entry.location.ordinal; });
    entries.insert(entries.end(), pack_entries.begin(), pack_entries.end());
  }
  std::vector<std::vector<Hash>> batches;
  for (std::span<const IndexEntry> rest = entries; !rest.empty();) {
    std::ranges::transform(take_entry_batch(rest, max_bytes),
                           std::back_inserter(batches.emplace_back()), &IndexEntry::hash);
  }
  co_return batches;
}

Task<Result<HashPage>> LocalStore::list_partition(PartitionIndex partition, uint64_t cursor) {
  KeyRange range = KeyRange::from_partitions(partition, partition);
  if (partition >= partition_count || cursor > range.last_key) {
    co_return make_error(StatusCode::kInvalidArgument,
                         "partition={} with cursor={} is out of range", partition, cursor);
  }
  range.first_key = std::max(range.first_key, cursor);
  co_return co_await components_->finder.list_keys(
      range, [](const IndexEntry& entry) { return !is_fragment_key(entry.hash); });
}

Task<Result<HashPage>> LocalStore::list_fragments(uint64_t first_key, uint64_t last_key) {
  return components_->finder.list_keys(
      {first_key, last_key}, [](const IndexEntry& entry) { return is_fragment_key(entry.hash); });
}

Task<Result<uint64_t>> LocalStore::sum_fragment_sizes(uint64_t first_key, uint64_t last_key) {
  return components_->finder.sum_fragment_sizes({first_key, last_key});
}

Task<Result<HashPage>> LocalStore::list_locators(uint64_t cursor) {
  return components_->finder.list_keys({cursor, UINT64_MAX}, [](const IndexEntry& entry) {
    return entry.location.stored_size == 0;
  });
}

Task<Result<std::vector<PrefixMatch>>> LocalStore::find_by_prefix(std::vector<Hash> hashes) {
  return components_->finder.find_by_prefix(std::move(hashes));
}

Task<Result<std::vector<EncodedObject>>> LocalStore::get_or_locate(std::vector<Hash> hashes,
                                                                   Priority priority) {
  return components_->finder.get_or_locate(std::move(hashes), priority);
}

std::vector<DirectRead> LocalStore::plan_direct_reads(std::span<const Hash> hashes) {
  return components_->finder.plan_direct_reads(hashes);
}

Task<Result<std::vector<Buffer>>> LocalStore::read_ranges(std::vector<RecordRange> ranges,
                                                          Priority priority) {
  return components_->finder.read_ranges(std::move(ranges), priority);
}

std::vector<PartitionSize> LocalStore::estimate_partition_sizes() const {
  return components_->index_reader.estimate_partition_sizes();
}

Task<Status> LocalStore::drop(std::vector<Hash> hashes, GcEpoch epoch,
                              std::function<bool()> is_allowed) {
  observe_epoch(epoch);
  DropFilter filter{.is_allowed = std::move(is_allowed)};
  co_return co_await components_->drop_objects(std::move(hashes), epoch, std::move(filter));
}

Task<Status> LocalStore::drop_unused(std::vector<Hash> hashes, GcEpoch epoch) {
  observe_epoch(epoch);
  DropFilter filter{.is_kept = [this](const IndexEntry& entry) {
    return components_->put_marks.is_marked(entry.location) &&
           is_rule_enforced("stripe.used_locator_is_kept");
  }};
  co_return co_await components_->drop_objects(std::move(hashes), epoch, std::move(filter));
}

void LocalStore::track_candidates(DropCandidates& candidates) {
  components_->drop_candidates.push_back(candidates);
}

Task<Status> LocalStore::drop_candidates(std::vector<Hash> hashes,
                                         const DropCandidates& candidates) {
  const auto is_kept = [&candidates](const IndexEntry& entry) {
    return !candidates.keys.contains(entry.hash);
  };
  return components_->drop_objects(std::move(hashes), get_epoch(), {.is_kept = is_kept});
}

DeviceScheduler& LocalStore::get_device_scheduler() { return components_->device; }

bool LocalStore::is_busy() const { return components_->device.is_contended(Priority::repair); }

Task<Result<LossReport>> LocalStore::scrub(uint64_t bytes_per_second) {
  if (bytes_per_second == 0) co_return absl::InvalidArgumentError("bytes_per_second is zero");
  Status status;
  for (const PackId pack_id : components_->table.list_packs()) {
    VARVE_CO_RETURN_IF_ERROR(get_device_status());
    status.Update(co_await components_->scrub_pack(pack_id, bytes_per_second));
  }
  VARVE_CO_RETURN_IF_ERROR(status);
  co_return take_loss_report();
}

LossReport LocalStore::take_loss_report() {
  // The cleanup saves the deletion marks, so that a restart does not revive the damaged copies.
  components_->is_cleanup_due |= components_->table.has_losses();
  return components_->table.take_loss_report();
}

uint64_t LocalStore::get_loss_count() const { return components_->table.get_loss_count(); }

void LocalStore::confirm_losses(uint64_t loss_count) {
  components_->is_cleanup_due |= components_->table.confirm_losses(loss_count);
}

Task<Status> LocalStore::save_deletion_marks() {
  // Only a closed pack has a saved state, and recovery does not verify every hash.
  VARVE_CO_RETURN_IF_ERROR(
      ignore_full_device(co_await components_->compactor.close_pack_with_garbage()));
  co_return co_await components_->table.save();
}

bool LocalStore::has_replaced_directory() const {
  return components_->files.has_replaced_directory();
}

Task<Status> LocalStore::clear_replacement_flag() {
  return components_->files.clear_replacement_flag();
}

StoreId LocalStore::get_store_id() const { return components_->files.get_store_id(); }

void LocalStore::skip_to_pack(PackId pack_id) { components_->writer.skip_to_pack(pack_id); }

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
