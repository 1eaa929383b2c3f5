#include "store/stripe/stripe_collector.h"

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "base/slices.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"
#include "store/stripe/restart_detector.h"

namespace varve::store {

namespace {

constexpr size_t max_concurrent_stripe_count = 4;
// An estimate sends requests to nearly every node, however few stripes it covers.
constexpr size_t stripes_per_estimate = 64;
// An estimate takes six round trips in series.
constexpr size_t max_concurrent_estimate_count = 4;
constexpr size_t batch_survivor_count = 4096;
constexpr size_t max_batch_block_count = 32 * 1024;
constexpr Duration retry_delay = 500ms;
// A younger stripe may still be waiting for its locators, which makes it look like garbage.
constexpr Duration min_age_of_used_stripe = 1min;

// Gives each group to the member that leads the fewest groups of its code so far.
std::vector<GroupIndex> list_led_groups(const PartitionTable& table, NodeId node_id) {
  std::map<std::pair<size_t, NodeId>, size_t> group_counts;
  std::vector<GroupIndex> indexes;
  for (GroupIndex index = 0; index < table.groups.size(); ++index) {
    const StripeGroup& group = table.groups[index];
    const auto get_rank = [&](NodeId id) {
      return std::pair(!table.members.contains(id), group_counts[{group.code.get_width(), id}]);
    };
    const NodeId leader_id = std::ranges::min(group.members, {}, get_rank);
    ++group_counts[{group.code.get_width(), leader_id}];
    if (leader_id == node_id) indexes.push_back(index);
  }
  return indexes;
}

bool is_decodable(const PartitionTable& table, StripeId id, const StripeInventory& inventory) {
  return inventory.count_fragments() >= table.groups[id.group_index].code.data_count;
}

std::vector<Hash> collect_entry_hashes(std::span<const ManifestEntry> entries) {
  std::vector<Hash> hashes(entries.size());
  std::ranges::transform(entries, hashes.begin(), &ManifestEntry::hash);
  return hashes;
}

void add_fragment_keys(StripeId id, const StripeInventory& inventory,
                       FragmentClient::KeysByNode& keys_by_node) {
  for (const auto& [index, node_id] : inventory.copies) {
    keys_by_node[node_id].push_back(encode_fragment_key({id, index}));
  }
}

}  // namespace

// Stripes are compacted at half garbage, so that they average about 30%, and a block is copied
// about once in its lifetime.
double select_max_garbage_ratio(const StoreUsage& usage, bool is_thorough) {
  constexpr double min_ratio = 0.1, max_ratio = 0.5;
  if (is_thorough || usage.is_full) return min_ratio;
  const double free_ratio =
      static_cast<double>(usage.headroom_bytes) / static_cast<double>(usage.stored_bytes + 1);
  return std::clamp(2 * free_ratio, min_ratio, max_ratio);
}

StripeCollector::StripeCollector(meta::NodeContext context, PlacementView& placement,
                                 StorePeers& peers, ObjectStore& store, StripeCollection collection)
    : context_(context),
      placement_(placement),
      peers_(peers),
      store_(store),
      collection_(std::move(collection)),
      id_{context.runtime.get_random()},
      request_{.priority = Priority::compaction, .gc_epoch = collection_.epoch},
      fragments_(context, placement, peers),
      ranges_(context.runtime, placement, peers, Priority::marking) {}

Task<Status> StripeCollector::collect_stripes() {
  std::vector<Selection> selections;
  for (const GroupIndex index : list_led_groups(*placement_.get_table(), context_.node_id)) {
    InventoryRange range = get_group_range(index);
    range.first_key = std::max(range.first_key, collection_.cursor);
    if (range.first_key <= range.last_key) selections.push_back({range});
  }
  progress_time_ = context_.runtime.get_monotonic_time();
  while (true) {
    transient_error_ = {};
    for (Selection& selection : selections) {
      VARVE_CO_RETURN_IF_ERROR(co_await collect_selection(std::move(selection)));
    }
    co_await finish_batches();
    selections = take_failed_selections();
    const Duration stall_duration = context_.runtime.get_monotonic_time() - progress_time_;
    if (selections.empty() || stall_duration >= collection_.retry_timeout) break;
    co_await sleep_for(retry_delay);
  }
  co_return permanent_error_.ok() ? transient_error_ : permanent_error_;
}

std::vector<StripeCollector::Selection> StripeCollector::take_failed_selections() {
  std::vector<Selection> selections = std::exchange(unlisted_selections_, {});
  for (auto& [group_index, ids] : std::exchange(failed_ids_, {})) {
    const InventoryRange range{get_fragment_sort_key(group_index, ids.begin()->unix_time),
                               get_fragment_sort_key(group_index, ids.rbegin()->unix_time)};
    selections.push_back({range, std::move(ids)});
  }
  return selections;
}

void StripeCollector::record_error(StripeId id, const Status& status) {
  if (is_transient_error(status) || absl::IsFailedPrecondition(status)) {
    transient_error_.Update(status);
    failed_ids_[id.group_index].insert(id);
  } else {
    permanent_error_.Update(status);
  }
}

Task<> StripeCollector::finish_batches() {
  co_await finish_batch(std::exchange(dead_batch_, {}));
  co_await finish_batch(std::exchange(copy_batch_, {}));
}

Task<Status> StripeCollector::collect_selection(Selection selection) {
  for (std::optional<InventoryRange> range = selection.range; range;) {
    co_await placement_.wait_for_newest_table();
    const std::shared_ptr<const PartitionTable> table = placement_.get_table();
    const InventoryPage page = co_await fragments_.list_stripes(request_, *table, *range);
    if (page.gc_epoch > collection_.epoch &&
        is_rule_enforced("stripe.marks_are_of_current_epoch")) {
      co_return make_error(StatusCode::kAborted, "gc_epoch={} has been followed by gc_epoch={}",
                           collection_.epoch, page.gc_epoch);
    }
    // The nodes that have not responded may be the only ones that know of a stripe's use.
    if (!page.status.ok()) {
      transient_error_.Update(page.status);
      unlisted_selections_.push_back({*range, std::move(selection.ids)});
      break;
    }
    std::vector<StripeId> ids = list_candidates(*table, page);
    if (!selection.ids.empty())
      std::erase_if(ids, [&](StripeId id) { return !selection.ids.contains(id); });
    co_await collect_candidates(*table, page, ids);
    if (selection.ids.empty()) progress_time_ = context_.runtime.get_monotonic_time();
    stripes_since_cursor_ += ids.size();
    if (selection.ids.empty() && stripes_since_cursor_ >= collection_.min_stripes_per_cursor) {
      stripes_since_cursor_ = 0;
      co_await finish_batches();
      collection_.handle_cursor(page.remaining_range ? page.remaining_range->first_key
                                                     : range->last_key + 1);
    }
    range = page.remaining_range;
  }
  co_return Status();
}

std::vector<StripeId> StripeCollector::list_candidates(const PartitionTable& table,
                                                       const InventoryPage& page) const {
  std::vector<StripeId> ids;
  for (const auto& [id, inventory] : page.stripes) {
    const Duration age = context_.runtime.get_wall_time().time_since_epoch() - id.unix_time * 1s;
    if (inventory.is_used && age < min_age_of_used_stripe) continue;
    // The fragments that are left may be needed when a lost node returns.
    const bool may_be_dropped =
        is_decodable(table, id, inventory) || inventory.is_partial || page.proves_absence;
    if (may_be_dropped && !inventory.copies.empty()) ids.push_back(id);
  }
  return ids;
}

Task<std::vector<StripeCollector::Estimate>> StripeCollector::estimate_stripes(
    const PartitionTable& table, const InventoryPage& page, std::span<const StripeId> ids) {
  std::vector<Estimate> estimates;
  const auto slices = split_into_slices(ids, stripes_per_estimate);
  const auto estimate_slice = [&](size_t slice_index) -> Task<Status> {
    const std::span<const StripeId> slice = slices[slice_index];
    std::vector<StripeSample> samples;
    const auto add_sample = [&](size_t index) -> Task<Status> {
      const StripeId id = slice[index];
      const StripeInventory& inventory = page.stripes.at(id);
      const Result<Manifest> manifest =
          co_await read_manifests(id, table.groups[id.group_index].code, inventory);
      record_error(id, manifest.status());
      if (manifest.ok())
        samples.push_back({id, inventory.is_used, manifest->size(),
                           sample_manifest(*manifest, context_.runtime)});
      co_await yield_if_due(Priority::marking);
      co_return Status();
    };
    (co_await attempt_each_concurrently(slice.size(), slice.size(), add_sample)).IgnoreError();
    const std::vector<double> garbage_ratios = co_await estimate_garbage_ratios(
        samples, collection_.find_live_blocks, fragments_, request_);
    for (size_t index = 0; index < samples.size(); ++index) {
      estimates.push_back({samples[index].id, garbage_ratios[index]});
    }
    co_return Status();
  };
  (co_await for_each_concurrently(slices.size(), max_concurrent_estimate_count, estimate_slice))
      .IgnoreError();
  result_.sampled_stripe_count += estimates.size();
  std::ranges::sort(estimates, {}, &Estimate::id);
  co_return estimates;
}

Task<> StripeCollector::collect_candidates(const PartitionTable& table, const InventoryPage& page,
                                           std::span<const StripeId> ids) {
  const std::vector<Estimate> estimates = co_await estimate_stripes(table, page, ids);
  Status group_error;
  const auto collect_if_due = [&](size_t index) -> Task<Status> {
    const auto [id, garbage_ratio] = estimates[index];
    const StripeInventory& inventory = page.stripes.at(id);
    if (is_decodable(table, id, inventory)) {
      if (garbage_ratio <= collection_.max_garbage_ratio &&
          !(has_space_for_narrowing_ && table.needs_narrowing(table.groups[id.group_index]))) {
        co_return Status();
      }
      if (garbage_ratio < 1 && !has_space_for_compaction_) co_return Status();
    }
    // Each further stripe would wait for the same node.
    Status status = group_error;
    if (status.ok()) status = co_await collect_stripe(table, id, inventory);
    if (absl::IsDeadlineExceeded(status)) group_error = status;
    record_error(id, status);
    co_return Status();
  };
  (co_await attempt_each_concurrently(estimates.size(), max_concurrent_stripe_count,
                                      collect_if_due))
      .IgnoreError();
}

Task<Status> StripeCollector::collect_stripe(const PartitionTable& table, StripeId id,
                                             const StripeInventory& inventory) {
  const StripeGroup& group = table.groups[id.group_index];
  VARVE_CO_ASSIGN_OR_RETURN(const bool is_unused, co_await retire_stripe(table, id, inventory));
  if (!is_unused) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const Manifest manifest,
                            co_await read_manifests(id, group.code, inventory));
  VARVE_CO_ASSIGN_OR_RETURN(auto survivors,
                            co_await load_survivors(manifest, group.code, inventory));

