#include "bench/bench_runner.h"

#include <spdlog/spdlog.h>

#include "bench/bench_disks.h"
#include "bench/cost_meter.h"
#include "bench/start_barrier.h"

namespace varve::bench {
namespace {

// Per thread.
constexpr size_t attach_concurrency = 128;
constexpr size_t transfer_concurrency = 16;
constexpr size_t unlimited_concurrency = SIZE_MAX;
// For the first sample of the cost, and for starting the task of every disk.
constexpr Duration start_delay = 300ms;
// A shard that starts later than this would distort the merged result.
constexpr Duration max_start_delay = 1s;
constexpr Duration other_shard_poll_interval = 5s;

class BenchRun {
 public:
  BenchRun(BenchContext& context, BenchOptions options, PhaseObserver begin_phase)
      : context_(context),
        options_(std::move(options)),
        begin_phase_(std::move(begin_phase)),
        meter_(context) {
    result_.set_version(bench_result_version);
    result_.set_seed(*options_.seed);
    result_.set_workload(get_workload_name(options_.workload));
    result_.set_shard_count(options_.shard_count);
    result_.add_shard_indexes(options_.shard_index);
    result_.set_duration_ns(options_.duration.count());
    result_.set_interval_ns(options_.interval.count());
  }

  Task<Result<bench::BenchResult>> run_phases() {
    if (is_first_shard() && !options_.barrier_address.empty()) {
      VARVE_CO_ASSIGN_OR_RETURN(barrier_, StartBarrier::create(context_.runtime, options_));
    }
    VARVE_CO_RETURN_IF_ERROR(co_await resolve_nbd_endpoints());
    if (is_first_shard() && *options_.image_count > 0)
      VARVE_CO_RETURN_IF_ERROR(co_await prepare_images());
    VARVE_CO_RETURN_IF_ERROR(co_await prepare_disks());
    VARVE_CO_RETURN_IF_ERROR(co_await measure_workload());
    begin_phase_("Reading back samples");
    (co_await pool_->run_on_all_disks(transfer_concurrency, &DiskDriver::read_back_samples))
        .IgnoreError();
    (co_await pool_->run_on_all_disks(attach_concurrency, &DiskDriver::detach)).IgnoreError();
    VARVE_CO_RETURN_IF_ERROR(pool_->collect_records(result_, history_));
    if (!options_.history_path.empty())
      VARVE_CO_RETURN_IF_ERROR(history_.write_to_file(options_.history_path));
    // The disks of a failed run are kept for diagnosis.
    if (!options_.should_keep_disks && result_.failed_disk_count() == 0) {
      begin_phase_("Deleting the disks");
      const Status status = co_await delete_disks(context_, options_);
      if (!status.ok())
        spdlog::error("cannot delete the disks of seed={}: {}", *options_.seed, status);
    }
    co_return result_;
  }

 private:
  bool is_first_shard() const { return options_.shard_index == 0; }
  MonotonicTime get_time() const { return context_.runtime.get_monotonic_time(); }

  // Sets options_.nbd_addresses and nbd_tls_. An address that no node has belongs to a gateway,
  // which serves its clients without TLS.
  Task<Status> resolve_nbd_endpoints() {
    VARVE_CO_ASSIGN_OR_RETURN(const admin::ClusterStatus status,
                              co_await context_.admin.get_status());
    std::vector<std::string>& addresses = options_.nbd_addresses;
    const bool uses_all_nodes = addresses.empty();
    for (const admin::NodeStatus& node : status.nodes()) {
      if (node.nbd_address().empty()) continue;
      if (uses_all_nodes && node.state() == "up") addresses.push_back(node.nbd_address());
      if (std::ranges::count(addresses, node.nbd_address()) > 0) nbd_tls_ = context_.tls;
    }
    if (addresses.empty()) co_return absl::UnavailableError("no disk server is up");
    co_return Status();
  }

  Task<Status> prepare_images() {
    begin_phase_("Writing the images");
    VARVE_CO_RETURN_IF_ERROR(co_await create_image_sources(context_, options_));
    VARVE_CO_ASSIGN_OR_RETURN(const auto pool,
                              DriverPool::create(options_, nbd_tls_, plan_image_sources(options_)));
    VARVE_CO_RETURN_IF_ERROR(co_await pool->run_on_all_disks(
        transfer_concurrency, [this](DiskDriver& driver) -> Task<Status> {
          VARVE_CO_RETURN_IF_ERROR(co_await driver.attach());
          VARVE_CO_RETURN_IF_ERROR(
              co_await driver.fill_disk(get_image_content(options_, driver.get_disk_index())));
          co_return co_await driver.detach();
        }));
    VARVE_CO_RETURN_IF_ERROR(pool->collect_records(result_, history_));
    // With this file, each other shard can be checked by itself.
    if (options_.shard_count > 1 && !options_.history_path.empty())
      VARVE_CO_RETURN_IF_ERROR(history_.write_to_file(options_.history_path + ".images"));
    co_return co_await create_images(context_, options_);
  }

