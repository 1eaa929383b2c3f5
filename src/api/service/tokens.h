#pragma once

#include <map>

#include "api/options.pb.h"
#include "disk/catalog/project_record.pb.h"
#include "meta/cluster/node_context.h"

// The text of a token is varve~PROJECT~NAME~SECRET, with 256 random bits. Only its hash is stored.
namespace varve::api {

Result<disk::TokenRecord::Role> parse_role(std::string_view text);
// token has its names. Sets its hash, and returns its text.
std::string generate_token(disk::TokenRecord& token);

// Who has sent a request.
struct Principal {
  bool is_operator() const { return !token; }
  bool has_access(v1::Access access) const;

  std::string name;                        // For the audit log.
  std::optional<disk::TokenRecord> token;  // Absent for the cluster's administrator.
};

// Invariant: it accepts no token that was revoked more than cache_lifetime before the call. Without
// etcd it therefore accepts none. Thread: one event loop.
class TokenChecker {
 public:
  static constexpr Duration cache_lifetime = 500ms;

  explicit TokenChecker(meta::NodeContext context) : context_(context) {}

  // kUnauthenticated does not tell whether the token's project or name exists.
  Task<Result<Principal>> check_token(std::string text);

 private:
  struct CachedToken {
    disk::TokenRecord record;
    MonotonicTime read_time;  // When the read began.
  };

  Task<Result<disk::TokenRecord>> find_token(std::string text);

  meta::NodeContext context_;
  std::map<std::string, CachedToken> tokens_by_hash_;  // Only valid ones.
  MonotonicTime clearing_time_;
};

}  // namespace varve::api
