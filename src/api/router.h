#pragma once

#include <google/protobuf/descriptor.h>

#include <span>

#include "api/json_codec.h"
#include "api/options.pb.h"
#include "http/http_message.h"

// Maps HTTP requests to the methods of v1.proto.
namespace varve::api {

struct Endpoint {
  bool is_change() const { return route.method() != "GET"; }
  bool has_json_body() const { return route.method() == "POST" || route.method() == "PATCH"; }
  std::unique_ptr<Message> create_request() const;
  std::unique_ptr<Message> create_response() const;

  const google::protobuf::MethodDescriptor& method;
  const v1::Route& route;
  std::vector<std::string> segments;  // Of route.path: TEXT, {FIELD} or {FIELD}:VERB.
};

std::span<const Endpoint> list_endpoints();
// Returns null if no method has that name.
const Endpoint* find_endpoint(std::string_view method_name);

struct RouteMatch {
  const Endpoint* endpoint = nullptr;
  std::string project_name;     // Empty if the path has none. It is not validated.
  http::HeaderList parameters;  // Of the path and then of the query, decoded.
};

// An unknown path is kNotFound.
Result<RouteMatch> match_route(std::string_view http_method, std::string_view target);
// Returns the validated request. body is empty unless the endpoint has a JSON body.
Result<std::unique_ptr<Message>> parse_request(const RouteMatch& match, std::string_view body);

}  // namespace varve::api
