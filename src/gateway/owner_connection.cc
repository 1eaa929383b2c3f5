#include "gateway/owner_connection.h"

#include "nbd/peer_close.h"

namespace varve::gateway {
namespace {

using nbd::NbdChunk;
using nbd::NbdChunkHeader;

// Of a chunk other than a read's data. A node's largest is a block status reply of 64 KiB.
constexpr size_t max_chunk_size = mebibyte;

Status make_protocol_error(std::string_view problem) {
  return make_error(StatusCode::kUnavailable, "the owner sent {}", problem);
}

// Returns the size of the message that starts with prefix, or a lower bound above that of prefix.
size_t get_message_size(ByteSpan prefix) {
  if (prefix.size() < sizeof(nbd::NbdSimpleReply) ||
      ByteReader(prefix).read<nbd::Big32>() != nbd::nbd_chunk_magic)
    return sizeof(nbd::NbdSimpleReply);
  if (prefix.size() < sizeof(NbdChunkHeader)) return sizeof(NbdChunkHeader);
  const auto chunk = ByteReader(prefix).read<NbdChunkHeader>();
  const size_t max_size =
      chunk.type == get_value(NbdChunk::offset_data) ? sizeof(nbd::Big64) : max_chunk_size;
  return sizeof(chunk) + std::min<size_t>(chunk.length, max_size);
}

Status parse_chunk_payload(ByteReader reader, OwnerReply& reply) {
  if ((get_value(reply.type) & nbd::nbd_chunk_error_bit) != 0) {
    const uint32_t error = reader.read<nbd::Big32>();
    reply.status =
        nbd::decode_nbd_error(error, to_string_view(reader.read_bytes(reader.read<nbd::Big16>())));
  } else if (reply.type == NbdChunk::varve_floor) {
    const auto floor = reader.read<nbd::NbdFloor>();
    reply.floor = {WallTime(Duration(floor.time_ns.value())), floor.checksum};
  } else if (reply.type == NbdChunk::block_status) {
    reader.read<nbd::Big32>();  // The id of the only context.
    do {
      const auto extent = reader.read<nbd::NbdExtent>();
      reply.extents.push_back({extent.length, (extent.state & nbd::nbd_state_zero) != 0,
                               (extent.state & nbd::nbd_state_varve_unchanged) != 0});
    } while (reader.get_remaining_size() > 0);
  } else if (reply.type != NbdChunk::none) {
    return make_protocol_error(
        fmt::format("an unexpected chunk of type={}", get_value(reply.type)));
  }
  return reader.is_valid() ? Status() : make_protocol_error("a truncated chunk");
}

}  // namespace

OwnerConnection::OwnerConnection(nbd::OpenedExport opened)
    : channel_(*opened.channel),
      has_floors_(opened.info.has_floors),
      has_floor_frames_(opened.info.has_floor_frames),
      connection_(std::move(opened.connection)) {
  channel_.set_sink(this);
  channel_.open_window();
  tasks_.spawn(watch_channel());
}

void OwnerConnection::set_listener(Listener* listener) {
  listener_ = listener;
  data_destinations_ = {};
  channel_.set_source(listener);
}

// Only input that arrived before this object existed passes through the reader.
Task<> OwnerConnection::watch_channel() {
  SocketReader& reader = connection_.get_reader();
  while (status_.ok()) {
    reader.skip(consume_input(reader.get_buffered_bytes()));
    if (const Status status = co_await reader.fill(1); !status.ok()) close(status);
  }
}

void OwnerConnection::close(Status reason) {
  status_.Update(std::move(reason));
  channel_.shutdown();
  has_changed_.notify_all();
}

Task<Status> OwnerConnection::wait_until_closed() {
  while (status_.ok()) co_await has_changed_.wait();
  co_return status_;
}

size_t OwnerConnection::consume_input(ByteSpan bytes) {
  for (ByteSpan rest = bytes; !rest.empty() && status_.ok();)
    rest = missing_data_size_ > 0 ? consume_read_data(rest) : consume_message(rest);
  return bytes.size();
}

ByteSpan OwnerConnection::consume_read_data(ByteSpan bytes) {
  const bool is_discarded = data_destinations_.empty();
  const size_t size =
      std::min(bytes.size(),
               is_discarded ? missing_data_size_ : data_destinations_[0].size() - filled_size_);
  missing_data_size_ -= size;
  if (is_discarded) return bytes.subspan(size);
  copy_bytes(bytes.first(size), data_destinations_[0].data() + filled_size_);
  filled_size_ += size;
  if (filled_size_ == data_destinations_[0].size()) {
    data_destinations_ = data_destinations_.subspan(1);
    filled_size_ = 0;
  }
  if (missing_data_size_ == 0) {
    const Status status = deliver_reply({.cookie = data_cookie_, .type = NbdChunk::offset_data});
    if (!status.ok()) close(status);
  }
  return bytes.subspan(size);
}

ByteSpan OwnerConnection::consume_message(ByteSpan bytes) {
  size_t size = partial_message_.empty() ? get_message_size(bytes) : SIZE_MAX;
  ByteSpan message = bytes.first(std::min(size, bytes.size()));
  if (size > bytes.size()) {
    const size_t missing_size =
        get_message_size(to_bytes(partial_message_)) - partial_message_.size();
    size = std::min(missing_size, bytes.size());
    partial_message_ += to_string_view(bytes.first(size));
    message = to_bytes(partial_message_);
    if (get_message_size(message) > message.size()) return bytes.subspan(size);
  }
  if (const Status status = apply_message(message); !status.ok()) close(status);
  partial_message_.clear();
  return bytes.subspan(size);
}

Status OwnerConnection::apply_message(ByteSpan message) {
  ByteReader reader(message);
  const uint32_t magic = ByteReader(message).read<nbd::Big32>();
  if (magic == nbd::nbd_simple_reply_magic) {
    const auto reply = reader.read<nbd::NbdSimpleReply>();
    return deliver_reply(
        {.cookie = reply.cookie,
         .status = reply.error == 0 ? Status() : nbd::decode_nbd_error(reply.error, "")});
  }
  if (magic != nbd::nbd_chunk_magic)
    return make_protocol_error(fmt::format("a reply with magic={:#x}", magic));
  const auto chunk = reader.read<NbdChunkHeader>();
  OwnerReply reply{.cookie = chunk.cookie, .type = NbdChunk{chunk.type.value()}};
  const bool has_data = reply.type == NbdChunk::offset_data;
  if ((chunk.flags & nbd::nbd_chunk_flag_done) == 0 ||
      (has_data ? chunk.length <= sizeof(nbd::Big64) : chunk.length > max_chunk_size)) {
    return make_protocol_error(fmt::format("a chunk with flags={:#x} length={}",
                                           chunk.flags.value(), chunk.length.value()));
  }
  if (!has_data) {
    VARVE_RETURN_IF_ERROR(parse_chunk_payload(reader, reply));
    return deliver_reply(reply);
  }
  missing_data_size_ = chunk.length - sizeof(nbd::Big64);
  data_cookie_ = reply.cookie;
  if (listener_ == nullptr) return {};
  VARVE_ASSIGN_OR_RETURN(
      data_destinations_,
      listener_->begin_read_data(reply.cookie, reader.read<nbd::Big64>(), missing_data_size_));
  filled_size_ = 0;
  return {};
}

Status OwnerConnection::deliver_reply(const OwnerReply& reply) {
  if (listener_ != nullptr) return listener_->handle_reply(reply);
  if (reply.cookie == call_cookie_) {
    call_reply_ = reply;
    has_changed_.notify_all();
  }
  return {};
}

Task<Status> OwnerConnection::send_command(nbd::NbdCommand command) {
  call_reply_.reset();
  const nbd::NbdRequestHeader header{.command = get_value(command), .cookie = ++call_cookie_};
  return channel_.send({Buffer::copy_from(get_object_bytes(header))});
}

Task<Result<OwnerReply>> OwnerConnection::call(nbd::NbdCommand command) {
  VARVE_CO_RETURN_IF_ERROR(co_await send_command(command));
  while (!call_reply_ && status_.ok()) co_await has_changed_.wait();
  VARVE_CO_RETURN_IF_ERROR(call_reply_ ? call_reply_->status : status_);
  co_return *call_reply_;
}

Task<Status> OwnerConnection::detach() {
  const Status status = (co_await call(nbd::NbdCommand::varve_detach)).status();
  if (!absl::IsInvalidArgument(status)) co_return status;
  // A node of cluster version 2 does not know the command.
  VARVE_CO_RETURN_IF_ERROR(co_await send_command(nbd::NbdCommand::disconnect));
  const Status close_reason = co_await wait_until_closed();
  co_return nbd::is_end_of_stream(close_reason) ? Status() : close_reason;
}

}  // namespace varve::gateway
