#include "meta/cluster/membership.h"

#include <spdlog/spdlog.h>

#include "base/message.h"

namespace varve::meta {

std::string get_node_key(NodeId id) { return fmt::format("{}{}", node_key_prefix, get_value(id)); }

Membership::Membership(MetaStore& meta)
    : watcher_(meta, node_key_prefix, std::bind_front(&Membership::replace_nodes, this)) {}

const NodeRecord* Membership::find_node(NodeId id) const {
  const auto position = nodes_.find(id);
  return position == nodes_.end() ? nullptr : &position->second;
}

void Membership::replace_nodes(const std::vector<KeyValue>& entries) {
  nodes_.clear();
  for (const KeyValue& entry : entries) {
    if (entry.key == cluster_version_key) {
      cluster_version_ =
          std::max(cluster_version_, parse_version_record(entry).value_or(VersionRecord()).version);
      continue;
    }
    Result<NodeRecord> record = parse_message<NodeRecord>(to_bytes(entry.value));
    if (!record.ok()) {
      spdlog::error("ignoring a node record: key={} error={}", entry.key, record.status());
      continue;
    }
    const NodeId id{record->id()};
    nodes_.emplace(id, *std::move(record));
  }
}

}  // namespace varve::meta
