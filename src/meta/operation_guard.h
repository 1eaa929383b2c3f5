#pragma once

#include "meta/meta_store.h"

namespace varve::meta {

// The key and revision of the unfinished record of an administrative operation. Every transaction
// of the operation compares that revision, so none can be applied once the record has changed,
// however long it was delayed. The default value, for work that no command requested, restricts
// nothing. Pass it in a TransactionScope.
struct OperationGuard {
  // Appends the comparison, so the indexes of the earlier ones stay valid.
  void add_comparison(Transaction& transaction) const;
  // Returns kCancelled if result failed the comparison.
  Status check_result(const CommitResult& result) const;
  // Returns kCancelled if the record has changed. It can change at any time afterwards.
  Task<Status> check_is_current(MetaStore& meta) const;
  // For the transaction that applies the operation: it then stores effect under effect_key.
  void add_effect(Transaction& transaction, std::string effect) const;
  // Whether such a transaction has been applied.
  Task<Result<bool>> has_effect(MetaStore& meta) const;

  std::string key;
  Revision revision{};
  std::string effect_key = {};  // Empty unless the operation records its effect.
};

}  // namespace varve::meta
