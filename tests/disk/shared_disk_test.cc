// The writers of a shared disk, over each route that NBD offers.

#include "disk/nbd_disk_cluster.h"

namespace varve::disk {
namespace {

constexpr const char* owner_address = NbdDiskCluster::owner_address;
constexpr const char* relay_address = NbdDiskCluster::relay_address;
constexpr const char* gateway_address = NbdDiskCluster::gateway_address;

struct SharedDiskCluster : NbdDiskCluster {
  SharedDiskCluster() : NbdDiskCluster(true) {}
};

class SharedDiskTest : public testing::TestWithParam<std::string> {};

INSTANTIATE_TEST_SUITE_P(Routes, SharedDiskTest,
                         testing::Values(owner_address, relay_address, gateway_address));

TEST_P(SharedDiskTest, DelayedWriteOfAClosedConnectionNeverReplacesNewerData) {
  expect_rule_is_necessary(
      "disk.shared_write_needs_connected_client", "the delayed write was applied", []() -> Status {
        SharedDiskCluster cluster;
        auto client = cluster.connect(GetParam());
        cluster.set_delayed(GetParam(), true);
        // The later writes keep the end of the stream from arriving together with the first.
        for (int count = 0; count < 1000; ++count) {
          client->submit({nbd::NbdCommand::write, 0, 0, 3, Buffer::copy_from(to_bytes("old"))},
                         [](const Result<nbd::NbdReply>&) {});
        }
        cluster.run_for(10ms);
        client.reset();
        client = cluster.connect(GetParam() == owner_address ? relay_address : owner_address);
        VARVE_RETURN_IF_ERROR(cluster.write(*client, "new"));
        cluster.set_delayed(GetParam(), false);
        cluster.run_for(10s);
        VARVE_ASSIGN_OR_RETURN(const Buffer data, cluster.run(client->read(0, 3)));
        return to_string_view(data) == "new" ? Status()
                                             : absl::DataLossError("the delayed write was applied");
      });
}

TEST_P(SharedDiskTest, OpenConnectionKeepsWritingBesideNewerOnes) {
  SharedDiskCluster cluster;
  const auto client = cluster.connect(GetParam());
  for (int round = 0; round < 6; ++round) {
    ASSERT_OK(cluster.write(*cluster.connect(owner_address), "new"));
    ASSERT_OK(cluster.write(*client, "old"));
    EXPECT_EQ(to_string_view(cluster.run(client->read(0, 3)).value()), "old");
  }
}

}  // namespace
}  // namespace varve::disk
