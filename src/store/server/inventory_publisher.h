#pragma once

#include <deque>

#include "meta/cluster/node_context.h"
#include "store/engine/local_store.h"
#include "store/placement/partition_inventory.h"
#include "store/placement/placement_view.h"
#include "store/protocol/store_protocol.h"
#include "store/server/refill_guard.h"
#include "store/server/store_node_options.h"

namespace varve::store {

class StripeRepairer;

// Keeps etcd informed of which partitions a store node holds, of its losses and restarts, of its
// write mark, of the groups in which it lacks fragments and of whether it is full.
// Invariant: a node acknowledges a copy only in a partition that its record in etcd lists, so the
// record tells what must be repaired when the node is lost, even if it was only a fallback node.
// Thread: owned by one event loop.
class InventoryPublisher {
 public:
  InventoryPublisher(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                     const StoreNodeOptions& options, std::function<bool()> has_pending_stripes);

  // Compares the store with what the previous process published, and publishes the outcome.
  // Returns the revision of that write, or the refusal of refill_guard. stripe_repairer, which must
  // not have started, receives the groups in which the store lacks fragments.
  Task<Result<meta::Revision>> start(RefillGuard& refill_guard, StripeRepairer& stripe_repairer);

  const PartitionInventory& get_inventory() const { return inventory_; }
  std::vector<PartitionIndex> get_held_partitions() const;
  // Like the record in etcd, but includes unpublished changes.
  InventoryRecord get_current_record() const;
  // Changes whenever a partition is added to get_inventory().
  uint64_t get_addition_count() const { return addition_count_; }

  bool are_admitted(const PartitionSet& partitions) const {
    return (partitions & ~admitted_partitions_).none();
  }
  // Returns once are_admitted(partitions), or kUnavailable.
  Task<Status> admit_partitions(PartitionSet partitions);
  // Returns once etcd has the current write mark, or kFailedPrecondition after timeout.
  Task<Status> publish_write_mark(Duration timeout);
  // After a restart, the peers compare the puts with this timestamp or a later one. Never zero.
  PutTimestamp get_comparison_start() const {
    return std::max(comparison_start_, published_comparison_start_);
  }
  // False until every node keeps a put journal.
  bool has_timestamps() const {
    return context_.membership.get_cluster_version() >= meta::ClusterVersion::v2;
  }
  // Holds a partition in which the store has objects that a restart has brought back.
  void adopt_partition(PartitionIndex partition);
  // Follows the last call of adopt_partition.
  void finish_adoption() { is_adoption_finished_ = true; }
  // See InventoryRecord.
  bool has_returned_device() const { return has_returned_device_; }
  // Stops holding a partition that is empty and has no write in progress.
  void release_partition(PartitionIndex partition);
  void set_synchronized_version(PartitionIndex partition, TableVersion version);

  // Publishes the store's losses, fullness and failure now, if they have changed.
  void observe_store();
  void report_losses(const LossReport& report);
  uint64_t get_damaged_copy_count() const { return damaged_copy_count_; }
  // Returns the last count damaged copies, or as many as it remembers.
  std::vector<Hash> get_damaged_hashes(size_t count) const;

 private:
  // Neither element decreases.
  using DurableMark = std::pair<WriteMark, PutMarkPosition>;

  DurableMark get_durable_mark() const {
    return {store_.get_write_mark(), store_.get_put_mark_position()};
  }
  Task<Status> load_records(RefillGuard& refill_guard);
  bool has_unpublished_loss(PartitionIndex partition) const {
    return damaged_partitions_[partition] || unconfirmed_damage_[partition];
  }
  // Whether the node has yet to find, copy or hand off some of the objects that it started with.
  bool has_pending_repair();
  void report_restart(PutTimestamp comparison_start);
  void advance_comparison_start();
  void report_unknown_losses(std::string_view cause);
  void request_publication();
  Duration get_publish_interval() const;
  Task<> publish_periodically();
  Task<> admit_owned_partitions();
  // Returns the revision of the write, or nullopt after a conflict.
  Task<std::optional<meta::Revision>> publish_records();
  // record, of mark_key_, is neither the one that this process knew nor the one that it sent.
  void handle_foreign_mark(const meta::KeyValue& record);
  void apply_pending_changes(const PartitionTable& table);
  meta::Transaction create_transaction(const PartitionTable& table, bool includes_inventory,
                                       PackListToken token);
  InventoryRecord create_record(const PartitionInventory& inventory) const;
  PartitionSet get_held_partition_set() const;

  meta::NodeContext context_;
  LocalStore& store_;
  PlacementView& placement_;
  const StoreNodeOptions& options_;
  const std::function<bool()> has_pending_stripes_;
  StripeRepairer* stripe_repairer_ = nullptr;  // Set by start.
  const std::string inventory_key_, mark_key_, full_key_;
  PartitionInventory inventory_;
  TableVersion released_loss_version_{};  // See InventoryRecord.
  uint64_t addition_count_ = 0;
  uint64_t damaged_copy_count_ = 0;
  std::deque<Hash> damaged_hashes_;
  uint64_t reported_loss_count_ = 0;
  uint64_t saved_loss_count_ = 0;
  PartitionSet admitted_partitions_;   // In etcd for certain, and in inventory_.
  PartitionSet requested_partitions_;  // To be added by the next publication.
  PartitionSet damaged_partitions_;    // Their loss has yet to be published.
  PartitionSet unconfirmed_damage_;    // Their loss is being published.
  bool has_inventory_changed_ = true;
  bool is_full_ = false;
  bool had_pending_stripes_ = false;  // In the last record that was sent.
  bool has_failed_device_ = false;
  bool has_returned_device_ = false;
  bool is_adoption_finished_ = false;
  bool has_started_ = false;
  // Another process has published under this node's id, so this one publishes and admits nothing.
  bool is_superseded_ = false;
  bool is_publication_requested_ = false;
  DurableMark publishing_mark_{};  // Of the last attempt, which is repeated until it succeeds.
  DurableMark published_mark_{};
  PackListToken published_token_{};
  // Of the last attempt.
  std::vector<GroupIndex> publishing_lacking_groups_;
  TableVersion publishing_repaired_loss_version_{};
  MonotonicTime publication_time_;
  PutTimestamp comparison_start_{1};  // Of the last attempt.
  PutTimestamp published_comparison_start_{};
  // It becomes comparison_start_ once the puts that began before next_start_time_ should have
  // ended.
  PutTimestamp next_comparison_start_{1};
  MonotonicTime next_start_time_;
  std::optional<PutTimestamp> unpublished_restart_;  // Its comparison start.
  std::map<std::string, meta::Revision> revisions_;  // Of the keys that this node writes.
  Condition has_request_, was_published_;
  TaskGroup tasks_;
};

}  // namespace varve::store
