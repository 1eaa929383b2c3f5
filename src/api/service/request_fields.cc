#include "api/service/request_fields.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include "base/parse.h"
#include "base/project_name.h"
#include "base/staging_name.h"
#include "disk/catalog/catalog.h"
#include "disk/catalog/disk_point.h"

namespace varve::api {
namespace {

constexpr uint32_t default_page_size = 100;

// A client states the instant from which a relative time counts, so that no retry moves it.
constexpr std::string_view reference_time_header = "Varve-Time-Ns";

Result<admin::Version> parse_source(const Call& call, const std::string& text) {
  const size_t point_index = std::min(text.find('@'), text.size());
  const std::string name =
      refuse_staging_name(make_scoped_name(call.project_name, text.substr(0, point_index)));
  VARVE_ASSIGN_OR_RETURN(const WallTime now, get_header_time(call, reference_time_header));
  VARVE_ASSIGN_OR_RETURN(const disk::DiskVersion parsed,
                         disk::parse_disk_version(name + text.substr(point_index), now));
  admin::Version version;
  version.set_name(parsed.name);
  if (const auto* sequence = std::get_if<SequenceNumber>(&parsed.point))
    version.mutable_point()->set_sequence(get_value(*sequence));
  if (const auto* time = std::get_if<WallTime>(&parsed.point))
    version.mutable_point()->set_time_ns(time->time_since_epoch().count());
  if (const auto* snapshot = std::get_if<disk::SnapshotPoint>(&parsed.point))
    version.mutable_point()->set_snapshot(snapshot->name);
  return version;
}

}  // namespace

Result<WallTime> get_header_time(const Call& call, std::string_view name) {
  const std::string* header =
      call.http_request.find_header(absl::AsciiStrToLower(std::string(name)));
  if (header == nullptr) return call.backend.context.get_cluster_time().wall_time;
  int64_t time_ns = 0;
  if (!absl::SimpleAtoi(*header, &time_ns) || time_ns < 0)
    return make_field_error(name, "expected the nanoseconds since 1970");
  return WallTime(Duration(time_ns));
}

Result<int64_t> convert_time(const Call& call, std::string_view field, std::string_view text) {
  VARVE_ASSIGN_OR_RETURN(const WallTime now, get_header_time(call, reference_time_header));
  const Result<WallTime> time = parse_time(text, now);
  if (!time.ok()) return make_field_error(field, std::string(time.status().message()));
  return time->time_since_epoch().count();
}

Result<admin::Point> convert_point(const Call& call, const v1::Point& point, bool is_required,
                                   std::string_view prefix) {
  const int field_count = point.has_sequence() + point.has_time() + point.has_snapshot();
  if (field_count > 1 || (is_required && field_count == 0)) {
    return make_field_error(fmt::format("{}{}", prefix, point.has_sequence() ? "sequence" : "time"),
                            field_count == 0
                                ? "a time, or another way to select the state, is required"
                                : "only one field may select the state");
  }
  admin::Point result;
  if (point.has_sequence()) result.set_sequence(point.sequence());
  if (point.has_snapshot()) result.set_snapshot(point.snapshot());
  if (point.has_time()) {
    VARVE_ASSIGN_OR_RETURN(const int64_t time_ns,
                           convert_time(call, fmt::format("{}time", prefix), point.time()));
    result.set_time_ns(time_ns);
  }
  return result;
}

std::pair<v1::Point, v1::Point> split_range(const v1::Range& range) {
  v1::Point first;
  if (range.has_from_sequence()) first.set_sequence(range.from_sequence());
  if (range.has_from_time()) first.set_time(range.from_time());
  v1::Point last;
  if (range.has_to_sequence()) last.set_sequence(range.to_sequence());
  if (range.has_to_time()) last.set_time(range.to_time());
  return {first, last};
}

Result<admin::Range> convert_range(const Call& call, std::string_view name,
                                   const std::pair<v1::Point, v1::Point>& ends,
                                   bool are_ends_required) {
  const auto& [first, last] = ends;
  admin::Range result;
  result.set_name(call.scope_name(name));
  VARVE_ASSIGN_OR_RETURN(*result.mutable_first(),
                         convert_point(call, first, are_ends_required, "from_"));
  VARVE_ASSIGN_OR_RETURN(*result.mutable_last(),
                         convert_point(call, last, are_ends_required, "to_"));
  return result;
}

Result<std::string> convert_target(const Call& call, const v1::RestoreTarget& target,
                                   std::string_view prefix) {
  if (target.has_as() == target.in_place()) {
    return make_field_error(fmt::format("{}as", prefix),
                            "expected either a new name, or in_place with the value true");
  }
  if (target.has_as() && target.force()) return make_field_error("force", "it needs in_place");
  return target.has_as() ? call.scope_name(target.as()) : "";
}

Task<Result<admin::Version>> resolve_source(const Call& call, std::string text) {
  Result<admin::Version> version = parse_source(call, text);
  if (!version.ok()) co_return make_field_error("source", std::string(version.status().message()));
  if (call.principal.is_operator() || get_project_name(version->name()) == call.project_name)
    co_return version;
  const auto image = co_await disk::find_live_disk(call.backend.context.meta, version->name());
  if (!image.ok() && !absl::IsNotFound(image.status()))
    co_return absl::UnavailableError("cannot read the published images");
  if (!image.ok() || !image->value.settings().is_published() || version->has_point())
    co_return make_error(StatusCode::kNotFound, "no published image is named '{}'", text);
  version->set_name(disk::format_qualified_name(image->value.name(), image->value.id()));
  co_return version;
}

uint64_t convert_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds)).count();
}

admin::Change make_creation(const Call& call, admin::NewDisk disk) {
  disk.set_id(std::max<uint64_t>(call.backend.context.runtime.get_random(), 1));
  admin::Change change;
  *change.mutable_create_disks()->add_disks() = std::move(disk);
  return change;
}

admin::Change make_restore_operation(const Call& call, disk::OperationRequest request) {
  admin::Change change;
  change.mutable_run_operation()->set_operation_id(
      fmt::format("api-{:016x}", call.backend.context.runtime.get_random()));
  *change.mutable_run_operation()->mutable_request() = std::move(request);
  return change;
}

uint32_t get_page_size(const v1::PageRequest& page) {
  return page.has_page_size() ? page.page_size() : default_page_size;
}

Result<PageToken> parse_page_token(const v1::PageRequest& page) {
  std::string bytes;
  PageToken token;
  if (absl::WebSafeBase64Unescape(page.page_token(), &bytes) && token.ParseFromString(bytes) &&
      std::ranges::all_of(token.name() + token.first_snapshot() + token.last_snapshot(),
                          absl::ascii_isgraph)) {
    return token;
  }
  return make_field_error("page_token", "expected the next_page_token of the previous page");
}

std::string format_page_token(const PageToken& token) {
  return absl::WebSafeBase64Escape(token.SerializeAsString());
}

}  // namespace varve::api
