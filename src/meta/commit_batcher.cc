#include "meta/commit_batcher.h"

#include <algorithm>

#include "meta/transaction_limits.h"
#include "meta/transaction_runner.h"

namespace varve::meta {
namespace {

bool mutates_key(const Transaction& transaction, const std::string& key) {
  return std::ranges::count(transaction.mutations, key, &Transaction::Mutation::key) > 0;
}

bool compares_key(const Transaction& transaction, const std::string& key) {
  return std::ranges::count(transaction.comparisons, key, &Transaction::Comparison::key) > 0;
}

// Returns false, and leaves merged unchanged, if addition conflicts with it or does not fit.
bool try_merge(Transaction& merged, TransactionBudget& budget, const Transaction& addition) {
  Transaction new_operations;
  for (const Transaction::Mutation& mutation : addition.mutations) {
    const auto existing =
        std::ranges::find(merged.mutations, mutation.key, &Transaction::Mutation::key);
    if (existing == merged.mutations.end()) {
      new_operations.mutations.push_back(mutation);
    } else if (existing->value != mutation.value || compares_key(merged, mutation.key) ||
               compares_key(addition, mutation.key)) {
      return false;
    }
  }
  for (const Transaction::Comparison& comparison : addition.comparisons) {
    const auto existing =
        std::ranges::find(merged.comparisons, comparison.key, &Transaction::Comparison::key);
    if (existing == merged.comparisons.end()) {
      new_operations.comparisons.push_back(comparison);
    } else if (existing->expected_revision != comparison.expected_revision ||
               mutates_key(merged, comparison.key) || mutates_key(addition, comparison.key)) {
      return false;
    }
  }
  if (!budget.try_add(new_operations)) return false;
  std::ranges::move(new_operations.comparisons, std::back_inserter(merged.comparisons));
  std::ranges::move(new_operations.mutations, std::back_inserter(merged.mutations));
  return true;
}

// Returns the failure of transaction, or nullopt if all its comparisons hold for values.
std::optional<CommitResult> find_conflict(const Transaction& transaction,
                                          const std::vector<KeyValue>& values) {
  CommitResult result;
  bool has_conflict = false;
  for (const auto& [key, expected_revision] : transaction.comparisons) {
    result.current_values.push_back(*std::ranges::find(values, key, &KeyValue::key));
    has_conflict |= result.current_values.back().revision != expected_revision;
  }
  if (!has_conflict) return std::nullopt;
  return result;
}

}  // namespace

CommitBatcher::CommitBatcher(MetaStore& meta)
    : CommitBatcher(std::bind_front(commit_transaction, std::ref(meta), TransactionScope())) {}

Task<Result<CommitResult>> CommitBatcher::commit(Transaction transaction) {
  const auto request = std::make_shared<Request>();
  request->transaction = std::move(transaction);
  std::erase_if(queue_, [](const auto& queued) { return queued.expired(); });
  queue_.push_back(request);
  if (tasks_.empty()) tasks_.spawn(commit_queued_requests());
  while (!request->result) co_await request->has_result.wait();
  co_return *request->result;
}

Task<> CommitBatcher::commit_queued_requests() {
  while (!queue_.empty()) {
    co_await Scheduler::get_current().wait_for_end_of_iteration();
    Transaction merged;
    const Requests batch = take_batch(merged);
    if (batch.empty()) continue;
    const Result<CommitResult> result = co_await commit_merged_(std::move(merged));
    if (batch.size() == 1 || !absl::IsInvalidArgument(result.status())) {
      finish_batch(batch, result);
      continue;
    }
    // etcd has refused the batch for one member, or has a lower limit than its default.
    for (const std::shared_ptr<Request>& request : batch) {
      if (request.use_count() == 1) continue;  // Its caller has been cancelled.
      const Result<CommitResult> single_result = co_await commit_merged_(request->transaction);
      finish_batch({request}, single_result);
    }
  }
}

CommitBatcher::Requests CommitBatcher::take_batch(Transaction& merged) {
  Requests batch;
  TransactionBudget budget;
  for (; !queue_.empty(); queue_.pop_front()) {
    std::shared_ptr<Request> request = queue_.front().lock();
    if (request == nullptr) continue;
    if (!try_merge(merged, budget, request->transaction)) break;
    batch.push_back(std::move(request));
  }
  return batch;
}

void CommitBatcher::finish_batch(const Requests& batch, const Result<CommitResult>& result) {
  for (const std::shared_ptr<Request>& request : batch) {
    if (!result.ok() || result->is_applied) {
      request->result = result;
    } else if (auto conflict = find_conflict(request->transaction, result->current_values)) {
      request->result = *std::move(conflict);
    }
    if (request->result) {
      request->has_result.notify_all();
    } else {
      queue_.push_back(request);
    }
  }
}

}  // namespace varve::meta
