#include "gc/gc_service.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "gc/filter_exchange.h"
#include "gc/owner_lookup.h"
#include "store/engine/saved_marks.h"
#include "store/stripe/stripe_collector.h"
#include "store/stripe/stripe_node.h"

namespace varve::gc {

namespace {

// Whether find_live_objects asks this node first about the marks of partition.
bool is_first_owner(const meta::NodeContext& context, const store::PartitionTable& table,
                    store::PartitionIndex partition) {
  for (const NodeId id : table.entries[partition].owners) {
    if (id == context.node_id) return true;
    if (context.membership.find_node(id) != nullptr &&
        context.health.is_healthy(id, health::RequestKind::get)) {
      return false;
    }
  }
  return false;
}

store::PartitionSet select_first_partitions(const meta::NodeContext& context,
                                            const store::PartitionTable& table) {
  store::PartitionSet partitions;
  for (store::PartitionIndex partition = 0; partition < store::partition_count; ++partition)
    partitions[partition] = is_first_owner(context, table, partition);
  return partitions;
}

}  // namespace

namespace {

template <typename Request, typename Response>
void register_method(rpc::RpcServer& server, rpc::Method method, GcService& service,
                     Task<Result<Response>> (GcService::*handler)(Request)) {
  server.register_message_handler<Request>(method, std::bind_front(handler, &service));
}

std::vector<Hash> parse_hashes(const GcLookup& lookup) {
  ByteReader reader(to_bytes(lookup.hashes()));
  std::vector<Hash> hashes(lookup.hashes().size() / sizeof(Hash));
  for (Hash& hash : hashes) hash = reader.read<Hash>();
  return hashes;
}

}  // namespace

GcWorker::Services get_local_worker_services(meta::NodeContext context,
                                             store::ObjectStore& cluster_store,
                                             store::StoreNode& store_node) {
  store::StripeNode& node = store_node.get_stripe_node();
  return {context, cluster_store, node.placement, node.peers};
}

GcService::GcService(meta::NodeContext context, rpc::RpcServer& server,
                     store::StoreNode& store_node, GcWorker::Services worker_services,
                     GcOptions options)
    : context_(context),
      store_node_(store_node),
      local_store_(store_node.get_local_store()),
      options_(options),
      erasure_(server, store_node, options),
      worker_(worker_services, options_),
      sweep_job_(options.poll_duration, reclaim_abandon_timeout),
      compaction_job_(options.poll_duration, reclaim_abandon_timeout) {
  register_method(server, get_usage_method, *this, &GcService::get_usage);
  register_method(server, subscribe_method, *this, &GcService::subscribe_to_marks);
  register_method(server, run_task_method, *this, &GcService::poll_task);
  register_method(server, add_marks_method, *this, &GcService::add_marks);
  register_method(server, finish_task_method, *this, &GcService::finish_task);
  register_method(server, complete_marks_method, *this, &GcService::complete_marks);
  register_method(server, sweep_method, *this, &GcService::poll_sweep);
  register_method(server, collect_stripes_method, *this, &GcService::poll_stripe_collection);
  register_method(server, compact_method, *this, &GcService::poll_compaction);
  register_method(server, find_stored_method, *this, &GcService::find_stored);
  register_method(server, find_unmarked_method, *this, &GcService::find_unmarked);
  register_method(server, read_filters_method, *this, &GcService::read_filters);
  // The previous process may have ended between a sweep and the end of its compaction.
  local_store_.request_cleanup();
}

Task<Result<GcUsage>> GcService::get_usage(GcUsageRequest request) {
  local_store_.observe_epoch(GcEpoch{request.epoch()});
  // The first such request follows the stripes, and the schedule repeats ended_epoch.
  store::LocatorDropQueue& locator_drops = store_node_.get_stripe_node().locator_drops;
  if (request.epoch() != 0) locator_drops.start_drops();
  if (locator_drops.is_idle()) local_store_.end_cycle(GcEpoch{request.ended_epoch()});
  const store::StoreUsage usage = local_store_.get_usage();
  GcUsage response;
  response.set_node_id(get_value(context_.node_id));
  response.set_object_count(usage.object_count);
  response.set_live_bytes(usage.live_bytes);
  response.set_free_bytes(subtract_saturating(usage.headroom_bytes + usage.stored_bytes,
                                              usage.live_bytes + usage.fold_reserve_bytes));
  response.set_is_full(usage.is_full);
  response.set_needs_narrowing(
      store_node_.get_stripe_node().repairer.create_report().narrowing_groups_size() > 0);
  response.set_unrecoverable_fragment_count(
      store_node_.get_stripe_node().repairer.count_unrecoverable_fragments());
  co_return response;
}

Task<Result<GcSubscription>> GcService::subscribe_to_marks(GcSubscribeRequest request) {
  const GcEpoch epoch{request.epoch()};
  local_store_.observe_epoch(epoch);
  // These include the partitions of misplaced and fallback copies. No other partition is swept.
  store::PartitionSet partitions;
  for (const auto partition : store_node_.get_held_partitions()) partitions.set(partition);
  const store::PartitionSet first_partitions =
      select_first_partitions(context_, *store_node_.get_stripe_node().placement.get_table());
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto subscription,
      co_await local_store_.get_saved_marks().subscribe(epoch, partitions, first_partitions));
  erasure_.observe_subscription(*subscription);
  GcSubscription response;
  response.set_id(get_value(subscription->id));
  *response.mutable_partitions() = to_partition_list(subscription->partitions);
  for (const auto id : subscription->finished_task_ids)
    response.add_finished_task_ids(get_value(id));
  if (last_task_.epoch() == request.epoch()) *response.mutable_last_task() = last_task_;
  co_return response;
}

