#include "store/client/store_client.h"

#include <absl/container/flat_hash_set.h>

#include "base/safety_rule.h"
#include "base/slices.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"
#include "store/placement/space_budget.h"

namespace varve::store {

namespace {

// The most hashes that a call processes without yielding the event loop.
constexpr size_t max_slice_hash_count = 1024;
// The objects of one put, apart from locators, that are replicated at a time. Log batches queue
// behind them in the network and on the devices.
constexpr size_t max_replicated_payload_count = 2560;
constexpr size_t retained_hashes_per_node = 256;
constexpr size_t max_retain_concurrency = 4;
constexpr size_t max_rewrite_count = 128;
constexpr size_t max_rewritten_block_count = 4096;

// Records the removed objects in duplicates, unless that is null.
Task<> remove_duplicates(Runtime& runtime, std::vector<EncodedObject>& objects,
                         DuplicateFilter* duplicates) {
  absl::flat_hash_set<Hash> hashes(objects.size());
  size_t unique_count = 0;
  for (size_t index = 0; index < objects.size(); ++index) {
    if (index > 0 && index % (4 * max_slice_hash_count) == 0)
      co_await runtime.wait_for_next_iteration();
    if (hashes.insert(objects[index].hash).second) {
      objects[unique_count++] = std::move(objects[index]);
    } else if (duplicates != nullptr) {
      duplicates->insert(objects[index].hash);
    }
  }
  objects.resize(unique_count);
}

// Otherwise a loop that was idle between two shortages would not wait in the second.
Task<> reset_stale_space_deadline(const StoreClient& client,
                                  const std::optional<MonotonicTime>& deadline) {
  while (true) {
    co_await sleep_for(1s);
    if (deadline) client.awaits_nodes_with_space();
  }
}

}  // namespace

StoreClient::StoreClient(meta::NodeContext context, ObjectCache& cache, StoreClientOptions options)
    : context_(context),
      cache_(cache),
      options_(options),
      probe_policy_(options.min_duplicate_ratio_for_probing),
      placement_(context.meta),
      peers_(context, placement_, options_, &offset_recorder_),
      fetcher_(context, placement_, peers_, cache, options_) {
  tasks_.spawn(poll_headroom_once_needed());
}

// The polls of an idle loop would open a connection to every store node.
Task<> StoreClient::poll_headroom_once_needed() {
  co_await is_headroom_needed_.wait_for_value();
  open_connections();
  tasks_.spawn(reset_stale_space_deadline(*this, space_deadline_));
  co_await peers_.poll_headroom();
}

Task<Status> StoreClient::put(std::vector<EncodedObject> objects, ObjectClass object_class,
                              GcEpoch gc_epoch, Priority priority) {
  if (delegate_ == nullptr)
    co_return co_await run_put(std::move(objects), object_class, gc_epoch, priority);
  const auto [status, headroom] = co_await run_on(
      delegate_->context_.runtime, *delegate_tasks_,
      [delegate = delegate_, objects = std::move(objects), object_class, gc_epoch,
       priority]() mutable -> Task<std::pair<Status, HeadroomEstimator>> {
        Status status =
            co_await delegate->run_put(std::move(objects), object_class, gc_epoch, priority);
        co_return std::pair(std::move(status), delegate->peers_.get_headroom_estimator());
      });
  // Polling alone would notice too late that a fast writer fills the store.
  peers_.get_headroom_estimator().add_samples(headroom);
  co_return status;
}

Task<Status> StoreClient::run_put(std::vector<EncodedObject> objects, ObjectClass object_class,
                                  GcEpoch gc_epoch, Priority priority) {
  const bool skips_lookup = object_class == ObjectClass::moved_block;
  if (skips_lookup) object_class = ObjectClass::block;
  const bool may_use_stripes =
      object_class == ObjectClass::block && !placement_.get_table()->groups.empty();
  co_await remove_duplicates(context_.runtime, objects,
                             may_use_stripes ? &cache_.get_duplicates() : nullptr);
  StorePeers::Request request{.priority = priority, .gc_epoch = gc_epoch};
  // Compaction may use the reserve too, since it frees more than it takes.
  request.object_class = priority == Priority::compaction ? ObjectClass::metadata : object_class;
  if (!may_use_stripes) co_return co_await replicate_records(request, std::move(objects));
  co_return co_await block_putter_.put_blocks(request, std::move(objects), skips_lookup);
}

Task<Status> StoreClient::replicate_records(StorePeers::Request request,
                                            std::vector<EncodedObject> objects) {
  for (std::span<EncodedObject> rest = objects; !rest.empty();) {
    size_t count = 0;
    for (size_t payload_count = 0;
         count < rest.size() && payload_count < max_replicated_payload_count; ++count) {
      payload_count += rest[count].bytes.empty() ? 0 : 1;
    }
    VARVE_CO_RETURN_IF_ERROR(co_await replicate_part(request, rest.first(count)));
    rest = rest.subspan(count);
  }
  co_return Status();
}

Task<Status> StoreClient::replicate_part(StorePeers::Request request,
                                         std::span<EncodedObject> objects) {
  std::optional<MonotonicTime> deadline;
  while (true) {
    const TableVersion version = placement_.get_table()->version;
    PutOperation operation({context_, placement_, peers_, probe_policy_, options_}, objects,
                           request.object_class, request.gc_epoch, request.priority);
    const Status status = co_await operation.run();
    if (status.ok() || absl::IsResourceExhausted(status)) co_return status;
    const MonotonicTime now = context_.runtime.get_monotonic_time();
    if (!deadline) deadline = now + options_.retry_timeout;
    if (now >= *deadline) co_return Status(StatusCode::kUnavailable, status.message());
    size_t unstored_count = 0;
    for (size_t index = 0; index < objects.size(); ++index) {
      if (!operation.is_stored(index)) objects[unstored_count++] = std::move(objects[index]);
    }
    objects = objects.first(unstored_count);
    if (placement_.get_table()->version == version) {
      co_await placement_.wait_for_change(options_.retry_delay);
    }
  }
}

Task<Status> StoreClient::retain(std::vector<Hash> hashes, GcEpoch gc_epoch) {
  std::erase(hashes, Hash{});
  if (delegate_ != nullptr) {
    co_return co_await run_on(
        delegate_->context_.runtime, *delegate_tasks_,
        [delegate = delegate_, hashes = std::move(hashes), gc_epoch]() mutable {
          return delegate->retain(std::move(hashes), gc_epoch);
        });
  }
  // Each slice sends up to three messages to every node.
  const auto slices = split_into_slices(
      std::span(hashes),
      std::max(max_slice_hash_count, retained_hashes_per_node * get_node_count()));
  co_return co_await for_each_concurrently(
      slices.size(), max_retain_concurrency,
      [&](size_t index) { return retain_slice(slices[index], gc_epoch); });
}

Task<Result<PutSession>> StoreClient::call_offset_recorder(
    Task<Result<PutSession>> (OffsetRecorder::*method)()) {
  if (delegate_ == nullptr) return (offset_recorder_.*method)();
  return run_on(delegate_->context_.runtime, *delegate_tasks_,
                [delegate = delegate_, method] { return (delegate->offset_recorder_.*method)(); });
}

Task<Status> StoreClient::retain_slice(std::span<const Hash> hashes, GcEpoch gc_epoch) {
  std::vector<Hash> unconfirmed_hashes = co_await find_unconfirmed_hashes(hashes, gc_epoch);
  if (!unconfirmed_hashes.empty() && !placement_.get_table()->groups.empty()) {
    StorePeers::Request request{.priority = Priority::fold, .gc_epoch = gc_epoch};
    request.object_class = ObjectClass::metadata;
    VARVE_CO_ASSIGN_OR_RETURN(BlockPutter::UnconfirmedHashes unconfirmed,
                              co_await block_putter_.retain_blocks(request, unconfirmed_hashes));
    unconfirmed_hashes = std::move(unconfirmed.other_objects);
    // One late or failed node leaves most stripes unconfirmed, so these can be a whole fold.
    for (const auto slice :
         split_into_slices(std::span(unconfirmed.striped_blocks), max_rewritten_block_count)) {
      VARVE_CO_ASSIGN_OR_RETURN(auto blocks, co_await load_objects(slice));
      request.priority = Priority::client;
      VARVE_CO_RETURN_IF_ERROR(
          co_await block_putter_.put_blocks(request, std::move(blocks), /*skips_lookup=*/true));
    }
  }
  for (const auto slice : split_into_slices(std::span(unconfirmed_hashes), max_rewrite_count)) {
    VARVE_CO_ASSIGN_OR_RETURN(auto objects, co_await load_objects(slice));
    VARVE_CO_RETURN_IF_ERROR(
        co_await put(std::move(objects), ObjectClass::metadata, gc_epoch, Priority::client));
  }
  co_return Status();
}

Task<std::vector<Hash>> StoreClient::find_unconfirmed_hashes(std::span<const Hash> hashes,
                                                             GcEpoch gc_epoch) {
  const std::shared_ptr<const PartitionTable> table = placement_.get_table();
  std::map<NodeId, std::vector<size_t>> indexes_by_owner;
  for (size_t index = 0; index < hashes.size(); ++index) {
    for (const NodeId id : table->get_entry(hashes[index]).owners) {
      indexes_by_owner[id].push_back(index);
    }
  }
  std::vector<size_t> confirmation_counts(hashes.size());
  size_t awaited_count = 0;
  Condition has_changed;
  const auto probe_owner = [&](NodeId id, const std::vector<size_t>& indexes) -> Task<> {
    bool is_awaited = true;
    const auto stop_awaiting = [&] {
      if (std::exchange(is_awaited, false)) --awaited_count;
      has_changed.notify_all();
    };
    ++awaited_count;
    std::vector<Hash> owned_hashes(indexes.size());
    std::ranges::transform(indexes, owned_hashes.begin(), [&](size_t i) { return hashes[i]; });
    const StorePeers::Request request{id, Priority::fold, table->version, gc_epoch, stop_awaiting};
    const auto is_present = co_await peers_.probe(request, std::move(owned_hashes));
    for (size_t position = 0; is_present.ok() && position < indexes.size(); ++position) {
      if ((*is_present)[position]) ++confirmation_counts[indexes[position]];
    }
    stop_awaiting();
  };
  TaskGroup probes;
  for (const auto& [id, indexes] : indexes_by_owner) {
    if (peers_.is_writable(id)) probes.spawn(probe_owner(id, indexes));
  }
  while (awaited_count > 0) co_await has_changed.wait();
  std::vector<Hash> unconfirmed_hashes;
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (confirmation_counts[index] < copy_count) unconfirmed_hashes.push_back(hashes[index]);
  }
  co_return unconfirmed_hashes;
}

