// What a session may do depends on its attachment, and not on its connections or its owners.

#include "disk/nbd_disk_cluster.h"
#include "exports/comparison_name.h"
#include "support/seed_range.h"

namespace varve::disk {
namespace {

using Client = std::unique_ptr<nbd::NbdClient>;
using exports::AttachmentName;

AttachmentName attach_disk(NbdDiskCluster& cluster, std::string host, bool is_forced = false) {
  OwnerRequest::Attach request;
  request.set_host(std::move(host));
  request.set_is_migration(!is_forced);
  request.set_is_forced(is_forced);
  return cluster.run_admin(cluster.get_admin().attach_disk("a", request)).value();
}

enum class Revocation { restore, operation, replay, forced_attachment, newer_writer };

Status revoke_attachments(NbdDiskCluster& cluster, Revocation revocation) {
  DiskAdmin& admin = cluster.get_admin();
  switch (revocation) {
    case Revocation::restore:
      return cluster.run_admin(admin.restore_in_place({"a", SequenceNumber{0}}, false)).status();
    case Revocation::operation: {
      OperationRequest request;
      RestoreMember& member = *request.mutable_restore_list()->add_members();
      member.set_source_name("a");
      member.set_sequence(0);
      return get_abort_status(cluster.run_admin(admin.run_operation("id", request)).value());
    }
    case Revocation::replay:
      return cluster.run_admin(admin.replay_entries("a", {}, "a")).status();
    case Revocation::forced_attachment:
      attach_disk(cluster, "two", /*is_forced=*/true);
      return {};
    case Revocation::newer_writer:
      return cluster.write(*cluster.connect(NbdDiskCluster::owner_address), "new");
  }
  return {};
}

TEST(RevokedReaderTest, ReadsNothingMoreByAnyRoute) {
  expect_rule_is_necessary("disk.revoked_attachment_reads_nothing", "has read", [] {
    for (const Revocation revocation :
         {Revocation::restore, Revocation::operation, Revocation::replay,
          Revocation::forced_attachment, Revocation::newer_writer}) {
      NbdDiskCluster cluster(false);
      const Client writer = cluster.connect(NbdDiskCluster::owner_address);
      VARVE_RETURN_IF_ERROR(cluster.write(*writer, "old"));
      cluster.run(writer->disconnect());
      std::vector<Client> readers;
      for (const char* address : {NbdDiskCluster::owner_address, NbdDiskCluster::relay_address,
                                  NbdDiskCluster::gateway_address}) {
        VARVE_RETURN_IF_ERROR(cluster.read(*readers.emplace_back(cluster.connect(address)), 3));
      }
      const TestClient local = cluster.attach(0, "a").value();
      VARVE_RETURN_IF_ERROR(revoke_attachments(cluster, revocation));
      for (const Client& reader : readers) {
        const Status status = cluster.read(*reader, 3).status();
        if (!absl::IsPermissionDenied(status))
          return make_error(StatusCode::kDataLoss, "a reader has read after revocation={}: {}",
                            static_cast<int>(revocation), status);
      }
      EXPECT_TRUE(
          absl::IsPermissionDenied(cluster
                                       .run(cluster.get_node(0).call(
                                           local.get_attachment().get_allocation(0, block_size, 1)))
                                       .status()));
    }
    return Status();
  });
}

// The writers' gateway is gone, so only the disk's entries and heads know their attachments.
Status detach_writers_after_random_faults(uint64_t seed, bool is_shared) {
  NbdDiskCluster cluster(is_shared, meta::supported_cluster_version, seed);
  std::vector<AttachmentName> names;
  std::vector<Client> clients;
  for (const char* host : {"idle", "former", "one", "two"}) {
    names.push_back(attach_disk(cluster, host));
    VARVE_ASSIGN_OR_RETURN(
        clients.emplace_back(),
        cluster.connect_stock(NbdDiskCluster::gateway_address, names.back().format()));
    if (names.size() > 1) VARVE_RETURN_IF_ERROR(cluster.write(*clients.back(), host));
    if (names.size() == 2) cluster.run(clients.back()->disconnect());
  }
  cluster.restart_gateway();
  for (int step = 0; step < 3; ++step) {
    const size_t node_index = cluster.get_driver().get_random() % (DiskCluster::node_count - 1);
    switch (cluster.get_driver().get_random() % 4) {
      case 0:
        VARVE_RETURN_IF_ERROR(cluster.restart_server(node_index));
        break;
      case 1:
        VARVE_RETURN_IF_ERROR(cluster.run_admin(
            cluster.get_admin().move_disk("a", cluster.get_node(node_index).get_id())));
        break;
      case 2:
        VARVE_RETURN_IF_ERROR(cluster.fold_disk("a"));
        break;
      default:
        cluster.run_for(150s);
    }
  }
  for (size_t index = 0; index < names.size(); ++index) {
    const bool has_writer = index == 3 || (index == 2 && is_shared);
    const Status status =
        cluster.run_admin(cluster.get_admin().detach_disk(names[index], false)).status();
    if (status.ok() && has_writer)
      return make_error(StatusCode::kInternal, "seed={}: a writer was detached without force",
                        seed);
    EXPECT_EQ(absl::IsFailedPrecondition(status), has_writer) << status;
    if (has_writer)
      VARVE_RETURN_IF_ERROR(cluster.run_admin(cluster.get_admin().detach_disk(names[index], true)));
  }
  return cluster.run_admin(cluster.get_admin().restore_in_place({"a", SequenceNumber{0}}, false))
      .status();
}

TEST(LostWriterTest, ItsDetachmentNeedsForceAndEndsIt) {
  expect_rule_is_necessary("disk.shared_writer_records_attachment", "without force", [] {
    for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(6); ++seed) {
      for (const bool is_shared : {true, false})
        VARVE_RETURN_IF_ERROR(detach_writers_after_random_faults(seed, is_shared));
    }
    return Status();
  });
}

TEST(LostWriterTest, FailedSendIsNoClose) {
  expect_rule_is_necessary("nbd.failed_send_is_no_close", "without force", [] {
    for (const char* address : {NbdDiskCluster::owner_address, NbdDiskCluster::relay_address,
                                NbdDiskCluster::gateway_address}) {
      NbdDiskCluster cluster(false);
      VARVE_ASSIGN_OR_RETURN(const Client client, cluster.connect_stock(address));
      VARVE_RETURN_IF_ERROR(cluster.write(*client, "old"));
      cluster.get_network().get_options().failing_send_destination =
          &cluster.get_driver().get_host();
      EXPECT_FALSE(cluster.read(*client, 3).ok());
      cluster.run_for(1s);
      const auto restore =
          cluster.run_admin(cluster.get_admin().restore_in_place({"a", SequenceNumber{0}}, false));
      if (!absl::IsFailedPrecondition(restore.status()))
        return make_error(StatusCode::kInternal,
                          "the writer of address={} was fenced without force", address);
    }
    return Status();
  });
}

TEST(LostWriterTest, HeadOfVersion3NamesNoAttachment) {
  NbdDiskCluster cluster(true, meta::ClusterVersion::v3);
  const Client client =
      cluster.connect_stock(NbdDiskCluster::gateway_address, attach_disk(cluster, "one").format())
          .value();
  for (const meta::ClusterVersion version : {meta::ClusterVersion::v3, meta::ClusterVersion::v4}) {
    cluster.set_cluster_version(version);
    cluster.run_for(2s);
    ASSERT_OK(cluster.write(*client, "one"));
    const auto resolved = cluster.run_admin(cluster.get_admin().resolve_version({"a", {}}));
    EXPECT_EQ(resolved.value().head.attachments.joined_attachment_ids.size(),
              version == meta::ClusterVersion::v4 ? 1 : 0);
  }
}

// A gateway reopens a comparison by its canonical name.
TEST(ComparisonTest, IsReopenedAfterTheDeletionOfItsImages) {
  DiskCluster cluster;
  for (const char* name : {"base", "target"}) {
    NewDisk image = DiskCluster::make_new_disk(name, test_disk_size);
    image.is_image = true;
    ASSERT_OK(cluster.run_admin(cluster.get_admin().create_disk(image)));
  }
  const auto info = cluster.run(
      cluster.get_node(0).call(cluster.get_service(0).get_export_provider(0).describe_export(
          exports::ComparisonName{"target", "base"}.format())));
  ASSERT_OK(info);
  for (const char* name : {"base", "target"})
    ASSERT_OK(cluster.run_admin(cluster.get_admin().delete_disk(name)));
  EXPECT_OK(cluster.check_contents(1, info->canonical_name, std::string(block_size, '\0')));
}

}  // namespace
}  // namespace varve::disk
