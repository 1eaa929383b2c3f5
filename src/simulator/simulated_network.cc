#include "simulator/simulated_network.h"

#include <absl/strings/numbers.h>

#include "simulator/simulator.h"
#include "simulator/tcp_endpoint.h"

namespace varve::simulator {
namespace {

struct ParsedAddress {
  std::string host_name;
  std::string service;  // The port, or the path of a Unix socket.
  int port = 0;
};

Result<ParsedAddress> parse_address(const Host& local_host, const std::string& address) {
  if (address.find('/') != std::string::npos) return ParsedAddress{local_host.get_name(), address};
  const size_t colon_index = address.rfind(':');
  ParsedAddress result{address.substr(0, colon_index), address.substr(colon_index + 1)};
  if (colon_index == std::string::npos || !absl::SimpleAtoi(result.service, &result.port)) {
    return make_error(StatusCode::kInvalidArgument, "address={} is not HOST:PORT", address);
  }
  if (result.host_name == "127.0.0.1") result.host_name = local_host.get_name();
  return result;
}

bool matches_link(const LinkFilter& filter, const LinkFilter& link) {
  if (link.source == link.destination && filter.source != filter.destination && filter.port == 0) {
    return false;
  }
  return (filter.source == nullptr || filter.source == link.source) &&
         (filter.destination == nullptr || filter.destination == link.destination) &&
         (filter.port == 0 || filter.port == link.port) &&
         (filter.server == nullptr || filter.server == link.server) &&
         filter.min_size <= link.min_size;
}

}  // namespace

class SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedNetwork& network, SimulatedNetwork::ListenerKey key)
      : network_(network), key_(std::move(key)) {
    network_.listeners_[key_] = this;
  }
  ~SimulatedListener() override { network_.listeners_.erase(key_); }

  Task<Result<std::unique_ptr<Socket>>> accept() override {
    while (backlog_.empty()) co_await has_backlog_.wait();
    std::unique_ptr<Socket> socket = std::move(backlog_.front());
    backlog_.pop_front();
    co_return socket;
  }
  std::string get_address() const override {
    const auto& [host_name, service] = key_;
    return service.find('/') == std::string::npos ? host_name + ":" + service : service;
  }
  void add_to_backlog(std::unique_ptr<Socket> socket) {
    backlog_.push_back(std::move(socket));
    has_backlog_.notify_all();
  }

 private:
  SimulatedNetwork& network_;
  SimulatedNetwork::ListenerKey key_;
  std::deque<std::unique_ptr<Socket>> backlog_;
  Condition has_backlog_;
};

SimulatedNetwork::BlockId SimulatedNetwork::block(std::vector<LinkFilter> filters) {
  blocks_[next_block_id_] = std::move(filters);
  return next_block_id_++;
}

void SimulatedNetwork::unblock(BlockId id) {
  blocks_.erase(id);
  retry_blocked_traffic();
}

void SimulatedNetwork::unblock_all() {
  blocks_.clear();
  retry_blocked_traffic();
}

bool SimulatedNetwork::is_blocked(const LinkFilter& packet) const {
  if (!packet.destination->is_powered()) return true;
  for (const auto& [id, filters] : blocks_) {
    for (const LinkFilter& filter : filters) {
      if (matches_link(filter, packet)) return true;
    }
  }
  return false;
}

void SimulatedNetwork::reset_connections(LinkFilter filter) {
  std::erase_if(endpoints_, [](const auto& endpoint) { return endpoint.expired(); });
  for (const std::weak_ptr<TcpEndpoint>& weak_endpoint : endpoints_) {
    const auto endpoint = weak_endpoint.lock();
    if (matches_link(filter, endpoint->get_incoming_link())) endpoint->reset_connection();
  }
}

Task<Result<std::unique_ptr<Socket>>> SimulatedNetwork::connect(Host& source, std::string address) {
  VARVE_CO_ASSIGN_OR_RETURN(const ParsedAddress target, parse_address(source, address));
  co_await sleep_for(draw_latency());
  Host* destination = simulator_.find_host(target.host_name);
  const Duration deadline = simulator_.get_time() + options_.connect_timeout;
  while (destination != nullptr && (is_blocked({&source, destination, target.port, destination}) ||
                                    is_blocked({destination, &source, target.port, destination}))) {
    if (simulator_.get_time() >= deadline) {
      co_return make_error(StatusCode::kUnavailable, "connecting to address={} timed out", address);
    }
    co_await sleep_for(simulator_.get_random().draw_duration(options_.retransmission_delay));
  }
  const auto listener = listeners_.find({target.host_name, target.service});
  if (listener == listeners_.end()) {
    co_return make_error(StatusCode::kUnavailable, "address={} refused the connection", address);
  }
  auto [client, server] = TcpEndpoint::create_connection(*this, source, *destination, target.port);
  listener->second->add_to_backlog(std::move(server));
  co_await sleep_for(draw_latency());
  co_return std::move(client);
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(Host& host, const std::string& address) {
  VARVE_ASSIGN_OR_RETURN(const ParsedAddress local, parse_address(host, address));
  ListenerKey key{host.get_name(), local.service};
  if (local.service == "0") key.second = std::to_string(next_ephemeral_port_++);
  if (listeners_.contains(key)) {
    return make_error(StatusCode::kUnavailable, "address={} is in use", address);
  }
  return std::make_unique<SimulatedListener>(*this, std::move(key));
}

void SimulatedNetwork::retry_blocked_traffic() {
  for (std::shared_ptr<TcpEndpoint>& endpoint : std::exchange(blocked_receivers_, {})) {
    endpoint->is_blocked_ = false;
    if (options_.has_retransmission_backoff) endpoint->delay_until_retransmission();
    simulator_.schedule_after(draw_latency(), [endpoint] { endpoint->deliver_packets(); });
  }
}

std::vector<SimulatedBandwidth*> SimulatedNetwork::list_links(const Host& source,
                                                              const Host& destination) {
  std::vector<SimulatedBandwidth*> links;
  if (&source == &destination) return links;
  if (outgoing_links_.contains(&source)) links.push_back(&outgoing_links_.at(&source));
  if (incoming_links_.contains(&destination)) links.push_back(&incoming_links_.at(&destination));
  return links;
}

Duration SimulatedNetwork::enqueue_on_links(const Host& source, const Host& destination,
                                            size_t size) {
  const Duration now = simulator_.get_time();
  Duration delay{};
  for (SimulatedBandwidth* link : list_links(source, destination)) {
    link->busy_until =
        std::max(link->busy_until, now) + Duration(size * std::nano::den / link->bytes_per_second);
    delay = std::max(delay, link->busy_until - now);
  }
  return delay;
}

Duration SimulatedNetwork::draw_latency() {
  Random& random = simulator_.get_random();
  const bool is_lost = random.draw_bool(options_.loss_probability);
  return random.draw_duration(is_lost ? options_.retransmission_delay : options_.latency);
}

}  // namespace varve::simulator
