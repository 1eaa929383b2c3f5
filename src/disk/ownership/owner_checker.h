#pragma once

#include "disk/protocol/owner_protocol.h"
#include "disk/state/server_context.h"

namespace varve::disk {

enum class OwnerState : uint8_t {
  alive,
  alive_with_idle_disk,  // No client uses the disk that was asked about.
  stream_ended,          // The owner's node no longer has the stream.
  unreachable,           // It refuses connections.
  unresponsive,          // It does not respond, or its writes make no progress.
};

// Decides whether the writer of a stream has failed. Besides this node, the members of the stream's
// segment observe it, since they receive its batches and heartbeats. An overloaded owner that they
// still hear is therefore not taken over. Thread: one server thread.
class OwnerChecker {
 public:
  explicit OwnerChecker(ServerContext& context) : context_(context) {}

  // No running client waits for the result, so an owner that another server reaches is alive.
  Task<OwnerState> check_owner(StreamId stream_id, log::StreamRecord stream, DiskId disk_id);
  // A gateway has had no response from the owner for unresponsive_duration. All disks of the stream
  // share one check.
  Task<OwnerState> check_suspected_owner(StreamId stream_id, log::StreamRecord stream,
                                         Duration unresponsive_duration);

 private:
  Task<> run_shared_check(StreamId stream_id, Task<OwnerState> check, Future<OwnerState> result);
  Task<OwnerState> run_check(StreamId stream_id, log::StreamRecord stream, DiskId disk_id,
                             Duration min_timeout, Duration unresponsive_duration,
                             bool asks_other_servers);
  // Returns true if a successor of the owner finds that its stream makes progress.
  Task<bool> is_reachable_indirectly(StreamId stream_id, log::StreamRecord stream,
                                     Duration timeout);

  ServerContext& context_;
  std::map<StreamId, Future<OwnerState>> shared_checks_;
  TaskGroup tasks_;
};

}  // namespace varve::disk
