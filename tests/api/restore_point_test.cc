#include "api/api_cluster.h"

// A timeline suggests a state only if that precedes its burst.

namespace varve::api {
namespace {

using testing::HasSubstr;

class RestorePointTest : public testing::Test {
 protected:
  RestorePointTest() {
    cluster_.create_disk(acme, "sys");
    cluster_.expect_success({"POST", acme + "/groups", R"({"name": "vm", "disks": ["sys"]})"});
    cluster_.write_text("acme/sys", std::string(4096, 'p'));
    cluster_.run_for(40s);
  }

  // Writes incompressible data twice a second.
  void encrypt_for(Duration duration) {
    for (int64_t count = 0; count <= duration / 500ms; ++count) {
      std::string ciphertext(16 * kibibyte, 0);
      for (char& byte : ciphertext) byte = static_cast<char>(cluster_.get_driver().get_random());
      cluster_.write_text("acme/sys", ciphertext);
      cluster_.run_for(500ms);
    }
  }

  nlohmann::json find_group_burst(const std::string& query = "") {
    return cluster_.expect_success({"GET", acme + "/groups/vm/timeline" + query})["bursts"][0];
  }
  nlohmann::json find_disk_burst(const std::string& query = "") {
    const std::string path = acme + "/disks/sys/timeline?rows=1" + query;
    return cluster_.expect_success({"GET", path})["buckets"][0]["bursts"][0];
  }

  ApiCluster cluster_;
};

TEST_F(RestorePointTest, GroupHasNoneIfTheHistoryOfAMemberBeginsAfterTheBurst) {
  encrypt_for(2s);
  const nlohmann::json burst = find_group_burst();
  EXPECT_LT(burst["restore_time"].get<std::string>(), burst["start_time"].get<std::string>());
  cluster_.create_disk(acme, "scratch");
  cluster_.expect_success({"POST", acme + "/groups/vm:add", R"({"disks": ["scratch"]})"});
  EXPECT_EQ(find_group_burst().at("restore_time"), nullptr);
  EXPECT_THAT(find_group_burst().value("no_restore_reason", ""), HasSubstr("'acme/scratch'"));
}

TEST_F(RestorePointTest, RangeThatStartsWithinABurstSuggestsNoStateOfIt) {
  encrypt_for(50s);
  EXPECT_EQ(find_disk_burst("&from_time=5s%20ago")["restore_sequence"], 1);
  encrypt_for(30s);
  EXPECT_EQ(find_disk_burst("&from_time=5s%20ago").at("restore_sequence"), nullptr);
  EXPECT_THAT(find_group_burst("?from_time=5s%20ago").value("no_restore_reason", ""),
              HasSubstr("starts earlier"));
  EXPECT_EQ(find_disk_burst()["restore_sequence"], 1);
}

TEST_F(RestorePointTest, BurstWhoseStartHasExpiredHasNone) {
  cluster_.expect_success({"DELETE", acme + "/groups/vm"});
  cluster_.expect_success({"DELETE", acme + "/disks/sys"});
  cluster_.expect_success({"POST", acme + "/disks",
                           R"({"name": "sys", "size_bytes": 65536, "retention_seconds": 20})"});
  encrypt_for(90s);
  cluster_.expect_success({"PATCH", acme + "/disks/sys", R"({"retention_seconds": 3600})"});
  ASSERT_GT(cluster_.expect_success({"GET", acme + "/disks/sys"})["oldest_sequence"], 0);
  EXPECT_EQ(find_disk_burst().at("restore_sequence"), nullptr);
  EXPECT_THAT(find_disk_burst().value("no_restore_reason", ""), HasSubstr("oldest state"));
}

}  // namespace
}  // namespace varve::api
