#include "gc/gc_worker.h"

#include <spdlog/spdlog.h>

#include "gc/mark_task.h"
#include "gc/owner_lookup.h"
#include "runtime/cross_thread.h"
#include "store/mark.h"
#include "store/stripe/copy_converter.h"

namespace varve::gc {

namespace {
// About 1% of a core.
constexpr double negligible_copy_bytes_per_second = mebibyte;
}  // namespace

GcWorker::GcWorker(Services services, const GcOptions& options)
    : services_(services),
      options_(options),
      last_collection_time_(services.context.runtime.get_monotonic_time()),
      jobs_(new Jobs{.mark_task{options.poll_duration, options.abandon_timeout},
                     .stripe_collection{options.poll_duration, reclaim_abandon_timeout}}) {}

GcWorker::~GcWorker() {
  const Scheduler::Scope scope(services_.context.runtime);
  jobs_.reset();
}

Task<Result<GcTaskResponse>> GcWorker::poll_task(GcTaskRequest request) {
  return run_on(services_.context.runtime, jobs_->polls, [this, request = std::move(request)] {
    return jobs_->mark_task.poll(
        request.attempt_id(), run_mark_task(services_.context, services_.store, options_, request));
  });
}

Task<Result<GcWorker::StripeProgress>> GcWorker::poll_stripe_collection(StripeJob job) {
  return run_on(services_.context.runtime, jobs_->polls,
                std::bind_front(&GcWorker::poll_stripe_job, this, std::move(job)));
}

Task<Result<GcWorker::StripeProgress>> GcWorker::poll_stripe_job(StripeJob job) {
  const GcJobRequest& request = job.request;
  uint64_t job_id = request.epoch();
  for (const uint32_t id : request.replaced_node_ids()) job_id = store::mix_bits(job_id + id);
  StripeProgress progress;
  VARVE_CO_ASSIGN_OR_RETURN(progress.response,
                            co_await jobs_->stripe_collection.poll(job_id, collect_stripes(job)));
  progress.erasure_result = std::exchange(erasure_result_, std::nullopt);
  if (!request.replaced_node_ids().empty()) co_return progress;
  const GcEpoch epoch{request.epoch()};
  if (stripe_progress_.epoch == epoch) progress.response.set_cursor(stripe_progress_.cursor);
  progress.has_tried_all_groups = sampled_epoch_ == epoch;
  co_return progress;
}

Task<Result<GcStripeResponse>> GcWorker::collect_stripes(StripeJob job) {
  const GcJobRequest& request = job.request;
  const GcEpoch epoch{request.epoch()};
  const store::TableVersion version{static_cast<uint32_t>(request.table_version())};
  services_.placement.observe_version(version);
  co_await services_.placement.wait_for_newest_table();
  Status lookup_status;
  const auto find_live_blocks = [&](std::vector<Hash> hashes) -> Task<std::vector<bool>> {
    const auto table = services_.placement.get_table();
    co_return co_await find_live_objects(services_.context, *table, epoch, std::move(hashes),
                                         &lookup_status);
  };
  const auto has_all_live_blocks = [&]() -> Task<bool> {
    if (!request.has_all_live_blocks()) co_return false;
    co_return (co_await is_store_unchanged(services_.context.meta, version)).value_or(false);
  };
  std::set<NodeId> replaced_ids;
  for (const uint32_t id : request.replaced_node_ids()) replaced_ids.insert(NodeId{id});
  const auto handle_cursor = [&](uint64_t cursor) {
    if (replaced_ids.empty()) stripe_progress_ = {epoch, cursor};
  };
  const bool is_whole_share = replaced_ids.empty() && request.stripe_cursor() == 0;
  const MonotonicTime start_time = services_.context.runtime.get_monotonic_time();
  const Duration interval = start_time - std::exchange(last_collection_time_, start_time);
  const store::GarbageBudget budget{
      job.free_ratio, static_cast<uint64_t>(interval / 1.0s * negligible_copy_bytes_per_second)};
  store::StripeCollector collector(
      services_.context, services_.placement, services_.peers, services_.store,
      {.epoch = epoch,
       .find_live_blocks = find_live_blocks,
       .max_garbage_ratio = job.max_garbage_ratio,
       .budget = request.is_thorough() ? std::nullopt : std::optional(budget),
       .erasure = is_whole_share ? job.erasure : std::nullopt,
       .replaced_ids = replaced_ids,
       .recompression_age = options_.recompression_age,
       .cursor = request.stripe_cursor(),
       .handle_cursor = handle_cursor,
       .handle_pass_end = [&] { sampled_epoch_ = epoch; },
       .has_all_live_blocks = has_all_live_blocks});
  const Status status = co_await collector.collect_stripes();
  lookup_status.Update(status);
  if (!is_whole_share) lookup_status = absl::AbortedError("a collector has failed");
  erasure_result_ = {epoch, collector.get_unerased_ids()};
  if (!lookup_status.ok()) erasure_result_->unerased_ids = lookup_status;
  if (status.ok() && replaced_ids.empty() && !job.erasure) {
    store::CopyConverter converter(services_.context, services_.placement, services_.peers,
                                   services_.store,
                                   {epoch, find_live_blocks, request.is_thorough()});
    if (const Status error = co_await converter.convert_copies(); !error.ok())
      spdlog::warn("some blocks stay copies: gc_epoch={} error={}", epoch, error);
  }
  const store::StripeCompactionResult& result = collector.get_result();
  spdlog::info(
      "gc stripe collection ended gc_epoch={} max_garbage_ratio={:.2f} sampled_stripes={} "
      "dropped_stripes={} used_stripes={} garbage_bytes={} copied_bytes={} duration_ms={} error={}",
      epoch, collector.get_max_garbage_ratio(), collector.get_sampled_stripe_count(),
      result.dropped_stripe_count, result.used_stripe_count, result.garbage_bytes,
      result.copied_bytes, (services_.context.runtime.get_monotonic_time() - start_time) / 1ms,
      status);
  GcStripeResponse response;
  response.set_deleted_bytes(result.garbage_bytes);
  response.set_error(std::string(status.message()));
  co_return response;
}

}  // namespace varve::gc
