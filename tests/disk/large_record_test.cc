#include "disk/catalog/labels.h"
#include "disk/operations/operation_cluster.h"
#include "disk/protocol/owner_protocol.h"
#include "runtime/combinators.h"
#include "support/seed_range.h"

// More disks with the maximum of labels than one request to etcd holds change their records at
// once.

namespace varve::disk {
namespace {

constexpr size_t disk_count = 200;
const std::string text(block_size, 't');

std::string get_name(size_t index) { return fmt::format("disk-{}", index); }

// Node 0 owns all disks, each of which has a client and the write of text.
class LargeRecordCluster : public DiskCluster {
 public:
  explicit LargeRecordCluster(uint64_t seed) : DiskCluster(seed, make_options()) {
    std::vector<Task<Result<DiskRecord>>> creations;
    for (size_t index = 0; index < disk_count; ++index) {
      NewDisk disk = make_new_disk(get_name(index), test_disk_size);
      // A few disks of another tenant have no labels.
      const size_t label_count = get_random().draw_bool(0.02) ? 0 : max_label_count;
      for (size_t label_index = 0; label_index < label_count; ++label_index) {
        Label& label = *disk.settings.mutable_label_list()->add_labels();
        label.set_key(fmt::format("{:0128}", label_index));
        // Twice the limit of a value, which stands in for the maximum of named attachments.
        label.set_value(std::string(512, 'v'));
      }
      creations.push_back(get_admin().create_disk(std::move(disk)));
    }
    for (const auto& record : run_admin(wait_for_all(std::move(creations)))) EXPECT_OK(record);
    for (size_t index = 0; index < disk_count; ++index) {
      clients.push_back(attach(0, get_name(index)).value());
      EXPECT_OK(write_text(clients.back(), text));
    }
  }

  void check_all_disks(const std::string& expected_text) {
    for (size_t index = 0; index < disk_count; ++index) {
      // Only the owner accepts the attachment.
      Status status = absl::AlreadyExistsError("");
      for (size_t node_index = 1; node_index < node_count && absl::IsAlreadyExists(status);
           ++node_index)
        status = check_contents(node_index, get_name(index), expected_text);
      ASSERT_OK(status);
    }
  }

  std::vector<TestClient> clients;

 private:
  static DiskServerOptions make_options() {
    DiskServerOptions options;
    options.max_fold_delay = 1min;
    return options;
  }
};

// The first transaction is slow, so that all others wait for the next one.
template <typename T>
std::vector<T> run_with_slow_etcd(DiskCluster& cluster, std::vector<Task<T>> tasks) {
  cluster.get_etcd().get_options().latency = {100ms, 100ms};
  std::vector<T> results = cluster.run_admin(wait_for_all(std::move(tasks)));
  cluster.get_etcd().get_options() = {};
  return results;
}

TEST(LargeRecordTest, AllDisksAreHandedOver) {
  LargeRecordCluster cluster(get_first_seed());
  std::vector<Task<Result<OwnerResponse>>> releases;
  for (const TestClient& client : cluster.clients) {
    OwnerRequest request;
    request.set_disk_id(get_value(client.get_attachment().get_info().disk_id));
    request.mutable_release()->set_next_node_id(2);
    releases.push_back(call_server_node<OwnerResponse>(cluster.get_node(4).get_context(), NodeId{1},
                                                       owner_request_method, request, 1min));
  }
  for (const auto& response : run_with_slow_etcd(cluster, std::move(releases))) ASSERT_OK(response);
  cluster.check_all_disks(text);
}

TEST(LargeRecordTest, AllDisksAreTakenOverAndRestored) {
  LargeRecordCluster cluster(get_first_seed());
  cluster.get_host(0).kill();
  std::vector<RestoreMember> members;
  members.reserve(disk_count);
  for (size_t index = 0; index < disk_count; ++index)
    members.push_back(OperationCluster::make_member(get_name(index), 0));
  std::vector<Task<Result<OperationRecord>>> operations;
  operations.push_back(
      cluster.get_admin().run_operation("restore", OperationCluster::make_request(members), {}));
  const Result<OperationRecord> record = run_with_slow_etcd(cluster, std::move(operations)).front();
  ASSERT_OK(record);
  ASSERT_EQ(record->state(), OperationRecord::COMMITTED) << record->status_message();
  cluster.check_all_disks(std::string(block_size, 0));
}

}  // namespace
}  // namespace varve::disk
