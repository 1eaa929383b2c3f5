#include "gateway/tick_follower.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace varve::gateway {
namespace {

constexpr Duration period = 3ms;

// The server's deadlines are the multiples of period, plus phase_.
class TickFollowerTest : public testing::Test {
 protected:
  TickFollowerTest() {
    holder_.send_writes = [this] { lead_times_.push_back(get_time_to_deadline()); };
  }

  Duration get_time_to_deadline() const {
    return period - (runtime_.get_monotonic_time() - phase_).time_since_epoch() % period;
  }
  Task<> write_and_announce(Duration interval, int count) {
    for (; count > 0; --count) {
      co_await sleep_for(interval);
      follower_.record_write();
      if (follower_.is_ticking()) follower_.add_holder(holder_);
      const Duration delay = count % 2 * (runtime_.get_random() % 1000) * 1us;
      follower_.handle_server_tick(
          {period, runtime_.get_monotonic_time() + get_time_to_deadline() + delay});
    }
  }

  simulator::Simulator simulator_;
  Runtime& runtime_ = simulator_.get_driver();
  Duration phase_{};
  std::vector<Duration> lead_times_;
  TickFollower follower_{runtime_};
  TickFollower::Holder holder_;
};

TEST_F(TickFollowerTest, SendsOncePerPeriodJustBeforeTheDeadlineAndFollowsItsPhase) {
  for (const Duration phase : {0us, 700us, 200us}) {
    phase_ = phase;
    simulator_.run(write_and_announce(1ms, 1000));
    lead_times_.clear();
    simulator_.run(write_and_announce(1ms, 300));
    EXPECT_NEAR(lead_times_.size(), 100, 5);
    EXPECT_LT(std::ranges::max(lead_times_), period / 3);
  }
  EXPECT_TRUE(runtime_.get_deferred_input().is_active());
}

TEST_F(TickFollowerTest, KeepsTickingWhileReadsSuspendTheDeferralOfInput) {
  simulator_.run(write_and_announce(1ms, 1000));
  runtime_.get_deferred_input().suspend();
  simulator_.run(write_and_announce(1ms, 10));
  EXPECT_TRUE(follower_.is_ticking());
  EXPECT_FALSE(runtime_.get_deferred_input().is_active());
}

TEST_F(TickFollowerTest, StopsWhenWritesAreRareOrTheServerAnnouncesNothing) {
  simulator_.run(write_and_announce(1ms, 1000));
  simulator_.run(write_and_announce(10ms, 100));
  EXPECT_FALSE(follower_.is_ticking());
  simulator_.run(write_and_announce(1ms, 1000));
  simulator_.run_for(1s);
  EXPECT_FALSE(follower_.is_ticking() || holder_.is_linked() ||
               runtime_.get_deferred_input().is_active());
}

}  // namespace
}  // namespace varve::gateway
