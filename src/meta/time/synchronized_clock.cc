#include "meta/time/synchronized_clock.h"

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "base/safety_rule.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::meta {

namespace {

// With fewer hosts, the median does not mask one wrong clock. A write needs three nodes too.
constexpr size_t min_initial_host_count = 3;
// How far the median can be from the responding hosts' if they are no majority: about 73 years.
constexpr Duration unbounded_error{int64_t{1} << 61};
constexpr Duration max_peer_difference = 100ms;
constexpr Duration max_precise_round_trip = 20ms;
constexpr size_t max_witness_count = 3;
// Uptime runs slow by one part in this many, which exceeds the error of any oscillator.
constexpr int64_t uptime_drift_divisor = 1000;
// About the year 2116. Rejecting larger readings keeps all arithmetic from overflowing.
constexpr int64_t max_reading_ns = int64_t{1} << 62;

// Of the values between the two middle elements, returns the one closest to preferred_offset.
Duration compute_median(std::vector<Duration> offsets, Duration preferred_offset) {
  std::ranges::sort(offsets);
  return std::clamp(preferred_offset, offsets[(offsets.size() - 1) / 2],
                    offsets[offsets.size() / 2]);
}

bool is_narrow(OffsetRange range) { return range.highest - range.lowest <= max_clock_error; }

bool is_in_range(const ClockSampleResponse& response) {
  const std::array readings{response.host_time_ns(), response.cluster_time_ns(),
                            response.uptime_ns(), response.persisted_uptime_ns(),
                            response.monotonic_time_ns()};
  return std::ranges::min(readings) >= 0 && std::ranges::max(readings) < max_reading_ns;
}

}  // namespace

SynchronizedClock::SynchronizedClock(NodeId node_id, Runtime& runtime, MetaStore& meta,
                                     rpc::RpcClient& rpc, Membership& membership,
                                     rpc::RpcServer& server, ClockOptions options)
    : node_id_(node_id),
      runtime_(runtime),
      meta_(meta),
      rpc_(rpc),
      membership_(membership),
      options_(options),
      uptime_watcher_(meta, uptime_key,
                      std::bind_front(&SynchronizedClock::handle_uptime_snapshot, this)) {
  const Duration offset = get_host_offset();
  trajectory_.store({.start_time = runtime.get_monotonic_time(),
                     .start_offset = offset,
                     .target_offset = offset});
  server.register_message_handler<ClockSampleRequest>(
      sample_clock_method, [this](const ClockSampleRequest&) { return handle_sample_request(); });
  tasks_.spawn(sample_periodically());
}

ClusterTime SynchronizedClock::get_time(MonotonicTime monotonic_time) const {
  return evaluate_trajectory(trajectory_.load(), monotonic_time);
}

void SynchronizedClock::report_stamped_disk(DiskId disk_id, WallTime preceding_timestamp) const {
  stamped_disks_.add_report(disk_id, preceding_timestamp,
                            Runtime::get_current().get_monotonic_time());
}

void SynchronizedClock::add_earlier_timestamp(WallTime timestamp) {
  past_readings_.push_back({timestamp, start_time_});
  if (is_verified_) record_regression();
}

Task<> SynchronizedClock::wait_until_synchronized() {
  while (!is_synchronized_) co_await became_synchronized_.wait();
  co_await error_recorder_.wait_until_written();
}

std::string SynchronizedClock::describe_wait() const {
  std::string text =
      "waiting for the clocks of three nodes, and briefly for a majority that agrees within 1 s; "
      "start the missing nodes, or correct the wrong clock";
  const Duration median_offset = get_current_trajectory().start_offset;
  for (size_t index = 0; index < samples_.size(); ++index) {
    const std::optional<Sample>& sample = samples_[index];
    text += fmt::format("{} node {} {}", index == 0 ? ". Offsets from the median:" : ",",
                        sampled_node_ids_[index],
                        sample ? fmt::format("{:+.1f} s", absl::ToDoubleSeconds(absl::FromChrono(
                                                              sample->host_offset - median_offset)))
                               : "missing");
  }
  return text;
}

