#pragma once

#include <deque>

#include "meta/cluster/node_context.h"
#include "store/engine/local_store.h"
#include "store/placement/node_holdings.h"
#include "store/placement/placement_view.h"
#include "store/server/publication_signal.h"
#include "store/server/startup_check.h"
#include "store/server/store_node_options.h"

namespace varve::store {

// Keeps the InventoryRecord of a store node: the partitions that it holds, the progress of their
// repair, and its losses. RecordPublisher writes that record to etcd.
// Invariant: a node acknowledges a copy only in a partition that its record in etcd lists, so the
// record tells what must be repaired when the node is lost, even if it was only a fallback node.
// Thread: owned by one event loop.
class PartitionAdmission {
 public:
  PartitionAdmission(meta::NodeContext context, LocalStore& store, PlacementView& placement,
                     const StoreNodeOptions& options, PublicationSignal& signal,
                     std::function<StripeReport()> create_stripe_report);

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
  // Holds a partition in which the store has objects that a restart has brought back.
  void adopt_partition(PartitionIndex partition);
  // Follows the last call of adopt_partition.
  void finish_adoption() { is_adoption_finished_ = true; }
  // See InventoryRecord.
  bool has_returned_device() const { return has_returned_device_; }
  // Stops holding a partition that is empty and has no write in progress.
  void release_partition(PartitionIndex partition);
  void set_synchronized_version(PartitionIndex partition, TableVersion version);

  // Requests the publication of the store's losses, fullness and failure, if they have changed.
  void observe_store();
  void report_losses(const LossReport& report);
  // Reports that the store may lack any of its objects and fragments. cause completes "since ...".
  void report_unknown_losses(std::string_view cause);
  uint64_t get_damaged_copy_count() const { return damaged_copy_count_; }
  // Returns the last count damaged copies, or as many as it remembers.
  std::vector<Hash> get_damaged_hashes(size_t count) const;

  // The calls of RecordPublisher. record is that of the previous process.
  Status load_record(const InventoryRecord& record);
  void report_startup_finding(const StartupFinding& finding);
  // Follows the first publication.
  void finish_startup() { tasks_.spawn(admit_owned_partitions()); }
  bool is_full() const { return is_full_; }
  bool is_publication_due() const;
  // Reads what the next publication says about stripes.
  void read_stripe_report();
  // Makes the reported losses survive a restart.
  Task<> save_losses();
  // Returns the record to write under table, unless etcd has it. One of the next two calls follows.
  std::optional<InventoryRecord> begin_publication(const PartitionTable& table);
  void confirm_publication();
  void abort_publication();
  // Makes this process admit nothing, because another has taken its node id.
  void stop_admission();

 private:
  // What the transaction in flight has.
  struct Publication {
    bool includes_inventory = false;
    PartitionSet held_partitions;
    PartitionSet damaged_partitions;
    GroupSet damaged_groups;
    uint64_t loss_count = 0;
  };

  bool has_unpublished_loss(PartitionIndex partition) const {
    return damaged_partitions_[partition] || publication_.damaged_partitions[partition];
  }
  bool has_pending_stripes() const;
  bool is_stripe_report_outdated(const StripeReport& report) const;
  // Whether the node has yet to find, copy or hand off some of the objects that it started with.
  bool has_pending_repair() const;
  void request_inventory_publication();
  Task<> admit_owned_partitions();
  void apply_pending_changes(const PartitionTable& table);
  void update_losses(TableVersion version);
  InventoryRecord create_record(const PartitionInventory& inventory) const;
  PartitionSet get_held_partition_set() const;

  meta::NodeContext context_;
  LocalStore& store_;
  PlacementView& placement_;
  const StoreNodeOptions& options_;
  PublicationSignal& signal_;
  const std::function<StripeReport()> create_stripe_report_;
  PartitionInventory inventory_;
  std::vector<ReportedLoss> losses_;  // See InventoryRecord.
  StripeReport stripe_report_;
  uint64_t addition_count_ = 0;
  uint64_t damaged_copy_count_ = 0;
  std::deque<Hash> damaged_hashes_;
  bool has_total_loss_ = false;  // It has yet to enter losses_.
  uint64_t reported_loss_count_ = 0;
  uint64_t saved_loss_count_ = 0;
  PartitionSet admitted_partitions_;   // In etcd for certain, and in inventory_.
  PartitionSet requested_partitions_;  // To be added by the next publication.
  PartitionSet damaged_partitions_;    // Their loss has yet to be published.
  GroupSet damaged_groups_;            // Likewise.
  Publication publication_;
  bool has_inventory_changed_ = true;
  bool is_full_ = false;
  bool had_pending_stripes_ = false;  // In the last record that was sent.
  bool has_failed_device_ = false;
  bool has_returned_device_ = false;
  bool is_last_loss_precautionary_ = false;
  bool is_adoption_finished_ = false;
  TaskGroup tasks_;
};

}  // namespace varve::store
