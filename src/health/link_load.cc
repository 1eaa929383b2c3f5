#include "health/link_load.h"

#include <algorithm>

namespace varve::health {
namespace {

// A shorter interval would mostly measure the kernel's socket buffers.
constexpr Duration min_sample_interval = 250ms;
constexpr Duration peak_period = 5min;
// 100 Mbit/s. A link that is full below this rate is slow, whatever the other nodes have reached.
constexpr uint64_t min_link_bytes_per_second = 12'500'000;
// A fold sends in bursts, which fill the link for only a part of a sample.
constexpr uint64_t busy_rate_divisor = 3;

uint64_t compute_median(const NodeReports& reports, uint64_t (LinkReport::*get_rate)() const) {
  std::vector<uint64_t> rates;
  for (const auto& [node_id, report] : reports) rates.push_back((report.link().*get_rate)());
  std::ranges::sort(rates);
  return rates[(rates.size() - 1) / 2];
}

}  // namespace

LinkReport LinkMeter::add_sample(MonotonicTime now, uint64_t sent_bytes, uint64_t received_bytes) {
  samples_.push_back({now, sent_bytes, received_bytes});
  while (samples_.size() > 1 && now - samples_[1].time >= min_sample_interval) samples_.pop_front();
  const Sample& start = samples_.front();
  const uint64_t bytes =
      std::max(sent_bytes - start.sent_bytes, received_bytes - start.received_bytes);
  const auto rate = static_cast<uint64_t>(static_cast<double>(bytes) /
                                          (std::max(now - start.time, min_sample_interval) / 1.0s));
  if (now - peak_start_time_ >= peak_period) {
    previous_peak_rate_ = std::exchange(peak_rate_, 0);
    peak_start_time_ = now;
  }
  peak_rate_ = std::max(peak_rate_, rate);
  LinkReport report;
  report.set_bytes_per_second(rate);
  report.set_peak_bytes_per_second(std::max(peak_rate_, previous_peak_rate_));
  return report;
}

bool is_link_busy(const NodeReports& reports, NodeId node_id) {
  const auto report = reports.find(node_id);
  if (report == reports.end()) return false;
  const LinkReport& link = report->second.link();
  const uint64_t capacity = std::max({min_link_bytes_per_second, link.peak_bytes_per_second(),
                                      compute_median(reports, &LinkReport::peak_bytes_per_second)});
  return link.bytes_per_second() >= capacity / busy_rate_divisor &&
         link.bytes_per_second() > compute_median(reports, &LinkReport::bytes_per_second);
}

bool has_dominant_traffic(const NodeReports& reports, NodeId node_id) {
  return reports.contains(node_id) &&
         reports.at(node_id).link().bytes_per_second() >
             std::max(min_link_bytes_per_second / busy_rate_divisor,
                      2 * compute_median(reports, &LinkReport::bytes_per_second));
}

}  // namespace varve::health