Task<> SynchronizedClock::persist_uptime_periodically(std::function<Task<bool>()> is_in_outage) {
  // A node writes its own reading, never an increment, so that two writers count no time twice.
  const auto raise_record = [this](Versioned<UptimeRecord>& record) {
    const Duration uptime = get_current_trajectory().start_uptime;
    record.value.set_uptime_ns(std::max(record.value.uptime_ns(), uptime.count()));
    if (is_verified_) {
      const WallTime now = get_time(runtime_.get_monotonic_time()).wall_time;
      record.value.set_cluster_time_ns(now.time_since_epoch().count());
    }
    return Status();
  };
  for (;; co_await sleep_for(options_.uptime_persist_interval)) {
    if (is_verified_ && !error_recorder_.has_open_period()) {
      // After a failure, the periods stay open until the next attempt.
      const WallTime now = get_time(runtime_.get_monotonic_time()).wall_time;
      (co_await close_abandoned_periods(meta_, now)).IgnoreError();
    }
    if (is_in_outage && co_await is_in_outage()) continue;
    // After a failure, uptime stops at max_unpersisted_uptime, which only delays expiry.
    (co_await update_message<UptimeRecord>(meta_, {}, uptime_key, raise_record)).IgnoreError();
  }
}

Task<Result<ClockSampleResponse>> SynchronizedClock::handle_sample_request() {
  const Trajectory trajectory = get_current_trajectory();
  ClockSampleResponse response;
  response.set_host_time_ns(runtime_.get_wall_time().time_since_epoch().count());
  response.set_cluster_time_ns(
      (trajectory.start_time.time_since_epoch() + trajectory.start_offset).count());
  response.set_is_synchronized(is_verified_);
  response.set_uptime_ns(trajectory.start_uptime.count());
  response.set_persisted_uptime_ns(trajectory.persisted_uptime.count());
  response.set_process_id(process_id_);
  response.set_monotonic_time_ns(trajectory.start_time.time_since_epoch().count());
  co_return response;
}

Task<> SynchronizedClock::sample_periodically() {
  prometheus::Gauge& offset_gauge =
      get_gauge("varve_clock_offset_seconds", "The host's clock minus cluster time.");
  while (true) {
    std::vector<Task<std::optional<Sample>>> requests;
    std::vector<NodeId> ids = select_reference_nodes();
    requests.reserve(ids.size());
    for (const NodeId id : ids) requests.push_back(sample_node(id));
    samples_ = co_await wait_for_all(std::move(requests));
    sampled_node_ids_ = std::move(ids);
    apply_samples(samples_);
    if (is_verified_) {
      stamped_disks_.drop_reports_before(runtime_.get_monotonic_time() - options_.sample_interval -
                                         stamped_disk_report_interval);
    }
    offset_gauge.Set((get_host_offset() - get_current_trajectory().start_offset) / 1.0s);
    co_await sleep_for(is_verified_       ? options_.sample_interval
                       : is_synchronized_ ? options_.unverified_sample_interval
                                          : options_.initial_sample_interval);
  }
}

std::vector<NodeId> SynchronizedClock::select_reference_nodes() const {
  std::vector<NodeId> ids;
  for (const NodeState state : {NODE_STATE_UP, NODE_STATE_DOWN, NODE_STATE_LOST}) {
    for (const auto& [id, record] : membership_.get_nodes()) {
      const bool is_eligible = record.state() == state && !record.is_removed();
      if (is_eligible && ids.size() < options_.reference_node_count) ids.push_back(id);
    }
  }
  return ids;
}

