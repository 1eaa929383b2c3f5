#include "disk/catalog/record_committer.h"

#include <set>

namespace varve::disk {

Task<Result<meta::Revision>> RecordCommitter::commit(meta::Transaction transaction) {
  const Future<Result<meta::Revision>> result;
  queue_.push_back({std::move(transaction), result});
  if (tasks_.empty()) tasks_.spawn(commit_queued_changes());
  co_return co_await result.wait_for_value();
}

Task<> RecordCommitter::commit_queued_changes() {
  while (!queue_.empty()) {
    std::vector<Change> changes;
    size_t operation_count = 1;  // That of the stream's record.
    std::set<std::string> keys;
    while (!queue_.empty()) {
      const meta::Transaction& next = queue_.front().transaction;
      operation_count += std::max(next.comparisons.size(), next.mutations.size());
      if (operation_count > meta::max_transaction_operation_count) break;
      // etcd rejects a transaction that mutates a key twice.
      const auto add_key = [&](const auto& mutation) { return keys.insert(mutation.key).second; };
      if (!std::ranges::all_of(next.mutations, add_key) && !changes.empty()) break;
      changes.push_back(std::move(queue_.front()));
      queue_.pop_front();
    }
    co_await commit_changes(changes);
  }
}

Task<> RecordCommitter::commit_changes(std::span<const Change> changes) {
  meta::Transaction merged;
  for (const Change& change : changes) {
    std::ranges::copy(change.transaction.comparisons, std::back_inserter(merged.comparisons));
    std::ranges::copy(change.transaction.mutations, std::back_inserter(merged.mutations));
  }
  const Result<meta::Revision> revision = co_await writer_.commit(std::move(merged), std::nullopt);
  if (absl::IsAborted(revision.status()) && changes.size() > 1) {
    co_await commit_changes(changes.first(changes.size() / 2));
    co_await commit_changes(changes.subspan(changes.size() / 2));
    co_return;
  }
  for (const Change& change : changes) change.result.set_value(revision);
}

}  // namespace varve::disk
