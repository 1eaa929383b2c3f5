#pragma once

#include "disk/disk_cluster.h"

namespace varve::disk {

// A DiskCluster with three disks, each of which has the states "first" and "later". Node 0 owns
// "a" for a gateway, node 1 owns "b" for a direct client, and "c" is unowned.
class OperationCluster : public DiskCluster {
 public:
  static constexpr size_t executor_index = 3;
  static constexpr const char* operation_id = "operation";
  static constexpr std::array<const char*, 3> disk_names{"a", "b", "c"};

  explicit OperationCluster(uint64_t seed = 1, Duration retention = 72h,
                            DiskServerOptions options = {});

  // Each text is one block that no other disk or state has.
  static std::string make_text(std::string_view disk_name, std::string_view state);
  static RestoreMember make_member(std::string source_name, uint64_t sequence,
                                   std::string new_name = "");
  static OperationRequest make_request(const std::vector<RestoreMember>& members,
                                       bool is_forced = true);
  // Restores "first" on all three disks, and as the new disk "new".
  static OperationRequest make_default_request();

  meta::MetaStore& get_meta() { return get_node(node_count - 1).get_context().meta; }
  TestClient get_client(size_t disk_index) const { return clients_.at(disk_index); }

  // Returns the cause of an abort as an error.
  Status run_operation(OperationRequest request, std::string id = operation_id);
  // Starts the operation on executor_index, and does not wait for it.
  void start_operation(OperationRequest request);
  // Runs the controller's resumption of operations and recovery of streams on the last node from
  // now on.
  void start_controller();
  // A step is a transaction that changes the operation, one of its disks or a name. This runs until
  // that many have been sent since start_operation, and returns false if the operation ends first.
  bool run_until_step(size_t step_count);
  // Runs until some node sends a transaction for which predicate holds, and delays that one until
  // release_held_commits, as often as it is sent. It also returns if the operation finishes.
  void hold_commit(std::function<bool(const meta::Transaction&)> predicate);
  // Holds the transaction that commits the operation.
  void hold_decision();
  void hold_no_further_commits() { is_held_ = nullptr; }
  void release_commits();

  // The default value if the operation has no record.
  OperationRecord get_operation();
  Status wait_until_finished();
  // Clears every cache, so that a later read notices a collected object.
  void restart_all_nodes();
  // Compares the current state of a disk with the text, without acquiring the disk.
  Status check_state(const std::string& name, const std::string& text);
  // Checks that the default request has changed all of its disks or none, as its record says, and
  // that nothing else is left of it.
  Status check_all_or_none();

 private:
  Task<> run_controller();
  Task<> run_and_ignore(OperationRequest request);
  simulator::CommitFault inspect_commit(const meta::Transaction& transaction);

  std::vector<TestClient> clients_;  // Of "a" and "b".
  size_t step_count_ = 0;
  std::function<bool(const meta::Transaction&)> is_held_;
};

}  // namespace varve::disk
