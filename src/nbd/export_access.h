#pragma once

#include "nbd/nbd_thread.h"

namespace varve::nbd {

// The exports as one peer may see them. A peer with PeerRole::client gets kPermissionDenied for a
// disk that it is not granted, whether or not that disk exists. An unusable name is kNotFound.
// Thread: the event loop of thread.
class ExportAccess {
 public:
  ExportAccess(const NbdThread& thread, const rpc::PeerIdentity& peer)
      : thread_(thread), peer_(peer) {}

  // OK if the peer may make the request, here or through a relay.
  Task<Status> authorize_request(exports::AttachRequest request) const;
  // Precondition: the request is authorized.
  Task<Result<exports::AttachResult>> attach(exports::AttachRequest request) const;
  Task<Result<exports::ExportInfo>> describe_export(std::string export_name) const;
  Task<Result<std::vector<std::string>>> list_exports() const;

 private:
  Task<Status> authorize_name(std::string export_name) const;

  const NbdThread& thread_;
  const rpc::PeerIdentity& peer_;
};

}  // namespace varve::nbd
