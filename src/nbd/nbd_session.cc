#include "nbd/nbd_session.h"

#include <algorithm>
#include <limits>

#include "base/safety_rule.h"
#include "nbd/request_validation.h"

namespace varve::nbd {
namespace {

constexpr size_t max_extent_count = 8192;
// Accounts for the state of a query, however short its reply.
constexpr uint64_t min_query_size = block_size;

NbdCommand get_command(const NbdRequestHeader& request) {
  return NbdCommand{request.command.value()};
}

Operation get_operation(NbdCommand command) {
  if (command == NbdCommand::write) return Operation::write;
  return command == NbdCommand::trim ? Operation::trim : Operation::write_zeroes;
}

// The bytes that the request moves to or from the client.
uint32_t get_transfer_size(const NbdRequestHeader& request) {
  const NbdCommand command = get_command(request);
  return command == NbdCommand::read || command == NbdCommand::write ? request.length.value() : 0;
}

uint64_t get_reply_space_size(const NbdRequestHeader& request) {
  if (get_command(request) == NbdCommand::block_status) return max_extent_count * sizeof(NbdExtent);
  return std::max<uint64_t>(get_transfer_size(request), min_query_size);
}

}  // namespace

NbdSession::NbdSession(NbdConnection& connection, ExportChoice choice,
                       exports::Attachment& attachment, SharedBufferPool& buffer_pool,
                       const NbdServerOptions& options)
    : connection_(connection),
      choice_(std::move(choice)),
      attachment_(attachment),
      buffer_pool_(buffer_pool),
      options_(options),
      has_numbered_writes_(choice_.has_extension_flag(nbd_attach_flag_numbered)),
      output_(connection.get_socket()),
      replies_(output_, choice_.has_structured_replies) {}

Task<Status> NbdSession::run() {
  close_reason_.spawn(attachment_.wait_until_closed());
  close_reason_.spawn(acknowledge_writes());
  close_reason_.spawn(submit_stored_writes());
  close_reason_.spawn(receive_requests());
  co_return co_await close_reason_.wait_for_status();
}

// Each co_await below is behind a test, so that a buffered write runs without a coroutine call.
Task<Status> NbdSession::receive_requests() {
  SocketReader& reader = connection_.get_reader();
  while (!has_refused_numbered_write_) {
    // The pool no longer accounts for the previous payload, and any wait below can be long.
    reader.shrink_buffer();
    while (has_too_many_requests()) co_await has_finished_request_.wait();
    if (has_too_much_output()) VARVE_CO_RETURN_IF_ERROR(co_await output_.flush());
    if (reader.get_buffered_bytes().size() < sizeof(NbdRequestHeader)) {
      VARVE_CO_RETURN_IF_ERROR(co_await reader.fill(sizeof(NbdRequestHeader)));
    }
    const auto request = connection_.take_value<NbdRequestHeader>();
    if (request.magic != nbd_request_magic) {
      co_return make_error(StatusCode::kInvalidArgument, "request has magic={:#x}, expected={:#x}",
                           request.magic.value(), nbd_request_magic);
    }
    const NbdCommand command = get_command(request);
    if (command == NbdCommand::disconnect) co_return co_await finish_outstanding_requests();
    const uint32_t payload_size = command == NbdCommand::write ? request.length.value() : 0;

    Status status = validate_request(request, attachment_.get_info(), choice_);
    if (!status.ok()) {
      VARVE_CO_RETURN_IF_ERROR(co_await connection_.discard_input(payload_size));
      refuse_request(request, status);
      continue;
    }
    if (try_serve_without_disk(request)) continue;

    // The payload comes before admission, so that a stalled client holds nothing of the disk.
    std::optional<Semaphore::Permit> payload_permit;
    if (payload_size > options_.private_buffer_bytes) {
      VARVE_CO_ASSIGN_OR_RETURN(payload_permit, co_await receive_large_payload(payload_size));
    } else if (reader.get_buffered_bytes().size() < payload_size) {
      VARVE_CO_RETURN_IF_ERROR(co_await reader.fill(payload_size));
    }
    if (payload_size > 0 && try_store_payload(request, payload_permit)) continue;
    const bool is_write = is_write_command(command);
    while (is_write && !storing_writes_.empty()) co_await has_finished_request_.wait();
    if (has_refused_numbered_write_) break;
    if (!attachment_.try_admit(is_write, get_transfer_size(request))) {
      status = co_await attachment_.admit(is_write, get_transfer_size(request));
    }
    if (status.ok() && is_write) {
      status = submit_write(request, reader.get_buffered_bytes().first(payload_size));
    } else if (status.ok() && !try_serve_from_cache(request)) {
      const uint64_t size = get_reply_space_size(request);
      std::optional<ReplySpace> space = try_reserve_private_space(size);
      if (!space) space = co_await reserve_shared_space(size);
      queries_.spawn(run_query(request, std::move(*space)));
    }
    reader.skip(payload_size);
    if (absl::IsUnavailable(status)) co_return status;
    if (!status.ok()) refuse_request(request, status);
  }
  // Closing with unread input would reset the connection, which could drop the refusal.
  co_return co_await connection_.discard_input(std::numeric_limits<uint64_t>::max());
}

// Acknowledged writes are durable, so a flush has nothing to do; nor has an empty range.
bool NbdSession::try_serve_without_disk(const NbdRequestHeader& request) {
  if (get_command(request) != NbdCommand::flush && request.length != 0) return false;
  if (get_command(request) == NbdCommand::read) {
    replies_.write_data(request.cookie, request.offset, {});
  } else {
    replies_.write_success(request.cookie);
  }
  return true;
}

bool NbdSession::try_store_payload(const NbdRequestHeader& request,
                                   std::optional<Semaphore::Permit>& permit) {
  const uint32_t size = request.length;
  if (!attachment_.should_store_payload(request.offset, size)) return false;
  // Such payloads queue up, so even a small one needs shared space, but never waits for it.
  if (!permit) permit = buffer_pool_.try_acquire_bytes(size);
  if (!permit) return false;
  storing_writes_.push_back({request, connection_.get_reader().take(size), std::move(*permit), {}});
  storing_bytes_ += size;
  payload_puts_.spawn(store_payload(storing_writes_.back()));
  return true;
}

bool NbdSession::has_too_many_requests() const {
  return pending_writes_.size() + queries_.size() >= options_.max_connection_requests ||
         storing_bytes_ >= options_.max_connection_bytes;
}

bool NbdSession::has_too_much_output() const {
  return output_.get_queued_size() > options_.private_buffer_bytes + shared_query_bytes_;
}

Task<Status> NbdSession::finish_outstanding_requests() {
  while (!storing_writes_.empty() || !pending_writes_.empty() || !queries_.empty())
    co_await has_finished_request_.wait();
  attachment_.detach();
  VARVE_CO_RETURN_IF_ERROR(co_await output_.flush());
  co_await connection_.get_socket().shutdown_output();
  co_return Status();
}

Task<Result<Semaphore::Permit>> NbdSession::receive_large_payload(uint32_t size) {
  Semaphore::Permit permit = co_await buffer_pool_.acquire_bytes(size);
  VARVE_CO_RETURN_IF_ERROR(co_await buffer_pool_.wait_for_client(
      connection_.get_socket(), connection_.get_reader().fill(size)));
  co_return permit;
}

void NbdSession::refuse_request(const NbdRequestHeader& request, const Status& status) {
  if (absl::IsUnavailable(status)) return close_reason_.set_status(status);
  replies_.write_error(request.cookie, status);
  // The disk remembers only the last applied number. If a later write were applied and this reply
  // lost, the resent write would count as applied and be acknowledged without its data.
  if (has_numbered_writes_ && is_write_command(get_command(request)) &&
      is_rule_enforced("nbd.stop_after_refused_write")) {
    has_refused_numbered_write_ = true;
  }
}

Task<> NbdSession::store_payload(StoringWrite& write) {
  write.reference = co_await attachment_.store_payload(write.payload);
  has_stored_write_.notify_all();
}

Task<Status> NbdSession::submit_stored_writes() {
  while (true) {
    while (storing_writes_.empty() || !storing_writes_.front().reference)
      co_await has_stored_write_.wait();
    const StoringWrite& write = storing_writes_.front();
    Status status;
    if (!attachment_.try_admit(true, write.payload.size()))
      status = co_await attachment_.admit(true, write.payload.size());
    if (!has_refused_numbered_write_) {
      if (status.ok()) status = submit_write(write.request, write.payload, *write.reference);
      if (absl::IsUnavailable(status)) co_return status;
      if (!status.ok()) refuse_request(write.request, status);
    }
    storing_bytes_ -= write.payload.size();
    storing_writes_.pop_front();
    has_finished_request_.notify_all();
  }
}

Status NbdSession::submit_write(const NbdRequestHeader& request, ByteSpan payload,
                                ByteSpan reference) {
  const exports::WriteRequest write{
      .operation = get_operation(get_command(request)),
      .offset = request.offset,
      .length = request.length,
      .payload = payload,
      .request_number = has_numbered_writes_ ? request.cookie.value() : 0,
      .reference = reference};
  VARVE_ASSIGN_OR_RETURN(const SequenceNumber sequence, attachment_.submit_write(write));
  pending_writes_.push_back({request.cookie, sequence});
  has_pending_write_.notify_all();
  return {};
}

Task<Status> NbdSession::acknowledge_writes() {
  while (true) {
    while (pending_writes_.empty()) co_await has_pending_write_.wait();
    const Status status = co_await attachment_.wait_until_durable(pending_writes_.front().sequence);
    if (absl::IsUnavailable(status)) co_return status;
    if (!status.ok()) {  // A gateway learns only now that the owner refused this write.
      replies_.write_error(pending_writes_.front().cookie, status);
      pending_writes_.pop_front();
    }
    const SequenceNumber durable_sequence = attachment_.get_durable_sequence();
    while (!pending_writes_.empty() && pending_writes_.front().sequence <= durable_sequence) {
      replies_.write_success(pending_writes_.front().cookie);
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
  BufferChain data;
  data.push_back(*std::move(bytes));
  replies_.write_data(request.cookie, request.offset, std::move(data));
  return true;
}

std::optional<NbdSession::ReplySpace> NbdSession::try_reserve_private_space(uint64_t size) const {
  if (private_query_bytes_ + output_.get_queued_size() + size > options_.private_buffer_bytes) {
    return std::nullopt;
  }
  return ReplySpace{.size = size};
}

Task<NbdSession::ReplySpace> NbdSession::reserve_shared_space(uint64_t size) {
  while (shared_query_bytes_ > 0 && shared_query_bytes_ + size > options_.max_connection_bytes) {
    co_await has_finished_request_.wait();
  }
  co_return ReplySpace{size, co_await buffer_pool_.acquire_bytes(size)};
}

Task<> NbdSession::run_query(NbdRequestHeader request, ReplySpace space) {
  uint64_t& reserved_bytes = space.permit ? shared_query_bytes_ : private_query_bytes_;
  reserved_bytes += space.size;
  Status status;
  if (get_command(request) == NbdCommand::read) {
    Result<BufferChain> data = co_await attachment_.read(request.offset, request.length);
    status = data.status();
    if (data.ok()) replies_.write_data(request.cookie, request.offset, *std::move(data));
  } else if (get_command(request) == NbdCommand::block_status) {
    status = co_await handle_block_status(request);
  } else {
    status = co_await handle_cache(request);
  }
  if (!status.ok()) refuse_request(request, status);
  if (space.permit) {
    status = co_await buffer_pool_.wait_for_client(connection_.get_socket(),
                                                   output_.wait_for_earlier_output());
    if (!status.ok()) close_reason_.set_status(status);
  }
  reserved_bytes -= space.size;
  has_finished_request_.notify_all();
}

Task<Status> NbdSession::handle_block_status(const NbdRequestHeader& request) {
  VARVE_CO_ASSIGN_OR_RETURN(const std::vector<exports::AllocationExtent> extents,
                            co_await attachment_.get_allocation(request.offset, request.length));
  const size_t max_count = (request.flags & nbd_command_flag_req_one) != 0 ? 1 : max_extent_count;
  replies_.write_extents(request.cookie,
                         std::span(extents).first(std::min(extents.size(), max_count)));
  co_return Status();
}

Task<Status> NbdSession::handle_cache(const NbdRequestHeader& request) {
  VARVE_CO_RETURN_IF_ERROR(co_await attachment_.prefetch(request.offset, request.length));
  replies_.write_success(request.cookie);
  co_return Status();
}

}  // namespace varve::nbd
