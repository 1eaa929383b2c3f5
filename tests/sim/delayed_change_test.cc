#include <absl/strings/match.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "nbd/nbd_client.h"
#include "runtime/combinators.h"
#include "sim_harness/node_cluster.h"
#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

// No part of an administrative change is applied after its command has returned.

namespace varve {
namespace {

using simulator::CommitFault;
using simulator::Host;
using testing::HasSubstr;

struct ChangeCase {
  const char* name;
  const char* change;
  const char* undo = nullptr;  // The next command, whose result must last.
  bool starts_deleted = false;
};

constexpr const char* delete_change = "delete_disks { names: 'a' is_forced: true }";
constexpr const char* grant_change = "grant { client_name: 'c' disk_name: 'a' }";
constexpr const char* revoke_change = "revoke { client_name: 'c' disk_name: 'a' }";

const ChangeCase change_cases[] = {
    {"Create", "create_disks { disks { name: 'b' size_bytes: 4096 } }"},
    {"Restore", "restore_in_place { version { name: 'a' point { sequence: 0 } } is_forced: true }"},
    {"Replay", "replay { source { name: 'a' } target_name: 'a' is_forced: true }"},
    {"Resize", "resize { name: 'a' size_bytes: 2097152 }"},
    {"Set", "change_settings { name: 'a' max_iops: 100 }",
     "change_settings { name: 'a' max_iops: 200 }"},
    {"Delete", delete_change, "undelete_disk: 'a'"},
    {"Undelete", "undelete_disk: 'a'", nullptr, true},
    {"Purge", "purge_disk: 'a'", nullptr, true},
    {"Discard", "discard_disk: 'a'"},
    {"Drain", "drain_node: 5"},
    {"Grant", grant_change, revoke_change}};

bool mutates_prefix(const meta::Transaction& transaction, std::string_view prefix) {
  return std::ranges::any_of(transaction.mutations, [&](const auto& mutation) {
    return mutation.key.starts_with(prefix);
  });
}

// Has one disk "a" with one write.
class ChangeCluster : public NodeCluster {
 public:
  ChangeCluster() : NodeCluster(1, 5) {
    run_for(5s);
    EXPECT_OK(apply_text("create_disks { disks { name: 'a' size_bytes: 1048576 } }"));
    EXPECT_OK(run(write_through_first_node()));
    run_for(1s);  // The writer's disconnect changes the disk's record.
  }

  Status apply_text(const char* text) {
    admin::Change change;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &change));
    return run(apply_change(change));
  }

  // Everything that the changes of this file can alter.
  std::string describe_state() {
    std::string state;
    for (const char* name : {"a", "b"}) {
      const Result<admin::DiskDetails> details = run(get_admin().describe_disk(name));
      EXPECT_TRUE(details.ok() || absl::IsNotFound(details.status())) << details.status();
      if (!details.ok()) continue;
      state += fmt::format("{}: sequence={} size={} iops={} deleted={}; ", name,
                           details->last_sequence(), details->disk().size_bytes(),
                           details->disk().max_iops(), details->disk().has_deleted_at_ns());
    }
    const simulator::RevisionedStore& store = get_etcd().get_store();
    meta::NodeRecord node;
    EXPECT_TRUE(node.ParseFromString(store.get(meta::get_node_key(NodeId{5})).value));
    return state + fmt::format("grant_count={} is_draining={}",
                               store.list("grants/", store.get_revision()).entries.size(),
                               node.is_draining());
  }

  Host& find_host(const Host& host) { return get_host(get_node_id(host) - 1); }

  // Calls inject_fault once, for the next commit that matches.
  void set_fault(std::function<bool(const meta::Transaction&)> matches,
                 std::function<CommitFault(Host&)> inject_fault) {
    get_etcd().set_commit_hook([=, this](const Host& client, const meta::Transaction& transaction) {
      if (!matches(transaction)) return CommitFault::none;
      get_etcd().set_commit_hook({});
      return inject_fault(find_host(client));
    });
  }

