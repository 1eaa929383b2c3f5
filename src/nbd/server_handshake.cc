#include "nbd/server_handshake.h"

#include "base/cluster_id.h"
#include "base/parse.h"
#include "nbd/export_access.h"
#include "nbd/request_validation.h"
#include "rpc/tls_socket.h"
#include "runtime/combinators.h"

namespace varve::nbd {
namespace {

constexpr StatusCode invalid = StatusCode::kInvalidArgument;
// The buffer space that one NBD_OPT_LIST takes: 40,000 names of full length, and their encoding.
constexpr uint64_t export_list_size = 16 * mebibyte;

Status validate_export_name(std::string_view export_name) {
  if (export_name.size() <= nbd_max_string_size) return {};
  return make_error(invalid, "the export name has size={}, above max_size={}", export_name.size(),
                    nbd_max_string_size);
}

Status validate_option_end(const ByteReader& reader, NbdOption option) {
  if (reader.is_valid() && reader.get_remaining_size() == 0) return {};
  return make_error(invalid, "the data of option={} does not match its length", option);
}

// base is a point of the same disk, or image:NAME. Returns nothing unless the peer may read both
// states, and neither can change. The client then gets no bitmap, instead of one that is clean.
Task<Result<std::optional<exports::ComparisonName>>> resolve_comparison(ExportAccess access,
                                                                        std::string export_name,
                                                                        std::string_view base) {
  constexpr std::string_view image_prefix = "image:";
  exports::ComparisonName name{.target = export_name};
  name.base = base.starts_with(image_prefix)
                  ? std::string(base.substr(image_prefix.size()))
                  : fmt::format("{}@{}", export_name.substr(0, export_name.find('@')), base);
  if (exports::ComparisonName::parse(name.target) || exports::ComparisonName::parse(name.base) ||
      !validate_export_name(name.format()).ok()) {
    co_return std::nullopt;
  }
  const Result<exports::ExportInfo> info = co_await access.describe_export(name.format());
  if (absl::IsNotFound(info.status()) || absl::IsPermissionDenied(info.status()))
    co_return std::nullopt;
  VARVE_CO_RETURN_IF_ERROR(info);
  co_return exports::ComparisonName::parse(info->canonical_name);
}

}  // namespace

ServerHandshake::ServerHandshake(std::unique_ptr<Socket> socket, const rpc::TlsContext* tls,
                                 const NbdServerOptions& options)
    : connection_(std::move(socket)),
      tls_(tls),
      options_(options),
      remaining_client_time_(options.handshake_timeout) {}

ServerHandshake::ServerHandshake(std::unique_ptr<Channel> channel,
                                 std::shared_ptr<ChannelOrigin> origin,
                                 const NbdServerOptions& options)
    : ServerHandshake(std::unique_ptr<Socket>(std::move(channel)), nullptr, options) {
  has_greeted_ = true;
  peer_ = origin->peer;
  credential_expiry_time_ = origin->credential_expiry_time;
  origin_ = std::move(origin);
}

Task<Status> ServerHandshake::wait_for_client(Task<Status> transfer) {
  const MonotonicTime start_time = Scheduler::get_current().get_monotonic_time();
  Status status = co_await run_with_timeout(remaining_client_time_, std::move(transfer));
  remaining_client_time_ -= Scheduler::get_current().get_monotonic_time() - start_time;
  if (remaining_client_time_ > Duration::zero()) co_return status;
  co_return make_error(StatusCode::kDeadlineExceeded, "the client exceeded handshake_timeout_ms={}",
                       options_.handshake_timeout / 1ms);
}

Task<Status> ServerHandshake::send_output() {
  return wait_for_client(connection_.get_socket().send({std::exchange(output_, {}).to_buffer()}));
}

// remaining_client_time_ also runs while this process is starved. A client that has received this
// reply would take a close for the failure of its disk, so a completed send always counts.
Task<Status> ServerHandshake::accept_choice(const exports::ExportInfo& info) {
  return run_with_timeout(options_.handshake_timeout,
                          connection_.get_socket().send({take_acceptance(info)}));
}

Task<Status> ServerHandshake::exchange_greeting() {
  output_.write(NbdGreeting{});
  VARVE_CO_RETURN_IF_ERROR(co_await send_output());
  VARVE_CO_RETURN_IF_ERROR(co_await wait_for_client(connection_.get_reader().fill(sizeof(Big32))));
  const uint32_t flags = connection_.take_value<Big32>();
  if ((flags & ~uint32_t{nbd_flag_fixed_newstyle | nbd_flag_no_zeroes}) != 0) {
    co_return make_error(invalid, "unknown client flags={:#x}", flags);
  }
  omits_zeroes_ = (flags & nbd_flag_no_zeroes) != 0;
  has_greeted_ = true;
  co_return Status();
}

Task<Result<std::optional<Buffer>>> ServerHandshake::receive_option() {
  SocketReader& reader = connection_.get_reader();
  VARVE_CO_RETURN_IF_ERROR(co_await wait_for_client(reader.fill(sizeof(NbdOptionHeader))));
  const auto header = connection_.take_value<NbdOptionHeader>();
  if (header.magic != nbd_option_magic) {
    co_return make_error(invalid, "option has magic={:#x}, expected={:#x}", header.magic.value(),
                         nbd_option_magic);
  }
  option_ = NbdOption{header.option.value()};
  if (header.length > nbd_max_option_size) {
    VARVE_CO_RETURN_IF_ERROR(co_await refuse_oversized_option(header.length));
    co_return std::nullopt;
  }
  VARVE_CO_RETURN_IF_ERROR(co_await wait_for_client(reader.fill(header.length)));
  co_return reader.take(header.length);
}

// The protocol lets a server close the connection only for what it takes for a denial of service.
Task<Status> ServerHandshake::refuse_oversized_option(uint32_t length) {
  const Status status = make_error(invalid, "option={} has length={}, above max_length={}", option_,
                                   length, nbd_max_option_size);
  if (option_ == NbdOption::export_name) co_return status;
  if (option_ == NbdOption::set_meta_context) contexts_ = {};
  queue_reply(NbdOptionReply::error_too_big, to_bytes(get_wire_message(status)));
  VARVE_CO_RETURN_IF_ERROR(co_await send_output());
  if (length > max_payload_size) co_return status;
  co_return co_await wait_for_client(connection_.discard_input(length));
}

Task<Status> ServerHandshake::receive_choice(const NbdThread& thread,
                                             SharedBufferPool& buffer_pool) {
  if (!has_greeted_) VARVE_CO_RETURN_IF_ERROR(co_await exchange_greeting());
  while (!has_choice_) {
    VARVE_CO_ASSIGN_OR_RETURN(std::optional<Buffer> data, co_await receive_option());
    if (!data) continue;
    const bool is_listing = option_ == NbdOption::list && !awaits_tls();
    const auto quota = is_listing ? buffer_pool.get_quota(DiskId{}) : nullptr;
    SharedBufferPool::Permit permit;
    if (is_listing) permit = co_await buffer_pool.acquire_for_reply(*quota, export_list_size);
    const Status status =
        co_await run_with_timeout(options_.attach_timeout, handle_option(thread, *std::move(data)));
    if (option_ == NbdOption::export_name || has_choice_) co_return status;
    queue_final_reply(status);
    Task<Status> send = send_output();
    if (is_listing)
      send = buffer_pool.wait_for_client(connection_.get_socket(), *quota, std::move(send));
    VARVE_CO_RETURN_IF_ERROR(co_await send);
    if (option_ == NbdOption::abort) co_return absl::CancelledError("the client aborted");
    if (option_ == NbdOption::start_tls && status.ok()) {
      VARVE_CO_RETURN_IF_ERROR(co_await wait_for_client(secure_connection()));
      // Closing now would discard the dearest step, which a starved client would then repeat.
      remaining_client_time_ = options_.handshake_timeout;
    }
  }
  co_return Status();
}

Task<Status> ServerHandshake::secure_connection() {
  VARVE_CO_ASSIGN_OR_RETURN(peer_,
                            co_await connection_.start_tls(*tls_, NbdConnection::Side::server));
  credential_expiry_time_ =
      static_cast<rpc::TlsSocket&>(connection_.get_socket()).get_peer_expiry_time();
  is_secured_ = true;
  co_return Status();
}

Task<Status> ServerHandshake::handle_option(const NbdThread& thread, Buffer data) {
  if (option_ == NbdOption::abort) co_return Status();
  if (awaits_tls() && option_ != NbdOption::start_tls) {
    co_return absl::UnauthenticatedError("this server requires TLS with a client certificate");
  }
  const Status is_empty = validate_option_end(ByteReader(data), option_);
  switch (option_) {
    case NbdOption::export_name:
      VARVE_CO_RETURN_IF_ERROR(validate_export_name(to_string_view(data)));
      record_choice(std::string(to_string_view(data)));
      co_return Status();
    case NbdOption::go: {
      VARVE_CO_ASSIGN_OR_RETURN(std::string export_name, parse_info_request(data));
      record_choice(std::move(export_name));
      co_return Status();
    }
    case NbdOption::info:
      co_return co_await handle_info(thread, std::move(data));
    case NbdOption::list:
      co_return is_empty.ok() ? co_await handle_list(thread) : is_empty;
    case NbdOption::start_tls:
      co_return is_empty.ok() ? handle_start_tls() : is_empty;
    case NbdOption::structured_reply:
      choice_.has_structured_replies |= is_empty.ok();
      co_return is_empty;
    case NbdOption::list_meta_context:
    case NbdOption::set_meta_context:
      co_return co_await handle_meta_context(thread, std::move(data));
    case NbdOption::varve_attach:
      co_return handle_attach_option(data);
    case NbdOption::varve_resumption_secret:
      co_return handle_resumption_secret(data);
    case NbdOption::varve_join:
      co_return handle_join_option(data);
    case NbdOption::varve_origin:
      co_return handle_origin_option(data);
    case NbdOption::varve_unblock:
      co_return co_await handle_unblock(thread, std::move(data));
    case NbdOption::varve_multiplex:
      co_return handle_multiplex_option(data);
    case NbdOption::varve_claim_home:
      co_return handle_claim_home(data);
    case NbdOption::varve_close_connections:
    case NbdOption::varve_add_vhost_socket:
    case NbdOption::varve_remove_vhost_socket:
      if (!thread.handle_export_option)
        co_return absl::UnimplementedError("this server is no gateway");
      co_return co_await thread.handle_export_option(option_, std::string(to_string_view(data)));
    case NbdOption::varve_identify:
      co_return check_cluster_id(options_.cluster_id, to_string_view(data));
    case NbdOption::varve_ping:
      co_return is_empty;
    case NbdOption::varve_list_servers:
      if (is_empty.ok() && thread.list_server_addresses) {
        queue_names(NbdOptionReply::varve_address, thread.list_server_addresses());
      }
      co_return is_empty;
    default:
      co_return make_error(StatusCode::kUnimplemented, "option={} is not supported", option_);
  }
}

Status ServerHandshake::handle_start_tls() const {
  if (tls_ == nullptr) return absl::PermissionDeniedError("this server has no TLS configuration");
  return is_secured_ ? make_error(invalid, "TLS has already been negotiated") : Status();
}

Task<Status> ServerHandshake::handle_meta_context(const NbdThread& thread, Buffer data) {
  const bool is_listing = option_ == NbdOption::list_meta_context;
  if (!is_listing) contexts_ = {};
  if (!is_listing && !choice_.has_structured_replies) {
    co_return make_error(invalid, "metadata contexts need structured replies");
  }
  ByteReader reader(data);
  Contexts contexts{.export_name = std::string(read_sized_string(reader))};
  const uint32_t query_count = reader.read<Big32>();
  contexts.has_allocation = is_listing && query_count == 0;
  std::string_view bitmap_query;
  for (uint32_t index = 0; index < query_count && reader.is_valid(); ++index) {
    const std::string_view query = read_sized_string(reader);
    contexts.has_allocation |= query == nbd_allocation_context || (is_listing && query == "base:");
    if (bitmap_query.empty() && query.starts_with(nbd_bitmap_context_prefix)) bitmap_query = query;
  }
  VARVE_CO_RETURN_IF_ERROR(validate_option_end(reader, option_));
  if (!bitmap_query.empty()) {
    VARVE_CO_ASSIGN_OR_RETURN(
        contexts.bitmap,
        co_await resolve_comparison(ExportAccess(thread, peer_), contexts.export_name,
                                    bitmap_query.substr(nbd_bitmap_context_prefix.size())));
  }
  if (contexts.has_allocation)
    queue_context(is_listing ? 0 : nbd_allocation_context_id, nbd_allocation_context);
  if (contexts.bitmap) queue_context(is_listing ? 0 : nbd_bitmap_context_id, bitmap_query);
  if (!is_listing) contexts_ = std::move(contexts);
  co_return Status();
}

void ServerHandshake::queue_context(uint32_t context_id, std::string_view name) {
  ByteWriter reply;
  reply.write(Big32(context_id));
  reply.write_bytes(to_bytes(name));
  queue_reply(NbdOptionReply::meta_context, reply.get_bytes());
}

Status ServerHandshake::handle_attach_option(ByteSpan data) {
  if (const uint32_t version = ByteReader(data).read<Big32>(); version != nbd_extension_version) {
    return make_error(StatusCode::kUnimplemented, "extension version={} is not expected_version={}",
                      version, nbd_extension_version);
  }
  ByteReader reader(data);
  const auto extension = reader.read<NbdAttachOption>();
  VARVE_RETURN_IF_ERROR(validate_option_end(reader, option_));
  if ((extension.flags & ~(nbd_attach_flag_numbered | nbd_attach_flag_relay)) != 0) {
    return make_error(invalid, "unknown attach flags={:#x}", extension.flags.value());
  }
  if ((extension.resumed_disk_id == 0) != (extension.resumed_session_id == 0)) {
    return make_error(invalid, "resumed_disk_id and resumed_session_id must be set together");
  }
  choice_.extension = extension;
  return {};
}

Status ServerHandshake::handle_resumption_secret(ByteSpan data) {
  ByteReader reader(data);
  const uint64_t secret = reader.read<Big64>();
  VARVE_RETURN_IF_ERROR(validate_option_end(reader, option_));
  choice_.resumption_secret = secret;
  return {};
}

Status ServerHandshake::handle_join_option(ByteSpan data) {
  ByteReader reader(data);
  const auto join = reader.read<NbdJoinOption>();
  VARVE_RETURN_IF_ERROR(validate_option_end(reader, option_));
  if (!choice_.extension || join.disk_id == 0 || join.attachment_id == 0)
    return make_error(invalid, "a join needs the attach option, a disk_id and an attachment_id");
  choice_.join = join;
  return {};
}

Status ServerHandshake::handle_origin_option(ByteSpan data) {
  ByteReader reader(data);
  OriginOption origin{.flags = reader.read<Big32>()};
  origin.client_name = read_sized_string(reader);
  VARVE_RETURN_IF_ERROR(validate_option_end(reader, option_));
  if ((origin.flags & ~(nbd_origin_flag_may_return | nbd_origin_flag_restricted)) != 0)
    return make_error(invalid, "unknown origin flags={:#x}", origin.flags);
  if (!origin.client_name.empty()) VARVE_RETURN_IF_ERROR(validate_name(origin.client_name));
  choice_.origin = std::move(origin);
  return {};
}

Task<Status> ServerHandshake::handle_unblock(const NbdThread& thread, Buffer data) {
  if (!thread.unblock_origins) co_return absl::UnimplementedError("this server is no gateway");
  ByteReader reader(data);
  std::string disk_name(read_sized_string(reader));
  std::string origin(read_sized_string(reader));
  VARVE_CO_RETURN_IF_ERROR(validate_option_end(reader, option_));
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto origins, co_await thread.unblock_origins(std::move(disk_name), std::move(origin)));
  queue_names(NbdOptionReply::varve_unblocked_origin, origins);
  co_return Status();
}

