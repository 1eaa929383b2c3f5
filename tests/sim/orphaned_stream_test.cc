#include <absl/strings/match.h>

#include "log/stream_record.h"
#include "meta/transactions.h"
#include "nbd/nbd_client.h"
#include "sim_harness/node_cluster.h"
#include "support/status_matchers.h"

namespace varve {
namespace {

// Until a new owner has its entries, nobody checks the store's copies of a stream's large writes.
TEST(OrphanedStreamTest, HealthIsDegradedUntilTheStreamIsFolded) {
  expect_rule_is_necessary("control.orphaned_streams_are_degraded", "health is ok", []() -> Status {
    NodeCluster cluster(1, 5);
    cluster.run_for(5s);
    admin::Change change;
    auto& disk = *change.mutable_create_disks()->add_disks();
    disk.set_name("a");
    disk.set_size_bytes(mebibyte);
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.apply_change(change)));
    VARVE_ASSIGN_OR_RETURN(const auto client,
                           cluster.run(nbd::NbdClient::connect(
                               cluster.get_driver(), cluster.draw_nbd_address(false), "a")));
    VARVE_RETURN_IF_ERROR(cluster.run(client->write(0, Buffer::allocate_zeroed(block_size))));
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.check_health()));
    // The first step of a takeover whose new owner then fails.
    const meta::ListResult streams = cluster.get_etcd().get_store().list(log::stream_key_prefix);
    for (const meta::KeyValue& entry : streams.entries) {
      log::StreamRecord stream = meta::parse_versioned<log::StreamRecord>(entry)->value;
      stream.set_is_fenced(true);
      cluster.get_etcd().put(entry.key, stream.SerializeAsString());
    }
    Status status = cluster.run(cluster.check_health());
    if (status.ok()) return absl::DataLossError("the health is ok");
    if (!absl::StrContains(status.message(), "streams of former owners")) return status;
    cluster.run_for(30s);
    return cluster.run(cluster.check_health());
  });
}

}  // namespace
}  // namespace varve
