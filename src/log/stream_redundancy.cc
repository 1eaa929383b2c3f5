#include "log/stream_redundancy.h"

#include <absl/strings/numbers.h>

#include "log/log_node_registration.h"

namespace varve::log {
namespace {

bool is_log_node_up(NodeId id, const std::map<NodeId, meta::NodeRecord>& nodes) {
  const auto node = nodes.find(id);
  return node != nodes.end() && node->second.state() == meta::NODE_STATE_UP &&
         !node->second.is_log_lost() && !node->second.log_address().empty();
}

bool is_holder_impaired(const SegmentMember& holder,
                        const std::map<NodeId, meta::NodeRecord>& nodes,
                        const LogNodeRecords& log_nodes, bool is_restart_a_loss) {
  const auto log_node = log_nodes.find(NodeId{holder.node_id()});
  if (log_node == log_nodes.end() || !is_log_node_up(log_node->first, nodes)) return true;
  return is_restart_a_loss ? log_node->second.start_count() > holder.start_count()
                           : log_node->second.lost_through_start_count() >= holder.start_count();
}

}  // namespace

Task<Result<LogNodeRecords>> list_log_node_records(meta::MetaStore& meta, meta::Revision revision) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult list,
                            co_await meta.list(log_node_key_prefix, revision));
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
    return !is_holder_impaired(holder, nodes, log_nodes, /*is_restart_a_loss=*/true);
  });
  return list_distinct_nodes(holders);
}

bool may_hold_last_copy(const StreamRecord& record, NodeId id,
                        const std::map<NodeId, meta::NodeRecord>& nodes,
                        const LogNodeRecords& log_nodes) {
  StreamRecord unfolded_record = record;
  remove_folded_segments(unfolded_record);
  return std::ranges::any_of(unfolded_record.segments(), [&](const SegmentRecord& segment) {
    std::vector<SegmentMember> holders(segment.members().begin(), segment.members().end());
    holders.insert(holders.end(), record.extra_holders().begin(), record.extra_holders().end());
    if (std::ranges::count(holders, get_value(id), &SegmentMember::node_id) == 0) return false;
    std::erase_if(holders, [&](const SegmentMember& holder) {
      return NodeId{holder.node_id()} == id ||
             !is_holder_impaired(holder, nodes, log_nodes, is_log_node_up(id, nodes));
    });
    return list_distinct_nodes(holders).size() >= tolerated_loss_count;
  });
}

}  // namespace varve::log