Task<std::optional<SynchronizedClock::Sample>> SynchronizedClock::sample_node(NodeId id) {
  if (id == node_id_) co_return Sample{.host_offset = get_host_offset()};
  std::optional<ClockSampleResponse> response;
  Duration send_time{}, receive_time{};
  // A starting clock steps to its estimate, which can be off by the round trip. That is longest
  // for a new connection, so a slow request is repeated once.
  for (int attempt = 0; attempt < (is_verified_ ? 1 : 2); ++attempt) {
    const Duration start_time = runtime_.get_monotonic_time().time_since_epoch();
    const Result<ClockSampleResponse> result = co_await rpc_.call_with_message<ClockSampleResponse>(
        membership_.find_node(id)->control_address(), sample_clock_method, ClockSampleRequest(),
        options_.sample_timeout);
    if (!result.ok() || !is_in_range(*result)) break;
    response = *result;
    send_time = start_time;
    receive_time = runtime_.get_monotonic_time().time_since_epoch();
    if (receive_time - send_time <= max_precise_round_trip || !membership_.find_node(id)) break;
  }
  if (!response) co_return std::nullopt;
  raise_uptime(Duration(response->uptime_ns()), Duration(response->persisted_uptime_ns()));

  // The peer read its clocks at an unknown point of the round trip. If the host's own offset is
  // consistent with that, it is the estimate, so latency adds no error to clocks that agree.
  const auto estimate_offset = [&](int64_t reading_ns, Duration own_offset) {
    const Duration min_offset = Duration(reading_ns) - receive_time;
    const Duration max_offset = Duration(reading_ns) - send_time;
    return std::clamp(own_offset, min_offset, max_offset);
  };
  Sample sample{.host_offset = estimate_offset(response->host_time_ns(), get_host_offset())};
  if (response->is_synchronized()) {
    sample.cluster_offset = estimate_offset(response->cluster_time_ns(), get_host_offset());
    const Duration own_offset = get_current_trajectory().start_offset;
    sample.min_lead = estimate_offset(response->cluster_time_ns(), own_offset) - own_offset;
  }
  if (response->process_id() != 0) {
    ClockWitness& witness = sample.witness.emplace();
    witness.set_process_id(response->process_id());
    witness.set_min_offset_ns(send_time.count() - response->monotonic_time_ns());
    witness.set_max_offset_ns(receive_time.count() - response->monotonic_time_ns());
  }
  co_return sample;
}

// The median of all reference nodes lies in the result, whatever the missing ones read.
std::optional<OffsetRange> SynchronizedClock::compute_median_range(
    std::vector<Duration> host_offsets, size_t reference_count) const {
  if (host_offsets.size() < min_initial_host_count) return std::nullopt;
  const size_t registered_count = membership_.get_nodes().size();
  const size_t unregistered_count =
      std::max(options_.configured_node_count, registered_count) - registered_count;
  const size_t total_count =
      std::min(reference_count + unregistered_count, options_.reference_node_count);
  const size_t missing_count = total_count - host_offsets.size();
  const Duration median = compute_median(host_offsets, get_current_trajectory().start_offset);
  if (missing_count == 0) return OffsetRange{median, median};
  if (host_offsets.size() <= missing_count)
    return OffsetRange{median - unbounded_error, median + unbounded_error};
  std::ranges::sort(host_offsets);
  return OffsetRange{host_offsets[(total_count - 1) / 2 - missing_count],
                     host_offsets[total_count / 2]};
}

void SynchronizedClock::apply_samples(const std::vector<std::optional<Sample>>& samples) {
  std::vector<Duration> host_offsets, cluster_offsets;
  for (const std::optional<Sample>& sample : samples) {
    if (sample) host_offsets.push_back(sample->host_offset);
    if (sample && sample->cluster_offset) cluster_offsets.push_back(*sample->cluster_offset);
  }
  if (host_offsets.empty()) return;
  const Duration median_offset =
      compute_median(host_offsets, get_current_trajectory().start_offset);
  const std::optional<OffsetRange> range = compute_median_range(host_offsets, samples.size());
  if (!is_verified_) {
    std::optional<Duration> verified_offset;
    if (range && is_narrow(*range)) verified_offset = median_offset;
    if (!cluster_offsets.empty()) verified_offset = compute_median(cluster_offsets, median_offset);
    advance_start(verified_offset, median_offset, range);
  } else if (!is_rule_enforced("meta.clock_only_slews")) {
    // Without this rule, a jump of most hosts' clocks misdates the writes that follow it.
    step_to_offset(median_offset);
  } else if (is_rule_enforced("meta.clock_follows_peers")) {
    follow_peers(samples, median_offset);
  }
  if (is_verified_ && range) record_disagreement(*range);
  Trajectory trajectory = get_current_trajectory();
  const bool has_majority = 2 * host_offsets.size() > samples.size();
  trajectory.target_offset = has_majority ? median_offset : trajectory.start_offset;
  trajectory_.store(trajectory);
}

