// What clients and other commands see of an operation.

#include <gmock/gmock.h>

#include "disk/catalog/catalog_index.h"
#include "disk/operations/operation_cluster.h"
#include "meta/time/clock_errors.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

using testing::HasSubstr;

const auto make_member = [](auto... arguments) {
  return OperationCluster::make_member(arguments...);
};

// Runs task on the driver, beside the test.
template <typename T>
class BackgroundTask {
 public:
  explicit BackgroundTask(Task<T> task) {
    tasks_.spawn(store_result(std::move(task), result_, is_done_));
  }

  bool is_done() const { return result_.has_value(); }
  T wait_for_result(DiskCluster& cluster) {
    EXPECT_TRUE(cluster.run_until([&] { return is_done(); }));
    return result_.value();
  }

 private:
  std::optional<T> result_;
  Condition is_done_;
  TaskGroup tasks_;
};

Task<Status> write_guest_text(OperationCluster& cluster, size_t disk_index) {
  const std::string text = "guest";
  co_return co_await cluster.submit_and_wait(cluster.get_client(disk_index),
                                             {.length = static_cast<uint32_t>(text.size()),
                                              .payload = to_bytes(text),
                                              .request_number = disk_index == 0 ? 3U : 0U});
}

class OperationTest : public testing::Test, public OperationCluster {
 protected:
  OperationReport read_report() {
    return run_admin(read_operation_report(get_meta(), operation_id)).value();
  }
};

TEST_F(OperationTest, RestoresEveryMemberAndReportsItsSequence) {
  ASSERT_OK(run_operation(make_default_request()));
  EXPECT_OK(check_all_or_none());
  std::vector<std::string> results;
  const OperationReport report = read_report();
  for (const MemberResult& member : report.result().members())
    results.push_back(fmt::format("{}@{}", member.name(), member.last_sequence()));
  EXPECT_THAT(results, testing::ElementsAre("a@3", "b@3", "c@3", "new@0"));
  EXPECT_OK(check_contents(2, "b@2", make_text("b", "later")));
}

TEST_F(OperationTest, OwnerServesTheRestoredDiskOnlyToNewClients) {
  ASSERT_OK(run_operation(make_default_request()));
  EXPECT_TRUE(absl::IsPermissionDenied(read_text(get_client(1), 0, block_size).status()));
  const TestClient client = attach(1, "b").value();
  EXPECT_EQ(read_text(client, 0, block_size).value(), make_text("b", "first"));
  ASSERT_OK(write_text(client, "unfolded"));
  get_host(1).kill();
  EXPECT_OK(check_contents(2, "b", "unfolded"));
  EXPECT_EQ(get_last_sequence("b").value(), SequenceNumber{4});
  EXPECT_OK(check_contents(2, "b@3", make_text("b", "first")));
}

TEST_F(OperationTest, RepeatedIdReturnsTheFirstResultAndRefusesAnotherRequest) {
  ASSERT_OK(run_operation(make_default_request()));
  ASSERT_OK(run_operation(make_default_request()));
  EXPECT_THAT(run_operation(make_request({make_member("a", 2)})).ToString(),
              HasSubstr("has another request"));
  EXPECT_OK(check_all_or_none());
}

TEST_F(OperationTest, CancelledIdCannotStart) {
  ASSERT_OK(run_admin(get_admin().cancel_operation(operation_id)));
  EXPECT_TRUE(absl::IsCancelled(run_operation(make_default_request())));
  EXPECT_OK(check_all_or_none());
}

TEST_F(OperationTest, NamesEveryBadMemberAndChangesNothing) {
  ASSERT_OK(create_disk("deleted"));
  ASSERT_OK(run_admin(get_admin().delete_disk("deleted")));
  EXPECT_FALSE(run_operation(make_request({make_member("a", 1), make_member("absent", 0),
                                           make_member("b", 3), make_member("a", 2),
                                           make_member("c", 1, "b"), make_member("deleted", 0)}))
                   .ok());
  std::vector<std::string> errors;
  const OperationRecord record = get_operation();
  for (const MemberError& error : record.member_errors())
    errors.push_back(fmt::format("{}: {}", error.member_index(), error.status_message()));
  EXPECT_THAT(errors, testing::ElementsAre(HasSubstr("1: no disk"), HasSubstr("2: sequence 3"),
                                           HasSubstr("3: 'a' is restored twice"),
                                           HasSubstr("4: a disk or image named 'b'"),
                                           HasSubstr("5: 'deleted' is deleted")));
  EXPECT_OK(check_all_or_none());
}

