#pragma once

#include "disk/ownership/owned_stream.h"
#include "disk/protocol/owner_protocol.pb.h"

namespace varve::disk {

// Keeps one live stream for a server thread, and replaces it when it is fenced. It also measures
// the load of the thread.
class StreamSupervisor {
 public:
  explicit StreamSupervisor(ServerContext& context) : context_(context) {}

  // Creates the first stream now. Otherwise that happens when one is first needed.
  void start();

  // Null while there is no live stream.
  std::shared_ptr<OwnedStream> find_stream() const;
  // Returns the stream once it holds a lease, or kUnavailable after timeout.
  Task<Result<std::shared_ptr<OwnedStream>>> wait_for_stream(Duration timeout);

  ThreadLoad get_load() const;

 private:
  Task<> supervise_stream();
  Task<> sample_load();

  ServerContext& context_;
  std::shared_ptr<OwnedStream> stream_;
  double utilization_ = 0;
  MonotonicTime recently_slow_until_ = MonotonicTime::min();
  double congested_fraction_ = 0;  // Of the recent samples.
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace varve::disk
