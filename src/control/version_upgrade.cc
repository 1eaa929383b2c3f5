#include "control/version_upgrade.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "disk/catalog/catalog_index.h"
#include "meta/etcd_retry.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

using meta::supported_cluster_version;

// In this time, an older binary that has already passed its check of min_join_version registers.
constexpr Duration join_delay = 2s;
constexpr Duration probe_timeout = 2s;
constexpr Duration retry_delay = 100ms;

struct VersionState {
  meta::VersionRecord record;
  meta::Revision revision{};  // Of record.
  size_t node_count = 0;
  std::vector<meta::NodeRecord> older_nodes;  // Those that are not removed.
};

// The result is not stale. Waits through an etcd outage.
Task<Result<VersionState>> read_version_state(meta::MetaStore& meta) {
  const auto list_nodes = [&]() -> Task<Result<meta::ListResult>> {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                              co_await disk::read_current_revision(meta));
    co_return co_await meta.list(meta::node_key_prefix, revision);
  };
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await meta::retry_through_outage(list_nodes));
  VersionState state;
  for (const meta::KeyValue& entry : listing.entries) {
    if (entry.key == meta::cluster_version_key) {
      VARVE_CO_ASSIGN_OR_RETURN(state.record, meta::parse_version_record(entry));
      state.revision = entry.revision;
      continue;
    }
    VARVE_CO_ASSIGN_OR_RETURN(const auto node, meta::parse_versioned<meta::NodeRecord>(entry));
    ++state.node_count;
    if (meta::blocks_upgrade(node.value)) state.older_nodes.push_back(node.value);
  }
  co_return state;
}

// Returns the new revision, or kAborted if another node has changed the record.
Task<Result<meta::Revision>> commit_version_record(meta::MetaStore& meta,
                                                   meta::Revision expected_revision,
                                                   meta::VersionRecord record) {
  meta::Transaction transaction;
  transaction.put(meta::cluster_version_key, expected_revision, serialize_version_record(record));
  VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                            co_await meta::commit_transaction(meta, {}, std::move(transaction)));
  if (result.is_applied) co_return result.revision;
  co_return make_error(StatusCode::kAborted, "another node is setting the cluster version");
}

Task<Status> check_all_nodes_are_upgraded(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const VersionState state, co_await read_version_state(meta));
  if (state.older_nodes.empty() || !is_rule_enforced("control.version_waits_for_late_node"))
    co_return Status();
  co_return make_error(StatusCode::kAborted, "node {} has started an older release",
                       state.older_nodes.front().id());
}

// Release 0.2.0 has the cluster version of the previous release, but registers no incarnation.
Task<Result<std::vector<meta::NodeRecord>>> list_unsupported_nodes(meta::MetaStore& meta,
                                                                   const VersionState& state) {
  std::vector<meta::NodeRecord> nodes;
  for (const meta::NodeRecord& node : state.older_nodes) {
    const std::vector<std::string> keys{fmt::format("incarnations/{}", node.id())};
    VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await meta.get_current(keys));
    if (node.supported_version() < get_value(meta::min_running_cluster_version) ||
        !entries.front().exists()) {
      nodes.push_back(node);
    }
  }
  co_return nodes;
}

// Every release listens on its control address before it checks min_join_version.
Task<Status> check_node_is_stopped(rpc::RpcClient& rpc, const meta::NodeRecord& node,
                                   const std::string& cluster_id) {
  const std::string& address = node.control_address();
  if (!(co_await run_with_timeout(probe_timeout, Runtime::get_current().connect(address))).ok())
    co_return Status();
  BufferChain body{Buffer::copy_from(to_bytes(cluster_id))};
  const Status status =
      (co_await rpc.call(address, rpc::identify_method, std::move(body), probe_timeout)).status();
  if (absl::IsUnimplemented(status)) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "node {} at {} runs release 0.2.0 or older, beside which this release "
                         "cannot run; stop every node, and then start them all with this release",
                         node.id(), address);
  }
  if (status.ok()) co_return status;
  co_return make_error(StatusCode::kUnavailable,
                       "node {} at {} last ran release 0.2.0 or older, and accepts connections "
                       "without a valid response; end its process: {}",
                       node.id(), address, status);
}

// kAborted means that it has changed the record, after which the nodes must be checked again.
Task<Status> try_exclude_unsupported_releases(meta::MetaStore& meta, rpc::RpcClient& rpc,
                                              NodeId own_id, const std::string& cluster_id) {
  VARVE_CO_ASSIGN_OR_RETURN(const VersionState state, co_await read_version_state(meta));
  VARVE_CO_ASSIGN_OR_RETURN(const auto nodes, co_await list_unsupported_nodes(meta, state));
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(nodes.size(), 64, [&](size_t index) -> Task<Status> {
        if (NodeId{nodes[index].id()} == own_id) co_return Status();
        co_return co_await check_node_is_stopped(rpc, nodes[index], cluster_id);
      }));
  meta::VersionRecord record = state.record;
  if (state.node_count > 0)
    record.version = std::max(record.version, meta::min_running_cluster_version);
  if (!nodes.empty())
    record.min_join_version = std::max(record.min_join_version, supported_cluster_version);
  record.min_join_version = std::max(record.min_join_version, record.version);
  if (record == state.record) co_return Status();
  VARVE_CO_RETURN_IF_ERROR(co_await commit_version_record(meta, state.revision, record));
  co_return absl::AbortedError("the version record has changed");
}

}  // namespace

