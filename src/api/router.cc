#include "api/router.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "api/api_error.h"
#include "api/v1.pb.h"

namespace varve::api {
namespace {

constexpr size_t max_quoted_length = 256;

std::unique_ptr<Message> create_message(const google::protobuf::Descriptor* type) {
  return std::unique_ptr<Message>(
      google::protobuf::MessageFactory::generated_factory()->GetPrototype(type)->New());
}

std::vector<Endpoint> read_endpoints() {
  std::vector<Endpoint> endpoints;
  const google::protobuf::FileDescriptor& file = *v1::Disk::descriptor()->file();
  for (int service_index = 0; service_index < file.service_count(); ++service_index) {
    const auto& service = *file.service(service_index);
    for (int index = 0; index < service.method_count(); ++index) {
      const v1::Route& route = service.method(index)->options().GetExtension(v1::route);
      endpoints.push_back({*service.method(index), route, absl::StrSplit(route.path(), '/')});
    }
  }
  return endpoints;
}

// A plus sign stays one, as in the offset of a time or in an export name.
Result<std::string> decode_percent(const std::string& text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index];
      continue;
    }
    const std::string digits = text.substr(index + 1, 2);
    if (digits.size() != 2 || !std::ranges::all_of(digits, absl::ascii_isxdigit))
      return absl::InvalidArgumentError("the URL has a '%' without two hexadecimal digits");
    decoded += absl::HexStringToBytes(digits);
    index += 2;
  }
  return decoded;
}

// Returns the path's parameters if it matches.
std::optional<http::HeaderList> match_path(const Endpoint& endpoint,
                                           const std::vector<std::string>& segments) {
  if (segments.size() != endpoint.segments.size()) return std::nullopt;
  http::HeaderList parameters;
  for (size_t index = 0; index < segments.size(); ++index) {
    const std::string& pattern = endpoint.segments[index];
    const std::string& segment = segments[index];
    if (!pattern.starts_with('{')) {
      if (segment != pattern) return std::nullopt;
      continue;
    }
    const size_t end_index = pattern.find('}');
    const std::string verb = pattern.substr(end_index + 1);
    if (segment.size() <= verb.size() || !segment.ends_with(verb)) return std::nullopt;
    parameters.emplace_back(pattern.substr(1, end_index - 1),
                            segment.substr(0, segment.size() - verb.size()));
  }
  return parameters;
}

Status add_query_parameters(const std::string& query, RouteMatch& match) {
  for (const absl::string_view item : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(item, absl::MaxSplits('=', 1));
    VARVE_ASSIGN_OR_RETURN(std::string name, decode_percent(parts.first));
    VARVE_ASSIGN_OR_RETURN(std::string value, decode_percent(parts.second));
    if (match.endpoint->has_json_body())
      return make_field_error(name, "this request takes its fields in the body, not in the URL");
    match.parameters.emplace_back(std::move(name), std::move(value));
  }
  return {};
}

}  // namespace

std::unique_ptr<Message> Endpoint::create_request() const {
  return create_message(method.input_type());
}

std::unique_ptr<Message> Endpoint::create_response() const {
  return create_message(method.output_type());
}

std::span<const Endpoint> list_endpoints() {
  static const std::vector<Endpoint> endpoints = read_endpoints();
  return endpoints;
}

const Endpoint* find_endpoint(std::string_view method_name) {
  for (const Endpoint& endpoint : list_endpoints()) {
    if (endpoint.method.name() == method_name) return &endpoint;
  }
  return nullptr;
}

Result<RouteMatch> match_route(std::string_view http_method, std::string_view target) {
  const size_t query_index = std::min(target.find('?'), target.size());
  const std::string path(target.substr(0, query_index));
  std::vector<std::string> segments = absl::StrSplit(path, '/');
  for (std::string& segment : segments) {
    VARVE_ASSIGN_OR_RETURN(segment, decode_percent(segment));
  }
  std::vector<std::string_view> other_methods;
  for (const Endpoint& endpoint : list_endpoints()) {
    std::optional<http::HeaderList> parameters = match_path(endpoint, segments);
    if (!parameters) continue;
    if (endpoint.route.method() != http_method) {
      other_methods.push_back(endpoint.route.method());
      continue;
    }
    RouteMatch match{.endpoint = &endpoint, .parameters = *std::move(parameters)};
    if (!match.parameters.empty()) match.project_name = match.parameters.front().second;
    VARVE_RETURN_IF_ERROR(add_query_parameters(
        std::string(target.substr(std::min(query_index + 1, target.size()))), match));
    return match;
  }
  if (other_methods.empty()) {
    return make_error(StatusCode::kNotFound, "the API has no path '{}'; see /v1/openapi.json",
                      path.substr(0, max_quoted_length));
  }
  return attach_http_status(
      make_error(StatusCode::kInvalidArgument, "this path takes the methods {}, not {}",
                 fmt::join(other_methods, ", "), http_method.substr(0, max_quoted_length)),
      405);
}

Result<std::unique_ptr<Message>> parse_request(const RouteMatch& match, std::string_view body) {
  std::unique_ptr<Message> request = match.endpoint->create_request();
  for (const auto& [name, value] : match.parameters)
    VARVE_RETURN_IF_ERROR(parse_parameter(name, value, *request));
  if (!body.empty()) VARVE_RETURN_IF_ERROR(parse_json(body, *request));
  VARVE_RETURN_IF_ERROR(validate_message(*request));
  return request;
}

}  // namespace varve::api
