#pragma once

#include <list>

#include "meta/cluster/node_context.h"
#include "runtime/semaphore.h"
#include "store/client/headroom_estimator.h"
#include "store/client/offset_recorder.h"
#include "store/client/store_client_options.h"
#include "store/pack/direct_read.h"
#include "store/placement/placement_view.h"
#include "store/protocol/store_protocol.h"

namespace varve::store {

// A busy node delays such requests on purpose, so they are never hedged.
inline bool is_background(Priority priority) { return priority > Priority::fold; }

// A read of this size takes much longer than a round trip.
inline constexpr uint64_t min_large_read_size = 64 * kibibyte;

// Sends single requests to store nodes, bounds those in flight, and reports their outcomes to
// PeerHealth. Thread: owned by one event loop.
class StorePeers {
 public:
  struct Request {
    NodeId node_id{};
    Priority priority = Priority::client;
    TableVersion table_version{};
    GcEpoch gc_epoch{};
    // Called once if the response is late; the request continues.
    std::function<void()> handle_hedge_timeout{};
    ObjectClass object_class = ObjectClass::block;
    bool awaits_publication = false;  // Of the node's durable offset, by the node itself.
    uint64_t response_size = 0;       // An estimate, which get and read_ranges set.
  };

  // offset_recorder, unless it is null, receives the durable offset of each put and probe. Without
  // it, the caller uses publish_durable_offset before it relies on their copies.
  StorePeers(meta::NodeContext context, PlacementView& placement, const StoreClientOptions& options,
             OffsetRecorder* offset_recorder = nullptr);

  void enable_direct_reads(DirectReadPlanner planner) { plan_direct_reads_ = std::move(planner); }

  // put and probe return kFailedPrecondition if the node knows newer owners than table_version.
  Task<Status> put(Request request, std::vector<EncodedObject> objects);
  Task<Result<std::vector<bool>>> probe(Request request, std::vector<Hash> hashes);
  // Returns the objects that the node has, in order and unverified.
  Task<Result<std::vector<EncodedObject>>> get(Request request, std::vector<Hash> hashes);
  // Returns an element per range, whose bytes are unverified, and empty if the record is absent.
  Task<Result<std::vector<EncodedObject>>> read_ranges(Request request,
                                                       std::vector<RecordRange> ranges);
  // Like put, for any method. The request counts as byte_count bytes in flight.
  Task<Result<Buffer>> write(Request request, rpc::Method method, BufferChain payload,
                             uint64_t byte_count);

  // Succeeds once etcd has a durable offset of the node that covers the earlier responses of its
  // present process.
  Task<Status> publish_durable_offset(Request request);
  // Grows whenever a response comes from another process than the previous one did.
  uint64_t get_restart_count(NodeId id) { return get_peer(id).restart_count; }
  uint64_t get_total_restart_count() const { return total_restart_count_; }
  // From the node's last response; see excluded_device_flag.
  bool has_excluded_device(NodeId id) { return get_peer(id).has_excluded_device; }
  // Bypasses the windows, and its failure does not make puts avoid the node.
  Task<Result<Buffer>> exchange_messages(const Request& request, rpc::Method method,
                                         BufferChain payload);

  // Hints. Slow gets do not divert puts, because a fallback node costs far more than another
  // replica.
  bool is_writable(NodeId id) const;
  absl::flat_hash_set<NodeId> list_writable_nodes() const;  // Among the members of the table.
  bool is_readable(NodeId id) const {
    return is_writable(id) && context_.health.is_healthy(id, health::RequestKind::get);
  }
  bool is_busy(NodeId id) { return get_peer(id).is_busy; }
  // Called when batch_size reads have joined pending_count in flight. If they are few among many,
  // lets the loop's events accumulate for a tenth of the latency of destination. That makes larger
  // requests and replies, and saves wake-ups at both ends.
  void defer_responses(size_t pending_count, size_t batch_size, NodeId destination);
  // The free space for blocks of a typical node, from recent responses; nullopt before the first.
  std::optional<uint64_t> get_headroom_bytes() const { return headroom_.get_headroom_bytes(); }
  HeadroomEstimator& get_headroom_estimator() { return headroom_; }
  // The store nodes per disk server that poll_headroom has last counted, and at most one.
  double get_store_nodes_per_server() const { return store_nodes_per_server_; }
  // Keeps get_headroom_bytes current while no other request is sent. It never returns.
  Task<> poll_headroom();
  // In a large cluster, connects to one node after another. Otherwise the first put or the first
  // reads would start hundreds of TLS handshakes at once, which can outlast a lease. It never
  // returns.
  Task<> open_connections();

