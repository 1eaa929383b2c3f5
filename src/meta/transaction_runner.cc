#include "meta/transaction_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "meta/etcd_retry.h"
#include "meta/gc_epoch.h"
#include "meta/transaction_limits.h"
#include "runtime/runtime.h"

namespace varve::meta {
namespace {

// After this many conflicts, the writers of a key spread their attempts.
constexpr uint64_t max_immediate_retry_count = 3;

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
  if (!has_changed_key) return;
  // No key records the revision of a deletion, but that of the response is no earlier.
  if (revision == Revision{}) revision = result.revision;
  result = {.is_applied = true, .revision = revision, .was_resent = true};
}

Status check_scope(const TransactionScope& scope, const CommitResult& result) {
  VARVE_RETURN_IF_ERROR(scope.guard.check_result(result));
  const auto epoch = std::ranges::find(result.current_values, gc_epoch_key, &KeyValue::key);
  if (!scope.gc_epoch || epoch == result.current_values.end() ||
      epoch->revision == static_cast<Revision>(*scope.gc_epoch)) {
    return {};
  }
  return make_error(StatusCode::kAborted, "another epoch has followed gc_epoch={}",
                    *scope.gc_epoch);
}

bool changes_compared_key(const Transaction& transaction) {
  return std::ranges::any_of(transaction.mutations, [&](const Transaction::Mutation& mutation) {
    return std::ranges::count(transaction.comparisons, mutation.key,
                              &Transaction::Comparison::key) > 0;
  });
}

}  // namespace

Task<Result<CommitResult>> commit_transaction(MetaStore& meta, TransactionScope scope,
                                              Transaction transaction) {
  VARVE_CHECK(!transaction.mutations.empty(), "a transaction with comparison_count={} is read-only",
              transaction.comparisons.size());
  scope.guard.add_comparison(transaction);
  if (scope.gc_epoch) require_gc_epoch(transaction, *scope.gc_epoch);
  const std::string& first_key = transaction.mutations.front().key;
  const size_t operation_count =
      std::max(transaction.comparisons.size(), transaction.mutations.size());
  if (operation_count > max_guarded_operation_count) {
    co_return make_error(StatusCode::kInvalidArgument,
                         "the transaction for key={} has operation_count={}, above the limit={}",
                         first_key, operation_count, max_guarded_operation_count);
  }
  for (uint64_t failure_count = 0;; ++failure_count) {
    Result<CommitResult> result = co_await meta.commit(transaction);
    if (result.ok()) {
      result->was_resent = failure_count > 0;
      if (result->was_resent && !result->is_applied)
        detect_earlier_application(transaction, *result);
      VARVE_CO_RETURN_IF_ERROR(check_scope(scope, *result));
      co_return result;
    }
    // etcd refuses every copy alike, so none has been applied.
    if (absl::IsInvalidArgument(result.status())) {
      co_return make_error(StatusCode::kInvalidArgument,
                           "etcd refuses the transaction for key={}: {}", first_key,
                           result.status());
    }
    if (failure_count == 0)
      spdlog::warn("resending an etcd transaction: key={} error={}", first_key, result.status());
    co_await sleep_for(compute_retry_delay(failure_count));
  }
}

Task<Result<Revision>> run_transaction(MetaStore& meta, TransactionScope scope,
                                       TransactionBody body) {
  std::vector<KeyValue> snapshot;
  bool may_be_repeated = false;
  uint64_t conflict_count = 0;
  uint64_t read_failure_count = 0;
  while (true) {
    Attempt attempt(meta, std::exchange(snapshot, {}), may_be_repeated);
    const Status status = co_await body(attempt);
    if (scope.waits_for_etcd && is_transient_error(attempt.read_error_)) {
      co_await wait_after_failure(attempt.read_error_, read_failure_count++);
      continue;
    }
    if (!attempt.has_conflict_) {
      VARVE_CO_RETURN_IF_ERROR(status);
      VARVE_CO_RETURN_IF_ERROR(attempt.read_error_);
      if (attempt.transaction_.mutations.empty()) co_return Revision{};
      // Otherwise a delayed copy of the commit could be applied again at any later time.
      VARVE_CHECK(changes_compared_key(attempt.transaction_),
                  "the transaction that writes key={} has read none of the keys that it writes",
                  attempt.transaction_.mutations.front().key);
      VARVE_CO_ASSIGN_OR_RETURN(
          CommitResult result,
          co_await commit_transaction(meta, scope, std::move(attempt.transaction_)));
      if (result.is_applied) co_return result.revision;
      may_be_repeated |= result.was_resent;
      snapshot = std::move(result.current_values);
    }
    if (++conflict_count <= max_immediate_retry_count) continue;
    snapshot.clear();
    const Duration max_delay = compute_retry_delay(conflict_count - max_immediate_retry_count - 1);
    co_await sleep_for(Duration(Runtime::get_current().get_random() % max_delay.count()));
  }
}

