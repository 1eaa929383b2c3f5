#include "store_cluster/stripe_cluster.h"

#include <absl/cleanup/cleanup.h>

#include "support/status_matchers.h"

namespace varve::store {

namespace {

StoreClusterOptions enable_stripes(StoreClusterOptions options) {
  options.layout = BlockLayout::stripes;
  options.client.min_stripe_block_count = 1;
  options.cache_bytes = options.cache_bytes.value_or(kibibyte);
  return options;
}

}  // namespace

StripeCluster::StripeCluster(const StoreClusterOptions& options)
    : StoreCluster(enable_stripes(options)),
      collector_options_{.request_timeout = options.client.request_timeout} {
  set_collector_node(get_client_node());
}

void StripeCluster::set_collector_node(SimulatedNode& node) {
  collector_node_ = &node;
  placement_ = &node.create_object<PlacementView>(node.get_context().meta);
  peers_ = &node.create_object<StorePeers>(node.get_context(), *placement_, collector_options_);
  run_for(100ms);
}

std::map<Hash, std::set<NodeId>> StripeCluster::find_records(const Hash& hash) {
  std::map<Hash, std::set<NodeId>> holders;
  for (const NodeId id : get_running_store_ids()) {
    const auto matches = run(get_store_node(id).call(find_store(id)->find_by_prefix({hash})));
    for (const PrefixMatch& match : matches.value()) holders[match.key].insert(id);
  }
  // A node that has the object does not return its locators.
  for (auto& [key, ids] : holders) {
    for (const NodeId id :
         holders.contains(hash) && key != hash ? holders[hash] : std::set<NodeId>()) {
      if (run(get_store_node(id).call(find_store(id)->contains({key})))->front()) ids.insert(id);
    }
  }
  return holders;
}

FragmentRange StripeCluster::get_locator(const EncodedObject& block) {
  std::optional<FragmentRange> newest;
  for (const auto& [key, holders] : find_records(block.hash)) {
    if (key != block.hash) newest = std::max(newest, std::optional(decode_locator_key(key)));
  }
  VARVE_CHECK(newest.has_value(), "hash={} has no locator", format_hash(block.hash));
  return newest.value_or(FragmentRange());
}

std::vector<NodeId> StripeCluster::get_members(const EncodedObject& block) {
  return read_table().groups[get_locator(block).fragment_id.stripe_id.group_index].members;
}

void StripeCluster::drop_fragment(FragmentId id) {
  const NodeId node_id = read_table().groups[id.stripe_id.group_index].members[id.index];
  LocalStore& store = *find_store(node_id);
  EXPECT_OK(
      run(get_store_node(node_id).call(store.drop({encode_fragment_key(id)}, store.get_epoch()))));
}

bool StripeCluster::is_stripe_complete(const PartitionTable& table, StripeId id) {
  const size_t width = table.groups[id.group_index].code.get_width();
  std::set<NodeId> holders;
  for (FragmentIndex index = 0; index < width; ++index) {
    auto records = find_records(encode_fragment_key({id, index}));
    if (records.empty()) return false;
    holders.merge(records.begin()->second);
  }
  return holders.size() >= width;
}

Status StripeCluster::check_redundancy(const Objects& blocks) {
  // A record that moved during the count could be missed.
  const auto block_id = get_network().block({simulator::LinkFilter{}});
  const absl::Cleanup unblock = [&] { get_network().unblock(block_id); };
  const PartitionTable table = read_table();
  for (const EncodedObject& block : blocks) {
    const auto is_redundant = [&](const auto& record) {
      const auto& [key, holders] = record;
      return holders.size() >= copy_count &&
             (key == block.hash ||
              is_stripe_complete(table, decode_locator_key(key).fragment_id.stripe_id));
    };
    if (std::ranges::any_of(find_records(block.hash), is_redundant)) continue;
    return make_error(StatusCode::kDataLoss, "block index={} lacks redundancy",
                      &block - blocks.data());
  }
  return {};
}

Status StripeCluster::wait_and_check_redundancy(const Objects& blocks) {
  run_for(500ms);
  VARVE_RETURN_IF_ERROR(wait_until_repaired());
  VARVE_RETURN_IF_ERROR(check_redundancy(blocks));
  return read_and_compare(blocks);
}

Task<Status> StripeCluster::collect_stripes(GcEpoch epoch, std::vector<Hash> live_hashes,
                                            std::optional<Breakpoint> breakpoint,
                                            ObjectStore& destination) {
  std::ranges::sort(live_hashes);
  int request_count = 0;
  const auto find_live_blocks = [&](std::vector<Hash> hashes) -> Task<std::vector<bool>> {
    if (breakpoint && request_count++ == get_value(breakpoint->position)) {
      breakpoint->is_reached.set_value(true);
      co_await breakpoint->may_continue.wait_for_value();
    }
    std::vector<bool> is_live(hashes.size());
    for (size_t index = 0; index < hashes.size(); ++index) {
      is_live[index] = std::ranges::binary_search(live_hashes, hashes[index]);
    }
    co_return is_live;
  };
  const auto has_all_live_blocks = [&]() -> Task<bool> {
    co_return (co_await destination.get_many(live_hashes, CachePolicy::bypass)).ok();
  };
  Status status;
  meta::NodeContext context = collector_node_->get_context();
  for (const NodeId id : get_store_ids()) {
    context.node_id = id;
    StripeCollector collector(context, *placement_, *peers_, destination,
                              {.epoch = epoch,
                               .find_live_blocks = find_live_blocks,
                               .max_garbage_ratio = 0.2,
                               .has_all_live_blocks = has_all_live_blocks});
    status.Update(co_await collector.collect_stripes());
  }
  co_return status;
}

uint64_t StripeCluster::collect_scheduled(GcEpoch epoch, const Objects& live_blocks,
                                          std::optional<GarbageBudget> budget,
                                          Duration recompression_age) {
  std::vector<Hash> live_hashes = collect_hashes(live_blocks);
  std::ranges::sort(live_hashes);
  const auto find_live_blocks = [&](std::vector<Hash> hashes) -> Task<std::vector<bool>> {
    std::vector<bool> is_live(hashes.size());
    for (size_t index = 0; index < hashes.size(); ++index)
      is_live[index] = std::ranges::binary_search(live_hashes, hashes[index]);
    co_return is_live;
  };
  const auto collect_on_nodes = [&]() -> Task<uint64_t> {
    uint64_t copied_bytes = 0;
    meta::NodeContext context = get_client_node().get_context();
    for (const NodeId id : get_store_ids()) {
      context.node_id = id;
      const double ratio = select_max_garbage_ratio(find_store(id)->get_usage(), false);
      StripeCollector collector(context, *placement_, *peers_, get_client(),
                                {.epoch = epoch,
                                 .find_live_blocks = find_live_blocks,
                                 .max_garbage_ratio = ratio,
                                 .budget = budget,
                                 .recompression_age = recompression_age});
      const Status status = co_await collector.collect_stripes();
      EXPECT_EQ(status, Status());
      copied_bytes += collector.get_result().copied_bytes;
    }
    co_return copied_bytes;
  };
  return call(collect_on_nodes());
}

Future<Status> StripeCluster::start_collection(GcEpoch epoch, const Objects& live_blocks,
                                               std::optional<Breakpoint> breakpoint,
                                               ObjectStore* destination) {
  Future<Status> result =
      start_call(collect_stripes(epoch, collect_hashes(live_blocks), breakpoint,
                                 destination != nullptr ? *destination : get_client()),
                 collector_node_);
  if (breakpoint) run(breakpoint->is_reached.wait_for_value());
  return result;
}

GcEpoch StripeCluster::begin_epoch() {
  const GcEpoch epoch = increment_gc_epoch();
  for (const NodeId id : get_running_store_ids()) {
    get_store_node(id).get_runtime().run_in_scope([&] { find_store(id)->observe_epoch(epoch); });
  }
  run_for(50ms);
  return epoch;
}

size_t StripeCluster::count_drop_lists() {
  return call(get_client_node().get_context().meta.list(drop_list_key_prefix))->entries.size();
}

Status StripeCluster::run_cycle(const Objects& live_blocks) {
  const GcEpoch epoch = begin_epoch();
  collect_garbage(epoch, live_blocks);
  return run(start_collection(epoch, live_blocks).wait_for_value());
}

}  // namespace varve::store
