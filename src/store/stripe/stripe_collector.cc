#include "store/stripe/stripe_collector.h"

#include <ranges>

#include "base/safety_rule.h"
#include "base/slices.h"
#include "runtime/combinators.h"
#include "store/client/stripe_writer.h"
#include "store/controller/ledger_access.h"
#include "store/placement/redundancy.h"

namespace varve::store {

namespace {

// An estimate sends requests to nearly every node, however few stripes it covers.
constexpr size_t stripes_per_estimate = 64;
// An estimate takes five round trips in series. A screening reads a quarter of the manifests.
constexpr size_t max_concurrent_estimate_count = 4, max_concurrent_screening_count = 16;
// The sample of a budget. Its garbage is within about a tenth of that of all stripes.
constexpr size_t max_budget_stripe_count = 1024;
constexpr size_t max_concurrent_listing_count = 8;
// The bounds of StripeCollection::max_garbage_ratio.
constexpr double min_ratio = 0.1, max_ratio = 1.0 / 3;
constexpr size_t sample_block_count = 128, screening_block_count = 32;
// A stripe with a third of garbage is screened at most this much lower in 19 of 20 cycles.
constexpr double screening_margin = 0.4 * max_ratio;
constexpr Duration retry_delay = 500ms;
// A younger stripe may still be waiting for its locators, which makes it look like garbage.
constexpr Duration min_age_of_used_stripe = 1min;

// True unless etcd shows that every object has kept enough witnesses. A node publishes a loss
// before it serves from a directory other than its last.
Task<bool> may_store_have_lost_objects(meta::NodeContext context) {
  const Result<LedgerSnapshot> snapshot = co_await read_current_ledger(context);
  co_return !snapshot.ok() || may_have_lost_objects(snapshot->table, snapshot->ledger);
}

// Returns the share of a stripe's space that copying its survivors frees. It is negative if they
// would take more space in their new layout.
double compute_freed_ratio(double garbage_ratio, double expansion, double put_expansion) {
  return 1 - (1 - garbage_ratio) * put_expansion / expansion;
}

// The parity that a wider code would save counts as garbage.
double compute_screened_ratio(GarbageEstimate garbage, StripeCode code, double put_expansion) {
  const double ratio = garbage.dead_ratio + garbage.duplicate_ratio;
  return std::max(ratio, compute_freed_ratio(ratio, get_expansion(code), put_expansion));
}

// True if enough members to decode a stripe have responded, and none has a fragment. A group that
// is created while a member is down stays so, and cannot be compared until that member returns.
bool is_range_empty(const PartitionTable& table, InventoryRange range, const InventoryPage& page) {
  const StripeGroup& group = table.groups[range.first_key / get_fragment_sort_key(1, 0)];
  const auto has_failed = [&](NodeId id) { return page.failed_ids.contains(id); };
  return page.stripes.empty() &&
         std::cmp_less_equal(std::ranges::count_if(group.members, has_failed),
                             group.code.parity_count);
}

}  // namespace

// Gives each group to the member that has the fewest groups of its code so far.
std::vector<GroupIndex> list_assigned_groups(const PartitionTable& table, NodeId node_id,
                                             const std::set<NodeId>& replaced_ids) {
  using GroupCounts = std::map<std::pair<size_t, NodeId>, size_t>;
  const auto select_member = [&](const StripeGroup& group, const std::set<NodeId>& excluded_ids,
                                 GroupCounts& counts) {
    const NodeId selected_id = std::ranges::min(group.members, {}, [&](NodeId id) {
      return std::pair(!table.members.contains(id) || excluded_ids.contains(id),
                       counts[{group.code.get_width(), id}]);
    });
    ++counts[{group.code.get_width(), selected_id}];
    return selected_id;
  };
  GroupCounts own_counts, replacement_counts;
  std::vector<GroupIndex> indexes;
  for (GroupIndex index = 0; index < table.groups.size(); ++index) {
    NodeId collector_id = select_member(table.groups[index], {}, own_counts);
    if (!replaced_ids.empty()) {
      if (!replaced_ids.contains(collector_id)) continue;
      collector_id = select_member(table.groups[index], replaced_ids, replacement_counts);
    }
    if (collector_id == node_id) indexes.push_back(index);
  }
  return indexes;
}

double compute_free_ratio(const StoreUsage& usage) {
  const uint64_t free_bytes = subtract_saturating(usage.headroom_bytes, usage.fold_reserve_bytes);
  return static_cast<double>(free_bytes) / static_cast<double>(usage.stored_bytes + 1);
}

// At max_ratio, uniformly random overwrites leave 0.22 bytes of garbage per live byte, and copy two
// blocks per written one. journal/gc/decisions/garbage-or-copies.md has other ratios.
double select_max_garbage_ratio(const StoreUsage& usage, bool is_thorough) {
  if (is_thorough || usage.is_full) return min_ratio;
  // The ratio reaches its minimum before clients run out of space.
  return std::clamp(2 * compute_free_ratio(usage), min_ratio, max_ratio);
}

StripeCollector::StripeCollector(meta::NodeContext context, PlacementView& placement,
                                 StorePeers& peers, ObjectStore& store, StripeCollection collection)
    : context_(context),
      placement_(placement),
      peers_(peers),
      collection_(std::move(collection)),
      request_{.priority = Priority::compaction, .gc_epoch = collection_.epoch},
      fragments_(context, placement, peers),
      manifests_(context, placement, peers, request_),
      max_garbage_ratio_(collection_.max_garbage_ratio),
      compactor_(context, placement, peers, store, manifests_, collection_.epoch,
                 collection_.find_live_blocks,
                 std::bind_front(&StripeCollector::record_outcome, this)) {}

Task<Status> StripeCollector::collect_stripes() {
  std::vector<Selection> selections;
  const std::vector<GroupIndex> groups =
      list_assigned_groups(*placement_.get_table(), context_.node_id, collection_.replaced_ids);
  for (const GroupIndex index : groups) {
    InventoryRange range = get_group_range(index);
    range.first_key = std::max(range.first_key, collection_.cursor);
    if (range.first_key <= range.last_key) selections.push_back({range});
  }
  if (collection_.budget && !collection_.erasure && !selections.empty())
    co_await apply_budget(groups);
  progress_time_ = context_.runtime.get_monotonic_time();
  while (true) {
    transient_error_ = {};
    const uint64_t dropped_count = compactor_.get_result().dropped_stripe_count;
    for (Selection& selection : selections) {
      VARVE_CO_RETURN_IF_ERROR(co_await collect_selection(std::move(selection)));
    }
    collection_.handle_pass_end();
    co_await compactor_.finish_victims();
    // A dropped stripe may have freed the space that the others lacked.
    const bool has_dropped = compactor_.get_result().dropped_stripe_count > dropped_count;
    for (const auto& [id, status] : std::exchange(space_errors_, {})) {
      record_error(id, has_dropped ? absl::UnavailableError(status.message()) : status);
    }
    selections = take_failed_selections();
    if (selections.empty() ||
        context_.runtime.get_monotonic_time() - progress_time_ >= collection_.retry_timeout) {
      break;
    }
    co_await sleep_for(retry_delay);
  }
  co_return permanent_error_.ok() ? transient_error_ : permanent_error_;
}

// A failed listing only shrinks the sample, since collect_selection repeats it.
Task<> StripeCollector::apply_budget(std::span<const GroupIndex> groups) {
  const std::shared_ptr<const PartitionTable> table = placement_.get_table();
  std::vector<std::pair<StripeId, StripeInventory>> reservoir;
  uint64_t stripe_count = 0;
  const auto sample_group = [&](size_t index) -> Task<Status> {
    for (std::optional<InventoryRange> range = get_group_range(groups[index]); range;) {
      InventoryPage page = co_await fragments_.list_stripes(request_, *table, *range);
      if (page.gc_epoch > collection_.epoch || (!page.status.ok() && !page.has_mark_quorum)) break;
      for (auto& [id, inventory] : page.stripes) {
        if (!inventory.is_decodable(table->groups[id.group_index].code) ||
            may_await_locators(id, inventory)) {
          continue;
        }
        if (++stripe_count <= max_budget_stripe_count) {
          reservoir.emplace_back(id, std::move(inventory));
        } else if (const uint64_t slot = context_.runtime.get_random() % stripe_count;
                   slot < reservoir.size()) {
          reservoir[slot] = {id, std::move(inventory)};
        }
      }
      range = page.remaining_range;
    }
    co_return Status();
  };
  (co_await for_each_concurrently(groups.size(), max_concurrent_listing_count, sample_group))
      .IgnoreError();
  InventoryPage sample;
  sample.stripes.insert(reservoir.begin(), reservoir.end());
  const auto keys = std::views::keys(sample.stripes);
  const std::vector<StripeId> ids(keys.begin(), keys.end());
  const std::vector<Estimate> estimates =
      co_await estimate_stripes(*table, sample, ids, Precision::screening);
  const double put_expansion = estimate_put_expansion(placement_, peers_);
  const double weight = static_cast<double>(stripe_count) / std::max<double>(ids.size(), 1);
  std::vector<StripeGarbage> stripes;
  for (const Estimate& estimate : estimates) {
    screenings_.emplace(estimate.id, estimate);
    const StripeCode code = table->groups[estimate.id.group_index].code;
    stripes.push_back({static_cast<double>(estimate.byte_count) * weight,
                       compute_screened_ratio(estimate.garbage, code, put_expansion)});
  }
  GarbageBudget budget = *collection_.budget;
  // The free space of this node does not help a smaller one.
  if (placement_.has_full_nodes()) budget.free_ratio = 0;
  max_garbage_ratio_ =
      select_budgeted_garbage_ratio(std::move(stripes), budget, max_garbage_ratio_);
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

bool StripeCollector::is_subject_to_erasure(StripeId id) const {
  const std::optional<StripeErasure>& erasure = collection_.erasure;
  return erasure && (!erasure->stripe_ids || erasure->stripe_ids->contains(id));
}

Duration StripeCollector::get_age(StripeId id) const {
  return context_.runtime.get_wall_time().time_since_epoch() - id.unix_time * 1s;
}

// Narrowing restores redundancy, so nothing may slow it.
bool StripeCollector::should_recompress(const PartitionTable& table, StripeId id) const {
  return collection_.recompression_age != Duration() &&
         get_age(id) >= collection_.recompression_age &&
         !table.needs_narrowing(table.groups[id.group_index]) &&
         context_.membership.has_version(meta::ClusterVersion::v3);
}

bool StripeCollector::may_await_locators(StripeId id, const StripeInventory& inventory) const {
  return inventory.is_used && get_age(id) < min_age_of_used_stripe;
}

void StripeCollector::record_outcome(StripeId id, const Status& status) {
  if (status.ok()) {
    progress_time_ = context_.runtime.get_monotonic_time();
    unerased_ids_.erase(id);
  }
  if (absl::IsResourceExhausted(status)) {
    space_errors_[id] = status;
  } else {
    record_error(id, status);
  }
}

void StripeCollector::record_error(StripeId id, const Status& status) {
  if (is_transient_error(status) || absl::IsFailedPrecondition(status)) {
    transient_error_.Update(status);
    failed_ids_[id.group_index].insert(id);
  } else {
    permanent_error_.Update(status);
  }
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
    if (!page.status.ok() && !page.has_mark_quorum &&
        (collection_.erasure || !is_range_empty(*table, *range, page))) {
      transient_error_.Update(page.status);
      unlisted_selections_.push_back({*range, std::move(selection.ids)});
      break;
    }
    const std::vector<StripeId> ids = list_candidates(*table, selection, page);
    const std::vector<StripeId> screened_ids = co_await screen_stripes(*table, page, ids);
    co_await select_victims(table, page, screened_ids);
    if (selection.ids.empty()) progress_time_ = context_.runtime.get_monotonic_time();
    stripes_since_cursor_ += ids.size();
    if (selection.ids.empty() && stripes_since_cursor_ >= collection_.min_stripes_per_cursor) {
      stripes_since_cursor_ = 0;
      co_await compactor_.finish_victims();
      collection_.handle_cursor(page.remaining_range ? page.remaining_range->first_key
                                                     : range->last_key + 1);
    }
    range = page.remaining_range;
  }
  co_return Status();
}

std::vector<StripeId> StripeCollector::list_candidates(const PartitionTable& table,
                                                       const Selection& selection,
                                                       const InventoryPage& page) {
  std::vector<StripeId> ids;
  for (const auto& [id, inventory] : page.stripes) {
    if (inventory.copies.empty() || (!selection.ids.empty() && !selection.ids.contains(id)))
      continue;
    if (is_subject_to_erasure(id)) unerased_ids_.insert(id);
    const bool is_from_earlier_cycle = is_subject_to_erasure(id) && collection_.erasure->stripe_ids;
    if (may_await_locators(id, inventory) && !is_from_earlier_cycle) continue;
    // The fragments that are left may be needed when a node returns.
    if (inventory.is_decodable(table.groups[id.group_index].code) ||
        (page.status.ok() && (inventory.is_partial || page.proves_absence))) {
      ids.push_back(id);
    } else if (!inventory.is_used) {
      record_error(id, page.status);
    }
  }
  return ids;
}

Task<std::vector<StripeCollector::Estimate>> StripeCollector::estimate_stripes(
    const PartitionTable& table, const InventoryPage& page, std::span<const StripeId> ids,
    Precision precision) {
  std::vector<Estimate> estimates;
  const auto slices = split_into_slices(ids, stripes_per_estimate);
  const auto estimate_slice = [&](size_t slice_index) -> Task<Status> {
    const std::span<const StripeId> slice = slices[slice_index];
    std::vector<StripeSample> samples;
    std::vector<uint64_t> byte_counts;
    const auto add_sample = [&](size_t index) -> Task<Status> {
      const StripeId id = slice[index];
      const StripeInventory& inventory = page.stripes.at(id);
      const StripeCode code = table.groups[id.group_index].code;
      std::bitset<max_stripe_width> indexes = ~0ULL;
      size_t count = is_subject_to_erasure(id) ? SIZE_MAX : sample_block_count;
      if (precision == Precision::screening) {
        // Blocks are in disk order, so garbage is clustered, and each cycle looks elsewhere.
        const uint64_t first_index = context_.runtime.get_random() % code.data_count;
        indexes.reset().set(first_index);
        if (code.data_count >= 6)
          indexes.set((first_index + code.data_count / 2) % code.data_count);
        count = screening_block_count;
      }
      const Result<StripeManifest> manifest =
          co_await manifests_.read_manifests(id, code, inventory, indexes);
      record_error(id, manifest.status());
      if (manifest.ok()) {
        samples.push_back({id, inventory.is_used, manifest->size(),
                           sample_manifest(*manifest, count, context_.runtime)});
        uint64_t byte_count = 0;
        for (const ManifestEntry& entry : *manifest) byte_count += entry.locator.size;
        byte_counts.push_back(byte_count * code.data_count /
                              std::min<size_t>(indexes.count(), code.data_count));
      }
      co_await yield_if_due(Priority::marking);
      co_return Status();
    };
    (co_await attempt_each_concurrently(slice.size(), slice.size(), add_sample)).IgnoreError();
    const std::vector<GarbageEstimate> garbage =
        co_await estimate_garbage(samples, collection_.find_live_blocks, fragments_, request_);
    for (size_t index = 0; index < samples.size(); ++index) {
      estimates.push_back(
          {samples[index].id, garbage[index], byte_counts[index], samples[index].block_count});
    }
    co_return Status();
  };
  const size_t concurrency =
      precision == Precision::full ? max_concurrent_estimate_count : max_concurrent_screening_count;
  (co_await for_each_concurrently(slices.size(), concurrency, estimate_slice)).IgnoreError();
  if (precision == Precision::full) sampled_stripe_count_ += estimates.size();
  std::ranges::sort(estimates, {}, &Estimate::id);
  co_return estimates;
}

Task<std::vector<StripeId>> StripeCollector::screen_stripes(const PartitionTable& table,
                                                            const InventoryPage& page,
                                                            std::vector<StripeId> ids) {
  if (ids.empty() || max_garbage_ratio_ < max_ratio || collection_.erasure) co_return ids;
  const StripeGroup& group = table.groups[ids.front().group_index];
  if (table.needs_narrowing(group) || can_free_full_member(placement_, peers_, group))
    co_return ids;
  std::vector<Estimate> estimates;
  std::vector<StripeId> unscreened_ids;
  for (const StripeId id : std::exchange(ids, {})) {
    if (!page.stripes.at(id).is_decodable(group.code)) {
      ids.push_back(id);
    } else if (const auto screening = screenings_.extract(id)) {
      estimates.push_back(screening.mapped());
    } else {
      unscreened_ids.push_back(id);
    }
  }
  std::ranges::copy(co_await estimate_stripes(table, page, unscreened_ids, Precision::screening),
                    std::back_inserter(estimates));
  const double put_expansion = estimate_put_expansion(placement_, peers_);
  for (const auto& [id, garbage, byte_count, block_count] : estimates) {
    if (compute_screened_ratio(garbage, group.code, put_expansion) >
        max_garbage_ratio_ - screening_margin) {
      ids.push_back(id);
    } else {
      ++sampled_stripe_count_;
    }
  }
  co_return ids;
}

Task<> StripeCollector::select_victims(std::shared_ptr<const PartitionTable> table,
                                       const InventoryPage& page, std::span<const StripeId> ids) {
  std::vector<StripeCompactor::Victim> victims;
  const std::vector<Estimate> estimates =
      co_await estimate_stripes(*table, page, ids, Precision::full);
  const auto is_undecodable = [&](StripeId id) {
    return !page.stripes.at(id).is_decodable(table->groups[id.group_index].code);
  };
  bool may_lack_objects = false;
  if (std::ranges::any_of(ids, is_undecodable) &&
      is_rule_enforced("stripe.collector_reads_ledger")) {
    may_lack_objects = co_await may_store_have_lost_objects(context_);
  }
  const auto may_be_lost = [&](StripeId id) {
    // A member that compared its group while every holder was empty does not know of its loss.
    return is_undecodable(id) && (!page.stripes.at(id).is_partial || may_lack_objects) &&
           is_rule_enforced("stripe.unrecoverable_stripe_is_kept");
  };
  // It follows the listing, so it covers every loss that the listing shows.
  bool has_all_live_blocks = false;
  if (std::ranges::any_of(ids, may_be_lost))
    has_all_live_blocks = co_await collection_.has_all_live_blocks();
  const double put_expansion = estimate_put_expansion(placement_, peers_);
  // Returns the garbage_ratio of a Victim, and whether it justifies copying the stripe.
  const auto evaluate_garbage = [&](double garbage_ratio, double expansion) {
    const double freed_ratio = compute_freed_ratio(garbage_ratio, expansion, put_expansion);
    // The parity that a wider code would save counts as garbage.
    garbage_ratio = std::max(garbage_ratio, freed_ratio);
    return std::pair(garbage_ratio, garbage_ratio > max_garbage_ratio_ && freed_ratio > 0);
  };
  for (const auto& [id, garbage, byte_count, block_count] : estimates) {
    const StripeGroup& group = table->groups[id.group_index];
    const StripeInventory& inventory = page.stripes.at(id);
    const double expansion = get_expansion(group.code);
    auto [garbage_ratio, is_victim] =
        evaluate_garbage(garbage.dead_ratio + garbage.duplicate_ratio, expansion);
    if (page.status.ok()) {
      // A parity fragment of an undecodable stripe can reveal blocks that no manifest lists.
      if (garbage.dead_ratio == 0 && inventory.is_decodable(group.code)) unerased_ids_.erase(id);
      is_victim |= unerased_ids_.contains(id) || !inventory.is_decodable(group.code) ||
                   table->needs_narrowing(group) || can_free_full_member(placement_, peers_, group);
    } else {
      // An absent member frees no space yet, and a put cannot deduplicate against its stripes.
      const bool is_due = garbage_ratio > max_garbage_ratio_;
      std::tie(garbage_ratio, is_victim) = evaluate_garbage(
          garbage.dead_ratio, static_cast<double>(inventory.copies.size()) / group.code.data_count);
      if (is_due && !is_victim && !inventory.is_used) record_error(id, page.status);
    }
    if (!is_victim) continue;
    victims.push_back(
        {table, id, inventory, garbage_ratio,
         /*may_hold_lost_blocks=*/may_be_lost(id) && !has_all_live_blocks,
         /*may_lose_new_copies=*/may_be_lost(id) && may_lack_objects,
         /*has_duplicates=*/garbage.duplicate_ratio > 0 || !inventory.is_decodable(group.code)});
    victims.back().is_recompressed = should_recompress(*table, id);
    victims.back().block_count = block_count;
    victims.back().byte_count = byte_count;
  }
  co_await compactor_.add_victims(std::move(victims));
}

}  // namespace varve::store
