#include "gateway/request_forwarder.h"

#include "base/safety_rule.h"

namespace varve::gateway {
namespace {

using nbd::NbdChunk;
using nbd::NbdCommand;

// More would not be sent in the moment before the tick, and amortizes a send of its own.
constexpr uint64_t max_held_size = 64 * kibibyte;
constexpr Duration burst_duration = 20ms;
// The cookie of a write is its number, which is below this.
constexpr uint64_t first_query_cookie = nbd::first_floor_request_cookie;

uint32_t get_payload_size(const ClientRequest& request) {
  return request.command == NbdCommand::write ? request.length : 0;
}

nbd::NbdRequestHeader make_header(const ClientRequest& request, uint64_t cookie) {
  const uint16_t flags = (request.is_client_waiting ? nbd::nbd_command_flag_fua : 0) |
                         (request.needs_one_extent ? nbd::nbd_command_flag_req_one : 0);
  return {.flags = flags,
          .command = get_value(request.command),
          .cookie = cookie,
          .offset = request.offset,
          .length = request.length};
}

// The chunk of a successful reply.
NbdChunk get_reply_type(NbdCommand query_command) {
  switch (query_command) {
    case NbdCommand::read:
      return NbdChunk::offset_data;
    case NbdCommand::block_status:
      return NbdChunk::block_status;
    case NbdCommand::varve_refresh_floor:
      return NbdChunk::varve_floor;
    default:
      return NbdChunk::none;
  }
}

// EPERM means "not applied", but a fence erases the record of what preceded it.
Status get_write_outcome(const Status& status, bool was_sent_before) {
  if (!was_sent_before || !absl::IsPermissionDenied(status)) return status;
  return make_error(StatusCode::kUnknown, "the write may have been applied before: {}", status);
}

Status make_unexpected_reply_error(uint64_t cookie) {
  return make_error(StatusCode::kUnavailable,
                    "the owner sent a reply with cookie={} that matches no pending request",
                    cookie);
}

}  // namespace

RequestForwarder::RequestForwarder(GatewayRouter& router, AttachmentRoute& route)
    : router_(router), runtime_(router.get_runtime()), route_(route) {
  holder_.send_writes = [this] { request_output(); };
}

RequestForwarder::~RequestForwarder() {
  tasks_.cancel_all();
  router_.get_serial_writer().record_completion(writes_.size());
}

void RequestForwarder::set_front_end(FrontEnd& front_end, RequestNumberBounds& number_bounds) {
  front_end_ = &front_end;
  number_bounds.is_violated |= initial_number_bounds_.is_violated;
  number_bounds_ = &number_bounds;
}

void RequestForwarder::remove_front_end() {
  stop_listening();
  initial_number_bounds_ = *std::exchange(number_bounds_, &initial_number_bounds_);
  front_end_ = nullptr;
}

void RequestForwarder::stop_listening() {
  if (connection_ != nullptr) connection_->set_listener(nullptr);
  if (std::exchange(is_read_reply_open_, false)) front_end_->cancel_read_reply();
}

void RequestForwarder::join_floor(ClientFloors& floors, std::string origin) {
  floor_.emplace(floors, std::move(origin), [this] { return read_floor(); });
}

void RequestForwarder::submit_request(const ClientRequest& request) {
  const bool is_write = nbd::is_write_command(request.command);
  if (!final_error_.ok()) {
    front_end_->complete_request(request.number,
                                 get_write_outcome(final_error_, is_write && request.is_replayed));
  } else if (is_write) {
    submit_write(request);
  } else {
    submit_query(request);
  }
}

void RequestForwarder::submit_write(const ClientRequest& request) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  writes_.push_back({request, now, request.is_replayed ? 1U : 0U});
  if (floor_ && !is_awaiting_refresh_ && !floor_->try_skip_refresh())
    tasks_.spawn(wait_for_floor_refresh());
  update_route(now);
  runtime_.poll_until(router_.get_serial_writer().record_arrival(1, now));
  held_size_ += get_payload_size(request);
  if (held_size_ > max_held_size) burst_end_time_ = now + burst_duration;
  const bool may_wait = is_connection_usable_ && !request.is_client_waiting &&
                        connection_->get_channel().do_writes_wait() && held_size_ <= max_held_size;
  // The socket of so busy a client could fill up within a period.
  do_writes_wait_ = may_wait && now >= burst_end_time_;
  TickFollower& ticks = router_.get_ticks();
  if (may_wait) ticks.record_write();
  if (may_wait && ticks.is_ticking()) return ticks.add_holder(holder_);
  request_output();
}

