#include "store/stripe/liveness_batcher.h"

namespace varve::store {

Task<std::vector<bool>> LivenessBatcher::find_live_blocks(std::vector<Hash> hashes) {
  if (next_batch_ == nullptr) next_batch_ = std::make_shared<Batch>();
  const std::shared_ptr<Batch> batch = next_batch_;
  const std::ptrdiff_t first_index = std::ssize(batch->hashes);
  batch->hashes.insert(batch->hashes.end(), hashes.begin(), hashes.end());
  if (tasks_.empty()) tasks_.spawn(run_batches());
  while (!batch->is_live) co_await batch->is_finished.wait();
  const auto first = batch->is_live->begin() + first_index;
  co_return std::vector<bool>(first, first + std::ssize(hashes));
}

Task<> LivenessBatcher::run_batches() {
  while (const std::shared_ptr<Batch> batch = std::exchange(next_batch_, nullptr)) {
    batch->is_live = co_await finder_(std::move(batch->hashes));
    batch->is_finished.notify_all();
  }
}

}  // namespace varve::store
