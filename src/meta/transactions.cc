#include "meta/transactions.h"

#include "meta/transaction_runner.h"

namespace varve::meta {

Task<CommitResult> commit_until_settled(MetaStore& meta, Transaction transaction) {
  Result<CommitResult> result = co_await commit_transaction(meta, {}, std::move(transaction));
  VARVE_CHECK(result.ok(), "{}", result.status());
  co_return *std::move(result);
}

}  // namespace varve::meta
