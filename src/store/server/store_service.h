#pragma once

#include <list>
#include <set>
#include <variant>

#include "rpc/rpc_server.h"
#include "store/protocol/store_protocol.h"
#include "store/server/durable_offset_publisher.h"
#include "store/server/partition_admission.h"

namespace varve::store {

// Refuses repair on a full node, whose reserves are for folding acknowledged writes, and below
// compute_repair_floor, after byte_count more, while the node takes over the share of another.
Status check_space_for_repair(const LocalStore& store, const meta::Membership& membership,
                              Priority priority, uint64_t byte_count = 0);

// Serves puts, probes and gets from a LocalStore. Puts and probes are both writes here, because
// either acknowledges a copy.
// Invariant: a write that was routed by a table older than its partition's required version is
// either refused, or is an earlier write to a wait_for_earlier_writes that follows the table's
// arrival.
// Thread: owned by one event loop.
class StoreService {
 public:
  // Numbers the accepted writes, from one.
  using WriteNumber = uint64_t;
  using Request = StoreMessage<StoreRequestHeader>;
  // Returns kFailedPrecondition if the table that routed the request is stale.
  using PayloadHandler = std::function<Task<Result<BufferChain>>(Request&)>;

  StoreService(meta::NodeContext context, LocalStore& store, PlacementView& placement,
               PartitionAdmission& admission, DurableOffsetPublisher& offsets,
               const StoreNodeOptions& options);

  void register_handlers(rpc::RpcServer& server);
  void register_handler(rpc::RpcServer& server, rpc::Method method, PayloadHandler handler);
  // A DirectReadPlanner. Thread: any event loop.
  std::vector<DirectRead> plan_direct_reads(std::span<const Hash> hashes);

  // Returns the number of the last write that was accepted before the call, once all through it
  // have ended.
  Task<WriteNumber> wait_for_earlier_writes();
  bool has_write_after(PartitionIndex partition, WriteNumber number) const {
    return last_writes_[partition].number > number;
  }
  MonotonicTime get_last_write_time(PartitionIndex partition) const {
    return last_writes_[partition].time;
  }
  uint64_t get_requested_object_count() const { return requested_object_count_; }

 private:
  struct LastWrite {
    WriteNumber number = 0;
    MonotonicTime time = MonotonicTime::min();
  };

  Task<Result<BufferChain>> handle_request(rpc::Method method, const PayloadHandler& handler,
                                           rpc::RpcRequest rpc_request);
  // Runs the handler of a client's read of about object_count objects, in the order of arrival.
  Task<Result<BufferChain>> track_read(Task<Result<BufferChain>> read, size_t object_count);
  Task<Result<BufferChain>> put_objects(Request& request);
  Task<Result<BufferChain>> probe_objects(Request& request);
  Task<Result<BufferChain>> get_objects(Request& request);
  void count_requested_objects(size_t object_count);
  // Returns kFailedPrecondition if the table that routed the write is stale.
  Task<Result<WriteNumber>> begin_write(const Request& request, std::span<const Hash> hashes);
  Status check_routing(const Request& request, std::span<const Hash> hashes) const;
  void end_write(WriteNumber number);

  meta::NodeContext context_;
  LocalStore& store_;
  PlacementView& placement_;
  PartitionAdmission& admission_;
  DurableOffsetPublisher& offsets_;
  const bool has_excluded_device_;
  uint64_t requested_object_count_ = 0;
  std::list<std::monostate> pending_reads_;  // Oldest first.
  Semaphore read_window_;                    // In objects.
  MonotonicTime oldest_read_end_time_ = MonotonicTime::min();
  WriteNumber last_write_number_ = 0;
  std::vector<LastWrite> last_writes_ = std::vector<LastWrite>(partition_count);
  std::set<WriteNumber> active_write_numbers_;
  Condition has_write_ended_;
};

}  // namespace varve::store
