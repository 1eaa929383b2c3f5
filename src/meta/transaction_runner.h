#pragma once

// The way to change etcd. run_transaction reads, decides and writes:
//
//   co_await run_transaction(meta, {.guard = guard}, [&](Attempt& attempt) -> Task<Status> {
//     VARVE_CO_ASSIGN_OR_RETURN(auto node, co_await attempt.read_message<NodeRecord>(key));
//     node.value.set_is_draining(true);
//     attempt.put_message(key, node.value);
//     co_return Status();
//   });
//
// commit_transaction is its second half, for a writer that keeps the revisions of its keys.

#include <algorithm>
#include <functional>

#include "meta/operation_guard.h"
#include "meta/transactions.h"

namespace varve::meta {

// The conditions of a transaction, besides its own comparisons.
struct TransactionScope {
  // The transaction fails with kCancelled once the operation has ended.
  OperationGuard guard = {};
  // For a transaction that publishes a root. It fails with kAborted once another epoch has begun.
  std::optional<GcEpoch> gc_epoch = {};
  // If true, run_transaction repeats its body after a failed read of etcd, instead of failing.
  bool waits_for_etcd = false;
};

// Resends transaction, which has at least one mutation, until etcd responds. Afterwards no copy of
// it can be applied any more, provided that it changes a key that it compares. The errors are those
// of scope, and kInvalidArgument if etcd refuses the transaction for its size or form.
// If a copy was unanswered and the response is a failed comparison, the result is is_applied when
// every key that it compares and mutates holds exactly the transaction's value. If another writer
// has replaced those values since, is_applied is false and was_resent is true: a caller for which
// that matters decides from current_values.
Task<Result<CommitResult>> commit_transaction(MetaStore& meta, TransactionScope scope,
                                              Transaction transaction);

class Attempt;
using TransactionBody = std::function<Task<Status>(Attempt&)>;

// Runs body, and commits its writes if no key that it has read has changed. Otherwise it runs body
// again. Returns the revision of the writes, or zero if body made none. An error of body ends the
// transaction without its writes. body may be a coroutine lambda.
Task<Result<Revision>> run_transaction(MetaStore& meta, TransactionScope scope,
                                       TransactionBody body);

// One run of a TransactionBody. Invariant: the values of all its reads were current at one instant
// during run_transaction. A read that cannot keep this fails; the body must return that error, and
// then runs again. Reads do not see the attempt's own writes, and must not overlap each other.
class Attempt {
 public:
  // The result has one element per key, in order. An attempt can read about 120 keys in all.
  Task<Result<std::vector<KeyValue>>> read_many(std::vector<std::string> keys);
  Task<Result<KeyValue>> read(std::string key);
  template <typename Message>
  Task<Result<Versioned<Message>>> read_message(std::string key) {
    VARVE_CO_ASSIGN_OR_RETURN(const KeyValue entry, co_await read(std::move(key)));
    co_return parse_versioned<Message>(entry);
  }

  // Of the keys that an attempt writes, it must have read at least one. A later write to a key
  // replaces the earlier one.
  void put(std::string key, std::string value) { add_mutation({std::move(key), std::move(value)}); }
  template <typename Message>
  void put_message(std::string key, const Message& message) {
    put(std::move(key), message.SerializeAsString());
  }
  void remove(std::string key) { add_mutation({std::move(key), std::nullopt}); }
  // Adds comparisons and mutations. The body must have read their revisions during this attempt.
  void add_transaction(Transaction transaction);

  // Stores the effect of the operation of guard. Returns false instead if an earlier attempt has
  // been applied; the body must then write nothing.
  Task<Result<bool>> add_first_effect(const OperationGuard& guard, std::string effect);

  // True if etcd may have applied an earlier attempt, whose writes were replaced before its
  // response. A body that is not idempotent must then look for its own effect.
  bool may_be_repeated() const { return may_be_repeated_; }

 private:
  friend Task<Result<Revision>> run_transaction(MetaStore& meta, TransactionScope scope,
                                                TransactionBody body);

  Attempt(MetaStore& meta, std::vector<KeyValue> snapshot, bool may_be_repeated)
      : meta_(meta), snapshot_(std::move(snapshot)), may_be_repeated_(may_be_repeated) {}

  Task<Status> replace_snapshot(std::vector<std::string> keys);
  void add_comparison(Transaction::Comparison comparison);
  void add_mutation(Transaction::Mutation mutation);

  MetaStore& meta_;
  std::vector<KeyValue> snapshot_;  // Values that were current at one instant.
  const bool may_be_repeated_;
  Transaction transaction_;
  bool has_conflict_ = false;
  Status read_error_;
};

// Runs a transaction that applies mutate to the value of key, and returns the committed value. It
// writes nothing if the key exists and mutate leaves it unchanged. mutate may see its own effect.
template <typename Message>
Task<Result<Versioned<Message>>> update_message(MetaStore& meta, TransactionScope scope,
                                                std::string key,
                                                std::function<Status(Versioned<Message>&)> mutate) {
  Versioned<Message> record;
  const auto body = [&](Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const KeyValue entry, co_await attempt.read(key));
    VARVE_CO_ASSIGN_OR_RETURN(record, parse_versioned<Message>(entry));
    VARVE_CO_RETURN_IF_ERROR(mutate(record));
    std::string value = record.value.SerializeAsString();
    if (!entry.exists() || value != entry.value) attempt.put(key, std::move(value));
    co_return Status();
  };
  VARVE_CO_ASSIGN_OR_RETURN(const Revision revision,
                            co_await run_transaction(meta, std::move(scope), body));
  record.revision = std::max(record.revision, revision);
  co_return record;
}

}  // namespace varve::meta
