#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "runtime/task_group.h"

// Results go to stdout; progress goes to stderr, and only if that is a terminal.
namespace varve::cli {

using Json = nlohmann::ordered_json;
using TableRow = std::vector<std::string>;

void print_line(std::string_view text);
// Prints value on one line.
// Writes a line to standard error. A failure is ignored, since it could be reported nowhere.
void print_diagnostic(std::string_view text);
void print_json(const Json& value);
void print_result(bool is_json, const Json& value, std::string_view text);
// Returns {"error": MESSAGE, "code": CODE}, with a code such as "not_found".
Json convert_error_to_json(const Status& status);
// Both print to stderr.
void print_error(bool is_json, const Status& status);
void print_warning(bool is_json, std::string_view message);
// Aligns the columns; a heading is just the first row.
void print_table(const std::vector<TableRow>& rows);
// Fails if any output could not be written.
Status flush_output();
std::string format_time_ns(int64_t time_ns);

// A status line that appears once a command has run for half a second, and is erased on
// destruction. Thread: one event loop.
class ProgressLine {
 public:
  // With total_bytes of zero, only the elapsed time is shown.
  explicit ProgressLine(std::string label, uint64_t total_bytes = 0);
  ~ProgressLine();

  void add_completed_bytes(uint64_t byte_count) { completed_bytes_ += byte_count; }

 private:
  Task<> redraw_periodically();

  std::string label_;
  uint64_t total_bytes_;
  uint64_t completed_bytes_ = 0;
  bool is_visible_ = false;
  TaskGroup tasks_;
};

template <typename T>
Task<T> run_with_progress(std::string label, Task<T> task) {
  const ProgressLine progress(std::move(label));
  co_return co_await task;
}

}  // namespace varve::cli