void SynchronizedClock::advance_start(std::optional<Duration> verified_offset,
                                      Duration median_offset,
                                      std::optional<OffsetRange> median_range) {
  if (!error_recorder_.has_open_period()) {
    step_to_offset(verified_offset.value_or(median_offset));
    if (!uptime_watcher_.has_snapshot()) return;
    const MonotonicTime now = runtime_.get_monotonic_time();
    if (!verified_offset && median_range && now - start_time_ >= options_.verification_timeout)
      error_recorder_.open_period(get_time(now).wall_time, /*begins_at_start=*/true);
  }
  if (error_recorder_.has_open_period()) {
    add_period_reading();
    if (verified_offset) {
      const Duration error = *verified_offset - get_current_trajectory().start_offset;
      if (std::chrono::abs(error) > max_clock_error) step_to_offset(*verified_offset);
      add_period_reading();
      error_recorder_.close_period(*verified_offset, stamped_disks_.list_disks());
    } else if (median_range && (is_synchronized_ || !error_recorder_.is_open_period_durable())) {
      error_recorder_.set_witnesses(select_witnesses());
      error_recorder_.update_period(*median_range);
    }
  }
  is_verified_ = verified_offset.has_value();
  if (verified_offset) {
    error_recorder_.delete_witnessed_periods(process_id_, *verified_offset);
    record_regression();
  }
  if (is_synchronized_ || (!is_verified_ && !error_recorder_.is_open_period_durable())) return;
  is_synchronized_ = true;
  became_synchronized_.notify_all();
  spdlog::info("cluster clock synchronized: node_id={} host_offset_ms={}", node_id_,
               (get_host_offset() - get_current_trajectory().start_offset) / 1ms);
}

// Slewing cannot compensate a monotonic clock that has stopped, or whose rate is far off.
void SynchronizedClock::follow_peers(const std::vector<std::optional<Sample>>& samples,
                                     Duration median_offset) {
  std::vector<Duration> leads{Duration()};
  for (const std::optional<Sample>& sample : samples) {
    if (sample && sample->cluster_offset) leads.push_back(sample->min_lead);
  }
  const Duration lead = compute_median(std::move(leads), Duration());
  const Duration offset = get_current_trajectory().start_offset;
  const bool do_hosts_agree =
      std::chrono::abs(offset + lead - median_offset) < std::chrono::abs(offset - median_offset);
  if (std::chrono::abs(lead) <= max_peer_difference || !do_hosts_agree) return;
  spdlog::warn("event=cluster_time_stepped step_ms={} cause=\"this host's monotonic clock\"",
               lead / 1ms);
  const bool needs_period =
      std::chrono::abs(lead) > max_clock_error && !error_recorder_.has_open_period();
  if (needs_period)
    error_recorder_.open_period(get_previous_sample_time(), /*begins_at_start=*/false);
  if (error_recorder_.has_open_period()) add_period_reading();
  step_to_offset(offset + lead);
  if (!needs_period) return;
  add_period_reading();
  error_recorder_.close_period(offset + lead, stamped_disks_.list_disks());
}

WallTime SynchronizedClock::get_previous_sample_time() const {
  return get_time(runtime_.get_monotonic_time()).wall_time - options_.sample_interval -
         options_.sample_timeout;
}

void SynchronizedClock::record_disagreement(OffsetRange median_range) {
  const Duration offset = get_current_trajectory().start_offset;
  const bool is_disagreement = median_range.lowest - offset > max_clock_error ||
                               offset - median_range.highest > max_clock_error;
  if (!error_recorder_.has_open_period()) {
    // The reference nodes suffice, since all nodes have the same time.
    if (!is_disagreement || std::ranges::count(sampled_node_ids_, node_id_) == 0) return;
    error_recorder_.open_period(get_previous_sample_time(), /*begins_at_start=*/false);
  }
  add_period_reading();
  if (is_disagreement) {
    error_recorder_.update_period(median_range);
  } else if (is_narrow(median_range)) {
    error_recorder_.close_period(std::clamp(offset, median_range.lowest, median_range.highest));
  }
}

std::vector<ClockWitness> SynchronizedClock::select_witnesses() const {
  const int64_t offset_ns = get_current_trajectory().start_offset.count();
  std::vector<ClockWitness> witnesses;
  for (const std::optional<Sample>& sample : samples_) {
    if (!sample || !sample->witness || witnesses.size() == max_witness_count) continue;
    ClockWitness& witness = witnesses.emplace_back(*sample->witness);
    witness.set_min_offset_ns(witness.min_offset_ns() + offset_ns);
    witness.set_max_offset_ns(witness.max_offset_ns() + offset_ns);
  }
  return witnesses;
}

