// The requests of a stalled disk leave the shared buffers of its thread to the other disks.

#include "disk/nbd_disk_cluster.h"
#include "runtime/combinators.h"
#include "support/seed_range.h"

namespace varve::disk {
namespace {

using Client = std::unique_ptr<nbd::NbdClient>;

constexpr uint32_t request_size = 64 * kibibyte;
constexpr size_t pool_request_count = 4;
constexpr size_t stalled_disk_count = 3 * pool_request_count;

enum class Stall { hold, history_quota, missing_object };

// Node 0 owns every disk. Its NBD server has shared space for only a few requests.
class StallCluster : public NbdDiskCluster {
 public:
  explicit StallCluster(uint64_t seed, const char* address = owner_address)
      : NbdDiskCluster(false, meta::supported_cluster_version, seed,
                       {.private_buffer_bytes = block_size,
                        .shared_buffer_bytes = pool_request_count * request_size}) {
    other_client_ = connect(address);
    for (size_t index = 0; index < stalled_disk_count; ++index) {
      const std::string name = fmt::format("disk-{}", index);
      const DiskRecord record =
          run_admin(get_admin().create_disk(make_new_disk(name, test_disk_size))).value();
      EXPECT_OK(attach(0, name));
      clients_.push_back(run(nbd::NbdClient::connect(get_driver(), address, name)).value());
      auto& owner = dynamic_cast<DiskServer&>(get_service(0).get_export_provider(0));
      disks_.push_back(owner.get_streams().find_stream()->find_disk(DiskId{record.id()}).get());
    }
  }

  void set_stalled(size_t index, Stall stall, bool is_stalled) {
    OwnedDisk& disk = *disks_[index];
    if (stall == Stall::hold) {
      is_stalled ? disk.record.value.mutable_hold()->set_operation_id("id")
                 : disk.record.value.clear_hold();
    } else if (stall == Stall::history_quota) {
      disk.admission.history_restriction = {
          .max_bytes_per_second = is_stalled ? mebibyte : 0,
          .next_write_time = get_node(0).get_runtime().get_monotonic_time() + 1h};
    } else {
      disk.admission.awaits_missing_object = is_stalled;
    }
    get_node(0).get_runtime().run_in_scope([&] { disk.changed.notify_all(); });
  }
  // The writes then wait for admission, although the disk is not stalled.
  void set_congested(size_t index, bool is_congested) {
    uint64_t& in_flight_bytes = disks_[index]->admission.in_flight_bytes;
    in_flight_bytes = is_congested ? in_flight_bytes + gibibyte : in_flight_bytes - gibibyte;
  }

  void submit_request(size_t index, bool is_write) {
    ++pending_count_;
    clients_[index]->submit(
        {.command = is_write ? nbd::NbdCommand::write : nbd::NbdCommand::read,
         .length = request_size,
         .payload = is_write ? Buffer::allocate_zeroed(request_size) : Buffer()},
        [this](const Result<nbd::NbdReply>& reply) { pending_count_ -= reply.ok(); });
  }
  Status check_other_disk_is_served() {
    run_for(1s);
    Status status =
        run(run_with_timeout(1s, other_client_->write(0, Buffer::allocate_zeroed(request_size))));
    if (status.ok())
      status = run(run_with_timeout(1s, other_client_->read(0, request_size))).status();
    return status.ok() ? status : make_error(status.code(), "the other disk waits: {}", status);
  }
  Status wait_for_replies() {
    if (run_until([&] { return pending_count_ == 0; }, 10s)) return {};
    return make_error(StatusCode::kDeadlineExceeded, "pending_count={}", pending_count_);
  }

 private:
  size_t pending_count_ = 0;
  Client other_client_;
  std::vector<Client> clients_;
  std::vector<OwnedDisk*> disks_;
};

Status send_requests_to_stalled_disks(bool is_write) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(3); ++seed) {
    StallCluster cluster(seed);
    std::vector<Stall> stalls;
    for (size_t index = 0; index < stalled_disk_count; ++index) {
      stalls.push_back(is_write ? static_cast<Stall>(cluster.get_driver().get_random() % 3)
                                : Stall::hold);
      cluster.set_stalled(index, stalls.back(), true);
      for (uint64_t count = cluster.get_driver().get_random() % 3 + 1; count > 0; --count)
        cluster.submit_request(index, is_write);
    }
    VARVE_RETURN_IF_ERROR(cluster.check_other_disk_is_served());
    for (size_t index = 0; index < stalled_disk_count; ++index)
      cluster.set_stalled(index, stalls[index], false);
    VARVE_RETURN_IF_ERROR(cluster.wait_for_replies());
  }
  return {};
}

TEST(StalledDiskTest, ItsWritesStopNoOtherDisk) {
  expect_rule_is_necessary("nbd.stalled_write_takes_spare_space", "the other disk waits",
                           [] { return send_requests_to_stalled_disks(/*is_write=*/true); });
}

TEST(StalledDiskTest, ItsReadsStopNoOtherDisk) {
  expect_rule_is_necessary("nbd.waiting_read_releases_space", "the other disk waits",
                           [] { return send_requests_to_stalled_disks(/*is_write=*/false); });
}

TEST(StalledDiskTest, WritesThatHadFilledThePoolBeforeTheStallStopNoOtherDisk) {
  expect_rule_is_necessary("nbd.stalled_payloads_overflow", "the other disk waits", [] {
    StallCluster cluster(get_first_seed());
    for (size_t index = 0; index < stalled_disk_count; ++index) {
      cluster.set_congested(index, true);
      cluster.submit_request(index, /*is_write=*/true);
    }
    cluster.run_for(100ms);
    for (size_t index = 0; index < stalled_disk_count; ++index) {
      cluster.set_congested(index, false);
      cluster.set_stalled(index, Stall::missing_object, true);
    }
    VARVE_RETURN_IF_ERROR(cluster.check_other_disk_is_served());
    for (size_t index = 0; index < stalled_disk_count; ++index)
      cluster.set_stalled(index, Stall::missing_object, false);
    return cluster.wait_for_replies();
  });
}

TEST(StalledDiskTest, GatewayResendsTheWritesThatExceedTheOverflow) {
  StallCluster cluster(get_first_seed(), StallCluster::gateway_address);
  for (size_t index = 0; index < stalled_disk_count; ++index) {
    cluster.set_congested(index, true);
    cluster.submit_request(index, /*is_write=*/true);
    cluster.run_for(1s);
    cluster.set_congested(index, false);
    cluster.set_stalled(index, Stall::missing_object, true);
  }
  EXPECT_OK(cluster.check_other_disk_is_served());
  for (size_t index = 0; index < stalled_disk_count; ++index)
    cluster.set_stalled(index, Stall::missing_object, false);
  EXPECT_OK(cluster.wait_for_replies());
}

}  // namespace
}  // namespace varve::disk
