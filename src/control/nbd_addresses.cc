#include "control/nbd_addresses.h"

#include "control/node_lifecycle.h"

namespace varve::control {
namespace {

constexpr Duration address_ping_timeout = 250ms;
constexpr size_t max_address_count = 8;

}  // namespace

Task<std::vector<std::string>> rank_nbd_addresses(meta::NodeContext context, uint64_t disk_id,
                                                  NodeId owner_id) {
  std::vector<meta::NodeRecord> nodes;
  for (const auto& [id, node] : context.membership.get_nodes()) {
    if (meta::is_available_server(node) || id == owner_id) nodes.push_back(node);
  }
  if (nodes.empty()) co_return std::vector<std::string>();
  const auto owner = std::ranges::find(nodes, get_value(owner_id), &meta::NodeRecord::id);
  std::ranges::rotate(nodes, owner != nodes.end() ? owner : nodes.begin() + disk_id % nodes.size());
  nodes.resize(std::min(nodes.size(), max_address_count));
  // The recorded state lags a failure by seconds.
  for (size_t attempt_count = 0; attempt_count < nodes.size(); ++attempt_count) {
    if (co_await ping_node(context, NodeId{nodes.front().id()}, address_ping_timeout)) break;
    std::ranges::rotate(nodes, nodes.begin() + 1);
  }
  std::vector<std::string> addresses;
  addresses.reserve(nodes.size());
  for (const meta::NodeRecord& node : nodes) addresses.push_back(node.nbd_address());
  co_return addresses;
}

}  // namespace varve::control
