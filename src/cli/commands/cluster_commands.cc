#include <fmt/ranges.h>

#include <set>

#include "cli/cluster/cluster_status.h"
#include "cli/cluster/deployment.h"
#include "cli/cluster/local_cluster.h"
#include "cli/command.h"
#include "cli/output.h"
#include "control/change_journal.h"
#include "disk/catalog/disk_point.h"

namespace varve::cli {
namespace {

// CLI11 would reset a variable that is bound to an absent flag.
void add_erasure_coding_flag(CLI::App& app, auto& has_erasure_coding) {
  app.add_flag_function(
      "--erasure-coding,!--no-erasure-coding",
      [&](int64_t count) { has_erasure_coding = count > 0; },
      "Store new blocks in stripes (the default of a new cluster), or as three copies");
}

constexpr uint64_t min_node_capacity_bytes = 16 * mebibyte;

struct DirectoryArguments {
  std::string directory;

  node::Path get_path(const GlobalOptions& options) const {
    return directory.empty() ? options.get_cluster_path() : node::Path(directory);
  }
  void add_option(CLI::App& app) {
    add_path_option(app, "--dir", directory, "The cluster's directory (default: as for --cluster)")
        ->type_name("DIR");
  }
};

struct UpArguments : DirectoryArguments {
  LocalClusterSettings settings;
};

Status run_up(const GlobalOptions& options, const UpArguments& arguments) {
  return start_local_cluster(arguments.get_path(options), arguments.settings, options.is_json);
}

Result<uint64_t> parse_capacity(std::string_view text) {
  VARVE_ASSIGN_OR_RETURN(const uint64_t capacity_bytes, parse_size(text));
  if (capacity_bytes >= min_node_capacity_bytes) return capacity_bytes;
  return make_error(StatusCode::kInvalidArgument, "'{}' is below the minimum of {}", text,
                    format_size(min_node_capacity_bytes));
}

void add_up_command(CommandLine& command_line, CLI::App& group) {
  auto [app, arguments] = command_line.add_command(
      group,
      {"up", "Start or resume a cluster on loopback, and restart any member that is down",
       "varve cluster up --dir /tmp/varve --nodes 5"},
      run_up);
  arguments.add_option(app);
  LocalClusterSettings& settings = arguments.settings;
  add_bounded_option(app, "--nodes", settings.node_count, min_local_node_count,
                     max_local_node_count,
                     "The number of nodes (default: 5); a larger number adds nodes");
  add_bounded_option(app, "--threads", settings.server_thread_count, 1,
                     node::max_server_thread_count,
                     "Server threads per node (default: from the number of processors)");
  add_bounded_option(app, "--base-port", settings.base_port, 1, UINT16_MAX + 1 - local_port_count,
                     "The first of the 1,000 ports that the cluster may use (default: 10809)");
  add_parsed_option(app, "--retention", "DURATION", settings.retention, parse_retention,
                    "The default retention of new disks (default: 72h)");
  add_erasure_coding_flag(app, settings.has_erasure_coding);
  add_parsed_option(app, "--node-capacity", "SIZE", settings.node_capacity_bytes, parse_capacity,
                    "The limit on each node's block store (default: its file system)");
}

Status run_down(const GlobalOptions& options, const DirectoryArguments& arguments) {
  VARVE_ASSIGN_OR_RETURN(const size_t count, stop_local_cluster(arguments.get_path(options)));
  print_result(options.is_json, {{"stopped_processes", count}},
               fmt::format("Stopped {} processes; `varve cluster up` resumes the cluster", count));
  return {};
}

struct InitArguments : DirectoryArguments {
  DeploymentSettings settings;
};

Status run_init(const GlobalOptions& options, const InitArguments& arguments) {
  VARVE_ASSIGN_OR_RETURN(const node::ClusterConfig config,
                         create_deployment(arguments.get_path(options), arguments.settings));
  Json value{{"cluster_id", config.cluster_id}, {"directory", config.directory}};
  std::vector<TableRow> rows{{"COPY", "TO", "AND RUN IN IT"}};
  for (size_t index = 0; index < config.etcd_endpoints.size(); ++index) {
    const node::Path directory = config.directory / "etcd" / fmt::to_string(index + 1);
    const std::string& endpoint = config.etcd_endpoints[index];
    value["etcd_members"].push_back({{"endpoint", endpoint}, {"directory", directory}});
    rows.push_back({directory, endpoint, "etcd --config-file etcd.yaml"});
  }
  for (const node::NodeConfig& node : config.nodes) {
    const node::Path directory = get_node_bundle_directory(config, node.id);
    value["nodes"].push_back({{"id", node.id}, {"host", node.host}, {"directory", directory}});
    rows.push_back({directory, node.host, "varve node run --cluster ."});
  }
  if (!options.is_json) print_table(rows);
  print_result(
      options.is_json, value,
      fmt::format("\nKeep '{}' private, and pass it as --cluster to administer the cluster.",
                  config.directory.string()));
  return {};
}

void add_init_command(CommandLine& command_line, CLI::App& group) {
  auto [app, arguments] = command_line.add_command(
      group,
      {"init", "Write the configuration and credentials of a multi-host cluster",
       "varve cluster init --dir production --node 10.0.0.{1..5},data=/mnt/nvme0,data=/mnt/nvme1"},
      run_init);
  arguments.add_option(app);
  DeploymentSettings& settings = arguments.settings;
  app.add_option("--node", settings.node_specifications,
                 fmt::format("One or more nodes, each as {}", node_specification_syntax))
      ->type_name("NODE")
      ->required();
  app.add_option("--etcd", settings.etcd_specifications,
                 "The etcd members (default: the hosts of the first five nodes)")
      ->type_name("HOST[:PORT]");
  add_parsed_option(app, "--retention", "DURATION", settings.retention, parse_retention,
                    "The default retention of new disks (default: 72h)");
  add_erasure_coding_flag(app, settings.has_erasure_coding);
  app.add_flag("--allow-purge", settings.allow_purge, "Let administrators drop history early");
  app.add_flag("--plaintext", settings.is_plaintext,
               "Use no TLS and no credentials: whoever reaches a port controls the cluster");
}

Task<Status> run_status(Session& session, const NoArguments& /*arguments*/) {
  VARVE_CO_ASSIGN_OR_RETURN(admin::ClusterStatus status, co_await read_cluster_status(session));
  co_await add_usage_estimate(session, status);
  print_cluster_status(session.config, status, session.is_json);
  if (std::ranges::any_of(status.nodes(), &admin::NodeStatus::has_report)) co_return Status();
  co_return absl::UnavailableError(status.wait_reasons(0));
}

struct GcArguments {
  bool should_erase = false;
};

Task<Status> run_gc(Session& session, const GcArguments& arguments) {
  admin::Query query;
  arguments.should_erase ? query.mutable_erase_garbage() : query.mutable_collect_garbage();
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await run_with_progress(
                                                     "Collecting", session.admin.run_query(query)));
  print_result(
      session.is_json,
      {{"reclaimed_bytes", response.reclaimed_bytes()}, {"warnings", response.warnings()}},
      fmt::format("Reclaimed {} over all copies", format_size(response.reclaimed_bytes())));
  for (const std::string& warning : response.warnings()) print_warning(session.is_json, warning);
  co_return Status();
}

// Maps NAME:ID to NAME for each disk and image that has its name now. It omits what it cannot list.
Task<std::map<std::string, std::string>> list_live_names(Session& session) {
  std::map<std::string, std::string> names;
  for (const bool are_images : {false, true}) {
    admin::ListDisks filter;
    filter.set_are_images(are_images);
    const Result<std::vector<admin::Disk>> disks = co_await session.admin.list_disks(filter);
    if (!disks.ok()) break;
    for (const admin::Disk& disk : *disks)
      names[disk::format_qualified_name(disk.name(), disk.id())] = disk.name();
  }
  co_return names;
}

Task<Status> run_scrub(Session& session, const NoArguments& /*arguments*/) {
  admin::Query query;
  query.mutable_scrub();
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto response, co_await run_with_progress("Scrubbing", session.admin.run_query(query)));
  const admin::ScrubSummary& scrub = response.scrub();
  std::map<std::string, uint64_t> missing_counts;
  std::vector<std::string> descriptions;
  std::map<std::string, std::string> live_names;
  if (!scrub.damaged_disks().empty()) live_names = co_await list_live_names(session);
  for (const admin::DamagedDisk& disk : scrub.damaged_disks()) {
    const auto live_name = live_names.find(disk.name());
    missing_counts[live_name != live_names.end() ? live_name->second : disk.name()] =
        disk.missing_object_count();
    descriptions.push_back(fmt::format("{} of '{}'", disk.missing_object_count(), disk.name()));
  }
  print_result(session.is_json,
               {{"checked_copies", scrub.checked_object_count()},
                {"checked_bytes", scrub.checked_bytes()},
                {"corrupt_copies", scrub.corrupt_object_count()},
                {"restored_copies", scrub.repaired_object_count()},
                {"missing_objects", missing_counts},
                {"node_errors", scrub.node_errors()}},
               fmt::format("Checked {} copies ({}): {} corrupt, {} restored",
                           scrub.checked_object_count(), format_size(scrub.checked_bytes()),
                           scrub.corrupt_object_count(), scrub.repaired_object_count()));
  if (!descriptions.empty()) {
    co_return make_error(StatusCode::kDataLoss, "no node has these referenced objects: at least {}",
                         fmt::join(descriptions, ", "));
  }
  if (scrub.node_errors().empty()) co_return Status();
  co_return make_error(StatusCode::kUnavailable, "the scrub is incomplete: {}",
                       fmt::join(scrub.node_errors(), "; "));
}

