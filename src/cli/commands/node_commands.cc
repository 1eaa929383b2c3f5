#include "cli/cluster/deployment.h"
#include "cli/command.h"
#include "cli/report/disk_output.h"
#include "node/node_process.h"

namespace varve::cli {
namespace {

Status run_node(const GlobalOptions& options, const NodeId& requested_id) {
  VARVE_ASSIGN_OR_RETURN(const node::ClusterConfig config,
                         node::load_cluster_config(options.get_cluster_path()));
  const NodeId id = requested_id == NodeId{} ? config.default_node_id : requested_id;
  if (id == NodeId{}) {
    return absl::InvalidArgumentError("pass --id, because the configuration sets no 'node_id'");
  }
  return node::run_node_process(config, id);
}

Status run_add(const GlobalOptions& options, const std::string& specification) {
  const node::Path config_path = node::find_config_file(options.get_cluster_path());
  VARVE_ASSIGN_OR_RETURN(const NodeId id,
                         add_deployment_node(config_path, specification, options.is_json));
  const node::Path directory =
      get_node_bundle_directory({.directory = config_path.parent_path()}, id);
  print_result(options.is_json, {{"id", id}, {"directory", directory}},
               fmt::format("Copy '{}' to the host of node {}, and in it run `varve node run "
                           "--cluster .`",
                           directory.string(), id));
  return {};
}

struct DrainArguments {
  NodeId id{};
  bool should_wait = false;
  bool should_cancel = false;
};

Task<Status> wait_until_drained(Session& session, NodeId id) {
  // A status can come from a server whose view of the nodes precedes the drain.
  constexpr int max_stale_poll_count = 10;
  int in_service_poll_count = 0;
  const ProgressLine progress(fmt::format("Draining node {}", id));
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto status, co_await session.admin.get_status());
    const auto node = std::ranges::find(status.nodes(), get_value(id), &admin::NodeStatus::id);
    if (node != status.nodes().end() && node->is_drained()) co_return Status();
    if (node == status.nodes().end() || node->state() == "lost") {
      co_return make_error(StatusCode::kFailedPrecondition, "node {} is lost, so it cannot drain",
                           id);
    }
    in_service_poll_count = node->state() == "up" ? in_service_poll_count + 1 : 0;
    if (in_service_poll_count > max_stale_poll_count) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "the drain of node {} was cancelled by another command", id);
    }
    co_await sleep_for(500ms);
  }
}

Task<Status> run_drain(Session& session, const DrainArguments& arguments) {
  const uint32_t id = get_value(arguments.id);
  admin::Change change;
  arguments.should_cancel ? change.set_cancel_drain(id) : change.set_drain_node(id);
  VARVE_CO_RETURN_IF_ERROR((co_await session.admin.apply_change(change)).status());
  std::string_view state = arguments.should_cancel ? "in service" : "draining";
  if (arguments.should_wait) {
    VARVE_CO_RETURN_IF_ERROR(co_await wait_until_drained(session, arguments.id));
    state = "drained";
  }
  print_result(
      session.is_json,
      {{"id", id}, {"draining", !arguments.should_cancel}, {"drained", arguments.should_wait}},
      fmt::format("Node {} is {}", id, state));
  co_return Status();
}

struct RemoveArguments {
  NodeId id{};
  bool is_forced = false;
};

Task<Status> run_remove(Session& session, const RemoveArguments& arguments) {
  const NodeId id = arguments.id;
  admin::Change change;
  change.set_remove_node(get_value(id));
  change.set_is_removal_forced(arguments.is_forced);
  return apply_and_print(session, std::move(change), {{"id", id}, {"state", "lost"}},
                         fmt::format("Removed node {}; its data is rebuilt on the others", id));
}

}  // namespace

void add_node_commands(CommandLine& command_line) {
  CLI::App& group =
      command_line.add_group({"node", "Run, add and retire nodes", "varve node drain 3 --wait"});

  auto run =
      command_line.add_command(group,
                               {"run", "Run a node in the foreground; a new node joins the cluster",
                                "varve node run --cluster /etc/varve"},
                               run_node);
  add_node_id_option(run.app, "--id", run.arguments);

  auto add =
      command_line.add_command(group,
                               {"add", "Write the configuration and credentials of one more node",
                                "varve node add 10.0.0.6,domain=rack-2,data=/mnt/nvme0"},
                               run_add);
  add.app.add_option("node", add.arguments, node_specification_syntax)->required();

  auto [app, arguments] = command_line.add_command(
      group, {"drain", "Move a node's data and disks to the others", "varve node drain 3 --wait"},
      run_drain);
  add_node_id_option(app, "id", arguments.id)->required();
  app.add_flag("--wait", arguments.should_wait, "Return when the node can be removed")
      ->excludes(app.add_flag("--cancel", arguments.should_cancel, "Return the node to service"));

  auto remove = command_line.add_command(
      group, {"remove", "Declare a node lost, permanently", "varve node remove 3"}, run_remove);
  add_node_id_option(remove.app, "id", remove.arguments.id)->required();
  remove.app.add_flag("--force", remove.arguments.is_forced,
                      "Give up the last copies that an unresponsive node may hold");
}

}  // namespace varve::cli
