#include "meta/clock_errors.h"

#include <spdlog/spdlog.h>

#include "meta/transactions.h"
#include "runtime/runtime.h"

namespace varve::meta {
namespace {

constexpr Duration etcd_retry_delay = 250ms;
// A running process rewrites its open period after every sample of the clocks.
constexpr Duration abandonment_timeout = 1min;
constexpr int max_period_count = 256;

bool is_negligible(const ClockErrorPeriod& period) {
  return period.is_closed() &&
         Duration(std::max(-period.min_error_ns(), period.max_error_ns())) <= max_clock_error;
}

// The result covers both, and the time between them.
void merge_period(const ClockErrorPeriod& source, ClockErrorPeriod& target) {
  target.set_id(0);
  target.set_first_time_ns(std::min(target.first_time_ns(), source.first_time_ns()));
  target.set_last_time_ns(std::max(target.last_time_ns(), source.last_time_ns()));
  target.set_min_error_ns(std::min(target.min_error_ns(), source.min_error_ns()));
  target.set_max_error_ns(std::max(target.max_error_ns(), source.max_error_ns()));
  target.set_is_closed(target.is_closed() && source.is_closed());
  target.set_begins_at_start(target.begins_at_start() && source.begins_at_start());
}

void replace_period(ClockErrorRecord& record, const ClockErrorPeriod& period) {
  auto& periods = *record.mutable_periods();
  const auto existing = std::ranges::find(periods, period.id(), &ClockErrorPeriod::id);
  if (existing != periods.end()) periods.erase(existing);
  if (!is_negligible(period)) *periods.Add() = period;
  if (periods.size() <= max_period_count) return;
  merge_period(periods[0], periods[1]);
  periods.erase(periods.begin());
}

}  // namespace

void ClockErrorRecorder::open_period(WallTime first_time, bool begins_at_start) {
  period_.emplace();
  period_->set_id(Runtime::get_current().get_random() | 1);
  period_->set_first_time_ns(first_time.time_since_epoch().count());
  period_->set_begins_at_start(begins_at_start);
  used_offsets_.reset();
  spdlog::warn("event=cluster_time_unverified begins_at_start={}", begins_at_start);
}

void ClockErrorRecorder::add_reading(WallTime time, Duration offset) {
  period_->set_last_time_ns(std::max(period_->last_time_ns(), time.time_since_epoch().count()));
  const OffsetRange used = used_offsets_.value_or(OffsetRange{offset, offset});
  used_offsets_ = {std::min(used.lowest, offset), std::max(used.highest, offset)};
}

void ClockErrorRecorder::update_period(OffsetRange right_offsets) {
  const OffsetRange used = used_offsets_.value();
  period_->set_min_error_ns(std::min(right_offsets.lowest - used.highest, Duration()).count());
  period_->set_max_error_ns(std::max(right_offsets.highest - used.lowest, Duration()).count());
  unwritten_periods_[period_->id()] = *period_;
  if (tasks_.empty()) tasks_.spawn(write_periods());
}

void ClockErrorRecorder::close_period(Duration right_offset) {
  period_->set_is_closed(true);
  update_period({right_offset, right_offset});
  spdlog::info("event=cluster_time_verified min_error_ns={} max_error_ns={}",
               period_->min_error_ns(), period_->max_error_ns());
  period_.reset();
}

Task<> ClockErrorRecorder::write_periods() {
  while (!unwritten_periods_.empty()) {
    const ClockErrorPeriod period = unwritten_periods_.extract(unwritten_periods_.begin()).mapped();
    const auto replace = [&](Versioned<ClockErrorRecord>& record) {
      replace_period(record.value, period);
      return Status();
    };
    if ((co_await update_versioned<ClockErrorRecord>(meta_, clock_errors_key, replace)).ok()) {
      if (!period.is_closed()) durable_id_ = period.id();
      continue;
    }
    unwritten_periods_.try_emplace(period.id(), period);
    co_await sleep_for(etcd_retry_delay);
  }
}

Task<Status> close_abandoned_periods(MetaStore& meta, WallTime now) {
  VARVE_CO_ASSIGN_OR_RETURN(auto record,
                            co_await get_versioned<ClockErrorRecord>(meta, clock_errors_key));
  bool has_changed = false;
  for (ClockErrorPeriod& period : *record.value.mutable_periods()) {
    const WallTime last_time{Duration(period.last_time_ns())};
    if (period.is_closed() || std::chrono::abs(now - last_time) < abandonment_timeout) continue;
    // The process issued timestamps after its last write of the period too.
    const WallTime end_time = std::max(now, last_time + abandonment_timeout);
    period.set_last_time_ns(end_time.time_since_epoch().count());
    period.set_is_closed(true);
    has_changed = true;
  }
  if (!has_changed) co_return Status();
  Transaction transaction;
  transaction.put(clock_errors_key, record.revision, record.value.SerializeAsString());
  co_return (co_await meta.commit(std::move(transaction))).status();
}

Task<Result<ClockErrorRecord>> read_clock_errors(MetaStore& meta) {
  std::vector<std::string> keys{clock_errors_key};
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await meta.get_current(std::move(keys)));
  co_return parse_message<ClockErrorRecord>(to_bytes(entries.front().value));
}

}  // namespace varve::meta
