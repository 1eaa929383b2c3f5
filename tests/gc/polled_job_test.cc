#include "gc/polled_job.h"

#include "gc/gc_messages.pb.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"

namespace varve::gc {
namespace {

class PolledJobTest : public testing::Test {
 protected:
  Task<Result<GcSweepResponse>> run_job(Duration duration) {
    ++start_count;
    co_await sleep_for(duration);
    ++finish_count;
    co_return GcSweepResponse();
  }
  bool poll_job(uint64_t id, Duration duration) {
    return simulator.run(job.poll(id, run_job(duration))).value().is_finished();
  }

  simulator::Simulator simulator;
  int start_count = 0;
  int finish_count = 0;
  PolledJob<GcSweepResponse> job{1s, 10s};
};

TEST_F(PolledJobTest, RunsOnceHoweverOftenItIsPolled) {
  while (!poll_job(1, 1min)) simulator.run_for(5s);
  EXPECT_TRUE(poll_job(1, 1min));
  EXPECT_EQ(start_count, 1);
}

TEST_F(PolledJobTest, CancelsAJobThatIsReplacedOrAbandoned) {
  EXPECT_FALSE(poll_job(1, 5s));
  EXPECT_FALSE(poll_job(2, 20s));
  simulator.run_for(1min);
  EXPECT_EQ(finish_count, 0);
  EXPECT_TRUE(poll_job(2, 1ms));
}

}  // namespace
}  // namespace varve::gc
