#pragma once

#include "exports/comparison_name.h"
#include "nbd/client_handshake.h"
#include "nbd/nbd_options.h"
#include "nbd/nbd_thread.h"
#include "nbd/shared_buffer_pool.h"

namespace varve::nbd {

// What the channels of one multiplexed connection share.
struct ChannelOrigin {
  rpc::PeerIdentity peer;
  WallTime credential_expiry_time = WallTime::max();
  uint64_t gateway_id = 0;
  // A server has one token, and each connection of a gateway whose home it is holds a copy.
  std::weak_ptr<void> server_home_token;
  std::shared_ptr<void> home_token;
};

// The server side of the option phase of one connection. An error from any method means that the
// connection must close. Thread: one event loop at a time; it may move while no method is pending.
class ServerHandshake {
 public:
  ServerHandshake(std::unique_ptr<Socket> socket, const rpc::TlsContext* tls,
                  const NbdServerOptions& options);

  // Starts in the option phase, with the credential of the channel's connection.
  ServerHandshake(std::unique_ptr<Channel> channel, std::shared_ptr<ChannelOrigin> origin,
                  const NbdServerOptions& options);

  // Handles options until the client asks for an export, with NBD_OPT_GO or NBD_OPT_EXPORT_NAME, or
  // for multiplexing. Returns at once while such a request is pending.
  Task<Status> receive_choice(const NbdThread& thread, SharedBufferPool& buffer_pool);

  // Each of these replies to the request. Transmission follows accept_choice.
  Task<Status> accept_choice(const exports::ExportInfo& info);
  Task<Status> refuse_choice(Status reason);
  Task<Status> redirect_choice(Redirect redirect);
  Task<Status> accept_multiplexing();
  // Returns the bytes that accept_choice would send, for a caller that sends them itself.
  Buffer take_acceptance(const exports::ExportInfo& info);

  const ExportChoice& get_choice() const { return choice_; }
  // Set if the pending request is for multiplexing.
  const std::optional<NbdMultiplexOption>& get_multiplex_option() const {
    return multiplex_option_;
  }
  // Null unless the connection is a channel.
  const ChannelOrigin* get_channel_origin() const { return origin_.get(); }
  MonotonicTime get_choice_time() const { return choice_time_; }
  const rpc::PeerIdentity& get_peer() const { return peer_; }
  WallTime get_credential_expiry_time() const { return credential_expiry_time_; }
  NbdConnection& get_connection() { return connection_; }

 private:
  Task<Status> wait_for_client(Task<Status> transfer);
  Task<Status> send_output();
  Task<Status> exchange_greeting();
  bool awaits_tls() const { return tls_ != nullptr && !is_secured_; }
  // Returns the data of the next option, or nullopt if that option has been refused.
  Task<Result<std::optional<Buffer>>> receive_option();
  Task<Status> refuse_oversized_option(uint32_t length);
  Task<Status> secure_connection();

  // These queue the replies that precede the acknowledgement, or return the option's error.
  Task<Status> handle_option(const NbdThread& thread, Buffer data);
  Status handle_start_tls() const;
  Task<Status> handle_meta_context(const NbdThread& thread, Buffer data);
  Status handle_attach_option(ByteSpan data);
  Status handle_resumption_secret(ByteSpan data);
  Status handle_join_option(ByteSpan data);
  Status handle_origin_option(ByteSpan data);
  Task<Status> handle_unblock(const NbdThread& thread, Buffer data);
  Status handle_multiplex_option(ByteSpan data);
  Status handle_claim_home(ByteSpan data);
  Result<std::string> parse_info_request(ByteSpan data);
  Task<Status> handle_info(const NbdThread& thread, Buffer data);
  Task<Status> handle_list(const NbdThread& thread);
  void record_choice(std::string export_name);

  void queue_reply(NbdOptionReply type, ByteSpan data = {});
  void queue_context(uint32_t context_id, std::string_view name);
  void queue_final_reply(const Status& status);
  void queue_names(NbdOptionReply type, const std::vector<std::string>& names);
  void queue_export_info(const exports::ExportInfo& info);

  NbdConnection connection_;
  const rpc::TlsContext* tls_;
  const NbdServerOptions& options_;
  Duration remaining_client_time_;
  ByteWriter output_;

  bool has_greeted_ = false;
  bool omits_zeroes_ = false;
  bool is_secured_ = false;
  rpc::PeerIdentity peer_;
  WallTime credential_expiry_time_ = WallTime::max();
  std::shared_ptr<ChannelOrigin> origin_;
  NbdOption option_{};  // The one that is being handled.
  bool is_name_requested_ = false;
  // What the last NBD_OPT_SET_META_CONTEXT has selected.
  struct Contexts {
    std::string export_name;
    bool has_allocation = false;
    std::optional<exports::ComparisonName> bitmap;
  };
  Contexts contexts_;
  bool has_choice_ = false;
  ExportChoice choice_{.has_structured_replies = false};
  std::optional<NbdMultiplexOption> multiplex_option_;
  MonotonicTime choice_time_;
};

}  // namespace varve::nbd