  // Ends all faults, and fails if that alters the state.
  Status check_state_is_final() {
    get_etcd().set_commit_hook({});
    const std::string expected = describe_state();
    get_etcd().release_held_commits();
    for (size_t index = 0; index < get_node_count(); ++index) get_host(index).resume();
    run_for(8s);
    const std::string actual = describe_state();
    if (actual == expected) return {};
    return make_error(StatusCode::kInternal, "applied late: '{}' became '{}'", expected, actual);
  }

 private:
  Task<Status> write_through_first_node() {
    VARVE_CO_ASSIGN_OR_RETURN(const auto client,
                              co_await nbd::NbdClient::connect(get_driver(), "node1:10809", "a"));
    co_return co_await client->write(0, Buffer::copy_from(to_bytes("data")));
  }
};

// The first of these prepares a change.
bool is_claim(const meta::Transaction& transaction) {
  return mutates_prefix(transaction, "audit/");
}

// The first of these begins a change.
bool is_confirmed_claim(const meta::Transaction& transaction) {
  return is_claim(transaction) &&
         transaction.comparisons.front().expected_revision != meta::Revision{};
}

bool is_effect(const meta::Transaction& transaction) {
  return mutates_prefix(transaction, "disks/") || mutates_prefix(transaction, "grants/") ||
         mutates_prefix(transaction, "last_node_departure");
}

Status run_with_fault(const ChangeCase& change, std::function<void(ChangeCluster&)> prepare_fault) {
  ChangeCluster cluster;
  if (change.starts_deleted) VARVE_RETURN_IF_ERROR(cluster.apply_text(delete_change));
  prepare_fault(cluster);
  Status status = cluster.apply_text(change.change);
  if (!status.ok() && (!absl::IsUnknown(status) || absl::StrContains(status.message(), "--settle")))
    return status;
  if (change.undo != nullptr) cluster.apply_text(change.undo).IgnoreError();
  return cluster.check_state_is_final();
}

void delay_commit_of_paused_node(ChangeCluster& cluster) {
  cluster.set_fault(is_effect, [&](Host& host) {
    cluster.schedule_after(0s, [&host] { host.pause(); });
    return CommitFault::hold;
  });
}

class DelayedChangeTest : public testing::TestWithParam<ChangeCase> {};

TEST_P(DelayedChangeTest, IsFinalDespiteAPausedCoordinator) {
  for (const auto matches : {is_claim, is_confirmed_claim}) {
    EXPECT_OK(run_with_fault(GetParam(), [&](ChangeCluster& cluster) {
      cluster.set_fault(matches, [&](Host& host) {
        cluster.schedule_after(5ms, [&host] { host.pause(); });
        return CommitFault::none;
      });
    }));
  }
}

TEST_P(DelayedChangeTest, IsFinalDespiteADelayedCommit) {
  EXPECT_OK(run_with_fault(GetParam(), delay_commit_of_paused_node));
}

INSTANTIATE_TEST_SUITE_P(EachChange, DelayedChangeTest, testing::ValuesIn(change_cases),
                         [](const auto& info) { return info.param.name; });

TEST(StaleChangeTest, ResentGrantDoesNotReturnAfterItsRevocation) {
  expect_rule_is_necessary("meta.commit_compares_guard", "applied late", [] {
    return run_with_fault({"Grant", grant_change, revoke_change}, [](ChangeCluster& cluster) {
      cluster.set_fault(is_effect, [](Host&) { return CommitFault::hold; });
    });
  });
}

