#include "nbd/client_handshake.h"

#include "base/units.h"

namespace varve::nbd {
namespace {

// Bounds the replies to one option. A list of 40,000 disks has at most 6 MiB.
constexpr size_t max_total_reply_size = 64 * mebibyte;

Buffer encode_info_request(std::string_view export_name) {
  ByteWriter writer;
  write_sized_string(writer, export_name);
  writer.write(Big16(2));
  writer.write(Big16(get_value(NbdInfo::name)));
  writer.write(Big16(get_value(NbdInfo::block_sizes)));
  return writer.to_buffer();
}

// The last option is NBD_OPT_GO.
std::vector<std::pair<NbdOption, Buffer>> encode_choice(const ExportChoice& choice) {
  std::vector<std::pair<NbdOption, Buffer>> options;
  if (choice.extension) {
    options.emplace_back(NbdOption::varve_attach,
                         Buffer::copy_from(get_object_bytes(*choice.extension)));
    options.emplace_back(NbdOption::varve_resumption_secret,
                         Buffer::copy_from(get_object_bytes(Big64(choice.resumption_secret))));
  }
  if (choice.join)
    options.emplace_back(NbdOption::varve_join, Buffer::copy_from(get_object_bytes(*choice.join)));
  if (choice.origin) {
    ByteWriter writer;
    writer.write(Big32(choice.origin->flags));
    write_sized_string(writer, choice.origin->client_name);
    options.emplace_back(NbdOption::varve_origin, writer.to_buffer());
  }
  if (choice.has_structured_replies) options.emplace_back(NbdOption::structured_reply, Buffer());
  if (choice.has_structured_replies && choice.has_allocation_context) {
    ByteWriter writer;
    write_sized_string(writer, choice.export_name);
    writer.write(Big32(1));
    write_sized_string(writer, nbd_allocation_context);
    options.emplace_back(NbdOption::set_meta_context, writer.to_buffer());
  }
  options.emplace_back(NbdOption::go, encode_info_request(choice.export_name));
  return options;
}

Result<exports::ExportInfo> decode_export_info(std::string export_name,
                                               const std::vector<ClientHandshake::Reply>& replies) {
  exports::ExportInfo info{.canonical_name = std::move(export_name)};
  bool has_size = false;
  for (const auto& [type, data] : replies) {
    ByteReader reader(data);
    if (type == NbdOptionReply::varve_attachment) {
      const auto ids = reader.read<NbdSessionIds>();
      info.disk_id = DiskId{ids.disk_id.value()};
      info.session_id = SessionId{ids.session_id.value()};
      info.attachment_id = AttachmentId{ids.session_id.value()};
    } else if (type == NbdOptionReply::varve_joined_attachment) {
      info.attachment_id = AttachmentId{reader.read<Big64>().value()};
    } else if (type == NbdOptionReply::varve_last_request_number) {
      info.last_request_number = reader.read<Big64>().value();
    } else if (type == NbdOptionReply::varve_resumption_secret) {
      info.resumption_secret = reader.read<Big64>().value();
    } else if (type == NbdOptionReply::varve_floors) {
      info.has_floors = true;
    } else if (type == NbdOptionReply::varve_floor_frames) {
      info.has_floor_frames = true;
    } else if (type == NbdOptionReply::info) {
      const NbdInfo info_type{reader.read<Big16>().value()};
      if (info_type == NbdInfo::name) {
        info.canonical_name = to_string_view(reader.read_bytes(reader.get_remaining_size()));
      } else if (info_type == NbdInfo::export_size) {
        const auto size = reader.read<NbdExportSize>();
        info.size_bytes = size.size_bytes;
        info.is_read_only = (size.transmission_flags & nbd_flag_read_only) != 0;
        info.allows_multiple_connections = (size.transmission_flags & nbd_flag_can_multi_conn) != 0;
        has_size = true;
      }
    }
    if (!reader.is_valid()) {
      return make_error(StatusCode::kUnavailable, "option reply type={} is truncated", type);
    }
  }
  if (!has_size) return absl::UnavailableError("the server sent no NBD_INFO_EXPORT");
  return info;
}

}  // namespace

Task<Result<ClientHandshake>> ClientHandshake::connect(Runtime& runtime, std::string address,
                                                       const rpc::TlsContext* tls,
                                                       std::string cluster_id) {
  VARVE_CO_ASSIGN_OR_RETURN(auto socket, co_await runtime.connect(std::move(address)));
  co_return co_await start(std::move(socket), tls, std::move(cluster_id));
}

Task<Result<ClientHandshake>> ClientHandshake::start(std::unique_ptr<Socket> socket,
                                                     const rpc::TlsContext* tls,
                                                     std::string cluster_id,
                                                     std::function<void()> handle_greeting) {
  ClientHandshake handshake{NbdConnection(std::move(socket))};
  VARVE_CO_RETURN_IF_ERROR(co_await handshake.exchange_greeting());
  if (handle_greeting) handle_greeting();
  if (tls != nullptr) {
    const Status status = co_await handshake.start_tls(*tls);
    if (absl::IsUnavailable(status)) co_return status;
    if (!status.ok()) co_return make_error(StatusCode::kUnauthenticated, "STARTTLS: {}", status);
  }
  if (!cluster_id.empty()) {
    VARVE_CO_RETURN_IF_ERROR(co_await handshake.exchange_option(
        NbdOption::varve_identify, Buffer::copy_from(to_bytes(cluster_id))));
  }
  co_return handshake;
}

Task<Status> ClientHandshake::exchange_greeting() {
  VARVE_CO_ASSIGN_OR_RETURN(const auto greeting, co_await connection_.receive_value<NbdGreeting>());
  if (greeting.magic != nbd_greeting_magic || greeting.option_magic != nbd_option_magic ||
      (greeting.flags & nbd_flag_fixed_newstyle) == 0) {
    co_return make_error(StatusCode::kUnavailable, "address={} is no fixed newstyle NBD server",
                         connection_.get_socket().get_peer_address());
  }
  const Big32 flags = nbd_flag_fixed_newstyle;
  co_return co_await connection_.get_socket().send({Buffer::copy_from(get_object_bytes(flags))});
}

Task<Status> ClientHandshake::start_tls(const rpc::TlsContext& tls) {
  VARVE_CO_RETURN_IF_ERROR((co_await exchange_option(NbdOption::start_tls)).status());
  co_return (co_await connection_.start_tls(tls, NbdConnection::Side::client)).status();
}

Task<Status> ClientHandshake::send_option(NbdOption option, ByteSpan data) {
  ByteWriter writer;
  writer.write(NbdOptionHeader{.option = get_value(option), .length = Big32(data.size())});
  writer.write_bytes(data);
  return connection_.get_socket().send({writer.to_buffer()});
}

Task<Result<std::vector<ClientHandshake::Reply>>> ClientHandshake::exchange_option(NbdOption option,
                                                                                   Buffer data) {
  const Status status = co_await send_option(option, data);
  // A server that has refused the certificate has closed, and the reason is still to be read.
  Result<std::vector<Reply>> replies = co_await receive_replies(option);
  if (!absl::IsUnauthenticated(replies.status())) VARVE_CO_RETURN_IF_ERROR(status);
  co_return replies;
}

Task<Result<std::vector<ClientHandshake::Reply>>> ClientHandshake::receive_replies(
    NbdOption option) {
  std::vector<Reply> replies;
  for (size_t total_size = 0; total_size < max_total_reply_size;) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto header,
                              co_await connection_.receive_value<NbdOptionReplyHeader>());
    if (header.magic != nbd_option_reply_magic || header.option != get_value(option) ||
        header.length > nbd_max_option_size) {
      co_return make_error(StatusCode::kUnavailable, "malformed reply to option={}", option);
    }
    VARVE_CO_ASSIGN_OR_RETURN(Buffer reply, co_await connection_.get_reader().read(header.length));
    const NbdOptionReply type{header.type.value()};
    const bool is_redirect = type == NbdOptionReply::error_varve_redirect ||
                             type == NbdOptionReply::error_varve_other_thread;
    if ((header.type & nbd_option_error_bit) != 0 && !is_redirect) {
      co_return decode_option_error(type, to_string_view(reply));
    }
    if (type == NbdOptionReply::ack) co_return replies;
    replies.push_back({type, std::move(reply)});
    if (is_redirect) co_return replies;
    total_size += sizeof(header) + header.length;
  }
  co_return make_error(StatusCode::kUnavailable, "the replies to option={} exceed max_size={}",
                       option, max_total_reply_size);
}

