#pragma once

#include "store/server/durable_offset_publisher.h"
#include "store/server/partition_admission.h"
#include "store/server/refill_guard.h"

namespace varve::store {

class StripeRepairer;

// Writes the etcd records of a store node: its inventory, its durable offsets and whether it is
// full. Invariant: one transaction has all of them, so etcd never has the offsets of a rolled-back
// store without the report of that loss. Thread: owned by one event loop.
class RecordPublisher {
 public:
  RecordPublisher(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                  const StoreNodeOptions& options, PublicationSignal& signal,
                  PartitionAdmission& admission, DurableOffsetPublisher& offsets);

  // Compares the store with what the previous process published, and publishes the outcome.
  // Returns the revision of that write, or the refusal of refill_guard. stripe_repairer, which must
  // not have started, receives the comparisons of an intact store.
  Task<Result<meta::Revision>> start(RefillGuard& refill_guard, StripeRepairer& stripe_repairer);

 private:
  Task<Status> load_records(RefillGuard& refill_guard, StripeRepairer& stripe_repairer);
  Duration get_publish_interval() const;
  Task<> publish_periodically();
  // Returns the revision of the write, or nullopt after a conflict.
  Task<std::optional<meta::Revision>> publish_records();
  meta::Transaction create_transaction(const PartitionTable& table);
  void handle_conflict(const meta::Transaction& transaction, const meta::CommitResult& result);
  // The value of mark_key_ is neither the one that this process knew nor the one that it sent.
  void handle_foreign_mark();

  meta::NodeContext context_;
  LocalStore& store_;
  PlacementView& placement_;
  const StoreNodeOptions& options_;
  PublicationSignal& signal_;
  PartitionAdmission& admission_;
  DurableOffsetPublisher& offsets_;
  const std::string inventory_key_, mark_key_, full_key_;
  bool has_started_ = false;
  // Another process has published under this node's id, so this one publishes and admits nothing.
  bool is_superseded_ = false;
  std::map<std::string, meta::Revision> revisions_;  // Of the keys that this node writes.
  TaskGroup tasks_;
};

}  // namespace varve::store
