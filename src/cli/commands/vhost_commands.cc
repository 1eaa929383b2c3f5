// The commands of `varve vhost`. They run on a hypervisor, and need no configuration.

#include "cli/command.h"
#include "cli/commands/gateway_address.h"
#include "cli/output.h"
#include "gateway/vhost_directory.h"

namespace varve::cli {
namespace {

struct VhostArguments {
  std::string export_name;
  std::string gateway_address{default_gateway_address};
};

Result<gateway::VhostDirectory> find_directory(const VhostArguments& arguments) {
  VARVE_ASSIGN_OR_RETURN(const std::string address,
                         parse_gateway_address("--gateway", arguments.gateway_address));
  return gateway::VhostDirectory::find(address);
}

Json describe_socket(const gateway::VhostDirectory& directory,
                     const exports::AttachmentName& name) {
  return {{"export_name", name.format()},
          {"socket_path", std::filesystem::absolute(directory.get_socket_path(name))}};
}

Result<Json> change_socket(nbd::NbdOption option, const VhostArguments& arguments) {
  VARVE_ASSIGN_OR_RETURN(const auto name, exports::AttachmentName::parse(arguments.export_name));
  VARVE_ASSIGN_OR_RETURN(const gateway::VhostDirectory directory, find_directory(arguments));
  VARVE_RETURN_IF_ERROR(
      send_gateway_option(arguments.gateway_address, option, arguments.export_name));
  return describe_socket(directory, name);
}

Status run_add(const GlobalOptions& options, const VhostArguments& arguments) {
  VARVE_ASSIGN_OR_RETURN(const auto socket,
                         change_socket(nbd::NbdOption::varve_add_vhost_socket, arguments));
  print_result(options.is_json, socket, socket["socket_path"].get<std::string>());
  return {};
}

Status run_remove(const GlobalOptions& options, const VhostArguments& arguments) {
  VARVE_ASSIGN_OR_RETURN(const auto socket,
                         change_socket(nbd::NbdOption::varve_remove_vhost_socket, arguments));
  print_result(options.is_json, socket,
               fmt::format("'{}' has no vhost-user socket now", arguments.export_name));
  return {};
}

Status run_list(const GlobalOptions& options, const VhostArguments& arguments) {
  VARVE_ASSIGN_OR_RETURN(const gateway::VhostDirectory directory, find_directory(arguments));
  auto sockets = Json::array();
  std::vector<std::string> lines;
  for (const exports::AttachmentName& name : directory.list_names()) {
    sockets.push_back(describe_socket(directory, name));
    lines.push_back(
        fmt::format("{}  {}", name.format(), sockets.back()["socket_path"].get<std::string>()));
  }
  if (lines.empty())
    lines.push_back(fmt::format("'{}' has no vhost-user sockets", arguments.gateway_address));
  print_result(options.is_json, {{"sockets", sockets}}, fmt::format("{}", fmt::join(lines, "\n")));
  return {};
}

}  // namespace

void add_vhost_commands(CommandLine& command_line) {
  CLI::App& group = command_line.add_group(
      {"vhost", "Serve named attachments to this hypervisor's VMs through shared memory",
       "varve vhost add web-1+5f0c2a9d1e7b3c48-180000001"});
  const auto add_command = [&](const CommandHelp& help, auto* run, bool has_name) {
    auto [app, arguments] = command_line.add_command(group, help, run);
    if (has_name) {
      app.add_option("EXPORT_NAME", arguments.export_name, "As `varve disk attach` prints it")
          ->required();
    }
    app.add_option("--gateway", arguments.gateway_address, "Where the gateway listens")
        ->type_name("SOCKET_PATH")
        ->capture_default_str();
  };
  add_command({"add", "Create the vhost-user-blk socket of an attachment, and print its path",
               "varve vhost add web-1+5f0c2a9d1e7b3c48-180000001"},
              run_add, true);
  add_command({"remove", "Delete the socket of an attachment that no VM uses",
               "varve vhost remove web-1+5f0c2a9d1e7b3c48-180000001"},
              run_remove, true);
  add_command({"list", "List the gateway's vhost-user-blk sockets", "varve vhost list"}, run_list,
              false);
}

}  // namespace varve::cli