  Batch& batch = survivors.empty() ? dead_batch_ : copy_batch_;
  batch.ids.push_back(id);
  add_fragment_keys(id, inventory, batch.dropped_keys);
  uint64_t garbage_bytes = 0;
  for (const auto& [hash, locator] : manifest) garbage_bytes += locator.size;
  // The sweep has removed the locators of the other blocks.
  auto entry = manifest.begin();
  for (EncodedObject& block : survivors) {
    entry = std::ranges::find(entry, manifest.end(), block.hash, &ManifestEntry::hash);
    for (const NodeId owner : table.get_entry(block.hash).owners) {
      // The next sweep of an owner that is down finds the locator obsolete.
      if (peers_.is_writable(owner))
        batch.dropped_keys[owner].push_back(encode_locator_key(block.hash, entry->locator));
    }
    garbage_bytes -= block.bytes.size();
    batch.result.copied_bytes += block.bytes.size();
    batch.survivors.push_back(std::move(block));
  }
  batch.result.garbage_bytes += garbage_bytes * group.code.get_width() / group.code.data_count;
  batch.block_count += manifest.size();
  const char* reason = survivors.empty() ? "dead" : "garbage";
  if (!survivors.empty() && table.needs_narrowing(group)) reason = "narrowing";
  ++batch.stripe_counts_by_reason[is_decodable(table, id, inventory) ? reason : "undecodable"];
  // A full cluster has little space for copies, so it frees each stripe before copying the next.
  if (batch.survivors.size() < batch_survivor_count && batch.block_count < max_batch_block_count &&
      !placement_.has_full_nodes()) {
    co_return Status();
  }
  co_await finish_batch(std::exchange(batch, {}));
  co_return Status();
}

