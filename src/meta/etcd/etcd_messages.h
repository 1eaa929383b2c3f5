#pragma once

// Converts to and from the JSON of etcd's v3 gateway. Keys in arguments and results are relative;
// key_prefix, which is not empty, precedes them in etcd.

#include "meta/meta_store.h"

namespace varve::meta {

// Up to limit keys with prefix, from first_key.
struct RangeRequest {
  std::string prefix;
  std::string first_key = prefix;
  size_t limit = 0;
  Revision revision{};        // Of the snapshot; zero selects the newest.
  Revision known_revision{};  // Omits the keys that were last modified at or before it.
};

struct RangeResponse {
  std::vector<KeyValue> entries;
  bool has_more = false;  // The range continues past its limit.
  size_t key_count = 0;   // Before any limit or filter.
};

// The response to a transaction.
struct EtcdResponse {
  Revision revision{};
  int64_t raft_term = 0;
  uint64_t etcd_cluster_id = 0;
  bool has_succeeded = false;  // All comparisons held.
  std::vector<RangeResponse> ranges;
};

// A key that must exist, and must have been modified at min_revision or later.
struct RequiredKey {
  std::string key;
  Revision min_revision{};
};

// These three are transactions, for /v3/kv/txn. The response has one range per key.
std::string encode_get_request(const std::string& key_prefix, const std::vector<std::string>& keys);
// If a comparison fails, the response has one range per comparison. A required_key whose key is not
// empty adds a last comparison.
std::string encode_commit_request(const std::string& key_prefix, const Transaction& transaction,
                                  const RequiredKey& required_key);
std::string encode_list_request(const std::string& key_prefix,
                                const std::vector<RangeRequest>& ranges);
// Makes a member serve a get or list request from its own data, without asking the leader.
std::string convert_to_local_read(const std::string& request);
// Makes a get or list request pass through the Raft log, without changing any key.
std::string convert_to_logged_read(const std::string& request);
// Makes a get or list request, logged or not, succeed only if required_key is met.
std::string add_required_key(const std::string& key_prefix, const std::string& request,
                             const RequiredKey& required_key);
// For /v3/watch: changes after revision.
std::string encode_watch_request(const std::string& key_prefix, const std::string& prefix,
                                 Revision revision);

// etcd's kInvalidArgument and kOutOfRange (a compacted or future revision) keep their code, since
// every member would repeat them. Other errors, and malformed responses, are kUnavailable.
Result<EtcdResponse> decode_response(const std::string& key_prefix, const std::string& body);
// For /v3/cluster/member/list: the client URLs that the members advertise.
Result<std::vector<std::string>> decode_member_urls(const std::string& body);
// For complete lines of the stream of a watch. A compacted revision is kOutOfRange.
Result<std::vector<Change>> decode_watch_lines(const std::string& key_prefix,
                                               std::string_view lines);

}  // namespace varve::meta
