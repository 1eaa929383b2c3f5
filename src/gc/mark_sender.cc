#include "gc/mark_sender.h"

#include "base/safety_rule.h"
#include "runtime/combinators.h"

namespace varve::gc {

MarkSender::MarkSender(rpc::RpcClient& rpc, const GcOptions& options,
                       const GcMarkTaskRequest& request)
    : rpc_(rpc), options_(options), request_(request), subscriber_indexes_(store::partition_count) {
  for (const GcSubscription& subscription : request.subscriptions()) {
    for (const store::PartitionIndex partition : subscription.partitions()) {
      subscriber_indexes_[partition].push_back(subscribers_.size());
    }
    subscribers_.push_back({.address = subscription.address()});
  }
}

void MarkSender::add_mark(const Hash& hash) {
  const store::Mark mark = store::compute_mark(hash, GcEpoch{request_.epoch()});
  for (const uint32_t subscriber_index : subscriber_indexes_[store::get_partition(mark)]) {
    std::vector<store::Mark>& marks = subscribers_[subscriber_index].marks;
    marks.push_back(mark);
    has_full_batch_ |= marks.size() >= options_.marks_per_batch;
  }
  ++mark_count_;
}

Task<Status> MarkSender::send_marks(Subscriber& subscriber) {
  const std::vector<store::Mark> marks = std::exchange(subscriber.marks, {});
  if (subscriber.has_failed) co_return Status();
  GcMarkBatch batch;
  batch.set_epoch(request_.epoch());
  batch.mutable_marks()->Reserve(static_cast<int>(marks.size()));
  for (const store::Mark mark : marks) batch.add_marks(get_value(mark));
  const Result<GcEmpty> response = co_await call_gc_service<GcEmpty>(
      rpc_, options_, subscriber.address, gc_add_marks_method, std::move(batch));
  // With an end marker after a lost batch, the subscriber would sweep the objects of that batch.
  if (!response.ok() && is_rule_enforced("gc.end_marker_follows_all_marks")) {
    subscriber.has_failed = true;
  }
  co_return Status();
}

Task<> MarkSender::send_batches(size_t min_mark_count) {
  std::vector<Task<Status>> sends;
  for (Subscriber& subscriber : subscribers_) {
    if (subscriber.marks.size() >= min_mark_count) sends.push_back(send_marks(subscriber));
  }
  co_await wait_for_all(std::move(sends));
}

Task<> MarkSender::limit_rate() {
  const Semaphore::Permit permit = co_await pacing_mutex_.acquire();
  const uint64_t unpaced_count = mark_count_ - paced_mark_count_;
  if (unpaced_count < options_.marks_per_batch) co_return;
  paced_mark_count_ = mark_count_;
  const uint64_t rate =
      is_loop_busy_ ? options_.busy_marks_per_second : options_.idle_marks_per_second;
  const Duration pause = Duration(1s) * unpaced_count / rate;
  // The walks wait here too, so the loop's busy time during the pause is that of other work.
  Runtime& runtime = Runtime::get_current();
  const Duration busy_time = runtime.get_busy_time();
  co_await sleep_for(pause);
  is_loop_busy_ = runtime.get_busy_time() - busy_time > pause / 2;
}

Task<Status> MarkSender::flush_if_full() {
  if (std::exchange(has_full_batch_, false)) co_await send_batches(options_.marks_per_batch);
  co_await limit_rate();
  co_return Status();
}

Task<Status> MarkSender::send_end_marker(Subscriber& subscriber) {
  if (subscriber.has_failed) co_return Status();
  GcEndMarker marker;
  marker.set_epoch(request_.epoch());
  marker.set_mark_task_index(request_.mark_task_index());
  const Result<GcEmpty> response = co_await call_gc_service<GcEmpty>(
      rpc_, options_, subscriber.address, gc_finish_mark_task_method, std::move(marker));
  subscriber.has_failed = !response.ok();
  co_return Status();
}

Task<GcMarkTaskResponse> MarkSender::finish() {
  co_await send_batches(1);
  std::vector<Task<Status>> sends;
  sends.reserve(subscribers_.size());
  for (Subscriber& subscriber : subscribers_) sends.push_back(send_end_marker(subscriber));
  co_await wait_for_all(std::move(sends));
  GcMarkTaskResponse response;
  response.set_mark_count(mark_count_);
  for (const Subscriber& subscriber : subscribers_) {
    if (subscriber.has_failed) response.add_failed_addresses(subscriber.address);
  }
  co_return response;
}

}  // namespace varve::gc
