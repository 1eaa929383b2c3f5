#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <cstdio>

#include "base/parse.h"

namespace varve::cli {
namespace {

constexpr const char* erase_line = "\r\033[K";

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

void print_line(std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), stdout);
  std::fputc('\n', stdout);
}

void print_diagnostic(std::string_view text) {
  const std::string line = fmt::format("{}\n", text);
  std::fwrite(line.data(), 1, line.size(), stderr);
}

void print_json(const Json& value) { print_line(format_json(value)); }

void print_result(bool is_json, const Json& value, std::string_view text) {
  is_json ? print_json(value) : print_line(text);
}

Json convert_error_to_json(const Status& status) {
  return {{"error", std::string(status.message())},
          {"code", absl::AsciiStrToLower(absl::StatusCodeToString(status.code()))}};
}

void print_error(bool is_json, const Status& status) {
  print_diagnostic(is_json ? format_json(convert_error_to_json(status))
                           : fmt::format("varve: {}", status));
}

void print_warning(bool is_json, std::string_view message) {
  print_diagnostic(is_json ? format_json({{"warning", message}})
                           : fmt::format("varve: warning: {}", message));
}

void print_table(const std::vector<TableRow>& rows) {
  std::vector<size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  for (const TableRow& row : rows) {
    std::string line;
    for (size_t index = 0; index < row.size(); ++index) {
      line += fmt::format("{:<{}}  ", row[index], widths[index]);
    }
    print_line(std::string_view(line).substr(0, line.find_last_not_of(' ') + 1));
  }
}

Status flush_output() {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return {};
  return make_error(StatusCode::kInternal, "cannot write to standard output: {}",
                    std::generic_category().message(errno));
}

std::string format_time_ns(int64_t time_ns) { return format_time(WallTime(Duration(time_ns))); }

ProgressLine::ProgressLine(std::string label, uint64_t total_bytes)
    : label_(std::move(label)), total_bytes_(total_bytes) {
  if (isatty(STDERR_FILENO) != 0) tasks_.spawn(redraw_periodically());
}

ProgressLine::~ProgressLine() {
  if (is_visible_) std::fputs(erase_line, stderr);
}

Task<> ProgressLine::redraw_periodically() {
  Scheduler& scheduler = Scheduler::get_current();
  const MonotonicTime start_time = scheduler.get_monotonic_time();
  co_await sleep_for(500ms);
  is_visible_ = true;
  while (true) {
    const std::chrono::duration<double> elapsed = scheduler.get_monotonic_time() - start_time;
    std::string text = fmt::format("{}{}: {:.0f} s", erase_line, label_, elapsed.count());
    if (total_bytes_ > 0) {
      text +=
          fmt::format(", {:.0f}% of {}, {}/s", 100.0 * completed_bytes_ / total_bytes_,
                      format_size(total_bytes_), format_size(completed_bytes_ / elapsed.count()));
    }
    std::fputs(text.c_str(), stderr);
    co_await sleep_for(200ms);
  }
}

}  // namespace varve::cli
