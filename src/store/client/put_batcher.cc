#include "store/client/put_batcher.h"

namespace varve::store {

namespace {

constexpr size_t max_undelayed_batch_count = 3;
constexpr size_t max_batch_block_count = 2048;
constexpr Duration max_batch_delay = 10ms;

}  // namespace

Task<Status> PutBatcher::put_blocks(std::vector<EncodedObject> blocks, GcEpoch gc_epoch) {
  std::shared_ptr<Batch> batch = open_batch_;
  if (batch != nullptr && batch->gc_epoch == gc_epoch &&
      batch->blocks.size() + blocks.size() <= max_batch_block_count) {
    std::ranges::move(blocks, std::back_inserter(batch->blocks));
  } else {
    batch = open_batch_ = std::make_shared<Batch>(Batch{gc_epoch, std::move(blocks), {}});
    has_changed_.notify_all();
    tasks_.spawn(run_batch(batch));
  }
  co_return co_await batch->outcome.wait_for_value();
}

Task<> PutBatcher::run_batch(std::shared_ptr<Batch> batch) {
  const MonotonicTime deadline = Runtime::get_current().get_monotonic_time() + max_batch_delay;
  while (running_count_ >= max_undelayed_batch_count && open_batch_ == batch) {
    if (!co_await has_changed_.wait_until(deadline)) break;
  }
  if (open_batch_ == batch) open_batch_ = nullptr;
  ++running_count_;
  batch->outcome.set_value(co_await put_batch_(std::move(batch->blocks), batch->gc_epoch));
  --running_count_;
  has_changed_.notify_all();
}

}  // namespace varve::store
