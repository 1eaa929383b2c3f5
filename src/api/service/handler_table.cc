#include "api/service/handler_table.h"

#include "api/router.h"
#include "base/project_name.h"
#include "base/staging_name.h"

namespace varve::api {

std::string ProjectScope::scope_name(std::string_view name) const {
  return refuse_staging_name(
      make_scoped_name(project_name, fmt::format("{}/{}", project_name, name)));
}

Task<Status> apply_new_change(const Call& call, admin::Change change) {
  const meta::NodeContext& context = call.backend.context;
  admin::ChangeRequest request;
  request.mutable_id()->set_issued_at_ns(
      context.get_cluster_time().wall_time.time_since_epoch().count());
  request.mutable_id()->set_nonce(context.runtime.get_random());
  *request.mutable_change() = std::move(change);
  co_return get_status(co_await call.backend.apply_change(std::move(request), call.principal.name));
}

const HandlerTable& HandlerTable::get_instance() {
  static const HandlerTable instance = [] {
    HandlerTable table;
    add_project_handlers(table);
    add_disk_handlers(table);
    add_attachment_handlers(table);
    add_history_handlers(table);
    add_group_handlers(table);
    VARVE_CHECK(table.handlers_.size() + 1 == list_endpoints().size(),
                "handler_count={} does not fit endpoint_count={}", table.handlers_.size(),
                list_endpoints().size());
    return table;
  }();
  return instance;
}

Handler& HandlerTable::add_handler(const char* method_name,
                                   const google::protobuf::Descriptor* request_type,
                                   const google::protobuf::Descriptor* response_type) {
  const Endpoint* endpoint = find_endpoint(method_name);
  VARVE_CHECK(endpoint != nullptr && endpoint->method.input_type() == request_type &&
                  endpoint->method.output_type() == response_type,
              "the handler of method_name={} does not fit the schema", method_name);
  return handlers_[method_name];
}

}  // namespace varve::api
