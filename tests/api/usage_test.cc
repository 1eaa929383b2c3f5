// Usage, latency and the history quota.

#include "api/api_cluster.h"
#include "disk/catalog/removed_disks.h"
#include "nbd/nbd_client.h"

namespace varve::api {
namespace {

using nlohmann::json;

class UsageCluster : public ApiCluster {
 public:
  json get_usage() {
    run_for(2s);  // A query samples the disks at most once per second.
    return expect_success({"GET", acme + "/usage", "", "", "", api_node_index});
  }
  json get_disk(const std::string& name) {
    return expect_success({"GET", acme + "/disks/" + name, "", "", "", api_node_index});
  }
  void restore_in_place(const std::string& name) {
    expect_success(
        {"POST", acme + "/disks/" + name + ":restore", R"({"sequence": 0, "in_place": true})"});
  }
  void set_history_quota(uint64_t byte_count) {
    expect_success({"PATCH", acme, json{{"max_history_bytes", byte_count}}.dump()});
  }

  std::unique_ptr<nbd::NbdClient> connect(const std::string& export_name, size_t node_index = 0) {
    const std::string address = get_host(node_index).get_name() + ":10809";
    auto client = run(nbd::NbdClient::connect(get_driver(), address, export_name)).value();
    run_for(20ms);  // The first disk of a stream does not wait for its read of the verdicts.
    return client;
  }
  void read_blocks(nbd::NbdClient& client, int count) {
    for (int index = 0; index < count; ++index) EXPECT_OK(run(client.read(0, block_size)));
  }
  // Writes size_bytes at offset zero, on a new connection.
  Status write_bytes(const std::string& export_name, uint64_t size_bytes) {
    const auto client = connect(export_name);
    const Status status =
        run(client->write(0, Buffer::copy_from(to_bytes(std::string(size_bytes, 'x')))));
    run(client->disconnect());
    return status;
  }
  // Long enough for a fold, a verdict, and the owners to read it.
  void wait_for_verdict() { run_for(30s); }

