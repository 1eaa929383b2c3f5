#include "node/crash_report.h"

#include <gtest/gtest.h>

#include <csignal>

namespace varve::node {
namespace {

TEST(CrashReportDeathTest, AbortLogsTheStackAndEndsTheProcessWithItsSignal) {
  EXPECT_EXIT((install_crash_handler(), std::abort()), testing::KilledBySignal(SIGABRT),
              "event=crash signal=SIGABRT\n.*node_test");
}

}  // namespace
}  // namespace varve::node
