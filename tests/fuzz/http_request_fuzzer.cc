#include <nlohmann/json.hpp>

#include "api/api_error.h"
#include "api/router.h"
#include "fuzz/input_socket.h"
#include "http/http_server.h"
#include "simulator/simulator.h"

namespace varve {
namespace {

constexpr size_t max_body_size = 4096;

Task<Status> route_and_parse(const http::Request& request) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto match, api::match_route(request.method, request.target));
  VARVE_CO_ASSIGN_OR_RETURN(const Buffer body, co_await request.body->read_bytes(max_body_size));
  VARVE_CO_ASSIGN_OR_RETURN(const auto message,
                            api::parse_request(match, to_string_view(body.get_span())));
  // The project that was authorized is the one that a handler sees, also after storing the request.
  const std::unique_ptr<api::Message> copy = match.endpoint->create_request();
  VARVE_CHECK(copy->ParseFromString(message->SerializeAsString()), "target={}", request.target);
  const api::Json value = api::convert_to_json(*copy);
  VARVE_CHECK(value == api::convert_to_json(*message), "target={}", request.target);
  VARVE_CHECK(value.value("project", "") == match.project_name, "target={}", request.target);
  VARVE_CHECK(value.value("name", "").find('/') == std::string::npos, "target={}", request.target);
  co_return Status();
}

Task<http::Response> respond(const http::Request& request) {
  const Status status = co_await route_and_parse(request);
  if (status.ok()) co_return http::Response();
  http::Response response = api::convert_error(status);
  VARVE_CHECK(response.status < 500 && nlohmann::json::accept(response.body), "status={} body={}",
              response.status, response.body);
  co_return response;
}

}  // namespace
}  // namespace varve

// The first byte selects the size of each receive.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  varve::simulator::Simulator simulator;
  varve::http::HttpServer server(simulator.get_driver(), nullptr, varve::respond);
  simulator.run(server.serve_connection(std::make_unique<varve::InputSocket>(
      std::as_bytes(std::span(data + 1, size - 1)), data[0] + 1)));
  return 0;
}