Task<Result<GcTaskResponse>> GcService::poll_task(GcTaskRequest request) {
  // Two coordinators would keep replacing each other's tasks.
  if (request.takeover_revision() < takeover_revision_) {
    co_return make_error(StatusCode::kAborted, "another coordinator took over at revision={}",
                         takeover_revision_);
  }
  takeover_revision_ = request.takeover_revision();
  if (request.attempt_id() != last_task_.attempt_id()) last_task_ = request;
  co_return co_await worker_.poll_task(std::move(request));
}

Task<Result<GcEmpty>> GcService::add_marks(GcMarkBatch batch) {
  erasure_.add_marks(store::SubscriptionId{batch.subscription_id()},
                     std::span(batch.marks().data(), batch.marks_size()));
  VARVE_CO_RETURN_IF_ERROR(co_await local_store_.get_saved_marks().add_marks(
      store::SubscriptionId{batch.subscription_id()},
      std::span(batch.marks().data(), batch.marks_size())));
  co_return GcEmpty();
}

Task<Result<GcEmpty>> GcService::finish_task(GcEndMarker marker) {
  VARVE_CO_RETURN_IF_ERROR(co_await local_store_.get_saved_marks().finish_task(
      store::SubscriptionId{marker.subscription_id()}, store::MarkTaskId{marker.task_id()}));
  co_return GcEmpty();
}

Task<Result<GcEmpty>> GcService::complete_marks(GcCompletion completion) {
  // A cycle without tasks has not subscribed.
  GcSubscribeRequest request;
  request.set_epoch(completion.epoch());
  VARVE_CO_RETURN_IF_ERROR(co_await subscribe_to_marks(request));
  std::vector<store::MarkTaskId> task_ids;
  for (const uint64_t id : completion.task_ids()) task_ids.push_back(store::MarkTaskId{id});
  VARVE_CO_RETURN_IF_ERROR(co_await local_store_.get_saved_marks().complete_marks(
      GcEpoch{completion.epoch()}, std::move(task_ids)));
  co_await erasure_.complete_marks(GcEpoch{completion.epoch()});
  co_return GcEmpty();
}

Task<Result<GcSweepResponse>> GcService::poll_sweep(GcJobRequest request) {
  return sweep_job_.poll(request.epoch(), sweep_store(request));
}

