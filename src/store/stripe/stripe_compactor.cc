#include "store/stripe/stripe_compactor.h"

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "meta/gc_epoch.h"
#include "runtime/combinators.h"
#include "store/client/restart_detector.h"
#include "store/client/stripe_writer.h"
#include "store/placement/space_budget.h"

namespace varve::store {

namespace {

// A stripe takes at least three round trips in series, and a batch seven.
constexpr size_t max_worker_count = 64;
// Of the manifests and survivors of the victims that are in no batch yet.
constexpr uint64_t max_victim_memory_bytes = 32 * mebibyte, memory_bytes_per_block = 128;
constexpr size_t max_concurrent_verdict_count = 8;
constexpr size_t max_concurrent_batch_count = 3;
// Copying a stripe with less garbage only narrows it.
constexpr double min_freeing_ratio = 1.0 / 16;
constexpr size_t batch_survivor_count = 4096;
constexpr size_t max_batch_block_count = 32 * 1024;
// A verdict costs two commits, and each member a read of etcd.
constexpr size_t max_drop_batch_stripe_count = 256, max_drop_batch_keys_per_owner = 16 * 1024;
constexpr uint64_t headroom_per_undropped_byte = 4;
// The batches in flight and their parity, and as much again for space that is not yet freed.
constexpr uint64_t min_headroom_for_batches =
    4 * max_concurrent_batch_count * batch_survivor_count * block_size;
constexpr uint64_t min_headroom_for_deferred_drops = 2 * min_headroom_for_batches;

// Batches that take more space than they free would overshoot the limit at which nodes are full.
bool has_space_for_batches(const PlacementView& placement, const StorePeers& peers) {
  if (!placement.has_full_nodes()) return true;
  const auto has_space = [&](NodeId id) { return !placement.is_node_full(id); };
  const auto node_count = std::ranges::count_if(peers.list_writable_nodes(), has_space);
  return std::cmp_greater_equal(node_count, copy_count) &&
         peers.get_headroom_bytes().value_or(0) >= min_headroom_for_batches;
}

// A batch frees nothing until all its copies are stored. So the batches of all collectors together
// must fit the free space, also before any node is full.
size_t get_batch_survivor_count(const StorePeers& peers) {
  if (!is_rule_enforced("stripe.batches_fit_free_space")) return batch_survivor_count;
  const uint64_t headroom_bytes = std::min(
      peers.get_headroom_bytes().value_or(min_headroom_for_batches), min_headroom_for_batches);
  return batch_survivor_count * headroom_bytes / min_headroom_for_batches;
}

// True if the nodes that clients need for their writes would each keep compute_narrowing_floor
// after byte_count more. It judges by the nodes that have responded recently.
bool has_space_for_narrowing(const PlacementView& placement, StorePeers& peers,
                             uint64_t byte_count) {
  size_t short_count = 0, spare_count = 0;
  for (const auto& [id, member] : placement.get_table()->members) {
    if (member.is_draining || !peers.is_writable(id)) continue;
    const uint64_t floor_bytes = is_rule_enforced("stripe.narrowing_leaves_client_space")
                                     ? compute_narrowing_floor(member.capacity_bytes)
                                     : 0;
    const auto headroom_bytes = peers.get_headroom_estimator().find_headroom_bytes(id);
    if (placement.is_node_full(id)) {
      ++short_count;
    } else if (headroom_bytes) {
      ++(*headroom_bytes > floor_bytes + byte_count ? spare_count : short_count);
    }
  }
  return short_count == 0 || spare_count >= std::max(copy_count, short_count);
}

std::vector<Hash> collect_entry_hashes(std::span<const ManifestEntry> entries) {
  std::vector<Hash> hashes(entries.size());
  std::ranges::transform(entries, hashes.begin(), &ManifestEntry::hash);
  return hashes;
}

// True if new copies of all survivors take no more space than the listed fragments of their stripe.
bool has_net_gain(const StripeCompactor::Victim& victim, const StripeManifest& manifest,
                  std::span<const EncodedObject> survivors, double put_expansion) {
  uint64_t byte_count = 0, survivor_bytes = 0;
  for (const auto& [hash, locator] : manifest) byte_count += locator.size;
  for (const EncodedObject& block : survivors) survivor_bytes += block.bytes.size();
  const uint64_t freed_bytes = byte_count * victim.inventory.copies.size() /
                               victim.table->groups[victim.id.group_index].code.data_count;
  return static_cast<double>(survivor_bytes) * put_expansion <= static_cast<double>(freed_bytes);
}

}  // namespace

// Once the old copies are dropped, only a report of its node can reveal the loss of a new copy.
Task<Status> put_and_record(ObjectStore& store, std::vector<EncodedObject> blocks,
                            ObjectClass object_class, GcEpoch epoch, Priority priority) {
  const PutSession initial_session = store.get_put_session();
  VARVE_CO_RETURN_IF_ERROR(co_await store.put(std::move(blocks), object_class, epoch, priority));
  if (!is_rule_enforced("stripe.drop_follows_recorded_offsets")) co_return Status();
  VARVE_CO_ASSIGN_OR_RETURN(const PutSession session, co_await store.record_durable_offsets());
  if (session == initial_session) co_return Status();
  co_return absl::UnavailableError("a store node may have lost the new copies of some blocks");
}

// Puts avoid a full node even at the cost of a narrower code, so widening alone cannot free it.
bool can_free_full_member(const PlacementView& placement, const StorePeers& peers,
                          const StripeGroup& group) {
  const PartitionTable& table = *placement.get_table();
  const auto is_full = [&](NodeId id) { return placement.is_node_full(id); };
  if (table.layout != BlockLayout::stripes || std::ranges::none_of(group.members, is_full))
    return false;
  const auto is_wider = [&](GroupIndex index) {
    return get_expansion(table.groups[index].code) < get_expansion(group.code);
  };
  const auto takes_no_space = [&](GroupIndex index) {
    const StripeGroup& target = table.groups[index];
    return get_expansion(target.code) <= get_expansion(group.code) &&
           std::ranges::all_of(target.members, [&](NodeId id) {
             return !is_full(id) ||
                    (group.has_member(id) && target.code.data_count > group.code.data_count);
           });
  };
  const absl::flat_hash_set<NodeId> writable_ids = peers.list_writable_nodes();
  return std::ranges::any_of(list_usable_groups(table, writable_ids), is_wider) &&
         std::ranges::all_of(list_preferred_groups(placement, writable_ids), takes_no_space);
}

StripeCompactor::StripeCompactor(meta::NodeContext context, PlacementView& placement,
                                 StorePeers& peers, ObjectStore& store, ManifestReader& manifests,
                                 GcEpoch epoch, LiveBlockFinder find_live_blocks,
                                 OutcomeHandler handle_outcome)
    : meta_(context.meta),
      membership_(context.membership),
      placement_(placement),
      peers_(peers),
      store_(store),
      manifests_(manifests),
      liveness_(std::move(find_live_blocks)),
      handle_outcome_(std::move(handle_outcome)),
      request_{.priority = Priority::compaction, .gc_epoch = epoch},
      fragments_(context, placement, peers),
      survivor_reader_(context, placement, peers, request_),
      list_writer_(context, placement, peers),
      batch_slots_(max_concurrent_batch_count),
      victim_memory_(max_victim_memory_bytes) {}

Task<> StripeCompactor::add_victims(std::vector<Victim> victims) {
  if (victims.empty()) co_return;
  std::vector<StripeId> ids(victims.size());
  std::ranges::transform(victims, ids.begin(), &Victim::id);
  Result<DropList> list = co_await list_writer_.commit_victims(victims.front().table->version,
                                                               request_.gc_epoch, std::move(ids));
  if (!list.ok()) {
    for (const Victim& victim : victims) report_failure(victim, list.status());
    co_return;
  }
  lists_.push_back(std::make_shared<DropList>(*std::move(list)));
  for (Victim& victim : victims) victim.list = lists_.back();
  co_await confirm_victims(victims);
  std::ranges::sort(victims_, {}, &Victim::garbage_ratio);
  while (!victims_.empty() && workers_.size() < max_worker_count) workers_.spawn(run_worker());
}

Task<> StripeCompactor::confirm_victims(std::span<Victim> victims) {
  const std::shared_ptr<const PartitionTable> table = victims.front().table;
  const StripeGroup& group = table->groups[victims.front().id.group_index];
  const auto get_key = [](const Victim& victim) {
    return get_fragment_sort_key(victim.id.group_index, victim.id.unix_time);
  };
  while (!victims.empty()) {
    const RestartDetector restarts(peers_, *table);
    const InventoryRange range{get_key(victims.front()), get_key(victims.back())};
    InventoryPage page =
        co_await fragments_.list_stripes(request_, *table, range, victims.front().list->revision);
    Status status = page.has_mark_quorum ? Status() : page.status;
    // All members must have lacked the mark at one moment. Otherwise each can respond between a
    // rollback and the comparison that restores its marks.
    if (status.ok() && !page.has_mark_quorum && restarts.has_any_restarted(group.members) &&
        is_rule_enforced("stripe.retirement_spans_no_restart")) {
      status = absl::UnavailableError("a store node has restarted during a retirement");
    }
    // The marks of an older cycle lack the blocks that puts have come to rely on since.
    const bool has_epoch_ended =
        page.gc_epoch > request_.gc_epoch && is_rule_enforced("stripe.marks_are_of_current_epoch");
    const uint64_t last_key =
        page.remaining_range ? page.remaining_range->first_key - 1 : UINT64_MAX;
    for (; !victims.empty() && get_key(victims.front()) <= last_key; victims = victims.subspan(1)) {
      Victim& victim = victims.front();
      StripeInventory& inventory = page.stripes[victim.id];
      if (has_epoch_ended ||
          (inventory.is_used && is_rule_enforced("stripe.used_stripe_is_kept"))) {
        ++result_.used_stripe_count;
      } else if (!status.ok()) {
        report_failure(victim, status);
      } else if (victim.inventory.is_decodable(group.code) ? !inventory.is_decodable(group.code)
                                                           : !page.status.ok()) {
        report_failure(victim, absl::UnavailableError("a victim has too few responsive holders"));
      } else {
        victim.inventory = std::move(inventory);
        victim.has_absent_member = !page.status.ok();
        victims_.push_back(std::move(victim));
      }
    }
  }
}

void StripeCompactor::report_failure(const Victim& victim, const Status& status) {
  // A used stripe cannot be dropped in this cycle, so retrying it would only delay the next.
  if (!victim.inventory.is_used) handle_outcome_(victim.id, status);
}

Task<> StripeCompactor::finish_victims() {
  co_await workers_.wait_until_empty();
  if (is_space_short()) co_await finish_drop_batch();
  co_await finish_copy_batch();
  co_await finish_drop_batch();
  for (const auto& list : std::exchange(lists_, {})) co_await list_writer_.remove_list(*list);
  group_timeouts_.clear();
  space_error_ = narrowing_error_ = {};
}

Task<> StripeCompactor::run_worker() {
  while (!victims_.empty()) {
    const Victim victim = std::move(victims_.back());
    victims_.pop_back();
    const auto survivor_bytes =
        static_cast<uint64_t>(static_cast<double>(victim.byte_count) * (1 - victim.garbage_ratio));
    Semaphore::Permit memory = co_await victim_memory_.acquire(
        survivor_bytes + victim.block_count * memory_bytes_per_block);
    const GroupIndex group_index = victim.id.group_index;
    Status status = epoch_error_;
    status.Update(check_list(*victim.list));
    status.Update(group_timeouts_[group_index]);
    const StripeGroup& group = victim.table->groups[group_index];
    if (victim.inventory.is_decodable(group.code)) {
      if (victim.garbage_ratio < 1) status.Update(space_error_);
      if (victim.garbage_ratio < min_freeing_ratio &&
          !can_free_full_member(placement_, peers_, group)) {
        status.Update(narrowing_error_);
      }
    }
    if (status.ok()) status = co_await compact_stripe(victim, std::move(memory));
    if (absl::IsDeadlineExceeded(status)) group_timeouts_[group_index] = status;
    if (!status.ok()) report_failure(victim, status);
    // Clients may be waiting for this space.
    if (victims_.empty() && !has_space_for_batches(placement_, peers_))
      co_await finish_drop_batch();
  }
}

Task<Status> StripeCompactor::compact_stripe(const Victim& victim, Semaphore::Permit memory) {
  const PartitionTable& table = *victim.table;
  const StripeId id = victim.id;
  const StripeInventory& inventory = victim.inventory;
  const StripeCode code = table.groups[id.group_index].code;
  VARVE_CO_ASSIGN_OR_RETURN(const StripeManifest manifest,
                            co_await manifests_.read_manifests(id, code, inventory));
  VARVE_CO_ASSIGN_OR_RETURN(auto survivors, co_await load_survivors(manifest, code, inventory));
  if (victim.is_recompressed && !survivors.empty())
    co_await recompressor_.recompress_blocks(survivors);
  // Without a member, every survivor counts as a new copy. garbage_ratio is only of a sample.
  if (victim.has_absent_member &&
      !has_net_gain(victim, manifest, survivors, estimate_put_expansion(placement_, peers_))) {
    co_return absl::UnavailableError("copying a stripe frees no space while a member is down");
  }
  if (survivors.empty()) {
    add_to_batch(drop_batch_, victim, manifest, {});
    if (is_drop_batch_full()) co_await finish_drop_batch();
    co_return Status();
  }
  // Without space for whole batches, each stripe is freed before the next is copied.
  const bool is_full = !has_space_for_batches(placement_, peers_) ||
                       (table.needs_narrowing(table.groups[id.group_index]) &&
                        !has_space_for_narrowing(placement_, peers_, min_headroom_for_batches));
  const Semaphore::Permit slot =
      co_await batch_slots_.acquire(is_full ? max_concurrent_batch_count : 1);
  // The copies then take space that has just been freed.
  const size_t survivor_count = get_batch_survivor_count(peers_);
  if (is_full ||
      (is_space_short() && copy_batch_.survivors.size() + survivors.size() >= survivor_count))
    co_await finish_drop_batch();
  add_to_batch(copy_batch_, victim, manifest, std::move(survivors));
  memory = {};
  if (is_full || copy_batch_.survivors.size() >= survivor_count ||
      copy_batch_.block_count >= max_batch_block_count) {
    co_await finish_copy_batch();
    if (is_full || is_space_short() || is_drop_batch_full()) co_await finish_drop_batch();
  }
  co_return Status();
}

// Returns the marked blocks, in the order of manifest. The locators could not tell which blocks are
// live, since an owner may lack some.
Task<Result<std::vector<EncodedObject>>> StripeCompactor::load_survivors(
    const StripeManifest& manifest, StripeCode code, const StripeInventory& inventory) {
  const std::vector<Hash> hashes = collect_entry_hashes(manifest);
  std::vector<bool> is_live = co_await liveness_.find_live_blocks(hashes);
  if (!is_rule_enforced("stripe.survivors_come_from_manifest")) {
    const auto copies = co_await fragments_.find_copies(request_, find_copies_method, hashes);
    for (size_t index = 0; index < hashes.size(); ++index) {
      if (copies[index].locators.empty()) is_live[index] = false;
    }
  }
  std::vector<StripeManifest> live_entries(code.data_count);
  for (size_t index = 0; index < manifest.size(); ++index) {
    if (is_live[index])
      live_entries[manifest[index].locator.fragment_id.index].push_back(manifest[index]);
  }
  std::erase_if(live_entries, [](const StripeManifest& entries) { return entries.empty(); });
  std::vector<std::vector<EncodedObject>> parts(live_entries.size());
  const auto load_part = [&](size_t index) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(parts[index], co_await survivor_reader_.read_blocks(
                                                std::move(live_entries[index]), code, inventory));
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(parts.size(), parts.size(), load_part));
  std::vector<EncodedObject> survivors;
  for (auto& blocks : parts) std::ranges::move(blocks, std::back_inserter(survivors));
  co_return survivors;
}

