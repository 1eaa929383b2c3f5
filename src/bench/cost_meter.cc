#include "bench/cost_meter.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "runtime/combinators.h"

namespace varve::bench {
namespace {

constexpr Duration metrics_timeout = 1s;
// Each sample costs the cluster CPU time, so they are few.
constexpr int64_t max_backlog_step_count = 30;

}  // namespace

void CostMeter::CounterSum::add_sample(const std::string& process_name, double value) {
  const auto entry = last_values_.try_emplace(process_name, value).first;
  const bool has_restarted = value < entry->second;
  total_ += has_restarted ? value : value - entry->second;
  entry->second = value;
}

Task<Result<uint64_t>> CostMeter::sample_nodes() {
  VARVE_CO_ASSIGN_OR_RETURN(const admin::ClusterStatus status,
                            co_await context_.admin.get_status());
  for (const admin::NodeStatus& node : status.nodes()) {
    if (!node.has_report()) continue;
    const std::string name = std::to_string(node.id());
    node_cpu_seconds_.add_sample(name, node.report().cpu_seconds());
    device_bytes_.add_sample(name, static_cast<double>(node.report().device_bytes_written()));
  }
  co_return status.unfolded_bytes();
}

Task<Status> CostMeter::sample_etcd_member(std::string url) {
  const meta::HttpResponse response = co_await http_.post_request({.url = url + "/metrics"});
  for (absl::string_view line : absl::StrSplit(response.body, '\n')) {
    double seconds = 0;
    if (absl::ConsumePrefix(&line, "process_cpu_seconds_total ") &&
        absl::SimpleAtod(line, &seconds)) {
      etcd_cpu_seconds_.add_sample(url, seconds);
    }
  }
  co_return response.status;
}

Task<> CostMeter::sample_etcd_members() {
  std::vector<Task<Status>> samples;
  samples.reserve(context_.etcd_urls.size());
  for (const std::string& url : context_.etcd_urls)
    samples.push_back(run_with_timeout(metrics_timeout, sample_etcd_member(url)));
  co_await wait_for_all(std::move(samples));
}

Task<bool> CostMeter::wait_until_drained(MonotonicTime deadline, Duration poll_interval) {
  while (true) {
    if ((co_await sample_nodes()).value_or(1) == 0) co_return true;
    if (context_.runtime.get_monotonic_time() + poll_interval >= deadline) co_return false;
    co_await sleep_for(poll_interval);
  }
}

Task<> CostMeter::take_first_sample() {
  co_await sample_etcd_members();
  (co_await sample_nodes()).IgnoreError();
  node_cpu_seconds_.reset_total();
  device_bytes_.reset_total();
}

Task<> CostMeter::sample_backlog(MonotonicTime start_time, Duration duration) {
  const int64_t step_count = std::clamp<int64_t>(duration / 1s, 1, max_backlog_step_count);
  for (int64_t step_index = 0; step_index <= step_count; ++step_index) {
    const MonotonicTime sample_time = start_time + duration * step_index / step_count;
    const bool is_overtaken =
        context_.runtime.get_monotonic_time() > sample_time + duration / step_count;
    if (is_overtaken && step_index < step_count) continue;
    co_await sleep_until(sample_time);
    const Result<uint64_t> unfolded_bytes = co_await sample_nodes();
    if (!unfolded_bytes.ok()) continue;
    bench::BacklogSample& sample = *cost_.add_backlog();
    sample.set_time_ns((context_.runtime.get_monotonic_time() - start_time).count());
    sample.set_unfolded_bytes(*unfolded_bytes);
  }
}

Task<bench::ClusterCost> CostMeter::finish(Duration drain_timeout) {
  co_await tasks_.wait_until_empty();
  const MonotonicTime drain_start_time = context_.runtime.get_monotonic_time();
  cost_.set_is_drained(co_await wait_until_drained(drain_start_time + drain_timeout));
  cost_.set_drain_ns((context_.runtime.get_monotonic_time() - drain_start_time).count());
  co_await sample_etcd_members();
  cost_.set_node_cpu_seconds(node_cpu_seconds_.get_total());
  cost_.set_device_bytes_written(static_cast<uint64_t>(device_bytes_.get_total()));
  if (etcd_cpu_seconds_.has_samples()) cost_.set_etcd_cpu_seconds(etcd_cpu_seconds_.get_total());
  co_return cost_;
}

}  // namespace varve::bench
