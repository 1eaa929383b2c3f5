#include "health/delay_history.h"

#include <algorithm>

#include "health/peer_health.h"

namespace varve::health {
namespace {

// A single pause makes only one measurement slow.
constexpr int min_measurement_count = 2;
constexpr int max_measurement_count = 16;
constexpr Duration episode_lifetime = 5min;

}  // namespace

void DelayHistory::add_transient_episode(DelayEpisode episode, MonotonicTime now) {
  if (episode.measurement_count >= min_measurement_count)
    add_entry({.episode = episode, .is_transient = true, .time = now});
}

void DelayHistory::add_evacuation(DelayEpisode episode, MonotonicTime now) {
  if (episode.has_dominant_traffic) add_entry({.episode = episode, .time = now});
}

bool DelayHistory::is_node_slow(DelayEpisode episode, MonotonicTime now) const {
  const auto explains_episode = [&](const Entry& entry) {
    if (now - entry.time >= episode_lifetime ||
        is_latency_outlier(episode.max_round_trip, entry.episode.max_round_trip)) {
      return false;
    }
    if (!entry.is_transient)
      return episode.has_dominant_traffic && episode.node_id != entry.episode.node_id;
    return episode.measurement_count <
           std::min(2 * entry.episode.measurement_count, max_measurement_count);
  };
  return episode.measurement_count >= min_measurement_count &&
         std::ranges::none_of(entries_, explains_episode);
}

void DelayHistory::add_entry(Entry entry) {
  while (!entries_.empty() && entry.time - entries_.front().time >= episode_lifetime)
    entries_.pop_front();
  entries_.push_back(entry);
}

}  // namespace varve::health
