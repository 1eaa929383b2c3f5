#include "health/peer_health.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace varve::health {
namespace {

// A node whose device hangs still responds to probes, so it is avoided for several hedge delays at
// least. A log node has spares that cost nothing.
Duration compute_backoff(RequestKind kind, Duration previous_backoff) {
  if (kind == RequestKind::append) return std::clamp<Duration>(2 * previous_backoff, 2s, 10s);
  return std::clamp<Duration>(2 * previous_backoff, kind == RequestKind::put ? 1s : 40ms, 1s);
}

constexpr int max_get_delay_ratio = 4;
constexpr Duration probe_interval = 250ms;
constexpr Duration verdict_lifetime = 5s;
constexpr Duration takeover_lifetime = 10s;
constexpr Duration congestion_lifetime = 3s;

const std::set<NodeId>& get_impaired_nodes(const ClusterVerdict& verdict, RequestKind kind) {
  if (kind == RequestKind::append) return verdict.impaired_log_nodes;
  // Gets still go to a store node with an impaired device, since its other devices serve theirs.
  return kind == RequestKind::put ? verdict.impaired_store_nodes : verdict.slow_nodes;
}

}  // namespace

// TCP's estimator (RFC 6298). The bound keeps one pause from inflating later hedge delays.
void PeerHealth::Channel::add_latency(RequestKind kind, Duration latency) {
  const Duration max_latency =
      (kind == RequestKind::put ? 500ms : 20ms) + 2 * smoothed_latency + 8 * latency_deviation;
  const Duration error = std::min(latency, max_latency) - smoothed_latency;
  smoothed_latency += error / 8;
  latency_deviation += (std::chrono::abs(error) - latency_deviation) / 4;
}

void PeerHealth::record_response(NodeId node_id, RequestKind kind, MonotonicTime send_time) {
  const MonotonicTime now = clock_.get_monotonic_time();
  const std::lock_guard lock(mutex_);
  Channel& channel = channels_[get_value(kind)][node_id];
  channel.add_latency(kind, now - send_time);
  if (kind == RequestKind::get) all_gets_.add_latency(kind, now - send_time);
  channel.response_time = now;
  channel.unresponsive_since.reset();
  if (send_time >= channel.suspected_until + channel.backoff) channel.backoff = {};
}

void PeerHealth::record_failure(NodeId node_id, RequestKind kind, MonotonicTime send_time) {
  const MonotonicTime now = clock_.get_monotonic_time();
  const std::lock_guard lock(mutex_);
  Channel& channel = channels_[get_value(kind)][node_id];
  channel.has_unreported_failure = true;
  if (!channel.unresponsive_since) {
    channel.unresponsive_since = std::max(send_time, channel.response_time);
  }
  // All requests that were pending together count as one failure.
  if (send_time < channel.suspected_until) return;
  channel.backoff = compute_backoff(kind, channel.backoff);
  channel.suspected_until = now + channel.backoff;
}

Task<> PeerHealth::probe_until_responsive(NodeId node_id, RequestKind kind,
                                          std::function<Task<bool>()> send_probe) {
  const auto exchange_flag = [&](bool is_probed) {
    const std::lock_guard lock(mutex_);
    return std::exchange(channels_[get_value(kind)][node_id].is_probed, is_probed);
  };
  if (exchange_flag(true)) co_return;
  const absl::Cleanup clear_flag = [&] { exchange_flag(false); };
  while (!co_await send_probe()) co_await sleep_for(probe_interval);
}

bool PeerHealth::is_healthy(NodeId node_id, RequestKind kind) const {
  const MonotonicTime now = clock_.get_monotonic_time();
  const std::lock_guard lock(mutex_);
  const ClusterVerdict& verdict = get_current_verdict(now);
  return !get_channel(node_id, kind).is_suspected(now) && !verdict.slow_nodes.contains(node_id) &&
         !get_impaired_nodes(verdict, kind).contains(node_id);
}

std::set<NodeId> PeerHealth::list_unhealthy_nodes(RequestKind kind) const {
  const MonotonicTime now = clock_.get_monotonic_time();
  const std::lock_guard lock(mutex_);
  const ClusterVerdict& verdict = get_current_verdict(now);
  std::set<NodeId> node_ids = get_impaired_nodes(verdict, kind);
  node_ids.insert(verdict.slow_nodes.begin(), verdict.slow_nodes.end());
  for (const auto& [node_id, channel] : channels_[get_value(kind)]) {
    if (channel.is_suspected(now)) node_ids.insert(node_id);
  }
  return node_ids;
}

bool PeerHealth::are_many_nodes_suspected(RequestKind kind) const {
  const MonotonicTime now = clock_.get_monotonic_time();
  const std::lock_guard lock(mutex_);
  const Channels& channels = channels_[get_value(kind)];
  const size_t suspected_count = std::ranges::count_if(
      channels, [now](const auto& entry) { return entry.second.is_suspected(now); });
  return suspected_count >= 4 + channels.size() / 64;
}

