#include "store/repair/store_scrubber.h"

#include <spdlog/spdlog.h>

#include "runtime/combinators.h"

namespace varve::store {

namespace {

// How long a request waits for its scrub before answering that it is unfinished.
constexpr Duration max_poll_duration = 1s;
constexpr Duration result_retention = 1min;
constexpr size_t max_running_scrub_count = 4;

}  // namespace

StoreScrubber::StoreScrubber(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                             InventoryPublisher& publisher, PartitionCopier& copier,
                             const StoreNodeOptions& options)
    : context_(context),
      store_(store),
      placement_(placement),
      publisher_(publisher),
      copier_(copier),
      options_(options) {}

void StoreScrubber::start(rpc::RpcServer& server) {
  server.register_message_handler<StoreScrubRequest>(
      scrub_store_method, std::bind_front(&StoreScrubber::handle_request, this));
  tasks_.spawn(scrub_periodically());
}

Task<Result<StoreScrubResponse>> StoreScrubber::handle_request(StoreScrubRequest request) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  std::erase_if(requested_scrubs_, [&](const auto& element) {
    return element.second.end_time < now - result_retention;
  });
  const uint64_t id = request.scrub_id();
  // The periodic scrub is one of tasks_.
  if (!requested_scrubs_.contains(id) && tasks_.size() <= max_running_scrub_count) {
    tasks_.spawn(run_requested_scrub(request.phase(), requested_scrubs_[id]));
  }
  do {
    const auto scrub = requested_scrubs_.find(id);
    if (scrub != requested_scrubs_.end() && scrub->second.result) co_return *scrub->second.result;
  } while (co_await has_scrub_ended_.wait_until(now + max_poll_duration));
  co_return StoreScrubResponse();
}

Task<> StoreScrubber::run_requested_scrub(ScrubPhase phase, RequestedScrub& scrub) {
  scrub.result = co_await (phase == SCRUB_PHASE_VERIFY_PACKS
                               ? verify_packs(options_.requested_scrub_bytes_per_second)
                               : check_copies(options_.idle_repair_concurrency));
  scrub.end_time = context_.runtime.get_monotonic_time();
  has_scrub_ended_.notify_all();
}

Task<> StoreScrubber::scrub_periodically() {
  // The random phase spreads the nodes' scrubs, and gives one that restarts often its share.
  const Duration interval = options_.scrub_interval;
  MonotonicTime start_time = context_.runtime.get_monotonic_time() +
                             Duration(context_.runtime.get_random() % interval.count());
  while (true) {
    co_await sleep_until(start_time);
    start_time = context_.runtime.get_monotonic_time() + interval;
    const uint64_t required_rate =
        store_.get_usage().stored_bytes / std::max<uint64_t>(interval / 2s, 1);
    Result<StoreScrubResponse> result =
        co_await verify_packs(std::max(required_rate, options_.periodic_scrub_bytes_per_second));
    if (result.ok()) result = co_await check_copies(1);
    spdlog::info("periodic scrub ended: node_id={} status={}", context_.node_id, result.status());
  }
}

Task<Result<StoreScrubResponse>> StoreScrubber::verify_packs(uint64_t bytes_per_second) {
  const StoreUsage usage = store_.get_usage();
  const uint64_t initial_damaged_count = publisher_.get_damaged_copy_count();
  VARVE_CO_ASSIGN_OR_RETURN(const LossReport report, co_await store_.scrub(bytes_per_second));
  publisher_.report_losses(report);
  StoreScrubResponse response;
  response.set_is_finished(true);
  response.set_verified_object_count(usage.object_count);
  response.set_verified_bytes(usage.live_bytes);
  response.set_damaged_copy_count(publisher_.get_damaged_copy_count() - initial_damaged_count);
  co_return response;
}

Task<Result<StoreScrubResponse>> StoreScrubber::check_copies(size_t concurrency) {
  const std::vector<PartitionIndex> partitions = publisher_.get_held_partitions();
  StoreScrubResponse response;
  response.set_is_finished(true);
  Status first_error;
  const auto check_one = [&](size_t index) -> Task<Status> {
    const Result<uint64_t> restored_count = co_await check_partition(partitions[index]);
    response.set_restored_copy_count(response.restored_copy_count() + restored_count.value_or(0));
    first_error.Update(restored_count.status());
    co_return Status();
  };
  first_error.Update(co_await for_each_concurrently(partitions.size(), concurrency, check_one));
  if (!first_error.ok()) co_return first_error;
  co_return response;
}

Task<Result<uint64_t>> StoreScrubber::check_partition(PartitionIndex partition) {
  co_await context_.runtime.wait_for_next_iteration();
  const std::shared_ptr<const PartitionTable> table = placement_.get_table();
  uint64_t restored_count = 0;
  Status first_error;
  for (const NodeId id : table->entries[partition].owners) {
    if (id == context_.node_id || id == NodeId{}) continue;
    PartitionCopier::Progress progress;
    const Status status = co_await copier_.copy_partition(*table, partition, id, progress);
    restored_count += progress.sent_object_count;
    // A change of the partition makes the Repairer copy all of it anyway.
    if (!absl::IsFailedPrecondition(status)) first_error.Update(status);
  }
  if (!first_error.ok()) co_return first_error;
  co_return restored_count;
}

}  // namespace varve::store
