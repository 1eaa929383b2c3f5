#include "disk/nbd_disk_cluster.h"

namespace varve::disk {
namespace {

using testing::HasSubstr;
using Client = std::unique_ptr<nbd::NbdClient>;
using exports::AttachmentName;

enum class AttachMode { plain, migration, forced };

Result<AttachmentName> attach_disk(NbdDiskCluster& cluster, std::string host,
                                   AttachMode mode = AttachMode::plain) {
  OwnerRequest::Attach request;
  request.set_host(std::move(host));
  request.set_is_migration(mode == AttachMode::migration);
  request.set_is_forced(mode == AttachMode::forced);
  return cluster.run_admin(cluster.get_admin().attach_disk("a", request));
}

Status detach_disk(NbdDiskCluster& cluster, const AttachmentName& name, bool is_forced = false) {
  return cluster.run_admin(cluster.get_admin().detach_disk(name, is_forced)).status();
}

AttachmentReport report_attachments(NbdDiskCluster& cluster) {
  return cluster.run_admin(cluster.get_admin().report_attachments("a")).value();
}

std::string get_message(const Status& status) { return std::string(status.message()); }

// The parameter is the address of every client, so their origins do not tell them apart.
class NamedAttachmentTest : public testing::TestWithParam<const char*> {
 protected:
  static Result<Client> connect(NbdDiskCluster& cluster, const AttachmentName& name) {
    return cluster.connect_stock(GetParam(), name.format());
  }
};

INSTANTIATE_TEST_SUITE_P(Routes, NamedAttachmentTest,
                         testing::Values(NbdDiskCluster::relay_address,
                                         NbdDiskCluster::gateway_address),
                         [](const auto& info) { return info.index == 0 ? "Relay" : "Gateway"; });

TEST_P(NamedAttachmentTest, MigratesThereAndBackWhileConnectionsAreLost) {
  NbdDiskCluster cluster(false);
  AttachmentName source = attach_disk(cluster, "one").value();
  for (const char* host : {"two", "one"}) {
    ASSERT_OK(cluster.write(*connect(cluster, source).value(), "old"));
    const AttachmentName destination = attach_disk(cluster, host, AttachMode::migration).value();
    ASSERT_OK(connect(cluster, destination));
    ASSERT_OK(cluster.write(*connect(cluster, source).value(), "two"));
    ASSERT_OK(cluster.restart_server(0));
    ASSERT_OK(cluster.write(*connect(cluster, destination).value(), "new"));
    EXPECT_THAT(get_message(connect(cluster, source).status()), HasSubstr("is fenced"));
    const AttachmentReport report = report_attachments(cluster);
    ASSERT_EQ(report.named_attachments_size(), 2);
    EXPECT_TRUE(report.named_attachments(0).is_revoked());
    EXPECT_FALSE(report.named_attachments(1).is_revoked());
    ASSERT_OK(detach_disk(cluster, std::exchange(source, destination)));
  }
  EXPECT_EQ(cluster.read(*connect(cluster, source).value(), 3), Result<std::string>("new"));
}

TEST_P(NamedAttachmentTest, ExcludesPlainNames) {
  expect_rule_is_necessary(
      "disk.named_attachment_excludes_plain_names", "is fenced", []() -> Status {
        NbdDiskCluster cluster(false);
        VARVE_ASSIGN_OR_RETURN(const AttachmentName name, attach_disk(cluster, "one"));
        VARVE_ASSIGN_OR_RETURN(const Client client, connect(cluster, name));
        if (const auto other = cluster.connect_stock(GetParam()); other.ok())
          VARVE_RETURN_IF_ERROR(cluster.write(**other, "bad"));
        VARVE_RETURN_IF_ERROR(cluster.write(*client, "one"));
        return cluster.connect_stock(GetParam(), "a@now").status();
      });
}

TEST_P(NamedAttachmentTest, DetachmentEndsItsSessionsForGood) {
  expect_rule_is_necessary("disk.detach_ends_sessions", "was applied", []() -> Status {
    NbdDiskCluster cluster(false);
    VARVE_ASSIGN_OR_RETURN(const AttachmentName name, attach_disk(cluster, "one"));
    VARVE_ASSIGN_OR_RETURN(const Client client, connect(cluster, name));
    VARVE_RETURN_IF_ERROR(cluster.write(*client, "one"));
    EXPECT_THAT(get_message(detach_disk(cluster, name)), HasSubstr("--force"));
    VARVE_RETURN_IF_ERROR(detach_disk(cluster, name, true));
    if (cluster.write(*client, "old").ok()) return absl::DataLossError("the write was applied");
    EXPECT_THAT(get_message(connect(cluster, name).status()), HasSubstr("has been detached"));
    EXPECT_TRUE(absl::IsNotFound(detach_disk(cluster, name)));
    return attach_disk(cluster, "two").status();
  });
}

TEST_P(NamedAttachmentTest, ForceRevokesTheOthersAtOnceAndForGood) {
  NbdDiskCluster cluster(false);
  const AttachmentName former = attach_disk(cluster, "one").value();
  const Client client = connect(cluster, former).value();
  ASSERT_OK(cluster.write(*client, "one"));
  EXPECT_THAT(get_message(attach_disk(cluster, "two").status()), HasSubstr(former.format()));
  const AttachmentName name = attach_disk(cluster, "two", AttachMode::forced).value();
  EXPECT_TRUE(absl::IsPermissionDenied(cluster.write(*client, "old")));
  ASSERT_OK(cluster.restart_server(0));
  EXPECT_TRUE(absl::IsPermissionDenied(connect(cluster, former).status()));
  const Client new_client = connect(cluster, name).value();
  EXPECT_EQ(cluster.read(*new_client, 3), Result<std::string>("one"));
  EXPECT_OK(cluster.write(*new_client, "new"));
}

// A VM that resumes saved memory has the former name, whatever its origin has become.
TEST_P(NamedAttachmentTest, RestoreReplacesItWithASuccessor) {
  NbdDiskCluster cluster(false);
  const AttachmentName former = attach_disk(cluster, "one").value();
  const Client client = connect(cluster, former).value();
  ASSERT_OK(cluster.write(*client, "one"));
  cluster.run(client->disconnect());
  ASSERT_OK(cluster.restore_by_force());
  EXPECT_THAT(get_message(connect(cluster, former).status()), HasSubstr("replaced by a restore"));
  ASSERT_OK(cluster.restart_server(0));
  const AttachmentReport report = report_attachments(cluster);
  ASSERT_EQ(report.named_attachments_size(), 1);
  EXPECT_EQ(report.named_attachments(0).host(), "one");
  const auto successor = AttachmentName::parse(report.named_attachments(0).export_name());
  EXPECT_OK(cluster.write(*connect(cluster, successor.value()).value(), "new"));
}

TEST_P(NamedAttachmentTest, RestoreOfAListReplacesItToo) {
  for (const bool is_owned : {false, true}) {
    NbdDiskCluster cluster(false);
    const AttachmentName former = attach_disk(cluster, "one").value();
    if (!is_owned) cluster.run_for(30s);
    OperationRequest request;
    RestoreMember& member = *request.mutable_restore_list()->add_members();
    member.set_source_name("a");
    member.set_sequence(0);
    ASSERT_EQ(
        cluster.run_admin(cluster.get_admin().run_operation("id", request)).value().status_code(),
        0);
    EXPECT_THAT(get_message(connect(cluster, former).status()), HasSubstr("replaced by a restore"));
    const auto successor =
        AttachmentName::parse(report_attachments(cluster).named_attachments(0).export_name());
    const Client client = connect(cluster, successor.value()).value();
    EXPECT_OK(cluster.write(*client, "new"));
    EXPECT_GT(attach_disk(cluster, "two", AttachMode::migration).value().attachment_id,
              successor->attachment_id);
  }
}

TEST_P(NamedAttachmentTest, RestoreOfAListGivesAMigrationsSourceNoSuccessor) {
  NbdDiskCluster cluster(false);
  ASSERT_OK(attach_disk(cluster, "source"));
  const AttachmentName name = attach_disk(cluster, "destination", AttachMode::migration).value();
  const Client client = connect(cluster, name).value();
  ASSERT_OK(cluster.write(*client, "new"));
  cluster.run(client->disconnect());
  OperationRequest request;
  RestoreMember& member = *request.mutable_restore_list()->add_members();
  member.set_source_name("a");
  member.set_sequence(0);
  ASSERT_EQ(
      cluster.run_admin(cluster.get_admin().run_operation("id", request)).value().status_code(), 0);
  const AttachmentReport report = report_attachments(cluster);
  ASSERT_EQ(report.named_attachments_size(), 2);
  for (const AttachmentReport::Named& named : report.named_attachments())
    EXPECT_EQ(named.is_revoked(), named.host() == "source") << named.host();
}

TEST_P(NamedAttachmentTest, ReplayAndUndeletionReplaceOnlyTheValidOnes) {
  expect_rule_is_necessary("disk.undeletion_replaces_attachments", "is fenced", []() -> Status {
    NbdDiskCluster cluster(false);
    DiskAdmin& admin = cluster.get_admin();
    VARVE_RETURN_IF_ERROR(attach_disk(cluster, "source"));
    VARVE_ASSIGN_OR_RETURN(AttachmentName name,
                           attach_disk(cluster, "destination", AttachMode::migration));
    for (const std::string_view step : {"unowned deletion", "replay", "owned deletion", ""}) {
      VARVE_ASSIGN_OR_RETURN(const Client client, connect(cluster, name));
      VARVE_RETURN_IF_ERROR(cluster.write(*client, "new"));
      cluster.run(client->disconnect());
      if (step.empty()) break;
      if (step == "unowned deletion") cluster.run_for(30s);
      if (step == "replay") {
        VARVE_RETURN_IF_ERROR(cluster.run_admin(admin.replay_entries("a", {}, "a")));
      } else {
        VARVE_RETURN_IF_ERROR(cluster.run_admin(admin.delete_disk("a")));
        VARVE_RETURN_IF_ERROR(cluster.run_admin(admin.undelete_disk("a")));
      }
      EXPECT_TRUE(absl::IsPermissionDenied(connect(cluster, name).status())) << step;
      const AttachmentReport report = report_attachments(cluster);
      EXPECT_TRUE(report.named_attachments(0).is_revoked()) << step;
      VARVE_ASSIGN_OR_RETURN(name,
                             AttachmentName::parse(report.named_attachments(1).export_name()));
    }
    return {};
  });
}

TEST(NamedAttachmentRecordTest, OwnerThatFailsAtTheCommitOfADetachmentLeavesNoWriter) {
  expect_rule_is_necessary("disk.detach_is_recorded_for_successors", "has written", []() -> Status {
    for (const bool is_shared : {false, true}) {
      NbdDiskCluster cluster(is_shared);
      VARVE_ASSIGN_OR_RETURN(const AttachmentName name, attach_disk(cluster, "one"));
      VARVE_ASSIGN_OR_RETURN(const Client client,
                             cluster.connect_stock(NbdDiskCluster::gateway_address, name.format()));
      VARVE_RETURN_IF_ERROR(cluster.write(*client, "old"));
      cluster.get_etcd().set_commit_hook(
          [&](const simulator::Host& host, const meta::Transaction& transaction) {
            const bool is_detachment =
                &host == &cluster.get_host(0) &&
                std::ranges::any_of(transaction.mutations, [](const auto& mutation) {
                  return mutation.key.starts_with(disk_key_prefix);
                });
            if (!is_detachment) return simulator::CommitFault::none;
            cluster.schedule_after(0s, [&] { cluster.get_host(0).kill(); });
            return simulator::CommitFault::lose_reply;
          });
      EXPECT_FALSE(detach_disk(cluster, name, true).ok());
      EXPECT_TRUE(absl::IsNotFound(detach_disk(cluster, name, true)));
      VARVE_RETURN_IF_ERROR(
          cluster.run_admin(cluster.get_admin().restore_in_place({"a", SequenceNumber{0}}, false)));
      VARVE_RETURN_IF_ERROR(attach_disk(cluster, "two"));
    }
    return {};
  });
}

TEST_P(NamedAttachmentTest, NeedsForceUnderAWriterOfThePlainName) {
  NbdDiskCluster cluster(false);
  const Client client = cluster.connect_stock(GetParam()).value();
  ASSERT_OK(cluster.write(*client, "one"));
  EXPECT_THAT(get_message(attach_disk(cluster, "one").status()), HasSubstr("--migrate"));
  const AttachmentName name = attach_disk(cluster, "one", AttachMode::migration).value();
  ASSERT_OK(cluster.write(*client, "two"));
  ASSERT_OK(cluster.write(*connect(cluster, name).value(), "new"));
  EXPECT_TRUE(absl::IsPermissionDenied(cluster.write(*client, "old")));
}

TEST_P(NamedAttachmentTest, SharedDiskHasSeveral) {
  NbdDiskCluster cluster(true);
  const AttachmentName first = attach_disk(cluster, "one").value();
  const Client first_client = connect(cluster, first).value();
  ASSERT_OK(cluster.write(*first_client, "one"));
  const Client second_client = connect(cluster, attach_disk(cluster, "two").value()).value();
  ASSERT_OK(cluster.write(*second_client, "two"));
  ASSERT_OK(cluster.write(*first_client, "one"));
  ASSERT_OK(detach_disk(cluster, first, true));
  EXPECT_FALSE(cluster.write(*first_client, "old").ok());
  EXPECT_OK(cluster.write(*second_client, "new"));
}

TEST(NamedAttachmentAccessTest, ServesOnlyItsHost) {
  NbdDiskCluster cluster(false);
  const AttachmentName name = attach_disk(cluster, "one").value();
  const auto attach_as = [&](const char* client_name) {
    return cluster.attach(
        0,
        {.export_name = name.format(), .is_client_restricted = true, .client_name = client_name});
  };
  EXPECT_THAT(get_message(attach_as("two").status()), HasSubstr("not attached to client=two"));
  EXPECT_OK(attach_as("one"));
  // The name has no secret, so it permits no join by id.
  EXPECT_TRUE(absl::IsPermissionDenied(
      cluster
          .attach(0, {.resumed_disk_id = name.disk_id, .joined_attachment_id = name.attachment_id})
          .status()));
}

TEST(NamedAttachmentAccessTest, SecretOfASessionPermitsAJoinUntilTheDetachment) {
  NbdDiskCluster cluster(false);
  const AttachmentName name = attach_disk(cluster, "one").value();
  const AttachmentName other_name = attach_disk(cluster, "two", AttachMode::migration).value();
  const exports::ExportInfo info =
      cluster.attach(0, {.export_name = name.format()}).value().get_attachment().get_info();
  const auto join = [&](AttachmentId id, SessionId secret_session_id) {
    return cluster
        .attach(0, {.resumed_disk_id = name.disk_id,
                    .joined_attachment_id = id,
                    .secret_session_id = secret_session_id,
                    .resumption_secret = info.resumption_secret})
        .status();
  };
  EXPECT_OK(join(name.attachment_id, info.session_id));
  EXPECT_TRUE(absl::IsPermissionDenied(join(name.attachment_id, SessionId{})));
  EXPECT_TRUE(absl::IsPermissionDenied(join(other_name.attachment_id, info.session_id)));
  ASSERT_OK(detach_disk(cluster, name));
  EXPECT_TRUE(absl::IsPermissionDenied(join(name.attachment_id, info.session_id)));
}

// Even ids are those of a former release, which have no secret.
TEST(NamedAttachmentAccessTest, InventedIdWithoutASecretCannotRevokeIt) {
  NbdDiskCluster cluster(false);
  const AttachmentName name = attach_disk(cluster, "one").value();
  ASSERT_OK(cluster.attach(0, {.export_name = name.format()}));
  const auto resume = [&](uint64_t id) {
    return cluster.attach(0, {.resumed_disk_id = name.disk_id, .resumed_session_id = SessionId{id}})
        .status();
  };
  const uint64_t id = get_value(name.attachment_id);
  EXPECT_OK(resume(id - 1));
  EXPECT_THAT(get_message(resume(id + 1)), HasSubstr("is attached to host=one"));
  EXPECT_THAT(get_message(cluster
                              .attach(0, {.resumed_disk_id = name.disk_id,
                                          .joined_attachment_id = AttachmentId{id + 1}})
                              .status()),
              HasSubstr("is attached to host=one"));
}

TEST(NamedAttachmentRecordTest, LostSessionOnATcpPortLeavesAWriterButNoRecord) {
  NbdDiskCluster cluster(false);
  const AttachmentName name = attach_disk(cluster, "one").value();
  const Client client =
      cluster.connect_stock(NbdDiskCluster::gateway_address, name.format()).value();
  ASSERT_OK(cluster.write(*client, "old"));
  cluster.restart_gateway();
  cluster.run_for(10s);
  EXPECT_THAT(cluster.get_origin_store().list_records(), testing::IsEmpty());
  EXPECT_THAT(get_message(detach_disk(cluster, name)), HasSubstr("--force"));
}

TEST(NamedAttachmentRecordTest, DeletedDiskIsDetached) {
  NbdDiskCluster cluster(false);
  const AttachmentName name = attach_disk(cluster, "one").value();
  ASSERT_OK(cluster.run_admin(cluster.get_admin().delete_disk("a", false)));
  ASSERT_OK(cluster.create_disk("a"));
  EXPECT_OK(detach_disk(cluster, name));
  EXPECT_THAT(get_message(detach_disk(cluster, name)), HasSubstr("has no such attachment"));
}

TEST(AttachmentNameTest, AcceptsOnlyItsOwnFormat) {
  const AttachmentName name{"web-1", DiskId{0xab}, AttachmentId{0x180000001}};
  EXPECT_EQ(name.format(), "web-1+00000000000000ab-180000001");
  EXPECT_EQ(AttachmentName::parse(name.format()).value().attachment_id, name.attachment_id);
  for (const char* text : {"web-1", "a+", "a+-", "a+ab-1", "a+00000000000000ab-0", "a-1+",
                           "a+00000000000000ab-1@5", "a+00000000000000ab-10000000000000000"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(AttachmentName::parse(text).status())) << text;
  }
  EXPECT_FALSE(AttachmentName::has_attachment("a@2027-01-01T00:00:00+01:00"));
}

}  // namespace
}  // namespace varve::disk
