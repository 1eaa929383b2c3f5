#include "store/client/payload_stripes.h"

#include "base/metrics.h"
#include "base/slices.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"
#include "store/object_encoding.h"

namespace varve::store {

namespace {

// Verifying more blocks would delay the event loop by over 100 microseconds.
constexpr size_t max_inline_block_count = 16;
constexpr size_t max_concurrent_search_count = 256;

}  // namespace

PayloadStripes::PayloadStripes(meta::NodeContext context, PlacementView& placement,
                               StorePeers& peers, ObjectStore& store, BlockPutter& putter,
                               const StoreClientOptions& options)
    : context_(context),
      placement_(placement),
      peers_(peers),
      store_(store),
      putter_(putter),
      fragments_(context, placement, peers),
      reader_(context, placement, peers),
      writer_(context, placement, peers, options) {}

bool PayloadStripes::are_enabled() const {
  const PartitionTable& table = *placement_.get_table();
  return table.layout == BlockLayout::stripes &&
         !std::ranges::all_of(table.groups, &StripeGroup::exceeds_domain_limit) &&
         context_.membership.has_version(meta::ClusterVersion::v3);
}

template <typename T, typename Function>
Task<T> PayloadStripes::call_delegate(Function function) {
  if (delegate_ == nullptr) co_return co_await function(*this);
  auto [result, headroom] = co_await run_on(
      delegate_->context_.runtime, *delegate_tasks_,
      [delegate = delegate_,
       function = std::move(function)]() mutable -> Task<std::pair<T, HeadroomEstimator>> {
        T value = co_await function(*delegate);
        co_return std::pair(std::move(value), delegate->peers_.get_headroom_estimator());
      });
  peers_.get_headroom_estimator().add_samples(headroom);
  co_return std::move(result);
}

Task<Result<std::vector<FragmentRange>>> PayloadStripes::write_blocks(
    std::vector<EncodedObject> blocks, GcEpoch gc_epoch) {
  return call_delegate<Result<std::vector<FragmentRange>>>(
      [blocks = std::move(blocks), gc_epoch](PayloadStripes& stripes) mutable {
        return stripes.run_write(std::move(blocks), gc_epoch);
      });
}

// No probe follows. If a member loses its fragment before the others arrive, its restart ends the
// PutSession, and the entry counts as degraded until it is published.
Task<Result<std::vector<FragmentRange>>> PayloadStripes::run_write(
    std::vector<EncodedObject> blocks, GcEpoch gc_epoch) {
  const StorePeers::Request request{.gc_epoch = gc_epoch};
  const StripeWriter::Locators written = co_await writer_.write_blocks(request, blocks);
  std::vector<FragmentRange> locators;
  locators.reserve(written.size());
  for (const std::optional<FragmentRange>& locator : written) {
    if (!locator) co_return absl::UnavailableError("no stripe group accepts the payload");
    locators.push_back(*locator);
  }
  co_return locators;
}

Task<Result<std::vector<Buffer>>> PayloadStripes::read_blocks(std::vector<ManifestEntry> blocks) {
  VARVE_CO_ASSIGN_OR_RETURN(LoadedBlocks loaded, co_await load_blocks(blocks));
  std::vector<Buffer> contents;
  contents.reserve(blocks.size());
  for (Result<Buffer>& block : loaded.contents) {
    VARVE_CO_RETURN_IF_ERROR(block);
    contents.push_back(*std::move(block));
  }
  co_return contents;
}

// A block moves only from its stripe to a published copy, so this order cannot miss both.
Task<Result<PayloadStripes::LoadedBlocks>> PayloadStripes::load_blocks(
    std::span<const ManifestEntry> blocks) {
  LoadedBlocks loaded{std::vector<EncodedObject>(blocks.size()),
                      std::vector<Result<Buffer>>(blocks.size(), absl::UnknownError(""))};
  co_await load_from_stripes(blocks, /*is_recovery=*/false, loaded);
  co_await recover_or_look_up(blocks, loaded);
  std::vector<size_t> missing_indexes;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (!loaded.contents[index].ok()) missing_indexes.push_back(index);
  }
  const auto search_block = [&](size_t position) -> Task<Status> {
    const size_t index = missing_indexes[position];
    Result<Buffer>& contents = loaded.contents[index];
    std::vector<Hash> hashes{blocks[index].hash};
    const auto found = co_await store_.get_many(std::move(hashes), CachePolicy::bypass);
    if (found.ok()) {
      contents = found->front();
      loaded.objects[index] = std::move(encode_objects(*found).front());
    } else if (absl::IsNotFound(found.status()) && absl::IsNotFound(contents.status())) {
      contents = found.status();
    } else {
      const Status& error = absl::IsNotFound(found.status()) ? contents.status() : found.status();
      co_return absl::UnavailableError(error.message());
    }
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      missing_indexes.size(), max_concurrent_search_count, search_block));
  co_return loaded;
}