void StripeCompactor::add_to_batch(Batch& batch, const Victim& victim,
                                   const StripeManifest& manifest,
                                   std::vector<EncodedObject> survivors) {
  const StripeGroup& group = victim.table->groups[victim.id.group_index];
  RetiredStripe& stripe = batch.stripes.emplace_back();
  stripe.id = victim.id;
  stripe.list = victim.list;
  for (const FragmentCopy& copy : victim.inventory.copies)
    stripe.holder_ids.push_back(copy.node_id);
  stripe.reason = survivors.empty() ? "dead" : "garbage";
  if (!survivors.empty() && victim.table->needs_narrowing(group)) stripe.reason = "narrowing";
  if (!victim.inventory.is_decodable(group.code)) stripe.reason = "undecodable";
  batch.needs_lookups |= victim.has_duplicates && !survivors.empty();
  if (victim.may_hold_lost_blocks || (victim.may_lose_new_copies && !survivors.empty())) {
    batch.stripes.pop_back();
    std::ranges::move(survivors, std::back_inserter(batch.survivors));
    return;
  }
  // The sweep has removed the locators of the other blocks.
  auto entry = manifest.begin();
  for (EncodedObject& block : survivors) {
    entry = std::ranges::find(entry, manifest.end(), block.hash, &ManifestEntry::hash);
    for (const NodeId owner : victim.table->get_entry(block.hash).owners) {
      // The next sweep of an owner that is down finds the locator obsolete.
      if (peers_.is_writable(owner))
        batch.obsolete_locator_keys[owner].push_back(
            encode_locator_key(block.hash, entry->locator));
    }
    stripe.copied_bytes += block.bytes.size();
    batch.survivors.push_back(std::move(block));
  }
  uint64_t byte_count = 0;
  for (const auto& [hash, locator] : manifest) byte_count += locator.size;
  stripe.garbage_bytes =
      (byte_count - stripe.copied_bytes) * group.code.get_width() / group.code.data_count;
  batch.block_count += manifest.size();
  // Dropping the fragment of a lost or draining node frees no space that a put could use.
  const auto is_put_target = [&](NodeId id) {
    const auto member = victim.table->members.find(id);
    return member != victim.table->members.end() && !member->second.is_draining;
  };
  const size_t freed_fragment_count = std::min<size_t>(
      group.code.get_width(), std::ranges::count_if(stripe.holder_ids, is_put_target));
  batch.stored_bytes += byte_count * freed_fragment_count / group.code.data_count;
  // The estimate counts duplicates as garbage. A put that has failed leaves a stripe of them.
  // So does a lost node that returns, but while it is full, it knows no new locator and hides some
  // duplicates. Even as copies, the other blocks then take less space than their fragment.
  const double min_ratio = victim.inventory.is_decodable(group.code) ? 1 : 1 - 1.0 / copy_count;
  batch.has_duplicates |=
      !victim.has_absent_member && victim.garbage_ratio >= min_ratio && stripe.copied_bytes > 0;
}

