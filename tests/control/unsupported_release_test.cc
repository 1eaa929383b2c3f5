#include "control/version_upgrade.h"
#include "rpc/frame.h"
#include "runtime/combinators.h"
#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::control {
namespace {

using testing::HasSubstr;

// Releases 0.1.0 and 0.2.0 respond to identify_method as to any unknown method.
Task<Status> refuse_all_requests(std::unique_ptr<Socket> socket) {
  SocketWriter writer;
  writer.start(*socket);
  rpc::write_preamble(writer);
  SocketReader reader(*socket);
  VARVE_CO_RETURN_IF_ERROR(co_await rpc::read_preamble(reader));
  while (true) {
    VARVE_CO_ASSIGN_OR_RETURN(rpc::Frame frame, co_await rpc::read_frame(reader));
    frame.header.status_code = static_cast<int>(StatusCode::kUnimplemented);
    rpc::write_frame(writer, frame.header, ByteSpan());
  }
}

Task<> serve_as_unsupported_release(std::string address) {
  const std::unique_ptr<Listener> listener = Runtime::get_current().listen(address).value();
  while (true) (co_await refuse_all_requests((co_await listener->accept()).value())).IgnoreError();
}

// Node 1 starts this release. Node 2 last ran 0.2.0, and is stopped.
class UnsupportedReleaseTest : public testing::Test {
 protected:
  UnsupportedReleaseTest() {
    cluster_.set_cluster_version(meta::ClusterVersion::v2);
    old_node_.update_record([](meta::NodeRecord& node) { node.set_supported_version(2); });
    EXPECT_OK(cluster_.run(cluster_.start_node(0)));
  }

  void start_old_node() {
    old_node_.get_host().add_runtime().spawn(serve_as_unsupported_release(old_node_.get_address()));
    cluster_.run_for(1s);
  }
  Status start_new_node() {
    SimulatedNode& node = cluster_.get_node(0);
    return cluster_.run(node.call(run_with_timeout(
        1min, exclude_unsupported_releases(node.get_context().meta, node.get_context().rpc,
                                           node.get_id(), "cluster"))));
  }
  std::string get_version_text() {
    return cluster_.get_etcd().get_store().get(meta::cluster_version_key).value;
  }

  SimulatedCluster cluster_{1, 2};
  SimulatedNode& old_node_ = cluster_.get_node(1);
};

TEST_F(UnsupportedReleaseTest, NodeRefusesToStartBesideARunningOne) {
  start_old_node();
  const Status status = start_new_node();
  EXPECT_TRUE(absl::IsFailedPrecondition(status)) << status;
  EXPECT_THAT(status.ToString(), HasSubstr("stop every node"));
  EXPECT_EQ(get_version_text(), "version=2 min_join_version=2");
}

TEST_F(UnsupportedReleaseTest, NodeWaitsForAPausedOne) {
  start_old_node();
  old_node_.get_host().pause();
  EXPECT_TRUE(absl::IsDeadlineExceeded(start_new_node()));
  EXPECT_EQ(get_version_text(), "version=2 min_join_version=2");
}

TEST_F(UnsupportedReleaseTest, StoppedOneCannotStartAgain) {
  EXPECT_OK(start_new_node());
  EXPECT_EQ(get_version_text(), "version=2 min_join_version=4");
}

TEST_F(UnsupportedReleaseTest, StoppedClusterOfVersion1RisesToVersion2) {
  old_node_.update_record([](meta::NodeRecord& node) { node.clear_supported_version(); });
  meta::Transaction removal;
  removal.mutations.push_back({meta::cluster_version_key, std::nullopt});
  cluster_.get_etcd().apply(removal);
  EXPECT_OK(start_new_node());
  EXPECT_EQ(get_version_text(), "version=2 min_join_version=4");
}

TEST_F(UnsupportedReleaseTest, PreviousReleaseMayStillStartEvenIfItIsPaused) {
  cluster_.get_etcd().put("incarnations/2", "nonce");
  ASSERT_OK(cluster_.run(cluster_.start_node(1)));
  old_node_.get_host().pause();
  EXPECT_OK(start_new_node());
  EXPECT_EQ(get_version_text(), "version=2 min_join_version=2");
}

}  // namespace
}  // namespace varve::control
