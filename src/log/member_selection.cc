#include "log/member_selection.h"

#include <algorithm>

#include "log/log_node_client.h"

namespace varve::log {
namespace {

using StartCounts = std::map<NodeId, uint64_t>;

struct ProbeResults {
  StartCounts live_nodes;
  StartCounts full_nodes;
};

constexpr size_t probe_group_size = 8;

// Fibonacci hashing. It interleaves the failure domains of nodes with consecutive ids.
uint64_t get_ring_position(NodeId node_id) { return get_value(node_id) * 0x9e3779b97f4a7c15ULL; }

Task<> probe_node(meta::NodeContext context, NodeId node_id, Duration timeout,
                  ProbeResults& results, Condition& is_probe_finished) {
  LogProbeRequest request;
  request.set_node_id(get_value(node_id));
  const auto response = co_await parse_log_response<LogProbeResponse>(call_log_node(
      context, node_id, probe_log_node_method, {serialize_message(request)}, timeout));
  if (response.ok()) {
    (response->is_full() ? results.full_nodes : results.live_nodes)[node_id] =
        response->start_count();
  }
  is_probe_finished.notify_all();
}

Task<> probe_nodes(meta::NodeContext context, std::span<const NodeId> nodes,
                   const StreamOptions& options, ProbeResults& results) {
  const StartCounts& live_nodes = results.live_nodes;
  // If appends are waiting for this segment, paused nodes must not delay it for long.
  const bool is_high_priority = live_nodes.size() < write_quorum;
  Condition is_probe_finished;
  TaskGroup probes;
  for (const NodeId node_id : nodes) {
    if (live_nodes.contains(node_id)) continue;
    probes.spawn(probe_node(context, node_id, options.short_request_timeout / 4, results,
                            is_probe_finished));
  }
  while (!probes.empty()) {
    if (!is_high_priority || live_nodes.size() < write_quorum) {
      co_await is_probe_finished.wait();
    } else if (!co_await is_probe_finished.wait_for(2 * options.min_hedge_delay)) {
      break;
    }
  }
}

}  // namespace

std::vector<NodeId> rank_log_nodes(const std::map<NodeId, meta::NodeRecord>& nodes,
                                   NodeId local_node, uint32_t thread_index) {
  std::vector<NodeId> ring;
  for (const auto& [node_id, node] : nodes) {
    if (!node.log_address().empty() && !node.is_removed()) ring.push_back(node_id);
  }
  std::ranges::sort(ring, {}, [&](NodeId node_id) {
    return get_ring_position(node_id) - get_ring_position(local_node);
  });
  const auto remote = std::span(ring).subspan(std::ranges::count(ring, local_node));
  if (!remote.empty()) {
    std::ranges::rotate(remote, remote.begin() + thread_index * (write_quorum - 1) % remote.size());
  }
  std::map<std::tuple<bool, bool, std::string>, size_t> domain_sizes;
  std::map<NodeId, std::tuple<bool, bool, size_t, size_t>> ranks;
  for (const NodeId node_id : ring) {
    const meta::NodeRecord& node = nodes.at(node_id);
    const bool is_down = node.state() != meta::NODE_STATE_UP;
    const size_t domain_rank = domain_sizes[{node.is_draining(), is_down, node.failure_domain()}]++;
    ranks.emplace(node_id, std::tuple(node.is_draining(), is_down, domain_rank, ranks.size()));
  }
  std::ranges::sort(ring, {}, [&](NodeId node_id) { return ranks.at(node_id); });
  return ring;
}

Task<std::vector<SegmentMember>> select_members(meta::NodeContext context, uint32_t thread_index,
                                                std::vector<SegmentMember> healthy_members,
                                                StreamOptions options) {
  std::map<NodeId, meta::NodeRecord> nodes = context.membership.get_nodes();
  const health::ClusterVerdict verdict = context.health.get_verdict();
  for (auto& [node_id, node] : nodes) {
    if (verdict.impaired_log_nodes.contains(node_id)) node.set_state(meta::NODE_STATE_DOWN);
  }
  const std::vector<NodeId> candidates = rank_log_nodes(nodes, context.node_id, thread_index);
  ProbeResults results;
  StartCounts& live_nodes = results.live_nodes;
  for (const SegmentMember& member : healthy_members) {
    live_nodes[NodeId{member.node_id()}] = member.start_count();
  }
  std::map<NodeId, meta::NodeRecord> live_candidates;
  for (size_t index = 0; index < candidates.size() && live_candidates.size() < max_member_count;
       index += probe_group_size) {
    const auto group =
        std::span(candidates).subspan(index, std::min(probe_group_size, candidates.size() - index));
    co_await probe_nodes(context, group, options, results);
    for (const NodeId node_id : group) {
      if (live_nodes.contains(node_id)) live_candidates[node_id] = nodes.at(node_id);
    }
  }
  // Only a stream with a lease can take over and fold the entries that fill these nodes.
  if (live_candidates.size() < write_quorum) {
    for (const auto& [node_id, start_count] : results.full_nodes) {
      live_nodes[node_id] = start_count;
      live_candidates[node_id] = nodes.at(node_id);
    }
  }
  std::vector<SegmentMember> members;
  for (const NodeId node_id : rank_log_nodes(live_candidates, context.node_id, thread_index)) {
    if (members.size() >= (nodes.at(node_id).is_draining() ? write_quorum : max_member_count))
      break;
    members.emplace_back().set_node_id(get_value(node_id));
    members.back().set_start_count(live_nodes.at(node_id));
  }
  co_return members;
}

}  // namespace varve::log