Status StripeCompactor::check_list(const DropList& list) const {
  if (!list.is_void(*placement_.get_table())) return {};
  return make_error(StatusCode::kUnavailable, "group_index={} has changed during its collection",
                    list.group_index);
}

Task<Status> StripeCompactor::check_batch(const Batch& batch) {
  const GcEpoch epoch = (co_await meta::read_gc_epoch(meta_)).value_or(GcEpoch{});
  if (epoch > request_.gc_epoch && is_rule_enforced("stripe.marks_are_of_current_epoch")) {
    epoch_error_ = make_error(StatusCode::kAborted, "gc_epoch={} has been followed by gc_epoch={}",
                              request_.gc_epoch, epoch);
  }
  VARVE_CO_RETURN_IF_ERROR(epoch_error_);
  Status status;
  for (const RetiredStripe& stripe : batch.stripes) {
    status = check_list(*stripe.list);
    if (status.ok()) break;
  }
  co_return status;
}

Task<Status> StripeCompactor::put_survivors(Batch& batch) {
  if (batch.survivors.empty()) co_return Status();
  VARVE_CO_RETURN_IF_ERROR(co_await check_batch(batch));
  uint64_t copied_bytes = 0;
  for (const RetiredStripe& stripe : batch.stripes) copied_bytes += stripe.copied_bytes;
  // Compaction may use the reserves of a full node. Narrowing takes space, so it may not.
  const double min_stored_bytes = static_cast<double>(copied_bytes) *
                                  (estimate_put_expansion(placement_, peers_) + min_freeing_ratio);
  const bool frees_space =
      batch.has_duplicates || static_cast<double>(batch.stored_bytes) > min_stored_bytes;
  const auto frees_member = [&](const RetiredStripe& stripe) {
    const StripeGroup& group = placement_.get_table()->groups[stripe.id.group_index];
    return can_free_full_member(placement_, peers_, group);
  };
  const auto is_narrowed = [&](const RetiredStripe& stripe) {
    const PartitionTable& table = *placement_.get_table();
    return table.needs_narrowing(table.groups[stripe.id.group_index]);
  };
  const bool is_narrowing = std::ranges::any_of(batch.stripes, is_narrowed);
  Status status = absl::ResourceExhaustedError(
      is_narrowing ? "a store node is too full for narrowing"
                   : "the store nodes are too full to copy stripes that have little garbage");
  // Narrowing only restores spare redundancy, so it ends while clients still have space.
  const bool has_space =
      has_space_for_batches(placement_, peers_) &&
      (!is_narrowing || has_space_for_narrowing(placement_, peers_, /*byte_count=*/0));
  if (frees_space || has_space ||
      (!batch.stripes.empty() && std::ranges::all_of(batch.stripes, frees_member))) {
    status = co_await put_and_record(
        store_, std::move(batch.survivors),
        batch.needs_lookups ? ObjectClass::block : ObjectClass::moved_block, request_.gc_epoch,
        frees_space ? Priority::compaction : Priority::fold);
  }
  if (absl::IsResourceExhausted(status)) (frees_space ? space_error_ : narrowing_error_) = status;
  co_return is_rule_enforced("stripe.drop_follows_copies") ? status : Status();
}