Duration PeerHealth::get_smoothed_latency(NodeId node_id, RequestKind kind) const {
  const std::lock_guard lock(mutex_);
  return get_channel(node_id, kind).smoothed_latency;
}

Duration PeerHealth::get_hedge_delay(NodeId node_id, RequestKind kind, Duration min_delay,
                                     int latency_multiple) const {
  const std::lock_guard lock(mutex_);
  Duration delay = get_channel(node_id, kind).compute_hedge_delay(latency_multiple);
  // A suspected node gets no reads, so nothing would undo what its pauses add to its own estimate.
  if (kind == RequestKind::get)
    delay = std::min(delay, max_get_delay_ratio * all_gets_.compute_hedge_delay(latency_multiple));
  return std::max(min_delay, std::min(delay, max_hedge_delay));
}

Duration PeerHealth::get_unresponsive_duration(NodeId node_id, RequestKind kind) const {
  const MonotonicTime now = clock_.get_monotonic_time();
  const std::lock_guard lock(mutex_);
  return now - std::min(now, get_channel(node_id, kind).unresponsive_since.value_or(now));
}

Duration PeerHealth::get_takeover_timeout(NodeId owner_id, Duration min_timeout) const {
  const MonotonicTime now = clock_.get_monotonic_time();
  const std::lock_guard lock(mutex_);
  const ClusterVerdict& verdict = get_current_verdict(now);
  std::set<NodeId> fenced_nodes = list_recent_takeovers(now);
  fenced_nodes.insert(verdict.recently_fenced_nodes.begin(), verdict.recently_fenced_nodes.end());
  fenced_nodes.erase(owner_id);
  // Two nodes may fail at once. A third is more likely slowed by the takeovers of the first two.
  if (fenced_nodes.size() >= 2) return max_timeout_factor * min_timeout;
  return verdict.is_overloaded ? max_timeout_factor / 4 * min_timeout : min_timeout;
}

void PeerHealth::record_takeover(NodeId owner_id) {
  const MonotonicTime now = clock_.get_monotonic_time();
  const std::lock_guard lock(mutex_);
  takeover_times_[owner_id] = now;
}

void PeerHealth::record_congestion() {
  const MonotonicTime now = clock_.get_monotonic_time();
  const std::lock_guard lock(mutex_);
  congested_until_ = now + congestion_lifetime;
}

bool PeerHealth::is_slow(NodeId node_id) const {
  const MonotonicTime now = clock_.get_monotonic_time();
  const std::lock_guard lock(mutex_);
  return get_current_verdict(now).slow_nodes.contains(node_id);
}

Observations PeerHealth::take_observations() {
  const MonotonicTime now = clock_.get_monotonic_time();
  const std::lock_guard lock(mutex_);
  Observations observations{.recently_fenced_nodes = list_recent_takeovers(now),
                            .is_congested = now < congested_until_};
  for (Channels& channels : channels_) {
    add_latency_outliers(channels, observations.suspected_nodes);
    for (auto& [node_id, channel] : channels) {
      if (std::exchange(channel.has_unreported_failure, false)) {
        observations.suspected_nodes.insert(node_id);
      }
    }
  }
  report_time_ = now;
  return observations;
}

void PeerHealth::set_verdict(ClusterVerdict verdict) {
  const MonotonicTime now = clock_.get_monotonic_time();
  const std::lock_guard lock(mutex_);
  verdict_ = std::move(verdict);
  verdict_expiry_time_ = now + verdict_lifetime;
}

ClusterVerdict PeerHealth::get_verdict() const {
  const MonotonicTime now = clock_.get_monotonic_time();
  const std::lock_guard lock(mutex_);
  return get_current_verdict(now);
}

const PeerHealth::Channel& PeerHealth::get_channel(NodeId node_id, RequestKind kind) const {
  static const Channel unused_channel;
  const Channels& channels = channels_[get_value(kind)];
  const auto channel = channels.find(node_id);
  return channel == channels.end() ? unused_channel : channel->second;
}

const ClusterVerdict& PeerHealth::get_current_verdict(MonotonicTime now) const {
  static const ClusterVerdict empty_verdict;
  return now < verdict_expiry_time_ ? verdict_ : empty_verdict;
}

std::set<NodeId> PeerHealth::list_recent_takeovers(MonotonicTime now) const {
  std::set<NodeId> node_ids;
  for (const auto& [node_id, time] : takeover_times_) {
    if (now - time < takeover_lifetime) node_ids.insert(node_id);
  }
  return node_ids;
}

void PeerHealth::add_latency_outliers(const Channels& channels, std::set<NodeId>& outliers) const {
  std::vector<std::pair<Duration, NodeId>> latencies;
  for (const auto& [node_id, channel] : channels) {
    if (channel.response_time >= report_time_) {
      latencies.emplace_back(channel.smoothed_latency, node_id);
    }
  }
  std::ranges::sort(latencies);
  for (const auto& [latency, node_id] : latencies) {
    const Duration median_latency = latencies[(latencies.size() - 1) / 2].first;
    if (is_latency_outlier(latency, median_latency)) outliers.insert(node_id);
  }
}

}  // namespace varve::health
