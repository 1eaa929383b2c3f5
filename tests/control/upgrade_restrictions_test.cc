#include "control/upgrade_restrictions.h"

#include <google/protobuf/text_format.h>

#include "control/control_methods.h"
#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::control {
namespace {

// One node that accepts every change. Its only disk has retention_ns=100.
class VersionCluster : public SimulatedCluster {
 public:
  VersionCluster(uint32_t hello_version, uint32_t status_version)
      : SimulatedCluster(1, 1, std::bind_front(&VersionCluster::start_service, this)) {
    hello_.set_cluster_version(hello_version);
    response_.mutable_status()->set_cluster_version(status_version);
    response_.mutable_details()->mutable_disk()->set_retention_ns(100);
    EXPECT_OK(run(start_stopped_nodes()));
  }

  StatusCode apply_text(const char* text) {
    admin::Change change;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &change));
    return run(client_.apply_change(change)).status().code();
  }

 private:
  template <typename Message>
  static Task<Result<Message>> return_message(Message message) {
    co_return message;
  }

  Task<Status> start_service(SimulatedNode& node) {
    rpc::RpcServer& server = node.get_rpc_server();
    server.register_message_handler<admin::HelloRequest>(
        hello_method, [this](const auto&) { return return_message(hello_); });
    server.register_message_handler<admin::Query>(
        query_method, [this](const auto&) { return return_message(response_); });
    server.register_message_handler<admin::ChangeRequest>(
        change_method, [](const auto&) { return return_message(admin::ChangeResponse()); });
    co_return Status();
  }

  admin::HelloResponse hello_;
  admin::QueryResponse response_;
  AdminClient client_{get_driver(), nullptr, {.control_addresses = {get_node(0).get_address()}}};
};

TEST(UpgradeRestrictionsTest, RefusesOnlyWhatAnOlderNodeWouldApplyWrongly) {
  for (const auto& [hello_version, status_version] :
       {std::pair(0, 0), {0, 1}, {1, 1}, {0, 2}, {2, 2}}) {
    VersionCluster cluster(hello_version, status_version);
    for (const char* change :
         {"delete_disks { is_image: true is_forced: true }", "delete_disks {}", "replay {}",
          "restore_in_place {}", "change_settings { retention_ns: 99 }"}) {
      EXPECT_EQ(cluster.apply_text(change),
                status_version == 2 ? StatusCode::kOk : StatusCode::kFailedPrecondition)
          << change;
    }
    for (const char* change :
         {"delete_disks { is_forced: true }", "create_disks {}",
          "change_settings { retention_ns: 101 }", "change_settings { max_iops: 1 }"}) {
      EXPECT_EQ(cluster.apply_text(change), StatusCode::kOk) << change;
    }
  }
}

}  // namespace
}  // namespace varve::control