struct AuditArguments {
  std::string settled_change_id;
};

Task<Status> run_audit(Session& session, const AuditArguments& arguments) {
  if (!arguments.settled_change_id.empty()) {
    VARVE_CO_RETURN_IF_ERROR(co_await session.admin.settle_change(arguments.settled_change_id));
    print_result(session.is_json, {{"result", "ok"}}, "The change was applied");
    co_return Status();
  }
  admin::Query query;
  query.mutable_read_audit_log();
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await session.admin.run_query(query));
  Json values = Json::array();
  std::vector<TableRow> rows{{"TIME", "BY", "CHANGE"}};
  for (const admin::AuditRecord& record : response.audit_records()) {
    const std::string time = format_time_ns(control::get_audit_time_ns(record));
    std::string result = record.status_code() == 0 ? "ok" : record.status_message();
    if (!record.is_finished()) result = "unfinished";
    values.push_back({{"time", time},
                      {"peer", record.peer_name()},
                      {"node", record.node_id()},
                      {"change", record.description()},
                      {"result", result}});
    rows.push_back({time, record.peer_name(), record.description() + ": " + result});
  }
  session.is_json ? print_json(values) : print_table(rows);
  co_return Status();
}

}  // namespace

void add_cluster_commands(CommandLine& command_line) {
  CLI::App& group = command_line.add_group(
      {"cluster", "Start, inspect and maintain a cluster", "varve cluster up"});
  add_up_command(command_line, group);
  auto down = command_line.add_command(
      group, {"down", "Stop a loopback cluster and keep its data", "varve cluster down"}, run_down);
  down.arguments.add_option(down.app);
  add_init_command(command_line, group);
  add_renew_command(command_line, group);
  add_etcd_recovery_commands(command_line, group);
  command_line.add_command(
      group, {"status", "Probe every node and report the health", "varve cluster status --json"},
      run_status);
  auto gc = command_line.add_command(
      group, {"gc", "Expire history and reclaim its space now, and wait", "varve cluster gc"},
      run_gc);
  gc.app.add_flag("--erase", gc.arguments.should_erase,
                  "Rewrite every file that has purged or expired data, on all nodes");
  command_line.add_command(
      group, {"scrub", "Verify and repair every stored copy now, and wait", "varve cluster scrub"},
      run_scrub);
  auto audit = command_line.add_command(
      group, {"audit", "Print the latest administrative changes", "varve cluster audit --json"},
      run_audit);
  audit.app
      .add_option("--settle", audit.arguments.settled_change_id,
                  "End the change that an error named, and print its final outcome")
      ->type_name("ID");
  add_accept_loss_command(command_line, group);
}

}  // namespace varve::cli
