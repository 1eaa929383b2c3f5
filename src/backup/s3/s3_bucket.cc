#include "backup/s3/s3_bucket.h"

#include <absl/time/time.h>

#include <boost/property_tree/xml_parser.hpp>
#include <set>
#include <sstream>

#include "base/metrics.h"
#include "base/parse.h"

namespace varve::backup {
namespace {

using XmlTree = boost::property_tree::ptree;

constexpr int max_attempt_count = 6;
constexpr Duration first_retry_delay = 100ms;
constexpr std::chrono::seconds max_server_time = std::chrono::years(200);  // From the Unix epoch.
constexpr long partial_content_status_code = 206;

// Returns nothing unless body is a document with that root.
std::optional<XmlTree> parse_xml(const Buffer& body, const char* root_name) {
  std::istringstream stream{std::string(to_string_view(body))};
  try {
    XmlTree document;
    boost::property_tree::read_xml(stream, document);
    return document.get_child(root_name);
  } catch (const boost::property_tree::ptree_error&) {
    return std::nullopt;
  }
}

std::string get_text(const XmlTree& tree, const char* name) {
  return tree.get(name, std::string());
}

std::string format_lock_time(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromChrono(time), absl::UTCTimeZone());
}

Result<WallTime> parse_server_time(const char* format, const std::string& text) {
  absl::Time time;
  // A client can select a version's times, and sums of them must not overflow WallTime.
  if (absl::ParseTime(format, text, &time, nullptr)) {
    return absl::ToChronoTime(
        std::clamp(time, absl::UnixEpoch(), absl::UnixEpoch() + absl::FromChrono(max_server_time)));
  }
  return make_error(StatusCode::kUnknown, "the S3 server sent the invalid time '{}'", text);
}

StatusCode convert_status_code(long status_code, std::string_view error_code) {
  // A conditional put gets 409 if it is concurrent with another, and is then repeated.
  if (status_code >= 500 || status_code == 408 || status_code == 409 || status_code == 429 ||
      error_code == "RequestTimeout") {
    return StatusCode::kUnavailable;
  }
  if (status_code == 412) return StatusCode::kAlreadyExists;
  if (status_code == 416) return StatusCode::kDataLoss;
  if (status_code == 403) return StatusCode::kPermissionDenied;
  if ((status_code == 404 && error_code != "NoSuchBucket") ||
      error_code == "NoSuchObjectLockConfiguration") {
    return StatusCode::kNotFound;
  }
  return StatusCode::kFailedPrecondition;
}

Status check_response(const S3Options& options, const S3Request& request,
                      const S3Response& response) {
  if (response.status_code / 100 == 2) return {};
  const XmlTree error = parse_xml(response.body, "Error").value_or(XmlTree());
  const std::string error_code = get_text(error, "Code");
  return make_error(convert_status_code(response.status_code, error_code),
                    "{} {}/{}/{} failed with HTTP status {} {}: {}", request.method,
                    options.endpoint, options.bucket, request.key, response.status_code, error_code,
                    get_text(error, "Message"));
}

Status append_versions(const XmlTree& page, size_t prefix_size, VersionListing& listing) {
  for (const auto& [name, entry] : page) {
    if (name != "Version" && name != "DeleteMarker") continue;
    const std::string key = get_text(entry, "Key");
    ObjectVersion version{
        .id = {key.substr(std::min(prefix_size, key.size())), get_text(entry, "VersionId")},
        .size_bytes = entry.get("Size", uint64_t{0}),
        .is_delete_marker = name == "DeleteMarker"};
    VARVE_ASSIGN_OR_RETURN(version.modified_time,
                           parse_server_time(absl::RFC3339_full, get_text(entry, "LastModified")));
    listing.versions.push_back(std::move(version));
  }
  return {};
}

}  // namespace

S3Request S3Bucket::make_request(std::string method, const ObjectId& id) const {
  S3Request request{.method = std::move(method), .key = client_.get_options().prefix + id.key};
  if (!id.version_id.empty()) request.query["versionId"] = id.version_id;
  return request;
}

Task<Result<S3Response>> S3Bucket::send_request(S3Request request) {
  for (int attempt_count = 1;; ++attempt_count) {
    get_counter("varve_backup_requests_total", "The requests to the bucket.",
                {{"method", request.method}})
        .Increment();
    Result<S3Response> response = co_await client_.send_request(request);
    const Status status = response.ok() ? check_response(client_.get_options(), request, *response)
                                        : response.status();
    if (status.ok()) co_return response;
    if (!is_transient_error(status) || attempt_count == max_attempt_count) co_return status;
    co_await sleep_for(first_retry_delay * (1 << (attempt_count - 1)));
  }
}

