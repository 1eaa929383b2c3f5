#pragma once

#include "http/http_message.h"

namespace varve::api {

// Returns kInvalidArgument, with a message that begins with field, and field attached to it.
Status make_field_error(std::string_view field, std::string_view message);
// Attaches an HTTP status that is more specific than that of the error's code.
Status attach_http_status(Status error, int http_status);

Status attach_field(Status error, std::string_view field);
std::string get_error_field(const Status& error);
int get_http_status(const Status& error);
http::Response convert_error(const Status& error);

}  // namespace varve::api
