#pragma once

#include <functional>

#include "bench/disk_driver.h"
#include "runtime/loop_thread.h"

namespace varve::bench {

struct DiskPlan {
  std::string name;
  uint32_t disk_index = 0;
  checker::ContentId initial_content{};
};

// Runs the DiskDrivers of many disks on options.thread_count event loops of its own.
// Thread: the event loop that created it, with one call at a time.
class DriverPool {
 public:
  // Is called concurrently on the pool's threads.
  using DriverFunction = std::function<Task<Status>(DiskDriver&)>;

  // options is resolved, and outlives the pool.
  static Result<std::unique_ptr<DriverPool>> create(const BenchOptions& options,
                                                    const rpc::TlsContext* tls,
                                                    const std::vector<DiskPlan>& disks);
  ~DriverPool();

  // Awaits function for every disk, at most max_concurrency at a time per thread, also after one
  // has failed. Returns the first error.
  Task<Status> run_on_all_disks(size_t max_concurrency, DriverFunction function);
  // Adds what the drivers have recorded. No driver may be attached.
  Status collect_records(bench::BenchResult& result, checker::ClientHistory& history) const;

 private:
  struct Worker {
    std::unique_ptr<LoopThread> loop;
    std::unique_ptr<DriverContext> context;
    std::deque<DiskDriver> drivers;
  };

  std::deque<Worker> workers_;
};

}  // namespace varve::bench
