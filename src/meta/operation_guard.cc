#include "meta/operation_guard.h"

#include <algorithm>

#include "base/safety_rule.h"

namespace varve::meta {
namespace {

Status check_revision(const OperationGuard& guard, const std::vector<KeyValue>& current_values) {
  const auto record = std::ranges::find(current_values, guard.key, &KeyValue::key);
  if (record == current_values.end() || record->revision == guard.revision ||
      !is_rule_enforced("meta.commit_compares_guard")) {
    return {};
  }
  return make_error(StatusCode::kCancelled, "the change with key={} has already ended", guard.key);
}

}  // namespace

void OperationGuard::add_comparison(Transaction& transaction) const {
  if (!key.empty() && is_rule_enforced("meta.commit_compares_guard"))
    transaction.require_revision(key, revision);
}

Status OperationGuard::check_result(const CommitResult& result) const {
  return check_revision(*this, result.current_values);
}

Task<Status> OperationGuard::check_is_current(MetaStore& meta) const {
  if (key.empty()) co_return Status();
  std::vector<std::string> keys{key};
  VARVE_CO_ASSIGN_OR_RETURN(const auto values, co_await meta.get_current(std::move(keys)));
  co_return check_revision(*this, values);
}

void OperationGuard::add_effect(Transaction& transaction, std::string effect) const {
  if (!effect_key.empty()) transaction.mutations.push_back({effect_key, std::move(effect)});
}

Task<Result<bool>> OperationGuard::has_effect(MetaStore& meta) const {
  if (effect_key.empty()) co_return false;
  std::vector<std::string> keys{effect_key};
  VARVE_CO_ASSIGN_OR_RETURN(const auto values, co_await meta.get_current(std::move(keys)));
  co_return values.front().exists();
}

}  // namespace varve::meta
