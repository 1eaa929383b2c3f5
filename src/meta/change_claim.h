#pragma once

#include "meta/meta_store.h"

namespace varve::meta {

// The unfinished audit record of an administrative change. Every transaction of the change compares
// its revision, so none can be applied once the record is finished, however long it was delayed.
// The default value, for work that no command requested, restricts nothing.
struct ChangeClaim {
  // Appends the comparison, so the indexes of the earlier ones stay valid.
  void add_comparison(Transaction& transaction) const;
  // Returns kCancelled if result failed the comparison.
  Status check_result(const CommitResult& result) const;
  // Returns kCancelled if the record is finished. It can be finished at any time afterwards.
  Task<Status> check_is_current(MetaStore& meta) const;

  std::string key;
  Revision revision{};
};

// Calls commit_until_settled with the comparison of claim. Returns kCancelled if that failed.
Task<Result<CommitResult>> commit_under_claim(MetaStore& meta, Transaction transaction,
                                              ChangeClaim claim);

}  // namespace varve::meta