// Of a stripe that cannot be decoded, the blocks of the missing data fragments are lost for good.
Task<Result<StripeCollector::Manifest>> StripeCollector::read_manifests(
    StripeId id, StripeCode code, const StripeInventory& inventory) {
  std::vector<Manifest> parts(code.data_count);
  const auto read_part = [&](size_t index) -> Task<Status> {
    const FragmentId fragment_id{id, static_cast<FragmentIndex>(index)};
    const bool is_decoded = inventory.count_fragments() >= code.data_count
                                ? is_rule_enforced("stripe.missing_manifest_is_decoded")
                                : !is_rule_enforced("stripe.lost_blocks_are_not_copied");
    if (!inventory.has_fragment(index) && !is_decoded) co_return Status();
    auto part =
        co_await read_manifest(fragment_id, std::bind_front(&RangeReader::read_range, &ranges_));
    if (!part.ok()) {
      VARVE_CO_ASSIGN_OR_RETURN(const Buffer fragment, co_await fragments_.load_fragment(
                                                           request_, fragment_id, code, inventory));
      part = parse_manifest(fragment_id, fragment);
    }
    VARVE_CO_ASSIGN_OR_RETURN(parts[index], std::move(part));
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(parts.size(), parts.size(), read_part));
  Manifest manifest;
  for (const Manifest& part : parts) manifest.insert(manifest.end(), part.begin(), part.end());
  co_return manifest;
}