Task<Status> VersionUpgrade::advance_upgrade() {
  const meta::Membership& membership = context_.membership;
  if (membership.is_upgrade_complete(supported_cluster_version) ||
      (!membership.has_version(supported_cluster_version) &&
       !membership.list_nodes_that_block_upgrade().empty())) {
    co_return Status();
  }
  VARVE_CO_ASSIGN_OR_RETURN(const VersionState state, co_await read_version_state(context_.meta));
  meta::VersionRecord record = state.record;
  meta::Revision revision = state.revision;
  if (record.is_upgrade_complete()) co_return Status();
  if (record.version < supported_cluster_version) {
    if (!state.older_nodes.empty()) co_return Status();
    record.min_join_version = std::max(record.min_join_version, supported_cluster_version);
    VARVE_CO_ASSIGN_OR_RETURN(revision,
                              co_await commit_version_record(context_.meta, revision, record));
    co_await sleep_for(join_delay);
    VARVE_CO_RETURN_IF_ERROR(co_await check_all_nodes_are_upgraded(context_.meta));
    VARVE_CO_RETURN_IF_ERROR(co_await run_migrations(MigrationPhase::before_switch, revision));
    VARVE_CO_RETURN_IF_ERROR(co_await check_all_nodes_are_upgraded(context_.meta));
    record.version = supported_cluster_version;
    record.is_migrating = true;
  }
  VARVE_CO_ASSIGN_OR_RETURN(revision,
                            co_await commit_version_record(context_.meta, revision, record));
  VARVE_CO_RETURN_IF_ERROR(co_await run_migrations(MigrationPhase::after_switch, revision));
  record.is_migrating = false;
  VARVE_CO_RETURN_IF_ERROR(co_await commit_version_record(context_.meta, revision, record));
  spdlog::info("event=cluster_version_set version={}", record.version);
  co_return Status();
}

Task<Status> VersionUpgrade::run_migrations(MigrationPhase phase, meta::Revision revision) {
  // A migration decides from the view of the nodes, which must include this phase's record.
  while (context_.membership.get_revision() < revision) {
    (co_await context_.membership.refresh()).IgnoreError();
    if (context_.membership.get_revision() < revision) co_await sleep_for(retry_delay);
  }
  MigrationContext context{.node = context_};
  if (is_rule_enforced("control.migration_is_guarded"))
    context.guard = {meta::cluster_version_key, revision};
  for (const Migration& migration : migrations_) {
    if (migration.phase != phase) continue;
    const Status status =
        co_await meta::retry_through_outage([&] { return migration.run(context); });
    if (!status.ok())
      co_return make_error(status.code(), "migration={} failed: {}", migration.name, status);
    spdlog::info("event=migration_finished name={}", migration.name);
  }
  co_return Status();
}

Task<Status> join_cluster_version(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const VersionState state, co_await read_version_state(meta));
  if (state.record.min_join_version > supported_cluster_version) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "the cluster needs version {}, but this binary supports only version {}; "
                         "install a newer release",
                         state.record.min_join_version, supported_cluster_version);
  }
  if (state.node_count > 0 || state.record.version >= supported_cluster_version) co_return Status();
  const meta::VersionRecord record{supported_cluster_version, supported_cluster_version};
  // Without the marker, listing the images would read every disk's record.
  VARVE_CO_RETURN_IF_ERROR(co_await disk::complete_image_index(meta));
  VARVE_CO_RETURN_IF_ERROR(co_await commit_version_record(meta, state.revision, record));
  spdlog::info("event=cluster_version_set version={}", record.version);
  co_return Status();
}

Task<> refuse_older_peers(meta::Membership& membership, rpc::IncarnationTable& peers) {
  while (true) {
    // A binary of version 2 states no version.
    const bool is_version_stated = membership.has_version(meta::ClusterVersion::v3);
    peers.set_versions(get_value(supported_cluster_version),
                       is_version_stated ? get_value(membership.get_cluster_version()) : 0);
    if (membership.has_version(supported_cluster_version)) co_return;
    co_await membership.wait_for_change();
  }
}

Task<Status> exclude_unsupported_releases(meta::MetaStore& meta, rpc::RpcClient& rpc, NodeId own_id,
                                          std::string cluster_id) {
  const auto try_once = [&] {
    return try_exclude_unsupported_releases(meta, rpc, own_id, cluster_id);
  };
  while (true) {
    const Status status = co_await meta::retry_through_outage(try_once);
    if (!absl::IsAborted(status)) co_return status;
  }
}

}  // namespace varve::control