Task<Result<OpenResult>> ClientHandshake::open_export(Runtime& runtime, std::string address,
                                                      const rpc::TlsContext* tls,
                                                      ExportChoice choice, std::string cluster_id) {
  VARVE_CO_ASSIGN_OR_RETURN(ClientHandshake handshake,
                            co_await connect(runtime, address, tls, std::move(cluster_id)));
  co_return co_await handshake.enter_transmission(std::move(choice), std::move(address));
}

Task<Result<OpenResult>> ClientHandshake::enter_transmission(ExportChoice choice,
                                                             std::string address) {
  const auto options = encode_choice(choice);
  // Only on a channel may an option precede the replies to the previous one.
  if (is_multiplexed()) {
    for (const auto& [option, data] : options)
      VARVE_CO_RETURN_IF_ERROR(co_await send_option(option, data));
  }
  std::vector<Reply> replies;
  for (const auto& [option, data] : options) {
    Result<std::vector<Reply>> result =
        co_await (is_multiplexed() ? receive_replies(option) : exchange_option(option, data));
    // A server that does not know the option records no origin.
    if (option == NbdOption::varve_origin && absl::IsUnimplemented(result.status())) continue;
    VARVE_CO_ASSIGN_OR_RETURN(replies, std::move(result));
  }
  if (choice.extension && !replies.empty()) {
    const auto& [type, data] = replies.back();
    if (type == NbdOptionReply::error_varve_redirect)
      co_return Redirect{.owner_address = std::string(to_string_view(data))};
    if (type == NbdOptionReply::error_varve_other_thread)
      co_return Redirect{.thread_index = ByteReader(data).read<Big32>()};
  }
  VARVE_CO_ASSIGN_OR_RETURN(exports::ExportInfo info,
                            decode_export_info(choice.export_name, replies));
  info.has_floor_frames &= channel_ != nullptr;
  co_return OpenedExport{std::move(connection_), std::move(info), std::move(address), channel_};
}

