// A store node is rolled back to just before a fold, a creation or a large write.

#include "disk/disk_cluster.h"
#include "gc/gc_requests.h"
#include "meta/gc_epoch.h"
#include "meta/transactions.h"
#include "store/placement/partition_inventory.h"

namespace varve::disk {
namespace {

std::string create_text() {
  std::string text;
  for (char letter = 'a'; letter <= 'z'; ++letter) text.append(block_size, letter);
  return text;
}

// Disk "a" on node 0, which folds only when it must.
class RollbackScenario : public DiskCluster {
 public:
  static constexpr size_t victim_index = 2;

  RollbackScenario() : DiskCluster(1, {.max_fold_delay = 1h}, /*cache_bytes=*/0) {
    EXPECT_OK(create_disk("a"));
    client = attach(0, "a").value();
    for (size_t index = 0; index < node_count; ++index) {
      snapshots_[index] = get_host(index).get_disk().take_snapshot();
    }
  }

  Status write_stored_text() { return write_reference(client, text, store_text(client, text)); }

  // Leaves the log of the node as it is.
  Status roll_back_store(size_t node_index = victim_index) {
    simulator::Host& host = get_host(node_index);
    host.kill();
    simulator::SimulatedDisk::Snapshot state = host.get_disk().take_snapshot();
    const auto is_store_file = [](const auto& file) {
      return file.first.starts_with("/data/store");
    };
    std::erase_if(state.files, is_store_file);
    std::ranges::copy_if(snapshots_[node_index].files,
                         std::inserter(state.files, state.files.end()), is_store_file);
    host.get_disk().roll_back(state);
    return run(start_node(node_index));
  }

  bool has_reported_loss() {
    const auto inventory = meta::parse_versioned<store::InventoryRecord>(
        get_etcd().get_store().get(store::get_inventory_key(get_node(victim_index).get_id())));
    return std::ranges::max(inventory->value.loss_versions()) > 0;
  }

  DiskServerStatus get_server_status() {
    return run(get_node(0).call(get_service(0).get_status()));
  }

  // Every block is on the victim or on node 0 or 1, unless the victim has lost it.
  Status check_without_two_nodes() {
    for (const size_t index : {3, 4}) get_host(index).kill();
    Status status = read_blocks();
    VARVE_RETURN_IF_ERROR(run(start_stopped_nodes()));
    return status;
  }

  const std::string text = create_text();
  TestClient client;

 private:
  Status read_blocks() {
    std::vector<Hash> hashes;
    for (size_t offset = 0; offset < text.size(); offset += block_size) {
      hashes.push_back(compute_hash(to_bytes(text).subspan(offset, block_size)));
    }
    return run(get_node(1).call(get_store(1).get_many(hashes, store::CachePolicy::verify)))
        .status();
  }

  std::array<simulator::SimulatedDisk::Snapshot, node_count> snapshots_;
};

TEST(FoldRollbackTest, NodeReportsTheRollbackOfAFoldOrACreation) {
  for (const bool is_fold : {false, true}) {
    expect_rule_is_necessary("store.root_follows_recorded_offsets", "no loss", [&]() -> Status {
      RollbackScenario cluster;
      if (is_fold) {
        VARVE_RETURN_IF_ERROR(cluster.write_text(cluster.client, cluster.text));
        VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
      }
      for (int index = 0; !is_fold && index < 10; ++index) {
        VARVE_RETURN_IF_ERROR(cluster.create_disk(fmt::format("b{}", index)));
      }
      VARVE_RETURN_IF_ERROR(cluster.roll_back_store());
      return cluster.has_reported_loss() ? Status() : absl::DataLossError("no loss is reported");
    });
  }
}

// The copies are checked before the read, whose read repair could restore them.
Status fold_and_check_copies(RollbackScenario& cluster) {
  VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
  EXPECT_FALSE(cluster.has_reported_loss());
  VARVE_RETURN_IF_ERROR(cluster.check_without_two_nodes());
  return cluster.check_contents(0, "a", cluster.text);
}

// The victim's restart starts a fold, which may precede the end of the put session.
Status roll_back_after_entry() {
  RollbackScenario cluster;
  VARVE_RETURN_IF_ERROR(cluster.write_stored_text());
  VARVE_RETURN_IF_ERROR(cluster.roll_back_store());
  cluster.get_server_status();
  VARVE_RETURN_IF_ERROR(cluster.check_contents(0, "a", cluster.text));
  return fold_and_check_copies(cluster);
}

// The put session ends before the entry exists, and thus before its fold begins.
Status roll_back_before_entry() {
  RollbackScenario cluster;
  store::ObjectStore& store = cluster.get_store(0);
  const store::PutSession session = store.get_put_session();
  const Buffer reference = cluster.store_text(cluster.client, cluster.text);
  VARVE_RETURN_IF_ERROR(cluster.roll_back_store());
  VARVE_RETURN_IF_ERROR(cluster.run(cluster.get_node(0).call(store.check_put_session())).status());
  EXPECT_NE(store.get_put_session(), session);
  VARVE_RETURN_IF_ERROR(cluster.write_reference(cluster.client, cluster.text, reference));
  return fold_and_check_copies(cluster);
}

Status roll_back_before_takeover() {
  RollbackScenario cluster;
  VARVE_RETURN_IF_ERROR(cluster.write_stored_text());
  cluster.get_host(0).kill();
  VARVE_RETURN_IF_ERROR(cluster.roll_back_store());
  VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_node(0)));
  VARVE_RETURN_IF_ERROR(cluster.attach(0, "a").status());
  return fold_and_check_copies(cluster);
}

TEST(FoldRollbackTest, FoldRestoresTheCopiesOfALargeWrite) {
  constexpr std::string_view rule_name = "disk.fold_probes_references_of_other_sessions";
  expect_rule_is_necessary(rule_name, "store node has", roll_back_before_entry);
  expect_rule_is_necessary(rule_name, "store node has", roll_back_before_takeover);
  EXPECT_OK(roll_back_after_entry());
}

TEST(FoldRollbackTest, LargeWriteIsDegradedFromARollbackUntilItsFold) {
  expect_rule_is_necessary("disk.unconfirmed_references_are_degraded", "not degraded", [] {
    RollbackScenario cluster;
    VARVE_RETURN_IF_ERROR(cluster.write_stored_text());
    EXPECT_FALSE(cluster.get_server_status().has_degraded_entries);
    VARVE_RETURN_IF_ERROR(cluster.roll_back_store());
    if (!cluster.get_server_status().has_degraded_entries) {
      return absl::DataLossError("the entries are not degraded");
    }
    cluster.run_for(5s);
    EXPECT_FALSE(cluster.get_server_status().has_degraded_entries);
    return cluster.check_without_two_nodes();
  });
}

TEST(FoldRollbackTest, FoldThatFindsNoCopyOfALargeWriteRequestsACheck) {
  expect_rule_is_necessary("disk.fold_reports_lost_blocks", "no check", [] {
    RollbackScenario cluster;
    VARVE_RETURN_IF_ERROR(cluster.write_stored_text());
    for (const size_t index : {2, 3, 4}) cluster.get_host(index).kill();
    for (const size_t index : {2, 3, 4}) VARVE_RETURN_IF_ERROR(cluster.roll_back_store(index));
    VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
    const meta::KeyValue request = cluster.get_etcd().get_store().get(meta::lost_block_key);
    return gc::parse_requests({request}).check_revision() > 0
               ? Status()
               : absl::DataLossError("no check is requested");
  });
}

}  // namespace
}  // namespace varve::disk
