#pragma once

#include <map>

#include "log/log_node_record.pb.h"
#include "log/stream_record.h"
#include "meta/cluster/node_record.pb.h"

namespace varve::log {

using LogNodeRecords = std::map<NodeId, LogNodeRecord>;

// Reads the record of every log node. The result may be stale if revision is zero.
Task<Result<LogNodeRecords>> list_log_node_records(meta::MetaStore& meta,
                                                   meta::Revision revision = {});

// Returns the nodes that may hold unfolded batches of the stream and are not up, lack the log role,
// or have restarted since: a restart can hide a rollback that the high-water mark does not cover. A
// batch can be on any three members of its segment, so the stream survives the loss of two more
// nodes only if the result is empty.
std::vector<NodeId> find_impaired_holders(const StreamRecord& record,
                                          const std::map<NodeId, meta::NodeRecord>& nodes,
                                          const LogNodeRecords& log_nodes);

// True if node id may hold an unfolded batch of which two other holders are impaired. If id is not
// up, it cannot wait for a fold, so a restart of another holder counts only with a loss mark.
bool may_hold_last_copy(const StreamRecord& record, NodeId id,
                        const std::map<NodeId, meta::NodeRecord>& nodes,
                        const LogNodeRecords& log_nodes);

}  // namespace varve::log
