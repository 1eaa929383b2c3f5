#include "log/stream_redundancy.h"

#include <absl/strings/numbers.h>

#include "log/log_node_registration.h"

namespace varve::log {

Task<Result<LogNodeRecords>> list_log_node_records(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult list, co_await meta.list(log_node_key_prefix));
  LogNodeRecords records;
  for (const meta::KeyValue& entry : list.entries) {
    uint32_t node_id = 0;
    if (!absl::SimpleAtoi(entry.key.substr(std::strlen(log_node_key_prefix)), &node_id)) {
      co_return make_error(StatusCode::kDataLoss, "key={} is not a log node key", entry.key);
    }
    VARVE_CO_ASSIGN_OR_RETURN(records[NodeId{node_id}],
                              parse_message<LogNodeRecord>(to_bytes(entry.value)));
  }
  co_return records;
}

std::vector<NodeId> find_impaired_holders(const StreamRecord& record,
                                          const std::map<NodeId, meta::NodeRecord>& nodes,
                                          const LogNodeRecords& log_nodes) {
  std::vector<SegmentMember> holders = list_batch_holders(record);
  std::erase_if(holders, [&](const SegmentMember& holder) {
    const auto node = nodes.find(NodeId{holder.node_id()});
    const auto log_node = log_nodes.find(NodeId{holder.node_id()});
    return node != nodes.end() && node->second.state() == meta::NODE_STATE_UP &&
           log_node != log_nodes.end() && log_node->second.start_count() <= holder.start_count();
  });
  return list_distinct_nodes(holders);
}

}  // namespace varve::log
