#pragma once

#include <memory>
#include <variant>

#include "base/safety_rule.h"
#include "base/units.h"
#include "exports/attachment.h"

namespace varve::exports {

struct AttachRequest {
  // The origin of a client that connects to a node without a gateway.
  std::string get_node_origin() const { return client_name.empty() ? "plaintext" : client_name; }

  std::string export_name;    // NAME, NAME@SEQUENCE, NAME@RFC3339 or an AttachmentName
  bool is_resumable = false;  // The client resumes its session when the connection closes.
  // If it is not zero, the name is ignored. The request then resumes resumed_session_id after a
  // failover, or without that opens a new session of joined_attachment_id.
  DiskId resumed_disk_id{};
  AttachmentId joined_attachment_id{};  // Zero if the resumed session has created its attachment.
  SessionId resumed_session_id{};
  // For a join: the session of that attachment that has resumption_secret, or zero for its first.
  SessionId secret_session_id{};
  uint64_t resumption_secret = 0;
  // How long the client has already waited for the owner, which shortens the check of its health.
  Duration owner_unresponsive_duration{};
  // If it is not zero and export_name denotes another disk, the result is kUnavailable.
  DiskId authorized_disk_id{};
  // The client may open export_name again after it has lost this connection, and continue.
  bool may_return = false;
  // The credential has PeerRole::client. A relay passes on this and client_name.
  bool is_client_restricted = false;
  std::string client_name;
  std::string client_address;  // Of the peer, which may be a relay.
  uint64_t gateway_id = 0;     // Random per gateway process; zero for any other client.
};

// Fails if the name that was authorized has since passed to another disk, whose id is disk_id.
inline Status check_authorized_disk(DiskId authorized_disk_id, DiskId disk_id) {
  if (authorized_disk_id == DiskId{} || authorized_disk_id == disk_id ||
      !is_rule_enforced("nbd.attach_authorized_disk_id")) {
    return {};
  }
  return make_error(StatusCode::kUnavailable, "the name no longer denotes authorized_disk_id={}",
                    authorized_disk_id);
}

// The disk is owned by another node.
struct RemoteOwner {
  NodeId node_id{};
  std::string nbd_address;
};

// The disk is owned by another server thread of this node: move the socket there and attach again.
struct LocalOwner {
  uint32_t thread_index = 0;
};

// The provider is a gateway, which serves the transmission phase itself.
struct ForwardedSession {
  std::unique_ptr<Session> session;
};

using AttachResult =
    std::variant<std::unique_ptr<Attachment>, RemoteOwner, LocalOwner, ForwardedSession>;

// The disks of the cluster, as one server thread offers them. Errors are kNotFound (unknown name),
// kInvalidArgument (malformed name), kOutOfRange (point outside the window), kPermissionDenied
// (the attachment is revoked or another client's), and kUnavailable (try again, perhaps on
// another node). Calls may be cancelled. Thread: one event loop.
class ExportProvider {
 public:
  virtual ~ExportProvider() = default;

  // Acquires an unowned disk, and waits through the takeover of one whose owner has failed.
  virtual Task<Result<AttachResult>> attach(AttachRequest request) = 0;
  // Does not acquire the disk.
  virtual Task<Result<ExportInfo>> describe_export(std::string export_name) = 0;
  virtual Task<Result<std::vector<std::string>>> list_exports() = 0;
};

}  // namespace varve::exports
