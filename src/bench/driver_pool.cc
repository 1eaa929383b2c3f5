#include "bench/driver_pool.h"

namespace varve::bench {
namespace {

Task<Status> run_on_drivers(std::deque<DiskDriver>& drivers, size_t max_concurrency,
                            DriverPool::DriverFunction function) {
  Status first_error;
  const auto run_driver = [&](size_t index) -> Task<Status> {
    first_error.Update(co_await function(drivers[index]));
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(drivers.size(), max_concurrency, run_driver));
  co_return first_error;
}

}  // namespace

Result<std::unique_ptr<DriverPool>> DriverPool::create(const BenchOptions& options,
                                                       const rpc::TlsContext* tls,
                                                       const std::vector<DiskPlan>& disks) {
  auto pool = std::make_unique<DriverPool>();
  for (size_t index = 0; index < std::min<size_t>(options.thread_count, disks.size()); ++index) {
    VARVE_ASSIGN_OR_RETURN(auto loop, LoopThread::start(fmt::format("bench-{}", index)));
    auto context = std::make_unique<DriverContext>(loop->get_runtime(), tls, options);
    pool->workers_.emplace_back(std::move(loop), std::move(context));
  }
  for (size_t index = 0; index < disks.size(); ++index) {
    Worker& worker = pool->workers_[index % pool->workers_.size()];
    worker.drivers.emplace_back(*worker.context, disks[index].name, disks[index].disk_index,
                                disks[index].initial_content);
  }
  return pool;
}

// Connections are closed on the loop that owns them.
DriverPool::~DriverPool() {
  for (Worker& worker : workers_) {
    worker.loop->get_runtime().post([&worker, &tasks = worker.loop->get_tasks()] {
      tasks.cancel_all();
      worker.drivers.clear();
    });
    worker.loop.reset();
  }
}

Task<Status> DriverPool::run_on_all_disks(size_t max_concurrency, DriverFunction function) {
  co_return co_await for_each_concurrently(workers_.size(), workers_.size(), [&](size_t index) {
    Worker& worker = workers_[index];
    return run_on(worker.loop->get_runtime(), worker.loop->get_tasks(),
                  [&worker, max_concurrency, function] {
                    return run_on_drivers(worker.drivers, max_concurrency, function);
                  });
  });
}

Status DriverPool::collect_records(bench::BenchResult& result,
                                   checker::ClientHistory& history) const {
  for (const Worker& worker : workers_) {
    add_measurements(result, worker.context->result);
    VARVE_RETURN_IF_ERROR(history.merge(worker.context->history));
  }
  return {};
}

}  // namespace varve::bench
