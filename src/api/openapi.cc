#include "api/openapi.h"

#include <absl/strings/ascii.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "api/router.h"
#include "api/v1.pb.h"

namespace varve::api {
namespace {

using Field = google::protobuf::FieldDescriptor;
using Type = google::protobuf::Descriptor;

constexpr const char* name_pattern = "[A-Za-z0-9][A-Za-z0-9._-]{0,127}";

struct JsonField {
  const Field& field;
  const Field* inline_field;  // Null unless field belongs to an inline message.
};

std::vector<JsonField> list_fields(const Type& type, const Field* inline_field = nullptr) {
  std::vector<JsonField> fields;
  for (int index = 0; index < type.field_count(); ++index) {
    const Field& field = *type.field(index);
    if (!field.options().GetExtension(v1::is_inline)) {
      fields.push_back({field, inline_field});
      continue;
    }
    for (const JsonField& inner : list_fields(*field.message_type(), &field))
      fields.push_back(inner);
  }
  return fields;
}

bool is_nullable(const Field* field) {
  return field != nullptr && field->options().GetExtension(v1::absence) == v1::IS_NULL;
}

Json convert_number(double value) {
  return value == std::trunc(value) ? Json(static_cast<uint64_t>(value)) : Json(value);
}

const char* describe_access(v1::Access access) {
  constexpr std::array descriptions{
      "It needs the certificate of the cluster's administrator.", "It needs any role.",
      "It needs the role member or admin.",
      "It needs the role member or admin, and a token that allows attaching.",
      "It needs the role admin."};
  return descriptions.at(access);
}

Json make_content(Json schema) { return {{"application/json", {{"schema", std::move(schema)}}}}; }

Json make_reference(std::string_view kind, std::string_view name) {
  return {{"$ref", fmt::format("#/components/{}/{}", kind, name)}};
}

class Generator {
 public:
  Json describe_api() {
    Json paths = Json::object();
    for (const Endpoint& endpoint : list_endpoints()) {
      paths[endpoint.route.path()][absl::AsciiStrToLower(endpoint.route.method())] =
          describe_endpoint(endpoint);
    }
    const Json responses{
        {"Running",
         {{"description",
           "The change continues. The Location header has the path of its operation."},
          {"content", make_content(refer_to_type(*v1::Operation::descriptor()))}}},
        {"Failure",
         {{"description", "The request has failed."},
          {"content", make_content(refer_to_type(*v1::Error::descriptor()))}}}};
    schemas_["Operation"]["properties"]["result"] = {
        {"type", "object"}, {"description", "The response of a change that has succeeded"}};
    return {
        {"openapi", "3.0.3"},
        {"info", {{"title", "Varve"}, {"version", "1"}}},
        {"security", Json::array({{{"token", Json::array()}}})},
        {"paths", paths},
        {"components",
         {{"securitySchemes",
           {{"token",
             {{"type", "http"},
              {"scheme", "bearer"},
              {"description", "Or else the client certificate of the cluster's administrator"}}}}},
          {"parameters", describe_headers()},
          {"responses", responses},
          {"schemas", schemas_}}}};
  }

 private:
  static Json describe_headers() {
    const auto describe_header = [](const char* name, const char* description) -> Json {
      return {{"name", name},
              {"in", "header"},
              {"description", description},
              {"schema", {{"type", "string"}}}};
    };
    return {{"IdempotencyKey",
             describe_header("Idempotency-Key",
                             "A repetition with the same key returns the first result")},
            {"Prefer", describe_header("Prefer", "respond-async returns the operation at once")}};
  }

  Json refer_to_type(const Type& type, bool is_request = false) {
    if (!schemas_.contains(type.name())) {
      Json schema = describe_object(list_fields(type), is_request);
      schemas_[type.name()] = std::move(schema);
    }
    return make_reference("schemas", type.name());
  }

