#pragma once

#include "store/client/store_client.h"

namespace varve::disk {

// Can delay the result of a put whose objects are stored, like a put over a slow link that waits
// for its last message.
class DelayedStoreClient : public store::StoreClient {
 public:
  using StoreClient::StoreClient;

  void delay_next_put(store::ObjectClass object_class, Duration delay) {
    delays_[object_class] = delay;
  }

  Task<Status> put(std::vector<store::EncodedObject> objects, store::ObjectClass object_class,
                   GcEpoch gc_epoch, Priority priority) override {
    const Duration delay = std::exchange(delays_[object_class], {});
    const Status status =
        co_await StoreClient::put(std::move(objects), object_class, gc_epoch, priority);
    if (delay > Duration{}) co_await sleep_for(delay);
    co_return status;
  }

 private:
  std::map<store::ObjectClass, Duration> delays_;
};

}  // namespace varve::disk