 private:
  // The reads or the writes of one node.
  struct Channel {
    Channel(health::RequestKind request_kind, uint64_t capacity, Duration min_delay, int multiple)
        : kind(request_kind),
          window(capacity),
          min_hedge_delay(min_delay),
          latency_multiple(multiple) {}

    health::RequestKind kind;
    Semaphore window;
    Duration min_hedge_delay;
    int latency_multiple;
    // Of the most recent response, and of its request.
    MonotonicTime last_response_time, last_acknowledged_send_time;
    // Of the clients' reads or the hedged writes in flight, oldest first.
    std::list<MonotonicTime> send_times;
  };
  struct Peer {
    explicit Peer(const StoreClientOptions& options)
        : writes(health::RequestKind::put, options.max_put_bytes_per_node,
                 options.min_put_hedge_delay, options.put_latency_multiple),
          reads(health::RequestKind::get, options.max_get_count_per_node,
                options.min_get_hedge_delay, 1) {}

    Channel writes, reads;
    ProcessId process_id{};
    uint64_t restart_count = 0;
    bool is_busy = false;
    // Of the last response with read_queue_advances_flag, and of the last request for one.
    MonotonicTime read_progress_time = MonotonicTime::min();
    MonotonicTime progress_request_time = MonotonicTime::min();
    bool has_excluded_device = false;
  };

  Peer& get_peer(NodeId id) { return peers_.try_emplace(id, options_).first->second; }
  Task<Result<Buffer>> call(const Request& request, Channel& channel, uint64_t unit_count,
                            rpc::Method method, BufferChain payload);
  // Runs exchange within the window of channel, and reports its lateness and its outcome.
  template <typename T>
  Task<Result<T>> track_exchange(const Request& request, Channel& channel, uint64_t unit_count,
                                 Task<Result<T>> exchange);
  // Sends a hedged write, which has no fixed timeout. It fails if the node's connection stops
  // making progress, or if the node has completed no earlier write for write_stall_timeout.
  Task<Result<Buffer>> call_until_stalled(NodeId id, std::string address, rpc::Method method,
                                          BufferChain body);
  // Sends a read. After request_timeout it fails, unless the node is working through a queue of
  // reads: it would still perform this one, and a repetition would only lengthen that queue.
  Task<Result<Buffer>> call_until_reads_stall(NodeId id, std::string address, rpc::Method method,
                                              BufferChain body);
  // True if channel has a concurrent request that has taken half as long as the one of send_time.
  bool is_as_slow(const Channel& channel, MonotonicTime send_time) const;
  bool are_most_writes_as_slow(MonotonicTime send_time) const;
  bool are_most_reads_as_slow(MonotonicTime send_time) const;
  bool may_read_directly(const Request& request, uint64_t unit_count);
  // Sends the request only if direct_reads is empty or fails. It takes unit_count of the window.
  Task<Result<std::vector<EncodedObject>>> read(Request request, rpc::Method method, Buffer payload,
                                                uint64_t unit_count,
                                                std::vector<DirectRead> direct_reads);
  Task<> wait_for_transfer(const Request& request, const Channel& channel, MonotonicTime send_time,
                           Duration hedge_delay);
  Task<> detect_hedge_timeout(const Request& request, Channel& channel,
                              const std::optional<MonotonicTime>& send_time);
  // Notes what the header of a node's response says, and returns the payload.
  Result<Buffer> process_response(const Request& request, const Buffer& body,
                                  std::optional<meta::ReadNumber> read_number);
  Task<> send_ping(NodeId id);
  void record_headroom(NodeId id, uint64_t headroom_bytes);
  void count_store_nodes_per_server();
  void suspect_node(NodeId id, health::RequestKind kind, MonotonicTime send_time);
  // Returns false while the node should be probed again.
  Task<bool> ping_node(NodeId id);

  meta::NodeContext context_;
  PlacementView& placement_;
  StoreClientOptions options_;
  OffsetRecorder* offset_recorder_;
  std::map<NodeId, Peer> peers_;
  uint64_t total_restart_count_ = 0;
  DirectReadPlanner plan_direct_reads_;
  HeadroomEstimator headroom_{3 * options_.headroom_poll_interval};
  double store_nodes_per_server_ = 1;
  TaskGroup ping_tasks_;
};

}  // namespace varve::store
