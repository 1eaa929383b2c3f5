#include "gc/task_dispatcher.h"

#include <spdlog/spdlog.h>

#include "gc/gc_protocol.h"

namespace varve::gc {

TaskDispatcher::TaskDispatcher(meta::NodeContext context, const GcOptions& options,
                               CycleNodes& nodes, GcStatus& status, GcTaskRequest common_request)
    : context_(context),
      options_(options),
      nodes_(nodes),
      status_(status),
      common_request_(std::move(common_request)) {}

Task<Result<WalkErrors>> TaskDispatcher::run_tasks(std::vector<MarkTask> tasks) {
  if (tasks.empty()) co_return WalkErrors();
  std::set<uint64_t> task_ids;
  for (MarkTask& task : tasks) {
    task_ids.insert(task.id);
    entries_.push_back({.task = std::move(task)});
  }
  unsettled_task_count_ = entries_.size();
  status_.task_count += entries_.size();
  const MonotonicTime start_time = context_.runtime.get_monotonic_time();
  for (const auto& [id, address] : nodes_.get_addresses()) {
    members_.push_back(
        {.id = id, .address = address, .missing_task_ids = task_ids, .failure_time = start_time});
  }

  TaskGroup group;
  for (Member& member : members_) group.spawn(keep_subscribed(member));
  // A node that subscribes after the first tasks have started needs them again.
  const auto has_responded = [](const Member& member) {
    return member.subscription || !member.last_error.ok();
  };
  while (!std::ranges::all_of(members_, has_responded)) {
    if (!co_await has_changed_.wait_until(start_time + options_.poll_duration)) break;
  }
  std::map<NodeId, Entry*> adopted_entries;
  for (Member& member : members_) adopted_entries[member.id] = adopt_task(member);
  for (Member& member : members_) group.spawn(run_worker(member, adopted_entries[member.id]));

  const auto awaits_any_member = [this] {
    return std::ranges::any_of(members_, std::bind_front(&TaskDispatcher::is_awaited, this));
  };
  co_await wait_while([&] { return unsettled_task_count_ > 0 && awaits_any_member(); });
  // A node that keeps failing, or that returns late, is given as long as one that is down.
  const MonotonicTime walk_end_time = context_.runtime.get_monotonic_time();
  co_await wait_while([&] {
    return std::ranges::any_of(members_, [&](const Member& member) {
      return errors_.empty() && is_awaited(member) &&
             !nodes_.has_timed_out(member.id, walk_end_time);
    });
  });
  VARVE_CO_RETURN_IF_ERROR(abort_status_);
  if (!errors_.empty()) co_return errors_;
  if (unsettled_task_count_ > 0) {
    co_return make_error(StatusCode::kUnavailable, "no store node takes part in the cycle: {}",
                         members_.empty() ? Status() : members_.front().last_error);
  }
  for (const Member& member : members_) {
    if (member.missing_task_ids.empty()) continue;
    nodes_.exclude_node(
        member.id,
        make_error(
            StatusCode::kUnavailable, "it missed task_count={}: {}", member.missing_task_ids.size(),
            member.last_error.ok() ? "no response" : std::string(member.last_error.message())));
  }
  co_return WalkErrors();
}

Task<> TaskDispatcher::wait_while(std::function<bool()> predicate) {
  while (abort_status_.ok() && predicate()) co_await has_changed_.wait_for(options_.retry_delay);
}

bool TaskDispatcher::is_awaited(const Member& member) const {
  return !member.missing_task_ids.empty() &&
         (member.subscription || !nodes_.has_timed_out(member.id, *member.failure_time));
}

Task<> TaskDispatcher::keep_subscribed(Member& member) {
  GcSubscribeRequest request;
  request.set_epoch(common_request_.epoch());
  while (true) {
    Result<GcSubscription> subscription = co_await context_.rpc.call_with_message<GcSubscription>(
        member.address, subscribe_method, request, options_.request_timeout);
    if (subscription.ok() && nodes_.is_lost(member.id)) {
      subscription = absl::UnavailableError("it was declared lost");
    }
    if (subscription.ok()) {
      accept_subscription(member, *std::move(subscription));
    } else {
      record_failure(member, subscription.status());
      co_await sleep_for(options_.retry_delay);
    }
    while (member.subscription) co_await has_changed_.wait();
  }
}

void TaskDispatcher::accept_subscription(Member& member, GcSubscription subscription) {
  const std::set<uint64_t> finished_task_ids(subscription.finished_task_ids().begin(),
                                             subscription.finished_task_ids().end());
  subscription.clear_finished_task_ids();
  member.last_task = subscription.last_task();
  subscription.clear_last_task();
  subscription.set_address(member.address);
  member.subscription = std::move(subscription);
  member.missing_task_ids.clear();
  for (Entry& entry : entries_) {
    if (finished_task_ids.contains(entry.task.id)) {
      record_finished_task(entry);
    } else {
      member.missing_task_ids.insert(entry.task.id);
      queue_if_needed(entry);
    }
  }
  has_changed_.notify_all();
}

void TaskDispatcher::record_failure(Member& member, const Status& error) {
  if (absl::IsAborted(error)) abort_status_.Update(error);
  if (!member.failure_time) member.failure_time = context_.runtime.get_monotonic_time();
  member.subscription.reset();
  member.last_error = error;
  has_changed_.notify_all();
}

void TaskDispatcher::record_finished_task(Entry& entry) {
  if (std::exchange(entry.is_finished, true) || entry.state == TaskState::failed) return;
  --unsettled_task_count_;
  ++status_.finished_task_count;
}

void TaskDispatcher::queue_if_needed(Entry& entry) {
  const auto needs_task = [&](const Member& member) {
    return member.subscription && member.missing_task_ids.contains(entry.task.id);
  };
  if (entry.state != TaskState::idle || std::ranges::none_of(members_, needs_task)) return;
  entry.state = TaskState::queued;
  // A long task that is repeated last leaves the other workers idle. A failed walk still goes last,
  // so that one outage does not use up its attempts. An earlier controller may have started it.
  const bool is_interrupted = (entry.has_started || entry.is_finished) && entry.failure_count == 0;
  queue_.insert(is_interrupted ? queue_.begin() : queue_.end(), &entry);
}

GcTaskRequest TaskDispatcher::create_request(const Entry& entry) const {
  GcTaskRequest request = common_request_;
  request.set_attempt_id(context_.runtime.get_random());
  request.set_task_id(entry.task.id);
  request.mutable_walks()->Add(entry.task.walks.begin(), entry.task.walks.end());
  if (entry.is_finished) request.clear_checked_partitions();
  for (const Member& member : members_) {
    if (member.subscription && member.missing_task_ids.contains(entry.task.id)) {
      *request.add_subscriptions() = *member.subscription;
    }
  }
  return request;
}

TaskDispatcher::Entry* TaskDispatcher::adopt_task(Member& worker) {
  const auto position = std::ranges::find(queue_, worker.last_task.task_id(),
                                          [](const Entry* entry) { return entry->task.id; });
  if (worker.last_task.epoch() != common_request_.epoch() || position == queue_.end())
    return nullptr;
  Entry* const entry = *position;
  queue_.erase(position);
  worker.last_task.set_takeover_revision(common_request_.takeover_revision());
  return entry;
}

Task<> TaskDispatcher::run_worker(Member& worker, Entry* adopted_entry) {
  if (adopted_entry != nullptr) co_await run_attempt(worker, *adopted_entry, worker.last_task);
  while (true) {
    while (queue_.empty() || !worker.subscription) co_await has_changed_.wait();
    Entry& entry = *queue_.front();
    queue_.pop_front();
    entry.state = TaskState::idle;
    GcTaskRequest request = create_request(entry);
    if (!request.subscriptions().empty()) co_await run_attempt(worker, entry, std::move(request));
  }
}

Task<> TaskDispatcher::run_attempt(Member& worker, Entry& entry, GcTaskRequest request) {
  entry.state = TaskState::running;
  entry.has_started = true;
  const Result<GcTaskResponse> response = co_await poll_task(worker, entry, request);
  entry.state = TaskState::idle;
  if (!response.ok()) {
    record_failure(worker, response.status());
  } else if (response->is_finished()) {
    record_response(entry, request, *response);
  }
  queue_if_needed(entry);
  has_changed_.notify_all();
  // The cause may be this worker's own network, so another one gets the next attempt.
  // A failed node may have returned, and would miss a task that starts before it subscribes again.
  if (entry.state == TaskState::queued || !response.ok() || !response->failed_addresses().empty()) {
    co_await sleep_for(options_.retry_delay);
  }
}

Task<Result<GcTaskResponse>> TaskDispatcher::poll_task(const Member& worker, Entry& entry,
                                                       const GcTaskRequest& request) {
  while (true) {
    Result<GcTaskResponse> response = co_await context_.rpc.call_with_message<GcTaskResponse>(
        worker.address, run_task_method, request, options_.request_timeout);
    if (!response.ok() || response->is_finished()) co_return response;
    if (nodes_.is_lost(worker.id)) co_return absl::UnavailableError("it was declared lost");
    // The worker's next task replaces this one.
    if (decide_to_abandon(entry, request)) co_return response;
  }
}

// A repetition for one node takes as long as one for all, so finishing this attempt first would
// gain nothing. It is given up for that only once, or a node that keeps restarting would stop all.
bool TaskDispatcher::decide_to_abandon(Entry& entry, const GcTaskRequest& request) {
  bool needs_repetition = false, has_receiver = false;
  for (const Member& member : members_) {
    const auto receiver =
        std::ranges::find(request.subscriptions(), member.address, &GcSubscription::address);
    if (receiver != request.subscriptions().end() &&
        (!member.subscription || member.subscription->id() == receiver->id())) {
      has_receiver = true;
    } else {
      needs_repetition |= member.subscription && member.missing_task_ids.contains(entry.task.id);
    }
  }
  return needs_repetition && (!has_receiver || !std::exchange(entry.was_abandoned, true));
}

void TaskDispatcher::record_response(Entry& entry, const GcTaskRequest& request,
                                     const GcTaskResponse& response) {
  if (!response.errors().empty()) {
    spdlog::warn("gc task failed gc_epoch={} task_id={:016x} error={}", request.epoch(),
                 entry.task.id, response.errors(0).message());
    if (++entry.failure_count < options_.max_attempt_count) return;
    entry.state = TaskState::failed;
    if (entry.is_finished) return;  // Only the nodes that missed it are affected.
    --unsettled_task_count_;
    for (const GcWalkError& error : response.errors()) {
      errors_[error.source()] = Status(static_cast<StatusCode>(error.code()), error.message());
    }
    return;
  }
  record_finished_task(entry);
  auto member = members_.begin();
  for (const GcSubscription& subscription : request.subscriptions()) {
    member = std::ranges::find(member, members_.end(), subscription.address(), &Member::address);
    // An adopted task can name a node that has left the cycle. It is then repeated for the rest.
    if (member == members_.end()) return;
    // Otherwise the node has restarted, or its next subscription tells what it has.
    if (!member->subscription || member->subscription->id() != subscription.id()) continue;
    if (std::ranges::count(response.failed_addresses(), subscription.address()) > 0) {
      record_failure(*member, absl::UnavailableError("a worker could not deliver its marks"));
    } else {
      member->missing_task_ids.erase(entry.task.id);
      member->failure_time.reset();
    }
  }
}

}  // namespace varve::gc