// stripes are of one list.
Task<Status> StripeCompactor::drop_stripes(std::span<const RetiredStripe> stripes) {
  std::vector<StripeId> ids;
  std::set<NodeId> holder_ids;
  for (const RetiredStripe& stripe : stripes) {
    ids.push_back(stripe.id);
    holder_ids.insert(stripe.holder_ids.begin(), stripe.holder_ids.end());
  }
  VARVE_CO_ASSIGN_OR_RETURN(const DropList verdict, co_await list_writer_.commit_verdict(
                                                        *stripes.front().list, std::move(ids)));
  co_return co_await list_writer_.deliver_verdict(verdict, std::move(holder_ids));
}

Task<> StripeCompactor::finish_copy_batch() {
  Batch batch = std::exchange(copy_batch_, {});
  if (const Status status = co_await put_survivors(batch); !status.ok()) {
    for (const RetiredStripe& stripe : batch.stripes) handle_outcome_(stripe.id, status);
    co_return;
  }
  std::ranges::move(batch.stripes, std::back_inserter(drop_batch_.stripes));
  for (const auto& [id, keys] : batch.obsolete_locator_keys)
    std::ranges::copy(keys, std::back_inserter(drop_batch_.obsolete_locator_keys[id]));
  drop_batch_.stored_bytes += batch.stored_bytes;
}

