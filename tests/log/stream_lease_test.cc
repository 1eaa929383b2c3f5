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

}  // namespace
}  // namespace varve::log
