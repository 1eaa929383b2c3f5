#include "cli/commands/gateway_address.h"

#include "base/parse.h"

namespace varve::cli {

Result<std::string> parse_gateway_address(std::string_view option_name, const std::string& text) {
  if (text.empty())
    return make_error(StatusCode::kInvalidArgument, "{}: the address is empty", option_name);
  if (text.find_first_of(":/") != std::string::npos) return text;
  if (!parse_unsigned(text).ok()) return "./" + text;
  return make_error(StatusCode::kInvalidArgument,
                    "{0} {1} is ambiguous: write 127.0.0.1:{1} or ./{1}", option_name, text);
}

}  // namespace varve::cli
