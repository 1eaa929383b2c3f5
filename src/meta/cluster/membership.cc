#include "meta/cluster/membership.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/message.h"
#include "runtime/runtime.h"

namespace varve::meta {

std::string get_node_key(NodeId id) { return fmt::format("{}{}", node_key_prefix, get_value(id)); }

Membership::Membership(MetaStore& meta)
    : watcher_(meta, node_key_prefix, std::bind_front(&Membership::replace_nodes, this)) {}

const NodeRecord* Membership::find_node(NodeId id) const {
  const auto position = nodes_.find(id);
  return position == nodes_.end() ? nullptr : &position->second;
}

Task<Status> Membership::check_upgrade_is_complete(ClusterVersion version, std::string action) {
  constexpr Duration max_wait = 10s;
  if (is_upgrade_complete(version)) co_return Status();
  const MonotonicTime deadline = Runtime::get_current().get_monotonic_time() + max_wait;
  VARVE_CO_RETURN_IF_ERROR(co_await refresh());
  while (!is_upgrade_complete(version)) {
    const Duration remaining_wait = deadline - Runtime::get_current().get_monotonic_time();
    if (remaining_wait <= 0s || !list_nodes_that_block_upgrade().empty()) {
      co_return make_error(StatusCode::kFailedPrecondition, "{} is not possible yet: {}", action,
                           describe_pending_upgrade());
    }
    co_await wait_for_change(remaining_wait);
  }
  co_return Status();
}

std::vector<NodeId> Membership::list_nodes_that_block_upgrade() const {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : nodes_) {
    if (blocks_upgrade(node)) ids.push_back(id);
  }
  return ids;
}

std::string Membership::describe_pending_upgrade() const {
  const std::vector<NodeId> ids = list_nodes_that_block_upgrade();
  if (ids.empty() || has_version(supported_cluster_version)) {
    return fmt::format(
        "the upgrade to cluster version {} waits for the controller to run its migrations",
        supported_cluster_version);
  }
  return fmt::format(
      "the upgrade to cluster version {} waits until nodes [{}] run this release, or are removed",
      supported_cluster_version, fmt::join(ids, ", "));
}

void Membership::replace_nodes(const std::vector<KeyValue>& entries) {
  nodes_.clear();
  for (const KeyValue& entry : entries) {
    if (entry.key == cluster_version_key) {
      const VersionRecord record = parse_version_record(entry).value_or(VersionRecord());
      cluster_version_ = std::max(cluster_version_, record.version);
      if (!record.is_migrating) migrated_version_ = std::max(migrated_version_, record.version);
      continue;
    }
    Result<NodeRecord> record = parse_message<NodeRecord>(to_bytes(entry.value));
    if (!record.ok()) {
      spdlog::error("ignoring a node record: key={} error={}", entry.key, record.status());
      continue;
    }
    // Earlier releases have written "rack-1\r" into configurations. Each reader strips it, so that
    // no node sees two spellings of one domain while the others are being upgraded.
    const std::string domain(absl::StripAsciiWhitespace(record->failure_domain()));
    if (!domain.empty()) record->set_failure_domain(domain);
    const NodeId id{record->id()};
    nodes_.emplace(id, *std::move(record));
  }
}

}  // namespace varve::meta