TEST_F(OperationTest, WriterAbortsAnUnforcedOperationWhichFencesNobody) {
  const TestClient reader = attach(2, "c").value();
  OperationRequest request = make_default_request();
  request.set_is_forced(false);
  EXPECT_THAT(run_operation(request).ToString(), HasSubstr("--force"));
  EXPECT_EQ(get_operation().member_errors_size(), 2);
  EXPECT_OK(check_all_or_none());
  EXPECT_OK(write_text(reader, "guest"));
  EXPECT_OK(run(write_guest_text(*this, 0)));
}

TEST_F(OperationTest, UnownedDiskKeepsItsWriterWhoseGatewayIsAway) {
  detach(get_client(0));
  run_for(DiskServerOptions().resumption_timeout + 1min);
  ASSERT_EQ(run_admin(find_live_disk(get_meta(), "a")).value().value.owner_stream_id(), 0);
  EXPECT_THAT(run_operation(make_request({make_member("a", 1)}, /*is_forced=*/false)).ToString(),
              HasSubstr("--force"));
}

TEST_F(OperationTest, AbortOnlyDelaysTheWritesOfRunningClients) {
  start_operation(make_default_request());
  hold_decision();
  BackgroundTask gateway_write(write_guest_text(*this, 0));
  BackgroundTask direct_write(write_guest_text(*this, 1));
  run_for(20s);
  EXPECT_FALSE(gateway_write.is_done() || direct_write.is_done());
  run_for(15s);
  ASSERT_TRUE(gateway_write.is_done() && direct_write.is_done());
  EXPECT_OK(gateway_write.wait_for_result(*this));
  EXPECT_OK(direct_write.wait_for_result(*this));
  release_commits();
  ASSERT_OK(wait_until_finished());
  EXPECT_EQ(get_operation().state(), OperationRecord::ABORTED);
  EXPECT_OK(check_state("a", "guest"));
  EXPECT_OK(check_state("c", make_text("c", "later")));
}

TEST_F(OperationTest, AbortedCreationHidesNoDeletedDisk) {
  ASSERT_OK(create_disk("new", DiskVersion{"c", {}}));
  ASSERT_OK(run_admin(get_admin().delete_disk("new")));
  start_operation(make_default_request());
  hold_decision();
  ASSERT_OK(run_admin(get_admin().cancel_operation(operation_id)));
  release_commits();
  ASSERT_OK(run_admin(get_admin().undelete_disk("new")));
  EXPECT_OK(check_state("new", make_text("c", "later")));
}

TEST_F(OperationTest, OtherChangesOfAMemberFollowTheDecision) {
  start_operation(make_default_request());
  hold_decision();
  SimulatedNode& node = get_node(node_count - 1);
  BackgroundTask resize(node.call(get_admin().resize_disk("b", 2 * test_disk_size)));
  BackgroundTask deletion(node.call(get_admin().delete_disk("c")));
  BackgroundTask creation(node.call(get_admin().create_disk(make_new_disk("new", block_size))));
  run_for(1s);
  EXPECT_FALSE(resize.is_done() || deletion.is_done() || creation.is_done());
  release_commits();
  EXPECT_EQ(resize.wait_for_result(*this).value(), SequenceNumber{4});
  EXPECT_OK(deletion.wait_for_result(*this));
  EXPECT_TRUE(absl::IsAlreadyExists(creation.wait_for_result(*this).status()));
  for (const char* name : disk_names) EXPECT_OK(check_state(name, make_text(name, "first")));
}

TEST(OperationConflictTest, OperationsThatShareDisksNeitherDeadlockNorMix) {
  size_t abort_count = 0;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    OperationCluster cluster(seed);
    const auto start = [&](size_t node_index, uint64_t sequence) {
      return cluster.get_node(node_index)
          .call(cluster.get_admin(node_index)
                    .run_operation(fmt::format("to-{}", sequence),
                                   OperationCluster::make_request({make_member("a", sequence),
                                                                   make_member("b", sequence),
                                                                   make_member("c", sequence)})));
    };
    BackgroundTask first(start(2, 1));
    BackgroundTask second(start(3, 2));
    cluster.run_for(5s);
    ASSERT_TRUE(first.is_done() && second.is_done()) << "seed=" << seed;
    uint64_t last_sequence = 2;
    for (const auto& record : {first.wait_for_result(cluster), second.wait_for_result(cluster)}) {
      if (record.value().state() == OperationRecord::COMMITTED) {
        ++last_sequence;
      } else {
        EXPECT_THAT(record->status_message(), HasSubstr("' is restoring '"));
        ++abort_count;
      }
    }
    const bool is_first = cluster.check_state("a", OperationCluster::make_text("a", "first")).ok();
    for (const char* name : OperationCluster::disk_names) {
      EXPECT_EQ(cluster.get_last_sequence(name).value(), SequenceNumber{last_sequence});
      EXPECT_OK(cluster.check_state(
          name, OperationCluster::make_text(name, is_first ? "first" : "later")));
    }
  }
  EXPECT_GT(abort_count, 0);
}

