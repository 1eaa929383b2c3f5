#include "nbd/nbd_client.h"
#include "sim_harness/node_cluster.h"
#include "support/status_matchers.h"

namespace varve {
namespace {

Task<Status> overwrite_block(NodeCluster& cluster) {
  VARVE_CO_ASSIGN_OR_RETURN(
      const auto client,
      co_await nbd::NbdClient::connect(cluster.get_driver(), cluster.draw_nbd_address(false), "a"));
  for (const char* text : {"old", "new"}) {
    VARVE_CO_RETURN_IF_ERROR(co_await client->write(0, Buffer::copy_from(to_bytes(text))));
  }
  co_await client->disconnect();
  co_return Status();
}

TEST(DetachedExpiryTest, HistoryExpiresWithoutACollectionCycle) {
  constexpr Duration retention = 1min;
  NodeCluster cluster(/*seed=*/1, /*node_count=*/5);
  cluster.run_for(10s);
  admin::Change change;
  admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
  disk.set_name("a");
  disk.set_size_bytes(mebibyte);
  disk.set_retention_ns(retention.count());
  ASSERT_OK(cluster.run(cluster.apply_change(change)));
  ASSERT_OK(cluster.run(overwrite_block(cluster)));
  const auto resolve_overwritten_state = [&] {
    admin::Query query;
    query.mutable_resolve_version()->set_name("a");
    query.mutable_resolve_version()->mutable_point()->set_sequence(1);
    return cluster.run(cluster.get_admin().run_query(query)).status();
  };
  cluster.run_for(retention - 2s);
  EXPECT_OK(resolve_overwritten_state());
  cluster.run_for(retention);
  EXPECT_EQ(resolve_overwritten_state().code(), StatusCode::kOutOfRange);
}

}  // namespace
}  // namespace varve
