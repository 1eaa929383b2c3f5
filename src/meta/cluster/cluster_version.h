#pragma once

#include "meta/meta_store.h"

// The cluster version selects the formats and messages that nodes write. It only rises, and only to
// a version that every node supports, apart from removed ones.
namespace varve::meta {

enum class ClusterVersion : uint32_t { v1 = 1, v2 = 2, v3 = 3, v4 = 4 };
inline constexpr ClusterVersion supported_cluster_version = ClusterVersion::v4;
// This binary raises a cluster to this version before it joins.
inline constexpr ClusterVersion min_running_cluster_version = ClusterVersion::v2;

// The key is among the node records, and its value is not valid protobuf. A version 1 binary parses
// all of those before it registers, so it cannot join while the key exists.
inline constexpr const char* cluster_version_key = "nodes/version";

struct VersionRecord {
  ClusterVersion version = ClusterVersion::v1;
  // A node must support this version to join. It can exceed version, and never falls.
  ClusterVersion min_join_version = ClusterVersion::v1;
  // The migrations that follow the switch to version have not all succeeded.
  bool is_migrating = false;

  bool operator==(const VersionRecord&) const = default;
  bool is_upgrade_complete() const { return version >= supported_cluster_version && !is_migrating; }
};

std::string serialize_version_record(const VersionRecord& record);
// An absent key is version 1.
Result<VersionRecord> parse_version_record(const KeyValue& entry);

}  // namespace varve::meta