Status ServerHandshake::handle_multiplex_option(ByteSpan data) {
  if (!options_.allows_multiplexing || origin_ != nullptr ||
      ByteReader(data).read<Big32>() != nbd_multiplex_version) {
    return absl::UnimplementedError("this connection cannot be multiplexed in that version");
  }
  ByteReader reader(data);
  const auto option = reader.read<NbdMultiplexOption>();
  VARVE_RETURN_IF_ERROR(validate_option_end(reader, option_));
  multiplex_option_ = option;
  has_choice_ = true;
  return {};
}

Status ServerHandshake::handle_claim_home(ByteSpan data) {
  if (origin_ == nullptr) return absl::UnimplementedError("only a channel can claim a home");
  ByteReader reader(data);
  const uint32_t max_count = reader.read<Big32>();
  VARVE_RETURN_IF_ERROR(validate_option_end(reader, option_));
  origin_->home_token.reset();
  const auto other_count = static_cast<uint32_t>(origin_->server_home_token.use_count() - 1);
  if (other_count <= max_count) origin_->home_token = origin_->server_home_token.lock();
  queue_reply(NbdOptionReply::varve_home_count, get_object_bytes(Big32(other_count)));
  return {};
}

Result<std::string> ServerHandshake::parse_info_request(ByteSpan data) {
  ByteReader reader(data);
  const std::string_view export_name = read_sized_string(reader);
  is_name_requested_ = false;
  for (uint16_t count = reader.read<Big16>(); count > 0 && reader.is_valid(); --count) {
    is_name_requested_ |= reader.read<Big16>() == get_value(NbdInfo::name);
  }
  VARVE_RETURN_IF_ERROR(validate_option_end(reader, option_));
  VARVE_RETURN_IF_ERROR(validate_export_name(export_name));
  return std::string(export_name);
}

