#include "log/log_cluster.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

void set_network_latency(TestStream& stream, Duration latency) {
  stream.get_cluster().get_network().get_options().latency = {latency, latency};
}

TEST(StreamLeaseTest, FollowsTheLatencyOfTheLog) {
  TestStream stream;
  set_network_latency(stream, 120ms);
  stream.get_cluster().run_for(20s);
  EXPECT_EQ(Duration(stream.get_record().lease_period_ns()), 1600ms);
  for (int count = 0; count < 100; ++count) {
    stream.get_cluster().run_for(20ms);
    ASSERT_TRUE(stream.get_writer().has_lease());
  }
  set_network_latency(stream, 100us);
  stream.get_cluster().run_for(30s);
  EXPECT_EQ(Duration(stream.get_record().lease_period_ns()), StreamOptions().lease_period);
}

TEST(StreamLeaseTest, RecordsALongerLeaseBeforeUsingIt) {
  expect_rule_is_necessary("log.record_lease_before_use", "the lease overlaps the successor", [] {
    TestStream stream;
    stream.block_writer_from_etcd();
    set_network_latency(stream, 30ms);
    stream.get_cluster().run_for(5s);
    set_network_latency(stream, 100us);
    stream.get_cluster().run_for(1s);
    stream.get_cluster().get_network().isolate(stream.get_writer_host());
    VARVE_RETURN_IF_ERROR(stream.recover_and_check());
    if (!stream.get_writer().has_lease()) return Status();
    return absl::InternalError("the lease overlaps the successor");
  });
}

}  // namespace
}  // namespace varve::log
