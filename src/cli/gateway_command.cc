#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "cli/command.h"
#include "cli/output.h"
#include "gateway/gateway.h"

namespace varve::cli {
namespace {

struct GatewayArguments {
  std::string address;
  std::optional<uint32_t> preferred_node_id;
  bool allows_remote_clients = false;
};

bool is_local_address(std::string_view address) {
  const std::string_view host = address.substr(0, address.rfind(':'));
  const bool is_loopback_ipv4 =
      host.starts_with("127.") && host.find_first_not_of("0123456789.") == std::string_view::npos;
  return address.find('/') != std::string_view::npos || is_loopback_ipv4 || host == "localhost" ||
         host == "[::1]";
}

Result<gateway::GatewayOptions> make_gateway_options(const Session& session,
                                                     const GatewayArguments& arguments) {
  gateway::GatewayOptions options{
      .seed_addresses = session.config.list_server_addresses(node::Service::nbd),
      .tls = session.tls};
  if (!arguments.preferred_node_id) return options;
  const node::NodeConfig* node = session.config.find_node(NodeId{*arguments.preferred_node_id});
  if (node == nullptr || !node->has_role("server")) {
    return make_error(StatusCode::kInvalidArgument,
                      "--prefer-node {}: the configuration has no such node with the role 'server'",
                      *arguments.preferred_node_id);
  }
  options.preferred_address = node->get_address(node::Service::nbd);
  return options;
}

Task<Status> run_gateway(Session& session, const GatewayArguments& arguments) {
  std::string address = arguments.address;
  if (address.find_first_of(":/") == std::string::npos) {
    if (parse_unsigned(address).ok()) {
      co_return make_error(StatusCode::kInvalidArgument,
                           "--listen {0} is ambiguous: write 127.0.0.1:{0} or ./{0}", address);
    }
    address = "./" + address;
  }
  if (!is_local_address(address) && !arguments.allows_remote_clients) {
    co_return make_error(StatusCode::kPermissionDenied,
                         "a gateway serves its disks without authentication, so listening on '{}', "
                         "beyond loopback, needs --plaintext",
                         address);
  }
  spdlog::set_level(spdlog::level::info);
  umask(0007);  // The owner and group of a Unix socket may connect.
  VARVE_CO_ASSIGN_OR_RETURN(gateway::GatewayOptions options,
                            make_gateway_options(session, arguments));
  gateway::Gateway gateway(session.runtime, std::move(options));
  VARVE_CO_ASSIGN_OR_RETURN(const std::string bound_address, gateway.listen(address));
  print_result(session.is_json, {{"address", bound_address}}, "Listening on " + bound_address);
  VARVE_CO_RETURN_IF_ERROR(flush_output());
  Condition never_notified;
  while (true) co_await never_notified.wait();
}

}  // namespace

void add_gateway_command(CommandLine& command_line) {
  auto [app, arguments] = command_line.add_command(
      command_line.get_root(),
      {"gateway", "Serve NBD on a hypervisor, hiding node failures from its VMs",
       "varve gateway --listen /run/varve/nbd.sock"},
      run_gateway);
  app.add_option("--listen", arguments.address, "A loopback address or a Unix socket")
      ->type_name("HOST:PORT|SOCKET_PATH")
      ->required();
  app.add_option("--prefer-node", arguments.preferred_node_id,
                 "The node that gets unowned disks, such as the one on this host (default: random)")
      ->type_name("ID");
  app.add_flag("--plaintext", arguments.allows_remote_clients,
               "Allow an address beyond loopback, on a trusted network");
}

}  // namespace varve::cli
