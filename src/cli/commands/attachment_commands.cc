// The commands attach, detach and unblock of `varve disk`.

#include <fmt/ranges.h>

#include <set>

#include "cli/command.h"
#include "cli/commands/gateway_address.h"
#include "cli/local_gateway.h"
#include "cli/report/attachment_output.h"
#include "cli/report/disk_output.h"
#include "exports/attachment_name.h"
#include "nbd/client_handshake.h"
#include "runtime/combinators.h"
#include "runtime/uring_runtime.h"

namespace varve::cli {
namespace {

constexpr Duration gateway_timeout = 90s;

struct AttachArguments {
  std::string name;
  std::string host;
  bool is_migration = false;
  bool is_forced = false;
};

struct DetachArguments {
  exports::AttachmentName name;
  bool is_forced = false;
};

struct UnblockArguments {
  std::string name;
  std::string origin;
  std::optional<std::string> gateway_address;
};

Task<Status> run_attach(Session& session, const AttachArguments& arguments) {
  admin::Change change;
  admin::Attach& attach = *change.mutable_attach();
  attach.set_name(arguments.name);
  attach.set_host(arguments.host);
  attach.set_is_migration(arguments.is_migration);
  attach.set_is_forced(arguments.is_forced);
  VARVE_CO_ASSIGN_OR_RETURN(
      const admin::ChangeResponse response,
      co_await run_with_progress("Attaching the disk", session.admin.apply_change(change)));
  print_result(session.is_json, {{"export_name", response.export_name()}, {"host", arguments.host}},
               response.export_name());
  co_return Status();
}

Task<Status> run_detach(Session& session, const DetachArguments& arguments) {
  admin::Change change;
  const std::string export_name = arguments.name.format();
  change.mutable_detach()->set_export_name(export_name);
  change.mutable_detach()->set_is_forced(arguments.is_forced);
  return apply_and_print(session, std::move(change), {{"export_name", export_name}},
                         "Detached " + export_name);
}

Task<Result<std::vector<std::string>>> request_unblocking(Runtime& runtime, std::string address,
                                                          const UnblockArguments& arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(nbd::ClientHandshake handshake,
                            co_await nbd::ClientHandshake::connect(runtime, address, nullptr));
  co_return co_await handshake.unblock_origins(arguments.name, arguments.origin);
}

Task<Status> unblock_gateway(Runtime& runtime, std::string address,
                             const UnblockArguments& arguments, std::set<std::string>& origins) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto gateway_origins,
      co_await run_with_timeout(gateway_timeout, request_unblocking(runtime, address, arguments)));
  origins.insert(gateway_origins.begin(), gateway_origins.end());
  co_return Status();
}

Task<Status> unblock_cluster(Session& session, const UnblockArguments& arguments,
                             std::set<std::string>& origins) {
  admin::Change change;
  change.mutable_unblock()->set_name(arguments.name);
  change.mutable_unblock()->set_origin(arguments.origin);
  VARVE_CO_ASSIGN_OR_RETURN(
      const admin::ChangeResponse response,
      co_await run_with_progress("Unblocking the disk", session.admin.apply_change(change)));
  origins.insert(response.unblocked_origins().begin(), response.unblocked_origins().end());
  const std::optional<node::Path> path = get_local_gateway_path(session.config);
  if (!path || !node::is_existing_path(*path)) co_return Status();
  co_return co_await unblock_gateway(session.runtime, *path, arguments, origins);
}

// A hypervisor has no administrator's credential, so --gateway needs no configuration.
Status run_unblock(const GlobalOptions& options, const UnblockArguments& arguments) {
  std::set<std::string> origins;
  if (arguments.gateway_address) {
    VARVE_ASSIGN_OR_RETURN(const std::string address,
                           parse_gateway_address("--gateway", *arguments.gateway_address));
    VARVE_ASSIGN_OR_RETURN(const std::unique_ptr<UringRuntime> runtime, UringRuntime::create());
    VARVE_RETURN_IF_ERROR(runtime->run(unblock_gateway(*runtime, address, arguments, origins)));
  } else {
    VARVE_RETURN_IF_ERROR(run_session(
        options, [&](Session& session) { return unblock_cluster(session, arguments, origins); }));
  }
  print_result(
      options.is_json, {{"name", get_local_name(arguments.name)}, {"unblocked_origins", origins}},
      origins.empty()
          ? fmt::format("No origin of '{}' was blocked {}", arguments.name,
                        arguments.gateway_address
                            ? "at this gateway"
                            : "at the nodes; for a gateway's clients, pass --gateway")
          : fmt::format("Unblocked '{}' for {}", arguments.name, fmt::join(origins, ", ")));
  return {};
}

}  // namespace

void add_attachment_commands(CommandLine& command_line, CLI::App& disk_group) {
  auto attach = command_line.add_command(
      disk_group,
      {"attach", "Create a named attachment for one host, and print its export name",
       "varve disk attach web-1 --host vm1"},
      run_attach);
  add_disk_option(attach.app, "name", attach.arguments.name, "The disk");
  add_name_option(attach.app, "--host", attach.arguments.host,
                  "The client credential that may use it; it is granted the disk")
      ->required();
  CLI::Option* migrate = attach.app.add_flag(
      "--migrate", attach.arguments.is_migration,
      "Add it beside the current one, which its first write revokes, for a live migration");
  attach.app.add_flag("--force", attach.arguments.is_forced, "Revoke every other attachment now")
      ->excludes(migrate);

  auto detach = command_line.add_command(disk_group,
                                         {"detach", "End a named attachment and its connections",
                                          "varve disk detach web-1+5f0c2a9d1e7b3c48-180000001"},
                                         run_detach);
  add_parsed_option(detach.app, "export_name", "EXPORT_NAME", detach.arguments.name,
                    exports::AttachmentName::parse, "What `varve disk attach` has printed")
      ->required();
  detach.app.add_flag("--force", detach.arguments.is_forced,
                      "Disconnect an attached writer instead of refusing");

  auto unblock = command_line.add_command(
      disk_group,
      {"unblock", "Admit new clients again, once those that lost a revoked connection have ended",
       "varve disk unblock web-1"},
      run_unblock);
  add_scoped_name_option(unblock.app, "name", unblock.arguments.name, "The disk or image");
  unblock.app
      .add_option("--origin", unblock.arguments.origin,
                  "Only this origin, as the refusal names it (default: all)")
      ->type_name("ORIGIN");
  unblock.app
      .add_option("--gateway", unblock.arguments.gateway_address,
                  "Unblock the clients of this gateway, instead of those of the nodes")
      ->type_name("HOST:PORT|SOCKET_PATH");
}

}  // namespace varve::cli
