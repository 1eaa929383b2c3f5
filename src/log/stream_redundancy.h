#pragma once

#include <map>

#include "log/log_node_record.pb.h"
#include "log/stream_record.h"
#include "meta/node_record.pb.h"

namespace varve::log {

using LogNodeRecords = std::map<NodeId, LogNodeRecord>;

// Reads the record of every log node. The result may be stale.
Task<Result<LogNodeRecords>> list_log_node_records(meta::MetaStore& meta);

// Returns the nodes that may hold unfolded batches of the stream and are not up, or have restarted
// since: a restart can hide a rollback that the high-water mark does not cover. A batch can be on
// any three members of its segment, so the stream survives the loss of two more nodes only if the
// result is empty.
std::vector<NodeId> find_impaired_holders(const StreamRecord& record,
                                          const std::map<NodeId, meta::NodeRecord>& nodes,
                                          const LogNodeRecords& log_nodes);

}  // namespace varve::log
