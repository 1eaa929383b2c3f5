#include "api/service/storage_allowance.h"

#include "api/api_error.h"
#include "api/service/records.pb.h"
#include "base/parse.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::api {
namespace {

constexpr const char* key_prefix = "api_allowances/";
constexpr int64_t withdrawal_bytes = 32 * kibibyte;
// Bounds the effect of a withdrawal under a wrong clock.
constexpr Duration max_refill_duration = 2h;
constexpr Duration etcd_timeout = 15s;

Duration get_refill_duration(int64_t byte_count) {
  return Duration(1s) / StorageAllowance::bytes_per_second * byte_count;
}

}  // namespace

Task<Status> StorageAllowance::admit_change(std::string project_name) {
  if (!context_.membership.has_version(meta::ClusterVersion::v4)) co_return Status();
  const Account& account = accounts_[project_name];
  if (account.balance_bytes <= 0) {
    const Status status = co_await run_with_timeout(etcd_timeout, withdraw_bytes(project_name));
    if (!status.ok()) {
      co_return make_error(StatusCode::kUnavailable,
                           "cannot admit the change, so it has not begun: {}", status);
    }
  }
  if (account.balance_bytes > 0 || context_.runtime.get_monotonic_time() >= account.refill_time)
    co_return Status();
  co_return attach_http_status(
      make_error(StatusCode::kResourceExhausted,
                 "the requests and responses of the project's changes have exceeded {} per second; "
                 "try again later",
                 format_size(bytes_per_second)),
      429);
}

void StorageAllowance::charge_bytes(const std::string& project_name, size_t byte_count) {
  if (!context_.membership.has_version(meta::ClusterVersion::v4)) return;
  Account& account = accounts_[project_name];
  account.balance_bytes -= static_cast<int64_t>(byte_count);
  // The other nodes must see a large debt, even if this one gets no further request.
  if (account.balance_bytes < -withdrawal_bytes) tasks_.spawn(pay_debt(project_name));
}

Task<> StorageAllowance::pay_debt(std::string project_name) {
  // After a failure, the next admission pays it.
  (co_await run_with_timeout(etcd_timeout, withdraw_bytes(std::move(project_name)))).IgnoreError();
}

Task<Status> StorageAllowance::withdraw_bytes(std::string project_name) {
  Account& account = accounts_[project_name];
  const Semaphore::Permit lock = co_await account.mutex.acquire();
  const int64_t debt_bytes = -account.balance_bytes;
  if (debt_bytes < 0 ||
      (debt_bytes == 0 && context_.runtime.get_monotonic_time() < account.refill_time)) {
    co_return Status();
  }
  Duration empty_duration;
  const auto withdraw = [&](meta::Versioned<AllowanceRecord>& bucket) {
    const WallTime now = context_.get_cluster_time().wall_time;
    Duration refill_duration = std::clamp(WallTime(Duration(bucket.value.full_time_ns())) - now,
                                          Duration(), max_refill_duration) +
                               get_refill_duration(debt_bytes);
    empty_duration = refill_duration - get_refill_duration(max_burst_bytes);
    if (empty_duration <= 0s) refill_duration += get_refill_duration(withdrawal_bytes);
    bucket.value.set_full_time_ns((now + refill_duration).time_since_epoch().count());
    return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await meta::update_message<AllowanceRecord>(
      context_.meta, {}, key_prefix + project_name, withdraw));
  account.balance_bytes += debt_bytes + (empty_duration <= 0s ? withdrawal_bytes : 0);
  account.refill_time = context_.runtime.get_monotonic_time() + empty_duration;
  co_return Status();
}

Task<Status> StorageAllowance::remove_full_buckets() {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await context_.meta.list(key_prefix));
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto bucket, meta::parse_versioned<AllowanceRecord>(entry));
    if (WallTime(Duration(bucket.value.full_time_ns())) > context_.get_cluster_time().wall_time)
      continue;
    meta::Transaction transaction;
    transaction.remove(entry.key, entry.revision);
    VARVE_CO_RETURN_IF_ERROR(
        co_await meta::commit_transaction(context_.meta, {}, std::move(transaction)));
  }
  co_return Status();
}

}  // namespace varve::api
