#pragma once

#include <set>

#include "bench/bench_options.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace varve::bench {

// Shard 0's end of the barrier at which the shards of a run wait until all have attached their
// disks. It needs neither synchronized clocks nor an estimate of how long attaching takes.
// Thread: owned by one event loop.
class StartBarrier {
 public:
  // Listens on options.barrier_address. options outlives the barrier.
  static Result<std::unique_ptr<StartBarrier>> create(Runtime& runtime,
                                                      const BenchOptions& options);

  // Returns kDeadlineExceeded, which names the missing shards, after options.failure_timeout.
  Task<Status> wait_for_shards();
  // Destroying the barrier before this call fails the waiting shards.
  void release_shards() { is_released_.set_value(true); }

 private:
  StartBarrier(const BenchOptions& options, std::unique_ptr<Listener> listener);

  Task<> accept_shards(std::unique_ptr<Listener> listener);
  Task<> serve_shard(std::unique_ptr<Socket> socket);

  const BenchOptions& options_;
  std::set<uint64_t> missing_indexes_;
  Future<Status> arrival_status_;
  Future<bool> is_released_;
  TaskGroup tasks_;
};

// The end of every other shard: returns when shard 0 releases the barrier.
Task<Status> wait_at_start_barrier(Runtime& runtime, const BenchOptions& options);

}  // namespace varve::bench
