#include "control/version_upgrade.h"

#include <spdlog/spdlog.h>

#include "meta/cluster/membership.h"
#include "meta/transactions.h"
#include "runtime/runtime.h"

namespace varve::control {
namespace {

using meta::supported_cluster_version;

struct VersionState {
  meta::VersionRecord record;
  meta::Revision revision{};  // Of record.
  size_t node_count = 0;
  bool has_older_node = false;
};

// The state is exact at revision, or a hint if that is zero.
Task<Result<VersionState>> read_version_state(meta::MetaStore& meta, meta::Revision revision = {}) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await meta.list(meta::node_key_prefix, revision));
  VersionState state;
  for (const meta::KeyValue& entry : listing.entries) {
    if (entry.key == meta::cluster_version_key) {
      VARVE_CO_ASSIGN_OR_RETURN(state.record, meta::parse_version_record(entry));
      state.revision = entry.revision;
      continue;
    }
    VARVE_CO_ASSIGN_OR_RETURN(const auto node, meta::parse_versioned<meta::NodeRecord>(entry));
    ++state.node_count;
    state.has_older_node |= !node.value.is_removed() &&
                            node.value.supported_version() < get_value(supported_cluster_version);
  }
  co_return state;
}

// Returns the state at the commit, or nullopt if another node has changed the record.
Task<Result<std::optional<VersionState>>> commit_version_record(meta::MetaStore& meta,
                                                                meta::Revision expected_revision,
                                                                meta::VersionRecord record) {
  meta::Transaction transaction;
  if (record.min_join_version == meta::ClusterVersion::v1) {
    transaction.remove(meta::cluster_version_key, expected_revision);
  } else {
    transaction.put(meta::cluster_version_key, expected_revision, serialize_version_record(record));
  }
  const meta::CommitResult result = co_await commit_until_settled(meta, std::move(transaction));
  if (!result.is_applied) co_return std::nullopt;
  co_return co_await read_version_state(meta, result.revision);
}

}  // namespace

Task<Status> raise_cluster_version(meta::MetaStore& meta, Duration join_delay) {
  VARVE_CO_ASSIGN_OR_RETURN(std::optional<VersionState> state, co_await read_version_state(meta));
  meta::VersionRecord record = state->record;
  const bool is_being_raised = record.min_join_version > record.version;
  if (record.version >= supported_cluster_version || (state->has_older_node && !is_being_raised)) {
    co_return Status();
  }
  record.min_join_version = supported_cluster_version;
  if (!is_being_raised) {
    VARVE_CO_ASSIGN_OR_RETURN(state, co_await commit_version_record(meta, state->revision, record));
  }
  if (state && state->node_count > 0) {
    co_await sleep_for(join_delay);
    // The second commit provides a revision at which the nodes are current.
    VARVE_CO_ASSIGN_OR_RETURN(state, co_await commit_version_record(meta, state->revision, record));
  }
  if (!state) co_return Status();
  if (!state->has_older_node) record.version = supported_cluster_version;
  record.min_join_version = record.version;
  VARVE_CO_ASSIGN_OR_RETURN(state, co_await commit_version_record(meta, state->revision, record));
  if (state) spdlog::info("event=cluster_version_set version={}", record.version);
  co_return Status();
}

Task<Status> join_cluster_version(meta::MetaStore& meta) {
  VARVE_CO_ASSIGN_OR_RETURN(const VersionState state, co_await read_version_state(meta));
  if (state.node_count == 0) VARVE_CO_RETURN_IF_ERROR(co_await raise_cluster_version(meta, 0s));
  std::vector<std::string> keys{meta::cluster_version_key};
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await meta.get_current(std::move(keys)));
  VARVE_CO_ASSIGN_OR_RETURN(const auto record, meta::parse_version_record(entries.front()));
  if (record.min_join_version > supported_cluster_version) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "the cluster needs version {}, but this binary supports only version {}; "
                         "install a newer release",
                         record.min_join_version, supported_cluster_version);
  }
  if (state.node_count == 0 && record.version < supported_cluster_version) {
    co_return make_error(StatusCode::kAborted, "another node is setting the cluster version");
  }
  co_return Status();
}

}  // namespace varve::control