Task<Result<GcStripeResponse>> GcService::poll_stripe_collection(GcJobRequest request) {
  const store::StoreUsage usage = local_store_.get_usage();
  GcWorker::StripeJob job{
      .request = request,
      .max_garbage_ratio = store::select_max_garbage_ratio(usage, request.is_thorough()),
      .free_ratio = store::compute_free_ratio(usage),
      .erasure = erasure_.get_stripe_erasure(GcEpoch{request.epoch()})};
  VARVE_CO_ASSIGN_OR_RETURN(GcWorker::StripeProgress progress,
                            co_await worker_.poll_stripe_collection(std::move(job)));
  if (auto& result = progress.erasure_result)
    erasure_.record_stripe_result(result->epoch, std::move(result->unerased_ids));
  GcStripeResponse& response = progress.response;
  if (!progress.has_tried_all_groups || !local_store_.get_usage().is_nearly_full)
    co_return response;
  const store::TableVersion version = store_node_.get_stripe_node().placement.get_table()->version;
  const Result<meta::KeyValue> last_start = co_await context_.meta.get(store::last_start_key);
  const bool has_node_restarted =
      last_start.ok() && std::cmp_greater(get_value(last_start->revision), request.epoch());
  response.set_is_overdue(has_node_restarted || get_value(version) > request.table_version());
  co_return response;
}

Task<Result<GcCompactResponse>> GcService::poll_compaction(GcJobRequest request) {
  // Requests for different cycles would keep replacing each other's jobs.
  compaction_epoch_ = std::max(compaction_epoch_, request.epoch());
  return compaction_job_.poll(compaction_epoch_, compact_store());
}

Task<Result<GcLookupResponse>> GcService::find_stored(GcLookup lookup) {
  const std::vector<Hash> hashes = parse_hashes(lookup);
  GcLookupResponse response;
  response.mutable_is_match()->Resize(static_cast<int>(hashes.size()), false);
  VARVE_CO_ASSIGN_OR_RETURN(const auto matches, co_await local_store_.find_by_prefix(hashes));
  // The locators of a lost stripe are kept, so only a check shows that their blocks exist.
  std::vector<Hash> locator_keys;
  for (const auto& [index, key] : matches) {
    if (key != hashes[index]) locator_keys.push_back(key);
  }
  store::LocatorScrubber& scrubber = store_node_.get_stripe_node().locator_scrubber;
  if (!locator_keys.empty()) {
    VARVE_CO_RETURN_IF_ERROR(co_await scrubber.check_locators(std::move(locator_keys)));
  }
  for (const auto& [index, key] : matches) {
    // The caller reads the block instead.
    if (key != hashes[index] && scrubber.is_unconfirmed(key)) continue;
    response.set_is_match(static_cast<int>(index), true);
  }
  co_return response;
}

Task<Result<GcLookupResponse>> GcService::find_unmarked(GcLookup lookup) {
  const GcEpoch epoch{lookup.epoch()};
  store::SavedMarks& marks = local_store_.get_saved_marks();
  GcLookupResponse response;
  const std::vector<Hash> hashes = parse_hashes(lookup);
  const auto table = store_node_.get_stripe_node().placement.get_table();
  std::vector<store::Mark> paged_marks;
  std::vector<int> paged_indexes;
  for (size_t index = 0; index < hashes.size(); ++index) {
    const size_t later_index = std::min(index + 2 * store::prefetch_distance, hashes.size() - 1);
    marks.prefetch_mark(store::compute_mark(hashes[later_index], epoch));
    const store::Mark mark = store::compute_mark(hashes[index], epoch);
    const std::optional<bool> is_marked = marks.find_mark(epoch, mark);
    response.add_is_match(!is_marked.value_or(is_rule_enforced("gc.unknown_mark_is_live")) ||
                          !erasure_.find_mark(epoch, mark).value_or(true));
    // The later owners only correct false positives, which is not worth a read for each live block.
    if (is_marked || !is_first_owner(context_, *table, store::get_partition(mark))) continue;
    paged_marks.push_back(mark);
    paged_indexes.push_back(static_cast<int>(index));
  }
  const std::vector<bool> is_unreached =
      co_await marks.find_unreached_paged_marks(epoch, std::move(paged_marks));
  for (size_t position = 0; position < is_unreached.size(); ++position) {
    if (is_unreached[position]) response.set_is_match(paged_indexes[position], true);
  }
  co_return response;
}

