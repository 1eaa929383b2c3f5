#include "meta/transactions.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/scheduler.h"

namespace varve::meta {

namespace {

constexpr Duration min_retry_delay = 10ms;
constexpr Duration max_retry_delay = 500ms;

// Sets result.is_applied if result.current_values show the effect of transaction.
void detect_earlier_application(const Transaction& transaction, CommitResult& result) {
  bool has_changed_key = false;
  Revision revision{};
  for (const Transaction::Mutation& mutation : transaction.mutations) {
    const auto comparison =
        std::ranges::find(transaction.comparisons, mutation.key, &Transaction::Comparison::key);
    // Such a key is guarded by another one, and its current value is not reported.
    if (comparison == transaction.comparisons.end()) continue;
    const KeyValue& current =
        result.current_values.at(comparison - transaction.comparisons.begin());
    const bool has_changed = current.revision != comparison->expected_revision;
    // A put always changes the revision, even if it writes the previous value again.
    const bool has_effect =
        mutation.value ? has_changed && current.exists() && current.value == *mutation.value
                       : !current.exists();
    if (!has_effect) return;
    has_changed_key |= has_changed;
    revision = std::max(revision, current.revision);
  }
  if (has_changed_key) result = {.is_applied = true, .revision = revision};
}

}  // namespace

Task<CommitResult> commit_until_settled(MetaStore& meta, Transaction transaction) {
  VARVE_CHECK(!transaction.mutations.empty(), "a transaction with comparison_count={} is read-only",
              transaction.comparisons.size());
  bool is_ambiguous = false;
  for (Duration delay = min_retry_delay;; delay = std::min(2 * delay, max_retry_delay)) {
    Result<CommitResult> result = co_await meta.commit(transaction);
    if (result.ok()) {
      if (is_ambiguous && !result->is_applied) detect_earlier_application(transaction, *result);
      co_return *std::move(result);
    }
    if (!std::exchange(is_ambiguous, true)) {
      spdlog::warn("resending an etcd transaction: key={} error={}",
                   transaction.mutations.front().key, result.status());
    }
    co_await sleep_for(delay);
  }
}

}  // namespace varve::meta