Task<> RequestForwarder::wait_for_floor_refresh() {
  is_awaiting_refresh_ = true;
  co_await floor_->wait_for_refresh();
  is_awaiting_refresh_ = false;
  update_route(runtime_.get_monotonic_time());
  request_output();
}

uint32_t RequestForwarder::submit_query(const ClientRequest& request) {
  runtime_.get_deferred_input().suspend();
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(queries_.size());
    queries_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  const MonotonicTime now = runtime_.get_monotonic_time();
  queries_[slot_index] = {.request = request, .start_time = now, .is_pending = true};
  ++query_count_;
  queue_query(slot_index);
  update_route(now);
  request_output();
  return slot_index;
}

// In the order of the requests, a refresh would wait for this disk's rate limit.
void RequestForwarder::queue_query(uint32_t slot_index) {
  PendingQuery& query = queries_[slot_index];
  if (query.request.command != NbdCommand::varve_refresh_floor || !is_connection_usable_ ||
      !connection_->has_floor_frames() || !is_rule_enforced("gateway.refresh_passes_requests")) {
    return unsent_slot_indexes_.push_back(slot_index);
  }
  query.is_sent = true;
  connection_->get_channel().request_floor(slot_index);
}

// An owner without floors refuses the command.
Task<exports::Floor> RequestForwarder::read_floor() {
  if (!final_error_.ok()) co_return exports::Floor();
  const uint32_t slot_index = submit_query({.command = NbdCommand::varve_refresh_floor});
  co_return co_await floor_replies_[slot_index].wait_for_value();
}

// A write that waits for a refresh waits for other disks, which says nothing about this owner.
void RequestForwarder::update_route(MonotonicTime now) {
  router_.set_pending(route_, query_count_ > 0 || (!writes_.empty() && !is_awaiting_refresh_), now);
}

MonotonicTime RequestForwarder::record_reply() {
  route_.last_progress_time = runtime_.get_monotonic_time();
  route_.server->record_reply(route_.last_progress_time);
  return route_.last_progress_time;
}

void RequestForwarder::request_output() {
  held_size_ = 0;
  if (is_connection_usable_) connection_->get_channel().request_output();
}

bool RequestForwarder::write_output(nbd::FrameQueue& frame, size_t max_size) {
  const size_t end_size = frame.get_size() + max_size;
  while (is_connection_usable_) {
    const size_t free_size = end_size - frame.get_size();
    if (unsent_payload_size_ > 0) {
      if (free_size == 0) return true;
      const ClientRequest& write = writes_[sent_write_count_].request;
      const ByteSpan rest =
          front_end_->get_payload(write.number, write.length - unsent_payload_size_);
      if (rest.empty()) {
        abandon_connection();
        break;
      }
      const ByteSpan piece = rest.first(std::min(rest.size(), free_size));
      frame.append_borrowed(piece);
      unsent_payload_size_ -= piece.size();
      if (unsent_payload_size_ == 0) ++sent_write_count_;
    } else if (unsent_slot_indexes_.empty() && !can_start_write()) {
      break;
    } else if (free_size < min_output_size) {
      return true;
    } else {
      unsent_slot_indexes_.empty() ? append_write_header(frame) : append_query(frame);
    }
  }
  return false;
}

