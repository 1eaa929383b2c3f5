#include "cli/cluster/cluster_status.h"

#include "base/parse.h"
#include "cli/cluster/local_etcd.h"
#include "cli/credentials.h"
#include "cli/output.h"
#include "runtime/combinators.h"

namespace varve::cli {
namespace {

constexpr Duration usage_estimate_timeout = 2s;

void add_unregistered_nodes(const node::ClusterConfig& config, admin::ClusterStatus& status) {
  for (const node::NodeConfig& configured_node : config.nodes) {
    const uint32_t id = get_value(configured_node.id);
    if (std::ranges::count(status.nodes(), id, &admin::NodeStatus::id) > 0) continue;
    admin::NodeStatus& node = *status.add_nodes();
    node.set_id(id);
    node.set_state("down");
    if (configured_node.has_role("server")) {
      node.set_nbd_address(configured_node.get_address(node::Service::nbd));
    }
    if (status.health() == "unavailable") continue;
    status.set_health("degraded");
    status.add_wait_reasons(fmt::format("node {} has not joined yet", id));
  }
}

void add_expiry_warnings(admin::ClusterStatus& status) {
  for (const admin::NodeStatus& node : status.nodes()) {
    if (!node.report().has_credential_expiry_ns()) continue;
    const WallTime expiry_time(Duration(node.report().credential_expiry_ns()));
    if (const auto warning = format_expiry_warning(fmt::format("node {}", node.id()), expiry_time))
      status.add_warnings(*warning);
  }
}

// Only a node that has started probes etcd, since only nodes have its credentials.
bool has_probed_etcd(const admin::ClusterStatus& status) {
  return std::ranges::any_of(status.nodes(), &admin::NodeStatus::has_report);
}

// The lock of a local member also names a process that is paused.
Json find_local_pid(const node::ClusterConfig& config, std::string_view member_name) {
  if (!config.is_local()) return nullptr;
  const std::optional<int> pid =
      node::find_lock_holder(node::get_process_lock_path(config, member_name));
  return pid ? Json(*pid) : Json();
}

Json convert_to_json(const node::ClusterConfig& config, const admin::NodeStatus& node) {
  const admin::NodeReport& report = node.report();
  std::vector<std::string> directories(report.data_directories().begin(),
                                       report.data_directories().end());
  const node::NodeConfig* configured_node = config.find_node(NodeId{node.id()});
  if (directories.empty() && configured_node != nullptr) {
    directories.assign(configured_node->data_directories.begin(),
                       configured_node->data_directories.end());
  }
  return {
      {"id", node.id()},
      {"state", node.state()},
      {"pid", node.has_report() ? Json(report.pid())
                                : find_local_pid(config, node::get_node_name(NodeId{node.id()}))},
      {"data_directory", directories.empty() ? Json() : Json(directories.front())},
      {"data_directories", directories},
      {"nbd_address", node.nbd_address().empty() ? Json() : Json(node.nbd_address())},
      {"api_url", node.nbd_address().empty()
                      ? Json()
                      : Json(fmt::format("{}://{}", config.is_plaintext ? "http" : "https",
                                         node::derive_api_address(node.nbd_address())))},
      {"failure_domain", node.failure_domain()},
      {"controller", report.is_controller()},
      {"drained", node.is_drained()},
      {"removed", node.is_removed()},
      {"supported_version", node.supported_version()},
      {"stored_bytes", report.stored_bytes()},
      {"capacity_bytes", report.capacity_bytes()},
      {"unfolded_bytes", report.unfolded_bytes()},
      {"owned_disks", report.owned_disk_count()},
      {"attachments", report.attachment_count()},
      {"cpu_seconds", report.cpu_seconds()},
      {"device_bytes_written", report.device_bytes_written()},
      {"resident_bytes", report.resident_bytes()}};
}

Json convert_to_json(const node::ClusterConfig& config, const admin::EtcdMemberStatus& member,
                     bool is_probed) {
  Json value{{"endpoint", member.endpoint()}, {"state", member.is_up() ? "up" : "down"}};
  if (!is_probed) value["state"] = "unknown";
  if (!config.is_local()) return value;
  for (const EtcdMember& local_member : list_local_etcd_members(config.local_base_port)) {
    if (local_member.get_client_url() != member.endpoint()) continue;
    value["pid"] = find_local_pid(config, local_member.name);
    value["data_directory"] = config.directory / local_member.name / etcd_data_directory_name;
  }
  return value;
}

// The saving from deduplication and compression together, before replication.
Json compute_dedup_ratio(const admin::ClusterStatus& status) {
  if (status.unique_bytes() == 0 || status.referenced_bytes() == 0) return nullptr;
  return static_cast<double>(status.referenced_bytes()) / status.unique_bytes();
}

Json convert_to_json(const node::ClusterConfig& config, const admin::ClusterStatus& status) {
  const auto convert_all = [&](const auto& messages, auto... arguments) {
    Json values = Json::array();
    for (const auto& message : messages)
      values.push_back(convert_to_json(config, message, arguments...));
    return values;
  };
  const Json repair_seconds =
      status.has_remaining_repair_seconds() ? Json(status.remaining_repair_seconds()) : Json();
  const auto convert_total = [&](uint64_t total) {
    return status.lacks_disk_totals() ? Json() : Json(total);
  };
  return {{"health", status.health()},
          {"cluster_version", status.cluster_version()},
          {"logical_bytes", convert_total(status.logical_bytes())},
          {"stored_bytes", status.stored_bytes()},
          {"unique_bytes", status.unique_bytes()},
          {"referenced_bytes",
           status.has_referenced_bytes() ? Json(status.referenced_bytes()) : Json()},
          {"dedup_ratio", compute_dedup_ratio(status)},
          {"unfolded_bytes", status.unfolded_bytes()},
          {"capacity_bytes", status.capacity_bytes()},
          {"available_bytes", status.available_bytes()},
          {"under_replicated_partitions", status.under_replicated_partitions()},
          {"pending_partitions", status.pending_partitions()},
          {"remaining_repair_bytes", status.remaining_repair_bytes()},
          {"remaining_repair_seconds", repair_seconds},
          {"disks", convert_total(status.disk_count())},
          {"images", convert_total(status.image_count())},
          {"wait_reasons", status.wait_reasons()},
          {"warnings", status.warnings()},
          {"nodes", convert_all(status.nodes())},
          {"etcd_members", convert_all(status.etcd_members(), has_probed_etcd(status))}};
}

std::string describe_repair(const admin::ClusterStatus& status) {
  const std::chrono::seconds time(status.remaining_repair_seconds());
  return fmt::format(
      "about {} left in {} partitions{}", format_size(status.remaining_repair_bytes()),
      status.pending_partitions(),
      status.has_remaining_repair_seconds() ? ", done in about " + format_duration(time) : "");
}

void print_summary(const admin::ClusterStatus& status) {
  const Json ratio = compute_dedup_ratio(status);
  std::vector<TableRow> rows{
      {"health", status.health()},
      {"logical",
       status.lacks_disk_totals()
           ? "unknown"
           : fmt::format("{} in {} disks and {} images", format_size(status.logical_bytes()),
                         status.disk_count(), status.image_count())},
      {"stored", status.lacks_store_totals() ? "unknown"
                                             : fmt::format("{} over all copies; {} available",
                                                           format_size(status.stored_bytes()),
                                                           format_size(status.available_bytes()))},
      {"dedup ratio", ratio.is_null()
                          ? "-"
                          : fmt::format("{:.1f} ({} of data in {}, with compression)",
                                        ratio.get<double>(), format_size(status.referenced_bytes()),
                                        format_size(status.unique_bytes()))},
      {"unfolded", format_size(status.unfolded_bytes())},
      {"etcd", !has_probed_etcd(status)
                   ? "unknown until a node has started"
                   : fmt::format("{} of {} members up",
                                 std::ranges::count_if(status.etcd_members(),
                                                       &admin::EtcdMemberStatus::is_up),
                                 status.etcd_members_size())}};
  if (status.cluster_version() > 0)
    rows.push_back({"version", fmt::to_string(status.cluster_version())});
  if (status.pending_partitions() > 0) rows.push_back({"repair", describe_repair(status)});
  for (const std::string& reason : status.wait_reasons()) rows.push_back({"waiting", reason});
  for (const std::string& warning : status.warnings()) rows.push_back({"warning", warning});
  print_table(rows);
}

void print_nodes(const admin::ClusterStatus& status) {
  std::vector<TableRow> rows{
      {"NODE", "STATE", "DOMAIN", "NBD ADDRESS", "PID", "DISKS", "STORED", ""}};
  for (const admin::NodeStatus& node : status.nodes()) {
    const admin::NodeReport& report = node.report();
    TableRow row{fmt::to_string(node.id()), node.state(), node.failure_domain(),
                 node.nbd_address()};
    if (node.is_removed()) row[1] += " (removed)";
    if (node.is_drained()) row[1] += " (complete)";
    if (node.has_report()) {
      row.insert(row.end(),
                 {fmt::to_string(report.pid()), fmt::to_string(report.owned_disk_count()),
                  format_size(report.stored_bytes()), report.is_controller() ? "controller" : ""});
    }
    rows.push_back(std::move(row));
  }
  print_table(rows);
}

}  // namespace

Task<Result<admin::ClusterStatus>> read_cluster_status(Session& session) {
  Result<admin::ClusterStatus> status = co_await session.admin.get_status();
  if (absl::IsUnavailable(status.status())) {
    admin::ClusterStatus unresponsive_status;
    unresponsive_status.set_health("unavailable");
    unresponsive_status.add_wait_reasons(std::string(status.status().message()));
    for (const std::string& endpoint : session.config.etcd_endpoints) {
      unresponsive_status.add_etcd_members()->set_endpoint(endpoint);
    }
    status = std::move(unresponsive_status);
  }
  VARVE_CO_RETURN_IF_ERROR(status.status());
  add_unregistered_nodes(session.config, *status);
  add_expiry_warnings(*status);
  co_return status;
}

Task<> add_usage_estimate(Session& session, admin::ClusterStatus& status) {
  if (status.health() == "unavailable" || status.unique_bytes() == 0) co_return;
  admin::Query query;
  query.set_estimate_usage(status.disk_count() + status.image_count());
  const auto response =
      co_await run_with_timeout(usage_estimate_timeout, session.admin.run_query(query));
  if (response.ok()) status.set_referenced_bytes(response->referenced_bytes());
}

void print_cluster_status(const node::ClusterConfig& config, const admin::ClusterStatus& status,
                          bool is_json) {
  if (is_json) return print_json(convert_to_json(config, status));
  print_summary(status);
  print_line("");
  print_nodes(status);
}

}  // namespace varve::cli
