#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/socket.h"
#include "simulator/random.h"
#include "simulator/simulated_disk.h"

namespace varve::simulator {

class Host;
class SimulatedListener;
class Simulator;
class TcpEndpoint;

struct SimulatedNetworkOptions {
  DurationRange latency{30us, 300us};  // One way.
  // A lost packet delays everything behind it on its connection by retransmission_delay.
  double loss_probability = 0;
  DurationRange retransmission_delay{5ms, 250ms};
  // As in TCP, the interval between the retransmissions of a blocked connection doubles.
  bool has_retransmission_backoff = false;
  double short_read_probability = 0.05;
  double reset_probability = 0;  // Per send to another host.
  // Sends to this host fail, as when the sender lacks memory. Their connections stay open.
  const Host* failing_send_destination = nullptr;
  // The bytes that one direction of a connection holds before the sender waits.
  size_t buffer_size = 1 * mebibyte;
  Duration connect_timeout = 3s;
  // When an idle connection notices that its peer has lost power.
  Duration keepalive_timeout = 30s;
};

// Selects the traffic from source to destination. A null host matches every host.
struct LinkFilter {
  const Host* source = nullptr;
  const Host* destination = nullptr;
  int port = 0;  // The listening port of the connection, in either direction. Zero matches all.
  const Host* server = nullptr;  // The host that has accepted the connection.
  // The size of one send, in bytes. As in TCP, later sends wait behind one that is held.
  size_t min_size = 0;
};

// TCP between simulated hosts. An address is HOST_NAME:PORT; 127.0.0.1 and Unix socket paths stay
// on the caller's host.
class SimulatedNetwork {
 public:
  using BlockId = uint64_t;

  explicit SimulatedNetwork(Simulator& simulator) : simulator_(simulator) {}

  // May be changed at any time.
  SimulatedNetworkOptions& get_options() { return options_; }
  // The sends from one host to another so far.
  uint64_t get_send_count() const { return send_count_; }

  // Holds matching traffic, bytes already in flight included, and delivers it after unblock or
  // heal. Traffic within one host is held only by a filter that names it twice or names a port.
  BlockId block(std::vector<LinkFilter> filters);
  BlockId block_one_way(const Host& source, const Host& destination, int port = 0) {
    return block({{&source, &destination, port}});
  }
  BlockId partition(const Host& left, const Host& right) {
    return block({{&left, &right}, {&right, &left}});
  }
  // From all other hosts, etcd included.
  BlockId isolate(const Host& host) { return block({{&host, nullptr}, {nullptr, &host}}); }
  BlockId block_port(const Host& server, int port) {
    return block({{.port = port, .server = &server}});
  }
  // Like a link of host whose MTU is below that of the hosts, and which reports no error.
  BlockId drop_large_packets(const Host& host, size_t mtu = 1500) {
    return block(
        {{.source = &host, .min_size = mtu + 1}, {.destination = &host, .min_size = mtu + 1}});
  }
  void unblock(BlockId id);
  void unblock_all();
  bool is_blocked(const Host& source, const Host& destination, int port = 0) const {
    return is_blocked({&source, &destination, port});
  }
  // packet describes one packet, so it names both hosts.
  bool is_blocked(const LinkFilter& packet) const;
  // Resets each connection that has a matching direction, at both ends.
  void reset_connections(LinkFilter filter);
  // Delays each packet that host sends to another by a further duration from this range.
  void set_send_delay(const Host& host, DurationRange delay) { send_delays_[&host] = delay; }
  // Limits each direction of host's link, whose queue then holds about max_link_queue_delay.
  void set_link_rate(const Host& host, uint64_t bytes_per_second) {
    outgoing_links_[&host] = incoming_links_[&host] = {bytes_per_second};
  }

  Task<Result<std::unique_ptr<Socket>>> connect(Host& source, std::string address);
  Result<std::unique_ptr<Listener>> listen(Host& host, const std::string& address);
  void retry_blocked_traffic();

 private:
  friend class SimulatedListener;
  friend class TcpEndpoint;
  // The host name, and the port or the path of a Unix socket.
  using ListenerKey = std::pair<std::string, std::string>;

  static constexpr Duration max_link_queue_delay = 20ms;
  static constexpr size_t link_segment_size = 32 * kibibyte;

  Duration draw_latency();
  // The limited links between two hosts.
  std::vector<SimulatedBandwidth*> list_links(const Host& source, const Host& destination);
  // Queues size bytes on those links, and returns the time until they have passed.
  Duration enqueue_on_links(const Host& source, const Host& destination, size_t size);

  Simulator& simulator_;
  SimulatedNetworkOptions options_;
  BlockId next_block_id_ = 1;
  uint64_t send_count_ = 0;
  std::map<const Host*, DurationRange> send_delays_;
  std::map<const Host*, SimulatedBandwidth> outgoing_links_, incoming_links_;
  int next_ephemeral_port_ = 32768;
  std::map<BlockId, std::vector<LinkFilter>> blocks_;
  std::map<ListenerKey, SimulatedListener*> listeners_;
  std::vector<std::weak_ptr<TcpEndpoint>> endpoints_;
  std::vector<std::shared_ptr<TcpEndpoint>> blocked_receivers_;
};

}  // namespace varve::simulator
