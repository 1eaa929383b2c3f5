#include "store/stripe/copy_converter.h"

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "base/slices.h"
#include "runtime/cross_thread.h"
#include "store/client/stripe_writer.h"
#include "store/object_encoding.h"
#include "store/stripe/stripe_compactor.h"

namespace varve::store {

namespace {

constexpr size_t batch_block_count = 4096;
// The keys are converted in this many parts, from a random one, which serves as a sample.
constexpr uint64_t part_count = 16;
// A cluster that has just changed its layout must not delay the next cycle for days.
constexpr Duration max_duration = 1h;
// Copies of fewer than one block in this many take under 1% more space than stripes.
constexpr uint64_t records_per_negligible_block = 200;

}  // namespace

CopyConverter::CopyConverter(meta::NodeContext context, PlacementView& placement, StorePeers& peers,
                             ObjectStore& cluster_store, ConversionOptions options)
    : context_(context),
      placement_(placement),
      peers_(peers),
      cluster_store_(cluster_store),
      options_(std::move(options)),
      fragments_(context, placement, peers) {}

// A stripe takes space before the compaction of packs frees that of the copies. An owner that is
// down would keep its copies, and repair would spread them again.
bool CopyConverter::may_convert() const {
  const PartitionTable& table = *placement_.get_table();
  const auto is_writable = [&](const auto& member) { return peers_.is_writable(member.first); };
  return estimate_put_expansion(placement_, peers_) < copy_count &&
         std::ranges::all_of(table.members, is_writable) && !placement_.has_full_nodes();
}

Task<Status> CopyConverter::convert_copies() {
  constexpr uint64_t part_size = UINT64_MAX / part_count + 1;
  const uint64_t first_part = context_.runtime.get_random() % part_count;
  for (uint64_t step = 0; step < part_count; ++step) {
    const uint64_t first_key = (first_part + step) % part_count * part_size;
    VARVE_CO_ASSIGN_OR_RETURN(const uint64_t record_count,
                              co_await convert_range({first_key, first_key + (part_size - 1)}));
    const uint64_t estimated_count =
        (converted_block_count_ + blocks_.size()) * copy_count * part_count / (step + 1);
    if (!options_.is_thorough && estimated_count * records_per_negligible_block <= record_count)
      break;
  }
  if (blocks_.size() < options_.min_block_count || !may_convert()) co_return Status();
  co_return co_await write_blocks();
}

Task<Result<uint64_t>> CopyConverter::convert_range(InventoryRange range) {
  const StorePeers::Request request{
      .node_id = context_.node_id, .priority = Priority::marking, .gc_epoch = options_.epoch};
  SmallObjectListHeader header;
  while (may_convert() && (options_.is_thorough ||
                           context_.runtime.get_monotonic_time() < start_time_ + max_duration)) {
    BufferChain payload{Buffer::copy_from(get_object_bytes(range))};
    VARVE_CO_ASSIGN_OR_RETURN(
        const Buffer response,
        co_await peers_.exchange_messages(request, list_small_objects_method, std::move(payload)));
    ByteReader reader(response);
    header = reader.read<SmallObjectListHeader>();
    if (!reader.is_valid() || header.last_key < range.first_key)
      co_return absl::InvalidArgumentError("a list of small objects has an invalid header");
    VARVE_CO_ASSIGN_OR_RETURN(const auto hashes, parse_array<Hash>(response.slice(sizeof(header))));
    VARVE_CO_RETURN_IF_ERROR(co_await add_blocks(hashes));
    if (header.last_key >= range.last_key) break;
    range.first_key = header.last_key + 1;
  }
  co_return header.record_count;
}

Task<Status> CopyConverter::add_blocks(std::span<const Hash> hashes) {
  const StorePeers::Request request{.node_id = context_.node_id, .priority = Priority::compaction};
  std::vector<EncodedObject> objects;
  for (const auto slice : split_into_slices(hashes, max_get_count)) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const auto records, co_await peers_.get(request, std::vector(slice.begin(), slice.end())));
    std::ranges::copy_if(records, std::back_inserter(objects),
                         [](const EncodedObject& record) { return record.size == block_size; });
  }
  // A page of a map has the size of a block too. It is incompressible, and begins with the hashes
  // of live blocks. It stays copied, since many reads depend on it.
  std::vector<Hash> queries;
  for (const EncodedObject& object : objects) {
    queries.push_back(object.hash);
    if (object.bytes.size() == block_size) queries.push_back(ByteReader(object.bytes).read<Hash>());
  }
  if (queries.empty()) co_return Status();
  const std::vector<bool> is_live = co_await options_.find_live_blocks(std::move(queries));
  auto verify = [objects] { return verify_hashes(objects); };
  const std::vector<bool> is_intact = co_await run_in_worker(std::move(verify));
  for (size_t index = 0, position = 0; index < objects.size(); ++index) {
    EncodedObject& object = objects[index];
    const bool is_object_live = is_live[position++];
    const bool is_page = object.bytes.size() == block_size && is_live[position++];
    if (!is_object_live || is_page || !is_intact[index]) continue;
    // The bytes can be a small part of a response.
    object.bytes = Buffer::copy_from(object.bytes);
    blocks_.push_back(std::move(object));
  }
  if (blocks_.size() < batch_block_count) co_return Status();
  co_return co_await write_blocks();
}

Task<Status> CopyConverter::write_blocks() {
  static prometheus::Counter& converted_blocks = get_counter(
      "varve_store_converted_blocks_total", "Blocks that collection moved from copies to stripes.");
  const std::vector<Hash> hashes = collect_hashes(blocks_);
  // If the put falls back to copies, it marks them, and they are not dropped.
  const Status status =
      co_await put_and_record(cluster_store_, std::exchange(blocks_, {}), ObjectClass::moved_block,
                              options_.epoch, Priority::compaction);
  if (is_rule_enforced("stripe.conversion_precedes_drop")) VARVE_CO_RETURN_IF_ERROR(status);
  FragmentClient::KeysByNode hashes_by_node;
  for (const Hash& hash : hashes) {
    for (const NodeId id : placement_.get_table()->get_entry(hash).owners)
      hashes_by_node[id].push_back(hash);
  }
  const FragmentClient::Request request{.priority = Priority::compaction,
                                        .gc_epoch = options_.epoch};
  co_await fragments_.send_keys(request, drop_unused_method, hashes_by_node);
  converted_block_count_ += hashes.size();
  converted_blocks.Increment(static_cast<double>(hashes.size()));
  co_return Status();
}

}  // namespace varve::store