// A member that lacked its fragment may receive it from a writer or a former holder at any time.
Task<Result<bool>> StripeCollector::retire_stripe(const PartitionTable& table, StripeId id,
                                                  StripeInventory inventory) {
  const std::vector<NodeId>& members = table.groups[id.group_index].members;
  for (FragmentIndex index = 0; index < members.size(); ++index) {
    if (table.members.contains(members[index]) &&
        is_rule_enforced("stripe.retire_at_every_member")) {
      inventory.copies.insert({index, members[index]});
    }
  }
  FragmentClient::KeysByNode keys_by_node;
  add_fragment_keys(id, inventory, keys_by_node);
  FragmentClient::Request request = request_;
  request.table_version = table.version;
  const RestartDetector restarts(peers_, table);
  // One round misses a put that follows the restart of an early node and precedes the rollback of a
  // late one. It can also miss a mark that moves in a handoff.
  for (int round = is_rule_enforced("stripe.retire_in_two_rounds") ? 0 : 1; round < 2; ++round) {
    const auto responses =
        co_await fragments_.send_keys(request, retire_fragments_method, keys_by_node, id_);
    for (const auto& [node_id, keys] : keys_by_node) {
      VARVE_CO_ASSIGN_OR_RETURN(const Buffer response, responses.at(node_id));
      VARVE_CO_ASSIGN_OR_RETURN(const auto is_unused, parse_presence_list(response, keys.size()));
      if (std::ranges::count(is_unused, false) > 0) co_return false;
    }
  }
  // All nodes must have lacked the mark at one moment. Otherwise each can respond between a
  // rollback and the comparison that restores its marks.
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, keys] : keys_by_node) node_ids.push_back(node_id);
  if (restarts.has_any_restarted(node_ids) &&
      is_rule_enforced("stripe.retirement_spans_no_restart")) {
    co_return absl::UnavailableError("a store node has restarted during a retirement");
  }
  co_return true;
}

