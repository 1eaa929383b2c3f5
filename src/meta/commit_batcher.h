#pragma once

#include <deque>
#include <memory>

#include "meta/meta_store.h"
#include "runtime/task_group.h"

namespace varve::meta {

// Merges concurrent transactions into few, since etcd's cost is mostly per request.
// Invariant: two transactions are merged only if neither mutates a key that the other compares.
// Thread: owned by one event loop.
class CommitBatcher {
 public:
  explicit CommitBatcher(MetaStore& meta) : meta_(meta) {}

  // Like commit_until_settled, for a transaction with small values. After an ambiguous reply,
  // is_applied can also be false because a key of another merged transaction has changed since.
  Task<CommitResult> commit(Transaction transaction);

 private:
  struct Request {
    Transaction transaction;
    std::optional<CommitResult> result;
    Condition has_result;
  };
  using Requests = std::vector<std::shared_ptr<Request>>;

  Task<> commit_queued_requests();
  // Removes the requests that it adds to merged from the queue.
  Requests take_batch(Transaction& merged);
  void finish_batch(const Requests& batch, const CommitResult& result);

  MetaStore& meta_;
  std::deque<std::weak_ptr<Request>> queue_;  // A cancelled request has expired.
  TaskGroup tasks_;
};

}  // namespace varve::meta
