#include "meta/forced_recovery.h"

#include "meta/transaction_runner.h"

namespace varve::meta {

Task<Status> check_recovery_is_confirmed(MetaStore& meta, Revision known_revision) {
  if (get_recovery_count(known_revision) == RecoveryCount{} ||
      !is_rule_enforced("meta.forced_recovery_awaits_confirmation")) {
    co_return Status();
  }
  std::vector<std::string> keys{unconfirmed_recovery_key};
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await meta.get_current(std::move(keys)));
  if (!entries.front().exists()) co_return Status();
  co_return absl::FailedPreconditionError(
      "a forced recovery of etcd may have undone changes, so grants, tokens, expiry and collection "
      "are suspended; run `varve cluster accept-loss`, repeat those changes, and run `varve "
      "cluster recover --confirm`");
}

Task<Status> confirm_recovery(MetaStore& meta, OperationGuard guard) {
  const auto remove_key = [](Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const KeyValue entry,
                              co_await attempt.read(unconfirmed_recovery_key));
    if (entry.exists()) attempt.remove(unconfirmed_recovery_key);
    co_return Status();
  };
  const TransactionScope scope{.guard = std::move(guard)};
  co_return (co_await run_transaction(meta, scope, remove_key)).status();
}

}  // namespace varve::meta