Task<Status> ServerHandshake::handle_info(const NbdThread& thread, Buffer data) {
  VARVE_CO_ASSIGN_OR_RETURN(std::string export_name, parse_info_request(data));
  const ExportAccess access(thread, peer_);
  VARVE_CO_ASSIGN_OR_RETURN(const exports::ExportInfo info,
                            co_await access.describe_export(std::move(export_name)));
  queue_export_info(info);
  // A client may describe every export on one connection, as `nbdinfo --list` does.
  remaining_client_time_ = options_.handshake_timeout;
  co_return Status();
}

Task<Status> ServerHandshake::handle_list(const NbdThread& thread) {
  const ExportAccess access(thread, peer_);
  VARVE_CO_ASSIGN_OR_RETURN(const auto names, co_await access.list_exports());
  queue_names(NbdOptionReply::server, names);
  co_return Status();
}

void ServerHandshake::record_choice(std::string export_name) {
  choice_.has_allocation_context = contexts_.has_allocation && contexts_.export_name == export_name;
  choice_.has_bitmap_context = contexts_.bitmap && contexts_.export_name == export_name;
  if (choice_.has_bitmap_context) {
    contexts_.bitmap->reports_holes = contexts_.has_allocation;
    export_name = contexts_.bitmap->format();
  }
  choice_.export_name = std::move(export_name);
  choice_time_ = Scheduler::get_current().get_monotonic_time();
  has_choice_ = true;
}

