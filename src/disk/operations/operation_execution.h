#pragma once

#include "disk/catalog/intents.h"
#include "disk/server/disk_server.h"

namespace varve::disk {

// The intents that one transaction writes, and the members that are in progress at a time.
inline constexpr size_t intent_batch_size = 100;
inline constexpr size_t max_concurrent_member_count = 512;

// One node's execution of an undecided operation. Invariant: once another node has taken the
// operation over or aborted it, no transaction of this execution is applied.
// Thread: the event loop of the server.
class OperationExecution {
 public:
  // Fills in the heads of an intent, and adds their objects to the writer.
  using IntentBuilder =
      std::function<Task<Status>(size_t member_index, Intent&, store::ObjectWriter&)>;

  OperationExecution(DiskServer& server, std::string id, VersionedOperation operation)
      : server_(server), id_(std::move(id)), operation_(std::move(operation)) {}

  DiskServer& get_server() const { return server_; }
  ServerContext& get_context() const { return server_.get_context(); }
  const std::string& get_id() const { return id_; }
  // Changes of the result become durable with the next transition.
  OperationRecord& get_record() { return operation_.value; }
  meta::OperationGuard get_guard() const { return {get_operation_key(id_), operation_.revision}; }

  // Awaits function for each member_index below member_count, and records its errors as those of
  // the members. Returns only an error that concerns no single member, at which it stops.
  Task<Status> visit_members(size_t member_count, std::function<Task<Status>(size_t)> function);
  void add_member_error(size_t member_index, const Status& error);
  // Returns the error of the first member that has one.
  Status check_members();

  // Publishes intents in batches, after build_intent has filled in each under the batch's epoch.
  Task<Status> publish_intents(std::vector<Intent>& intents, IntentBuilder build_intent);
  // An IntentBuilder holds a slot while it has a block map in memory.
  Task<Semaphore::Permit> acquire_map_slot();
  // Writes parts, each in a transaction of its own.
  Task<Status> write_payload(std::span<const meta::Transaction::Mutation> parts);
  // Commits the record with state, together with transaction. kCancelled means that the execution
  // has been superseded, and kAborted that a comparison of transaction has failed.
  Task<Status> change_state(OperationRecord::State state, meta::Transaction transaction = {});

 private:
  Task<Status> try_publish_batch(std::span<Intent> batch, size_t first_index,
                                 const IntentBuilder& build_intent);

  DiskServer& server_;
  const std::string id_;
  VersionedOperation operation_;
  size_t member_error_count_ = 0;
  bool has_decided_ = false;
  Semaphore map_slots_{128};
};

}  // namespace varve::disk
