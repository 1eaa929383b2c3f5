#include "base/background_log.h"

#include <poll.h>
#include <pthread.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <thread>

#include "base/units.h"

namespace varve {
namespace {

constexpr size_t max_queued_bytes = 4 * mebibyte;
constexpr int flush_timeout_ms = 1000;
constexpr unsigned crash_timeout_seconds = 5;

// A signal handler reads these, so they are outside the sink's mutex.
std::atomic<bool> is_started = false;
std::atomic<uint64_t> queued_byte_count = 0;
std::atomic<uint64_t> written_byte_count = 0;

// Drops text after an error, such as that of a pipe without a reader.
void write_to_standard_error(std::string_view text) {
  while (!text.empty()) {
    const ssize_t size = ::write(STDERR_FILENO, text.data(), text.size());
    if (size >= 0) {
      text.remove_prefix(size);
    } else if (errno == EAGAIN) {
      pollfd descriptor{.fd = STDERR_FILENO, .events = POLLOUT};
      ::poll(&descriptor, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

class QueueSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  [[noreturn]] void write_queued_lines() {
    pthread_setname_np(pthread_self(), "varve-logger");
    while (true) {
      std::unique_lock lock(mutex_);
      has_lines_.wait(lock, [this] { return queue_.size() > 0 || dropped_line_count_ > 0; });
      const spdlog::memory_buf_t lines = std::exchange(queue_, spdlog::memory_buf_t());
      const uint64_t dropped_line_count = std::exchange(dropped_line_count_, 0);
      lock.unlock();
      if (dropped_line_count > 0)
        spdlog::warn("event=log_lines_dropped line_count={}", dropped_line_count);
      write_to_standard_error({lines.data(), lines.size()});
      written_byte_count += lines.size();
    }
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const size_t initial_size = queue_.size();
    if (initial_size >= max_queued_bytes) {
      ++dropped_line_count_;
      return;
    }
    formatter_->format(message, queue_);
    queued_byte_count += queue_.size() - initial_size;
    has_lines_.notify_one();
  }
  void flush_() override {}

  spdlog::memory_buf_t queue_;
  uint64_t dropped_line_count_ = 0;
  std::condition_variable has_lines_;
};

}  // namespace

void start_background_log() {
  const auto sink = std::make_shared<QueueSink>();
  const auto logger = std::make_shared<spdlog::logger>("background", sink);
  spdlog::initialize_logger(logger);  // Applies the process's pattern and level.
  spdlog::set_default_logger(logger);
  // An exit must not join a thread whose write may block.
  std::thread(&QueueSink::write_queued_lines, sink).detach();
  is_started = true;
  std::atexit(flush_log);
}

void flush_log() {
  const uint64_t target_byte_count = queued_byte_count;
  for (int count = 0; count < flush_timeout_ms && written_byte_count < target_byte_count; ++count)
    ::poll(nullptr, 0, 1);
}

void flush_log_before_crash() {
  if (!is_started) return;
  ::alarm(crash_timeout_seconds);
  flush_log();
}

}  // namespace varve
