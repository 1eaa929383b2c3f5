#include "cli/commands/gateway_address.h"

#include "base/parse.h"
#include "nbd/client_handshake.h"
#include "runtime/combinators.h"
#include "runtime/uring_runtime.h"

namespace varve::cli {
namespace {

constexpr Duration gateway_option_timeout = 90s;

Task<Status> exchange_option(Runtime& runtime, std::string address, nbd::NbdOption option,
                             std::string export_name) {
  VARVE_CO_ASSIGN_OR_RETURN(
      nbd::ClientHandshake handshake,
      co_await nbd::ClientHandshake::connect(runtime, std::move(address), nullptr));
  co_return (co_await handshake.exchange_option(option, Buffer::copy_from(to_bytes(export_name))))
      .status();
}

}  // namespace

Result<std::string> parse_gateway_address(std::string_view option_name, const std::string& text) {
  if (text.empty())
    return make_error(StatusCode::kInvalidArgument, "{}: the address is empty", option_name);
  if (text.find_first_of(":/") != std::string::npos) return text;
  if (!parse_unsigned(text).ok()) return "./" + text;
  return make_error(StatusCode::kInvalidArgument,
                    "{0} {1} is ambiguous: write 127.0.0.1:{1} or ./{1}", option_name, text);
}

Status send_gateway_option(const std::string& address_text, nbd::NbdOption option,
                           std::string export_name) {
  VARVE_ASSIGN_OR_RETURN(const std::string address,
                         parse_gateway_address("--gateway", address_text));
  VARVE_ASSIGN_OR_RETURN(const std::unique_ptr<UringRuntime> runtime, UringRuntime::create());
  return runtime->run(run_with_timeout(
      gateway_option_timeout, exchange_option(*runtime, address, option, std::move(export_name))));
}

}  // namespace varve::cli
