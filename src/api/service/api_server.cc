#include "api/service/api_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <nlohmann/json.hpp>

#include "api/api_error.h"
#include "api/openapi.h"
#include "api/router.h"
#include "api/service/operation_starter.h"
#include "api/service/request_fields.h"
#include "base/parse.h"
#include "base/project_name.h"
#include "base/safety_rule.h"
#include "disk/catalog/projects.h"
#include "http/http_server.h"
#include "rpc/revocation_list.h"
#include "runtime/combinators.h"

namespace varve::api {
namespace {

constexpr size_t max_body_size = 256 * kibibyte;
constexpr size_t max_idempotency_key_size = 255;
// A change that takes longer gets the response 202.
constexpr Duration change_timeout = 10s;
constexpr Duration poll_timeout = 1s;

Status check_access(const Principal& principal, const RouteMatch& match) {
  // The response is the same whether or not that project exists.
  if (principal.token && !match.project_name.empty() &&
      match.project_name != principal.token->project_name()) {
    return disk::make_missing_project_error(match.project_name.substr(0, max_name_length));
  }
  const v1::Access access = match.endpoint->route.access();
  if (principal.has_access(access)) return {};
  constexpr std::array requirements{
      "the certificate of the cluster's administrator", "", "the role member or admin",
      "the role member or admin, and a token that allows attaching", "the role admin"};
  return make_error(StatusCode::kPermissionDenied, "{} needs {}", match.endpoint->method.name(),
                    requirements.at(access));
}

Task<Result<std::string>> read_json_body(const http::Request& request, const Endpoint& endpoint) {
  if (endpoint.route.method() == "PUT" || request.content_length == 0) co_return "";
  if (!endpoint.has_json_body())
    co_return absl::InvalidArgumentError("this request takes its fields in the URL, not in a body");
  if (request.content_length.value_or(0) <= max_body_size) {
    VARVE_CO_ASSIGN_OR_RETURN(const Buffer body,
                              co_await request.body->read_bytes(max_body_size + 1));
    if (body.size() <= max_body_size) co_return std::string(to_string_view(body.get_span()));
  }
  co_return attach_http_status(
      make_field_error("Content-Length", fmt::format("the body exceeds {} bytes", max_body_size)),
      413);
}

// Taking a part or an encoding of a body for the body would store a wrong image.
Status check_body_is_whole(const http::Request& request) {
  const uint64_t size = request.content_length.value_or(0);
  if (const std::string* range = request.find_header("content-range");
      range != nullptr && *range != fmt::format("bytes 0-{}/{}", size - 1, size)) {
    return make_field_error("Content-Range",
                            "an upload cannot be resumed or sent in parts; send the whole file");
  }
  if (const std::string* encoding = request.find_header("content-encoding");
      encoding != nullptr && !absl::EqualsIgnoreCase(*encoding, "identity")) {
    return make_field_error("Content-Encoding", "send the body without an encoding");
  }
  return {};
}

Json convert_result(const Endpoint& endpoint, const ApiOperation& operation) {
  const std::unique_ptr<Message> response = endpoint.create_response();
  response->ParseFromString(operation.response());
  return convert_to_json(*response);
}

Json convert_operation(const std::string& id, const Endpoint& endpoint,
                       const ApiOperation& operation) {
  v1::Operation message;
  message.set_id(id);
  message.set_state("running");
  message.set_method(operation.method_name());
  message.set_started_at(
      format_time(WallTime(Duration(operation.first_change_id().issued_at_ns()))));
  if (operation.finished_at_ns() == 0) return convert_to_json(message);
  const Status error = get_error(operation);
  message.set_finished_at(format_time(WallTime(Duration(operation.finished_at_ns()))));
  message.set_state(error.ok() ? "succeeded" : "failed");
  if (!error.ok()) {
    message.mutable_failure()->set_error(operation.status_message());
    message.mutable_failure()->set_code(
        absl::AsciiStrToLower(absl::StatusCodeToString(error.code())));
  }
  Json value = convert_to_json(message);
  if (error.ok()) value["result"] = convert_result(endpoint, operation);
  return value;
}

}  // namespace

class ApiServer::Pipeline {
 public:
  explicit Pipeline(Backend backend) : backend_(std::move(backend)) {}

  http::HttpServer& get_server() { return server_; }

