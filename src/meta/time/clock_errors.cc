#include "meta/time/clock_errors.h"

#include <spdlog/spdlog.h>

#include "meta/transaction_runner.h"
#include "runtime/runtime.h"

namespace varve::meta {
namespace {

constexpr Duration etcd_retry_delay = 250ms;
// A running process rewrites its open period after every sample of the clocks.
constexpr Duration abandonment_timeout = 1min;
// A running process closes its period at its first sample of a verified clock.
constexpr Duration period_close_timeout = 10s;
constexpr int max_period_count = 256;
// Far below the largest request that etcd accepts.
constexpr size_t max_record_size = 256 * kibibyte;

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
  target.clear_witnesses();
  target.clear_stamped_disks();
}

void replace_period(ClockErrorRecord& record, const ClockErrorPeriod& period) {
  auto& periods = *record.mutable_periods();
  const auto existing = std::ranges::find(periods, period.id(), &ClockErrorPeriod::id);
  if (existing != periods.end()) periods.erase(existing);
  if (!is_negligible(period)) *periods.Add() = period;
  // Without its list, a period concerns all disks.
  while (record.ByteSizeLong() > max_record_size) {
    const auto longest = std::ranges::max_element(periods, {}, [](const ClockErrorPeriod& other) {
      return other.stamped_disks().disks_size();
    });
    if (longest->stamped_disks().disks().empty()) break;
    longest->clear_stamped_disks();
  }
  if (periods.size() <= max_period_count) return;
  merge_period(periods[0], periods[1]);
  periods.erase(periods.begin());
}

// True if period accounts for a timestamp that was issued while the right time was at most time.
bool explains_timestamp(const ClockErrorPeriod& period, WallTime timestamp, WallTime time) {
  const WallTime first_time{Duration(period.first_time_ns())};
  const bool repeats_earlier_times = !period.begins_at_start() && !period.has_stamped_disks();
  return period.is_closed() && timestamp <= WallTime(Duration(period.last_time_ns())) &&
         (timestamp >= first_time || repeats_earlier_times) &&
         first_time + Duration(period.min_error_ns()) <= time + max_clock_error;
}

// Waits, for at most period_close_timeout, until no open period of an unverified start can contain
// timestamp. Only the closed period shows whether its clock was wrong, and explains timestamp.
Task<> wait_for_containing_periods(MetaStore& meta, WallTime timestamp) {
  const auto may_contain_timestamp = [&](const ClockErrorPeriod& period) {
    return !period.is_closed() && period.begins_at_start() &&
           timestamp >= WallTime(Duration(period.first_time_ns())) &&
           timestamp <= WallTime(Duration(period.last_time_ns())) + period_close_timeout;
  };
  Runtime& runtime = Runtime::get_current();
  const MonotonicTime deadline = runtime.get_monotonic_time() + period_close_timeout;
  for (; runtime.get_monotonic_time() < deadline; co_await sleep_for(etcd_retry_delay)) {
    const Result<ClockErrorRecord> record = co_await read_clock_errors(meta);
    if (record.ok() && std::ranges::none_of(record->periods(), may_contain_timestamp)) co_return;
  }
}

Task<> run_in_sequence(Task<> first, Task<> second) {
  co_await first;
  co_await second;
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

void ClockErrorRecorder::set_witnesses(std::span<const ClockWitness> witnesses) {
  const OffsetRange used = used_offsets_.value();
  const int64_t slew_ns = (used.highest - used.lowest).count();
  period_->mutable_witnesses()->Assign(witnesses.begin(), witnesses.end());
  for (ClockWitness& witness : *period_->mutable_witnesses()) {
    witness.set_min_offset_ns(witness.min_offset_ns() - slew_ns);
    witness.set_max_offset_ns(witness.max_offset_ns() + slew_ns);
  }
}

void ClockErrorRecorder::close_period(Duration right_offset,
                                      std::optional<StampedDiskList> stamped_disks) {
  period_->set_is_closed(true);
  period_->clear_witnesses();
  if (stamped_disks) *period_->mutable_stamped_disks() = *std::move(stamped_disks);
  update_period({right_offset, right_offset});
  spdlog::info("event=cluster_time_verified min_error_ns={} max_error_ns={}",
               period_->min_error_ns(), period_->max_error_ns());
  period_.reset();
}

void ClockErrorRecorder::record_repeated_times(WallTime first_time, WallTime last_time,
                                               std::optional<WallTime> wrong_timestamp) {
  ClockErrorPeriod period;
  period.set_id(Runtime::get_current().get_random() | 1);
  period.set_first_time_ns(last_time.time_since_epoch().count());
  period.set_last_time_ns(period.first_time_ns());
  period.set_min_error_ns((first_time - last_time).count());
  period.set_is_closed(true);
  Task<> update = update_record([=](ClockErrorRecord& record) {
    const auto is_explanation = [&](const ClockErrorPeriod& other) {
      return wrong_timestamp && explains_timestamp(other, *wrong_timestamp, first_time);
    };
    if (std::ranges::none_of(record.periods(), is_explanation)) replace_period(record, period);
  });
  if (wrong_timestamp) {
    update =
        run_in_sequence(wait_for_containing_periods(meta_, *wrong_timestamp), std::move(update));
  }
  record_updates_.spawn(std::move(update));
}

void ClockErrorRecorder::delete_witnessed_periods(uint64_t process_id, Duration right_offset) {
  const auto is_right = [=](const ClockWitness& witness) {
    return witness.process_id() == process_id &&
           Duration(witness.min_offset_ns()) >= right_offset - max_clock_error &&
           Duration(witness.max_offset_ns()) <= right_offset + max_clock_error;
  };
  record_updates_.spawn(update_record([=](ClockErrorRecord& record) {
    auto& periods = *record.mutable_periods();
    const auto removed = std::ranges::remove_if(periods, [&](const ClockErrorPeriod& period) {
      return std::ranges::any_of(period.witnesses(), is_right);
    });
    periods.erase(removed.begin(), removed.end());
  }));
}

Task<> ClockErrorRecorder::wait_until_written() { return record_updates_.wait_until_empty(); }

Task<> ClockErrorRecorder::update_record(std::function<void(ClockErrorRecord&)> mutate) {
  const auto update = [&](Versioned<ClockErrorRecord>& record) {
    mutate(record.value);
    return Status();
  };
  const auto record = co_await update_message<ClockErrorRecord>(meta_, {.waits_for_etcd = true},
                                                                clock_errors_key, update);
  if (!record.ok()) spdlog::error("event=clock_errors_unwritten error=\"{}\"", record.status());
}

Task<> ClockErrorRecorder::write_periods() {
  while (!unwritten_periods_.empty()) {
    const ClockErrorPeriod period = unwritten_periods_.extract(unwritten_periods_.begin()).mapped();
    const auto replace = [&](Versioned<ClockErrorRecord>& record) {
      replace_period(record.value, period);
      return Status();
    };
    if ((co_await update_message<ClockErrorRecord>(meta_, {}, clock_errors_key, replace)).ok()) {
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
  co_return (co_await commit_transaction(meta, {}, std::move(transaction))).status();
}

Task<Result<ClockErrorRecord>> read_clock_errors(MetaStore& meta) {
  std::vector<std::string> keys{clock_errors_key};
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await meta.get_current(std::move(keys)));
  co_return parse_message<ClockErrorRecord>(to_bytes(entries.front().value));
}

}  // namespace varve::meta
