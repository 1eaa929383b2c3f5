#include "api/api_error.h"

namespace varve::api {
namespace {

constexpr const char* field_payload = "varve/field";
constexpr const char* http_status_payload = "varve/http_status";
constexpr size_t max_field_length = 128;

}  // namespace

std::string get_error_field(const Status& error) {
  return std::string(error.GetPayload(field_payload).value_or(absl::Cord()));
}

int get_http_status(const Status& error) {
  if (const auto status = error.GetPayload(http_status_payload))
    return std::stoi(std::string(*status));
  switch (error.code()) {
    case StatusCode::kInvalidArgument:
    case StatusCode::kOutOfRange:
      return 400;
    case StatusCode::kUnauthenticated:
      return 401;
    // A repetition does not help against a quota, so that is not 429.
    case StatusCode::kResourceExhausted:
    case StatusCode::kPermissionDenied:
      return 403;
    case StatusCode::kNotFound:
      return 404;
    case StatusCode::kAlreadyExists:
    case StatusCode::kFailedPrecondition:
    case StatusCode::kAborted:
    case StatusCode::kCancelled:
      return 409;
    case StatusCode::kUnavailable:
    case StatusCode::kDeadlineExceeded:
      return 503;
    default:
      return 500;
  }
}

Status attach_field(Status error, std::string_view field) {
  error.SetPayload(field_payload, absl::Cord(std::string(field)));
  return error;
}

Status make_field_error(std::string_view field, std::string_view message) {
  field = field.substr(0, max_field_length);
  return attach_field(make_error(StatusCode::kInvalidArgument, "{}: {}", field, message), field);
}

Status attach_http_status(Status error, int http_status) {
  error.SetPayload(http_status_payload, absl::Cord(std::to_string(http_status)));
  return error;
}

http::Response convert_error(const Status& error) {
  http::Response response =
      http::make_error_response(get_http_status(error), error, get_error_field(error));
  if (response.status == 401) response.headers.emplace_back("WWW-Authenticate", "Bearer");
  if (response.status == 429) response.headers.emplace_back("Retry-After", "1");
  return response;
}

}  // namespace varve::api
