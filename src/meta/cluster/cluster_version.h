#pragma once

#include "meta/meta_store.h"

// The cluster version selects the formats and messages that nodes write. It only rises, and only to
// a version that every node supports, apart from removed ones.
namespace varve::meta {

enum class ClusterVersion : uint32_t { v1 = 1, v2 = 2 };
inline constexpr ClusterVersion supported_cluster_version = ClusterVersion::v2;

// The key is among the node records, and its value is not valid protobuf. A version 1 binary parses
// all of those before it registers, so it cannot join while the key exists.
inline constexpr const char* cluster_version_key = "nodes/version";

struct VersionRecord {
  ClusterVersion version = ClusterVersion::v1;
  // A node must support this version to join. It exceeds version while that is being raised.
  ClusterVersion min_join_version = ClusterVersion::v1;
};

std::string serialize_version_record(const VersionRecord& record);
// An absent key is version 1.
Result<VersionRecord> parse_version_record(const KeyValue& entry);

}  // namespace varve::meta
