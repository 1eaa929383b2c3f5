#include "log/failure_domains.h"

#include <algorithm>

namespace varve::log {
namespace {

size_t count_nodes_in_domain(const meta::NodeContext& context, std::span<const NodeId> nodes,
                             const std::string& domain) {
  return std::ranges::count_if(
      nodes, [&](NodeId node_id) { return is_in_domain(context, node_id, domain); });
}

std::vector<NodeId> list_available_nodes_outside(const meta::NodeContext& context,
                                                 const std::string& domain) {
  const std::set<NodeId> impaired_nodes = context.health.get_verdict().impaired_log_nodes;
  std::vector<NodeId> nodes;
  for (const auto& [node_id, node] : context.membership.get_nodes()) {
    if (node.failure_domain() != domain && !node.log_address().empty() &&
        node.state() == meta::NODE_STATE_UP && !node.is_draining() &&
        !impaired_nodes.contains(node_id)) {
      nodes.push_back(node_id);
    }
  }
  return nodes;
}

}  // namespace

bool is_in_domain(const meta::NodeContext& context, NodeId node_id, const std::string& domain) {
  const meta::NodeRecord* node = context.membership.find_node(node_id);
  return node != nullptr && node->failure_domain() == domain;
}

std::optional<std::string> find_dominant_domain(const meta::NodeContext& context,
                                                std::span<const NodeId> nodes) {
  for (const NodeId node_id : nodes) {
    const meta::NodeRecord* node = context.membership.find_node(node_id);
    if (node == nullptr) continue;
    const std::string& domain = node->failure_domain();
    if (count_nodes_in_domain(context, nodes, domain) < write_quorum) continue;
    if (!list_available_nodes_outside(context, domain).empty()) return domain;
    break;
  }
  return std::nullopt;
}

bool has_two_available_domains(const meta::NodeContext& context) {
  return std::ranges::all_of(context.membership.get_nodes(), [&](const auto& entry) {
    return !list_available_nodes_outside(context, entry.second.failure_domain()).empty();
  });
}

bool can_spread_members(const meta::NodeContext& context, std::span<const NodeId> members) {
  const std::optional<std::string> domain = find_dominant_domain(context, members);
  if (!domain) return false;
  const size_t dominant_count = count_nodes_in_domain(context, members, *domain);
  return std::ranges::any_of(list_available_nodes_outside(context, *domain), [&](NodeId node_id) {
    const std::string& node_domain = context.membership.find_node(node_id)->failure_domain();
    return std::ranges::count(members, node_id) == 0 &&
           count_nodes_in_domain(context, members, node_domain) + 1 < dominant_count;
  });
}

}  // namespace varve::log
