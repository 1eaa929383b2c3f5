#include "meta/journal/recovery_plan.h"

#include <fmt/ranges.h>

#include <set>

namespace varve::meta {
namespace {

// Node records are never deleted, so a later state of the same etcd has all those of an earlier.
std::string describe_other_history(const JournalDescription& newest,
                                   const JournalsByNode& journals) {
  for (const auto& [id, journal] : journals) {
    if (journal.recovery_count() != newest.recovery_count()) continue;
    for (const NodeRecord& node : journal.nodes()) {
      if (std::ranges::count(newest.nodes(), node.id(), &NodeRecord::id) > 0) continue;
      return fmt::format(
          "nodes {} and {} have journals of different etcd clusters, as when a node with empty "
          "directories has joined an empty etcd; stop that node, and empty its directories again",
          newest.node_id(), id);
    }
  }
  return {};
}

void refuse_if_etcd_is_in_use(RecoverResponse& plan, size_t node_count) {
  const size_t user_count =
      std::ranges::count(plan.journals(), true, &JournalDescription::uses_etcd);
  if (2 * user_count <= node_count) return;
  plan.set_is_etcd_in_use(true);
  plan.set_refusal(
      fmt::format("etcd needs no recovery: {} of {} nodes are using it", user_count, node_count));
}

}  // namespace

JournalPosition get_position(const JournalDescription& journal) {
  return {RecoveryCount{journal.recovery_count()}, Revision{journal.revision()}};
}

const JournalDescription* find_newest_journal(const JournalsByNode& journals) {
  const JournalDescription* newest = nullptr;
  for (const auto& [id, journal] : journals) {
    if (journal.revision() == 0) continue;
    if (newest == nullptr || (get_position(journal) > get_position(*newest) &&
                              is_rule_enforced("meta.recovery_takes_newest_journal"))) {
      newest = &journal;
    }
  }
  return newest;
}

RecoverResponse plan_recovery(const RecoverRequest& request, const JournalsByNode& journals) {
  const JournalDescription* const newest = find_newest_journal(journals);
  std::set<uint32_t> ids;
  for (const auto& [id, address] : request.control_addresses()) ids.insert(id);
  for (const NodeRecord& node :
       (newest ? *newest : JournalDescription::default_instance()).nodes()) {
    if (node.is_removed()) {
      ids.erase(node.id());
    } else {
      ids.insert(node.id());
    }
  }
  RecoverResponse plan;
  std::vector<uint32_t> missing_ids;
  for (const uint32_t id : ids) {
    JournalDescription& journal = *plan.add_journals();
    if (const auto response = journals.find(NodeId{id}); response != journals.end()) {
      journal = response->second;
      journal.clear_nodes();
      journal.clear_revoked_names();
    } else {
      journal.set_node_id(id);
      journal.set_loss("it does not respond");
    }
    if (!journal.loss().empty()) missing_ids.push_back(id);
  }
  if (newest != nullptr) plan.set_source_node_id(newest->node_id());
  refuse_if_etcd_is_in_use(plan, ids.size());
  if (plan.is_etcd_in_use()) return plan;
  if (newest == nullptr) {
    plan.set_refusal(
        "no responding node has a metadata journal, which begins at cluster version 3");
    return plan;
  }
  plan.set_refusal(describe_other_history(*newest, journals));
  // A majority also keeps two recoveries from succeeding with the same count.
  const size_t max_missing_count =
      std::min(get_required_copy_count(newest->nodes_size()) - 1, (ids.size() - 1) / 2);
  if (plan.refusal().empty() && missing_ids.size() > max_missing_count &&
      is_rule_enforced("meta.recovery_needs_all_but_two_nodes")) {
    plan.mutable_excess_missing_node_ids()->Add(missing_ids.begin(), missing_ids.end());
    if (request.is_forced()) {
      refuse_if_etcd_is_in_use(plan, ids.size() - missing_ids.size());
      return plan;
    }
    plan.set_refusal(fmt::format(
        "nodes [{}] are missing, and at most {} may be, since they could have the only copies of "
        "the last changes; start them with their data directories, or if those are gone for good, "
        "see what --force would lose",
        fmt::join(missing_ids, ", "), max_missing_count));
    std::erase_if(missing_ids, [&](uint32_t id) {
      return std::ranges::count(newest->nodes(), id, &NodeRecord::id) > 0;
    });
    if (missing_ids.empty()) return plan;
    *plan.mutable_refusal() += fmt::format(
        ". No journal knows nodes [{}]: if they have never joined the cluster, leave them out of "
        "cluster.toml for this command",
        fmt::join(missing_ids, ", "));
  }
  return plan;
}

}  // namespace varve::meta
