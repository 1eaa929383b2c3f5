#pragma once

#include "runtime/task.h"

namespace varve {

// Lets a TaskGroup run a task whose result does not matter.
template <typename T>
Task<> discard_result(Task<T> task) {
  (void)co_await task;
}

}  // namespace varve
