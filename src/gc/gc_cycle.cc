#include "gc/gc_cycle.h"

#include <spdlog/spdlog.h>

#include "runtime/combinators.h"

namespace varve::gc {

namespace {

// Another worker would fail in the same way.
bool is_permanent(const Status& error) {
  return absl::IsAborted(error) || absl::IsNotFound(error) || absl::IsDataLoss(error);
}

}  // namespace

std::map<NodeId, std::string> list_store_addresses(const meta::Membership& membership) {
  std::map<NodeId, std::string> addresses;
  for (const auto& [id, record] : membership.get_nodes()) {
    if (record.state() == meta::NODE_STATE_LOST || record.store_address().empty()) continue;
    addresses[id] = record.store_address();
  }
  return addresses;
}

GcCycle::GcCycle(meta::NodeContext context, const GcOptions& options, GcSummary& summary)
    : context_(context),
      options_(options),
      summary_(summary),
      addresses_(list_store_addresses(context.membership)) {}

Task<Status> GcCycle::run_on_all_nodes(Task<Status> (GcCycle::*step)(std::string)) {
  const std::vector<std::pair<NodeId, std::string>> nodes(addresses_.begin(), addresses_.end());
  const auto run_step = [&](size_t index) -> Task<Status> {
    const auto& [id, address] = nodes[index];
    const Status status = co_await (this->*step)(address);
    if (status.ok() || absl::IsAborted(status)) co_return status;
    summary_.warnings.push_back(fmt::format("node {} kept its garbage: {}", id, status));
    addresses_.erase(id);
    co_return Status();
  };
  co_return co_await for_each_concurrently(nodes.size(), nodes.size(), run_step);
}

Task<Status> GcCycle::subscribe_node(std::string address) {
  GcSubscribeRequest request;
  request.set_epoch(get_value(summary_.epoch));
  request.set_mark_task_count(summary_.mark_task_count);
  VARVE_CO_ASSIGN_OR_RETURN(GcSubscription subscription,
                            co_await call_gc_service<GcSubscription>(
                                context_.rpc, options_, address, gc_subscribe_method, request));
  subscription.set_address(address);
  subscriptions_[address] = std::move(subscription);
  worker_addresses_.push_back(std::move(address));
  co_return Status();
}

std::deque<GcCycle::MarkTask> GcCycle::create_mark_tasks(uint32_t first_index) const {
  std::deque<MarkTask> mark_tasks(summary_.mark_task_count / 2);
  for (MarkTask& mark_task : mark_tasks) {
    mark_task.request.set_epoch(get_value(summary_.epoch));
    mark_task.request.set_mark_task_index(first_index++);
  }
  return mark_tasks;
}

Task<Status> GcCycle::run_mark_task(std::string address, GcMarkTaskRequest request) {
  for (const auto& [subscriber_address, subscription] : subscriptions_) {
    *request.add_subscriptions() = subscription;
  }
  VARVE_CO_ASSIGN_OR_RETURN(
      const GcMarkTaskResponse response,
      co_await wait_for_gc_job<GcMarkTaskResponse>(context_.rpc, options_, std::move(address),
                                                   gc_walk_mark_task_method, std::move(request)));
  base_layers_.insert(response.base_layers().begin(), response.base_layers().end());
  // Such a node lacks this mark task's end marker, so later mark tasks need not wait for it.
  for (const std::string& failed_address : response.failed_addresses()) {
    subscriptions_.erase(failed_address);
  }
  summary_.mark_count += response.mark_count();
  ++summary_.finished_mark_task_count;
  co_return Status();
}

// Runs queued mark tasks on one node. After a failure it leaves the mark task, and the rest, to the
// others.
Task<Status> GcCycle::run_worker(std::string address) {
  while (!has_failed_ && (!queued_mark_tasks_.empty() || running_mark_task_count_ > 0)) {
    if (queued_mark_tasks_.empty()) {
      co_await has_mark_task_ended_.wait();
      continue;
    }
    MarkTask mark_task = std::move(queued_mark_tasks_.front());
    queued_mark_tasks_.pop_front();
    ++running_mark_task_count_;
    const Status status = co_await run_mark_task(address, mark_task.request);
    --running_mark_task_count_;
    has_mark_task_ended_.notify_all();
    if (status.ok()) continue;
    spdlog::warn("gc share failed gc_epoch={} share_index={} worker={} error={}", summary_.epoch,
                 mark_task.request.mark_task_index(), address, status);
    if (!has_failed_) last_mark_task_error_ = status;
    has_failed_ |= is_permanent(status) || ++mark_task.attempt_count >= options_.max_attempt_count;
    queued_mark_tasks_.push_front(std::move(mark_task));
    std::erase(worker_addresses_, address);
    break;
  }
  co_return Status();
}

Task<Status> GcCycle::run_mark_tasks(std::deque<MarkTask> mark_tasks) {
  queued_mark_tasks_ = std::move(mark_tasks);
  std::vector<Task<Status>> workers;
  workers.reserve(worker_addresses_.size());
  for (const std::string& address : worker_addresses_) workers.push_back(run_worker(address));
  co_await wait_for_all(std::move(workers));
  if (queued_mark_tasks_.empty()) co_return Status();
  co_return make_error(last_mark_task_error_.code(), "marking failed, so nothing was swept: {}",
                       last_mark_task_error_);
}

Task<Status> GcCycle::mark_objects(disk::DiskRoots roots) {
  summary_.root_count = roots.table_hashes.size() + roots.head_hashes.size();
  const size_t half_count = std::max<size_t>(
      std::min(roots.head_hashes.size(), addresses_.size() * options_.mark_tasks_per_worker), 1);
  summary_.mark_task_count = 2 * half_count;
  VARVE_CO_RETURN_IF_ERROR(co_await run_on_all_nodes(&GcCycle::subscribe_node));
  if (worker_addresses_.empty()) {
    co_return make_error(StatusCode::kUnavailable, "no store node joined the cycle: {}",
                         fmt::join(summary_.warnings, "; "));
  }

  std::deque<MarkTask> mark_tasks = create_mark_tasks(0);
  size_t index = 0;
  for (const Hash& hash : roots.table_hashes) {
    mark_tasks[index++ % half_count].request.add_object_hashes(serialize_hash(hash));
  }
  for (const Hash& hash : roots.head_hashes) {
    mark_tasks[index++ % half_count].request.add_head_hashes(serialize_hash(hash));
  }
  VARVE_CO_RETURN_IF_ERROR(co_await run_mark_tasks(std::move(mark_tasks)));

  mark_tasks = create_mark_tasks(half_count);
  for (const std::string& layer : base_layers_)
    mark_tasks[index++ % half_count].request.add_layers(layer);
  co_return co_await run_mark_tasks(std::move(mark_tasks));
}

Task<Status> GcCycle::sweep_node(std::string address) {
  GcSweepRequest request;
  request.set_epoch(get_value(summary_.epoch));
  VARVE_CO_ASSIGN_OR_RETURN(const GcSweepResponse response,
                            co_await wait_for_gc_job<GcSweepResponse>(
                                context_.rpc, options_, address, gc_sweep_method, request));
  summary_.reclaimed_bytes += response.reclaimed_bytes();
  if (!response.sweep_error().empty()) {
    co_return absl::FailedPreconditionError(response.sweep_error());
  }
  ++summary_.swept_node_count;
  summary_.retained_object_count += response.retained_count();
  summary_.deleted_object_count += response.deleted_count();
  summary_.deleted_bytes += response.deleted_bytes();
  co_return Status();
}

Task<Status> GcCycle::sweep_nodes() { return run_on_all_nodes(&GcCycle::sweep_node); }

}  // namespace varve::gc
