#include "store/placement/placement_view.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

namespace varve::store {

namespace {
constexpr Duration fetch_retry_delay = 100ms;
}  // namespace

std::set<NodeId> list_possible_holders(const PartitionTable& table,
                                       const meta::Membership& membership) {
  std::set<NodeId> ids;
  for (const auto& [id, member] : table.members) ids.insert(id);
  for (const auto& [id, record] : membership.get_nodes()) {
    if (!record.store_address().empty() && !record.is_removed()) ids.insert(id);
  }
  return ids;
}

PlacementView::PlacementView(meta::MetaStore& meta)
    : table_watcher_(meta, partition_table_key,
                     std::bind_front(&PlacementView::replace_table, this)),
      full_node_watcher_(meta, full_node_key_prefix,
                         std::bind_front(&PlacementView::replace_full_nodes, this)) {}

void PlacementView::observe_version(TableVersion version) {
  if (version <= newest_version_) return;
  newest_version_ = version;
  if (fetch_task_.empty()) fetch_task_.spawn(fetch_newest_table());
}

Task<> PlacementView::wait_for_newest_table() {
  if (table_->version < newest_version_) co_await wait_for_change(fetch_retry_delay);
}

bool PlacementView::has_full_nodes() const {
  return std::ranges::any_of(full_node_ids_, [&](NodeId id) {
    const auto member = table_->members.find(id);
    return member != table_->members.end() && !member->second.is_draining;
  });
}

void PlacementView::replace_table(const std::vector<meta::KeyValue>& entries) {
  if (entries.empty()) return;
  Result<PartitionTable> table = PartitionTable::parse(entries.front());
  if (!table.ok()) {
    spdlog::error("ignoring a partition table: error={}", table.status());
    return;
  }
  table_ = std::make_shared<PartitionTable>(*std::move(table));
  newest_version_ = std::max(newest_version_, table_->version);
}

void PlacementView::replace_full_nodes(const std::vector<meta::KeyValue>& entries) {
  full_node_ids_.clear();
  may_collection_free_space_ =
      std::ranges::count(entries, expected_space_key, &meta::KeyValue::key) > 0;
  for (const meta::KeyValue& entry : entries) {
    uint32_t id = 0;
    if (absl::SimpleAtoi(entry.key.substr(std::strlen(full_node_key_prefix)), &id)) {
      full_node_ids_.insert(NodeId{id});
    }
  }
}

Task<> PlacementView::fetch_newest_table() {
  while (table_->version < newest_version_) {
    (co_await refresh()).IgnoreError();
    if (table_->version < newest_version_) co_await wait_for_change(fetch_retry_delay);
  }
}

}  // namespace varve::store
