#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "meta/meta_store.h"
#include "runtime/task_group.h"

namespace varve::meta {

// Merges concurrent transactions into few, since etcd's cost is mostly per request.
// Invariant: two transactions are merged only if neither mutates a key that the other uses,
// except that both may make the same mutation of a key that neither compares.
// Thread: owned by one event loop.
class CommitBatcher {
 public:
  // Settles a transaction like commit_transaction, and may add one comparison and mutation to it.
  using CommitFunction = std::function<Task<Result<CommitResult>>(Transaction)>;

  explicit CommitBatcher(CommitFunction commit_merged) : commit_merged_(std::move(commit_merged)) {}
  explicit CommitBatcher(MetaStore& meta);

  // Like commit_transaction, for a transaction with small values. After an ambiguous reply,
  // is_applied can also be false because a key of another merged transaction has changed since.
  Task<Result<CommitResult>> commit(Transaction transaction);

 private:
  struct Request {
    Transaction transaction;
    std::optional<Result<CommitResult>> result;
    Condition has_result;
  };
  using Requests = std::vector<std::shared_ptr<Request>>;

  Task<> commit_queued_requests();
  // Removes the requests that it adds to merged from the queue.
  Requests take_batch(Transaction& merged);
  void finish_batch(const Requests& batch, const Result<CommitResult>& result);

  CommitFunction commit_merged_;
  std::deque<std::weak_ptr<Request>> queue_;  // A cancelled request has expired.
  TaskGroup tasks_;
};

}  // namespace varve::meta
