#pragma once

#include "api/json_codec.h"
#include "api/service/backend.h"
#include "api/service/tokens.h"
#include "api/v1.pb.h"

namespace varve::http {
struct Request;
}

// The handlers of the methods of v1.proto. Each gets a request that is valid and authorized.
namespace varve::api {

// Renders results. It can run on any node, long after the request.
struct ProjectScope {
  // The result is invalid unless name is local, so that no request leaves its project.
  std::string scope_name(std::string_view name) const;
  Task<Result<admin::QueryResponse>> run_query(admin::Query query) const {
    return backend.run_query(std::move(query));
  }

  const Backend& backend;
  std::string project_name;
};

struct Call : ProjectScope {
  Principal principal;
  const http::Request& http_request;
  uint64_t nonce = 0;  // Random. It tells the request from its repetitions.
  // Fails once the credential of principal has been revoked, or has expired.
  std::function<Task<Status>()> check_credential = {};
};

// Applies change without an operation, so that nothing resumes it.
Task<Status> apply_new_change(const Call& call, admin::Change change);

// What a change will do. Planning has no effect, except that an upload fills its staging disk.
struct Plan {
  explicit Plan(admin::Change step) { steps.push_back(std::move(step)); }
  Plan() = default;

  std::vector<admin::Change> steps;  // They are applied in order, until one fails.
  std::optional<admin::Change> cleanup;
  std::string secret;             // For the field "token" of the first response. It is not stored.
  std::string body_digest;        // Of an upload whose repetitions must have the same body.
  size_t group_member_count = 0;  // If a step changes every disk of a group.
};

// The result of a plan whose steps have all succeeded.
struct Outcome {
  admin::Change last_step;
  admin::ChangeResponse response;       // Of that step.
  disk::OperationResult restores = {};  // If that was a run_operation.
};

struct Handler {
  // Of a GET.
  std::function<Task<Status>(const Call&, const Message& request, Message& response)> read;
  // Of a change. It has been applied before render runs, which is repeated after a transient error.
  std::function<Task<Result<Plan>>(const Call&, const Message& request)> plan;
  std::function<Task<Status>(const ProjectScope&, const Message& request, const Outcome&,
                             Message& response)>
      render;
};

class HandlerTable {
 public:
  // Has the handler of every method but GetOperation.
  static const HandlerTable& get_instance();

  const Handler& get_handler(const std::string& method_name) const {
    return handlers_.at(method_name);
  }

  template <typename Request, typename Response>
  void add_query(const char* method_name,
                 Task<Status> (*read)(const Call&, const Request&, Response&)) {
    add_handler(method_name, Request::descriptor(), Response::descriptor()).read =
        [read](const Call& call, const Message& request, Message& response) {
          return read(call, static_cast<const Request&>(request), static_cast<Response&>(response));
        };
  }

  template <typename Request, typename Response>
  void add_change(const char* method_name, Task<Result<Plan>> (*plan)(const Call&, const Request&),
                  Task<Status> (*render)(const ProjectScope&, const Request&, const Outcome&,
                                         Response&)) {
    Handler& handler = add_handler(method_name, Request::descriptor(), Response::descriptor());
    handler.plan = [plan](const Call& call, const Message& request) {
      return plan(call, static_cast<const Request&>(request));
    };
    handler.render = [render](const ProjectScope& scope, const Message& request,
                              const Outcome& outcome, Message& response) {
      return render(scope, static_cast<const Request&>(request), outcome,
                    static_cast<Response&>(response));
    };
  }

 private:
  // Checks the types against the schema.
  Handler& add_handler(const char* method_name, const google::protobuf::Descriptor* request_type,
                       const google::protobuf::Descriptor* response_type);

  std::map<std::string, Handler> handlers_;
};

template <typename Request>
Task<Status> render_name(const ProjectScope& /*scope*/, const Request& request,
                         const Outcome& /*outcome*/, v1::Name& response) {
  response.set_name(request.name());
  co_return Status();
}

// One function per file of handlers.
void add_project_handlers(HandlerTable& table);
void add_disk_handlers(HandlerTable& table);
void add_attachment_handlers(HandlerTable& table);
void add_history_handlers(HandlerTable& table);
void add_group_handlers(HandlerTable& table);

// For several of those files.
// outcome is that of the creation of one disk or image.
Task<v1::Disk> present_created_disk(const ProjectScope& scope, const Outcome& outcome);
// Adds the effects of a restore, a replay or a deletion.
Task<Status> add_revocation_effects(const ProjectScope& scope, std::string scoped_name,
                                    v1::ChangedDisk& disk);
Task<Status> present_restores(const ProjectScope& scope, const Outcome& outcome,
                              v1::RestoredDisks& response);

}  // namespace varve::api
