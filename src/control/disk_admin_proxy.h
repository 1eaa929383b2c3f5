#pragma once

#include "disk/operations/disk_admin.h"
#include "runtime/cross_thread.h"

namespace varve::control {

// Reaches the DiskAdmin on the first server thread from the control loop.
class DiskAdminProxy {
 public:
  DiskAdminProxy(disk::DiskAdmin& admin, Runtime& runtime, TaskGroup& tasks)
      : admin_(admin), runtime_(runtime), tasks_(tasks) {}

  // Cancelling the caller does not cancel the call.
  template <typename T, typename... Parameters>
  Task<T> call(Task<T> (disk::DiskAdmin::*method)(Parameters...),
               std::type_identity_t<Parameters>... arguments) const {
    return run_on(runtime_, tasks_,
                  [&admin = admin_, method, ... arguments = std::move(arguments)] {
                    return (admin.*method)(arguments...);
                  });
  }

 private:
  disk::DiskAdmin& admin_;
  Runtime& runtime_;
  TaskGroup& tasks_;
};

}  // namespace varve::control
