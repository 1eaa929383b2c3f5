#pragma once

#include "base/result.h"
#include "runtime/task_group.h"

namespace varve::nbd {

// Runs the tasks of one connection and yields the Status of the first that ends. Destroying it
// cancels the others.
class FirstResult {
 public:
  void spawn(Task<Status> task) { tasks_.spawn(record_status(std::move(task))); }
  void set_status(Status status) { status_.set_value(std::move(status)); }
  Task<Status> wait_for_status() const { return status_.wait_for_value(); }

 private:
  Task<> record_status(Task<Status> task) { set_status(co_await task); }

  Future<Status> status_;
  TaskGroup tasks_;
};

}  // namespace varve::nbd
