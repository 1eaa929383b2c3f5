#include "gateway/nbd_front_end.h"

#include "nbd/request_validation.h"
#include "runtime/combinators.h"

namespace varve::gateway {
namespace {

using nbd::NbdCommand;
using nbd::NbdRequestHeader;

constexpr Duration probe_progress_timeout = 1min;
constexpr uint64_t max_reply_headers_size = 64 * kibibyte;

// The header of a reply is short, and counts only once it is output.
uint64_t get_reply_space_size(const NbdRequestHeader& header) {
  switch (get_command(header)) {
    case NbdCommand::read:
      return header.length;
    case NbdCommand::block_status:
      return nbd::max_extent_count * sizeof(nbd::NbdExtent);
    default:
      return 0;
  }
}

}  // namespace

NbdFrontEnd::NbdFrontEnd(ClientLink& link, GatewayAttachment& attachment,
                         nbd::SharedBufferPool& buffer_pool, const nbd::NbdServerOptions& options)
    : link_(link),
      buffer_(link.get_buffer()),
      forwarder_(attachment.get_forwarder()),
      info_(attachment.get_info()),
      options_(options),
      encoder_(buffer_.get_choice().has_structured_replies,
               nbd::can_send_ahead(attachment, link.get_socket())),
      choice_(buffer_.get_choice()),
      attachment_(attachment),
      buffer_pool_(buffer_pool),
      quota_(buffer_pool.get_quota(info_.disk_id, info_.is_read_only)) {
  forwarder_.set_front_end(*this, buffer_.get_number_bounds());
  eviction_.prepare_shutdown = [this] { buffer_.set_session_state(SessionState::ended); };
  buffer_pool.watch_eviction(link.get_socket(), eviction_);
  // A client may send a write before it reads the replies that an earlier process has left.
  shared_size_ = buffer_.get_unsent_output().size();
  if (shared_size_ > 0) shared_spaces_.push_back({.size = shared_size_});
}

NbdFrontEnd::~NbdFrontEnd() { forwarder_.remove_front_end(); }

Task<Status> NbdFrontEnd::run() {
  close_reason_.spawn(attachment_.wait_until_closed());
  if (exports::TrackedSession* tracker = attachment_.get_tracker())
    close_reason_.spawn(
        tracker->serve_confirmations([this] { return probe_client_for_tracker(); }));
  close_reason_.spawn(send_replies());
  close_reason_.spawn(receive_requests());
  co_return co_await close_reason_.wait_for_status();
}

void NbdFrontEnd::close_when_idle() {
  ignores_requests_ = true;
  close_reason_.spawn(finish_outstanding_requests());
}

Task<Status> NbdFrontEnd::receive_requests() {
  while (true) {
    switch (start_requests()) {
      case Obstacle::missing_input:
        VARVE_CO_RETURN_IF_ERROR(co_await link_.receive_input(*this));
        break;
      case Obstacle::missing_payload_space:
        VARVE_CO_RETURN_IF_ERROR(co_await receive_large_payload());
        break;
      case Obstacle::limit:
        co_await has_progress_.wait();
        break;
      case Obstacle::disconnect:
        co_return co_await disconnect();
      case Obstacle::invalid_magic:
        co_return make_error(StatusCode::kInvalidArgument, "a request lacks magic={:#x}",
                             nbd::nbd_request_magic);
    }
  }
}

Task<Status> NbdFrontEnd::receive_large_payload() {
  const nbd::SharedBufferPool::Permit permit =
      co_await buffer_pool_.acquire_for_payload(*quota_, buffer_.peek_request()->length);
  has_payload_permit_ = true;
  const Status status =
      co_await buffer_pool_.wait_for_client(link_.get_socket(), *quota_, link_.receive_input(*this),
                                            [this] { return buffer_.get_received_size(); });
  has_payload_permit_ = false;
  co_return status;
}

bool NbdFrontEnd::handle_input() {
  if (has_payload_permit_) return !buffer_.is_request_whole();
  return start_requests() == Obstacle::missing_input;
}

NbdFrontEnd::Obstacle NbdFrontEnd::start_requests() {
  while (const std::optional<NbdRequestHeader> header = buffer_.peek_request()) {
    if (const std::optional<Obstacle> obstacle = start_request(*header)) return *obstacle;
  }
  return buffer_.has_input_space() ? Obstacle::missing_input : Obstacle::limit;
}

std::optional<NbdFrontEnd::Obstacle> NbdFrontEnd::start_request(const NbdRequestHeader& header) {
  // Closing with unread input would reset the connection, which could drop the last replies.
  if (ignores_requests_) {
    if (!buffer_.is_request_whole()) return Obstacle::missing_input;
    buffer_.take_request();
    return std::nullopt;
  }
  if (header.magic != nbd::nbd_request_magic) return Obstacle::invalid_magic;
  const NbdCommand command = get_command(header);
  if (command == NbdCommand::disconnect) return Obstacle::disconnect;
  const uint32_t payload_size = get_payload_size(header);
  if (forwarded_count_ + postponed_replies_.size() >= options_.max_connection_requests ||
      (payload_size > 0 && forwarded_payload_size_ >= options_.max_connection_bytes))
    return Obstacle::limit;
  if (!buffer_.is_request_whole()) {
    return payload_size > options_.private_buffer_bytes ? Obstacle::missing_payload_space
                                                        : Obstacle::missing_input;
  }
  Status status = nbd::validate_request(header, info_, choice_);
  if (status.ok()) status = buffer_.get_earlier_refusal();
  const bool needs_owner = status.ok() && command != NbdCommand::flush && header.length != 0;
  if (!try_reserve_reply_space(needs_owner ? get_reply_space_size(header) : 0))
    return Obstacle::limit;
  const uint64_t number = buffer_.take_request();
  if (needs_owner) {
    forward_request(header, number);
  } else if (!status.ok()) {
    write_reply(number, encoder_.encode_error(header.cookie, status));
  } else if (command == NbdCommand::read) {
    write_reply(number, encoder_.encode_data_header(header.cookie, header.offset, 0).get_bytes());
  } else {
    if (command == NbdCommand::flush) flushes_.record_flush();
    write_reply(number, encoder_.encode_success(header.cookie).get_bytes());
  }
  return std::nullopt;
}

void NbdFrontEnd::forward_request(const NbdRequestHeader& header, uint64_t number) {
  ++forwarded_count_;
  forwarded_payload_size_ += get_payload_size(header);
  const NbdCommand command = get_command(header);
  const bool has_fua = (header.flags & nbd::nbd_command_flag_fua) != 0;
  forwarder_.submit_request(
      {.number = number,
       .offset = header.offset,
       .length = header.length,
       .command = command,
       .is_client_waiting = nbd::is_write_command(command) && flushes_.record_write(has_fua),
       .is_replayed = buffer_.is_replayed(number),
       .needs_one_extent = (header.flags & nbd::nbd_command_flag_req_one) != 0});
}

Task<Status> NbdFrontEnd::disconnect() {
  is_disconnecting_ = true;
  const uint64_t cookie = buffer_.peek_request()->cookie;
  const uint64_t number = buffer_.take_request();
  exports::TrackedSession* const tracker = attachment_.get_tracker();
  const Future<Status> record_status =
      tracker != nullptr ? tracker->record_disconnect() : exports::make_ready_future();
  VARVE_CO_RETURN_IF_ERROR(co_await finish_outstanding_requests());
  (co_await run_with_timeout(options_.disconnect_timeout, record_status.wait_for_value()))
      .IgnoreError();
  // NBD_CMD_DISC has no reply, but libnbd accepts one, and fails if the stream ends within one.
  if (get_sent_ahead_size() > 0) {
    write_reply(number, encoder_.encode_success(cookie).get_bytes());
    (co_await wait_for_earlier_output()).IgnoreError();  // QEMU has closed its socket.
  }
  buffer_.set_session_state(SessionState::ended);
  co_await link_.get_socket().shutdown_output();
  co_return Status();
}

Task<Status> NbdFrontEnd::finish_outstanding_requests() {
  while (forwarded_count_ > 0) co_await has_progress_.wait();
  co_return co_await wait_for_earlier_output();
}

uint64_t NbdFrontEnd::get_used_space() const {
  return reserved_reply_size_ + buffer_.get_unsent_output().size();
}

// Stalled clients can hold the shared space but not the private one, so a query takes whichever it
// gets first.
bool NbdFrontEnd::try_reserve_reply_space(uint64_t size) {
  const uint64_t needed_size = get_used_space() + size;
  // The headers of unsent replies can exceed the space of their reads, which must not stop a write.
  const uint64_t header_size = size == 0 ? max_reply_headers_size : 0;
  const auto does_fit = [&] {
    return needed_size <= options_.private_buffer_bytes + shared_size_ + header_size;
  };
  if (!does_fit()) {
    awaited_size_ = size;
    const bool is_within_limit = needed_size <= options_.private_buffer_bytes +
                                                    std::max(options_.max_connection_bytes, size);
    const bool would_fit = needed_size <= options_.private_buffer_bytes + shared_size_ + size;
    if (is_within_limit && would_fit && space_acquisition_.empty())
      space_acquisition_.spawn(acquire_shared_space(size));
    if (!does_fit()) return false;
  }
  if (std::exchange(awaited_size_, 0) > 0) space_acquisition_.cancel_all();
  reserved_reply_size_ += size;
  return true;
}

Task<> NbdFrontEnd::acquire_shared_space(uint64_t size) {
  nbd::SharedBufferPool::Permit permit = co_await buffer_pool_.acquire_for_reply(*quota_, size);
  shared_spaces_.push_back({size, std::move(permit)});
  shared_size_ += size;
  if (is_output_blocked_ && slow_client_watch_.empty())
    slow_client_watch_.spawn(watch_slow_client());
  has_progress_.notify_all();
}

// A connection that waits for the pool keeps nothing for that request, or two could wait for each
// other.
void NbdFrontEnd::release_shared_space() {
  const uint64_t needed_size = get_used_space() + (space_acquisition_.empty() ? awaited_size_ : 0);
  while (!shared_spaces_.empty() &&
         needed_size + shared_spaces_.back().size <= options_.private_buffer_bytes + shared_size_) {
    shared_size_ -= shared_spaces_.back().size;
    shared_spaces_.pop_back();
  }
}

Task<> NbdFrontEnd::watch_slow_client() {
  while (!buffer_.get_unsent_output().empty() && !shared_spaces_.empty()) {
    const uint64_t position = buffer_.get_sent_size() + buffer_.get_unsent_output().size();
    (co_await buffer_pool_.wait_for_client(link_.get_socket(), *quota_,
                                           wait_while_space_is_held(position),
                                           [this] { return buffer_.get_sent_size(); }))
        .IgnoreError();
  }
}

Task<Status> NbdFrontEnd::wait_while_space_is_held(uint64_t output_position) {
  while (buffer_.get_sent_size() < output_position && !shared_spaces_.empty())
    co_await has_progress_.wait();
  co_return Status();
}

std::span<const MutableByteSpan> NbdFrontEnd::begin_read_reply(uint64_t number) {
  const NbdRequestHeader& header = buffer_.get_header(number);
  read_destination_ = buffer_.begin_reply(
      encoder_.encode_data_header(header.cookie, header.offset, header.length).get_bytes(),
      header.length);
  return {&read_destination_, 1};
}

void NbdFrontEnd::cancel_read_reply() {
  buffer_.cancel_reply();
  write_postponed_replies();
}

void NbdFrontEnd::complete_request(uint64_t number, const Status& status) {
  const uint64_t cookie = release_request(number);
  if (buffer_.has_open_reply()) {
    buffer_.finish_reply(number);
    has_output_.notify_all();
    write_postponed_replies();
  } else if (status.ok()) {
    write_reply(number, encoder_.encode_success(cookie).get_bytes());
  } else {
    write_reply(number, encoder_.encode_error(cookie, status));
  }
}

void NbdFrontEnd::complete_block_status(uint64_t number,
                                        std::span<const exports::AllocationExtent> extents) {
  extents = extents.first(std::min(extents.size(), nbd::max_extent_count));
  write_reply(number, nbd::ReplyEncoder::encode_extents(release_request(number), extents, choice_));
}

uint64_t NbdFrontEnd::release_request(uint64_t number) {
  const NbdRequestHeader& header = buffer_.get_header(number);
  --forwarded_count_;
  forwarded_payload_size_ -= get_payload_size(header);
  reserved_reply_size_ -= get_reply_space_size(header);
  has_progress_.notify_all();
  return header.cookie;
}

void NbdFrontEnd::write_reply(uint64_t number, ByteSpan reply) {
  if (buffer_.has_open_reply()) {
    postponed_replies_.emplace_back(number, Buffer::copy_from(reply));
    return;
  }
  buffer_.begin_reply(reply, 0);
  buffer_.finish_reply(number);
  has_output_.notify_all();
}

void NbdFrontEnd::write_postponed_replies() {
  for (const auto& [number, reply] : postponed_replies_) write_reply(number, reply);
  postponed_replies_.clear();
}

// It runs after the task that has parsed a batch of the owner's replies, so they share a send.
Task<Status> NbdFrontEnd::send_replies() {
  while (true) {
    while (buffer_.get_unsent_output().empty()) co_await has_output_.wait();
    link_.try_send_output();
    while (true) {
      if (shared_size_ > 0) release_shared_space();
      has_progress_.notify_all();
      is_output_blocked_ = !buffer_.get_unsent_output().empty();
      if (!is_output_blocked_) break;
      if (shared_size_ > 0 && slow_client_watch_.empty())
        slow_client_watch_.spawn(watch_slow_client());
      output_status_ = co_await link_.send_output();
      if (output_status_.ok()) continue;
      // The input can still have NBD_CMD_DISC, so its reader ends the session.
      buffer_.set_session_state(SessionState::ended);
      link_.get_socket().shutdown();
      co_return co_await discard_replies();
    }
  }
}

// Never returns.
Task<Status> NbdFrontEnd::discard_replies() {
  while (true) {
    buffer_.skip_output(buffer_.get_unsent_output().size());
    release_shared_space();
    has_progress_.notify_all();
    co_await has_output_.wait();
  }
}

Task<Status> NbdFrontEnd::probe_client() {
  const bool can_send_byte =
      get_sent_ahead_size() < nbd::max_sent_ahead_size && buffer_.get_unsent_output().empty();
  if (!can_send_byte && link_.is_client_end_open()) co_return Status();
  nbd::FirstResult result;
  result.spawn(wait_for_output_stall());
  result.spawn(nbd::probe_client(*this, link_.get_socket(), info_));
  co_return co_await result.wait_for_status();
}

// The byte of a probe follows the earlier replies, so a client that reads those only after its
// write would wait for good.
Task<Status> NbdFrontEnd::wait_for_output_stall() {
  uint64_t sent_size = 0;
  do {
    sent_size = buffer_.get_sent_size();
    co_await sleep_for(probe_progress_timeout);
  } while (buffer_.get_sent_size() != sent_size);
  co_return make_error(StatusCode::kUnavailable,
                       "a write needs proof that its client is connected, but the client has "
                       "accepted no output for {} s",
                       probe_progress_timeout / 1s);
}

Task<Status> NbdFrontEnd::probe_client_for_tracker() {
  if (is_disconnecting_) co_return Status();
  co_return co_await nbd::probe_client_for_tracker(*this, link_.get_socket());
}

size_t NbdFrontEnd::get_remaining_probe_count() const {
  if (!nbd::does_probe_need_output(link_.get_socket()) ||
      (get_sent_ahead_size() > 0 && link_.is_client_end_open()))
    return SIZE_MAX;
  return nbd::max_sent_ahead_size - get_sent_ahead_size();
}

void NbdFrontEnd::send_byte_ahead() {
  buffer_.append_byte_ahead(encoder_.get_magic_byte(get_sent_ahead_size()));
  has_output_.notify_all();
}

Task<Status> NbdFrontEnd::wait_for_earlier_output() {
  const uint64_t position = buffer_.get_sent_size() + buffer_.get_unsent_output().size();
  while (output_status_.ok() && buffer_.get_sent_size() < position) co_await has_progress_.wait();
  co_return output_status_;
}

}  // namespace varve::gateway
