#include "gateway/vhost_front_end.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "gateway/stored_address.h"
#include "nbd/first_result.h"
#include "runtime/combinators.h"
#include "runtime/socket_error.h"
#include "runtime/uring_socket.h"

namespace varve::gateway {
namespace {

using vhost::BlockCommand;

constexpr Duration open_timeout = 60s;
constexpr Duration size_timeout = 5s;
constexpr Duration open_retry_delay = 1s;

nbd::NbdCommand get_nbd_command(BlockCommand command) {
  switch (command) {
    case BlockCommand::write:
      return nbd::NbdCommand::write;
    case BlockCommand::discard:
      return nbd::NbdCommand::trim;
    case BlockCommand::write_zeroes:
      return nbd::NbdCommand::write_zeroes;
    default:
      return nbd::NbdCommand::read;
  }
}

UringRuntime& get_uring_runtime(GatewayRouter& router) {
  return static_cast<UringRuntime&>(router.get_runtime());
}

}  // namespace

// The disk state of the inflight region (docs/formats/gateway.md).
struct VhostFrontEnd::SessionRecord {
  uint64_t session_id = 0;  // The other fields are valid unless it is zero.
  DiskId disk_id{};
  AttachmentId attachment_id{};
  uint64_t resumption_secret = 0;
  uint64_t size_bytes = 0;
  RequestNumberBounds number_bounds;
  StoredAddress server_address;
};

VhostFrontEnd::VhostFrontEnd(Services services, exports::AttachmentName name,
                             std::unique_ptr<Socket> socket, vhost::InflightRegion region,
                             bool is_resumed)
    : services_(services),
      name_(std::move(name)),
      socket_(std::move(socket)),
      origin_(ClientOrigin::identify_peer(socket_->get_peer_address())),
      is_resumed_(is_resumed),
      device_(get_uring_runtime(services.router), get_socket_descriptor(*socket_),
              std::move(region), name_.format(), *this) {}

VhostFrontEnd::SessionRecord& VhostFrontEnd::get_record() const {
  static_assert(sizeof(SessionRecord) <= sizeof(vhost::InflightRegion::Contents::disk_state));
  return *reinterpret_cast<SessionRecord*>(device_.get_disk_state().data());
}

// The device does not read its socket while it waits for the disk.
Task<Status> VhostFrontEnd::run(vhost::Device::StateHandler record_state) {
  nbd::FirstResult reason;
  reason.spawn(device_.run(std::move(record_state)));
  reason.spawn(wait_for_hangup());
  reason.spawn(memory_error_.wait_for_value());
  co_return co_await reason.wait_for_status();
}

Task<Status> VhostFrontEnd::wait_for_hangup() {
  co_await poll_descriptor(get_uring_runtime(services_.router), get_socket_descriptor(*socket_),
                           POLLRDHUP);
  co_return make_end_of_stream_error();
}

bool VhostFrontEnd::is_client_connected() const {
  pollfd entry{.fd = get_socket_descriptor(*socket_)->get_number(), .events = POLLRDHUP};
  return ::poll(&entry, 1, 0) == 0;
}

Future<Status> VhostFrontEnd::refresh_size() {
  device_.forget_announced_size();
  if (device_.can_announce_size())
    return attachment_ != nullptr ? attachment_->replace_connection()
                                  : exports::make_ready_future();
  if (is_resumed_ && device_.get_requests().has_started_queues()) {
    // The channel ended with the earlier gateway, and only a new connection has another.
    is_reconnecting_ = true;
    socket_->shutdown();
    return exports::make_ready_future();
  }
  const Future<Status> refusal;
  refusal.set_value(absl::FailedPreconditionError(
      is_resumed_ ? "the VM has not run since the gateway restarted; resume it first"
                  : "the hypervisor has opened no vhost-user channel for a new size; migrate or "
                    "restart the VM"));
  return refusal;
}

Task<Status> VhostFrontEnd::open_disk() {
  if (attachment_ == nullptr && session_tasks_.empty())
    co_return co_await run_with_timeout(open_timeout, open_session());
  while (attachment_ == nullptr) co_await has_session_.wait();
  co_return Status();
}

void VhostFrontEnd::start_opening_disk() {
  if (attachment_ != nullptr || !session_tasks_.empty()) return;
  const SessionRecord& record = get_record();
  if (record.session_id == 0) return session_tasks_.spawn(open_session_with_retries());
  const bool is_own =
      record.disk_id == name_.disk_id && record.attachment_id == name_.attachment_id;
  auto attachment = std::make_unique<GatewayAttachment>(
      services_.router, origin_,
      exports::ExportInfo{.disk_id = name_.disk_id,
                          .attachment_id = name_.attachment_id,
                          .session_id = SessionId{record.session_id},
                          .size_bytes = record.size_bytes,
                          .canonical_name = name_.disk_name,
                          .resumption_secret = record.resumption_secret},
      std::nullopt, record.server_address.load(),
      is_own ? Status() : absl::PermissionDeniedError("the guest has used another attachment"));
  if (is_own) services_.origins.track_kept_session(*attachment, /*is_named=*/true);
  use_session(std::move(attachment));
}

Task<> VhostFrontEnd::fetch_disk_size() {
  if (attachment_ == nullptr) co_return;
  (co_await run_with_timeout(size_timeout, attachment_->replace_connection().wait_for_value()))
      .IgnoreError();
}

Task<Status> VhostFrontEnd::open_session() {
  VARVE_CO_ASSIGN_OR_RETURN(std::unique_ptr<GatewayAttachment> attachment,
                            co_await services_.origins.open_session(origin_, name_.format(), ""));
  attachment->get_tracker()->record_reply();
  const exports::ExportInfo& info = attachment->get_info();
  SessionRecord& record = get_record() = {.disk_id = info.disk_id,
                                          .attachment_id = info.attachment_id,
                                          .resumption_secret = info.resumption_secret,
                                          .size_bytes = info.size_bytes};
  vhost::store_in_order(record.session_id, get_value(info.session_id));
  use_session(std::move(attachment));
  co_return Status();
}

// A running guest waits, as it does behind an open session, unless its attachment has ended.
Task<> VhostFrontEnd::open_session_with_retries() {
  while (true) {
    const Status status = co_await open_session();
    if (status.ok()) co_return;
    if (absl::IsPermissionDenied(status) || absl::IsNotFound(status)) {
      const exports::ExportInfo info{.canonical_name = name_.disk_name};
      co_return use_session(std::make_unique<GatewayAttachment>(services_.router, origin_, info,
                                                                std::nullopt, "", status));
    }
    spdlog::warn("cannot open export={} yet reason=\"{}\"", name_.format(), status);
    co_await sleep_for(open_retry_delay);
  }
}

void VhostFrontEnd::use_session(std::unique_ptr<GatewayAttachment> attachment) {
  attachment_ = std::move(attachment);
  SessionRecord& record = get_record();
  RequestForwarder& forwarder = attachment_->get_forwarder();
  forwarder.set_front_end(*this, record.number_bounds);
  forwarder.join_floor(services_.floors, socket_->get_peer_address());
  attachment_->set_address_recorder(std::bind_front(&StoredAddress::store, &record.server_address));
  attachment_->set_size_handler([this, &record](uint64_t size_bytes) {
    vhost::store_in_order(record.size_bytes, size_bytes);
    device_.set_disk_size(size_bytes);
  });
  device_.set_disk_size(record.size_bytes);
  has_session_.notify_all();
}

// vhost-user has no message for a clean end. A hypervisor that returns needs the session only for
// the requests that are incomplete, and otherwise gets a new one.
void VhostFrontEnd::close_disk() {
  session_tasks_.cancel_all();
  if (attachment_ == nullptr) return;
  const bool may_be_resumed = is_reconnecting_ || device_.get_requests().has_inflight_requests();
  attachment_->set_suspended(may_be_resumed);
  attachment_->get_forwarder().remove_front_end();
  if (!may_be_resumed) vhost::store_in_order(get_record().session_id, 0);
  attachment_.reset();
}

void VhostFrontEnd::submit_request(uint64_t number, const vhost::BlockRequest& request,
                                   bool is_replayed) {
  if (request.command == BlockCommand::flush) flushes_.record_flush();
  if (request.command == BlockCommand::get_id) {
    const std::string id =
        fmt::format("{:016x}", name_.disk_id) + std::string(request.length, '\0');
    request.chain.output.write_bytes(0, to_bytes(id).first(request.length));
  }
  if (request.command == BlockCommand::get_id || request.length == 0)
    return device_.get_requests().complete_request(number, VIRTIO_BLK_S_OK);
  attachment_->get_forwarder().submit_request(
      {.number = number,
       .offset = request.offset,
       .length = request.length,
       .command = get_nbd_command(request.command),
       .is_client_waiting =
           request.command != BlockCommand::read && flushes_.record_write(/*has_fua=*/false),
       .is_replayed = is_replayed});
}

// The hypervisor reconnects, and the requests are repeated with a new mapping.
void VhostFrontEnd::report_memory_fault() {
  memory_error_.set_value(
      absl::ResourceExhaustedError("the file of the guest's memory cannot provide a page; its file "
                                   "system is full, or it has been truncated"));
}

ByteSpan VhostFrontEnd::get_payload(uint64_t number, uint32_t offset) {
  return device_.get_requests().get_payload(number, offset);
}

std::span<const MutableByteSpan> VhostFrontEnd::begin_read_reply(uint64_t number) {
  read_destinations_.clear();
  // Each page that faults takes a mapping, of which a process has few.
  if (!device_.get_requests().has_memory_fault())
    device_.get_requests().get_request(number).list_read_destinations(read_destinations_);
  return read_destinations_;
}

// The hypervisor cannot pause its guest at ENOSPC, since it does not see the requests.
void VhostFrontEnd::complete_request(uint64_t number, const Status& status) {
  if (!status.ok() && std::exchange(last_error_code_, status.code()) != status.code())
    spdlog::warn("a request of export={} has failed reason=\"{}\"", name_.format(), status);
  if (absl::IsResourceExhausted(status)) return device_.get_requests().postpone_request(number);
  device_.get_requests().complete_request(number,
                                          status.ok() ? VIRTIO_BLK_S_OK : VIRTIO_BLK_S_IOERR);
}

void VhostFrontEnd::complete_block_status(uint64_t number,
                                          std::span<const exports::AllocationExtent> /*extents*/) {
  VARVE_CHECK(false, "request number={} cannot be a block status request", number);
}

}  // namespace varve::gateway
