#pragma once

#include <map>

#include "control/status.pb.h"
#include "meta/cluster/node_context.h"

// Each server publishes its settings at its start, and all act on the same combination of them. So
// no result depends on the node that receives a command, or on the one that is the controller.
namespace varve::control {

inline constexpr const char* settings_key_prefix = "node_settings/";

using SettingsByNode = std::map<NodeId, admin::ClusterSettings>;

// Waits through etcd outages.
Task<Status> publish_settings(meta::MetaStore& meta, NodeId id, admin::ClusterSettings settings);

// entries are those of settings_key_prefix. Omits the nodes that are lost or no longer servers.
SettingsByNode parse_settings(const std::vector<meta::KeyValue>& entries,
                              const meta::Membership& membership);
Task<Result<SettingsByNode>> read_settings(meta::NodeContext context);

// While the servers differ, the result keeps the most data: the longest retention, no purge, and
// the longest lost_after of those that are up. The layout is that of the majority.
// Precondition: settings is not empty.
admin::ClusterSettings combine_settings(const SettingsByNode& settings,
                                        const meta::Membership& membership);

// Returns one line for each key in which the servers differ.
std::vector<std::string> describe_differences(const SettingsByNode& settings,
                                              const admin::ClusterSettings& combined_settings);

}  // namespace varve::control
