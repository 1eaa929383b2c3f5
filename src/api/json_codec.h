#pragma once

#include <google/protobuf/message.h>

#include <nlohmann/json_fwd.hpp>

#include "base/result.h"

// Converts between JSON and the messages of v1.proto, as options.proto describes. Unlike protobuf's
// own mapping, it writes 64-bit integers as numbers. Each error names its field: see api_error.h.
namespace varve::api {

using Json = nlohmann::ordered_json;
using Message = google::protobuf::Message;

Json convert_to_json(const Message& message);
// Returns one line, with its newline.
std::string format_json(const Json& value);

// Merges the JSON object text into message. It refuses unknown fields, and those that are set.
Status parse_json(std::string_view text, Message& message);
// Sets one field, or adds an element to it, from the text of a path or a query.
Status parse_parameter(std::string_view name, std::string_view text, Message& message);
// Checks the required fields, and every format and bound.
Status validate_message(const Message& message);

}  // namespace varve::api
