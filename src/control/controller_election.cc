#include "control/controller_election.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "control/control_methods.h"
#include "meta/transaction_runner.h"
#include "runtime/task_group.h"

namespace varve::control {
namespace {

constexpr const char* controller_key = "controller";

// Its peers cannot use one of its services, so it probably cannot direct a repair either.
bool has_blocked_service(meta::NodeContext context) {
  const meta::NodeRecord* const node = context.membership.find_node(context.node_id);
  return node != nullptr && node->state() != meta::NODE_STATE_UP &&
         context.health.is_slow(context.node_id);
}

}  // namespace

Task<> ControllerElection::run_for_election() {
  while (true) {
    const Result<Record> holder =
        co_await meta::get_versioned<admin::ControllerRecord>(context_.meta, controller_key);
    holder_id_ = NodeId{holder.ok() ? holder->value.node_id() : 0};
    if (holder_id_ != NodeId{} && holder_id_ != context_.node_id)
      co_await wait_until_unresponsive();
    if (!holder.ok() || has_blocked_service(context_) || !co_await callbacks_.is_eligible()) {
      co_await sleep_for(options_.check_interval);
      continue;
    }
    admin::ControllerRecord record;
    record.set_node_id(get_value(context_.node_id));
    record.set_term_id(context_.runtime.get_random());
    meta::Transaction transaction;
    transaction.put(controller_key, holder->revision, record.SerializeAsString());
    const Result<meta::CommitResult> result =
        co_await meta::commit_transaction(context_.meta, {}, std::move(transaction));
    if (result.ok() && result->is_applied) co_await serve_as_leader(result->revision);
  }
}

Task<> ControllerElection::wait_until_unresponsive() {
  MonotonicTime confirmation_time = context_.runtime.get_monotonic_time();
  while (context_.runtime.get_monotonic_time() - confirmation_time < options_.controller_timeout) {
    co_await sleep_for(options_.check_interval);
    const meta::NodeRecord* holder = context_.membership.find_node(holder_id_);
    if (holder == nullptr) continue;
    const auto activity = co_await context_.rpc.call_with_message<admin::Activity>(
        holder->control_address(), controller_activity_method, admin::Empty(),
        options_.controller_timeout / 2);
    if (activity.ok() && activity->is_running()) {
      confirmation_time = context_.runtime.get_monotonic_time();
    }
  }
}

// Returns when the key has been replaced, when this node cannot read it, or when one of its
// services is blocked.
Task<> ControllerElection::serve_as_leader(meta::Revision revision) {
  spdlog::info("event=controller_elected node_id={}", context_.node_id);
  is_controller_ = true;
  const absl::Cleanup resign = [this] { is_controller_ = false; };
  TaskGroup leader_tasks;
  leader_tasks.spawn(callbacks_.run_leader_tasks());
  while (true) {
    co_await sleep_for(options_.controller_timeout / 2);
    const Result<meta::KeyValue> entry = co_await context_.meta.get(controller_key);
    if (!entry.ok() || entry->revision > revision || has_blocked_service(context_)) break;
  }
  spdlog::info("event=controller_resigned node_id={}", context_.node_id);
}

}  // namespace varve::control
