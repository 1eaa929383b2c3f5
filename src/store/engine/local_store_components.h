#pragma once

#include "store/engine/compactor.h"
#include "store/engine/local_store.h"
#include "store/engine/local_store_recovery.h"
#include "store/engine/record_finder.h"
#include "store/engine/sweeper.h"

// Private to the files that implement LocalStore.

namespace varve::store {

// The objects of a request that are handled in one loop iteration of the event loop.
constexpr size_t slice_object_count = 256;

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

// The parts of the store, each of which uses only earlier ones, and the operations that span them.
struct LocalStore::Components {
  Components(LocalStoreOptions store_options, IndexOptions index_options, Runtime& runtime)
      : options(std::move(store_options)),
        files(runtime.get_file_system(), options),
        device(runtime, options.scheduler, options.directories.size()),
        index_state(options, std::move(index_options)) {}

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
  const std::shared_ptr<PackTable> shared_table = std::make_shared<PackTable>(files);
  PackTable& table = *shared_table;
  IndexState index_state;
  IndexWriter index_writer{options, files, table, index_state};
  IndexReader index_reader{options, files, table, index_state};
  PackReader reader{options, files, table, device};
  RecordFinder finder{index_reader, reader};
  PackWriter writer{options, files, table, index_writer, device};
  SpaceManager space{options, files, table, index_writer, writer};
  PackList pack_list{options, files, table, space};
  HoleTokens hole_tokens{files};
  StoreRecovery recovery{files, table, pack_list, hole_tokens, index_writer, reader};
  PutMarks put_marks{files, table, space};
  UnusedKeys& unused_keys = put_marks.get_unused_keys();
  SavedMarks saved_marks{files, index_state, index_reader, space};
  Sweeper sweeper{options, table, index_state, index_reader, put_marks, saved_marks};
  Semaphore sweep_mutex{1};
  Compactor compactor{options,      files,  table,  pack_list, hole_tokens,
                      index_writer, reader, writer, space,     device};
  IntrusiveList<DropCandidates> drop_candidates;
  bool is_cleanup_due = false;
  bool is_cleanup_requested = false;
  uint64_t dropped_bytes = 0;  // Since the start of the last cleanup.
  Condition has_cleanup_request;
  TaskGroup tasks;
};

}  // namespace varve::store
