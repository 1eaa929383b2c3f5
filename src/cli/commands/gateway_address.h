#pragma once

#include <string>

#include "base/result.h"

namespace varve::cli {

// A bare name is a Unix socket in the current directory.
Result<std::string> parse_gateway_address(std::string_view option_name, const std::string& text);

}  // namespace varve::cli
