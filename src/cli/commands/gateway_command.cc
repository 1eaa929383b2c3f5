#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <csignal>
#include <future>

#include "base/background_log.h"
#include "cli/command.h"
#include "cli/commands/gateway_address.h"
#include "cli/output.h"
#include "gateway/gateway.h"
#include "gateway/helper_threads.h"
#include "gateway/keeper.h"
#include "gateway/keeper_name.h"
#include "node/allocator.h"
#include "node/crash_report.h"
#include "node/metrics_server.h"
#include "rpc/certificate_authority.h"

namespace varve::cli {
namespace {

// The kernel closes the listener of a killed gateway only after the process has ended.
constexpr Duration listen_timeout = 1s;

struct GatewayArguments {
  std::string address;
  std::string metrics_address;
  std::string state_directory;
  std::optional<uint32_t> preferred_node_id;
  uint32_t max_thread_count = 4;
  bool allows_remote_clients = false;
};

struct ReconnectArguments {
  std::string disk_name;
  std::string gateway_address{default_gateway_address};
};

// The configuration may name only nodes that have been replaced since it was written.
void use_server_list_file(const node::Path& path, Runtime& runtime,
                          gateway::GatewayOptions& options) {
  const std::vector<std::string> configured_addresses = options.seed_addresses;
  const std::string text = node::read_text_file(path).value_or("");
  for (const absl::string_view address : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    if (std::ranges::count(options.seed_addresses, std::string(address)) == 0)
      options.seed_addresses.emplace_back(address);
  }
  options.save_server_list = [=, &runtime](const std::vector<std::string>& addresses) {
    if (addresses == configured_addresses && !node::is_existing_path(path)) return;
    runtime.post_to_worker([path, contents = fmt::format("{}\n", fmt::join(addresses, "\n"))] {
      const Status status = node::write_private_file(path, contents);
      if (!status.ok())
        spdlog::warn("cannot save the list of servers; use --state-dir: {}", status);
    });
  };
}

Result<std::unique_ptr<node::MetricsServer>> start_metrics_server(const std::string& address) {
  if (address.empty()) return nullptr;
  const size_t colon_index = address.rfind(':');
  const Result<uint64_t> port =
      parse_bounded_integer(address.substr(colon_index + 1), 1, UINT16_MAX);
  if (colon_index == std::string::npos || colon_index == 0 || !port.ok()) {
    return make_error(StatusCode::kInvalidArgument, "--metrics '{}' is not HOST:PORT", address);
  }
  // A client's certificate is not valid for a server, and the metrics name no disk.
  return node::MetricsServer::start(address, /*tls=*/nullptr,
                                    []() -> Task<Status> { co_return Status(); });
}

bool is_local_address(std::string_view address) {
  const std::string_view host = address.substr(0, address.rfind(':'));
  const bool is_loopback_ipv4 =
      host.starts_with("127.") && host.find_first_not_of("0123456789.") == std::string_view::npos;
  return address.find('/') != std::string_view::npos || is_loopback_ipv4 || host == "localhost" ||
         host == "[::1]";
}

node::Path get_state_directory(const Session& session, const GatewayArguments& arguments) {
  return arguments.state_directory.empty() ? session.config.directory
                                           : node::Path(arguments.state_directory);
}

Result<gateway::GatewayOptions> make_gateway_options(const Session& session,
                                                     const GatewayArguments& arguments) {
  gateway::GatewayOptions options{
      .cluster_id = session.config.cluster_id,
      .seed_addresses = session.config.list_server_addresses(node::Service::nbd),
      .tls = session.tls};
  if (session.tls != nullptr) {
    VARVE_ASSIGN_OR_RETURN(
        options.credential_expiry_time,
        rpc::read_expiry_time(node::get_tls_files(session.config.credentials_directory)));
  }
  use_server_list_file(get_state_directory(session, arguments) / known_servers_file_name,
                       session.runtime, options);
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
  VARVE_CO_ASSIGN_OR_RETURN(const std::string address,
                            parse_gateway_address("--listen", arguments.address));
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
  gateway::HelperThreads helpers(session.runtime, arguments.max_thread_count - 1);
  options.choose_helper = std::bind_front(&gateway::HelperThreads::choose_helper, &helpers);
  gateway::Gateway gateway(session.runtime, std::move(options));
  Result<std::string> listen_result = gateway.listen(address);
  for (Duration delay = 1ms; absl::IsUnavailable(listen_result.status()) && delay < listen_timeout;
       delay *= 2) {
    co_await sleep_for(delay);
    listen_result = gateway.listen(address);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const std::string bound_address, listen_result);
  VARVE_CO_ASSIGN_OR_RETURN(const auto metrics_server,
                            start_metrics_server(arguments.metrics_address));
  VARVE_CO_ASSIGN_OR_RETURN(std::string keeper_name,
                            gateway::make_keeper_name(session.config.cluster_id, bound_address));
  print_result(session.is_json, {{"address", bound_address}}, "Listening on " + bound_address);
  VARVE_CO_RETURN_IF_ERROR(flush_output());
  // Nothing may fail from here on, since destroying the gateway would close the resumed
  // connections.
  gateway.keep_connections(static_cast<UringRuntime&>(session.runtime), std::move(keeper_name),
                           get_state_directory(session, arguments));
  while (true) co_await sleep_until(MonotonicTime::max());
}

// The heap of the main thread already has small pages.
Status run_gateway_thread(const GlobalOptions& options, const GatewayArguments& arguments) {
  std::signal(SIGPIPE, SIG_IGN);  // The reader of the log may exit.
  node::install_crash_handler();
  start_background_log();
  node::reserve_huge_page_heap();
  const auto run_loop = [&] {
    return run_session(
        options, [&](Session& session) { return run_gateway(session, arguments); },
        arguments.state_directory);
  };
  return std::async(std::launch::async, run_loop).get();
}

Status run_keeper(const GlobalOptions& /*options*/, const NoArguments& /*arguments*/) {
  set_thread_name("varve-keeper");
  return gateway::run_keeper(STDIN_FILENO);
}

Status reconnect_disk(const GlobalOptions& options, const ReconnectArguments& arguments) {
  VARVE_RETURN_IF_ERROR(send_gateway_option(
      arguments.gateway_address, nbd::NbdOption::varve_close_connections, arguments.disk_name));
  print_result(
      options.is_json, {{"name", arguments.disk_name}},
      fmt::format("Closed the connections to '{}'; QEMU reconnects at its next request, and a "
                  "vhost-user guest has the new size",
                  arguments.disk_name));
  return {};
}

}  // namespace

void add_reconnect_command(CommandLine& command_line, CLI::App& disk_group) {
  auto [app, arguments] = command_line.add_command(
      disk_group,
      {"reconnect", "Make this hypervisor's clients of a disk reconnect, to see its new size",
       "varve disk reconnect web-1"},
      reconnect_disk);
  add_scoped_name_option(app, "NAME", arguments.disk_name, "The disk");
  app.add_option("--gateway", arguments.gateway_address, "Where the gateway listens")
      ->type_name("HOST:PORT|SOCKET_PATH")
      ->capture_default_str();
}

void add_gateway_command(CommandLine& command_line) {
  command_line
      .add_command(command_line.get_root(),
                   {gateway::keeper_command, "Hold a gateway's connections while it restarts",
                    "varve gateway --listen /run/varve/nbd.sock"},
                   run_keeper)
      .app.group("");
  auto [app, arguments] = command_line.add_command(
      command_line.get_root(),
      {"gateway", "Serve NBD on a hypervisor, hiding node failures from its VMs",
       "varve gateway --listen /run/varve/nbd.sock"},
      run_gateway_thread);
  app.add_option("--listen", arguments.address, "A loopback address or a Unix socket")
      ->type_name("HOST:PORT|SOCKET_PATH")
      ->required();
  app.add_option("--prefer-node", arguments.preferred_node_id,
                 "The node that gets unowned disks, such as the one on this host (default: random)")
      ->type_name("ID");
  app.add_option("--metrics", arguments.metrics_address, "Serve /metrics there, over HTTP")
      ->type_name("HOST:PORT");
  app.add_option("--state-dir", arguments.state_directory,
                 "Where to remember nodes and clients (default: beside the configuration)")
      ->type_name("DIR");
  add_bounded_option(
      app, "--threads", arguments.max_thread_count, 1, 64,
      "At most this many; all but the first start only under large transfers (default: 4)");
  app.add_flag("--plaintext", arguments.allows_remote_clients,
               "Allow an address beyond loopback, on a trusted network");
}

}  // namespace varve::cli