 private:
  Task<http::Response> respond(const http::Request& request) {
    Result<http::Response> result = co_await handle_request(request);
    http::Response response = result.ok() ? *std::move(result) : convert_error(result.status());
    const WallTime now = backend_.context.get_cluster_time().wall_time;
    response.headers.emplace_back("Varve-Time-Ns", fmt::to_string(now.time_since_epoch().count()));
    co_return response;
  }

  Task<Result<Principal>> authenticate(const http::Request& request) {
    constexpr std::string_view scheme = "bearer ";
    if (const std::string* header = request.find_header("authorization")) {
      if (!absl::StartsWithIgnoreCase(*header, std::string(scheme)))
        co_return absl::UnauthenticatedError("expected the header 'Authorization: Bearer TOKEN'");
      co_return co_await tokens_.check_token(header->substr(scheme.size()));
    }
    // A browser would lend any web page its certificate, or its access to a loopback cluster.
    if (request.find_header("origin") != nullptr ||
        request.find_header("sec-fetch-site") != nullptr)
      co_return absl::UnauthenticatedError("a request from a browser needs a token");
    if (backend_.tls == nullptr) co_return Principal{.name = "anonymous"};
    if (request.peer && request.peer->role == rpc::PeerRole::admin &&
        !backend_.tls->get_revocations().contains(request.peer->name)) {
      co_return Principal{.name = request.peer->name};
    }
    co_return absl::UnauthenticatedError(
        "expected the header 'Authorization: Bearer TOKEN', or an administrator's certificate");
  }

  Task<Status> check_credential(const http::Request& request) {
    co_return get_status(co_await authenticate(request));
  }

  Task<Result<http::Response>> handle_request(const http::Request& request) {
    if (request.method == "GET" && request.target == "/v1/openapi.json") {
      static const std::string description = generate_openapi_description();
      co_return http::Response{.body = description};
    }
    VARVE_CO_ASSIGN_OR_RETURN(const RouteMatch match, match_route(request.method, request.target));
    const Endpoint& endpoint = *match.endpoint;
    VARVE_CO_ASSIGN_OR_RETURN(const Principal principal, co_await authenticate(request));
    VARVE_CO_RETURN_IF_ERROR(check_access(principal, match));
    ProjectLimiter* limiter = principal.token ? &limiters_[principal.token->project_id()] : nullptr;
    Semaphore::Permit slot;
    if (limiter != nullptr) {
      VARVE_CO_ASSIGN_OR_RETURN(slot, co_await limiter->admit_request());
    }
    VARVE_CO_RETURN_IF_ERROR(check_body_is_whole(request));
    VARVE_CO_ASSIGN_OR_RETURN(const std::string body, co_await read_json_body(request, endpoint));
    // The credential may have been revoked during the wait for the slot or for the body.
    if (is_rule_enforced("api.credential_is_checked_after_the_body"))
      VARVE_CO_RETURN_IF_ERROR(co_await authenticate(request));
    VARVE_CO_ASSIGN_OR_RETURN(const auto message, parse_request(match, body));
    VARVE_CO_ASSIGN_OR_RETURN(const disk::ProjectRecord project,
                              co_await find_project(principal, match));
    const Call call{
        {backend_, project.name()}, principal, request, backend_.context.runtime.get_random(), [&] {
          return check_credential(request);
        }};
    const Exchange exchange{endpoint, call, *message, project.id(), limiter};
    if (endpoint.is_change()) co_return co_await handle_change(exchange);
    if (endpoint.method.name() == "GetOperation") co_return co_await get_operation(exchange);
    const std::unique_ptr<Message> response = endpoint.create_response();
    VARVE_CO_RETURN_IF_ERROR(
        co_await handlers_.get_handler(endpoint.method.name()).read(call, *message, *response));
    co_return http::Response{.body = format_json(convert_to_json(*response))};
  }

  // The operations that create or delete a project belong to the default one.
  Task<Result<disk::ProjectRecord>> find_project(const Principal& principal,
                                                 const RouteMatch& match) {
    disk::ProjectRecord project;
    project.set_name(std::string(default_project_name));
    if (principal.token) {
      project.set_name(principal.token->project_name());
      project.set_id(principal.token->project_id());
    } else if (!match.project_name.empty() && match.project_name != default_project_name &&
               match.endpoint->method.name() != "DeleteProject") {
      VARVE_CO_ASSIGN_OR_RETURN(
          auto record, co_await disk::read_project(backend_.context.meta, match.project_name));
      project = std::move(record.value);
    }
    co_return project;
  }

