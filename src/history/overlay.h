#pragma once

#include "history/history_context.h"
#include "history/history_entry.h"
#include "history/map_stack.h"

namespace varve::history {

// Applies entries, at most about one chunk of them, to stack. Their block updates become a new
// run, and runs are merged so that a look-up searches only a few. It reads nothing from the store.
Task<Status> apply_entries(HistoryContext& context, std::span<const HistoryEntry> entries,
                           MapStack& stack);

}  // namespace varve::history
