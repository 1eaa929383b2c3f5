#pragma once

#include <filesystem>

#include "gateway/gateway_attachment.h"
#include "gateway/gateway_router.h"
#include "gateway/keeper_client.h"
#include "gateway/nbd_front_end.h"
#include "gateway/origin_table.h"
#include "gateway/vhost_server.h"
#include "nbd/nbd_server.h"

namespace varve::gateway {

// An NBD and vhost-user server for the hypervisor, without TLS, that hides the failure of a disk's
// owner from its clients. Thread: one event loop.
class Gateway : private exports::ExportProvider {
 public:
  Gateway(Runtime& runtime, GatewayOptions options);

  // address is HOST:PORT or the path of a Unix socket. Returns the bound address.
  Result<std::string> listen(const std::string& address);

  // Call at most one of these two, after listen and before the event loop next runs. With neither,
  // the next gateway takes every client for a new one.
  //
  // Makes client connections outlast this process, and resumes those of the previous gateway that
  // had the same keeper_name. The records of the clients' origins are files in state_directory.
  // A gateway on a Unix socket then also serves vhost-user.
  void keep_connections(UringRuntime& runtime, std::string keeper_name,
                        const std::filesystem::path& state_directory);
  // Connections end with this gateway. records are those that the previous one has left in store.
  void keep_origins(std::shared_ptr<OriginStore> store, std::vector<OriginRecord> records);

 private:
  struct OpenSession : ListHook {
    NbdFrontEnd* front_end = nullptr;
    std::string_view export_name;
    bool is_reconnecting = false;
  };

  // acceptance is the last reply of the handshake, which has yet to be sent.
  Task<Status> start_session(nbd::NbdConnection& connection, nbd::ExportChoice choice,
                             exports::Session& session, Buffer acceptance);
  void join_floor(const Socket& socket, GatewayAttachment& attachment);
  Task<> resume_session(std::unique_ptr<Socket> socket, std::unique_ptr<KeptLink> link);
  // Returns an error with which every request of the connection must fail.
  Task<Status> join_kept_session(ReplayBuffer& buffer, nbd::ExportChoice join);
  Task<Status> run_session(ClientLink& link, GatewayAttachment& attachment);
  Task<Status> handle_export_option(nbd::NbdOption option, std::string export_name);
  Task<Status> close_connections(std::string export_name);
  Task<Result<std::unique_ptr<GatewayAttachment>>> open_session(exports::AttachRequest request);

  Task<Result<exports::AttachResult>> attach(exports::AttachRequest request) override;
  Task<Result<exports::ExportInfo>> describe_export(std::string export_name) override;
  Task<Result<std::vector<std::string>>> list_exports() override;

  GatewayRouter router_;
  ClientFloors floors_;
  OriginTable origins_{router_};
  std::string address_;

  nbd::SharedBufferPool buffer_pool_;
  IntrusiveList<OpenSession> sessions_;
  nbd::NbdServer server_;
  TaskGroup resumed_sessions_;
  std::optional<KeeperClient> keeper_;
  std::optional<VhostServer> vhost_server_;
};

}  // namespace varve::gateway