  Task<Result<http::Response>> get_operation(const Exchange& exchange) {
    const std::string& id = static_cast<const v1::OperationRequest&>(exchange.request).id();
    const std::string key = get_api_operation_key(exchange.project_id, id);
    VARVE_CO_ASSIGN_OR_RETURN(auto record, co_await operations_.read_operation(key));
    const Endpoint* endpoint = find_endpoint(record.value.method_name());
    const v1::Access access = endpoint == nullptr ? v1::OPERATOR : endpoint->route.access();
    const bool is_readable = access == v1::MEMBER || access == v1::ATTACHER ||
                             exchange.call.principal.has_access(access);
    if (endpoint == nullptr || !is_readable) {
      co_return make_error(StatusCode::kNotFound,
                           "no operation has the id '{}': it has not begun, or has expired", id);
    }
    VARVE_CO_ASSIGN_OR_RETURN(
        const ApiOperation operation,
        co_await operations_.run_operation(key, std::move(record), poll_timeout));
    co_return http::Response{.body = format_json(convert_operation(id, *endpoint, operation))};
  }

  // A key's record expires after an hour, and a repetition would then be applied again.
  static Status check_key_age(const Call& call) {
    constexpr Duration max_age = 50min;
    VARVE_ASSIGN_OR_RETURN(const WallTime first_time, get_header_time(call, "Varve-First-Sent-Ns"));
    if (call.backend.context.get_cluster_time().wall_time - first_time <= max_age) return {};
    return make_error(
        StatusCode::kUnknown,
        "the request was first sent at {}, over {} ago, and may have been applied then",
        format_time(first_time), format_duration(max_age));
  }

  // The keys of a project's tokens cannot meet those of the cluster's administrator.
  Result<std::string> choose_operation_id(const Exchange& exchange) const {
    const std::string* key = exchange.call.http_request.find_header("idempotency-key");
    Runtime& runtime = backend_.context.runtime;
    if (key == nullptr)
      return fmt::format("{:016x}{:016x}", runtime.get_random(), runtime.get_random());
    if (key->empty() || key->size() > max_idempotency_key_size) {
      return make_field_error("Idempotency-Key",
                              fmt::format("expected 1 to {} bytes", max_idempotency_key_size));
    }
    VARVE_RETURN_IF_ERROR(check_key_age(exchange.call));
    return hash_text(fmt::format("{} {}", exchange.call.principal.is_operator(), *key));
  }

  Task<Result<http::Response>> handle_change(const Exchange& exchange) {
    const http::Request& request = exchange.call.http_request;
    VARVE_CO_ASSIGN_OR_RETURN(const std::string id, choose_operation_id(exchange));
    const std::string key = get_api_operation_key(exchange.project_id, id);
    OperationStarter starter(operations_, exchange, key);
    VARVE_CO_ASSIGN_OR_RETURN(VersionedApiOperation record,
                              co_await starter.find_or_start_operation());
    const std::string& secret = starter.get_secret();
    const std::string* preference = request.find_header("prefer");
    const bool is_asynchronous =
        secret.empty() && preference != nullptr && absl::StrContains(*preference, "respond-async");
    VARVE_CO_ASSIGN_OR_RETURN(
        const ApiOperation operation,
        co_await operations_.run_operation(key, std::move(record),
                                           is_asynchronous ? Duration() : change_timeout));

    http::Response response;
    const bool is_finished = operation.finished_at_ns() != 0;
    if (is_finished && !get_error(operation).ok()) co_return get_error(operation);
    Json value = is_finished ? convert_result(exchange.endpoint, operation)
                             : convert_operation(id, exchange.endpoint, operation);
    if (!secret.empty()) value["token"] = secret;
    response.body = format_json(value);
    if (is_finished) co_return response;
    response.status = 202;
    response.headers.emplace_back(
        "Location", fmt::format("/v1/projects/{}/operations/{}", exchange.call.project_name, id));
    co_return response;
  }

  const Backend backend_;
  const HandlerTable& handlers_ = HandlerTable::get_instance();
  TokenChecker tokens_{backend_.context};
  std::map<uint64_t, ProjectLimiter> limiters_;  // By project id.
  OperationExecutor operations_{backend_};
  http::HttpServer server_{backend_.context.runtime, backend_.tls,
                           std::bind_front(&Pipeline::respond, this)};
};

ApiServer::ApiServer(Backend backend) : pipeline_(std::make_unique<Pipeline>(std::move(backend))) {}

ApiServer::~ApiServer() = default;

Status ApiServer::listen(const std::string& address) {
  return pipeline_->get_server().listen(address);
}

}  // namespace varve::api