// The first run finds when the request reaches the owner, which then reads the claim. The second
// replays it, and pauses the owner just before.
TEST(StaleChangeTest, PausedOwnerDoesNotRepeatADeletion) {
  const auto reads_claim = [](const meta::Transaction& transaction) {
    return !is_claim(transaction) && !transaction.comparisons.empty() &&
           transaction.comparisons.front().key.starts_with("audit/");
  };
  expect_rule_is_necessary("meta.commit_compares_guard", "applied late", [&] {
    const ChangeCase change{"Delete", delete_change, "undelete_disk: 'a'"};
    Duration arrival_time{};
    VARVE_RETURN_IF_ERROR(run_with_fault(change, [&](ChangeCluster& cluster) {
      cluster.set_fault(reads_claim, [&](Host&) {
        arrival_time = cluster.get_time();
        return CommitFault::none;
      });
    }));
    if (arrival_time == Duration{}) return absl::InternalError("the owner received no request");
    return run_with_fault(change, [&](ChangeCluster& cluster) {
      cluster.schedule_after(arrival_time - cluster.get_time() - 50us,
                             [&] { cluster.get_host(0).pause(); });
    });
  });
}

// The owner has closed the disk for the deletion when the claim ends.
TEST(StaleChangeTest, OwnerReleasesADiskWhoseDeletionIsAbandoned) {
  ChangeCluster cluster;
  const auto abandon_change = [&](Host&) {
    const simulator::RevisionedStore& store = cluster.get_etcd().get_store();
    const meta::KeyValue entry = store.list("audit/", store.get_revision()).entries.back();
    admin::AuditRecord record;
    EXPECT_TRUE(record.ParseFromString(entry.value));
    record.set_is_finished(true);
    record.set_status_code(static_cast<int>(StatusCode::kUnknown));
    cluster.get_etcd().put(entry.key, record.SerializeAsString());
    return CommitFault::none;
  };
  cluster.set_fault(is_effect, abandon_change);
  EXPECT_EQ(cluster.apply_text(delete_change).code(), StatusCode::kUnknown);
  EXPECT_THAT(cluster.describe_state(),
              HasSubstr("a: sequence=1 size=1048576 iops=0 deleted=false"));
  EXPECT_OK(cluster.apply_text(delete_change));
}

TEST(StaleChangeTest, SettlingCancelsAChangeThatNoNodeCouldEnd) {
  ChangeCluster cluster;
  cluster.set_fault(is_claim, [&](Host& host) {
    cluster.schedule_after(0s, [&] {
      host.pause();
      cluster.get_etcd().get_options().is_available = false;
    });
    return CommitFault::hold;
  });
  const Status status = cluster.apply_text(grant_change);
  const std::string_view option = "--settle ";
  const std::string message(status.message());
  ASSERT_THAT(message, HasSubstr(std::string(option)));
  std::string id = message.substr(message.find(option) + option.size());
  id = id.substr(0, id.find('`'));

  cluster.get_etcd().get_options().is_available = true;
  cluster.run_for(5s);
  EXPECT_EQ(cluster.run(cluster.get_admin().settle_change(id)).code(), StatusCode::kCancelled);
  EXPECT_OK(cluster.check_state_is_final());
}

TEST(StaleChangeTest, SettlingAChangeWhoseRecordMayBeTrimmedDoesNotDenyIt) {
  ChangeCluster cluster;
  for (int attempt_count = 0; attempt_count < 2; ++attempt_count) {
    const Status status = cluster.run(cluster.get_admin().settle_change("1-0123456789abcdef"));
    EXPECT_EQ(status.code(), StatusCode::kUnknown) << status;
  }
}

// Kills the command while the transaction that matches is delayed and its node is paused.
void kill_command(ChangeCluster& cluster, bool (*matches)(const meta::Transaction&)) {
  cluster.set_fault(matches, [&](Host& host) {
    cluster.schedule_after(0s, [&host] { host.pause(); });
    return CommitFault::hold;
  });
  admin::Change change;
  change.set_drain_node(5);
  VARVE_CHECK(!cluster.run(run_with_timeout(500ms, cluster.apply_change(change))).ok(),
              "the command was not killed");
}

Status kill_command_and_read_audit_log(bool (*matches)(const meta::Transaction&)) {
  ChangeCluster cluster;
  kill_command(cluster, matches);
  admin::Query query;
  query.mutable_read_audit_log();
  VARVE_RETURN_IF_ERROR(cluster.run(cluster.get_admin().run_query(query)).status());
  return cluster.check_state_is_final();
}