  Json describe_element(const Field& field, bool is_request) {
    if (field.message_type() != nullptr) return refer_to_type(*field.message_type(), is_request);
    if (field.cpp_type() == Field::CPPTYPE_BOOL) return {{"type", "boolean"}};
    if (field.cpp_type() == Field::CPPTYPE_DOUBLE) return {{"type", "number"}};
    if (field.cpp_type() != Field::CPPTYPE_STRING)
      return {{"type", "integer"}, {"format", "int64"}};
    Json schema{{"type", "string"}};
    const v1::Format format = field.options().GetExtension(v1::format);
    if (format == v1::TIME) schema["format"] = "date-time";
    if (format == v1::NAME) schema["pattern"] = fmt::format("^{}$", name_pattern);
    if (format == v1::EXISTING_NAME)
      schema["pattern"] = fmt::format("^{}(:[0-9a-f]{{16}})?$", name_pattern);
    return schema;
  }

  Json describe_field(const JsonField& json_field, bool is_request) {
    const Field& field = json_field.field;
    Json schema{{"type", "object"}, {"additionalProperties", {{"type", "string"}}}};
    if (!field.is_map()) schema = describe_element(field, is_request);
    if (field.is_repeated() && !field.is_map()) schema = {{"type", "array"}, {"items", schema}};
    if (const double maximum = field.options().GetExtension(v1::maximum); maximum != 0) {
      if (!field.is_repeated())
        schema["minimum"] = convert_number(field.options().GetExtension(v1::minimum));
      const char* list_keyword = field.is_map() ? "maxProperties" : "maxItems";
      schema[field.is_repeated() ? list_keyword : "maximum"] = convert_number(maximum);
    }
    if (is_nullable(&field) || is_nullable(json_field.inline_field)) {
      // A reference has no other keyword.
      if (!schema.contains("type")) schema = {{"allOf", Json::array({schema})}};
      schema["nullable"] = true;
    }
    if (const std::string& doc = field.options().GetExtension(v1::doc); !doc.empty())
      schema["description"] = doc;
    return schema;
  }

  Json describe_object(const std::vector<JsonField>& fields, bool is_request) {
    Json schema{{"type", "object"}, {"properties", Json::object()}};
    for (const JsonField& json_field : fields) {
      const Field& field = json_field.field;
      schema["properties"][field.name()] = describe_field(json_field, is_request);
      const bool is_always_present = json_field.inline_field == nullptr &&
                                     field.options().GetExtension(v1::absence) != v1::IS_OMITTED &&
                                     (!field.has_presence() || is_nullable(&field));
      if (is_request ? field.options().GetExtension(v1::is_required) : is_always_present)
        schema["required"].push_back(field.name());
    }
    if (is_request) schema["additionalProperties"] = false;
    return schema;
  }

  Json describe_endpoint(const Endpoint& endpoint) {
    const v1::Route& route = endpoint.route;
    Json operation{{"operationId", endpoint.method.name()},
                   {"tags", {endpoint.method.service()->name()}},
                   {"summary", route.summary()},
                   {"description", describe_access(route.access())},
                   {"parameters", Json::array()}};
    std::vector<JsonField> body_fields;
    for (const JsonField& json_field : list_fields(*endpoint.method.input_type())) {
      const std::string& name = json_field.field.name();
      const bool is_in_path = route.path().find("{" + name + "}") != std::string::npos;
      if (!is_in_path && endpoint.has_json_body()) {
        body_fields.push_back(json_field);
        continue;
      }
      operation["parameters"].push_back({{"name", name},
                                         {"in", is_in_path ? "path" : "query"},
                                         {"required", is_in_path},
                                         {"schema", describe_field(json_field, true)}});
    }
    if (!body_fields.empty())
      operation["requestBody"] = {{"content", make_content(describe_object(body_fields, true))}};
    if (route.method() == "PUT")
      operation["requestBody"] = {{"content",
                                   {{"application/octet-stream",
                                     {{"schema", {{"type", "string"}, {"format", "binary"}}}}}}}};
    operation["responses"]["200"] = {
        {"description", "The request has succeeded."},
        {"content", make_content(refer_to_type(*endpoint.method.output_type()))}};
    if (endpoint.is_change()) {
      operation["parameters"].push_back(make_reference("parameters", "IdempotencyKey"));
      operation["parameters"].push_back(make_reference("parameters", "Prefer"));
      operation["responses"]["202"] = make_reference("responses", "Running");
    }
    operation["responses"]["default"] = make_reference("responses", "Failure");
    return operation;
  }

  Json schemas_ = Json::object();
};

}  // namespace

std::string generate_openapi_description() { return Generator().describe_api().dump(1) + "\n"; }

}  // namespace varve::api