bool StripeCompactor::is_space_short() const {
  return placement_.has_full_nodes() ||
         peers_.get_headroom_bytes().value_or(0) < min_headroom_for_deferred_drops;
}

bool StripeCompactor::is_drop_batch_full() const {
  const auto has_many_keys = [](const auto& item) {
    return item.second.size() >= max_drop_batch_keys_per_owner;
  };
  return drop_batch_.stripes.size() >= max_drop_batch_stripe_count ||
         std::ranges::any_of(drop_batch_.obsolete_locator_keys, has_many_keys) ||
         (!is_space_short() &&
          drop_batch_.stored_bytes * headroom_per_undropped_byte >= peers_.get_headroom_bytes());
}

Task<> StripeCompactor::finish_drop_batch() {
  static prometheus::Counter& copied_bytes = get_counter(
      "varve_store_stripe_copied_bytes_total", "Bytes that compaction copied out of stripes.");
  Batch batch = std::exchange(drop_batch_, {});
  std::map<meta::Revision, std::vector<RetiredStripe>> stripes_by_list;
  for (RetiredStripe& stripe : batch.stripes)
    stripes_by_list[stripe.list->revision].push_back(std::move(stripe));
  const auto finish_stripes = [&](size_t list_index) -> Task<Status> {
    const auto& stripes = std::next(stripes_by_list.begin(), std::ptrdiff_t(list_index))->second;
    const Status status = co_await drop_stripes(stripes);
    for (const RetiredStripe& stripe : stripes) {
      handle_outcome_(stripe.id, status);
      if (!status.ok()) continue;
      ++result_.dropped_stripe_count;
      result_.garbage_bytes += stripe.garbage_bytes;
      result_.copied_bytes += stripe.copied_bytes;
      copied_bytes.Increment(static_cast<double>(stripe.copied_bytes));
      get_counter("varve_store_collected_stripes_total", "Stripes that collection dropped.",
                  {{"reason", stripe.reason}})
          .Increment();
    }
    co_return status;
  };
  const Status status = co_await attempt_each_concurrently(
      stripes_by_list.size(), max_concurrent_verdict_count, finish_stripes);
  // Otherwise the next sweep finds the locators obsolete.
  const rpc::Method method =
      membership_.has_version(meta::ClusterVersion::v4) ? drop_locators_method : drop_unused_method;
  if (status.ok()) co_await fragments_.send_keys(request_, method, batch.obsolete_locator_keys);
}

}  // namespace varve::store
