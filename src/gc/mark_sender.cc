#include "gc/mark_sender.h"

#include "base/safety_rule.h"
#include "store/mark.h"

namespace varve::gc {

MarkSender::MarkSender(rpc::RpcClient& rpc, const GcOptions& options, const GcTaskRequest& request)
    : rpc_(rpc), options_(options), request_(request), subscriber_indexes_(store::partition_count) {
  for (const GcSubscription& subscription : request.subscriptions()) {
    for (const store::PartitionIndex partition : subscription.partitions()) {
      if (partition >= store::partition_count) continue;
      subscriber_indexes_[partition].push_back(subscribers_.size());
    }
    subscribers_.push_back({.subscription = subscription});
  }
}

void MarkSender::add_mark(const Hash& hash) {
  const store::Mark mark = store::compute_mark(hash, GcEpoch{request_.epoch()});
  for (const uint32_t subscriber_index : subscriber_indexes_[get_partition(mark)]) {
    GcMarkBatch& batch = subscribers_[subscriber_index].batch;
    batch.add_marks(get_value(mark));
    has_full_batch_ |= std::cmp_greater_equal(batch.marks_size(), options_.marks_per_batch);
  }
  ++mark_count_;
}

Task<> MarkSender::send_batch(Subscriber& subscriber, Semaphore::Permit /*permit*/) {
  GcMarkBatch batch = std::exchange(subscriber.batch, {});
  if (subscriber.has_failed) co_return;
  subscriber.batch.mutable_marks()->Reserve(batch.marks_size());
  batch.set_subscription_id(subscriber.subscription.id());
  const Result<GcEmpty> response =
      co_await rpc_.call_with_message<GcEmpty>(subscriber.subscription.address(), add_marks_method,
                                               std::move(batch), options_.request_timeout);
  // With an end marker after a lost batch, the subscriber would sweep the objects of that batch.
  if (!response.ok() && is_rule_enforced("gc.end_marker_follows_all_marks")) {
    subscriber.has_failed = true;
  }
}

Task<> MarkSender::send_batches(size_t min_mark_count) {
  for (Subscriber& subscriber : subscribers_) {
    if (std::cmp_less(subscriber.batch.marks_size(), min_mark_count)) continue;
    Semaphore::Permit permit = co_await send_window_.acquire();
    if (!subscriber.batch.marks().empty()) sends_.spawn(send_batch(subscriber, std::move(permit)));
  }
}

Task<> MarkSender::flush_if_full() {
  if (!std::exchange(has_full_batch_, false)) co_return;
  co_await send_batches(options_.marks_per_batch);
  const MonotonicTime due_time =
      start_time_ + 1us * (mark_count_ * 1'000'000 / options_.max_marks_per_second);
  if (Scheduler::get_current().get_monotonic_time() < due_time) co_await sleep_until(due_time);
}

Task<> MarkSender::send_end_marker(Subscriber& subscriber) {
  if (subscriber.has_failed) co_return;
  GcEndMarker marker;
  marker.set_subscription_id(subscriber.subscription.id());
  marker.set_task_id(request_.task_id());
  const Result<GcEmpty> response = co_await rpc_.call_with_message<GcEmpty>(
      subscriber.subscription.address(), finish_task_method, std::move(marker),
      options_.request_timeout);
  subscriber.has_failed = !response.ok();
}

Task<GcTaskResponse> MarkSender::finish() {
  co_await send_batches(1);
  co_await sends_.wait_until_empty();
  for (Subscriber& subscriber : subscribers_) sends_.spawn(send_end_marker(subscriber));
  co_await sends_.wait_until_empty();
  GcTaskResponse response;
  response.set_mark_count(mark_count_);
  for (const Subscriber& subscriber : subscribers_) {
    if (subscriber.has_failed) response.add_failed_addresses(subscriber.subscription.address());
  }
  co_return response;
}

}  // namespace varve::gc