bool RequestForwarder::can_start_write() const {
  return sent_write_count_ < writes_.size() && awaited_query_count_ == 0 && !is_awaiting_refresh_;
}

void RequestForwarder::append_write_header(nbd::FrameQueue& frame) {
  const std::optional<exports::Floor> floor =
      floor_ && connection_->has_floors() ? floor_->take_floor_to_send() : std::nullopt;
  if (floor) {
    frame.append_copy(get_object_bytes(
        nbd::NbdRequestHeader{.command = get_value(NbdCommand::varve_raise_floor),
                              .cookie = floor->checksum,
                              .offset = nbd::Big64(floor->time.time_since_epoch().count())}));
  }
  PendingWrite& write = writes_[sent_write_count_];
  ++write.send_count;
  number_bounds_->last_sent = std::max(number_bounds_->last_sent, write.request.number);
  frame.append_copy(get_object_bytes(make_header(write.request, write.request.number)));
  unsent_payload_size_ = get_payload_size(write.request);
  if (unsent_payload_size_ == 0) ++sent_write_count_;
}

void RequestForwarder::append_query(nbd::FrameQueue& frame) {
  const uint32_t slot_index = unsent_slot_indexes_.front();
  unsent_slot_indexes_.pop_front();
  PendingQuery& query = queries_[slot_index];
  query.is_sent = true;
  frame.append_copy(get_object_bytes(make_header(query.request, first_query_cookie + slot_index)));
}

RequestForwarder::PendingQuery* RequestForwarder::find_sent_query(uint64_t cookie) {
  const uint64_t slot_index = cookie - first_query_cookie;
  const bool is_sent = slot_index < queries_.size() && queries_[slot_index].is_sent;
  return is_sent ? &queries_[slot_index] : nullptr;
}

Result<std::span<const MutableByteSpan>> RequestForwarder::begin_read_data(uint64_t cookie,
                                                                           uint64_t offset,
                                                                           uint32_t size) {
  const PendingQuery* query = find_sent_query(cookie);
  if (query == nullptr || query->request.command != NbdCommand::read ||
      query->request.offset != offset || query->request.length != size)
    return make_unexpected_reply_error(cookie);
  is_read_reply_open_ = true;
  return front_end_->begin_read_reply(query->request.number);
}

Status RequestForwarder::handle_reply(const OwnerReply& reply) {
  if (absl::IsUnavailable(reply.status)) return reply.status;
  return reply.cookie < first_query_cookie ? handle_write_reply(reply) : handle_query_reply(reply);
}

// Only a refusal passes the replies of earlier writes.
Status RequestForwarder::handle_write_reply(const OwnerReply& reply) {
  const auto sent_end = writes_.begin() + static_cast<ptrdiff_t>(sent_write_count_);
  const auto position = std::ranges::find(writes_.begin(), sent_end, reply.cookie,
                                          [](const auto& write) { return write.request.number; });
  if (position == sent_end) return make_unexpected_reply_error(reply.cookie);
  const PendingWrite write = *position;
  writes_.erase(position);
  --sent_write_count_;
  const MonotonicTime now = record_reply();
  update_route(now);
  router_.get_serial_writer().record_completion(1);
  router_.get_metrics().writes.record_reply(now - write.start_time, get_payload_size(write.request),
                                            reply.status);
  if (reply.status.ok()) {
    if (floor_) floor_->record_write_reply(reply.floor);
    number_bounds_->last_acknowledged = std::max(number_bounds_->last_acknowledged, reply.cookie);
  } else {
    // The owner ignores everything that follows a refused write on its connection. The next write
    // is probably refused too, which would restart the pending queries again.
    abandon_connection();
    for (PendingQuery& query : queries_) query.is_awaited = query.is_pending;
    awaited_query_count_ = query_count_;
  }
  front_end_->complete_request(reply.cookie, get_write_outcome(reply.status, write.send_count > 1));
  return {};
}