Task<Result<std::vector<KeyValue>>> Attempt::read_many(std::vector<std::string> keys) {
  const auto find_entry = [this](const std::string& key) {
    return std::ranges::find(snapshot_, key, &KeyValue::key);
  };
  const auto is_missing = [&](const std::string& key) {
    return find_entry(key) == snapshot_.end();
  };
  if (std::ranges::any_of(keys, is_missing))
    VARVE_CO_RETURN_IF_ERROR(co_await replace_snapshot(keys));
  std::vector<KeyValue> entries;
  for (const std::string& key : keys) {
    entries.push_back(*find_entry(key));
    add_comparison({key, entries.back().revision});
  }
  co_return entries;
}

Task<Result<KeyValue>> Attempt::read(std::string key) {
  std::vector<std::string> keys{std::move(key)};
  VARVE_CO_ASSIGN_OR_RETURN(std::vector<KeyValue> entries, co_await read_many(std::move(keys)));
  co_return std::move(entries.front());
}

// The keys of the earlier reads are read again, which shows whether their values are still current.
Task<Status> Attempt::replace_snapshot(std::vector<std::string> keys) {
  for (const Transaction::Comparison& comparison : transaction_.comparisons) {
    if (std::ranges::count(keys, comparison.key) == 0) keys.push_back(comparison.key);
  }
  if (keys.size() > max_guarded_operation_count) {
    read_error_ = make_error(StatusCode::kInvalidArgument,
                             "a transaction reads key_count={}, above the limit={}", keys.size(),
                             max_guarded_operation_count);
    co_return read_error_;
  }
  Result<std::vector<KeyValue>> entries = co_await meta_.get_current(std::move(keys));
  read_error_.Update(entries.status());
  VARVE_CO_ASSIGN_OR_RETURN(snapshot_, std::move(entries));
  for (const auto& [key, expected_revision] : transaction_.comparisons) {
    if (std::ranges::find(snapshot_, key, &KeyValue::key)->revision == expected_revision) continue;
    has_conflict_ = true;
    co_return make_error(StatusCode::kAborted, "key={} has changed during the transaction", key);
  }
  co_return Status();
}

void Attempt::add_transaction(Transaction transaction) {
  for (Transaction::Comparison& comparison : transaction.comparisons)
    add_comparison(std::move(comparison));
  for (Transaction::Mutation& mutation : transaction.mutations) add_mutation(std::move(mutation));
}

Task<Result<bool>> Attempt::add_first_effect(const OperationGuard& guard, std::string effect) {
  if (guard.effect_key.empty()) co_return true;
  if (may_be_repeated_) {
    VARVE_CO_ASSIGN_OR_RETURN(const KeyValue earlier_effect, co_await read(guard.effect_key));
    if (earlier_effect.exists()) co_return false;
  }
  put(guard.effect_key, std::move(effect));
  co_return true;
}

void Attempt::add_comparison(Transaction::Comparison comparison) {
  const auto existing =
      std::ranges::find(transaction_.comparisons, comparison.key, &Transaction::Comparison::key);
  if (existing == transaction_.comparisons.end()) {
    transaction_.comparisons.push_back(std::move(comparison));
  } else if (existing->expected_revision != comparison.expected_revision) {
    has_conflict_ = true;
  }
}

void Attempt::add_mutation(Transaction::Mutation mutation) {
  std::erase_if(transaction_.mutations,
                [&](const Transaction::Mutation& earlier) { return earlier.key == mutation.key; });
  transaction_.mutations.push_back(std::move(mutation));
}

}  // namespace varve::meta
