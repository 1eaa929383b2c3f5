#include "gc/erasure_service.h"

#include "base/safety_rule.h"
#include "gc/gc_protocol.h"
#include "store/stripe/stripe_node.h"

namespace varve::gc {

namespace {

// A scheduled cycle can begin before the requested one. This also ends an abandoned erasure.
constexpr size_t cycles_per_request = 2;

}  // namespace

ErasureService::ErasureService(rpc::RpcServer& server, store::StoreNode& store_node,
                               const GcOptions& options)
    : store_node_(store_node),
      store_(store_node.get_local_store()),
      scrub_gate_(store_node.get_stripe_node().scrub_gate),
      pack_job_(options.poll_duration, options.abandon_timeout) {
  server.register_message_handler<BeginErasureRequest>(
      begin_erasure_method, std::bind_front(&ErasureService::begin_erasure, this));
  server.register_message_handler<EndErasureRequest>(
      end_erasure_method, std::bind_front(&ErasureService::end_erasure, this));
  server.register_message_handler<ErasePacksRequest>(
      erase_packs_method, std::bind_front(&ErasureService::poll_pack_erasure, this));
}

Task<Result<BeginErasureResponse>> ErasureService::begin_erasure(BeginErasureRequest request) {
  if (store_node_.has_excluded_device())
    co_return absl::FailedPreconditionError("it runs without one of its devices");
  // Repair would copy garbage from a node that has yet to delete it.
  const store::StripeReport report = store_node_.get_stripe_node().repairer.create_report();
  if (!report.incomplete_groups().empty() || !report.moving_groups().empty())
    co_return absl::UnavailableError("it is repairing or moving stripes");
  if (request.first_partition() < request.end_partition() && !scrub_gate_.close())
    co_return absl::UnavailableError("a scrub is checking its copies");
  if (series_.id != request.series_id()) {
    series_ = {.id = request.series_id(), .partitions = {}};
    next_stripes_ = {};
    const uint32_t end = std::min<uint32_t>(request.end_partition(), store::partition_count);
    for (uint32_t partition = request.first_partition(); partition < end; ++partition)
      series_.partitions.set(partition);
  }
  series_.remaining_cycle_count = series_.partitions.any() ? cycles_per_request : 0;
  cycles_.clear();
  BeginErasureResponse response;
  response.set_object_count(store_.get_usage().object_count);
  response.set_reclaimed_bytes(store_.get_reclaimed_bytes());
  co_return response;
}

Task<Result<EndErasureResponse>> ErasureService::end_erasure(EndErasureRequest request) {
  // Otherwise a restart could undo the cycle's deletions before the packs are rewritten.
  VARVE_CO_RETURN_IF_ERROR(co_await store_.save_deletion_marks());
  const auto cycle = cycles_.find(GcEpoch{request.epoch()});
  if (series_.id == request.series_id()) {
    series_.remaining_cycle_count = 0;
    scrub_gate_.open();
  }
  if (cycle == cycles_.end() || cycle->second.series_id != request.series_id())
    co_return absl::AbortedError("it has restarted, or serves another erasure");
  cycle->second.marks.reset();
  if (!cycle->second.is_swept) co_return absl::AbortedError("it has not swept");
  if (scrub_gate_.was_forced_open()) co_return absl::AbortedError("a scrub has checked its copies");
  const auto& kept_ids = cycle->second.kept_stripe_ids;
  EndErasureResponse response;
  if (store_node_.get_stripe_node().placement.get_table()->groups.empty()) co_return response;
  if (!kept_ids) co_return absl::AbortedError("it has not collected its stripes");
  if (!kept_ids->ok()) co_return absl::AbortedError(kept_ids->status().message());
  if (cycle->first == last_epoch_) next_stripes_.stripe_ids = **kept_ids;
  response.set_kept_stripe_count((*kept_ids)->size());
  co_return response;
}

Task<Result<ErasePacksResponse>> ErasureService::poll_pack_erasure(ErasePacksRequest request) {
  return pack_job_.poll(request.job_id(), erase_packs());
}

Task<Result<ErasePacksResponse>> ErasureService::erase_packs() {
  VARVE_CO_RETURN_IF_ERROR(co_await store_.compact(store::CompactionGoal::erasure));
  ErasePacksResponse response;
  response.set_reclaimed_bytes(store_.get_reclaimed_bytes());
  co_return response;
}

void ErasureService::observe_subscription(const store::Subscription& subscription) {
  const bool is_new = std::exchange(last_subscription_id_, subscription.id) != subscription.id;
  store::StripeErasure stripes;
  if (std::exchange(last_epoch_, subscription.epoch) != subscription.epoch)
    stripes = std::exchange(next_stripes_, {});
  // Otherwise the store has marks that this process has not seen.
  const bool is_empty = is_new && subscription.finished_task_ids.empty();
  if ((!is_empty && is_rule_enforced("gc.exact_marks_cover_whole_cycle")) ||
      cycles_.contains(subscription.epoch)) {
    return;
  }
  for (auto& [epoch, cycle] : cycles_) cycle.marks.reset();
  if (series_.remaining_cycle_count == 0) {
    scrub_gate_.open();
    return;
  }
  --series_.remaining_cycle_count;
  cycles_[subscription.epoch] = {
      series_.id, subscription.id,
      std::make_shared<ExactMarks>(series_.partitions & subscription.partitions),
      std::move(stripes)};
}

std::shared_ptr<ExactMarks> ErasureService::find_marks(GcEpoch epoch) const {
  const auto cycle = cycles_.find(epoch);
  return cycle == cycles_.end() ? nullptr : cycle->second.marks;
}

void ErasureService::add_marks(store::SubscriptionId id, std::span<const uint64_t> marks) {
  for (auto& [epoch, cycle] : cycles_) {
    if (cycle.marks && cycle.subscription_id == id) cycle.marks->add_marks(marks);
  }
}

Task<> ErasureService::complete_marks(GcEpoch epoch) {
  if (const std::shared_ptr<ExactMarks> marks = find_marks(epoch)) co_await marks->complete();
}

std::optional<bool> ErasureService::find_mark(GcEpoch epoch, store::Mark mark) const {
  const auto cycle = cycles_.find(epoch);
  if (cycle == cycles_.end() || !cycle->second.marks) return std::nullopt;
  return cycle->second.marks->find_mark(mark);
}

Task<Status> ErasureService::sweep_exactly(GcEpoch epoch) {
  const std::shared_ptr<ExactMarks> marks = find_marks(epoch);
  if (!marks) co_return Status();
  for (store::PartitionIndex partition = 0; partition < store::partition_count; ++partition) {
    if (!marks->get_partitions()[partition]) continue;
    for (std::optional<uint64_t> cursor = 0; cursor;) {
      co_await yield_if_due(Priority::marking);
      VARVE_CO_ASSIGN_OR_RETURN(store::HashPage page,
                                co_await store_.list_partition(partition, *cursor));
      cursor = page.next_cursor;
      std::erase_if(page.hashes, [&](const Hash& key) {
        return marks->find_mark(store::compute_mark(key, epoch)).value_or(true);
      });
      if (page.hashes.empty()) continue;
      VARVE_CO_RETURN_IF_ERROR(co_await store_.drop_unused(std::move(page.hashes), epoch));
    }
  }
  if (const auto cycle = cycles_.find(epoch); cycle != cycles_.end()) cycle->second.is_swept = true;
  co_return Status();
}

std::optional<store::StripeErasure> ErasureService::get_stripe_erasure(GcEpoch epoch) const {
  if (!find_marks(epoch)) return std::nullopt;
  return cycles_.at(epoch).stripes;
}

void ErasureService::record_stripe_result(GcEpoch epoch, Result<std::set<store::StripeId>> result) {
  if (const auto cycle = cycles_.find(epoch); cycle != cycles_.end())
    cycle->second.kept_stripe_ids = std::move(result);
}

}  // namespace varve::gc