TEST_F(OperationTest, RestoresMoreDisksThanOneTransactionHolds) {
  constexpr size_t disk_count = 300;
  std::vector<RestoreMember> creations;
  std::vector<RestoreMember> restores;
  for (size_t index = 0; index < disk_count; ++index) {
    creations.push_back(make_member("a", 1 + index % 2, fmt::format("clone-{}", index)));
    restores.push_back(make_member(creations.back().new_name(), 0));
  }
  ASSERT_OK(run_operation(make_request(creations), "creation"));
  const meta::Revision revision = get_etcd().get_store().get_revision();
  ASSERT_OK(run_operation(make_request(restores)));
  EXPECT_LT(get_value(get_etcd().get_store().get_revision()) - get_value(revision), disk_count / 3);
  EXPECT_EQ(read_report().result().members_size(), disk_count);
  EXPECT_EQ(get_last_sequence("clone-299").value(), SequenceNumber{1});
  EXPECT_OK(check_state("clone-299", make_text("a", "later")));
}

TEST_F(OperationTest, RequestOfSeveralPartsSurvivesItsExecutor) {
  // The names make the request larger than one etcd value, and the last member fails its check.
  std::vector<RestoreMember> members(8000, make_member(std::string(200, 'x'), 0));
  start_operation(make_request(members));
  ASSERT_TRUE(run_until([&] {
    return get_etcd().get_store().list(get_payload_prefix(operation_id)).entries.size() == 2;
  }));
  get_host(executor_index).kill();
  EXPECT_THAT(run_operation(make_request(members)).ToString(), HasSubstr("first of 8000 errors"));
  EXPECT_OK(check_all_or_none());
}

TEST_F(OperationTest, RecordAndResultAreRemovedAfterADay) {
  ASSERT_OK(run_operation(make_default_request()));
  ASSERT_OK(run_admin(remove_old_operations(get_meta(), get_wall_time() + 23h)));
  EXPECT_EQ(read_report().result().members_size(), 4);
  ASSERT_OK(run_admin(remove_old_operations(get_meta(), get_wall_time() + 25h)));
  EXPECT_THAT(get_etcd().get_store().list("operation").entries, testing::IsEmpty());
}

// Returns an error if a write that was sent during the holds is acknowledged.
Status write_during_holds() {
  OperationCluster cluster;
  cluster.start_operation(OperationCluster::make_default_request());
  cluster.hold_decision();
  BackgroundTask write(write_guest_text(cluster, 0));
  cluster.run_for(1s);
  if (write.is_done()) return absl::DataLossError("a held disk has acknowledged a write");
  cluster.release_commits();
  if (!absl::IsPermissionDenied(write.wait_for_result(cluster)))
    return absl::DataLossError("a former client has overwritten the restore");
  VARVE_RETURN_IF_ERROR(cluster.wait_until_finished());
  return cluster.check_all_or_none();
}

TEST(OperationRuleTest, HeldDiskAcceptsNoWrite) {
  expect_rule_is_necessary("disk.hold_blocks_writes", "held disk has acknowledged",
                           write_during_holds);
}

TEST(OperationRuleTest, OwnerThatHasMissedTheCommitServesNoFormerState) {
  expect_rule_is_necessary("disk.hold_blocks_reads", "former state", [] {
    OperationCluster cluster;
    cluster.start_operation(OperationCluster::make_default_request());
    cluster.hold_decision();
    const TestClient client = cluster.get_client(0);
    cluster.get_network().block(
        {{&cluster.get_host(client.node_index), &cluster.get_etcd().get_host()}});
    cluster.release_commits();
    cluster.run_for(1s);
    EXPECT_EQ(cluster.get_operation().state(), OperationRecord::COMMITTED);
    const auto read_disk = [&]() -> Task<Status> {
      const Status status = (co_await client.get_attachment().read(0, block_size)).status();
      if (status.ok()) co_return absl::DataLossError("a read returned the former state");
      co_return absl::IsPermissionDenied(status) ? Status() : status;
    };
    BackgroundTask read(cluster.get_node(client.node_index).call(read_disk()));
    cluster.run_for(1s);
    cluster.get_network().unblock_all();
    return read.wait_for_result(cluster);
  });
}