Task<Result<std::vector<EncodedObject>>> StoreClient::load_objects(std::span<const Hash> hashes) {
  Result<std::vector<Buffer>> contents =
      co_await get_many(std::vector(hashes.begin(), hashes.end()), CachePolicy::bypass);
  // The caller can redo its work, which is better than waiting for a node that may have a copy.
  if (!contents.ok()) co_return Status(StatusCode::kNotFound, contents.status().message());
  std::vector<EncodedObject> objects = co_await run_in_worker(
      [contents = *std::move(contents)] { return encode_objects(contents); });
  co_await remove_duplicates(context_.runtime, objects, nullptr);
  co_return objects;
}

bool StoreClient::is_full() const {
  return !awaits_nodes_with_space() && lacks_nodes_with_space(/*counts_down_nodes=*/false);
}

// ENOSPC pauses a VM until an administrator resumes it, which neither a node's restart nor garbage
// must cause.
bool StoreClient::awaits_nodes_with_space() const {
  constexpr Duration max_wait = 1min;
  if (!lacks_nodes_with_space(/*counts_down_nodes=*/false)) {
    space_deadline_.reset();
    return false;
  }
  const bool awaits_collection =
      placement_.may_collection_free_space() && is_rule_enforced("store.write_awaits_collection");
  if (!awaits_collection && lacks_nodes_with_space(/*counts_down_nodes=*/true)) {
    space_deadline_.reset();
    return false;
  }
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  if (!space_deadline_) space_deadline_ = now + max_wait;
  return now < *space_deadline_;
}