Buffer ServerHandshake::take_acceptance(const exports::ExportInfo& info) {
  if (option_ == NbdOption::export_name) {
    output_.write(NbdExportSize{info.size_bytes, get_transmission_flags(info, choice_)});
    if (!omits_zeroes_) output_.write(std::array<uint8_t, 124>{});
    return std::exchange(output_, {}).to_buffer();
  }
  queue_export_info(info);
  if (choice_.extension) {
    if (info.last_request_number) {
      queue_reply(NbdOptionReply::varve_last_request_number,
                  get_object_bytes(Big64(*info.last_request_number)));
    }
    if (info.resumption_secret != 0) {
      queue_reply(NbdOptionReply::varve_resumption_secret,
                  get_object_bytes(Big64(info.resumption_secret)));
    }
    if (info.has_floors) queue_reply(NbdOptionReply::varve_floors);
    if (info.has_floor_frames) queue_reply(NbdOptionReply::varve_floor_frames);
    const NbdSessionIds ids{get_value(info.disk_id), get_value(info.session_id)};
    queue_reply(NbdOptionReply::varve_attachment, get_object_bytes(ids));
    if (get_value(info.attachment_id) != get_value(info.session_id)) {
      queue_reply(NbdOptionReply::varve_joined_attachment,
                  get_object_bytes(Big64(get_value(info.attachment_id))));
    }
  }
  queue_reply(NbdOptionReply::ack);
  return std::exchange(output_, {}).to_buffer();
}

