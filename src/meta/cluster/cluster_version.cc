#include "meta/cluster/cluster_version.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <map>

namespace varve::meta {

// As a protobuf tag, the first byte has the invalid wire type 6.
std::string serialize_version_record(const VersionRecord& record) {
  return fmt::format("version={} min_join_version={}{}", record.version, record.min_join_version,
                     record.is_migrating ? " is_migrating=1" : "");
}

Result<VersionRecord> parse_version_record(const KeyValue& entry) {
  if (!entry.exists()) return VersionRecord();
  std::map<std::string, std::string> fields = absl::StrSplit(entry.value, absl::ByAnyChar(" ="));
  uint32_t version = 0;
  uint32_t min_join_version = 0;
  if (!absl::SimpleAtoi(fields["version"], &version) ||
      !absl::SimpleAtoi(fields["min_join_version"], &min_join_version)) {
    return make_error(StatusCode::kDataLoss, "malformed etcd value of key={}: '{:.100}'", entry.key,
                      entry.value);
  }
  return VersionRecord{ClusterVersion{version}, ClusterVersion{min_join_version},
                       fields.contains("is_migrating")};
}

}  // namespace varve::meta