Task<Result<std::string>> S3Bucket::put_object(std::string key, Buffer contents,
                                               PutOptions options) {
  S3Request request = make_request("PUT", {.key = std::move(key)});
  request.body = std::move(contents);
  if (options.requires_absent_key) request.headers.emplace_back("If-None-Match: *");
  if (options.lock_end_time) {
    request.headers.emplace_back("x-amz-object-lock-mode: COMPLIANCE");
    request.headers.push_back("x-amz-object-lock-retain-until-date: " +
                              format_lock_time(*options.lock_end_time));
  }
  VARVE_CO_ASSIGN_OR_RETURN(S3Response response, co_await send_request(std::move(request)));
  // Without versioning there is no such header, and listings have this id.
  co_return response.headers.try_emplace("x-amz-version-id", unversioned_id).first->second;
}

Task<Result<Buffer>> S3Bucket::get_object(ObjectId id, std::optional<ByteRange> range) {
  S3Request request = make_request("GET", id);
  if (range) {
    request.headers.push_back(
        fmt::format("Range: bytes={}-{}", range->offset, range->offset + range->length - 1));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const S3Response response, co_await send_request(std::move(request)));
  if (!range || response.status_code == partial_content_status_code) co_return response.body;
  // A server may ignore Range: see RFC 9110, 14.2.
  const size_t offset = std::min<size_t>(range->offset, response.body.size());
  co_return Buffer::copy_from(
      response.body.slice(offset, std::min<size_t>(range->length, response.body.size() - offset)));
}

Task<Result<VersionListing>> S3Bucket::list_versions(std::string prefix, std::string after_key) {
  const std::string& root = client_.get_options().prefix;
  S3Request request{.method = "GET", .query = {{"prefix", root + prefix}, {"versions", ""}}};
  if (!after_key.empty()) request.query["key-marker"] = root + after_key;
  VersionListing listing;
  std::set<std::pair<std::string, std::string>> markers;
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(S3Response response, co_await send_request(request));
    const std::optional<XmlTree> page = parse_xml(response.body, "ListVersionsResult");
    if (!page) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "{} did not respond like an S3 server to a listing of versions",
                           client_.get_options().endpoint);
    }
    VARVE_CO_ASSIGN_OR_RETURN(listing.server_time, parse_server_time("%a, %d %b %Y %H:%M:%S GMT",
                                                                     response.headers["date"]));
    VARVE_CO_RETURN_IF_ERROR(append_versions(*page, root.size(), listing));
    if (get_text(*page, "IsTruncated") != "true") break;
    const std::string key_marker = get_text(*page, "NextKeyMarker");
    const std::string version_marker = get_text(*page, "NextVersionIdMarker");
    if (key_marker.empty() || !markers.emplace(key_marker, version_marker).second) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "{} truncated a listing of versions, and its NextKeyMarker='{}' does "
                           "not advance",
                           client_.get_options().endpoint, key_marker);
    }
    request.query["key-marker"] = key_marker;
    request.query["version-id-marker"] = version_marker;
    if (version_marker.empty()) request.query.erase("version-id-marker");
  }
  // Some servers include the versions of the marker itself.
  std::erase_if(listing.versions,
                [&](const ObjectVersion& version) { return version.id.key <= after_key; });
  co_return listing;
}

Task<Status> S3Bucket::delete_version(ObjectId id) {
  const Status status = (co_await send_request(make_request("DELETE", id))).status();
  co_return absl::IsNotFound(status) ? Status() : status;
}

Task<Result<WallTime>> S3Bucket::get_lock_end_time(ObjectId id) {
  S3Request request = make_request("GET", id);
  request.query["retention"] = "";
  const Result<S3Response> response = co_await send_request(std::move(request));
  if (absl::IsNotFound(response.status())) co_return WallTime();
  VARVE_CO_RETURN_IF_ERROR(response.status());
  const XmlTree retention = parse_xml(response->body, "Retention").value_or(XmlTree());
  if (get_text(retention, "Mode") != "COMPLIANCE") co_return WallTime();
  co_return parse_server_time(absl::RFC3339_full, get_text(retention, "RetainUntilDate"));
}

Task<Status> S3Bucket::extend_lock(ObjectId id, WallTime end_time) {
  S3Request request = make_request("PUT", id);
  request.query["retention"] = "";
  request.body = Buffer::copy_from(to_bytes(
      fmt::format(R"(<Retention xmlns="http://s3.amazonaws.com/doc/2006-03-01/">)"
                  "<Mode>COMPLIANCE</Mode><RetainUntilDate>{}</RetainUntilDate></Retention>",
                  format_lock_time(end_time))));
  co_return (co_await send_request(std::move(request))).status();
}

}  // namespace varve::backup
