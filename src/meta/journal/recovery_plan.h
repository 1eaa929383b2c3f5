#pragma once

#include <map>

#include "meta/journal/journal_protocol.h"

namespace varve::meta {

using JournalsByNode = std::map<NodeId, JournalDescription>;

JournalPosition get_position(const JournalDescription& journal);
// Returns null if no node has a journal.
const JournalDescription* find_newest_journal(const JournalsByNode& journals);

// Decides whether the newest of journals, the responses of the nodes, must have every change that
// was acted on. The configuration counts too, since all journals may lack a node that has just
// joined. The result has no recovery_count.
RecoverResponse plan_recovery(const RecoverRequest& request, const JournalsByNode& journals);

inline bool may_lose_changes(const RecoverResponse& plan) {
  return !plan.excess_missing_node_ids().empty();
}

}  // namespace varve::meta
