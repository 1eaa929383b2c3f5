#include "api/service/tokens.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <openssl/rand.h>

#include "base/parse.h"
#include "base/safety_rule.h"
#include "disk/catalog/projects.h"
#include "meta/forced_recovery.h"

namespace varve::api {
namespace {

constexpr Duration clearing_interval = 1min;

std::string hash_token(std::string_view text) {
  return serialize_hash(compute_hash(to_bytes(text)));
}

Status make_invalid_token_error() {
  return absl::UnauthenticatedError("the token is invalid, or has been revoked");
}

}  // namespace

Result<disk::TokenRecord::Role> parse_role(std::string_view text) {
  for (const auto role :
       {disk::TokenRecord::VIEWER, disk::TokenRecord::MEMBER, disk::TokenRecord::ADMIN}) {
    if (text == absl::AsciiStrToLower(disk::TokenRecord::Role_Name(role))) return role;
  }
  return make_error(StatusCode::kInvalidArgument,
                    "invalid role '{}': expected viewer, member or admin", text);
}

std::string generate_token(disk::TokenRecord& token) {
  // Runtime::get_random has a key of only 64 bits, and other results of it are public.
  Hash secret;
  const int result = RAND_priv_bytes(secret.bytes.data(), secret.bytes.size());
  VARVE_CHECK(result == 1, "RAND_priv_bytes returned result={}", result);
  std::string text =
      fmt::format("varve~{}~{}~{}", token.project_name(), token.name(), format_hash(secret));
  token.set_token_hash(hash_token(text));
  return text;
}

bool Principal::has_access(v1::Access access) const {
  if (is_operator()) return true;
  switch (access) {
    case v1::VIEWER:
      return true;
    case v1::MEMBER:
      return token->role() >= disk::TokenRecord::MEMBER;
    case v1::ATTACHER:
      return token->role() >= disk::TokenRecord::MEMBER && token->allows_attach();
    case v1::ADMIN:
      return token->role() == disk::TokenRecord::ADMIN;
    default:
      return false;
  }
}

Task<Result<Principal>> TokenChecker::check_token(std::string text) {
  VARVE_CO_ASSIGN_OR_RETURN(disk::TokenRecord token, co_await find_token(std::move(text)));
  const WallTime expiry_time{Duration(token.expires_at_ns())};
  if (token.expires_at_ns() != 0 && context_.get_cluster_time().wall_time >= expiry_time) {
    co_return make_error(StatusCode::kUnauthenticated, "the token has expired at {}",
                         format_time(expiry_time));
  }
  std::string name = fmt::format("token:{}/{}", token.project_name(), token.name());
  co_return Principal{std::move(name), std::move(token)};
}

Task<Result<disk::TokenRecord>> TokenChecker::find_token(std::string text) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  if (now >= clearing_time_) {
    tokens_by_hash_.clear();
    clearing_time_ = now + clearing_interval;
  }
  const std::string hash = hash_token(text);
  if (const auto cached = tokens_by_hash_.find(hash);
      cached != tokens_by_hash_.end() && now - cached->second.read_time < cache_lifetime) {
    co_return cached->second.record;
  }
  const std::vector<std::string> parts = absl::StrSplit(text, absl::MaxSplits('~', 3));
  if (parts.size() != 4 || !validate_name(parts[1]).ok() || !validate_name(parts[2]).ok())
    co_return make_invalid_token_error();
  // Concurrent reads share one request, so a flood of invalid tokens costs etcd one at a time.
  const disk::ReadMode mode = is_rule_enforced("api.token_reads_are_current")
                                  ? disk::ReadMode::current
                                  : disk::ReadMode::hint;
  VARVE_CO_ASSIGN_OR_RETURN(
      auto token, co_await disk::read_valid_token(context_.meta, parts[1], parts[2], mode));
  // The time that this comparison takes tells only about the hash.
  if (!token.exists() || token.value.token_hash() != hash) co_return make_invalid_token_error();
  if (const Status status =
          co_await meta::check_recovery_is_confirmed(context_.meta, token.revision);
      !status.ok()) {
    co_return absl::UnavailableError(status.message());
  }
  tokens_by_hash_[hash] = {token.value, now};
  co_return std::move(token.value);
}

}  // namespace varve::api
