#pragma once

#include "disk/service/disk_service.h"
#include "gc/gc_coordinator.h"
#include "store/placement/partition_table.h"
#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::disk {

inline constexpr uint64_t test_disk_size = 64 * block_size + 512;

// An attachment on one node. It is usable until that node's process ends.
struct TestClient {
  size_t node_index = 0;
  std::unique_ptr<exports::Attachment>* slot = nullptr;

  exports::Attachment& get_attachment() const { return **slot; }
};

// Five simulated nodes with the log, store and server roles, and blocking calls into them.
class DiskCluster : public SimulatedCluster {
 public:
  static constexpr size_t node_count = 5;
  static DiskServerOptions get_small_options();

  explicit DiskCluster(uint64_t seed = 1, DiskServerOptions options = {},
                       uint64_t cache_bytes = mebibyte,
                       store::BlockLayout layout = store::BlockLayout::replicas);

  DiskService& get_service(size_t node_index) { return *services_.at(node_index); }
  store::ObjectStore& get_store(size_t node_index) { return *stores_.at(node_index); }
  DiskAdmin& get_admin(size_t node_index = node_count - 1) {
    return get_service(node_index).get_admin();
  }
  // The last node administers, so that a test can kill the first ones.
  template <typename T>
  T run_admin(Task<T> task) {
    return run(get_node(node_count - 1).call(std::move(task)));
  }

  static NewDisk make_new_disk(std::string name, std::variant<uint64_t, DiskVersion> source);
  Status create_disk(std::string name, std::variant<uint64_t, DiskVersion> source = test_disk_size);
  Result<SequenceNumber> get_last_sequence(std::string name);
  Status fold_disk(std::string name);
  // Marks and sweeps, without folding or expiring first.
  Status collect_garbage();
  // Each cycle awaits hook after its epoch has begun.
  void set_before_marking(std::function<Task<>()> hook) { before_marking_ = std::move(hook); }

  // Fails unless node_index owns the disk afterwards.
  Result<TestClient> attach(size_t node_index, exports::AttachRequest request);
  Result<TestClient> attach(size_t node_index, std::string export_name) {
    return attach(node_index, exports::AttachRequest{.export_name = std::move(export_name)});
  }
  void detach(TestClient client);
  Task<Status> submit_and_wait(TestClient client, exports::WriteRequest request);
  Status write_text(TestClient client, std::string text, uint64_t request_number = 0);
  // Puts text into the block store, and returns the reference for write_reference.
  Buffer store_text(TestClient client, std::string text);
  Status write_reference(TestClient client, std::string text, Buffer reference);
  Result<std::string> read_text(TestClient client, uint64_t offset, uint32_t length);
  // Compares the start of an export with expected, through a new attachment.
  Status check_contents(size_t node_index, std::string export_name, std::string expected);

 private:
  Task<Status> start_roles(SimulatedNode& node);

  DiskServerOptions options_;
  uint64_t cache_bytes_;
  std::function<Task<>()> before_marking_;
  std::array<DiskService*, node_count> services_{};
  std::array<store::ObjectStore*, node_count> stores_{};
  std::array<gc::GcCoordinator*, node_count> coordinators_{};
};

}  // namespace varve::disk
