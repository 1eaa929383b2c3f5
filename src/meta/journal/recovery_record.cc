#include "meta/journal/recovery_record.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <bit>

#include "meta/transaction_runner.h"
#include "runtime/runtime.h"

namespace varve::meta {
namespace {

constexpr const char* reserved_count_key = "reserved_count";
constexpr const char* published_count_key = "count";
constexpr Duration poll_interval = 200ms;

// The value is the count, which a space and a nonce may follow.
Result<RecoveryCount> parse_count(const KeyValue& entry) {
  uint32_t count = 0;
  if (entry.exists() && !absl::SimpleAtoi(entry.value.substr(0, entry.value.find(' ')), &count)) {
    return make_error(StatusCode::kDataLoss, "malformed recovery count in key={}: '{:.100}'",
                      entry.key, entry.value);
  }
  return RecoveryCount{count};
}

}  // namespace

Task<Result<RecoveryCount>> reserve_recovery_count(MetaStore& store, RecoveryCount known_count) {
  // After an ambiguous reply, the nonce tells this write from a concurrent one of the same count.
  const uint64_t nonce = Runtime::get_current().get_random();
  RecoveryCount count{};
  const auto increment_count = [&](Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const KeyValue entry, co_await attempt.read(reserved_count_key));
    VARVE_CO_ASSIGN_OR_RETURN(count, parse_count(entry));
    count = get_next(std::max(count, known_count));
    attempt.put(reserved_count_key, fmt::format("{} {:016x}", count, nonce));
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await run_transaction(store, {.waits_for_etcd = true}, increment_count));
  co_return count;
}

Task<Status> publish_recovery_count(MetaStore& store, RecoveryCount count) {
  const auto raise_count = [&](Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const KeyValue reserved, co_await attempt.read(reserved_count_key));
    VARVE_CO_ASSIGN_OR_RETURN(const RecoveryCount reserved_count, parse_count(reserved));
    if (reserved_count != count) {
      co_return make_error(
          StatusCode::kAborted,
          "another recovery has begun, or etcd was replaced again: it has reserved "
          "recovery_count={} instead of {}",
          reserved_count, count);
    }
    VARVE_CO_RETURN_IF_ERROR(co_await attempt.read(published_count_key));
    attempt.put(published_count_key, fmt::to_string(count));
    co_return Status();
  };
  co_return (co_await run_transaction(store, {.waits_for_etcd = true}, raise_count)).status();
}

Task<Result<RecoveryCount>> read_recovery_count(MetaStore& store) {
  std::vector<std::string> keys{published_count_key};
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await store.get_current(std::move(keys)));
  co_return parse_count(entries.front());
}

Task<RecoveryCount> wait_for_recovery_count(MetaStore& store, RecoveryCount min_count,
                                            bool logs_wait) {
  const MonotonicTime start_time = Runtime::get_current().get_monotonic_time();
  for (uint64_t logged_second_count = 0;; co_await sleep_for(poll_interval)) {
    const Result<RecoveryCount> count = co_await read_recovery_count(store);
    if (count.ok() && *count >= min_count) co_return *count;
    const uint64_t second_count = (Runtime::get_current().get_monotonic_time() - start_time) / 1s;
    if (!logs_wait || std::bit_floor(second_count) <= logged_second_count) continue;
    logged_second_count = second_count;
    spdlog::warn("event=waiting_for_etcd error=\"{}\"",
                 count.ok() ? fmt::format("etcd lacks the keys of recovery_count={}; run `varve "
                                          "cluster recover`",
                                          min_count)
                            : std::string(count.status().message()));
  }
}

}  // namespace varve::meta
