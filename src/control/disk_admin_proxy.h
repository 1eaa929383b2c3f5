#pragma once

#include "disk/operations/disk_admin.h"
#include "runtime/cross_thread.h"

namespace varve::control {

// Reaches the node's two DiskAdmins from the control loop. Cancelling a caller does not cancel its
// call.
class DiskAdminProxy {
 public:
  struct Target {
    disk::DiskAdmin& admin;
    Runtime& runtime;
    TaskGroup& tasks;
  };

  DiskAdminProxy(Target server_thread, Target admin_loop)
      : server_thread_(server_thread), admin_loop_(admin_loop) {}
  DiskAdminProxy(disk::DiskAdmin& admin, Runtime& runtime, TaskGroup& tasks)
      : DiskAdminProxy({admin, runtime, tasks}, {admin, runtime, tasks}) {}

  // Runs method on the first server thread, whose stream can pin a head and take disks over.
  template <typename T, typename... Parameters>
  Task<T> call(Task<T> (disk::DiskAdmin::*method)(Parameters...),
               std::type_identity_t<Parameters>... arguments) const {
    return call_target(server_thread_, method, std::move(arguments)...);
  }

  // Runs method off the data path. It must reach disks only through etcd and OwnerRequests.
  template <typename T, typename... Parameters>
  Task<T> call_on_admin_loop(Task<T> (disk::DiskAdmin::*method)(Parameters...),
                             std::type_identity_t<Parameters>... arguments) const {
    return call_target(admin_loop_, method, std::move(arguments)...);
  }

 private:
  template <typename Method, typename... Arguments>
  static auto call_target(Target target, Method method, Arguments... arguments) {
    return run_on(target.runtime, target.tasks,
                  [&admin = target.admin, method, ... arguments = std::move(arguments)] {
                    return (admin.*method)(arguments...);
                  });
  }

  Target server_thread_;
  Target admin_loop_;
};

}  // namespace varve::control