  size_t api_node_index = 0;
};

class UsageTest : public testing::Test {
 protected:
  UsageCluster cluster_;
};

TEST_F(UsageTest, CountsRequestsAndByteHoursPerDiskAndKeepsThoseOfPurgedDisks) {
  cluster_.create_disk(acme, "a", 4 * mebibyte);
  cluster_.create_disk(acme, "b");
  cluster_.create_disk("/v1/projects/default", "other");
  EXPECT_OK(cluster_.write_bytes("other", mebibyte));
  for (int index = 0; index < 3; ++index) EXPECT_OK(cluster_.write_bytes("acme/a", 8192));
  EXPECT_OK(cluster_.read_text("acme/b", 100));
  cluster_.run_for(30s);
  const json first = cluster_.get_usage();
  EXPECT_EQ(first["write_requests"], 3);
  EXPECT_EQ(first["written_bytes"], 3 * 8192);
  EXPECT_EQ(first["history_bytes"], 3 * 8192);
  EXPECT_EQ(first["read_requests"], 1);
  EXPECT_EQ(first["read_bytes"], 100);
  EXPECT_EQ(first["provisioned_bytes"], 5 * mebibyte);
  ASSERT_EQ(first["disks"].size(), 2);
  for (const json& disk : first["disks"])
    EXPECT_EQ(disk["write_requests"], disk["name"] == "a" ? 3 : 0) << disk;

  cluster_.run_for(34s);
  const json second = cluster_.get_usage();
  const auto get_increase = [&](const char* key) {
    return second[key].get<double>() - first[key].get<double>();
  };
  EXPECT_NEAR(get_increase("provisioned_byte_hours") / (5 * mebibyte), 0.01, 0.0005);
  EXPECT_NEAR(get_increase("history_byte_hours") / (3 * 8192), 0.01, 0.0005);

  const json page = cluster_.expect_success({"GET", acme + "/usage?page_size=1"});
  const json next_page = cluster_.expect_success(
      {"GET", acme + "/usage?page_size=1&page_token=" + page.value("next_page_token", "")});
  EXPECT_EQ(page["disks"][0]["id"], first["disks"][0]["id"]);
  EXPECT_EQ(next_page["disks"][0]["id"], first["disks"][1]["id"]);
  EXPECT_TRUE(next_page["next_page_token"].is_null());

  cluster_.expect_success({"DELETE", acme + "/disks/a"});
  EXPECT_EQ(cluster_.get_usage()["history_bytes"], 3 * 8192);
  cluster_.expect_success({"POST", acme + "/disks/a:purge"});
  const json last = cluster_.get_usage();
  EXPECT_EQ(last["disks"].size(), 1);
  EXPECT_EQ(last["write_requests"], 3);
  EXPECT_EQ(last["history_bytes"], 0);
  EXPECT_EQ(last["provisioned_bytes"], mebibyte);
  EXPECT_GT(last["provisioned_byte_hours"], second["provisioned_byte_hours"]);
}

TEST(UsageRuleTest, RequestsAfterTheLastSampleOfARemovedDiskAreCountedOnce) {
  expect_rule_is_necessary("disk.removal_keeps_usage", "usage=", [] {
    UsageCluster cluster;
    for (const std::string name : {"purged", "expired", "unsampled"}) {
      cluster.expect_success(
          {"POST", acme + "/disks",
           json{{"name", name}, {"size_bytes", mebibyte}, {"retention_seconds", 5}}.dump()});
      if (name != "unsampled") cluster.get_usage();
      EXPECT_OK(cluster.write_bytes("acme/" + name, 8192));
      EXPECT_OK(cluster.read_text("acme/" + name, 100));
      const std::string path = fmt::format("{}/disks/{}", acme, name);
      cluster.expect_success({"DELETE", path});
      if (name == "expired") {
        EXPECT_TRUE(cluster.run_until([&] { return cluster.count_keys("disks/") == 0; }, 4min));
      } else {
        cluster.expect_success({"POST", path + ":purge"});
      }
    }
    // The node that counts the last disk fails before it removes that disk's key.
    cluster.run_for(2s);
    cluster.set_commit_fault("usage/", [&] {
      cluster.schedule_after(0s, [&] { cluster.get_host(1).kill(); });
      return simulator::CommitFault::lose_reply;
    });
    cluster.call({"GET", acme + "/usage", "", "", "", 1});
    for (int report_count = 0; report_count < 3; ++report_count) {
      const json usage = cluster.get_usage();
      if (usage["write_requests"] != 3 || usage["written_bytes"] != 3 * 8192 ||
          usage["read_requests"] != 3 || !usage["disks"].empty() || usage["history_bytes"] != 0) {
        return make_error(StatusCode::kInternal, "usage={}", usage.dump());
      }
    }
    EXPECT_EQ(cluster.count_keys(disk::removed_disk_key_prefix), 0);
    return Status();
  });
}

TEST_F(UsageTest, LaterProjectOfTheSameNameIsNotChargedForARemovedDisk) {
  cluster_.create_disk(acme, "a");
  EXPECT_OK(cluster_.write_bytes("acme/a", 8192));
  cluster_.expect_success({"DELETE", acme + "/disks/a"});
  cluster_.expect_success({"POST", acme + "/disks/a:purge"});
  cluster_.expect_success({"DELETE", acme});
  cluster_.expect_success({"POST", "/v1/projects", R"({"name": "acme"})"});
  EXPECT_EQ(cluster_.get_usage()["write_requests"], 0);
}

TEST(UsageRuleTest, ReadsAreCountedOnceAcrossATakeoverAndAMove) {
  expect_rule_is_necessary("control.usage_follows_epochs", "read_requests=", [] {
    UsageCluster cluster;
    cluster.api_node_index = 4;
    cluster.create_disk(acme, "a");
    auto client = cluster.connect("acme/a", 0);
    cluster.read_blocks(*client, 20);
    EXPECT_EQ(cluster.get_usage()["read_requests"], 20);
    cluster.get_host(0).kill();
    client = cluster.connect("acme/a", 1);
    cluster.read_blocks(*client, 3);
    cluster.run(client->disconnect());
    const json after_takeover = cluster.get_usage()["read_requests"];
    client = cluster.connect("acme/a", 1);
    cluster.read_blocks(*client, 2);
    cluster.run(client->disconnect());
    cluster.run_for(30s);
    client = cluster.connect("acme/a", 2);
    cluster.read_blocks(*client, 1);
    const json after_move = cluster.get_usage()["read_requests"];
    if (after_takeover == 23 && after_move == 26) return Status();
    return make_error(StatusCode::kInternal, "read_requests={}, then {}", after_takeover.dump(),
                      after_move.dump());
  });
}

TEST_F(UsageTest, CountsReadsOfASuccessorThatHasReleasedTheDisk) {
  cluster_.api_node_index = 4;
  cluster_.create_disk(acme, "a");
  auto client = cluster_.connect("acme/a", 0);
  cluster_.read_blocks(*client, 20);
  ASSERT_EQ(cluster_.get_usage()["read_requests"], 20);
  cluster_.get_host(0).kill();
  client = cluster_.connect("acme/a", 1);
  cluster_.read_blocks(*client, 3);
  cluster_.run(client->disconnect());
  cluster_.run_for(30s);
  EXPECT_EQ(cluster_.get_usage()["read_requests"], 23);
}

TEST_F(UsageTest, CountsRecordedReadsBetweenTwoTakeoversThatNoSampleSeparates) {
  cluster_.api_node_index = 4;
  cluster_.create_disk(acme, "a");
  auto client = cluster_.connect("acme/a", 0);
  cluster_.read_blocks(*client, 20);
  ASSERT_EQ(cluster_.get_usage()["read_requests"], 20);
  cluster_.get_host(0).kill();
  client = cluster_.connect("acme/a", 1);
  cluster_.read_blocks(*client, 3);
  cluster_.run(client->disconnect());
  cluster_.run_for(30s);
  client = cluster_.connect("acme/a", 2);
  cluster_.get_host(2).kill();
  client = cluster_.connect("acme/a", 3);
  cluster_.read_blocks(*client, 2);
  const json usage = cluster_.get_usage();
  EXPECT_EQ(usage["read_requests"], 25);
  EXPECT_EQ(usage["read_bytes"], 25 * block_size);
}

TEST_F(UsageTest, ControllerRecordsUsageAndWritesNothingForIdleDisks) {
  cluster_.create_disk(acme, "a");
  EXPECT_OK(cluster_.read_text("acme/a", 100));
  cluster_.run_for(310s);
  ASSERT_EQ(cluster_.count_keys("usage/"), 1);
  const auto get_revision = [&] {
    return cluster_.get_etcd().get_store().list("usage/").entries.at(0).revision;
  };
  const meta::Revision revision = get_revision();
  cluster_.expect_success({"GET", acme + "/usage"});
  EXPECT_EQ(get_revision(), revision);

  cluster_.expect_success({"DELETE", acme + "/disks/a"});
  cluster_.expect_success({"POST", acme + "/disks/a:purge"});
  EXPECT_EQ(cluster_.get_usage()["read_requests"], 1);
  cluster_.expect_success({"DELETE", acme});
  cluster_.expect_success({"POST", "/v1/projects", R"({"name": "acme"})"});
  EXPECT_EQ(cluster_.get_usage()["read_requests"], 0);
  cluster_.run_for(310s);
  EXPECT_EQ(cluster_.count_keys("usage/"), 0);
}

TEST_F(UsageTest, ThrottledDiskDiffersFromAHealthyOne) {
  cluster_.create_disk(acme, "healthy");
  cluster_.create_disk(acme, "idle");
  cluster_.expect_success(
      {"POST", acme + "/disks", R"({"name": "limited", "size_bytes": 4096, "max_iops": 10})"});
  const auto limited_client = cluster_.connect("acme/limited");
  const auto healthy_client = cluster_.connect("acme/healthy");
  const auto idle_client = cluster_.connect("acme/idle");
  for (int index = 0; index < 110; ++index) {
    cluster_.read_blocks(*limited_client, 1);
    EXPECT_OK(cluster_.run(healthy_client->write(0, Buffer::copy_from(to_bytes("text")))));
  }
  const json limited = cluster_.get_disk("limited");
  EXPECT_GT(limited["throttled_fraction"], 0.7) << limited;
  EXPECT_NEAR(limited["read_p50_seconds"].get<double>(), 0.1, 0.025);
  EXPECT_NEAR(limited["queue_depth"].get<double>(), 0.9, 0.2);
  EXPECT_TRUE(limited["write_p50_seconds"].is_null());
  const json healthy = cluster_.get_disk("healthy");
  EXPECT_EQ(healthy["throttled_fraction"], 0);
  EXPECT_GT(healthy["write_p50_seconds"], 0);
  EXPECT_LT(healthy["write_p50_seconds"], 0.02);

  admin::Query query;
  query.mutable_list_busy_disks();
  const auto response = cluster_.run(cluster_.get_admin().run_query(query));
  ASSERT_OK(response);
  std::vector<std::string> names;
  for (const admin::Disk& disk : response->disks()) names.push_back(disk.name());
  EXPECT_THAT(names, testing::UnorderedElementsAre("acme/limited", "acme/healthy"));
  query.mutable_list_busy_disks()->set_project_name("default");
  EXPECT_EQ(cluster_.run(cluster_.get_admin().run_query(query))->disks_size(), 0);
}

TEST_F(UsageTest, FloodOfHistoryStopsOnlyTheDiskAboveItsShare) {
  cluster_.set_history_quota(2 * mebibyte);
  cluster_.create_disk(acme, "flood");
  cluster_.create_disk(acme, "quiet");
  cluster_.create_disk("/v1/projects/default", "other");
  for (const uint64_t size_bytes : {mebibyte, mebibyte, 64 * kibibyte}) {
    EXPECT_OK(cluster_.write_bytes("acme/flood", size_bytes));
    EXPECT_OK(cluster_.write_bytes("other", mebibyte));
  }
  cluster_.wait_for_verdict();
  const auto client = cluster_.connect("acme/flood");
  const MonotonicTime start_time = cluster_.get_driver().get_monotonic_time();
  const Buffer payload = Buffer::copy_from(to_bytes(std::string(mebibyte / 2, 'y')));
  for (int index = 0; index < 3; ++index) EXPECT_OK(cluster_.run(client->write(0, payload)));
  EXPECT_GE(cluster_.get_driver().get_monotonic_time() - start_time, 1s);
  EXPECT_EQ(cluster_.get_disk("flood")["history_quota_state"], "throttled");

  cluster_.wait_for_verdict();
  EXPECT_TRUE(absl::IsResourceExhausted(cluster_.run(client->write(0, payload))));
  EXPECT_OK(cluster_.run(client->call({.command = nbd::NbdCommand::trim, .length = 4096})));
  EXPECT_OK(cluster_.run(client->read(0, 4096)));
  EXPECT_OK(cluster_.write_bytes("acme/quiet", 4096));
  EXPECT_OK(cluster_.write_bytes("other", mebibyte));
  EXPECT_EQ(cluster_.get_disk("flood")["oldest_sequence"], 0);
  const json usage = cluster_.get_usage();
  EXPECT_EQ(usage["history_quota_state"], "refused");
  EXPECT_EQ(usage["history_share_bytes"], mebibyte);
  cluster_.run(client->disconnect());
  EXPECT_THAT(cluster_.call({"POST", acme + "/disks/quiet:replay",
                             R"({"onto": "flood", "from_sequence": 1, "to_sequence": 1})"}),
              HasStatus(403));

  cluster_.set_history_quota(0);
  cluster_.wait_for_verdict();
  EXPECT_OK(cluster_.write_bytes("acme/flood", 4096));
  EXPECT_EQ(cluster_.count_keys("history_verdicts/"), 0);
}

TEST_F(UsageTest, WritesResumeOnceTheHistoryHasExpired) {
  cluster_.set_history_quota(mebibyte);
  cluster_.expect_success({"POST", acme + "/disks",
                           R"({"name": "a", "size_bytes": 1048576, "retention_seconds": 60})"});
  const auto client = cluster_.connect("acme/a");
  const Buffer payload = Buffer::copy_from(to_bytes(std::string(mebibyte, 'y')));
  for (int index = 0; index < 2; ++index) EXPECT_OK(cluster_.run(client->write(0, payload)));
  cluster_.wait_for_verdict();
  EXPECT_TRUE(absl::IsResourceExhausted(cluster_.run(client->write(0, payload))));
  cluster_.run_for(150s);
  EXPECT_OK(cluster_.run(client->write(0, payload)));
}

TEST(UsageRuleTest, DeletingAFloodedDiskFreesNoQuota) {
  expect_rule_is_necessary("disk.deleted_disks_lower_the_share", "was accepted", [] {
    UsageCluster cluster;
    cluster.set_history_quota(mebibyte);
    cluster.create_disk(acme, "a", 2 * mebibyte);
    EXPECT_OK(cluster.write_bytes("acme/a", 2 * mebibyte));
    cluster.expect_success({"DELETE", acme + "/disks/a"});
    cluster.wait_for_verdict();
    cluster.create_disk(acme, "b");
    return absl::IsResourceExhausted(cluster.write_bytes("acme/b", 4096))
               ? Status()
               : absl::InternalError("a write to a new disk was accepted");
  });
}

Status restore_twice_beyond_the_quota(bool uses_operation) {
  UsageCluster cluster;
  const auto restore = [&] {
    admin::Change change;
    admin::Version& version = *change.mutable_restore_in_place()->mutable_version();
    version.set_name("acme/a");
    version.mutable_point()->set_sequence(0);
    if (!uses_operation) {
      EXPECT_OK(cluster.run(cluster.apply_change(change)));
      return;
    }
    cluster.expect_success(
        {"POST", acme + "/disks/a:restore", R"({"sequence": 0, "in_place": true})"});
  };
  cluster.set_history_quota(mebibyte);
  cluster.create_disk(acme, "a");
  restore();  // Within the quota, it uses up no allowance.
  for (int index = 0; index < 2; ++index) EXPECT_OK(cluster.write_bytes("acme/a", mebibyte));
  cluster.wait_for_verdict();
  EXPECT_TRUE(absl::IsResourceExhausted(cluster.write_bytes("acme/a", 4096)));
  restore();
  for (int index = 0; index < 2; ++index) {
    EXPECT_OK(cluster.write_bytes("acme/a", mebibyte / 2));
    cluster.wait_for_verdict();
  }
  EXPECT_TRUE(absl::IsResourceExhausted(cluster.write_bytes("acme/a", 4096)));
  restore();
  return cluster.write_bytes("acme/a", 4096).ok() ? absl::InternalError("a second allowance")
                                                  : Status();
}

TEST(UsageRuleTest, RestoredDiskGetsOneAllowanceOfItsSize) {
  EXPECT_OK(restore_twice_beyond_the_quota(/*uses_operation=*/false));
  expect_rule_is_necessary("disk.one_allowance_per_retention", "a second allowance",
                           [] { return restore_twice_beyond_the_quota(/*uses_operation=*/true); });
}

TEST(UsageRuleTest, NewDiskOrCloneGetsNoAllowance) {
  expect_rule_is_necessary("disk.allowance_is_at_most_stored_bytes", "was accepted", [] {
    UsageCluster cluster;
    cluster.set_history_quota(mebibyte);
    cluster.create_disk(acme, "a", 2 * mebibyte);
    EXPECT_OK(cluster.write_bytes("acme/a", 2 * mebibyte));
    cluster.expect_success({"POST", acme + "/images", R"({"name": "i", "source": "a"})"});
    cluster.wait_for_verdict();
    cluster.create_disk(acme, "new");
    cluster.expect_success({"POST", acme + "/disks", R"({"name": "clone", "source": "i"})"});
    cluster.expect_success({"POST", acme + "/disks/a:restore", R"({"sequence": 1, "as": "copy"})"});
    for (const std::string name : {"new", "clone", "copy"}) {
      cluster.restore_in_place(name);
      if (!absl::IsResourceExhausted(cluster.write_bytes("acme/" + name, 4096)))
        return make_error(StatusCode::kInternal, "a write to '{}' was accepted", name);
    }
    return Status();
  });
}

TEST_F(UsageTest, AllowanceIsAtMostWhatTheDiskHasStored) {
  cluster_.set_history_quota(mebibyte / 2);
  cluster_.create_disk(acme, "a", 64 * mebibyte);
  EXPECT_OK(cluster_.write_bytes("acme/a", mebibyte));
  cluster_.wait_for_verdict();
  cluster_.restore_in_place("a");
  EXPECT_OK(cluster_.write_bytes("acme/a", mebibyte));
  cluster_.wait_for_verdict();
  EXPECT_TRUE(absl::IsResourceExhausted(cluster_.write_bytes("acme/a", 4096)));
}

TEST_F(UsageTest, ShortenedRetentionYieldsNoSecondAllowance) {
  const auto set_retention = [&](int seconds) {
    cluster_.expect_success(
        {"PATCH", acme + "/disks/a", json{{"retention_seconds", seconds}}.dump()});
  };
  cluster_.set_history_quota(mebibyte / 2);
  cluster_.create_disk(acme, "a");
  set_retention(3600);
  EXPECT_OK(cluster_.write_bytes("acme/a", mebibyte));
  cluster_.wait_for_verdict();
  set_retention(45);
  cluster_.restore_in_place("a");
  set_retention(3600);
  EXPECT_OK(cluster_.write_bytes("acme/a", mebibyte));
  cluster_.run_for(60s);
  cluster_.restore_in_place("a");
  EXPECT_TRUE(absl::IsResourceExhausted(cluster_.write_bytes("acme/a", 4096)));
}

TEST_F(UsageTest, UnownedDiskHasTheQuotaStateOfItsNextWrite) {
  cluster_.create_disk(acme, "flood");
  cluster_.create_disk(acme, "quiet");
  EXPECT_OK(cluster_.write_bytes("acme/flood", mebibyte));
  cluster_.set_history_quota(mebibyte / 2);
  cluster_.run_for(60s);
  const json flood = cluster_.get_disk("flood");
  ASSERT_TRUE(flood["owner"].is_null()) << flood;
  EXPECT_EQ(flood["history_quota_state"], "refused");
  const json page = cluster_.expect_success({"GET", acme + "/disks?activity=true"});
  ASSERT_EQ(page["disks"].size(), 2);
  for (const json& disk : page["disks"])
    EXPECT_EQ(disk["history_quota_state"], disk["name"] == "flood" ? "refused" : "ok");
  cluster_.restore_in_place("flood");
  cluster_.run_for(60s);
  EXPECT_EQ(cluster_.get_disk("flood")["history_quota_state"], "ok");
}

TEST_F(UsageTest, DataThatOnlySnapshotsAndImagesRetainCounts) {
  cluster_.expect_success({"POST", acme + "/disks",
                           R"({"name": "a", "size_bytes": 1048576, "retention_seconds": 20})"});
  EXPECT_OK(cluster_.write_bytes("acme/a", mebibyte));
  EXPECT_OK(cluster_.write_bytes("acme/a", 8192));
  cluster_.expect_success({"POST", acme + "/disks/a/snapshots", R"({"name": "s", "sequence": 1})"});
  cluster_.expect_success({"POST", acme + "/disks/a/snapshots", R"({"name": "t"})"});
  EXPECT_OK(cluster_.write_bytes("acme/a", 4096));
  cluster_.run_for(120s);
  const json usage = cluster_.get_usage();
  EXPECT_EQ(usage["snapshot_bytes"], 8192 + 4096);
  EXPECT_EQ(usage["history_bytes"], 8192 + 4096);
  cluster_.set_history_quota(8192);
  cluster_.wait_for_verdict();
  EXPECT_TRUE(absl::IsResourceExhausted(cluster_.write_bytes("acme/a", 4096)));

  cluster_.expect_success({"POST", acme + "/images", R"({"name": "i", "source": "a"})"});
  EXPECT_GE(cluster_.get_usage()["history_bytes"], mebibyte + 8192 + 4096);
}

// The tenant overwrites its disk once per retention, and keeps each content by restoring it.
Status keep_contents_by_restores() {
  constexpr uint64_t size_bytes = 64 * kibibyte;
  UsageCluster cluster;
  cluster.set_history_quota(3 * size_bytes);
  cluster.expect_success(
      {"POST", acme + "/disks",
       json{{"name", "a"}, {"size_bytes", size_bytes}, {"retention_seconds", 60}}.dump()});
  std::vector<uint64_t> sequences;
  while (sequences.size() < 9) {
    const Status status = cluster.write_bytes("acme/a", size_bytes);
    if (absl::IsResourceExhausted(status)) return sequences.size() >= 3 ? Status() : status;
    VARVE_RETURN_IF_ERROR(status);
    sequences.push_back(cluster.get_disk("a")["last_sequence"]);
    for (int renewal_count = 0; renewal_count < 3; ++renewal_count) {
      cluster.run_for(25s);
      for (uint64_t& sequence : sequences) {
        sequence = cluster.expect_success(
            {"POST", acme + "/disks/a:restore",
             json{{"sequence", sequence}, {"in_place", true}}.dump()})["last_sequence"];
      }
    }
  }
  return absl::InternalError("the history has three times the quota");
}

TEST(UsageRuleTest, StatesThatOnlyRestoresRetainCount) {
  expect_rule_is_necessary("disk.quota_counts_restored_states", "three times",
                           keep_contents_by_restores);
}

TEST(UsageRuleTest, RetainedStatesBeyondTheQuotaEndTheAllowances) {
  expect_rule_is_necessary("disk.retained_states_end_allowances", "three times",
                           keep_contents_by_restores);
}

}  // namespace
}  // namespace varve::api