TEST(OperationRuleTest, CommitFencesTheClientsOfItsDisks) {
  expect_rule_is_necessary("disk.intent_revokes_attachments", "has overwritten",
                           write_during_holds);
}

TEST(OperationRuleTest, ClientOfAHeldDiskWaitsForTheDecision) {
  expect_rule_is_necessary("disk.reader_waits_for_decision", "before the decision", [] {
    OperationCluster cluster;
    cluster.start_operation(OperationCluster::make_request({make_member("c", 1)}));
    cluster.hold_decision();
    exports::ExportProvider& provider = cluster.get_service(2).get_export_provider(0);
    const auto attach = [&]() -> Task<Status> {
      co_return (co_await provider.attach({.export_name = "c"})).status();
    };
    BackgroundTask attachment(cluster.get_node(2).call(attach()));
    cluster.run_for(1s);
    if (attachment.is_done()) return absl::InternalError("'c' was opened before the decision");
    // The waiting server ends the hold itself.
    cluster.get_host(OperationCluster::executor_index).kill();
    cluster.release_commits();
    VARVE_RETURN_IF_ERROR(attachment.wait_for_result(cluster));
    return cluster.check_contents(2, "c", OperationCluster::make_text("c", "first"));
  });
}

TEST(OperationRuleTest, ListingShowsACommittedOperationThatNobodyHasFinished) {
  expect_rule_is_necessary("disk.listing_includes_intents", "disk_count=3", [] {
    OperationCluster cluster;
    cluster.start_operation(OperationCluster::make_default_request());
    cluster.hold_decision();
    cluster.get_host(OperationCluster::executor_index).kill();
    EXPECT_EQ(cluster.run_admin(list_disk_page(cluster.get_meta(), {}))->records.size(), 3);
    cluster.release_commits();
    VARVE_ASSIGN_OR_RETURN(const DiskPage page,
                           cluster.run_admin(list_disk_page(cluster.get_meta(), {})));
    VARVE_ASSIGN_OR_RETURN(const auto names,
                           cluster.run_admin(list_live_names(cluster.get_meta())));
    if (page.records.size() != 4 || names.size() != 4) {
      return make_error(StatusCode::kInternal, "disk_count={} name_count={}", page.records.size(),
                        names.size());
    }
    return cluster.check_state("new", OperationCluster::make_text("a", "first"));
  });
}

// The clock of the owner of "b" is ahead of the executor's.
WallTime read_last_timestamp(OperationCluster& cluster, const char* name) {
  return cluster.run_admin(cluster.get_admin().describe_disk(name)).value().last_timestamp;
}

TEST(OperationRuleTest, NoTimeFallsBetweenTheRestoreEntries) {
  expect_rule_is_necessary("disk.restore_entries_share_timestamp", "timestamp", [] {
    OperationCluster cluster;
    cluster.get_node(1).set_cluster_time_offset(meta::max_clock_error);
    VARVE_RETURN_IF_ERROR(cluster.run(write_guest_text(cluster, 1)));
    const WallTime write_timestamp = read_last_timestamp(cluster, "b");
    VARVE_RETURN_IF_ERROR(cluster.run_operation(OperationCluster::make_default_request()));
    for (const char* name : OperationCluster::disk_names) {
      if (read_last_timestamp(cluster, name) != write_timestamp + 1ns)
        return make_error(StatusCode::kInternal, "the restore of '{}' has another timestamp", name);
    }
    return Status();
  });
}