// Returns the marked blocks, in the order of manifest. The locators could not tell which blocks are
// live, since an owner may lack some.
Task<Result<std::vector<EncodedObject>>> StripeCollector::load_survivors(
    Manifest manifest, StripeCode code, const StripeInventory& inventory) {
  const std::vector<Hash> hashes = collect_entry_hashes(manifest);
  std::vector<bool> is_live = co_await collection_.find_live_blocks(hashes);
  if (!is_rule_enforced("stripe.survivors_come_from_manifest")) {
    const auto copies = co_await fragments_.find_copies(request_, find_copies_method, hashes);
    for (size_t index = 0; index < hashes.size(); ++index) {
      if (copies[index].locators.empty()) is_live[index] = false;
    }
  }
  std::map<FragmentId, Manifest> live_entries;
  for (size_t index = 0; index < manifest.size(); ++index) {
    if (is_live[index])
      live_entries[manifest[index].locator.fragment_id].push_back(manifest[index]);
  }
  std::vector<EncodedObject> survivors;
  for (auto& [id, entries] : live_entries) {
    VARVE_CO_ASSIGN_OR_RETURN(Buffer fragment,
                              co_await fragments_.load_fragment(request_, id, code, inventory));
    auto extract = [fragment = std::move(fragment), entries = std::move(entries)] {
      return extract_blocks(fragment, entries);
    };
    VARVE_CO_ASSIGN_OR_RETURN(auto blocks, co_await run_in_worker(std::move(extract)));
    std::ranges::move(blocks, std::back_inserter(survivors));
  }
  co_return survivors;
}

Task<> StripeCollector::finish_batch(Batch batch) {
  if (batch.ids.empty()) co_return;
  const Status status = co_await copy_and_drop(batch);
  if (status.ok()) progress_time_ = context_.runtime.get_monotonic_time();
  for (const StripeId id : batch.ids) record_error(id, status);
}

Task<Status> StripeCollector::copy_and_drop(Batch& batch) {
  static prometheus::Counter& copied_bytes = get_counter(
      "varve_store_stripe_copied_bytes_total", "Bytes that compaction copied out of stripes.");
  if (!batch.survivors.empty()) {
    // Compaction may use the reserves of a full node. Narrowing takes space, so it may not.
    const bool frees_space = batch.result.garbage_bytes > batch.result.copied_bytes / 16;
    Status status = absl::ResourceExhaustedError("a store node is too full for narrowing");
    if (frees_space || !placement_.has_full_nodes()) {
      status =
          co_await store_.put(std::move(batch.survivors), ObjectClass::block, collection_.epoch,
                              frees_space ? Priority::compaction : Priority::fold);
    }
    if (absl::IsResourceExhausted(status)) {
      has_space_for_narrowing_ = false;
      has_space_for_compaction_ &= !frees_space;
    }
    if (is_rule_enforced("stripe.drop_follows_copies")) VARVE_CO_RETURN_IF_ERROR(status);
  }
  const auto responses =
      co_await fragments_.send_keys(request_, drop_records_method, batch.dropped_keys, id_);
  for (const auto& [node_id, response] : responses) VARVE_CO_RETURN_IF_ERROR(response);
  result_.garbage_bytes += batch.result.garbage_bytes;
  result_.copied_bytes += batch.result.copied_bytes;
  copied_bytes.Increment(static_cast<double>(batch.result.copied_bytes));
  for (const auto& [reason, stripe_count] : batch.stripe_counts_by_reason) {
    get_counter("varve_store_collected_stripes_total", "Stripes that collection dropped.",
                {{"reason", reason}})
        .Increment(static_cast<double>(stripe_count));
  }
  co_return Status();
}

}  // namespace varve::store
