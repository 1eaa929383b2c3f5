#include "api/json_codec.h"

#include <nlohmann/json.hpp>
#include <set>

#include "api/api_error.h"
#include "api/options.pb.h"
#include "base/parse.h"

namespace varve::api {
namespace {

using Field = google::protobuf::FieldDescriptor;
using InputJson = nlohmann::json;  // An ordered object takes quadratic time to parse.

constexpr size_t max_text_length = 1024;
constexpr int max_json_depth = 8;
constexpr size_t id_digit_count = 16;

bool is_inline(const Field& field) { return field.options().GetExtension(v1::is_inline); }

bool is_set(const Message& message, const Field& field) {
  const auto& reflection = *message.GetReflection();
  return field.is_repeated() ? reflection.FieldSize(message, &field) > 0
                             : reflection.HasField(message, &field);
}

std::string get_map_text(const Message& entry, const Field& field) {
  return entry.GetReflection()->GetString(entry, &field);
}

Json convert_list(const Message& message, const Field& field) {
  const auto& reflection = *message.GetReflection();
  if (field.is_map()) {
    std::map<std::string, std::string> entries;
    for (int index = 0; index < reflection.FieldSize(message, &field); ++index) {
      const Message& entry = reflection.GetRepeatedMessage(message, &field, index);
      entries[get_map_text(entry, *field.message_type()->map_key())] =
          get_map_text(entry, *field.message_type()->map_value());
    }
    return entries;
  }
  Json elements = Json::array();
  for (int index = 0; index < reflection.FieldSize(message, &field); ++index) {
    elements.push_back(field.message_type() != nullptr
                           ? convert_to_json(reflection.GetRepeatedMessage(message, &field, index))
                           : Json(reflection.GetRepeatedString(message, &field, index)));
  }
  return elements;
}

Json convert_field(const Message& message, const Field& field) {
  if (field.is_repeated()) return convert_list(message, field);
  const auto& reflection = *message.GetReflection();
  switch (field.cpp_type()) {
    case Field::CPPTYPE_MESSAGE:
      return convert_to_json(reflection.GetMessage(message, &field));
    case Field::CPPTYPE_STRING:
      return reflection.GetString(message, &field);
    case Field::CPPTYPE_BOOL:
      return reflection.GetBool(message, &field);
    case Field::CPPTYPE_DOUBLE:
      return reflection.GetDouble(message, &field);
    case Field::CPPTYPE_UINT32:
      return reflection.GetUInt32(message, &field);
    default:
      return reflection.GetUInt64(message, &field);
  }
}

void add_fields(const Message& message, bool are_null, Json& object) {
  const auto& type = *message.GetDescriptor();
  for (int index = 0; index < type.field_count(); ++index) {
    const Field& field = *type.field(index);
    const v1::Absence absence = field.options().GetExtension(v1::absence);
    const bool is_absent =
        !is_set(message, field) && (field.has_presence() || absence == v1::IS_OMITTED);
    if (is_inline(field)) {
      const Message& part = message.GetReflection()->GetMessage(message, &field);
      if (!is_absent) add_fields(part, absence == v1::IS_NULL && part.ByteSizeLong() == 0, object);
    } else if (are_null || (is_absent && absence == v1::IS_NULL)) {
      object[field.name()] = nullptr;
    } else if (!is_absent) {
      object[field.name()] = convert_field(message, field);
    }
  }
}

struct FieldLocation {
  Message& get_parent(Message& message) const {
    return inline_field == nullptr
               ? message
               : *message.GetReflection()->MutableMessage(&message, inline_field);
  }