Task<Result<NbdConnection>> ClientHandshake::enter_multiplexing(NbdMultiplexOption option) {
  VARVE_CO_RETURN_IF_ERROR(co_await exchange_option(NbdOption::varve_multiplex,
                                                    Buffer::copy_from(get_object_bytes(option))));
  co_return std::move(connection_);
}

Task<Result<uint32_t>> ClientHandshake::claim_home(uint32_t max_count) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto replies,
      co_await exchange_option(NbdOption::varve_claim_home,
                               Buffer::copy_from(get_object_bytes(Big32(max_count)))));
  if (replies.empty()) co_return absl::UnavailableError("the server sent no home count");
  co_return ByteReader(replies.front().data).read<Big32>().value();
}

Task<Result<exports::ExportInfo>> ClientHandshake::describe_export(std::string export_name) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto replies,
      co_await exchange_option(NbdOption::info, encode_info_request(export_name)));
  co_return decode_export_info(std::move(export_name), replies);
}

Task<Result<std::vector<std::string>>> ClientHandshake::list_names(NbdOption option, Buffer data) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto replies, co_await exchange_option(option, std::move(data)));
  std::vector<std::string> names;
  for (const Reply& reply : replies) {
    ByteReader reader(reply.data);
    names.emplace_back(read_sized_string(reader));
    if (!reader.is_valid()) {
      co_return make_error(StatusCode::kUnavailable, "truncated reply to option={}", option);
    }
  }
  co_return names;
}

Task<Result<std::vector<std::string>>> ClientHandshake::list_exports() {
  return list_names(NbdOption::list);
}

Task<Result<std::vector<std::string>>> ClientHandshake::list_servers() {
  return list_names(NbdOption::varve_list_servers);
}

Task<Result<std::vector<std::string>>> ClientHandshake::unblock_origins(std::string disk_name,
                                                                        std::string origin) {
  ByteWriter writer;
  write_sized_string(writer, disk_name);
  write_sized_string(writer, origin);
  return list_names(NbdOption::varve_unblock, writer.to_buffer());
}

Task<Status> ClientHandshake::ping_server() {
  co_return (co_await exchange_option(NbdOption::varve_ping)).status();
}

}  // namespace varve::nbd
