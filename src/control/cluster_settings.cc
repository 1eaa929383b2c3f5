#include "control/cluster_settings.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include "base/parse.h"
#include "meta/transaction_runner.h"

namespace varve::control {
namespace {

// By the key of the configuration.
std::map<std::string_view, std::string> format_values(const admin::ClusterSettings& settings) {
  return {{"retention", format_duration(Duration(settings.retention_ns()))},
          {"allow_purge", fmt::to_string(settings.allow_purge())},
          {"lost_after", format_duration(Duration(settings.lost_after_ns()))},
          {"erasure_coding", fmt::to_string(settings.has_erasure_coding())}};
}

}  // namespace

Task<Status> publish_settings(meta::MetaStore& meta, NodeId id, admin::ClusterSettings settings) {
  const auto replace_settings = [&](meta::Versioned<admin::ClusterSettings>& record) {
    record.value = settings;
    return Status();
  };
  co_return get_status(co_await meta::update_message<admin::ClusterSettings>(
      meta, {.waits_for_etcd = true}, fmt::format("{}{}", settings_key_prefix, id),
      replace_settings));
}

SettingsByNode parse_settings(const std::vector<meta::KeyValue>& entries,
                              const meta::Membership& membership) {
  SettingsByNode settings;
  for (const meta::KeyValue& entry : entries) {
    uint32_t id = 0;
    const auto record = meta::parse_versioned<admin::ClusterSettings>(entry);
    if (!record.ok() || !absl::SimpleAtoi(entry.key.substr(strlen(settings_key_prefix)), &id))
      continue;
    // The view may lack a node that has just joined.
    const meta::NodeRecord* node = membership.find_node(NodeId{id});
    if (node == nullptr ||
        (node->state() != meta::NODE_STATE_LOST && !node->server_address().empty())) {
      settings[NodeId{id}] = record->value;
    }
  }
  return settings;
}

// A recovery that undoes a publication also restarts the node, which repeats it.
Task<Result<SettingsByNode>> read_settings(meta::NodeContext context) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::ListResult listing,
      co_await context.meta.get_unjournaled_store().list(settings_key_prefix));
  co_return parse_settings(listing.entries, context.membership);
}

admin::ClusterSettings combine_settings(const SettingsByNode& settings,
                                        const meta::Membership& membership) {
  admin::ClusterSettings result;
  result.set_allow_purge(true);
  size_t erasure_coding_count = 0;
  // Otherwise an operator could not lower lost_after for a node that has already failed.
  std::pair<bool, uint64_t> is_up_and_lost_after_ns;
  for (const auto& [id, node_settings] : settings) {
    result.set_retention_ns(std::max(result.retention_ns(), node_settings.retention_ns()));
    result.set_allow_purge(result.allow_purge() && node_settings.allow_purge());
    erasure_coding_count += node_settings.has_erasure_coding() ? 1 : 0;
    const meta::NodeRecord* node = membership.find_node(id);
    const bool is_up = node == nullptr || node->state() == meta::NODE_STATE_UP;
    is_up_and_lost_after_ns =
        std::max(is_up_and_lost_after_ns, {is_up, node_settings.lost_after_ns()});
  }
  result.set_lost_after_ns(is_up_and_lost_after_ns.second);
  result.set_has_erasure_coding(2 * erasure_coding_count > settings.size());
  return result;
}

std::vector<std::string> describe_differences(const SettingsByNode& settings,
                                              const admin::ClusterSettings& combined_settings) {
  std::map<std::string_view, std::map<std::string, std::vector<NodeId>>> ids_by_key_and_value;
  for (const auto& [id, node_settings] : settings) {
    for (const auto& [key, value] : format_values(node_settings))
      ids_by_key_and_value[key][value].push_back(id);
  }
  std::vector<std::string> lines;
  for (const auto& [key, ids_by_value] : ids_by_key_and_value) {
    if (ids_by_value.size() == 1) continue;
    std::vector<std::string> groups;
    groups.reserve(ids_by_value.size());
    for (const auto& [value, ids] : ids_by_value)
      groups.push_back(fmt::format("{} on nodes [{}]", value, fmt::join(ids, ", ")));
    lines.push_back(fmt::format("'{}' is {}; the cluster uses {} until they agree", key,
                                fmt::join(groups, " and "),
                                format_values(combined_settings).at(key)));
  }
  return lines;
}

}  // namespace varve::control