bool StoreClient::lacks_nodes_with_space(bool counts_down_nodes) const {
  return store::lacks_nodes_with_space(placement_, context_.membership, counts_down_nodes);
}

uint64_t StoreClient::estimate_headroom_per_node() const {
  is_headroom_needed_.set_value(true);
  const uint64_t byte_count = peers_.get_headroom_bytes().value_or(UINT64_MAX) / copy_count;
  return static_cast<uint64_t>(byte_count * peers_.get_store_nodes_per_server());
}

ClientSpace StoreClient::estimate_client_space() const {
  const std::optional<uint64_t> headroom_bytes = peers_.get_headroom_bytes();
  if (!headroom_bytes) return {};
  const PartitionTable& table = *placement_.get_table();
  auto& [version, capacity_bytes] = mean_capacity_;
  if (std::exchange(version, table.version) != table.version) {
    capacity_bytes = 0;
    for (const auto& [id, member] : table.members)
      capacity_bytes += member.capacity_bytes / table.members.size();
  }
  const auto scale = [&](uint64_t bytes) {
    return static_cast<uint64_t>(bytes * peers_.get_store_nodes_per_server());
  };
  return {scale(subtract_saturating(*headroom_bytes, compute_fold_reserve(capacity_bytes))),
          scale(capacity_bytes), placement_.may_collection_free_space()};
}

Task<> StoreClient::wait_for_table() {
  while (placement_.get_table()->version == TableVersion{}) co_await placement_.wait_for_change();
}

}  // namespace varve::store
