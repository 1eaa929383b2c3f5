#pragma once

#include <string>

namespace varve::api {

// Returns the OpenAPI 3.0 description of v1.proto, as docs/openapi.json has it.
std::string generate_openapi_description();

}  // namespace varve::api