  const Field* field = nullptr;
  const Field* inline_field = nullptr;  // Unless it is null, its message has field.
};

FieldLocation find_field(const Message& message, const std::string& name) {
  const auto& type = *message.GetDescriptor();
  for (int index = 0; index < type.field_count(); ++index) {
    const Field* field = type.field(index);
    if (!is_inline(*field)) {
      if (field->name() == name) return {field};
    } else if (const Field* inner_field = field->message_type()->FindFieldByName(name)) {
      return {inner_field, field};
    }
  }
  return {};
}

Status parse_object(const InputJson& object, const std::string& prefix, Message& message);

Result<std::string> parse_text(const InputJson& value, const std::string& path) {
  if (!value.is_string()) return make_field_error(path, "expected a string");
  const auto& text = value.get_ref<const std::string&>();
  if (text.size() <= max_text_length) return text;
  return make_field_error(path, fmt::format("it exceeds {} bytes", max_text_length));
}

Status parse_map(const InputJson& value, const std::string& path, const Field& field,
                 Message& message) {
  if (!value.is_object()) return make_field_error(path, "expected an object of strings");
  for (const auto& [key, element] : value.items()) {
    VARVE_ASSIGN_OR_RETURN(std::string text, parse_text(element, fmt::format("{}.{}", path, key)));
    Message& entry = *message.GetReflection()->AddMessage(&message, &field);
    entry.GetReflection()->SetString(&entry, field.message_type()->map_key(), key);
    entry.GetReflection()->SetString(&entry, field.message_type()->map_value(), std::move(text));
  }
  return {};
}

Status parse_list(const InputJson& value, const std::string& path, const Field& field,
                  Message& message) {
  if (!value.is_array()) return make_field_error(path, "expected an array");
  const auto& reflection = *message.GetReflection();
  for (const InputJson& element : value) {
    const std::string element_path =
        fmt::format("{}[{}]", path, reflection.FieldSize(message, &field));
    if (field.message_type() == nullptr) {
      VARVE_ASSIGN_OR_RETURN(std::string text, parse_text(element, element_path));
      reflection.AddString(&message, &field, std::move(text));
      continue;
    }
    if (!element.is_object()) return make_field_error(element_path, "expected an object");
    VARVE_RETURN_IF_ERROR(
        parse_object(element, element_path + ".", *reflection.AddMessage(&message, &field)));
  }
  return {};
}

Status parse_field(const InputJson& value, const std::string& path, const Field& field,
                   Message& message) {
  if (field.is_map()) return parse_map(value, path, field, message);
  if (field.is_repeated()) return parse_list(value, path, field, message);
  if (is_set(message, field)) return make_field_error(path, "it is given twice");
  const auto& reflection = *message.GetReflection();
  if (field.cpp_type() == Field::CPPTYPE_STRING) {
    VARVE_ASSIGN_OR_RETURN(std::string text, parse_text(value, path));
    reflection.SetString(&message, &field, std::move(text));
  } else if (field.cpp_type() == Field::CPPTYPE_BOOL) {
    if (!value.is_boolean()) return make_field_error(path, "expected true or false");
    reflection.SetBool(&message, &field, value.get<bool>());
  } else if (field.cpp_type() == Field::CPPTYPE_DOUBLE) {
    if (!value.is_number()) return make_field_error(path, "expected a number");
    reflection.SetDouble(&message, &field, value.get<double>());
  } else if (!value.is_number_unsigned()) {
    return make_field_error(path, "expected an integer from 0 to 2^64 - 1");
  } else if (field.cpp_type() == Field::CPPTYPE_UINT32) {
    // Every such field has a lower maximum.
    reflection.SetUInt32(&message, &field, std::min<uint64_t>(value.get<uint64_t>(), UINT32_MAX));
  } else {
    reflection.SetUInt64(&message, &field, value.get<uint64_t>());
  }
  return {};
}

Status parse_object(const InputJson& object, const std::string& prefix, Message& message) {
  for (const auto& [name, value] : object.items()) {
    const FieldLocation location = find_field(message, name);
    if (location.field == nullptr) return make_field_error(prefix + name, "no such field exists");
    if (value.is_null()) continue;
    VARVE_RETURN_IF_ERROR(
        parse_field(value, prefix + name, *location.field, location.get_parent(message)));
  }
  return {};
}

Status check_format(v1::Format format, std::string_view text) {
  if (format == v1::TIME) return parse_time(text, WallTime(std::chrono::years(50))).status();
  if (format == v1::TEXT) return {};
  const size_t separator_index = format == v1::NAME ? std::string_view::npos : text.find(':');
  if (separator_index != std::string_view::npos &&
      (text.size() != separator_index + 1 + id_digit_count ||
       text.find_first_not_of("0123456789abcdef", separator_index + 1) != std::string_view::npos)) {
    return absl::InvalidArgumentError("expected NAME, or NAME:ID with 16 hexadecimal digits");
  }
  return validate_name(text.substr(0, separator_index));
}

Status check_bounds(const Field& field, double value) {
  const double minimum = field.options().GetExtension(v1::minimum);
  const double maximum = field.options().GetExtension(v1::maximum);
  if (maximum == 0 || (value >= minimum && value <= maximum)) return {};
  if (field.is_repeated())
    return make_error(StatusCode::kInvalidArgument, "expected at most {} elements", maximum);
  return make_error(StatusCode::kInvalidArgument, "expected a value from {} to {}", minimum,
                    maximum);
}

Status check_value(const Message& message, const Field& field) {
  const v1::Format format = field.options().GetExtension(v1::format);
  const auto& reflection = *message.GetReflection();
  if (field.is_repeated()) {
    Status status = check_bounds(field, reflection.FieldSize(message, &field));
    if (field.message_type() != nullptr) return status;
    for (int index = 0; index < reflection.FieldSize(message, &field); ++index)
      status.Update(check_format(format, reflection.GetRepeatedString(message, &field, index)));
    return status;
  }
  const Json value = convert_field(message, field);
  if (value.is_string()) return check_format(format, value.get_ref<const std::string&>());
  return value.is_number() ? check_bounds(field, value.get<double>()) : Status();
}

Status validate_fields(const Message& message, const std::string& prefix) {
  const auto& type = *message.GetDescriptor();
  const auto& reflection = *message.GetReflection();
  for (int field_index = 0; field_index < type.field_count(); ++field_index) {
    const Field& field = *type.field(field_index);
    const std::string path = prefix + field.name();
    if (!is_set(message, field)) {
      if (field.options().GetExtension(v1::is_required))
        return make_field_error(path, "it is required");
    } else if (is_inline(field)) {
      VARVE_RETURN_IF_ERROR(validate_fields(reflection.GetMessage(message, &field), prefix));
    } else if (const Status status = check_value(message, field); !status.ok()) {
      return make_field_error(path, std::string(status.message()));
    } else if (field.message_type() != nullptr && !field.is_map()) {
      for (int index = 0; index < reflection.FieldSize(message, &field); ++index) {
        VARVE_RETURN_IF_ERROR(validate_fields(reflection.GetRepeatedMessage(message, &field, index),
                                              fmt::format("{}[{}].", path, index)));
      }
    }
  }
  return {};
}

}  // namespace

Json convert_to_json(const Message& message) {
  Json object = Json::object();
  add_fields(message, /*are_null=*/false, object);
  return object;
}

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

Status parse_json(std::string_view text, Message& message) {
  // The library would keep the last of two equal keys, and a proxy might have checked the first.
  std::vector<std::set<std::string>> keys_by_depth(max_json_depth + 1);
  Status status;
  const auto check_event = [&](int depth, InputJson::parse_event_t event, const InputJson& value) {
    if (depth >= max_json_depth) {
      status.Update(absl::InvalidArgumentError("the body is nested too deeply"));
    } else if (event == InputJson::parse_event_t::object_start) {
      keys_by_depth[depth + 1].clear();
    } else if (event == InputJson::parse_event_t::key &&
               !keys_by_depth[depth].insert(value.get<std::string>()).second) {
      status.Update(make_field_error(value.get<std::string>(), "it is given twice"));
    }
    return true;
  };
  InputJson object;
  try {
    object = InputJson::parse(text, check_event);
  } catch (const InputJson::exception& error) {
    const std::string_view description = error.what();
    status.Update(make_error(StatusCode::kInvalidArgument, "the body is not JSON: {}",
                             description.substr(description.find(' ') + 1, 256)));
  }
  VARVE_RETURN_IF_ERROR(status);
  if (!object.is_object()) return absl::InvalidArgumentError("the body is not a JSON object");
  return parse_object(object, "", message);
}

Status parse_parameter(std::string_view name, std::string_view text, Message& message) {
  const std::string path(name);
  const FieldLocation location = find_field(message, path);
  if (location.field == nullptr) return make_field_error(path, "no such parameter exists");
  if (std::ranges::any_of(text, [](unsigned char character) { return character < ' '; }))
    return make_field_error(path, "it has a control character");
  InputJson value = text;
  try {
    value.dump();
  } catch (const InputJson::exception&) {
    return make_field_error(path, "it is not UTF-8");
  }
  if (location.field->cpp_type() != Field::CPPTYPE_STRING)
    value = InputJson::parse(text.substr(0, max_text_length), nullptr, /*allow_exceptions=*/false);
  if (location.field->is_repeated()) value = InputJson::array({value});
  return parse_field(value, path, *location.field, location.get_parent(message));
}

Status validate_message(const Message& message) { return validate_fields(message, ""); }

}  // namespace varve::api
