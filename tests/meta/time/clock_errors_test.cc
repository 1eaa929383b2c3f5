#include "meta/time/clock_errors.h"

#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::meta {
namespace {

// Another process has started on an unverified clock that is an hour ahead, and has issued a
// timestamp. This process has the right time, and finds that timestamp.
class OpenClockPeriodTest : public testing::Test {
 protected:
  static constexpr WallTime right_time{1000h};
  static constexpr WallTime wrong_timestamp = right_time + 1h;

  OpenClockPeriodTest() {
    period_.set_id(1);
    period_.set_first_time_ns(wrong_timestamp.time_since_epoch().count());
    period_.set_last_time_ns(period_.first_time_ns());
    period_.set_begins_at_start(true);
    write_period();
    simulator_.get_driver().run_in_scope(
        [&] { recorder_.record_repeated_times(right_time, wrong_timestamp, wrong_timestamp); });
  }

  void write_period() {
    ClockErrorRecord record;
    *record.add_periods() = period_;
    simulator_.get_etcd().put(clock_errors_key, record.SerializeAsString());
  }
  ClockErrorRecord read_record() { return simulator_.run(read_clock_errors(*meta_)).value(); }

  simulator::Simulator simulator_;
  std::unique_ptr<MetaStore> meta_ =
      simulator_.get_etcd().create_client(simulator_.get_driver().get_host());
  ClockErrorRecorder recorder_{*meta_};
  ClockErrorPeriod period_;
};

TEST_F(OpenClockPeriodTest, CorrectionIsRecordedAfterTenSecondsIfThePeriodStaysOpen) {
  simulator_.run_for(9s);
  EXPECT_EQ(read_record().periods_size(), 1);
  simulator_.run_for(2s);
  const ClockErrorRecord record = read_record();
  ASSERT_EQ(record.periods_size(), 2);
  EXPECT_TRUE(record.periods(1).is_closed());
  EXPECT_EQ(Duration(record.periods(1).min_error_ns()), -1h);
}

TEST_F(OpenClockPeriodTest, PeriodThatClosesBeforeTheTimeoutExplainsTheTimestamp) {
  simulator_.run_for(9s);
  ASSERT_EQ(read_record().periods_size(), 1);
  period_.set_is_closed(true);
  period_.set_min_error_ns(Duration(-1h).count());
  write_period();
  simulator_.run(recorder_.wait_until_written());
  EXPECT_EQ(read_record().periods_size(), 1);
}

}  // namespace
}  // namespace varve::meta
