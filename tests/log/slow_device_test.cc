// Log devices that are slow, but complete their writes. Durations are simulated time.

#include "log/log_cluster.h"
#include "support/seed_range.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

double get_written_bytes() { return get_counter("varve_log_written_bytes_total", "").Value(); }

// A burst of up to 16 MiB on devices of 0.6 to 2 MiB/s, with a window that fills their queues.
Status run_burst(uint64_t seed) {
  simulator::Random random(seed);
  constexpr uint32_t payload_size = 128 * kibibyte;
  TestStream stream(/*log_node_count=*/5, {.max_in_flight_bytes = 16 * mebibyte},
                    {.directory = "/data/log", .min_file_size = 32 * mebibyte});
  LogCluster& cluster = stream.get_cluster();
  cluster.run_for(5s);
  const uint64_t bytes_per_second = random.draw_between(600, 2000) * kibibyte;
  for (size_t index = 0; index < cluster.get_log_node_count(); ++index) {
    cluster.get_host(index).get_disk().get_options().bandwidth =
        std::make_shared<simulator::SimulatedBandwidth>(
            simulator::SimulatedBandwidth{bytes_per_second});
  }
  const uint64_t entry_count = random.draw_between(96, 128);
  const double initial_bytes = get_written_bytes();
  for (uint64_t count = 0; count < entry_count; ++count) stream.append_entry(payload_size);
  const auto is_finished = [&] {
    return stream.get_acknowledged_count() == entry_count ||
           stream.get_writer().get_failure_duration() > 1s;
  };
  cluster.run_until(is_finished, 3min);
  const double amplification = (get_written_bytes() - initial_bytes) / (entry_count * payload_size);
  if (stream.get_acknowledged_count() < entry_count || amplification > 3) {
    return make_error(
        StatusCode::kDeadlineExceeded,
        "the burst of seed={} counts as a failure: amplification={} acknowledged_count={}", seed,
        amplification, stream.get_acknowledged_count());
  }
  return stream.recover_and_check();
}

TEST(SlowDeviceTest, BurstIsWrittenOnceAndIsNoFailureOfTheWriter) {
  expect_rule_is_necessary("log.append_waits_in_advancing_queue", "as a failure", []() -> Status {
    for (uint64_t index = 0; index < get_seed_count(3); ++index)
      VARVE_RETURN_IF_ERROR(run_burst(get_first_seed() + index));
    return {};
  });
}

TEST(SlowDeviceTest, StalledDevicesCountAsAFailureOfTheWriter) {
  TestStream stream;
  for (size_t index = 0; index < 5; ++index)
    stream.get_member_host(index).get_disk().get_options().latency = {1h, 1h};
  stream.append_entry();
  stream.get_cluster().run_for(3s);
  EXPECT_GE(stream.get_writer().get_failure_duration(), 2500ms);
}

}  // namespace
}  // namespace varve::log