Task<Result<GcFilterPage>> GcService::read_filters(GcFilterRequest request) {
  return read_filter_page(local_store_.get_saved_marks(), std::move(request));
}

Task<std::vector<bool>> GcService::find_live_blocks(GcEpoch epoch, std::vector<Hash> hashes) {
  const auto table = store_node_.get_stripe_node().placement.get_table();
  co_return co_await find_live_objects(context_, *table, epoch, std::move(hashes));
}

Task<Result<GcSweepResponse>> GcService::sweep_store(GcJobRequest request) {
  const GcEpoch epoch{request.epoch()};
  if (request.is_thorough() && thorough_sweep_.epoch < epoch) {
    thorough_sweep_ = {epoch, local_store_.get_reclaimed_bytes()};
  }
  // It finds the locators of lost stripes, whose partitions check_swept_locators then reports.
  store::LocatorScrubber& scrubber = store_node_.get_stripe_node().locator_scrubber;
  if (request.checks_all_locators() && locator_check_.epoch < epoch) {
    const uint64_t inconclusive_count = scrubber.get_inconclusive_check_count();
    VARVE_CO_RETURN_IF_ERROR(co_await scrubber.scrub_locators());
    locator_check_ = {epoch, inconclusive_count};
  }
  const MonotonicTime start_time = context_.runtime.get_monotonic_time();
  FilterFetcher fetcher(context_, store_node_.get_stripe_node().placement.get_table(), epoch);
  const auto fetch_peer_filters = std::bind_front(&FilterFetcher::fetch_peer_filters, &fetcher);
  VARVE_CO_ASSIGN_OR_RETURN(store::SweepResult result,
                            co_await local_store_.sweep(epoch, fetch_peer_filters));
  // Dead stripes still count as live, so a nearly full store would rewrite packs for little
  // garbage. Their drop starts a cleanup, and so does its delay.
  if (request.is_thorough() ||
      store_node_.get_stripe_node().placement.get_table()->layout != store::BlockLayout::stripes) {
    local_store_.request_cleanup();
  }
  // check_swept_locators would copy the false positives to owners that have deleted them.
  VARVE_CO_RETURN_IF_ERROR(co_await erasure_.sweep_exactly(epoch));
  GcSweepResponse response;
  response.set_undecodable_block_count(co_await store_node_.check_swept_locators(
      result, std::bind_front(&GcService::find_live_blocks, this, epoch)));
  response.set_has_checked_all_locators(locator_check_.epoch == epoch &&
                                        locator_check_.initial_inconclusive_count ==
                                            scrubber.get_inconclusive_check_count());
  response.set_retained_count(result.retained_count);
  response.set_deleted_count(result.deleted_count);
  response.set_deleted_bytes(result.deleted_bytes);
  *response.mutable_swept_partitions() = to_partition_list(result.swept_partitions);
  *response.mutable_intact_partitions() = to_partition_list(result.intact_partitions);
  spdlog::info("gc sweep ended gc_epoch={} retained={} deleted={} duration_ms={}", epoch,
               result.retained_count, result.deleted_count,
               (context_.runtime.get_monotonic_time() - start_time) / 1ms);
  co_return response;
}

Task<Result<GcCompactResponse>> GcService::compact_store() {
  VARVE_CO_RETURN_IF_ERROR(co_await local_store_.compact());
  GcCompactResponse response;
  response.set_reclaimed_bytes(local_store_.get_reclaimed_bytes() -
                               thorough_sweep_.initial_reclaimed_bytes);
  co_return response;
}

}  // namespace varve::gc