// Either waits for every node if it finds nothing, so neither may precede the other.
Task<> PayloadStripes::recover_or_look_up(std::span<const ManifestEntry> blocks,
                                          LoadedBlocks& loaded) {
  std::vector<size_t> indexes;
  std::vector<Hash> hashes;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (loaded.contents[index].ok()) continue;
    indexes.push_back(index);
    hashes.push_back(blocks[index].hash);
  }
  if (indexes.empty()) co_return;
  bool is_finished = false;
  Condition has_finished;
  const auto recover = [&]() -> Task<> {
    co_await load_from_stripes(blocks, /*is_recovery=*/true, loaded);
    is_finished = true;
    has_finished.notify_all();
  };
  const auto look_up = [&]() -> Task<> {
    const auto found = co_await store_.get_many(std::move(hashes), CachePolicy::bypass);
    if (!found.ok()) co_return;
    auto encode = [contents = *found] { return encode_objects(contents); };
    std::vector<EncodedObject> objects = co_await run_in_worker(std::move(encode));
    for (size_t position = 0; position < indexes.size(); ++position) {
      loaded.contents[indexes[position]] = (*found)[position];
      loaded.objects[indexes[position]] = std::move(objects[position]);
    }
    is_finished = true;
    has_finished.notify_all();
  };
  TaskGroup tasks;
  tasks.spawn(recover());
  tasks.spawn(look_up());
  while (!is_finished) co_await has_finished.wait();
}

Task<> PayloadStripes::load_from_stripes(std::span<const ManifestEntry> blocks, bool is_recovery,
                                         LoadedBlocks& loaded) {
  std::vector<size_t> indexes;
  std::vector<ManifestEntry> missing_blocks;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (loaded.contents[index].ok()) continue;
    indexes.push_back(index);
    missing_blocks.push_back(blocks[index]);
  }
  if (indexes.empty()) co_return;
  auto load = is_recovery
                  ? reader_.recover_blocks(missing_blocks)
                  : reader_.load_blocks(missing_blocks, RangeReader::Mode::decode_if_absent);
  StripeReader::LoadedBlocks read = co_await load;
  auto decode = [objects = read.blocks] { return decode_objects(objects); };
  std::vector<Result<Buffer>> contents;
  if (indexes.size() <= max_inline_block_count) {
    contents = decode();
  } else {
    contents = co_await run_in_worker(std::move(decode));
  }
  for (size_t position = 0; position < indexes.size(); ++position) {
    if (loaded.contents[indexes[position]].ok()) continue;  // A look-up has found it meanwhile.
    if (!read.statuses[position].ok()) contents[position] = read.statuses[position];
    loaded.contents[indexes[position]] = std::move(contents[position]);
    loaded.objects[indexes[position]] = std::move(read.blocks[position]);
  }
}

Task<Result<std::vector<EncodedObject>>> PayloadStripes::load_objects(
    std::vector<ManifestEntry> blocks) {
  static prometheus::Counter& reloaded_blocks =
      get_counter("varve_store_reloaded_payload_blocks_total",
                  "Blocks of large writes that were read from their stripes and put again.");
  VARVE_CO_ASSIGN_OR_RETURN(LoadedBlocks loaded, co_await load_blocks(blocks));
  for (size_t index = 0; index < blocks.size(); ++index) {
    EncodedObject& object = loaded.objects[index];
    if (!loaded.contents[index].ok()) object.bytes = {};
    object.checksum = compute_object_checksum(object);
  }
  reloaded_blocks.Increment(static_cast<double>(blocks.size()));
  co_return std::move(loaded.objects);
}

Task<Result<BlockPutter::Publication>> PayloadStripes::publish_blocks(
    std::vector<ManifestEntry> blocks, GcEpoch gc_epoch, Priority priority) {
  return call_delegate<Result<BlockPutter::Publication>>(
      [blocks = std::move(blocks), gc_epoch, priority](PayloadStripes& stripes) mutable {
        return stripes.run_publication(std::move(blocks), gc_epoch, priority);
      });
}

Task<Result<BlockPutter::Publication>> PayloadStripes::run_publication(
    std::vector<ManifestEntry> blocks, GcEpoch gc_epoch, Priority priority) {
  const StorePeers::Request request{.priority = priority, .gc_epoch = gc_epoch};
  co_return co_await putter_.publish_blocks(request, blocks,
                                            std::bind_front(&PayloadStripes::load_objects, this));
}

void PayloadStripes::discard_stripes(std::vector<StripeId> ids) {
  if (!ids.empty()) discard_tasks_.spawn(send_discards(std::move(ids)));
}

Task<> PayloadStripes::send_discards(std::vector<StripeId> ids) {
  static prometheus::Counter& discarded_stripes = get_counter(
      "varve_store_discarded_stripes_total",
      "Stripes of large writes that a fold dropped, since it stored their blocks elsewhere.");
  discarded_stripes.Increment(static_cast<double>(ids.size()));
  for (const auto slice : split_into_slices(std::span(ids), max_list_length)) {
    const PartitionTable& table = *placement_.get_table();
    FragmentClient::KeysByNode keys_by_node;
    for (const StripeId& id : slice) {
      if (id.group_index >= table.groups.size()) continue;
      const std::vector<NodeId>& members = table.groups[id.group_index].members;
      for (FragmentIndex index = 0; index < members.size(); ++index) {
        if (peers_.is_writable(members[index]))
          keys_by_node[members[index]].push_back(encode_fragment_key({id, index}));
      }
    }
    const StorePeers::Request request{.priority = Priority::compaction};
    co_await fragments_.send_keys(request, discard_fragments_method, keys_by_node);
  }
}

}  // namespace varve::store
