#pragma once

#include "disk/catalog/intents.h"
#include "disk/ownership/owned_stream.h"

namespace varve::disk {

// Ends the holds of operations on the disks that one server thread owns or acquires. The disks of
// one operation share the wait for its decision. Thread: that event loop.
class HoldResolver {
 public:
  explicit HoldResolver(ServerContext& context) : context_(context) {}

  // Like disk::resolve_hold.
  Task<Result<DiskRecord>> resolve_hold(DiskRecord record);
  // The record of local.disk has a new hold. Ends it after the decision, and keeps the disk's
  // connections open, so that an abort only delays their writes.
  void watch_disk(LocalDisk local);

 private:
  Task<> run_decision_wait(std::string operation_id, Future<Status> result);
  Task<> run_watch(LocalDisk local);
  Task<Status> try_end_hold(const LocalDisk& local);

  ServerContext& context_;
  std::map<std::string, Future<Status>> decisions_;  // By operation id, while it is awaited.
  TaskGroup tasks_;
};

}  // namespace varve::disk