TEST(StaleChangeTest, AuditLogEndsTheChangeOfAKilledCommand) {
  EXPECT_OK(kill_command_and_read_audit_log(is_effect));
}

TEST(StaleChangeTest, UnclaimedChangeOfAKilledCommandIsNotAppliedLater) {
  EXPECT_OK(kill_command_and_read_audit_log(is_claim));
}

TEST(StaleChangeTest, AuditLogEndsTheConfirmationOfAKilledCommand) {
  EXPECT_OK(kill_command_and_read_audit_log(is_confirmed_claim));
}

TEST(StaleChangeTest, ControllerEndsTheChangeOfAKilledCommand) {
  for (const auto matches : {is_claim, is_confirmed_claim, is_effect}) {
    ChangeCluster cluster;
    kill_command(cluster, matches);
    cluster.run_for(20s);
    EXPECT_OK(cluster.check_state_is_final());
  }
}

TEST(StaleChangeTest, CommandThatWasPausedBetweenItsRequestsRepeatsItsChange) {
  ChangeCluster cluster;
  cluster.set_fault(is_claim, [&](Host&) {
    Host& host = cluster.get_driver().get_host();
    cluster.schedule_after(0s, [&host] { host.pause(); });
    cluster.schedule_after(20s, [&host] { host.resume(); });
    return CommitFault::none;
  });
  EXPECT_OK(cluster.apply_text(grant_change));
  EXPECT_THAT(cluster.describe_state(), HasSubstr("grant_count=1"));
}

TEST(StaleChangeTest, DelayedCommitDoesNotRecreateAWithdrawnPin) {
  ChangeCluster cluster;
  cluster.set_fault([](const auto& transaction) { return mutates_prefix(transaction, "pins/"); },
                    [](Host&) { return CommitFault::hold; });
  ASSERT_OK(cluster.run([](ChangeCluster& cluster) -> Task<Status> {
    co_return (co_await nbd::NbdClient::connect(cluster.get_driver(), "node1:10809", "a@1"))
        .status();
  }(cluster)));
  cluster.run_for(2s);
  ASSERT_EQ(cluster.get_etcd().get_held_commit_count(), 1);
  cluster.get_etcd().release_held_commits();
  const simulator::RevisionedStore& store = cluster.get_etcd().get_store();
  EXPECT_EQ(store.list("pins/", store.get_revision()).entries.size(), 0);
}

TEST(CutOffNodeTest, CommandEndsIfItsNodeLosesOnlyEtcdAfterTheClaim) {
  ChangeCluster cluster;
  cluster.set_fault(is_effect, [&](Host& host) {
    cluster.get_network().partition(host, cluster.get_etcd().get_host());
    return CommitFault::hold;
  });
  admin::Change change;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(grant_change, &change));
  const Status status = cluster.run(run_with_timeout(55s, cluster.apply_change(change)));
  EXPECT_THAT(status.ToString(), HasSubstr("its outcome is already final"));
  EXPECT_OK(cluster.check_state_is_final());
}

TEST(CutOffNodeTest, CommandsUseANodeThatReachesEtcd) {
  ChangeCluster cluster;
  cluster.get_network().partition(cluster.get_host(4), cluster.get_etcd().get_host());
  for (size_t index = 0; index < 4; ++index)
    cluster.get_network().partition(cluster.get_host(4), cluster.get_host(index));
  cluster.run_for(15s);
  control::AdminClientOptions options{.cluster_id = "simulation", .first_address_index = 4};
  for (int id = 1; id <= 5; ++id)
    options.control_addresses.push_back(fmt::format("node{}:7000", id));
  control::AdminClient client(cluster.get_driver(), nullptr, options);
  const Result<admin::ClusterStatus> status = cluster.run(client.get_status());
  ASSERT_OK(status);
  EXPECT_EQ(status->health(), "degraded");
}

}  // namespace
}  // namespace varve