Task<Status> ServerHandshake::refuse_choice(Status reason) {
  if (option_ == NbdOption::export_name) co_return reason;  // This option has no error reply.
  has_choice_ = false;
  queue_final_reply(reason);
  co_return co_await send_output();
}

Task<Status> ServerHandshake::accept_multiplexing() {
  queue_reply(NbdOptionReply::ack);
  return send_output();
}

Task<Status> ServerHandshake::redirect_choice(Redirect redirect) {
  if (option_ == NbdOption::export_name)
    co_return make_error(invalid, "a redirect needs NBD_OPT_GO");
  has_choice_ = false;
  if (redirect.thread_index) {
    queue_reply(NbdOptionReply::error_varve_other_thread,
                get_object_bytes(Big32(*redirect.thread_index)));
  } else {
    queue_reply(NbdOptionReply::error_varve_redirect, to_bytes(redirect.owner_address));
  }
  co_return co_await send_output();
}

void ServerHandshake::queue_reply(NbdOptionReply type, ByteSpan data) {
  output_.write(NbdOptionReplyHeader{
      .option = get_value(option_), .type = get_value(type), .length = Big32(data.size())});
  output_.write_bytes(data);
}

void ServerHandshake::queue_final_reply(const Status& status) {
  if (status.ok()) return queue_reply(NbdOptionReply::ack);
  NbdOptionReply type = encode_option_error(status);
  // The refused credential is this process's own, so STARTTLS would not help the client.
  if (type == NbdOptionReply::error_tls_required && !awaits_tls())
    type = NbdOptionReply::error_policy;
  queue_reply(type, to_bytes(get_wire_message(status)));
}

