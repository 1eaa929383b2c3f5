#pragma once

#include <memory>
#include <string>
#include <vector>

#include "nbd/nbd_options.h"
#include "nbd/nbd_thread.h"
#include "runtime/task_group.h"

namespace varve::nbd {

// Serves NBD clients. Connections are spread over the threads, move to the thread that owns their
// disk, and are relayed if another node owns it.
// Thread: create it and call listen on the event loop of threads[0]. Destroy it only when none of
// the other loops runs, and before the providers.
class NbdServer {
 public:
  // The index in threads is LocalOwner::thread_index. If tls is not null, clients must use it.
  NbdServer(std::vector<NbdThread> threads, const rpc::TlsContext* tls,
            NbdServerOptions options = {});
  ~NbdServer();

  // Returns the bound address.
  Result<std::string> listen(const std::string& address);

 private:
  class Worker;

  Task<> accept_connections(std::unique_ptr<Listener> listener);

  Runtime& runtime_;
  const rpc::TlsContext* tls_;
  NbdServerOptions options_;
  // Each open connection holds one copy, so the use count is the number of connections plus one.
  std::shared_ptr<void> connection_token_ = std::make_shared<char>();
  std::shared_ptr<void> home_token_ = std::make_shared<char>();  // See ChannelOrigin.
  std::vector<std::unique_ptr<Worker>> workers_;
  size_t accepted_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace varve::nbd
