#pragma once

#include <string>

#include "base/result.h"
#include "nbd/wire_format.h"

namespace varve::cli {

inline constexpr std::string_view default_gateway_address = "/run/varve/nbd.sock";

// A bare name is a Unix socket in the current directory.
Result<std::string> parse_gateway_address(std::string_view option_name, const std::string& text);
// Sends an option whose data is export_name. address_text is the value of --gateway.
Status send_gateway_option(const std::string& address_text, nbd::NbdOption option,
                           std::string export_name);

}  // namespace varve::cli