// No running node observes a correction that is made while all are stopped.
void SynchronizedClock::record_regression() {
  const Duration offset = get_current_trajectory().start_offset;
  // The cluster may have run for this long, even if it issued no timestamp.
  const WallTime stop_time = persisted_time_ + options_.max_unpersisted_uptime;
  for (const PastReading& reading : std::exchange(past_readings_, {})) {
    const WallTime right_time(reading.observation_time.time_since_epoch() + offset);
    if (reading.time <= right_time + max_clock_error) continue;
    spdlog::warn("event=cluster_time_regressed regression_ms={}",
                 (reading.time - right_time) / 1ms);
    error_recorder_.record_repeated_times(
        right_time, std::max(reading.time, stop_time),
        reading.is_verified ? std::nullopt : std::optional(reading.time));
  }
}

void SynchronizedClock::step_to_offset(Duration offset) {
  Trajectory trajectory = get_current_trajectory();
  trajectory.start_offset = trajectory.target_offset = offset;
  trajectory_.store(trajectory);
}

void SynchronizedClock::add_period_reading() {
  const Trajectory trajectory = get_current_trajectory();
  error_recorder_.add_reading(
      WallTime(trajectory.start_time.time_since_epoch() + trajectory.start_offset),
      trajectory.start_offset);
}

void SynchronizedClock::handle_uptime_snapshot(const std::vector<KeyValue>& entries) {
  for (const KeyValue& entry : entries) {
    const Result<UptimeRecord> record = parse_message<UptimeRecord>(to_bytes(entry.value));
    if (!record.ok()) continue;
    raise_uptime(Duration(record->uptime_ns()), Duration(record->uptime_ns()));
    if (is_synchronized_) continue;
    persisted_time_ = WallTime(Duration(record->cluster_time_ns()));
    const MonotonicTime now = runtime_.get_monotonic_time();
    past_readings_.push_back({persisted_time_, now, /*is_verified=*/true});
    past_readings_.push_back({WallTime(Duration(record->change_time_ns())), now});
  }
}

void SynchronizedClock::raise_uptime(Duration uptime, Duration persisted_uptime) {
  Trajectory trajectory = get_current_trajectory();
  trajectory.start_uptime = std::max(trajectory.start_uptime, uptime);
  trajectory.persisted_uptime = std::max(trajectory.persisted_uptime, persisted_uptime);
  trajectory_.store(trajectory);
}

SynchronizedClock::Trajectory SynchronizedClock::get_current_trajectory() const {
  Trajectory trajectory = trajectory_.load();
  const MonotonicTime now = runtime_.get_monotonic_time();
  const ClusterTime time = evaluate_trajectory(trajectory, now);
  trajectory.start_time = now;
  trajectory.start_offset = time.wall_time.time_since_epoch() - now.time_since_epoch();
  trajectory.start_uptime = time.uptime;
  return trajectory;
}

ClusterTime SynchronizedClock::evaluate_trajectory(const Trajectory& trajectory,
                                                   MonotonicTime time) const {
  const Duration elapsed = std::max(time - trajectory.start_time, Duration::zero());
  const Duration max_slew = elapsed / options_.slew_divisor;
  const Duration offset = std::clamp(trajectory.target_offset, trajectory.start_offset - max_slew,
                                     trajectory.start_offset + max_slew);
  const Duration uptime = trajectory.start_uptime + elapsed - elapsed / uptime_drift_divisor;
  return {
      .wall_time = WallTime(time.time_since_epoch() + offset),
      .uptime = std::min(uptime, trajectory.persisted_uptime + options_.max_unpersisted_uptime)};
}

Duration SynchronizedClock::get_host_offset() const {
  // A preemption between the readings of the two clocks only increases their difference.
  Duration offset = Duration::max();
  for (int attempt = 0; attempt < 3; ++attempt) {
    const Duration monotonic_time = runtime_.get_monotonic_time().time_since_epoch();
    offset = std::min(offset, runtime_.get_wall_time().time_since_epoch() - monotonic_time);
  }
  return offset;
}

}  // namespace varve::meta
