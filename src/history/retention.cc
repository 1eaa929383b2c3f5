#include "history/retention.h"

#include <algorithm>

#include "base/safety_rule.h"

namespace varve::history {

namespace {
constexpr size_t max_step_count = 16;
}  // namespace

RetentionSchedule RetentionSchedule::read(ByteReader& reader) {
  RetentionSchedule schedule;
  schedule.steps_.resize(read_list_length(reader, 2));
  for (Step& step : schedule.steps_) {
    step = {SequenceNumber{reader.read_varint()}, read_duration(reader)};
  }
  return schedule;
}

void RetentionSchedule::write(ByteWriter& writer) const {
  writer.write_varint(steps_.size());
  for (const Step& step : steps_) {
    writer.write_varint(get_value(step.last_sequence));
    write_duration(writer, step.retention);
  }
}

void RetentionSchedule::raise_retention(SequenceNumber last_sequence, Duration retention) {
  while (!steps_.empty() && steps_.back().retention <= retention) steps_.pop_back();
  if (!steps_.empty() && steps_.back().last_sequence >= last_sequence) return;
  if (steps_.size() >= max_step_count) {
    // The entries of the second step get the longer retention of the first.
    steps_[1].retention = steps_[0].retention;
    steps_.erase(steps_.begin());
  }
  steps_.push_back({last_sequence, retention});
}

void RetentionSchedule::drop_entries_through(SequenceNumber sequence) {
  std::erase_if(steps_, [&](const Step& step) { return step.last_sequence <= sequence; });
}

Duration RetentionSchedule::get_retention(SequenceNumber sequence) const {
  const auto step = std::ranges::lower_bound(steps_, sequence, {}, &Step::last_sequence);
  return step == steps_.end() ? Duration{} : step->retention;
}

bool has_expired(meta::ClusterTime event_time, meta::ClusterTime now, Duration retention) {
  if (now.wall_time - event_time.wall_time <= retention) return false;
  // Wall time alone would expire the whole window when the cluster restarts with its clocks ahead.
  if (!is_rule_enforced("history.expiry_requires_uptime")) return true;
  return now.uptime - event_time.uptime > retention;
}

}  // namespace varve::history
