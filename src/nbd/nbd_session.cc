#include "nbd/nbd_session.h"

#include <algorithm>
#include <limits>

#include "base/safety_rule.h"
#include "nbd/peer_close.h"
#include "nbd/request_validation.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"
#include "runtime/socket_error.h"

namespace varve::nbd {
namespace {

// Accounts for the state of a query, however short its reply.
constexpr uint64_t min_query_size = block_size;
// Below this, a receive that also takes the next requests saves more than a copy costs.
constexpr size_t min_directly_received_size = 64 * kibibyte;
constexpr uint64_t max_cache_size = 8 * mebibyte;
// Well below the stall after which a gateway opens a read-only export on another node.
constexpr Duration progress_report_interval = 500ms;

Operation get_operation(NbdCommand command) {
  if (command == NbdCommand::write) return Operation::write;
  return command == NbdCommand::trim ? Operation::trim : Operation::write_zeroes;
}

// The bytes that the request moves to or from the client.
uint32_t get_transfer_size(const NbdRequestHeader& request) {
  const NbdCommand command = get_command(request);
  return command == NbdCommand::read || command == NbdCommand::write ? request.length.value() : 0;
}

// The bytes that a request loads or adds to the history, where a partial block takes a whole one.
// Precondition: its length is above zero.
uint64_t get_request_cost(const NbdRequestHeader& request) {
  const uint64_t begin = request.offset % block_size;
  const uint64_t end = begin + request.length;
  switch (get_command(request)) {
    case NbdCommand::write:
      return align_up(end, block_size);
    case NbdCommand::trim:
    case NbdCommand::write_zeroes:
      return begin != 0 && end > block_size && end % block_size != 0 ? 2 * block_size : block_size;
    case NbdCommand::cache:
      return std::min<uint64_t>(request.length, max_cache_size);
    default:
      return get_transfer_size(request);
  }
}

uint64_t get_reply_space_size(const NbdRequestHeader& request) {
  if (get_command(request) == NbdCommand::block_status) return max_extent_count * sizeof(NbdExtent);
  return std::max(get_request_cost(request), min_query_size);
}

// Returns whole blocks that have payload at offset, and zeros elsewhere.
Buffer pad_to_blocks(ByteSpan payload, size_t offset) {
  Buffer blocks = Buffer::allocate(align_up(offset + payload.size(), block_size));
  std::byte* const payload_end =
      copy_bytes(payload, std::fill_n(blocks.data(), offset, std::byte{0}));
  std::fill(payload_end, blocks.end(), std::byte{0});
  return blocks;
}

}  // namespace

NbdSession::NbdSession(NbdConnection& connection, ExportChoice choice,
                       exports::Attachment& attachment, SharedBufferPool& buffer_pool,
                       const NbdServerOptions& options)
    : connection_(connection),
      channel_(dynamic_cast<Channel*>(&connection.get_socket())),
      choice_(std::move(choice)),
      attachment_(attachment),
      buffer_pool_(buffer_pool),
      quota_(
          buffer_pool.get_quota(attachment.get_info().disk_id, attachment.get_info().is_read_only)),
      options_(options),
      has_numbered_writes_(choice_.has_extension_flag(nbd_attach_flag_numbered)),
      replies_(connection.get_socket(),
               ReplyEncoder(choice_.has_structured_replies,
                            can_send_ahead(attachment, connection.get_socket()))) {
  attachment.set_client_probe(
      [this] { return probe_client(replies_, connection_.get_socket(), attachment_.get_info()); });
  if (channel_ != nullptr) channel_->set_sink(this);
  stall_watch_.list_stalled_permits = [this](std::vector<SharedBufferPool::Permit*>& permits) {
    if (queued_writes_.empty() || !attachment_.are_writes_stalled()) return;
    for (QueuedWrite& write : queued_writes_) {
      if (write.permit) permits.push_back(&*write.permit);
    }
  };
  if (has_numbered_writes_) stall_watch_.resumable_socket = &connection.get_socket();
  buffer_pool.watch_stalls(stall_watch_);
}

NbdSession::~NbdSession() {
  if (channel_ != nullptr) channel_->set_sink(nullptr);
}

Task<Status> NbdSession::run() {
  close_reason_.spawn(attachment_.wait_until_closed());
  // Only a relay watches the grant of its client, and it reports a revocation by closing.
  if (channel_ != nullptr) close_reason_.spawn(channel_->wait_until_closed());
  if (exports::TrackedSession* tracker = attachment_.get_tracker())
    close_reason_.spawn(
        tracker->serve_confirmations([this] { return probe_client_for_tracker(); }));
  if (channel_ != nullptr && attachment_.get_info().has_floor_frames)
    close_reason_.spawn(serve_floor_requests());
  close_reason_.spawn(acknowledge_writes());
  close_reason_.spawn(submit_queued_writes());
  close_reason_.spawn(receive_requests());
  const Status status = co_await close_reason_.wait_for_status();
  const Status send_status = co_await replies_.check_output();
  co_return !status.ok() && is_local_send_failure(connection_.get_socket(), send_status)
      ? send_status
      : status;
}

// Each co_await below is behind a test, so that a buffered write runs without a coroutine call.
Task<Status> NbdSession::receive_requests() {
  SocketReader& reader = connection_.get_reader();
  record_arrival();
  while (!ignores_requests_) {
    while (has_too_many_requests()) co_await has_finished_request_.wait();
    if (has_too_much_output()) VARVE_CO_RETURN_IF_ERROR(co_await replies_.flush());
    if (reader.get_buffered_bytes().empty()) {
      // A fill of one byte is a single receive, during which the reader stays empty.
      is_awaiting_header_ = true;
      const Status status = co_await reader.fill(1);
      is_awaiting_header_ = false;
      record_arrival();
      VARVE_CO_RETURN_IF_ERROR(status);
      continue;  // The requests that try_start_request took meanwhile count against the limits.
    }
    if (reader.get_buffered_bytes().size() < sizeof(NbdRequestHeader)) {
      VARVE_CO_RETURN_IF_ERROR(co_await reader.fill(sizeof(NbdRequestHeader)));
      record_arrival();
    }
    const auto request = connection_.take_value<NbdRequestHeader>();
    if (request.magic != nbd_request_magic) {
      co_return make_error(StatusCode::kInvalidArgument, "request has magic={:#x}, expected={:#x}",
                           request.magic.value(), nbd_request_magic);
    }
    const NbdCommand command = get_command(request);
    if (command == NbdCommand::disconnect) co_return co_await disconnect(request.cookie);
    if (command == NbdCommand::varve_detach && choice_.extension) {
      VARVE_CO_RETURN_IF_ERROR(co_await confirm_detachment(request.cookie));
      co_return co_await disconnect(request.cookie);
    }
    const uint32_t payload_size = get_payload_size(request);

    const Status status = validate_request(request, attachment_.get_info(), choice_);
    if (!status.ok()) {
      VARVE_CO_RETURN_IF_ERROR(co_await connection_.discard_input(payload_size));
      refuse_request(request, status);
      continue;
    }
    if (try_serve_without_disk(request)) continue;

    if (attachment_.has_rate_limit()) {
      // A gateway would take the wait for a stall, and begin it again on another node.
      TaskGroup reporter;
      if (channel_ != nullptr && attachment_.get_info().is_read_only)
        reporter.spawn(report_progress_periodically());
      VARVE_CO_RETURN_IF_ERROR(co_await attachment_.wait_for_rate_limit(get_request_cost(request)));
    }
    if (is_write_command(command)) {
      if (queued_writes_.empty() && fits_private_space(payload_size) &&
          reader.get_buffered_bytes().size() >= payload_size) {
        if (!ignores_requests_)
          start_write(request, reader.get_buffered_bytes().first(payload_size), {}, std::nullopt);
        reader.skip(payload_size);
      } else {
        VARVE_CO_RETURN_IF_ERROR(co_await receive_write(request));
      }
      continue;
    }
    if (!attachment_.try_admit(false, get_transfer_size(request))) {
      VARVE_CO_RETURN_IF_ERROR(co_await attachment_.admit(false, get_transfer_size(request)));
    }
    if (try_serve_from_cache(request)) continue;
    const uint64_t size = get_reply_space_size(request);
    std::optional<ReplySpace> space = try_reserve_private_space(size);
    if (!space) space = co_await reserve_space(size);
    queries_.spawn(run_query(request, std::move(*space), arrival_time_));
  }
  // Closing with unread input would reset the connection, which could drop the refusal.
  co_return co_await connection_.discard_input(std::numeric_limits<uint64_t>::max());
}

size_t NbdSession::consume_input(ByteSpan bytes) {
  if (is_awaiting_header_) record_arrival();
  size_t consumed_size = partial_write_ ? continue_partial_write(bytes) : 0;
  while (bytes.size() - consumed_size >= sizeof(NbdRequestHeader)) {
    ByteReader reader(bytes.subspan(consumed_size));
    const auto request = reader.read<NbdRequestHeader>();
    const ByteSpan payload =
        reader.read_bytes(std::min<size_t>(get_payload_size(request), reader.get_remaining_size()));
    if (!try_start_request(request, payload)) break;
    consumed_size += sizeof(request) + payload.size();
  }
  return consumed_size;
}

// Declines every request for which receive_requests would wait or fail.
bool NbdSession::try_start_request(const NbdRequestHeader& request, ByteSpan payload) {
  const NbdCommand command = get_command(request);
  if (!is_awaiting_header_ || ignores_requests_ || has_too_many_requests() ||
      has_too_much_output() || request.magic != nbd_request_magic ||
      command == NbdCommand::disconnect || attachment_.has_rate_limit() ||
      !validate_request(request, attachment_.get_info(), choice_).ok()) {
    return false;
  }
  if (try_serve_without_disk(request)) return true;
  if (is_write_command(command)) {
    if (payload.size() < get_payload_size(request))
      return try_start_partial_write(request, payload);
    if (queued_bytes_ >= options_.max_connection_bytes || !fits_private_space(payload.size()))
      return false;
    start_write(request, payload, {}, std::nullopt);
    return true;
  }
  std::optional<ReplySpace> space = try_reserve_private_space(get_reply_space_size(request));
  if (!space || !attachment_.try_admit(false, get_transfer_size(request))) return false;
  if (!try_serve_from_cache(request))
    queries_.spawn(run_query(request, std::move(*space), arrival_time_));
  return true;
}

// Takes space as receive_write does, but declines instead of waiting.
bool NbdSession::try_start_partial_write(const NbdRequestHeader& request, ByteSpan payload_prefix) {
  const uint32_t size = get_payload_size(request);
  if (queued_bytes_ >= options_.max_connection_bytes) return false;
  std::optional<SharedBufferPool::Permit> permit;
  if (!fits_private_space(size)) {
    if (!needs_spare_space() || buffer_pool_.has_spare_space(size))
      permit = buffer_pool_.try_acquire_for_payload(*quota_, size);
    if (!permit) return false;
  }
  partial_write_ = {request, Buffer::allocate(size), 0, std::move(permit)};
  if (partial_write_->permit) partial_write_watch_.spawn(watch_partial_write());
  continue_partial_write(payload_prefix);
  return true;
}

size_t NbdSession::continue_partial_write(ByteSpan bytes) {
  PartialWrite& write = *partial_write_;
  bytes = bytes.first(std::min(bytes.size(), write.payload.size() - write.received_size));
  copy_bytes(bytes, write.payload.data() + write.received_size);
  write.received_size += bytes.size();
  if (write.received_size < write.payload.size()) {
    channel_->expect_input(write.payload.size() - write.received_size);
    return bytes.size();
  }
  partial_write_watch_.cancel_all();
  const ByteSpan payload = write.payload;
  if (!ignores_requests_)
    start_write(write.request, payload, std::move(write.payload), std::move(write.permit));
  partial_write_.reset();
  return bytes.size();
}

// Lets the pool evict a client that stalls within the payload. It is cancelled at the last byte.
Task<> NbdSession::watch_partial_write() {
  const Future<Status> never_set;
  (co_await buffer_pool_.wait_for_client(*channel_, *quota_, never_set.wait_for_value(), [this] {
    return partial_write_->received_size;
  })).IgnoreError();
}

// Acknowledged writes are durable, so a flush has nothing to do; nor has an empty range.
bool NbdSession::try_serve_without_disk(const NbdRequestHeader& request) {
  if (get_command(request) != NbdCommand::flush && request.length != 0) return false;
  if (get_command(request) == NbdCommand::read) {
    replies_.write_data(request.cookie, request.offset, {});
  } else if (get_command(request) == NbdCommand::varve_raise_floor) {
    reports_floors_ = true;
    attachment_.raise_floor({WallTime(Duration(request.offset.value())), request.cookie});
  } else if (get_command(request) == NbdCommand::varve_refresh_floor) {
    queries_.spawn(refresh_floor(request));
  } else {
    if (get_command(request) == NbdCommand::flush) flushes_.record_flush();
    replies_.write_success(request.cookie);
  }
  return true;
}

Task<> NbdSession::report_progress_periodically() {
  while (true) {
    co_await sleep_for(progress_report_interval);
    // The reply of a running query is progress, and a report would hide that the query hangs.
    if (queries_.empty()) channel_->report_progress();
  }
}

bool NbdSession::has_too_many_requests() const {
  return queued_writes_.size() + pending_writes_.size() + queries_.size() >=
         options_.max_connection_requests;
}

bool NbdSession::has_too_much_output() const {
  return replies_.get_queued_size() > options_.private_buffer_bytes + shared_query_bytes_;
}

Task<Status> NbdSession::finish_outstanding_requests() {
  while (!queued_writes_.empty() || !pending_writes_.empty() || !queries_.empty())
    co_await has_finished_request_.wait();
  co_return co_await replies_.flush();
}

Task<Status> NbdSession::confirm_detachment(uint64_t cookie) {
  VARVE_CO_RETURN_IF_ERROR(co_await finish_outstanding_requests());
  if (ignores_requests_) co_return absl::UnavailableError("a write was refused before the detach");
  attachment_.detach();
  if (is_rule_enforced("nbd.detachment_is_durable_before_reply"))
    VARVE_CO_RETURN_IF_ERROR(co_await attachment_.wait_until_detachment_is_durable());
  replies_.write_success(cookie);
  co_return Status();
}

Task<Status> NbdSession::disconnect(uint64_t cookie) {
  is_disconnecting_ = true;
  exports::TrackedSession* const tracker = attachment_.get_tracker();
  const Future<Status> record_status =
      tracker != nullptr ? tracker->record_disconnect() : exports::make_ready_future();
  VARVE_CO_RETURN_IF_ERROR(co_await finish_outstanding_requests());
  if (!ignores_requests_) attachment_.detach();
  // The end of the stream is the only acknowledgement that a client without a gateway gets.
  const auto wait_until_durable = [&]() -> Task<Status> {
    VARVE_CO_RETURN_IF_ERROR(co_await record_status.wait_for_value());
    co_return co_await attachment_.wait_until_detachment_is_durable();
  };
  (co_await run_with_timeout(options_.disconnect_timeout, wait_until_durable())).IgnoreError();
  // NBD_CMD_DISC has no reply, but libnbd accepts one, and fails if the stream ends within one.
  if (replies_.get_sent_ahead_size() > 0) {
    replies_.write_success(cookie);
    (co_await replies_.flush()).IgnoreError();  // QEMU has closed its socket.
  }
  co_await connection_.get_socket().shutdown_output();
  co_return Status();
}

Task<Status> NbdSession::probe_client_for_tracker() {
  if (is_disconnecting_) co_return Status();
  co_return co_await nbd::probe_client_for_tracker(replies_, connection_.get_socket());
}

void NbdSession::refuse_request(const NbdRequestHeader& request, const Status& status) {
  if (absl::IsUnavailable(status)) {
    ignores_requests_ = true;
    return close_reason_.set_status(status);
  }
  replies_.write_error(request.cookie, status);
  // The disk remembers only the last applied number. If a later write were applied and this reply
  // lost, the resent write would count as applied and be acknowledged without its data.
  if (has_numbered_writes_ && is_write_command(get_command(request)) &&
      is_rule_enforced("nbd.stop_after_refused_write")) {
    ignores_requests_ = true;
  }
}

bool NbdSession::fits_private_space(uint32_t payload_size) const {
  return private_queued_bytes_ + payload_size <= options_.private_buffer_bytes;
}

// A write that may wait for long takes only spare space, so that it holds little that others need.
bool NbdSession::needs_spare_space() const {
  return !queued_writes_.empty() || (attachment_.are_writes_stalled() &&
                                     is_rule_enforced("nbd.stalled_write_takes_spare_space"));
}

Task<> NbdSession::wait_for_write_progress() {
  if (!queued_writes_.empty()) {
    co_await has_finished_request_.wait();
  } else {
    co_await attachment_.wait_while_writes_are_stalled();
  }
}

// The payload comes before admission, so that a stalled client holds nothing of the disk.
Task<Status> NbdSession::receive_write(NbdRequestHeader request) {
  const uint32_t size = get_payload_size(request);
  while (queued_bytes_ >= options_.max_connection_bytes) co_await has_finished_request_.wait();
  std::optional<SharedBufferPool::Permit> permit;
  while (!permit && !fits_private_space(size)) {
    if (!needs_spare_space()) {
      permit = co_await buffer_pool_.acquire_for_payload(*quota_, size);
      // The disk may have stalled during the wait.
      if (!needs_spare_space()) break;
      permit.reset();
      continue;
    } else if (buffer_pool_.has_spare_space(size)) {
      permit = buffer_pool_.try_acquire_for_payload(*quota_, size);
    }
    if (!permit) co_await wait_for_write_progress();
  }
  const bool has_received = connection_.get_reader().get_buffered_bytes().size() < size;
  Buffer payload = Buffer::allocate(size);
  size_t received_size = 0;
  Task<Status> transfer = receive_payload(payload, received_size);
  if (permit) {
    transfer = buffer_pool_.wait_for_client(connection_.get_socket(), *quota_, std::move(transfer),
                                            [&] { return received_size; });
  }
  VARVE_CO_RETURN_IF_ERROR(co_await transfer);
  if (!ignores_requests_) start_write(request, payload, payload, std::move(permit));
  if (has_received) record_arrival();
  co_return Status();
}

// The socket stores, or decrypts, the bytes that the reader does not have yet directly in payload.
Task<Status> NbdSession::receive_payload(Buffer payload, size_t& received_size) {
  SocketReader& reader = connection_.get_reader();
  Socket& socket = connection_.get_socket();
  if (payload.size() < min_directly_received_size)
    VARVE_CO_RETURN_IF_ERROR(co_await reader.fill(payload.size()));
  received_size = std::min(payload.size(), reader.get_buffered_bytes().size());
  copy_bytes(reader.get_buffered_bytes().first(received_size), payload.data());
  reader.skip(received_size);
  while (received_size < payload.size()) {
    socket.expect_input(payload.size() - received_size);
    VARVE_CO_ASSIGN_OR_RETURN(const size_t size,
                              co_await socket.receive(payload.slice(received_size)));
    if (size == 0) co_return make_end_of_stream_error();
    received_size += size;
  }
  co_return Status();
}

void NbdSession::start_write(const NbdRequestHeader& request, ByteSpan payload,
                             Buffer payload_buffer,
                             std::optional<SharedBufferPool::Permit> permit) {
  const uint32_t size = get_transfer_size(request);
  // A gateway has seen the flushes, and sets FUA only on a write for which its client waits.
  const bool has_fua = (request.flags & nbd_command_flag_fua) != 0;
  const bool is_client_waiting = has_numbered_writes_ ? has_fua : flushes_.record_write(has_fua);
  bool is_stored = size > 0 && attachment_.should_store_payload(request.offset, size);
  // Such payloads queue up, so even a small one needs shared space, but never waits for it.
  if (is_stored && !permit && !attachment_.are_writes_stalled())
    permit = buffer_pool_.try_acquire_for_payload(*quota_, size);
  is_stored &= permit.has_value();
  const bool tries_admission = !is_stored && queued_writes_.empty();
  if (tries_admission) attachment_.set_next_write_range(request.offset, request.length);
  if (tries_admission && attachment_.try_admit(true, size)) {
    const Status status = submit_write(request, is_client_waiting, arrival_time_, payload);
    if (!status.ok()) refuse_request(request, status);
    return;
  }
  if (payload_buffer.empty()) payload_buffer = Buffer::copy_from(payload);
  queued_bytes_ += size;
  if (!permit) private_queued_bytes_ += size;
  queued_writes_.push_back({request, std::move(payload_buffer), std::move(permit), Buffer(),
                            tries_admission, is_client_waiting, arrival_time_});
  if (is_stored) payload_puts_.spawn(store_payload(queued_writes_.back()));
  has_queued_write_.notify_all();
}

Task<> NbdSession::store_payload(QueuedWrite& write) {
  write.reference.reset();
  Buffer blocks = write.payload;
  if (const size_t offset = write.request.offset % block_size;
      offset != 0 || blocks.size() % block_size != 0) {
    blocks = co_await run_in_worker(
        [payload = write.payload, offset] { return pad_to_blocks(payload, offset); });
    write.payload = blocks.slice(offset, write.payload.size());
  }
  write.reference = co_await attachment_.store_payload(std::move(blocks));
  has_queued_write_.notify_all();
}

Task<Status> NbdSession::submit_queued_writes() {
  while (true) {
    while (queued_writes_.empty() || !queued_writes_.front().reference)
      co_await has_queued_write_.wait();
    const QueuedWrite& write = queued_writes_.front();
    const size_t size = write.payload.size();
    Status status;
    attachment_.set_next_write_range(write.request.offset, write.request.length);
    if (write.has_tried_admission || !attachment_.try_admit(true, size))
      status = co_await attachment_.admit(true, size);
    if (!ignores_requests_) {
      if (status.ok())
        status = submit_write(write.request, write.is_client_waiting, write.arrival_time,
                              write.payload, *write.reference);
      if (!status.ok()) refuse_request(write.request, status);
    }
    queued_bytes_ -= size;
    if (!write.permit) private_queued_bytes_ -= size;
    queued_writes_.pop_front();
    has_finished_request_.notify_all();
  }
}

Status NbdSession::submit_write(const NbdRequestHeader& request, bool is_client_waiting,
                                MonotonicTime arrival_time, ByteSpan payload, ByteSpan reference) {
  const exports::WriteRequest write{
      .operation = get_operation(get_command(request)),
      .offset = request.offset,
      .length = request.length,
      .payload = payload,
      .request_number = has_numbered_writes_ ? request.cookie.value() : 0,
      .reference = reference,
      .is_client_waiting = is_client_waiting};
  VARVE_ASSIGN_OR_RETURN(const SequenceNumber sequence, attachment_.submit_write(write));
  if (channel_ != nullptr) channel_->set_writes_wait(attachment_.do_writes_wait());
  pending_writes_.push_back({request.cookie, sequence, arrival_time});
  has_pending_write_.notify_all();
  return {};
}

Task<Status> NbdSession::acknowledge_writes() {
  while (true) {
    while (pending_writes_.empty()) co_await has_pending_write_.wait();
    const Status status = co_await attachment_.wait_until_durable(pending_writes_.front().sequence);
    VARVE_CO_RETURN_IF_ERROR(status);
    const SequenceNumber durable_sequence = attachment_.get_durable_sequence();
    // The client reads the replies in order, so the floor of the first covers all of them.
    for (bool needs_floor = reports_floors_;
         !pending_writes_.empty() && pending_writes_.front().sequence <= durable_sequence;) {
      if (std::exchange(needs_floor, false)) {
        replies_.write_floor(pending_writes_.front().cookie, attachment_.get_floor());
      } else {
        replies_.write_success(pending_writes_.front().cookie);
      }
      attachment_.record_write_completion(pending_writes_.front().arrival_time);
      pending_writes_.pop_front();
    }
    has_finished_request_.notify_all();
  }
}

// The reply needs no reservation, because has_too_much_output is checked before each request.
bool NbdSession::try_serve_from_cache(const NbdRequestHeader& request) {
  if (get_command(request) != NbdCommand::read) return false;
  std::optional<Buffer> bytes = attachment_.try_read_cached(request.offset, request.length);
  if (!bytes) return false;
  replies_.write_data(request.cookie, request.offset, {&*bytes, 1});
  attachment_.record_read_completion(request.length, arrival_time_);
  return true;
}

std::optional<NbdSession::ReplySpace> NbdSession::try_reserve_private_space(uint64_t size) const {
  if (private_query_bytes_ + replies_.get_queued_size() + size > options_.private_buffer_bytes) {
    return std::nullopt;
  }
  return ReplySpace{.size = size};
}

// Stalled clients can hold the shared space, but not the private one.
Task<NbdSession::ReplySpace> NbdSession::reserve_space(uint64_t size) {
  if (size > options_.private_buffer_bytes) co_return co_await reserve_shared_space(size);
  std::optional<ReplySpace> shared_space;
  TaskGroup tasks;
  tasks.spawn(store_result(reserve_shared_space(size), shared_space, has_finished_request_));
  while (!shared_space) {
    if (std::optional<ReplySpace> space = try_reserve_private_space(size))
      co_return std::move(*space);
    std::optional<Status> send_status;
    TaskGroup sender;
    if (replies_.get_queued_size() > 0)
      sender.spawn(
          store_result(replies_.wait_for_earlier_output(), send_status, has_finished_request_));
    co_await has_finished_request_.wait();
  }
  co_return std::move(*shared_space);
}

Task<NbdSession::ReplySpace> NbdSession::reserve_shared_space(uint64_t size) {
  while (shared_query_bytes_ > 0 && shared_query_bytes_ + size > options_.max_connection_bytes) {
    co_await has_finished_request_.wait();
  }
  co_return ReplySpace{size, co_await buffer_pool_.acquire_for_reply(*quota_, size)};
}

Task<> NbdSession::run_query(NbdRequestHeader request, ReplySpace space,
                             MonotonicTime arrival_time) {
  uint64_t& reserved_bytes = space.permit ? shared_query_bytes_ : private_query_bytes_;
  reserved_bytes += space.size;
  Status status;
  if (get_command(request) == NbdCommand::read) {
    exports::Attachment::RetryWait wait_for_retry;
    if (space.permit && is_rule_enforced("nbd.waiting_read_releases_space"))
      wait_for_retry = [this, &space](Duration delay) {
        return release_space_during(space, delay);
      };
    Task<Result<BufferChain>> read =
        wait_for_retry
            ? attachment_.read_with_retry_wait(request.offset, request.length, wait_for_retry)
            : attachment_.read(request.offset, request.length);
    Result<BufferChain> data = co_await std::move(read);
    status = data.status();
    if (data.ok()) {
      replies_.write_data(request.cookie, request.offset, *data);
      attachment_.record_read_completion(request.length, arrival_time);
    }
  } else if (get_command(request) == NbdCommand::block_status) {
    status = co_await handle_block_status(request);
  } else {
    status = co_await handle_cache(request);
  }
  if (!status.ok()) refuse_request(request, status);
  if (space.permit) {
    status = co_await buffer_pool_.wait_for_client(
        connection_.get_socket(), *quota_, replies_.wait_for_earlier_output(),
        [this] { return channel_ != nullptr ? channel_->get_sent_size() : 0; });
    if (!status.ok()) close_reason_.set_status(status);
  }
  reserved_bytes -= space.size;
  has_finished_request_.notify_all();
}

// A read can wait for an operation's hold or for unavailable blocks for any time.
Task<> NbdSession::release_space_during(ReplySpace& space, Duration delay) {
  space.permit.reset();
  co_await sleep_for(delay);
  space.permit = co_await buffer_pool_.acquire_for_reply(*quota_, space.size);
}

// The writes of the client's other disks wait for these, so they pass the requests of this one.
Task<Status> NbdSession::serve_floor_requests() {
  while (true) {
    const uint32_t value = co_await channel_->receive_floor_request();
    const NbdRequestHeader request{.command = get_value(NbdCommand::varve_refresh_floor),
                                   .cookie = first_floor_request_cookie + value};
    VARVE_CO_RETURN_IF_ERROR(validate_request(request, attachment_.get_info(), choice_));
    co_await refresh_floor(request);
  }
}

Task<> NbdSession::refresh_floor(NbdRequestHeader request) {
  const Result<exports::Floor> floor = co_await attachment_.refresh_floor();
  floor.ok() ? replies_.write_floor(request.cookie, *floor)
             : refuse_request(request, floor.status());
  has_finished_request_.notify_all();
}

Task<Status> NbdSession::handle_block_status(const NbdRequestHeader& request) {
  const size_t max_count = (request.flags & nbd_command_flag_req_one) != 0 ? 1 : max_extent_count;
  VARVE_CO_ASSIGN_OR_RETURN(
      const std::vector<exports::AllocationExtent> extents,
      co_await attachment_.get_allocation(request.offset, request.length, max_count));
  replies_.write_extents(request.cookie,
                         std::span(extents).first(std::min(extents.size(), max_count)), choice_);
  co_return Status();
}

Task<Status> NbdSession::handle_cache(const NbdRequestHeader& request) {
  VARVE_CO_RETURN_IF_ERROR(
      co_await attachment_.prefetch(request.offset, get_request_cost(request)));
  replies_.write_success(request.cookie);
  co_return Status();
}

}  // namespace varve::nbd
