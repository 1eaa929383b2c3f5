#include "meta/cluster/rollback_check.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"
#include "base/slices.h"
#include "meta/cluster/membership.h"
#include "meta/cluster/progress_file.h"
#include "meta/etcd_retry.h"
#include "meta/transaction_limits.h"
#include "meta/transactions.h"
#include "rpc/rpc_client.h"
#include "runtime/combinators.h"

namespace varve::meta {
namespace {

// A start waits this long for a peer that is paused or cut off.
constexpr Duration exchange_timeout = 500ms;
constexpr Duration check_interval = 100ms;
// While a node refuses etcd, it sends a request to every peer this often.
constexpr Duration refusal_interval = 1s;

Status make_refusal(std::string_view evidence) {
  return make_error(StatusCode::kUnavailable,
                    "etcd has lost changes, as after the restore of a snapshot: {}. Varve does not "
                    "use it, since disks would lose writes. Start etcd's members with their newest "
                    "data, or rebuild it with `varve cluster recover`",
                    evidence);
}

// Describes a change of expected_progress that etcd lacks now. The result is empty if it has all.
Task<Result<std::string>> describe_lost_change(
    MetaStore& meta, std::vector<std::pair<NodeId, EtcdProgress>> expected_progress) {
  for (const auto slice :
       split_into_slices(std::span(expected_progress), max_guarded_operation_count - 1)) {
    std::vector<std::string> keys;
    for (const auto& [id, progress] : slice) keys.push_back(get_identity_key(id));
    VARVE_CO_ASSIGN_OR_RETURN(const ListResult snapshot,
                              co_await meta.get_current_snapshot(std::move(keys)));
    for (size_t index = 0; index < slice.size(); ++index) {
      const auto& [id, progress] = slice[index];
      if (snapshot.revision < progress.revision) {
        co_return fmt::format("it is at revision={}, but node {} has seen revision={}",
                              snapshot.revision, id, progress.revision);
      }
      if (snapshot.entries[index].revision < progress.identity_revision) {
        co_return fmt::format("it lacks the change that node {} made at revision={}", id,
                              progress.identity_revision);
      }
    }
  }
  co_return std::string();
}

}  // namespace

RollbackCheck::RollbackCheck(NodeId node_id, Services services,
                             std::vector<std::string> directories)
    : node_id_(node_id),
      services_(std::move(services)),
      directories_(std::move(directories)),
      floored_store_(services_.create_store()),
      unfloored_store_(services_.create_store()) {
  floored_store_->set_floor(&services_.floor);
  services_.server.register_message_handler<ProgressReport>(
      exchange_progress_method, std::bind_front(&RollbackCheck::handle_exchange, this));
}

// Only the first directory is written, but another may have been the first at an earlier start.
Task<> RollbackCheck::load_saved_progress() {
  if (!is_rule_enforced("meta.progress_outlives_process")) co_return;
  for (const std::string& directory : directories_) {
    const EtcdProgress progress =
        co_await load_progress(services_.runtime.get_file_system(), directory);
    if (!precedes_recovery(progress.revision)) services_.floor.raise_to(progress);
  }
}

Task<> RollbackCheck::wait_until_etcd_is_accepted() {
  const auto ask_peers_and_etcd = [this]() -> Task<Result<Verdict>> {
    VARVE_CO_RETURN_IF_ERROR(co_await exchange_progress());
    co_return co_await check_etcd();
  };
  while (true) {
    const Result<Verdict> verdict = co_await retry_through_outage(ask_peers_and_etcd);
    if (verdict.ok() && verdict->refusal.ok()) break;
    if (verdict.ok() && verdict->passes_floor) co_await raise_floor_to_newer_member();
    co_await sleep_for(refusal_interval);
  }
  services_.floor.set_is_etcd_accepted(true);
}

// A report alone must not raise the floor, which could then never follow a salvage.
Task<> RollbackCheck::raise_floor_to_newer_member() {
  RevisionFloor peer_floor(node_id_);
  for (const auto& [id, progress] : unverified_progress_)
    peer_floor.raise_to({.revision = progress.revision});
  const std::unique_ptr<MetaStore> store = services_.create_store();
  store->set_floor(&peer_floor);
  std::vector<std::string> keys{get_identity_key(node_id_)};
  const Result<ListResult> snapshot = co_await store->get_current_snapshot(std::move(keys));
  if (snapshot.ok()) services_.floor.raise_to({.revision = snapshot->revision});
}

Task<Status> RollbackCheck::watch_for_rollback() {
  TaskGroup saver;
  if (!directories_.empty()) {
    saver.spawn(save_progress_continually(services_.runtime.get_file_system(), directories_.front(),
                                          services_.floor));
  }
  // add_report notifies it too.
  Condition& needs_check = services_.session.get_outage_condition();
  for (;; co_await sleep_for(check_interval)) {
    // A store of the session that gets responses has an etcd that passes the floor.
    while (!services_.session.lacks_etcd() && unverified_progress_.empty() &&
           services_.session.get_refusal().ok()) {
      co_await needs_check.wait();
    }
    const Result<Verdict> verdict = co_await check_etcd();
    if (verdict.ok() && verdict->refusal.ok()) continue;
    if (verdict.ok() && verdict->passes_floor) {
      services_.floor.set_is_etcd_accepted(false);
      co_return absl::AbortedError(verdict->refusal.message());
    }
    if (verdict.ok()) (co_await exchange_progress()).IgnoreError();
    co_await sleep_for(refusal_interval);
  }
}

Task<Result<RollbackCheck::Verdict>> RollbackCheck::check_etcd() {
  std::vector<std::pair<NodeId, EtcdProgress>> expected_progress{
      {node_id_, services_.floor.get_progress()}};
  std::ranges::copy(unverified_progress_, std::back_inserter(expected_progress));
  Result<std::string> lost_change =
      co_await describe_lost_change(*floored_store_, expected_progress);
  Verdict verdict{.passes_floor = lost_change.ok()};
  if (!lost_change.ok())
    lost_change = co_await describe_lost_change(*unfloored_store_, expected_progress);
  VARVE_CO_RETURN_IF_ERROR(lost_change);
  if (lost_change->empty()) {
    for (const auto& [id, progress] : expected_progress) {
      const auto entry = unverified_progress_.find(id);
      if (entry != unverified_progress_.end() && entry->second == progress)
        unverified_progress_.erase(entry);
    }
  } else {
    verdict.refusal = make_refusal(*lost_change);
  }
  const bool was_accepted = services_.session.get_refusal().ok();
  if (was_accepted && !verdict.refusal.ok())
    spdlog::error("event=etcd_refused error=\"{}\"", verdict.refusal);
  if (!was_accepted && verdict.refusal.ok()) spdlog::info("event=etcd_accepted");
  services_.session.set_refusal(verdict.refusal);
  co_return verdict;
}

// An older etcd lists fewer nodes, but a node that it lacks refuses it too, or asks the others.
Task<Status> RollbackCheck::exchange_progress() {
  VARVE_CO_ASSIGN_OR_RETURN(const ListResult nodes,
                            co_await unfloored_store_->list(node_key_prefix));
  // A connection from before the registration states no incarnation, so none may be kept.
  rpc::RpcClient rpc(services_.runtime, services_.tls, {.cluster_id = services_.cluster_id});
  std::vector<Task<Result<ProgressReport>>> calls;
  for (const KeyValue& entry : nodes.entries) {
    // One key with this prefix holds the cluster version instead of a record.
    const Result<Versioned<NodeRecord>> node = parse_versioned<NodeRecord>(entry);
    if (!node.ok() || node->value.is_removed() || NodeId{node->value.id()} == node_id_) continue;
    calls.push_back(rpc.call_with_message<ProgressReport>(node->value.control_address(),
                                                          exchange_progress_method, create_report(),
                                                          exchange_timeout));
  }
  for (const Result<ProgressReport>& report : co_await wait_for_all(std::move(calls))) {
    if (report.ok()) add_report(*report);
  }
  co_return Status();
}

Task<Result<ProgressReport>> RollbackCheck::handle_exchange(ProgressReport report) {
  add_report(report);
  co_return create_report();
}

bool RollbackCheck::precedes_recovery(Revision revision) const {
  return get_recovery_count(revision) < services_.recovery_count;
}

// A report replaces a higher one, since an operator may have deleted the peer's file.
void RollbackCheck::add_report(const ProgressReport& report) {
  if (!is_rule_enforced("meta.peers_share_progress")) return;
  if (precedes_recovery(Revision{report.revision()})) return;
  unverified_progress_[NodeId{report.node_id()}] = {Revision{report.revision()},
                                                    Revision{report.identity_revision()}};
  services_.session.get_outage_condition().notify_all();
}

ProgressReport RollbackCheck::create_report() const {
  const EtcdProgress progress = services_.floor.get_progress();
  ProgressReport report;
  report.set_node_id(get_value(node_id_));
  report.set_revision(get_value(progress.revision));
  report.set_identity_revision(get_value(progress.identity_revision));
  return report;
}

}  // namespace varve::meta