TEST(OperationRuleTest, WrongTimestampOfOneMemberMakesOnlyItsOwnTimesAmbiguous) {
  expect_rule_is_necessary("disk.late_restore_entry_is_ambiguous", "omits the restore", [] {
    OperationCluster cluster;
    cluster.get_node(1).set_cluster_time_offset(1h);
    VARVE_RETURN_IF_ERROR(cluster.run(write_guest_text(cluster, 1)));
    cluster.get_node(1).set_cluster_time_offset(0s);
    const WallTime write_timestamp = read_last_timestamp(cluster, "b");
    VARVE_RETURN_IF_ERROR(cluster.run_operation(OperationCluster::make_default_request()));
    const WallTime time = cluster.get_wall_time();
    EXPECT_EQ(read_last_timestamp(cluster, "b"), write_timestamp + 1ns);
    EXPECT_EQ(read_last_timestamp(cluster, "a"), read_last_timestamp(cluster, "c"));
    EXPECT_LE(read_last_timestamp(cluster, "c"), time);
    VARVE_RETURN_IF_ERROR(cluster.create_disk("clone", DiskVersion{"c", time}));
    EXPECT_OK(cluster.check_state("clone", OperationCluster::make_text("c", "first")));
    // By the clocks the restore is over, but by its timestamp it is not.
    const Status status = cluster.create_disk("wrong", DiskVersion{"b", time});
    if (status.ok()) return absl::DataLossError("a later time omits the restore");
    EXPECT_THAT(status.ToString(), HasSubstr("ambiguous"));
    return Status();
  });
}

// Each operation holds one disk before it finds the other's hold.
TEST(OperationRuleTest, OneOfTwoCrossingOperationsCommits) {
  expect_rule_is_necessary("disk.earlier_operation_waits", "is restoring", [] {
    OperationCluster cluster;
    const auto find_key = [&](const char* name) {
      return get_disk_key(
          DiskId{cluster.run_admin(find_live_disk(cluster.get_meta(), name))->value.id()});
    };
    VARVE_RETURN_IF_ERROR(cluster.create_disk("d"));
    size_t hold_count = 0;
    cluster.get_etcd().set_commit_hook([&](const simulator::Host&,
                                           const meta::Transaction& transaction) {
      const bool is_blocked = std::ranges::any_of(transaction.mutations, [&](const auto& mutation) {
        return mutation.key.starts_with(operation_key_prefix) && mutation.value &&
               parse_message<OperationRecord>(to_bytes(*mutation.value))->state() ==
                   OperationRecord::HOLDING;
      });
      return is_blocked && ++hold_count <= 2 ? simulator::CommitFault::hold
                                             : simulator::CommitFault::none;
    });
    const auto request = OperationCluster::make_request({make_member("c", 0), make_member("d", 0)});
    BackgroundTask earlier(
        cluster.get_node(3).call(cluster.get_admin(3).run_operation("earlier", request)));
    cluster.run_until([&] { return hold_count == 1; });
    BackgroundTask later(
        cluster.get_node(4).call(cluster.get_admin(4).run_operation("later", request)));
    cluster.run_until([&] { return cluster.get_etcd().get_held_commit_count() == 2; });
    for (const auto& [name, hold] :
         {std::pair("c", make_hold("earlier", 0)), std::pair("d", make_hold("later", 1))}) {
      const std::string key = find_key(name);
      DiskRecord record =
          meta::parse_versioned<DiskRecord>(cluster.get_etcd().get_store().get(key))->value;
      *record.mutable_hold() = hold;
      cluster.get_etcd().put(key, record.SerializeAsString());
    }
    cluster.get_etcd().release_held_commits();
    VARVE_RETURN_IF_ERROR(get_abort_status(earlier.wait_for_result(cluster).value()));
    return get_abort_status(later.wait_for_result(cluster).value()).ok()
               ? absl::InternalError("'earlier' is restoring, but 'later' has committed")
               : Status();
  });
}

// Expiry is due on "b" while its owner records the restored head.
TEST(OperationRuleTest, FoldDoesNotReplaceTheRestoredHead) {
  expect_rule_is_necessary("disk.fold_skips_held_disk", "changed the head", [] {
    OperationCluster cluster(1, /*retention=*/5s, {.max_fold_delay = 1s});
    cluster.start_operation(OperationCluster::make_default_request());
    cluster.hold_decision();
    const DiskRecord record = cluster.run_admin(find_live_disk(cluster.get_meta(), "b"))->value;
    const auto read_head_hash = [&] {
      return cluster
          .run_admin(read_recorded_head(cluster.get_meta(), cluster.get_store(4), record))
          ->head_hash;
    };
    const Hash held_hash = read_head_hash();
    cluster.run_for(15s);
    if (read_head_hash() != held_hash)
      return absl::InternalError("a fold has changed the head of a held disk");
    cluster.release_commits();
    VARVE_RETURN_IF_ERROR(cluster.wait_until_finished());
    return cluster.check_all_or_none();
  });
}

}  // namespace
}  // namespace varve::disk
