// A grant changes in the transaction that changes its attachment.

#include "disk/catalog/grant_records.h"
#include "disk/disk_cluster.h"
#include "runtime/combinators.h"
#include "support/seed_range.h"

namespace varve::disk {
namespace {

using exports::AttachmentName;

class GrantCluster : public DiskCluster {
 public:
  explicit GrantCluster(uint64_t seed = 1) : DiskCluster(seed) {
    disk_id_ = DiskId{run_admin(get_admin().create_disk(make_new_disk("a", test_disk_size)))->id()};
  }

  Task<Result<AttachmentName>> attach_host(std::string host) {
    OwnerRequest::Attach request;
    request.set_host(std::move(host));
    request.set_is_migration(true);
    request.set_uses_grants(true);
    return get_node(node_count - 1).call(get_admin().attach_disk("a", request));
  }
  Task<Result<NamedAttachment>> detach_host(AttachmentName name) {
    return get_node(node_count - 1).call(get_admin().detach_disk(std::move(name), false));
  }
  DiskRecord get_record() {
    return meta::parse_versioned<DiskRecord>(get_etcd().get_store().get(get_disk_key(disk_id_)))
        ->value;
  }
  meta::KeyValue get_grant(std::string_view host) {
    return get_etcd().get_store().get(get_grant_key(host, disk_id_));
  }
  size_t count_revocations() {
    return get_etcd().get_store().list(revocation_key_prefix).entries.size();
  }

  // It ends once host is detached.
  Task<> change_attachments(std::string host) {
    for (int step = 0;; ++step) {
      co_await sleep_for(get_random().draw_duration({0s, 20ms}));
      const DiskRecord record = get_record();
      const auto named =
          std::ranges::find(record.named_attachments(), host, &NamedAttachment::host);
      const bool is_attached = named != record.named_attachments().end();
      if (step >= 8 && !is_attached) co_return;
      if (!is_attached || (step < 8 && get_driver().get_random() % 3 == 0)) {
        (co_await attach_host(host)).IgnoreError();
      } else {
        const AttachmentName name{"a", disk_id_, AttachmentId{named->id()}};
        (co_await detach_host(name)).IgnoreError();
      }
    }
  }

 private:
  DiskId disk_id_{};
};

TEST(AttachmentGrantTest, HostIsGrantedExactlyWhileItIsAttached) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(5); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    GrantCluster cluster(seed);
    ASSERT_OK(cluster.attach(0, "a"));
    TaskGroup clients;
    for (const char* host : {"one", "one", "two", "two"})
      clients.spawn(cluster.change_attachments(host));
    cluster.schedule_after(cluster.get_random().draw_duration({0s, 200ms}),
                           [&] { cluster.get_host(0).kill(); });
    std::map<std::string, bool> was_granted;
    size_t removal_count = 0;
    ASSERT_TRUE(cluster.run_until([&] {
      const DiskRecord record = cluster.get_record();
      for (const std::string host : {"one", "two"}) {
        const bool is_granted = cluster.get_grant(host).exists();
        EXPECT_EQ(is_granted,
                  std::ranges::count(record.named_attachments(), host, &NamedAttachment::host) > 0);
        if (std::exchange(was_granted[host], is_granted) && !is_granted) ++removal_count;
      }
      return clients.empty() || HasFailure();
    }));
    EXPECT_GT(removal_count, 0);
    EXPECT_EQ(cluster.count_revocations(), removal_count);
  }
}

TEST(AttachmentGrantTest, DetachmentOfADeletedDiskRemovesOnlyTheGrantThatItHasMade) {
  GrantCluster cluster;
  admin::Grant grant;
  grant.set_client_name("granted");
  cluster.get_etcd().put(cluster.get_grant("granted").key, grant.SerializeAsString());
  const AttachmentName granted = cluster.run(cluster.attach_host("granted")).value();
  const AttachmentName other = cluster.run(cluster.attach_host("other")).value();
  ASSERT_OK(cluster.run_admin(cluster.get_admin().delete_disk("a")));
  for (const AttachmentName& name : {granted, other})
    EXPECT_FALSE(cluster.run(cluster.detach_host(name)).value().has_made_grant());
  EXPECT_TRUE(cluster.get_grant("granted").exists());
  EXPECT_FALSE(cluster.get_grant("other").exists());
  EXPECT_EQ(cluster.count_revocations(), 1);
}

}  // namespace
}  // namespace varve::disk
