#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "exports/attachment.h"
#include "nbd/channel.h"
#include "nbd/nbd_connection.h"
#include "nbd/wire_format.h"
#include "runtime/runtime.h"

namespace varve::nbd {

// The data of NbdOption::varve_origin. Only a node's credential may set the name.
struct OriginOption {
  uint32_t flags = 0;
  std::string client_name;
};

// What a client has negotiated for the transmission phase.
struct ExportChoice {
  std::string export_name;
  bool has_structured_replies = true;
  bool has_allocation_context = true;
  std::optional<NbdAttachOption> extension;
  // Both modify extension.
  uint64_t resumption_secret = 0;
  std::optional<NbdJoinOption> join;
  // A client with neither this nor extension may return.
  std::optional<OriginOption> origin;
  // Only on the server side. export_name is then an exports::ComparisonName.
  bool has_bitmap_context = false;

  bool has_extension_flag(uint32_t flag) const {
    return extension && (extension->flags & flag) != 0;
  }
};

// A connection in the transmission phase.
struct OpenedExport {
  NbdConnection connection;
  exports::ExportInfo info;
  std::string address;
  Channel* channel = nullptr;   // The socket of connection, if that is multiplexed.
  bool may_be_relayed = false;  // The choice had the relay flag.
};

struct Redirect {
  std::string owner_address;
  // Set instead if a channel has reached the owner on another thread than that of the disk.
  std::optional<uint32_t> thread_index;
};

using OpenResult = std::variant<OpenedExport, Redirect>;

// The client side of the option phase. Nothing here has a timeout. Errors:
//   kNotFound          the export does not exist
//   kPermissionDenied  the credential does not grant it, or the attachment is revoked
//   kUnauthenticated   the two sides disagree about TLS, or a certificate was rejected
//   kUnavailable       the connection failed, or the server cannot respond now
class ClientHandshake {
 public:
  // Unless cluster_id is empty, a node of another cluster is kUnavailable.
  static Task<Result<ClientHandshake>> connect(Runtime& runtime, std::string address,
                                               const rpc::TlsContext* tls,
                                               std::string cluster_id = {});
  // The same on a socket that has just connected. handle_greeting may be empty.
  static Task<Result<ClientHandshake>> start(std::unique_ptr<Socket> socket,
                                             const rpc::TlsContext* tls, std::string cluster_id,
                                             std::function<void()> handle_greeting = {});
  // Connects and enters transmission. Only a choice with the extension can be redirected.
  static Task<Result<OpenResult>> open_export(Runtime& runtime, std::string address,
                                              const rpc::TlsContext* tls, ExportChoice choice,
                                              std::string cluster_id = {});

  // A channel starts in the option phase.
  explicit ClientHandshake(std::unique_ptr<Channel> channel)
      : channel_(channel.get()), connection_(std::move(channel)) {}

  bool is_multiplexed() const { return channel_ != nullptr; }
  // These consume the handshake if they succeed. address is only copied to the result.
  Task<Result<OpenResult>> enter_transmission(ExportChoice choice, std::string address);
  // kUnimplemented means that the server cannot multiplex.
  Task<Result<NbdConnection>> enter_multiplexing(NbdMultiplexOption option);

  // Makes the server count the channel's connection as that of a gateway whose home it is, unless
  // it already counts more than max_count others. Returns their number.
  Task<Result<uint32_t>> claim_home(uint32_t max_count);
  Task<Result<exports::ExportInfo>> describe_export(std::string export_name);
  Task<Result<std::vector<std::string>>> list_exports();
  Task<Result<std::vector<std::string>>> list_servers();
  Task<Status> ping_server();
  // Has a gateway delete its records of revoked attachments; an empty origin selects all. Returns
  // the origin of each.
  Task<Result<std::vector<std::string>>> unblock_origins(std::string disk_name, std::string origin);

  struct Reply {
    NbdOptionReply type = NbdOptionReply::ack;
    Buffer data;
  };
  // Sends one option, and returns its replies up to the acknowledgement or a redirect.
  Task<Result<std::vector<Reply>>> exchange_option(NbdOption option, Buffer data = {});

 private:
  explicit ClientHandshake(NbdConnection connection) : connection_(std::move(connection)) {}

  Task<Status> exchange_greeting();
  Task<Status> start_tls(const rpc::TlsContext& tls);
  Task<Status> send_option(NbdOption option, ByteSpan data);
  Task<Result<std::vector<Reply>>> receive_replies(NbdOption option);
  Task<Result<std::vector<std::string>>> list_names(NbdOption option, Buffer data = {});

  Channel* channel_ = nullptr;
  NbdConnection connection_;
};

}  // namespace varve::nbd
