#pragma once

#include "gateway/attachment_registry.h"
#include "gateway/gateway_attachment.h"
#include "gateway/gateway_router.h"
#include "gateway/keeper_client.h"
#include "nbd/nbd_server.h"
#include "nbd/nbd_session.h"

namespace varve::gateway {

// An NBD server for the hypervisor, without TLS, that hides the failure of a disk's owner from its
// clients. Thread: one event loop.
class Gateway : private exports::ExportProvider {
 public:
  Gateway(Runtime& runtime, GatewayOptions options);

  // address is HOST:PORT or the path of a Unix socket. Returns the bound address.
  Result<std::string> listen(const std::string& address) { return server_.listen(address); }

  // Makes client connections outlast this process, and resumes those of the previous gateway that
  // had the same names. Call it before the event loop next runs. A process whose connection the
  // gateway has closed or lost then also keeps its attachment, by a file in state_directory.
  void keep_connections(UringRuntime& runtime, KeeperNames names,
                        const std::filesystem::path& state_directory);

 private:
  struct OpenSession : ListHook {
    nbd::NbdSession* session = nullptr;
    std::string_view export_name;
    bool is_reconnecting = false;
  };

  Task<Status> start_session(nbd::NbdConnection& connection, nbd::ExportChoice choice,
                             exports::Attachment& attachment);
  void join_floor(const Socket& socket, GatewayAttachment& attachment);
  Task<> resume_session(std::unique_ptr<ReplayingSocket> socket);
  Task<Status> run_session(nbd::NbdConnection& connection, nbd::ExportChoice choice,
                           exports::Attachment& attachment);
  Task<Status> close_connections(std::string export_name);
  Task<Result<exports::AttachResult>> open_attachment(exports::AttachRequest request);
  // Returns an attachment of a possible return to info, whose requests all fail with status.
  std::unique_ptr<GatewayAttachment> make_failed_attachment(const exports::AttachRequest& request,
                                                            exports::ExportInfo info,
                                                            const Status& status);
  // These serve a handshake that may be a return: with a new attachment of the same disk, or with
  // the suspended one.
  Task<Result<exports::AttachResult>> attach_beside_writer(
      exports::AttachRequest request, AttachmentRegistry::Reconnection reconnection);
  Task<Result<exports::AttachResult>> resume_attachment(
      AttachmentRegistry::Reconnection reconnection);

  Task<Result<exports::AttachResult>> attach(exports::AttachRequest request) override;
  Task<Result<exports::ExportInfo>> describe_export(std::string export_name) override;
  Task<Result<std::vector<std::string>>> list_exports() override;

  GatewayRouter router_;
  ClientFloors floors_;

  nbd::SharedBufferPool buffer_pool_;
  IntrusiveList<OpenSession> sessions_;
  std::optional<AttachmentRegistry> registry_;
  nbd::NbdServer server_;
  TaskGroup resumed_sessions_;
  std::optional<KeeperClient> keeper_;
};

}  // namespace varve::gateway
