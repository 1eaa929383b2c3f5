// `varve cluster reset-etcd` and `varve cluster recover`, for the loss of etcd.

#include <fmt/ranges.h>

#include <set>

#include "cli/cluster/etcd_config.h"
#include "cli/cluster/local_cluster.h"
#include "cli/command.h"
#include "cli/output.h"
#include "meta/journal/recovery_plan.h"
#include "rpc/rpc_client.h"
#include "runtime/combinators.h"

namespace varve::cli {
namespace {

constexpr Duration node_timeout = 10s;
constexpr Duration missing_node_timeout = 3s;
constexpr size_t max_coordinator_count = 4;
constexpr Duration min_outage_duration = 15s;
constexpr int max_probe_failure_count = 5;
constexpr Duration recovery_timeout = 1h;
constexpr Duration restart_timeout = 60s;

struct RecoverArguments {
  bool is_confirmed = false;
  bool is_forced = false;
  bool confirms_forced_recovery = false;
};

struct RecoveryPlan {
  const node::NodeConfig* coordinator = nullptr;
  meta::RecoverResponse response;

  size_t count_missing_nodes() const {
    return std::ranges::count_if(response.journals(),
                                 [](const auto& journal) { return !journal.loss().empty(); });
  }
};

std::vector<const node::NodeConfig*> list_all_nodes(const node::ClusterConfig& config) {
  std::vector<const node::NodeConfig*> nodes;
  nodes.reserve(config.nodes.size());
  for (const node::NodeConfig& node : config.nodes) nodes.push_back(&node);
  return nodes;
}

// Returns the one of candidates that responds first.
Task<Result<const node::NodeConfig*>> select_coordinator(
    Session& session, std::vector<const node::NodeConfig*> candidates,
    Duration timeout = node_timeout) {
  rpc::RpcClient rpc(session.runtime, session.tls, {.cluster_id = session.config.cluster_id});
  const node::NodeConfig* selected_node = nullptr;
  Status error;
  Condition has_response;
  const auto ping_node = [&](const node::NodeConfig* node) -> Task<> {
    const Result<Buffer> response =
        co_await rpc.call(node->get_address(node::Service::control), rpc::ping_method, {}, timeout);
    if (response.ok() && selected_node == nullptr) selected_node = node;
    error.Update(response.status());
    has_response.notify_all();
  };
  TaskGroup pings;
  for (const node::NodeConfig* node : candidates) pings.spawn(ping_node(node));
  while (selected_node == nullptr && !pings.empty()) co_await has_response.wait();
  if (selected_node != nullptr) co_return selected_node;
  co_return make_error(StatusCode::kUnavailable,
                       "none of the {} nodes responds ({}); start them, although etcd is lost",
                       candidates.size(), error);
}

Task<Status> wait_until_unresponsive(rpc::RpcClient& rpc, std::string address) {
  while (true) {
    co_await sleep_for(1s);
    VARVE_CO_RETURN_IF_ERROR(co_await rpc.call(address, rpc::ping_method, {}, node_timeout));
  }
}

Task<Result<meta::RecoverResponse>> request_recovery(Session& session,
                                                     const node::NodeConfig& coordinator,
                                                     RecoverArguments arguments) {
  rpc::RpcClient rpc(session.runtime, session.tls, {.cluster_id = session.config.cluster_id});
  const std::string address = coordinator.get_address(node::Service::control);
  meta::RecoverRequest request;
  request.set_is_confirmed(arguments.is_confirmed);
  request.set_is_forced(arguments.is_forced);
  for (const node::NodeConfig& node : session.config.nodes)
    (*request.mutable_control_addresses())[get_value(node.id)] =
        node.get_address(node::Service::control);
  std::optional<Result<meta::RecoverResponse>> response;
  std::optional<Status> ping_error;
  Condition is_done;
  TaskGroup tasks;
  tasks.spawn(store_result(rpc.call_with_message<meta::RecoverResponse>(
                               address, meta::recover_method, request, recovery_timeout),
                           response, is_done));
  tasks.spawn(store_result(wait_until_unresponsive(rpc, address), ping_error, is_done));
  while (!response && !ping_error) co_await is_done.wait();
  if (response) co_return *std::move(response);
  co_return make_error(StatusCode::kUnavailable,
                       "the node at {} has stopped responding ({}); repeat this command", address,
                       *ping_error);
}

// Changes nothing. A coordinator that is cut off takes the others for missing, so any of those that
// responds to this command is asked too. Returns the plan with the fewest missing nodes.
Task<Result<RecoveryPlan>> select_plan(Session& session, bool is_forced) {
  const RecoverArguments arguments{.is_forced = is_forced};
  RecoveryPlan best;
  VARVE_CO_ASSIGN_OR_RETURN(best.coordinator,
                            co_await select_coordinator(session, list_all_nodes(session.config)));
  VARVE_CO_ASSIGN_OR_RETURN(best.response,
                            co_await request_recovery(session, *best.coordinator, arguments));
  std::set<const node::NodeConfig*> asked_nodes{best.coordinator};
  while (!best.response.is_etcd_in_use() && asked_nodes.size() < max_coordinator_count) {
    std::vector<const node::NodeConfig*> candidates;
    for (const meta::JournalDescription& journal : best.response.journals()) {
      const node::NodeConfig* node = session.config.find_node(NodeId{journal.node_id()});
      if (!journal.loss().empty() && node != nullptr && !asked_nodes.contains(node))
        candidates.push_back(node);
    }
    const auto coordinator =
        co_await select_coordinator(session, std::move(candidates), missing_node_timeout);
    if (!coordinator.ok()) break;
    asked_nodes.insert(*coordinator);
    const auto response = co_await request_recovery(session, **coordinator, arguments);
    if (!response.ok()) continue;
    RecoveryPlan plan{*coordinator, *response};
    if (plan.response.is_etcd_in_use() || plan.count_missing_nodes() < best.count_missing_nodes())
      best = std::move(plan);
  }
  co_return best;
}

Task<Result<meta::RecoverResponse>> plan_and_request_recovery(Session& session,
                                                              RecoverArguments arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(const RecoveryPlan plan,
                            co_await select_plan(session, arguments.is_forced));
  if (!arguments.is_confirmed || plan.response.is_etcd_in_use()) co_return plan.response;
  co_return co_await request_recovery(session, *plan.coordinator, arguments);
}

// An election or a slow device can make a working etcd miss one probe.
Task<Status> check_etcd_is_unused(Session& session, bool is_forced = false) {
  MonotonicTime deadline = session.runtime.get_monotonic_time() + min_outage_duration;
  for (int failure_count = 0; session.runtime.get_monotonic_time() < deadline;
       co_await sleep_for(1s)) {
    const Result<meta::RecoverResponse> response =
        co_await plan_and_request_recovery(session, {.is_forced = is_forced});
    if (is_transient_error(response.status()) && ++failure_count <= max_probe_failure_count) {
      // The nodes need not run yet. But the exit of one says nothing about etcd.
      if (!(co_await select_coordinator(session, list_all_nodes(session.config))).ok()) break;
      deadline = session.runtime.get_monotonic_time() + min_outage_duration;
      continue;
    }
    VARVE_CO_RETURN_IF_ERROR(response);
    if (response->is_etcd_in_use()) co_return absl::FailedPreconditionError(response->refusal());
  }
  co_return Status();
}

// Returns the health, once the cluster serves or restart_timeout has passed.
Task<std::string> wait_for_restarted_nodes(Session& session) {
  const MonotonicTime deadline = session.runtime.get_monotonic_time() + restart_timeout;
  for (; session.runtime.get_monotonic_time() < deadline; co_await sleep_for(200ms)) {
    const Result<admin::ClusterStatus> status = co_await session.admin.get_status();
    if (status.ok() && status->health() != "unavailable") co_return status->health();
  }
  co_return "unavailable";
}

int64_t get_etcd_revision(const meta::JournalDescription& journal) {
  return journal.revision() -
         meta::get_revision_offset(meta::RecoveryCount{journal.recovery_count()});
}

Json convert_journals_to_json(const meta::RecoverResponse& response) {
  Json nodes = Json::array();
  for (const meta::JournalDescription& journal : response.journals()) {
    const bool has_journal = journal.revision() != 0;
    nodes.push_back({{"id", journal.node_id()},
                     {"recovery_count", has_journal ? Json(journal.recovery_count()) : Json()},
                     {"revision", has_journal ? Json(get_etcd_revision(journal)) : Json()},
                     {"key_count", has_journal ? Json(journal.key_count()) : Json()},
                     {"missing_reason", journal.loss().empty() ? Json() : Json(journal.loss())}});
  }
  return nodes;
}

void print_journals(const meta::RecoverResponse& response) {
  std::vector<TableRow> rows{{"NODE", "RECOVERY COUNT", "REVISION", "KEYS", "STATE"}};
  for (const meta::JournalDescription& journal : response.journals()) {
    const auto format_number = [&](auto number) {
      return journal.revision() == 0 ? "-" : fmt::to_string(number);
    };
    rows.push_back({fmt::to_string(journal.node_id()), format_number(journal.recovery_count()),
                    format_number(get_etcd_revision(journal)), format_number(journal.key_count()),
                    journal.loss().empty() ? "present" : "missing: " + journal.loss()});
  }
  print_table(rows);
}

std::string describe_possible_loss(const meta::RecoverResponse& response) {
  const meta::JournalDescription& source = *std::ranges::find(
      response.journals(), response.source_node_id(), &meta::JournalDescription::node_id);
  meta::JournalDescription seen = source;
  for (const meta::JournalDescription& journal : response.journals())
    seen.set_revision(std::max(seen.revision(), journal.seen_revision()));
  seen.set_recovery_count(get_value(meta::get_recovery_count(meta::Revision{seen.revision()})));
  return fmt::format(
      "The journal of node {} ends at revision {}, and the responding nodes have seen revision "
      "{}{}. "
      "The missing nodes [{}] may have had later changes. These can be lost:\n"
      "- the last changes of disks, snapshots, projects and nodes;\n"
      "- the last revocations of grants and tokens;\n"
      "- the last acknowledged writes of any disk, so `varve cluster accept-loss` then replaces "
      "each disk with a clone.",
      source.node_id(), get_etcd_revision(source), get_etcd_revision(seen),
      seen.recovery_count() == source.recovery_count() ? "" : " after a later recovery",
      fmt::join(response.excess_missing_node_ids(), ", "));
}

Task<Status> run_confirmation(Session& session) {
  admin::Change change;
  change.mutable_confirm_recovery();
  VARVE_CO_RETURN_IF_ERROR(
      co_await run_with_progress("Confirming", session.admin.apply_change(change)));
  print_result(session.is_json, {{"confirmed", true}},
               "Grants, tokens, expiry and collection are in force.");
  co_return Status();
}

Task<Status> run_recover(Session& session, const RecoverArguments& arguments) {
  if (arguments.confirms_forced_recovery) co_return co_await run_confirmation(session);
  if (arguments.is_confirmed) {
    VARVE_CO_RETURN_IF_ERROR(co_await run_with_progress(
        "Asking the nodes", check_etcd_is_unused(session, arguments.is_forced)));
  }
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::RecoverResponse response,
      co_await run_with_progress(arguments.is_confirmed ? "Rebuilding etcd" : "Asking the nodes",
                                 plan_and_request_recovery(session, arguments)));
  if (!session.is_json) print_journals(response);
  if (!response.refusal().empty()) co_return absl::FailedPreconditionError(response.refusal());
  Json result{{"nodes", convert_journals_to_json(response)},
              {"source_node", response.source_node_id()},
              {"recovered", arguments.is_confirmed},
              {"may_lose_changes", meta::may_lose_changes(response)}};
  std::string text = fmt::format(
      "\nThe journal of node {} has every acknowledged change. --yes writes it to etcd, and "
      "restarts the nodes.",
      response.source_node_id());
  if (arguments.is_confirmed) {
    const std::string health =
        co_await run_with_progress("Waiting for the nodes", wait_for_restarted_nodes(session));
    result["recovery_count"] = response.recovery_count();
    result["health"] = health;
    text = fmt::format("\nRebuilt etcd from the journal of node {}. The health is {}.",
                       response.source_node_id(), health);
  }
  if (meta::may_lose_changes(response)) {
    text = fmt::format(
        "\n{}\n{}", describe_possible_loss(response),
        arguments.is_confirmed
            ? text +
                  "\nEvery attachment is fenced, and the disks wait for `varve cluster "
                  "accept-loss`. Grants, tokens, expiry and collection are "
                  "suspended until `varve cluster recover --confirm`."
            : "\nPower off the missing nodes and the former etcd members first. --force --yes then "
              "rebuilds etcd, restarts the nodes, and fences every attachment.");
  }
  print_result(session.is_json, result, text);
  co_return Status();
}

Result<std::vector<node::Path>> replace_etcd_tokens(const node::ClusterConfig& config) {
  const std::string token = generate_etcd_token(config.cluster_id);
  std::vector<node::Path> directories;
  for (size_t number = 1;; ++number) {
    node::Path directory = config.directory / "etcd" / fmt::to_string(number);
    if (!node::is_existing_path(directory)) break;
    VARVE_RETURN_IF_ERROR(replace_etcd_token(directory, token));
    directories.push_back(std::move(directory));
  }
  if (!directories.empty()) return directories;
  return make_error(StatusCode::kFailedPrecondition,
                    "'{}' has no directory etcd/1; run this command with the directory that "
                    "`cluster init` has written",
                    config.directory.string());
}

Task<Status> run_reset_etcd(Session& session, const NoArguments& /*arguments*/) {
  VARVE_CO_RETURN_IF_ERROR(
      co_await run_with_progress("Asking the nodes", check_etcd_is_unused(session)));
  if (session.config.is_local()) {
    VARVE_CO_RETURN_IF_ERROR(co_await reset_local_etcd(session.config));
    const Json result{{"directories", Json::array()}, {"started", true}};
    print_result(session.is_json, result,
                 "Started an empty etcd. Run `varve cluster recover` next.");
    co_return Status();
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto directories, replace_etcd_tokens(session.config));
  std::string text =
      "Wrote a new token to these members' etcd.yaml. Copy each to its host, start the member "
      "without its former data, and run `varve cluster recover`:";
  for (const node::Path& directory : directories) text += "\n" + directory.string();
  const Json result{{"directories", directories}, {"started", false}};
  print_result(session.is_json, result, text);
  co_return Status();
}

}  // namespace

void add_etcd_recovery_commands(CommandLine& command_line, CLI::App& cluster_group) {
  command_line.add_command(cluster_group,
                           {"reset-etcd", "Configure an empty etcd in place of a lost one",
                            "varve cluster reset-etcd --cluster production"},
                           run_reset_etcd);
  auto [app, arguments] = command_line.add_command(
      cluster_group,
      {"recover", "Rebuild a lost etcd from the metadata journal on the nodes",
       "varve cluster recover --yes"},
      run_recover);
  auto* yes =
      app.add_flag("--yes", arguments.is_confirmed,
                   "Rebuild etcd and restart the nodes, instead of only describing the journals");
  auto* force =
      app.add_flag("--force", arguments.is_forced,
                   "Accept more missing nodes than is safe, which can lose changes and writes");
  app.add_flag("--confirm", arguments.confirms_forced_recovery,
               "After --force, let grants, tokens, expiry and collection resume")
      ->excludes(yes, force);
}

}  // namespace varve::cli