  Task<Status> prepare_disks() {
    begin_phase_("Creating the disks");
    VARVE_CO_RETURN_IF_ERROR(co_await create_disks(context_, options_));
    const std::vector<DiskPlan> disks = plan_disks(options_);
    result_.set_disk_count(disks.size());
    VARVE_CO_ASSIGN_OR_RETURN(pool_, DriverPool::create(options_, nbd_tls_, disks));
    begin_phase_("Attaching the disks");
    const MonotonicTime attach_start_time = get_time();
    VARVE_CO_RETURN_IF_ERROR(
        co_await pool_->run_on_all_disks(attach_concurrency, &DiskDriver::attach));
    result_.set_attach_ns((get_time() - attach_start_time).count());
    if (!options_.should_prefill) co_return Status();
    begin_phase_("Filling the disks");
    VARVE_CO_RETURN_IF_ERROR(
        co_await pool_->run_on_all_disks(transfer_concurrency, [this](DiskDriver& driver) {
          return driver.fill_disk(get_prefill_content(options_, driver.get_disk_index()));
        }));
    hasten_drain();
    co_return Status();
  }

  // Spares the wait for the backlog the fold delay, in which an idle cluster would use CPU time.
  void hasten_drain() {
    if (is_first_shard() && options_.drain_timeout > 0s) folds_.spawn(request_folds());
  }
  Task<> request_folds() { (co_await fold_disks(context_, options_)).IgnoreError(); }

  // Takes the first sample of the cost shortly before the start time, which it returns.
  Task<Result<MonotonicTime>> wait_for_start() {
    std::optional<MonotonicTime> start_time;
    if (options_.start_time)
      start_time = get_time() + (*options_.start_time - context_.runtime.get_wall_time());
    if (start_time && get_time() > *start_time + max_start_delay) {
      co_return make_error(StatusCode::kDeadlineExceeded,
                           "the disks were ready {} ms after --start-time",
                           (get_time() - *start_time) / 1ms);
    }
    if (!options_.barrier_address.empty()) {
      begin_phase_("Waiting for the other shards");
      Task<Status> wait = barrier_ ? barrier_->wait_for_shards()
                                   : wait_at_start_barrier(context_.runtime, options_);
      VARVE_CO_RETURN_IF_ERROR(co_await wait);
    }
    // The fold of earlier writes must not count as a cost of the workload.
    if (is_first_shard()) {
      begin_phase_("Waiting for earlier writes to be folded");
      co_await meter_.wait_until_drained(
          std::min(get_time() + options_.drain_timeout,
                   start_time.value_or(MonotonicTime::max()) - start_delay));
    }
    begin_phase_("Waiting for the start time");
    if (start_time) co_await sleep_until(*start_time - start_delay);
    if (is_first_shard()) co_await meter_.take_first_sample();
    if (barrier_) barrier_->release_shards();
    co_return start_time.value_or(get_time() + start_delay);
  }

  Task<Status> measure_workload() {
    VARVE_CO_ASSIGN_OR_RETURN(const MonotonicTime start_time, co_await wait_for_start());
    result_.set_start_time_ns(
        (context_.runtime.get_wall_time() + (start_time - get_time())).time_since_epoch() / 1ns);
    if (is_first_shard())
      meter_.start_backlog_sampling(start_time + options_.warmup, options_.duration);
    begin_phase_("Running the workload");
    (co_await pool_->run_on_all_disks(unlimited_concurrency, [start_time](DiskDriver& driver) {
      return driver.run_workload(start_time);
    })).IgnoreError();
    if (!is_first_shard()) {
      // Each sample probes every node, which hundreds of shards should not do at once.
      if (options_.drain_timeout == 0s) co_return Status();
      // Reading back and deleting must not disturb the cost that shard 0 is measuring.
      co_await meter_.wait_until_drained(get_time() + options_.drain_timeout,
                                         other_shard_poll_interval);
      co_return Status();
    }
    begin_phase_("Waiting for the backlog to drain");
    hasten_drain();
    *result_.mutable_cost() = co_await meter_.finish(options_.drain_timeout);
    co_return Status();
  }

  BenchContext& context_;
  BenchOptions options_;
  const rpc::TlsContext* nbd_tls_ = nullptr;
  PhaseObserver begin_phase_;
  bench::BenchResult result_;
  checker::ClientHistory history_{*options_.seed};
  CostMeter meter_;
  std::unique_ptr<DriverPool> pool_;
  std::unique_ptr<StartBarrier> barrier_;  // Only in shard 0.
  TaskGroup folds_;
};

}  // namespace

Task<Result<bench::BenchResult>> run_benchmark(BenchContext& context, BenchOptions options,
                                               PhaseObserver begin_phase) {
  // 48 bits keep the seed exact in every JSON parser.
  VARVE_CO_ASSIGN_OR_RETURN(
      options, resolve_options(std::move(options), context.runtime.get_random() >> 16));
  BenchRun run(context, std::move(options), std::move(begin_phase));
  co_return co_await run.run_phases();
}

}  // namespace varve::bench
