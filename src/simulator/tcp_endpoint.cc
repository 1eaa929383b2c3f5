#include "simulator/tcp_endpoint.h"

#include "base/checksum.h"
#include "runtime/unix_peer.h"
#include "simulator/simulator.h"

namespace varve::simulator {
namespace {

Status make_reset_error() { return make_error(StatusCode::kUnavailable, "connection reset"); }

}  // namespace

class TcpEndpoint::SimulatedSocket final : public Socket {
 public:
  explicit SimulatedSocket(std::shared_ptr<TcpEndpoint> endpoint)
      : endpoint_(std::move(endpoint)) {}
  ~SimulatedSocket() override { endpoint_->close(); }

  Task<Result<size_t>> receive(Buffer destination) override {
    const Result<size_t> size = co_await TcpEndpoint::receive(endpoint_, destination);
    DeferredInput& deferred_input = Runtime::get_current().get_deferred_input();
    if (allows_deferred_input_ && !has_unread_input_ && deferred_input.is_active()) {
      co_await deferred_input.wait_for_reaping();
    }
    has_unread_input_ = !endpoint_->receive_buffer_.empty();
    if (has_unread_input_ && allows_deferred_input_) deferred_input.record_unread_input();
    co_return size;
  }
  void allow_deferred_input() override { allows_deferred_input_ = true; }
  Task<Status> send(BufferChain chain) override {
    return TcpEndpoint::send(endpoint_, std::move(chain));
  }
  Task<Status> confirm_peer() override { return TcpEndpoint::confirm_peer(endpoint_); }
  void shutdown() override { endpoint_->close(); }
  Task<> shutdown_output() override { co_return endpoint_->transmit(PacketKind::finish); }
  void move_to(Runtime& /*runtime*/) override {
    VARVE_CHECK(!endpoint_->is_readable_.has_waiters() && !endpoint_->is_writable_.has_waiters(),
                "move_to with a pending operation");
  }
  std::string get_peer_address() const override {
    // A host with such a name represents a process that connects to a Unix socket.
    const std::string& name = endpoint_->peer_host_.get_name();
    return name.starts_with(unix_peer_prefix) ? name : fmt::format("{}:{}", name, endpoint_->port_);
  }

