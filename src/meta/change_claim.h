#pragma once

#include "meta/transaction_runner.h"

namespace varve::meta {

using ChangeClaim = OperationGuard;

inline Task<Result<CommitResult>> commit_under_claim(MetaStore& meta, Transaction transaction,
                                                     OperationGuard guard) {
  return commit_transaction(meta, {.guard = std::move(guard)}, std::move(transaction));
}

}  // namespace varve::meta
