#include "meta/etcd/etcd_messages.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "base/ids.h"

namespace varve::meta {
namespace {

using Json = nlohmann::json;

std::string encode_bytes(const std::string& bytes) { return absl::Base64Escape(bytes); }

// Returns the least key that is greater than every key with prefix.
std::string get_prefix_end(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  prefix.back() = static_cast<char>(static_cast<uint8_t>(prefix.back()) + 1);
  return prefix;
}

Json encode_range_operation(const std::string& key) {
  return {{"request_range", {{"key", encode_bytes(key)}}}};
}

Json encode_required_key(const std::string& key_prefix, const RequiredKey& required_key) {
  const int64_t highest_refused_revision =
      std::max<int64_t>(get_value(required_key.min_revision) - 1, 0);
  return {{"key", encode_bytes(key_prefix + required_key.key)},
          {"target", "MOD"},
          {"result", "GREATER"},
          {"mod_revision", std::to_string(highest_refused_revision)}};
}

// The gateway omits fields that have their default value, and writes 64-bit integers as strings.
// The decoders throw std::exception on malformed input.
template <typename Integer = int64_t>
Integer decode_integer(const Json& object, const char* name) {
  Integer value = 0;
  if (!absl::SimpleAtoi(object.value(name, "0"), &value)) throw std::invalid_argument(name);
  return value;
}

std::string decode_bytes(const Json& object, const char* name) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(name, ""), &bytes)) throw std::invalid_argument(name);
  return bytes;
}

RangeResponse decode_range(const std::string& key_prefix, const Json& json) {
  RangeResponse range{.has_more = json.value("more", false),
                      .key_count = decode_integer<size_t>(json, "count")};
  if (!json.contains("kvs")) return range;
  for (const Json& entry : json.at("kvs")) {
    range.entries.push_back({.key = decode_bytes(entry, "key").substr(key_prefix.size()),
                             .value = decode_bytes(entry, "value"),
                             .revision = Revision{decode_integer(entry, "mod_revision")}});
  }
  return range;
}

Result<EtcdResponse> decode_document(const std::string& key_prefix, const Json& document) {
  // Since etcd 3.5.16, an error has "message" but no "error".
  if (document.contains("code") || document.contains("error")) {
    const auto code = static_cast<StatusCode>(document.value("code", 0));
    const std::string message = document.value("message", document.value("error", ""));
    // gRPC refuses a request of over 2 MiB with the code that etcd uses for its quota.
    if (code == StatusCode::kResourceExhausted && absl::StrContains(message, "larger than max"))
      return absl::InvalidArgumentError(message);
    // Every revision that is asked for has been committed, so only a stale member lacks it.
    const bool is_final =
        code == StatusCode::kInvalidArgument ||
        (code == StatusCode::kOutOfRange && !message.ends_with("future revision"));
    return Status(is_final ? code : StatusCode::kUnavailable, message);
  }
  const Json& header = document.at("header");
  EtcdResponse response{.revision = Revision{decode_integer(header, "revision")},
                        .raft_term = decode_integer(header, "raft_term"),
                        .etcd_cluster_id = decode_integer<uint64_t>(header, "cluster_id"),
                        .has_succeeded = document.value("succeeded", false)};
  if (!document.contains("responses")) return response;
  for (const Json& result : document.at("responses")) {
    const auto range = result.find("response_range");
    if (range != result.end()) response.ranges.push_back(decode_range(key_prefix, *range));
  }
  return response;
}

}  // namespace

std::string encode_get_request(const std::string& key_prefix,
                               const std::vector<std::string>& keys) {
  Json operations = Json::array();
  for (const std::string& key : keys)
    operations.push_back(encode_range_operation(key_prefix + key));
  return Json{{"success", std::move(operations)}}.dump();
}

std::string encode_commit_request(const std::string& key_prefix, const Transaction& transaction,
                                  const RequiredKey& required_key) {
  Json request = Json::object();
  for (const auto& [key, expected_revision] : transaction.comparisons) {
    request["compare"].push_back({{"key", encode_bytes(key_prefix + key)},
                                  {"target", "MOD"},
                                  {"result", "EQUAL"},
                                  {"mod_revision", std::to_string(get_value(expected_revision))}});
    request["failure"].push_back(encode_range_operation(key_prefix + key));
  }
  if (!required_key.key.empty()) {
    request["compare"].push_back(encode_required_key(key_prefix, required_key));
    request["failure"].push_back(encode_range_operation(key_prefix + required_key.key));
  }
  for (const auto& [key, value] : transaction.mutations) {
    Json operation = {{"key", encode_bytes(key_prefix + key)}};
    if (value) operation["value"] = encode_bytes(*value);
    request["success"].push_back(
        {{value ? "request_put" : "request_delete_range", std::move(operation)}});
  }
  return request.dump();
}

