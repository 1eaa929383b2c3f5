#include "gc/cycle_nodes.h"

#include "runtime/combinators.h"

namespace varve::gc {

namespace {
// An undisturbed cycle takes at most this many times as long as its marks at max_marks_per_second.
constexpr uint64_t max_slowdown = 40;
}  // namespace

StoreAddresses list_store_addresses(const meta::Membership& membership) {
  StoreAddresses addresses;
  for (const auto& [id, record] : membership.get_nodes()) {
    if (record.state() == meta::NODE_STATE_LOST || record.store_address().empty()) continue;
    addresses[id] = record.store_address();
  }
  return addresses;
}

Duration get_age(const meta::NodeContext& context, int64_t time_ns) {
  return std::max(context.get_cluster_time().wall_time - WallTime(Duration(time_ns)), Duration());
}

CycleNodes::CycleNodes(meta::NodeContext context, const GcOptions& options, GcSummary& summary)
    : context_(context),
      options_(options),
      summary_(summary),
      addresses_(list_store_addresses(context.membership)),
      start_time_(context.runtime.get_monotonic_time() -
                  get_age(context, summary.start_time_ns())) {}

bool CycleNodes::is_lost(NodeId id) const {
  const meta::NodeRecord* node = context_.membership.find_node(id);
  return node == nullptr || node->state() == meta::NODE_STATE_LOST;
}

Duration CycleNodes::estimate_max_duration() const {
  return 1ms * static_cast<int64_t>(1000 * max_slowdown * summary_.reference_count() /
                                    std::max<size_t>(addresses_.size(), 1) /
                                    options_.max_marks_per_second);
}

bool CycleNodes::has_timed_out(NodeId id, MonotonicTime failure_time) const {
  // Outages add to a cycle's age, but not to the cost of the next one, which waiting delays.
  const Duration max_age = estimate_max_duration();
  const Duration timeout = std::clamp(std::min(failure_time - start_time_, max_age) / 4,
                                      options_.min_node_timeout, options_.max_node_timeout);
  return is_lost(id) || context_.runtime.get_monotonic_time() >= failure_time + timeout;
}

void CycleNodes::exclude_node(NodeId id, const Status& cause) {
  const std::string prefix = fmt::format("node {} kept its garbage: ", id);
  const auto has_prefix = [&](const std::string& warning) { return warning.starts_with(prefix); };
  if (std::ranges::none_of(summary_.warnings(), has_prefix)) {
    summary_.add_warnings(fmt::format("{}{}", prefix, cause));
  }
  addresses_.erase(id);
}

Task<Status> CycleNodes::run_on_node(const Step& step, NodeId id) {
  const std::string address = addresses_.at(id);
  MonotonicTime progress_time = context_.runtime.get_monotonic_time();
  while (true) {
    Result<bool> is_done = co_await step(id, address);
    // A node whose device has stalled still responds that it works.
    if (!is_done.value_or(true) && is_lost(id)) {
      is_done = absl::FailedPreconditionError("it was declared lost");
    }
    if (!is_done.ok() || *is_done) unfailed_ids_.erase(id);
    if (is_done.value_or(false) || absl::IsAborted(is_done.status())) co_return is_done.status();
    if (is_done.ok()) {
      progress_time = context_.runtime.get_monotonic_time();
    } else if (is_transient_error(is_done.status()) &&
               (!unfailed_ids_.empty() || !has_timed_out(id, progress_time))) {
      co_await sleep_for(options_.retry_delay);
    } else {
      exclude_node(id, is_done.status());
      co_return Status();
    }
  }
}

Task<Status> CycleNodes::run_on_returning_nodes(Step step) {
  for (const auto& [id, address] : addresses_) unfailed_ids_.insert(id);
  return run_on_nodes(std::move(step));
}

Task<Status> CycleNodes::run_on_nodes(Step step) {
  std::vector<Task<Status>> tasks;
  tasks.reserve(addresses_.size());
  for (const auto& [id, address] : addresses_) tasks.push_back(run_on_node(step, id));
  Status first_error;
  for (const Status& status : co_await wait_for_all(std::move(tasks))) first_error.Update(status);
  co_return first_error;
}

}  // namespace varve::gc
