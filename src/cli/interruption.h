#pragma once

#include "runtime/combinators.h"

// Lets a command clean up after SIGHUP, SIGINT or SIGTERM.
namespace varve::cli {

// A second SIGINT ends the process. The other signals are often sent twice, as by timeout(1).
void install_interruption_handlers();
bool is_interrupted();

// Returns the result of task, or cancels it and returns nothing once the process is interrupted.
template <typename T>
Task<std::optional<T>> run_until_interrupted(Task<T> task) {
  constexpr Duration signal_poll_interval = 20ms;
  std::optional<T> result;
  Condition is_done;
  TaskGroup tasks;
  tasks.spawn(store_result(std::move(task), result, is_done));
  while (!result && !is_interrupted()) co_await is_done.wait_for(signal_poll_interval);
  co_return result;
}

}  // namespace varve::cli
