#pragma once

#include "store/client/store_client.h"

namespace varve::disk {

// Can delay the result of a put whose objects are stored, like a put over a slow link that waits
// for its last message, and limit the rate of its block puts.
class DelayedStoreClient : public store::StoreClient {
 public:
  using StoreClient::StoreClient;

  void delay_next_put(store::ObjectClass object_class, Duration delay) {
    delays_[object_class] = delay;
  }

  void delay_large_puts(size_t min_block_count, Duration delay) {
    min_delayed_block_count_ = min_block_count;
    large_put_delay_ = delay;
  }

  void limit_block_rate(uint64_t bytes_per_second) {
    block_duration_ = Duration(1s) * block_size / bytes_per_second;
  }

  // The next call of retain takes as long as putting its objects three times, as it does if a
  // member of their stripes is down.
  void rewrite_at_next_retention() { rewrites_at_next_retention_ = true; }

  void start_wait_for_space() { awaits_space_ = true; }
  bool awaits_nodes_with_space() const override {
    return awaits_space_ || StoreClient::awaits_nodes_with_space();
  }

  store::ClientSpace estimate_client_space() const override {
    store::ClientSpace space = StoreClient::estimate_client_space();
    space.may_collection_free_space |= awaits_space_;
    return space;
  }

  size_t get_put_count() const { return put_count_; }

  Task<Status> retain(std::vector<Hash> hashes, GcEpoch gc_epoch) override {
    if (std::exchange(rewrites_at_next_retention_, false))
      co_await sleep_for(3 * block_duration_ * hashes.size());
    co_return co_await StoreClient::retain(std::move(hashes), gc_epoch);
  }

  Task<Status> put(std::vector<store::EncodedObject> objects, store::ObjectClass object_class,
                   GcEpoch gc_epoch, Priority priority) override {
    ++put_count_;
    Duration delay = std::exchange(delays_[object_class], {});
    if (object_class == store::ObjectClass::block && objects.size() >= min_delayed_block_count_)
      delay += large_put_delay_;
    if (object_class == store::ObjectClass::block && block_duration_ > Duration{}) {
      const MonotonicTime now = Runtime::get_current().get_monotonic_time();
      link_free_time_ = std::max(link_free_time_, now) + block_duration_ * objects.size();
      co_await sleep_for(link_free_time_ - now);
    }
    const Status status =
        co_await StoreClient::put(std::move(objects), object_class, gc_epoch, priority);
    if (delay > Duration{}) co_await sleep_for(delay);
    co_return status;
  }

 private:
  std::map<store::ObjectClass, Duration> delays_;
  size_t min_delayed_block_count_ = 0;
  Duration large_put_delay_{};
  Duration block_duration_{};
  MonotonicTime link_free_time_;
  bool rewrites_at_next_retention_ = false;
  bool awaits_space_ = false;
  size_t put_count_ = 0;
};

}  // namespace varve::disk
