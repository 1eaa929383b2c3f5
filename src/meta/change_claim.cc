#include "meta/change_claim.h"

#include <algorithm>

#include "base/safety_rule.h"
#include "meta/transactions.h"

namespace varve::meta {
namespace {

Status check_revision(const ChangeClaim& claim, const std::vector<KeyValue>& current_values) {
  const auto record = std::ranges::find(current_values, claim.key, &KeyValue::key);
  if (record == current_values.end() || record->revision == claim.revision ||
      !is_rule_enforced("meta.commit_compares_claim")) {
    return {};
  }
  return make_error(StatusCode::kCancelled, "the change with key={} has already ended", claim.key);
}

}  // namespace

void ChangeClaim::add_comparison(Transaction& transaction) const {
  if (!key.empty() && is_rule_enforced("meta.commit_compares_claim"))
    transaction.require_revision(key, revision);
}

Status ChangeClaim::check_result(const CommitResult& result) const {
  return check_revision(*this, result.current_values);
}

Task<Status> ChangeClaim::check_is_current(MetaStore& meta) const {
  if (key.empty()) co_return Status();
  std::vector<std::string> keys{key};
  VARVE_CO_ASSIGN_OR_RETURN(const auto values, co_await meta.get_current(std::move(keys)));
  co_return check_revision(*this, values);
}

Task<Result<CommitResult>> commit_under_claim(MetaStore& meta, Transaction transaction,
                                              ChangeClaim claim) {
  claim.add_comparison(transaction);
  CommitResult result = co_await commit_until_settled(meta, std::move(transaction));
  VARVE_CO_RETURN_IF_ERROR(claim.check_result(result));
  co_return result;
}

}  // namespace varve::meta
