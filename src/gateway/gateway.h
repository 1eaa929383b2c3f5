#pragma once

#include "gateway/gateway_router.h"
#include "nbd/nbd_server.h"

namespace varve::gateway {

// An NBD server for the hypervisor, without TLS, that hides the failure of a disk's owner from its
// clients. Thread: one event loop.
class Gateway : private exports::ExportProvider {
 public:
  Gateway(Runtime& runtime, GatewayOptions options);

  // address is HOST:PORT or the path of a Unix socket. Returns the bound address.
  Result<std::string> listen(const std::string& address) { return server_.listen(address); }

 private:
  Task<Result<exports::AttachResult>> attach(exports::AttachRequest request) override;
  Task<Result<exports::ExportInfo>> describe_export(std::string export_name) override;
  Task<Result<std::vector<std::string>>> list_exports() override;

  GatewayRouter router_;

  nbd::NbdServer server_;
};

}  // namespace varve::gateway
