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

  // Succeeds if the peer may make the request, here or through a relay. Returns the only disk that
  // it may attach, or zero if it may attach any.
  Task<Result<DiskId>> authorize_request(exports::AttachRequest request) const;
  // Follows authorize_request. Returns null for a peer that needs no grant.
  std::unique_ptr<exports::GrantUse> use_grant(DiskId disk_id) const;
  // Precondition: the request is authorized.
  Task<Result<exports::AttachResult>> attach(exports::AttachRequest request) const;
  Task<Result<exports::ExportInfo>> describe_export(std::string export_name) const;
  Task<Result<std::vector<std::string>>> list_exports() const;

 private:
  Status make_refusal(std::string_view disk_name) const;

  const NbdThread& thread_;
  const rpc::PeerIdentity& peer_;
};

}  // namespace varve::nbd
