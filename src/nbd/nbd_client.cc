#include "nbd/nbd_client.h"

#include <algorithm>

namespace varve::nbd {
namespace {

Status make_protocol_error(std::string_view problem) {
  return make_error(StatusCode::kUnavailable, "the NBD server sent {}", problem);
}

}  // namespace

Task<Result<std::unique_ptr<NbdClient>>> NbdClient::connect(Runtime& runtime, std::string address,
                                                            std::string export_name,
                                                            const rpc::TlsContext* tls,
                                                            std::string cluster_id) {
  VARVE_CO_ASSIGN_OR_RETURN(OpenResult result,
                            co_await ClientHandshake::open_export(
                                runtime, std::move(address), tls,
                                {.export_name = std::move(export_name), .origin = OriginOption{}},
                                std::move(cluster_id)));
  co_return std::make_unique<NbdClient>(std::get<OpenedExport>(std::move(result)));
}

NbdClient::NbdClient(OpenedExport opened)
    : connection_(std::move(opened.connection)),
      writer_(connection_.get_socket()),
      info_(std::move(opened.info)) {
  tasks_.spawn(run_connection());
}

void NbdClient::submit(NbdRequest request, ReplyHandler handler) {
  const uint64_t cookie = request.cookie == 0 ? ++last_cookie_ : request.cookie;
  pending_requests_.emplace_hint(pending_requests_.end(), cookie,
                                 PendingRequest{.command = request.command,
                                                .offset = request.offset,
                                                .length = request.length,
                                                .handler = std::move(handler)});
  if (!status_.ok()) return is_closed_.notify_all();
  const NbdRequestHeader header{.flags = request.flags,
                                .command = get_value(request.command),
                                .cookie = cookie,
                                .offset = request.offset,
                                .length = request.length};
  writer_.write_bytes(get_object_bytes(header));
  writer_.write_buffer(std::move(request.payload));
}

Task<Result<NbdReply>> NbdClient::call(NbdRequest request) {
  const Future<Result<NbdReply>> future;
  submit(std::move(request),
         [future](Result<NbdReply> reply) { future.set_value(std::move(reply)); });
  co_return co_await future.wait_for_value();
}

Task<Result<Buffer>> NbdClient::read(uint64_t offset, uint32_t length) {
  VARVE_CO_ASSIGN_OR_RETURN(NbdReply reply, co_await call({.offset = offset, .length = length}));
  co_return std::move(reply.data);
}

Task<Status> NbdClient::write(uint64_t offset, Buffer data) {
  const auto length = static_cast<uint32_t>(data.size());
  co_return (co_await call({NbdCommand::write, 0, offset, length, std::move(data)})).status();
}

Task<Status> NbdClient::wait_until_closed() {
  while (status_.ok()) co_await is_closed_.wait();
  co_return status_;
}

void NbdClient::request_disconnect() {
  writer_.write_bytes(
      get_object_bytes(NbdRequestHeader{.command = get_value(NbdCommand::disconnect)}));
}

Task<> NbdClient::disconnect() {
  request_disconnect();
  (co_await wait_until_closed()).IgnoreError();
}

Task<> NbdClient::run_connection() {
  status_.Update(co_await receive_replies());
  connection_.get_socket().shutdown();
  is_closed_.notify_all();
  while (true) {
    for (auto& [cookie, request] : std::exchange(pending_requests_, {})) request.handler(status_);
    if (pending_requests_.empty()) co_await is_closed_.wait();
    // A handler that resubmits must not keep the loop from polling for I/O.
    co_await Scheduler::get_current().wait_for_next_iteration();
  }
}

Task<Status> NbdClient::receive_replies() {
  SocketReader& reader = connection_.get_reader();
  while (true) {
    // The size tests keep coroutine calls off the path of replies that are already buffered.
    if (reader.get_buffered_bytes().empty()) VARVE_CO_RETURN_IF_ERROR(co_await reader.fill(1));
    VARVE_CO_ASSIGN_OR_RETURN(const ReplyHeader header,
                              parse_reply_header(reader.get_buffered_bytes()));
    if (reader.get_buffered_bytes().size() < header.get_reply_size()) {
      VARVE_CO_RETURN_IF_ERROR(co_await reader.fill(header.get_reply_size()));
      continue;
    }
    reader.skip(header.header_size);
    VARVE_CO_RETURN_IF_ERROR(apply_reply(header, reader.take(header.payload_size)));
  }
}

Result<NbdClient::ReplyHeader> NbdClient::parse_reply_header(ByteSpan bytes) const {
  if (bytes.size() < sizeof(NbdSimpleReply)) return ReplyHeader{};
  const uint32_t magic = ByteReader(bytes).read<Big32>();
  if (magic == nbd_chunk_magic) {
    if (bytes.size() < sizeof(NbdChunkHeader))
      return ReplyHeader{.header_size = sizeof(NbdChunkHeader)};
    const auto chunk = ByteReader(bytes).read<NbdChunkHeader>();
    if (chunk.length > max_payload_size + sizeof(Big64)) {
      return make_protocol_error(fmt::format("a chunk of length={}", chunk.length.value()));
    }
    return ReplyHeader{.header_size = sizeof(chunk),
                       .cookie = chunk.cookie,
                       .type = NbdChunk{chunk.type.value()},
                       .payload_size = chunk.length,
                       .is_final = (chunk.flags & nbd_chunk_flag_done) != 0};
  }
  if (magic != nbd_simple_reply_magic) {
    return make_protocol_error(fmt::format("a reply with magic={:#x}", magic));
  }
  const auto reply = ByteReader(bytes).read<NbdSimpleReply>();
  ReplyHeader header{.cookie = reply.cookie, .error = reply.error};
  const auto pending = pending_requests_.find(header.cookie);
  if (pending != pending_requests_.end() && pending->second.command == NbdCommand::read &&
      header.error == 0) {
    header.payload_size = pending->second.length;
  }
  return header;
}

Status NbdClient::apply_reply(const ReplyHeader& header, Buffer payload) {
  const auto pending = pending_requests_.find(header.cookie);
  if (pending == pending_requests_.end()) {
    return make_protocol_error(fmt::format("a reply with unknown cookie={}", header.cookie));
  }
  PendingRequest& request = pending->second;
  if (header.type) {
    VARVE_RETURN_IF_ERROR(apply_chunk(request, *header.type, payload));
  } else if (header.error != 0) {
    request.status = decode_nbd_error(header.error, "");
  } else {
    request.received_size = payload.size();
    request.reply.data = std::move(payload);
  }
  if (!header.is_final) return {};
  if (request.status.ok()) {
    if (request.command == NbdCommand::read && request.received_size != request.length) {
      return make_protocol_error("a read reply that does not cover the range");
    }
    if (request.command == NbdCommand::block_status && request.reply.extents.empty()) {
      return make_protocol_error("a block status reply without extents");
    }
  }
  ReplyHandler handler = std::move(request.handler);
  Result<NbdReply> result =
      request.status.ok() ? Result<NbdReply>(std::move(request.reply)) : request.status;
  pending_requests_.erase(pending);
  handler(std::move(result));
  return {};
}

Status NbdClient::apply_chunk(PendingRequest& request, NbdChunk type, const Buffer& payload) {
  if (type == NbdChunk::offset_data || type == NbdChunk::offset_hole) {
    return apply_read_chunk(request, type, payload);
  }
  ByteReader reader(payload);
  if ((get_value(type) & nbd_chunk_error_bit) != 0) {
    const uint32_t error = reader.read<Big32>();
    request.status.Update(
        decode_nbd_error(error, to_string_view(reader.read_bytes(reader.read<Big16>()))));
  } else if (type == NbdChunk::block_status && request.reply.extents.empty()) {
    reader.read<Big32>();  // The id of the only context.
    while (reader.get_remaining_size() > 0) {
      const auto extent = reader.read<NbdExtent>();
      request.reply.extents.push_back({extent.length, (extent.state & nbd_state_zero) != 0});
    }
  } else if (type != NbdChunk::none) {
    return make_protocol_error(fmt::format("an unexpected chunk of type={}", type));
  }
  return reader.is_valid() ? Status() : make_protocol_error("a truncated chunk");
}

Status NbdClient::apply_read_chunk(PendingRequest& request, NbdChunk type, const Buffer& payload) {
  ByteReader reader(payload);
  const uint64_t start = reader.read<Big64>() - request.offset;
  const bool is_hole = type == NbdChunk::offset_hole;
  const uint64_t size = is_hole ? reader.read<Big32>().value() : reader.get_remaining_size();
  if (!reader.is_valid() || request.command != NbdCommand::read || start > request.length ||
      size > request.length - start) {
    return make_protocol_error("a chunk outside the range of the read");
  }
  request.received_size += size;
  Buffer& data = request.reply.data;
  if (!is_hole && size == request.length) {
    data = payload.slice(sizeof(Big64));
    return {};
  }
  if (data.empty()) data = Buffer::allocate_zeroed(request.length);
  if (!is_hole) copy_bytes(reader.read_bytes(size), data.data() + start);
  return {};
}

}  // namespace varve::nbd
