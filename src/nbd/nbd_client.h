#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>
#include <vector>

#include "nbd/client_handshake.h"
#include "runtime/socket_writer.h"

namespace varve::nbd {

struct NbdRequest {
  NbdCommand command = NbdCommand::read;
  uint16_t flags = 0;
  uint64_t offset = 0;
  uint32_t length = 0;
  Buffer payload;  // Of a write; its size is length. It is sent without a copy.
  // Zero takes the next number. A caller that chooses cookies chooses all, and distinct ones.
  uint64_t cookie = 0;
};

struct NbdReply {
  Buffer data;                                     // Of a read.
  std::vector<exports::AllocationExtent> extents;  // Of a block status request.
};

// A pipelined connection to one export of any NBD server. Requests leave in the order submitted,
// those of one loop iteration in one send; the caller bounds their number. Errors:
//   kUnavailable        the connection failed, and the outcome of the request is unknown
//   kPermissionDenied   EPERM
//   kResourceExhausted  ENOSPC
//   kInvalidArgument    EINVAL and EOVERFLOW
//   kDataLoss           EIO
// Thread: one event loop.
class NbdClient {
 public:
  using ReplyHandler = absl::AnyInvocable<void(Result<NbdReply>)>;

  // Uses STARTTLS if tls is not null. An unknown export is kNotFound. It has no timeout.
  static Task<Result<std::unique_ptr<NbdClient>>> connect(Runtime& runtime, std::string address,
                                                          std::string export_name,
                                                          const rpc::TlsContext* tls = nullptr,
                                                          std::string cluster_id = {});

  explicit NbdClient(OpenedExport opened);

  // The ids are set only by a handshake that uses Varve's extension.
  const exports::ExportInfo& get_info() const { return info_; }

  // Calls handler once, never before returning, unless the NbdClient is destroyed first. A handler
  // may submit requests, but must not destroy the NbdClient.
  void submit(NbdRequest request, ReplyHandler handler);

  // These submit when they are awaited. Cancelling one does not withdraw its request.
  Task<Result<NbdReply>> call(NbdRequest request);
  Task<Result<Buffer>> read(uint64_t offset, uint32_t length);
  Task<Status> write(uint64_t offset, Buffer data);

  // The error that ended the connection, or OK.
  const Status& get_status() const { return status_; }
  Task<Status> wait_until_closed();
  // Sends NBD_CMD_DISC, after which the server replies to everything and closes.
  void request_disconnect();
  // Also waits for that.
  Task<> disconnect();

 private:
  struct PendingRequest {
    NbdCommand command = NbdCommand::read;
    uint64_t offset = 0;
    uint32_t length = 0;
    ReplyHandler handler;
    // What the chunks of a structured reply have delivered so far.
    NbdReply reply;
    uint64_t received_size = 0;
    Status status;
  };
  // A simple reply is a final chunk without a type.
  struct ReplyHeader {
    size_t get_reply_size() const { return header_size + payload_size; }

    size_t header_size = sizeof(NbdSimpleReply);
    uint64_t cookie = 0;
    std::optional<NbdChunk> type;
    uint32_t error = 0;
    uint32_t payload_size = 0;
    bool is_final = true;
  };

  Task<> run_connection();
  Task<Status> receive_replies();
  // If bytes has only a part of a header, the result has only a lower bound of header_size.
  Result<ReplyHeader> parse_reply_header(ByteSpan bytes) const;
  Status apply_reply(const ReplyHeader& header, Buffer payload);
  static Status apply_chunk(PendingRequest& request, NbdChunk type, const Buffer& payload);
  static Status apply_read_chunk(PendingRequest& request, NbdChunk type, const Buffer& payload);

  NbdConnection connection_;
  SocketWriter writer_;
  exports::ExportInfo info_;
  absl::btree_map<uint64_t, PendingRequest> pending_requests_;  // By cookie.
  uint64_t last_cookie_ = 0;
  Status status_;
  // Notified when status_ is set, and for each request that is submitted afterwards.
  Condition is_closed_;
  TaskGroup tasks_;
};

}  // namespace varve::nbd