std::string encode_list_request(const std::string& key_prefix,
                                const std::vector<RangeRequest>& ranges) {
  Json operations = Json::array();
  for (const RangeRequest& range : ranges) {
    Json operation{{"key", encode_bytes(key_prefix + range.first_key)},
                   {"range_end", encode_bytes(get_prefix_end(key_prefix + range.prefix))},
                   {"limit", std::to_string(range.limit)},
                   {"revision", std::to_string(get_value(range.revision))}};
    // With this filter, etcd reads every value of the range, whatever the limit.
    if (range.known_revision != Revision{})
      operation["min_mod_revision"] = std::to_string(get_value(range.known_revision) + 1);
    operations.push_back({{"request_range", std::move(operation)}});
  }
  return Json{{"success", std::move(operations)}}.dump();
}

std::string convert_to_local_read(const std::string& request) {
  Json transaction = Json::parse(request);
  for (Json& operation : transaction["success"]) operation["request_range"]["serializable"] = true;
  return transaction.dump();
}

// etcd logs a transaction if either branch writes. Without comparisons, "failure" never runs.
std::string convert_to_logged_read(const std::string& request) {
  Json transaction = Json::parse(request);
  transaction["failure"].push_back({{"request_delete_range", {{"key", encode_bytes("unused")}}}});
  return transaction.dump();
}

std::string add_required_key(const std::string& key_prefix, const std::string& request,
                             const RequiredKey& required_key) {
  Json transaction = Json::parse(request);
  transaction["compare"].push_back(encode_required_key(key_prefix, required_key));
  // "failure" can now run, in another cluster's etcd, so it deletes a key that Varve never creates.
  if (transaction.contains("failure")) {
    for (Json& operation : transaction["failure"])
      operation["request_delete_range"]["key"] = encode_bytes(key_prefix + absent_key);
  }
  return transaction.dump();
}

std::string encode_watch_request(const std::string& key_prefix, const std::string& prefix,
                                 Revision revision) {
  const Json watch = {{"key", encode_bytes(key_prefix + prefix)},
                      {"range_end", encode_bytes(get_prefix_end(key_prefix + prefix))},
                      {"start_revision", std::to_string(get_value(revision) + 1)}};
  return Json{{"create_request", watch}}.dump();
}

Result<EtcdResponse> decode_response(const std::string& key_prefix, const std::string& body) {
  try {
    return decode_document(key_prefix, Json::parse(body));
  } catch (const std::exception& error) {
    return make_error(StatusCode::kUnavailable, "malformed response '{:.100}': {}", body,
                      error.what());
  }
}

Result<std::vector<std::string>> decode_member_urls(const std::string& body) {
  try {
    const Json document = Json::parse(body);
    std::vector<std::string> urls;
    for (const Json& member : document.at("members")) {
      for (const Json& url : member.value("clientURLs", Json::array()))
        urls.push_back(url.get<std::string>());
    }
    return urls;
  } catch (const std::exception& error) {
    return make_error(StatusCode::kUnavailable, "malformed member list '{:.100}': {}", body,
                      error.what());
  }
}

Result<std::vector<Change>> decode_watch_lines(const std::string& key_prefix,
                                               std::string_view lines) {
  std::vector<Change> changes;
  try {
    for (const absl::string_view line :
         absl::StrSplit(absl::string_view(lines.data(), lines.size()), '\n', absl::SkipEmpty())) {
      const Json document = Json::parse(line.begin(), line.end());
      const Json& result = document.at("result");
      if (result.contains("compact_revision"))
        return absl::OutOfRangeError("etcd has compacted the revision of the watch");
      if (result.value("canceled", false)) throw std::invalid_argument("canceled");
      if (!result.contains("events")) continue;
      for (const Json& event : result.at("events")) {
        const Json& entry = event.at("kv");
        changes.push_back({.key = decode_bytes(entry, "key").substr(key_prefix.size()),
                           .revision = Revision{decode_integer(entry, "mod_revision")}});
        if (event.value("type", "PUT") != "DELETE")
          changes.back().value = decode_bytes(entry, "value");
      }
    }
  } catch (const std::exception& error) {
    return make_error(StatusCode::kUnavailable, "the watch has failed with '{:.200}': {}", lines,
                      error.what());
  }
  return changes;
}

}  // namespace varve::meta
