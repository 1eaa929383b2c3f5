#pragma once

#include "log/frame_format.h"
#include "log/log_node_options.h"
#include "log/log_node_record.pb.h"
#include "meta/cluster/node_context.h"
#include "meta/transactions.h"
#include "runtime/semaphore.h"

namespace varve::log {

inline constexpr const char* log_node_key_prefix = "log_nodes/";
std::string get_log_node_key(NodeId id);

// A log node's own record in etcd. Every call waits through etcd outages. Thread: one event loop.
class LogNodeRegistration {
 public:
  explicit LogNodeRegistration(meta::NodeContext context) : context_(context) {}

  // Reads the record, and chooses a salt if there is none.
  Task<Status> load_record();
  // Obtains a start count, with a loss mark if the disk is damaged or behind the high-water mark.
  // Returns the first start count since which the node has provably forgotten no batch.
  Task<Result<uint64_t>> register_start(FramePosition newest_position, bool has_damage,
                                        LogHandover handover);
  Task<> publish_high_water_mark(FramePosition position);
  // Records a loss mark and obtains a new start count, which makes writers roll their segments.
  Task<> record_loss();

  const LogNodeRecord& get_record() const { return record_.value; }
  // An error once another process has registered with the same node id.
  const Status& get_status() const { return status_; }

 private:
  Task<> update_record(std::function<void(LogNodeRecord&)> mutate);
  // Returns whether value was written; otherwise adopts the current record.
  Task<Result<bool>> replace_record(LogNodeRecord value);

  meta::NodeContext context_;
  meta::Versioned<LogNodeRecord> record_;
  Status status_;
  Semaphore mutex_{1};
};

}  // namespace varve::log