void ServerHandshake::queue_names(NbdOptionReply type, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    ByteWriter reply;
    write_sized_string(reply, name);
    queue_reply(type, reply.get_bytes());
  }
}

void ServerHandshake::queue_export_info(const exports::ExportInfo& info) {
  const auto queue_info = [this](NbdInfo type, ByteSpan data) {
    ByteWriter reply;
    reply.write(Big16(get_value(type)));
    reply.write_bytes(data);
    queue_reply(NbdOptionReply::info, reply.get_bytes());
  };
  const NbdExportSize size{info.size_bytes, get_transmission_flags(info, choice_)};
  queue_info(NbdInfo::export_size, get_object_bytes(size));
  // The size of an export must be a multiple of its minimum block size.
  const uint32_t min_size =
      info.size_bytes % exports::min_block_size == 0 ? exports::min_block_size : 1;
  const std::array<Big32, 3> block_sizes{min_size, block_size, max_payload_size};
  queue_info(NbdInfo::block_sizes, get_object_bytes(block_sizes));
  const auto comparison = exports::ComparisonName::parse(info.canonical_name);
  const bool hides_base = comparison && option_ == NbdOption::go && choice_.has_bitmap_context;
  if (is_name_requested_)
    queue_info(NbdInfo::name, to_bytes(hides_base ? comparison->target : info.canonical_name));
}

}  // namespace varve::nbd
