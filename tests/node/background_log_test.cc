#include "base/background_log.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "base/check.h"
#include "node/crash_report.h"

namespace varve {
namespace {

void start_log_and_write_lines(int line_count) {
  node::install_crash_handler();
  start_background_log();
  for (int index = 1; index <= line_count; ++index) spdlog::error("line_number={}", index);
}

// Returns the reading end of a pipe that has become standard error.
int redirect_standard_error_to_pipe() {
  std::array<int, 2> ends{};
  VARVE_CHECK(::pipe(ends.data()) == 0 && ::dup2(ends[1], STDERR_FILENO) >= 0, "no pipe");
  return ends[0];
}

// The log's own writes can leave enough of the pipe's last page free for a crash report.
void redirect_standard_error_to_full_pipe() {
  const std::string bytes(::fcntl(redirect_standard_error_to_pipe(), F_GETPIPE_SZ), ' ');
  VARVE_CHECK(::write(STDERR_FILENO, bytes.data(), bytes.size()) == std::ssize(bytes),
              "short write");
}

void read_until_dropped_lines_are_reported() {
  const int descriptor = redirect_standard_error_to_pipe();
  start_log_and_write_lines(500'000);
  std::string text;
  while (text.find("event=log_lines_dropped line_count=") == std::string::npos) {
    std::string chunk(65536, ' ');
    chunk.resize(::read(descriptor, chunk.data(), chunk.size()));
    text.erase(0, text.size() - std::min<size_t>(text.size(), 100));
    text += chunk;
  }
  std::_Exit(0);
}

TEST(BackgroundLogDeathTest, LastLinePrecedesTheCrashReport) {
  EXPECT_EXIT((start_log_and_write_lines(1000), std::abort()), testing::KilledBySignal(SIGABRT),
              "line_number=1000\nevent=crash");
  EXPECT_DEATH((start_log_and_write_lines(1000), VARVE_CHECK(false, "text")),
               "line_number=1000\n[^\n]*check failed");
}

TEST(BackgroundLogDeathTest, FullPipeDropsLinesAndCountsThem) {
  EXPECT_EXIT(read_until_dropped_lines_are_reported(), testing::ExitedWithCode(0), "");
}

TEST(BackgroundLogDeathTest, FullPipeDoesNotKeepACrashedProcessAlive) {
  EXPECT_EXIT(
      (redirect_standard_error_to_full_pipe(), start_log_and_write_lines(100'000), std::abort()),
      testing::KilledBySignal(SIGALRM), "");
}

}  // namespace
}  // namespace varve
