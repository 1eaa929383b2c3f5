#include "http/http_message.h"

#include <absl/strings/ascii.h>

#include <nlohmann/json.hpp>

namespace varve::http {

Response make_error_response(int http_status, const Status& error, std::string_view field) {
  using Json = nlohmann::ordered_json;
  Json value{{"error", std::string(error.message())},
             {"code", absl::AsciiStrToLower(absl::StatusCodeToString(error.code()))}};
  if (!field.empty()) value["field"] = field;
  return {.status = http_status,
          .body = value.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"};
}

}  // namespace varve::http