 private:
  std::shared_ptr<TcpEndpoint> endpoint_;
  bool allows_deferred_input_ = false;
  bool has_unread_input_ = false;
};

std::pair<std::unique_ptr<Socket>, std::unique_ptr<Socket>> TcpEndpoint::create_connection(
    SimulatedNetwork& network, Host& client, Host& server, int port) {
  const auto client_end = std::make_shared<TcpEndpoint>(network, client, server, server, port);
  const auto server_end = std::make_shared<TcpEndpoint>(network, server, client, server, port);
  client_end->peer_ = client_end->open_peer_ = server_end;
  server_end->peer_ = server_end->open_peer_ = client_end;
  network.endpoints_.insert(network.endpoints_.end(), {client_end, server_end});
  return {std::make_unique<SimulatedSocket>(client_end),
          std::make_unique<SimulatedSocket>(server_end)};
}

void TcpEndpoint::reset_connection() {
  set_reset();
  if (const auto peer = peer_.lock()) peer->set_reset();
}

void TcpEndpoint::delay_until_retransmission() {
  if (incoming_packets_.empty()) return;
  Simulator& simulator = network_.simulator_;
  Duration& arrival_time = incoming_packets_.front().arrival_time;
  for (Duration interval = 200ms; arrival_time < simulator.get_time(); interval *= 2) {
    arrival_time += interval;
  }
  simulator.schedule_after(arrival_time - simulator.get_time(),
                           [self = shared_from_this()] { self->deliver_packets(); });
}

void TcpEndpoint::deliver_packets() {
  const Duration now = network_.simulator_.get_time();
  while (!incoming_packets_.empty() && incoming_packets_.front().arrival_time <= now) {
    LinkFilter packet = get_incoming_link();
    packet.min_size = incoming_packets_.front().bytes.size();
    if (network_.is_blocked(packet)) {
      if (!std::exchange(is_blocked_, true)) {
        network_.blocked_receivers_.push_back(shared_from_this());
      }
      return;
    }
    accept_packet(std::move(incoming_packets_.front()));
    incoming_packets_.pop_front();
  }
}

Task<Result<size_t>> TcpEndpoint::receive(std::shared_ptr<TcpEndpoint> self, Buffer destination) {
  VARVE_CHECK(!self->is_readable_.has_waiters(), "two receives are pending on one Socket");
  // As with io_uring, an operation never completes in the loop iteration that submits it.
  if (!self->receive_buffer_.empty()) co_await Scheduler::get_current().wait_for_next_iteration();
  while (self->receive_buffer_.empty()) {
    if (self->is_reset_) co_return make_reset_error();
    if (self->is_finished_ || self->open_peer_ == nullptr) co_return 0;
    co_await self->is_readable_.wait();
  }
  co_return self->consume_bytes(destination.get_span());
}

size_t TcpEndpoint::consume_bytes(MutableByteSpan destination) {
  Random& random = network_.simulator_.get_random();
  size_t limit = std::min(destination.size(), unread_size_);
  if (limit > 1 && random.draw_bool(network_.options_.short_read_probability)) {
    limit = random.draw_between(1, limit);
  }
  size_t size = 0;
  while (size < limit && !receive_buffer_.empty()) {
    Buffer& bytes = receive_buffer_.front();
    const size_t copy_size = std::min(bytes.size(), limit - size);
    std::copy_n(bytes.data(), copy_size, destination.data() + size);
    size += copy_size;
    bytes = bytes.slice(copy_size);
    if (bytes.empty()) receive_buffer_.pop_front();
  }
  unread_size_ -= size;
  host_.get_traffic().received_bytes += size;
  if (const auto peer = peer_.lock()) peer->is_writable_.notify_all();
  return size;
}

Task<Status> TcpEndpoint::send(std::shared_ptr<TcpEndpoint> self, BufferChain chain) {
  VARVE_CHECK(!self->is_writable_.has_waiters(), "two sends are pending on one Socket");
  const SimulatedNetworkOptions& options = self->network_.options_;
  Simulator& simulator = self->network_.simulator_;
  const bool is_loopback = &self->host_ == &self->peer_host_;
  if (!is_loopback && simulator.get_random().draw_bool(options.reset_probability)) {
    self->reset_connection();
  }
  if (options.failing_send_destination == &self->peer_host_)
    co_return absl::UnavailableError("no buffer space available");
  Buffer bytes = chain.size() == 1 ? Buffer::copy_from(chain[0]) : concatenate_buffers(chain);
  if (!bytes.empty()) simulator.add_to_trace(compute_crc32c(bytes));
  while (!bytes.empty()) {
    if (self->is_reset_ || self->open_peer_ == nullptr) co_return make_reset_error();
    const size_t unread_size = self->open_peer_->unread_size_;
    if (unread_size >= options.buffer_size) {
      co_await self->is_writable_.wait();
      continue;
    }
    size_t size = std::min(bytes.size(), options.buffer_size - unread_size);
    SimulatedNetwork& network = self->network_;
    if (!network.list_links(self->host_, self->peer_host_).empty())
      size = std::min(size, SimulatedNetwork::link_segment_size);
    self->transmit(PacketKind::data, bytes.slice(0, size));
    bytes = bytes.slice(size);
    // As under congestion control, further bytes wait at their sender while a link's queue is full.
    const Duration excess_delay = network.enqueue_on_links(self->host_, self->peer_host_, 0) -
                                  SimulatedNetwork::max_link_queue_delay;
    if (excess_delay > Duration{} && size == SimulatedNetwork::link_segment_size)
      co_await sleep_for(excess_delay);
  }
  co_await Scheduler::get_current().wait_for_next_iteration();
  co_return Status();
}

Task<Status> TcpEndpoint::confirm_peer(std::shared_ptr<TcpEndpoint> self) {
  const uint64_t end_position = self->sent_size_;
  while (!self->is_reset_ && self->open_peer_ != nullptr) {
    if (self->open_peer_->accepted_size_ >= end_position) co_return Status();
    co_await sleep_for(1ms);
  }
  co_return make_reset_error();
}

void TcpEndpoint::transmit(PacketKind kind, Buffer bytes) {
  std::shared_ptr<TcpEndpoint> peer = peer_.lock();
  if (peer == nullptr) return;
  const Duration now = network_.simulator_.get_time();
  Duration arrival_time =
      now + network_.draw_latency() + network_.enqueue_on_links(host_, peer_host_, bytes.size());
  if (&peer->host_ != &host_ && kind == PacketKind::data) ++network_.send_count_;
  if (&peer->host_ != &host_ && network_.send_delays_.contains(&host_)) {
    arrival_time +=
        network_.simulator_.get_random().draw_duration(network_.send_delays_.at(&host_));
  }
  if (!peer->incoming_packets_.empty()) {
    arrival_time = std::max(arrival_time, peer->incoming_packets_.back().arrival_time);
  }
  peer->unread_size_ += bytes.size();
  sent_size_ += bytes.size();
  host_.get_traffic().sent_bytes += bytes.size();
  peer->incoming_packets_.push_back({kind, std::move(bytes), arrival_time});
  network_.simulator_.schedule_after(arrival_time - now, [peer] { peer->deliver_packets(); });
}

void TcpEndpoint::accept_packet(Packet packet) {
  if (is_reset_) return;
  if (packet.kind == PacketKind::reset) return set_reset();
  if (packet.kind == PacketKind::finish) {
    is_finished_ = true;
  } else if (open_peer_ == nullptr) {
    is_reset_ = true;
    transmit(PacketKind::reset);
  } else {
    accepted_size_ += packet.bytes.size();
    receive_buffer_.push_back(std::move(packet.bytes));
  }
  is_readable_.notify_all();
}

void TcpEndpoint::close() {
  const std::shared_ptr<TcpEndpoint> peer = std::exchange(open_peer_, nullptr);
  if (peer == nullptr) return;
  Simulator& simulator = network_.simulator_;
  if (host_.is_powered()) {
    transmit(receive_buffer_.empty() ? PacketKind::finish : PacketKind::reset);
  } else {
    // Some of the bytes in flight had not left the host.
    auto& packets = peer->incoming_packets_;
    packets.resize(simulator.get_random().draw_between(0, packets.size()));
    simulator.schedule_after(network_.options_.keepalive_timeout, [peer] { peer->set_reset(); });
  }
  receive_buffer_.clear();
  is_readable_.notify_all();
  is_writable_.notify_all();
}

void TcpEndpoint::set_reset() {
  is_reset_ = true;
  is_readable_.notify_all();
  is_writable_.notify_all();
}

}  // namespace varve::simulator
