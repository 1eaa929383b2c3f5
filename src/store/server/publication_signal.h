#pragma once

#include "runtime/condition.h"

namespace varve::store {

// Lets the parts of a store node ask RecordPublisher for a write to etcd, and wait for one.
// Thread: owned by one event loop.
struct PublicationSignal {
  void request_publication() {
    is_requested = true;
    has_request.notify_all();
  }

  bool is_requested = false;
  Condition has_request;
  Condition was_published;
};

}  // namespace varve::store
