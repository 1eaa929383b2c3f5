// The known failures of fencing that need the loss of three nodes.

#include "disk/disk_cluster.h"
#include "log/stream_loss.h"
#include "support/known_failure.h"

namespace varve::disk {
namespace {

Status accept_losses(DiskCluster& cluster) {
  for (int pass_count = 0; pass_count < 4; ++pass_count) {
    cluster.run_admin(cluster.get_admin().recover_orphans()).IgnoreError();
    cluster.run_for(3s);
  }
  VARVE_ASSIGN_OR_RETURN(const auto streams,
                         cluster.run_admin(cluster.get_admin().list_lost_streams()));
  if (streams.empty()) return absl::InternalError("no stream is lost");
  for (const LostStream& stream : streams)
    VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().accept_loss(stream.id)));
  return Status();
}

TEST(FencingLimitsTest, AcceptedLossReusesNoSequenceNumber) {
  expect_known_failure("sequence=1 was reused", []() -> Status {
    DiskCluster cluster(1, {.max_fold_delay = 1h});
    VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
    VARVE_ASSIGN_OR_RETURN(const TestClient old_writer, cluster.attach(0, "a"));
    VARVE_RETURN_IF_ERROR(cluster.write_text(old_writer, "old"));
    for (size_t index = 0; index < DiskCluster::node_count; ++index) cluster.get_host(index).kill();
    for (size_t index = 0; index < DiskCluster::node_count; ++index) {
      FileSystem& files = cluster.get_host(index).get_disk();
      VARVE_ASSIGN_OR_RETURN(const auto names, cluster.run(files.list_directory("/data/log")));
      for (const std::string& name : names)
        VARVE_RETURN_IF_ERROR(cluster.run(files.remove_file("/data/log/" + name)));
    }
    VARVE_RETURN_IF_ERROR(cluster.run(cluster.start_stopped_nodes()));
    VARVE_RETURN_IF_ERROR(accept_losses(cluster));
    VARVE_ASSIGN_OR_RETURN(const TestClient new_writer, cluster.attach(1, "a"));
    VARVE_RETURN_IF_ERROR(cluster.write_text(new_writer, "new"));
    return cluster.check_contents(1, "a@1", "new").ok()
               ? absl::DataLossError("sequence=1 was reused")
               : Status();
  });
}

TEST(FencingLimitsTest, RemovedOwnerAcknowledgesNoWriteAfterAnAcceptedLoss) {
  expect_known_failure("the write was acknowledged", []() -> Status {
    DiskCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
    VARVE_ASSIGN_OR_RETURN(const TestClient writer, cluster.attach(0, "a"));
    VARVE_RETURN_IF_ERROR(cluster.write_text(writer, "old"));
    for (const size_t index : {0, 1, 2}) {
      for (const simulator::Host* other :
           {&cluster.get_host(3), &cluster.get_host(4), &cluster.get_etcd().get_host()}) {
        cluster.get_network().partition(cluster.get_host(index), *other);
      }
    }
    for (const size_t index : {0, 1, 2}) {
      cluster.get_node(index).update_record([](meta::NodeRecord& node) {
        node.set_state(meta::NODE_STATE_LOST);
        node.set_is_removed(true);
      });
    }
    // The controller would fence the stream, if three log nodes remained.
    meta::NodeContext& context = cluster.get_node(4).get_context();
    VARVE_ASSIGN_OR_RETURN(const VersionedDisk disk,
                           cluster.run_admin(find_live_disk(context.meta, "a")));
    VARVE_RETURN_IF_ERROR(cluster.run_admin(
        log::find_stream_loss(context, StreamId{disk.value.owner_stream_id()}, {})));
    VARVE_RETURN_IF_ERROR(accept_losses(cluster));
    return cluster.write_text(writer, "new").ok()
               ? absl::DataLossError("the write was acknowledged")
               : Status();
  });
}

}  // namespace
}  // namespace varve::disk