Status RequestForwarder::handle_query_reply(const OwnerReply& reply) {
  const PendingQuery* query = find_sent_query(reply.cookie);
  if (query == nullptr ||
      (reply.status.ok() && reply.type != get_reply_type(query->request.command)))
    return make_unexpected_reply_error(reply.cookie);
  const MonotonicTime now = record_reply();
  const size_t size = std::exchange(is_read_reply_open_, false) ? query->request.length : 0;
  router_.get_metrics().reads.record_reply(now - query->start_time, size, reply.status);
  complete_query(reply.cookie - first_query_cookie, reply);
  update_route(now);
  return {};
}

void RequestForwarder::complete_query(uint32_t slot_index, const OwnerReply& reply) {
  const PendingQuery query = std::exchange(queries_[slot_index], {});
  free_slot_indexes_.push_back(slot_index);
  --query_count_;
  if (query.is_awaited && --awaited_query_count_ == 0) request_output();
  if (query.request.command == NbdCommand::varve_refresh_floor) {
    floor_replies_.extract(slot_index).mapped().set_value(reply.floor);
  } else if (reply.type == NbdChunk::block_status) {
    front_end_->complete_block_status(query.request.number, reply.extents);
  } else {
    front_end_->complete_request(query.request.number, reply.status);
  }
}

void RequestForwarder::use_connection(nbd::OpenedExport opened) {
  stop_listening();
  connection_ = std::make_unique<OwnerConnection>(std::move(opened));
  connection_->set_listener(this);
  is_connection_usable_ = true;
  if (floor_) floor_->forget_sent_floor();
  sent_write_count_ = unsent_payload_size_ = 0;
  std::vector<std::pair<uint64_t, uint32_t>> slot_indexes_by_number;
  for (uint32_t slot_index = 0; slot_index < queries_.size(); ++slot_index) {
    PendingQuery& query = queries_[slot_index];
    query.is_sent = false;
    if (query.is_pending) slot_indexes_by_number.emplace_back(query.request.number, slot_index);
  }
  std::ranges::sort(slot_indexes_by_number);
  unsent_slot_indexes_ = {};
  for (const auto& [number, slot_index] : slot_indexes_by_number) queue_query(slot_index);
  if (get_pending_count() > 0) request_output();
}

void RequestForwarder::abandon_connection() {
  is_connection_usable_ = false;
  route_.needs_check.notify_all();
}

// A detachment would complete the pending writes, whereas closing the connection withdraws those
// that the owner has not applied.
std::unique_ptr<OwnerConnection> RequestForwarder::release_connection() {
  stop_listening();
  if (!std::exchange(is_connection_usable_, false) || !writes_.empty()) connection_.reset();
  return std::move(connection_);
}

void RequestForwarder::fail_all_requests(Status error) {
  release_connection();
  final_error_ = std::move(error);
  for (; !writes_.empty(); writes_.pop_front()) {
    router_.get_serial_writer().record_completion(1);
    front_end_->complete_request(writes_.front().request.number,
                                 get_write_outcome(final_error_, writes_.front().send_count > 0));
  }
  for (uint32_t slot_index = 0; slot_index < queries_.size(); ++slot_index) {
    if (queries_[slot_index].is_pending) complete_query(slot_index, {.status = final_error_});
  }
  update_route(runtime_.get_monotonic_time());
}

std::optional<MonotonicTime> RequestForwarder::get_oldest_request_time() const {
  if (get_pending_count() == 0) return std::nullopt;
  MonotonicTime time = writes_.empty() ? MonotonicTime::max() : writes_.front().start_time;
  for (const PendingQuery& query : queries_) {
    if (query.is_pending) time = std::min(time, query.start_time);
  }
  return time;
}

}  // namespace varve::gateway
