#pragma once

#include <map>

#include "bench/bench_context.h"
#include "bench/bench_result.pb.h"
#include "meta/etcd/http_client.h"

namespace varve::bench {

// Adds up what the processes of a cluster use between take_first_sample and finish. A process
// that terminates counts up to its last sample. Thread: that of the context.
class CostMeter {
 public:
  explicit CostMeter(BenchContext& context) : context_(context), http_(context.etcd_tls) {}

  // Returns false if unfolded entries remain at deadline.
  Task<bool> wait_until_drained(MonotonicTime deadline, Duration poll_interval = 1s);
  Task<> take_first_sample();
  void start_backlog_sampling(MonotonicTime start_time, Duration duration) {
    tasks_.spawn(sample_backlog(start_time, duration));
  }
  Task<bench::ClusterCost> finish(Duration drain_timeout);

 private:
  // Sums the growth of one counter over several processes, each of which may restart.
  class CounterSum {
   public:
    void add_sample(const std::string& process_name, double value);
    void reset_total() { total_ = 0; }
    bool has_samples() const { return !last_values_.empty(); }
    double get_total() const { return total_; }

   private:
    std::map<std::string, double> last_values_;
    double total_ = 0;
  };

  // Returns the unfolded bytes.
  Task<Result<uint64_t>> sample_nodes();
  Task<> sample_etcd_members();
  Task<Status> sample_etcd_member(std::string url);
  Task<> sample_backlog(MonotonicTime start_time, Duration duration);

  BenchContext& context_;
  meta::HttpClient http_;
  CounterSum node_cpu_seconds_;
  CounterSum etcd_cpu_seconds_;
  CounterSum device_bytes_;
  bench::ClusterCost cost_;
  TaskGroup tasks_;
};

}  // namespace varve::bench
