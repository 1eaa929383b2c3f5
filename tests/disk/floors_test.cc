// A client's writes to several disks get timestamps in their order, whatever the owners' clocks do.

#include "disk/disk_cluster.h"
#include "gateway/gateway.h"
#include "history/history_queries.h"
#include "nbd/nbd_client.h"
#include "runtime/combinators.h"
#include "runtime/unix_peer.h"
#include "support/memory_origin_store.h"
#include "support/seed_range.h"

namespace varve::disk {
namespace {

using testing::HasSubstr;

constexpr size_t disk_count = 3;
constexpr size_t admin_index = DiskCluster::node_count - 1;
constexpr const char* order_violation = "precedes the earlier write";

std::string get_disk_name(size_t disk_index) { return fmt::format("disk-{}", disk_index); }

// One client process, with a connection to each disk.
struct Guest {
  simulator::Host* host = nullptr;
  std::vector<nbd::NbdClient*> connections;
};

// Node i owns disk i at first. Writes through write_to form one chain: each is submitted after the
// previous one has been acknowledged.
class FloorCluster : public DiskCluster {
 public:
  explicit FloorCluster(uint64_t seed = 1) : DiskCluster(seed) {
    for (size_t index = 0; index < node_count; ++index) start_nbd_server(index);
    for (size_t index = 0; index < disk_count; ++index) {
      EXPECT_OK(create_disk(get_disk_name(index)));
      EXPECT_OK(attach(index, get_disk_name(index)));
      export_names_[index] = get_disk_name(index);
    }
    start_gateway("source");
    start_gateway("destination");
  }

  // Later guests use these.
  void create_named_attachments() {
    OwnerRequest::Attach request;
    request.set_host("host");
    for (std::string& name : export_names_)
      name = run_admin(get_admin().attach_disk(name, request)).value().format();
  }

  // Replaces the gateway's process, if it has one.
  void start_gateway(const std::string& name, bool keeps_origins = false) {
    simulator::Host& host = find_host(name) != nullptr ? *find_host(name) : add_host(name);
    host.kill();
    gateway::GatewayOptions options;
    for (size_t index = 0; index < node_count; ++index)
      options.seed_addresses.push_back(get_node(index).get_record().nbd_address());
    simulator::SimulatedRuntime& runtime = host.get_runtime();
    auto& gateway = host.create_object<gateway::Gateway>(runtime, runtime, std::move(options));
    const auto& store =
        origin_stores_.try_emplace(name, std::make_shared<MemoryOriginStore>()).first->second;
    runtime.run_in_scope([&] {
      EXPECT_OK(gateway.listen(name + ":10809"));
      if (keeps_origins) gateway.keep_origins(store, store->list_records());
    });
  }

  Task<> restart_server(size_t node_index, Duration delay) {
    co_await sleep_for(delay);
    EXPECT_OK(co_await start_node(node_index));
    start_nbd_server(node_index);
  }

  // The name of its host gives the guest the peer address of a process on a Unix socket.
  Guest start_guest(const std::string& server_name) {
    Guest guest{.host = &add_host(fmt::format("{}{}", unix_peer_prefix, ++last_process_id_))};
    connect_guest(guest, server_name);
    return guest;
  }

  void connect_guest(Guest& guest, const std::string& server_name,
                     size_t connected_count = disk_count) {
    simulator::SimulatedRuntime& runtime = guest.host->get_runtime();
    guest.connections.clear();
    for (size_t index = 0; index < connected_count; ++index) {
      // Unlike NbdClient::connect, a stock client does not declare that it never returns.
      nbd::OpenResult opened =
          run(runtime.call(nbd::ClientHandshake::open_export(
                  runtime, server_name + ":10809", nullptr, {.export_name = export_names_[index]})))
              .value();
      auto client = runtime.run_in_scope([&] {
        return std::make_shared<nbd::NbdClient>(std::get<nbd::OpenedExport>(std::move(opened)));
      });
      guest.connections.push_back(client.get());
      guest.host->adopt_object(runtime, std::move(client));
    }
  }

  Task<Status> write_to(Guest guest, size_t disk_index) {
    VARVE_CO_RETURN_IF_ERROR(co_await guest.host->get_runtime().call(
        guest.connections[disk_index]->write(0, Buffer::copy_from(to_bytes("x")))));
    written_disk_indexes_.push_back(disk_index);
    co_return Status();
  }
  Status write(const Guest& guest, size_t disk_index) { return run(write_to(guest, disk_index)); }

  // Returns the timestamps of the chain.
  Result<std::vector<WallTime>> read_timestamps() {
    std::array<std::deque<WallTime>, disk_count> logs;
    for (size_t index = 0; index < disk_count; ++index) {
      VARVE_ASSIGN_OR_RETURN(logs[index], run_admin(read_log(get_disk_name(index))));
    }
    std::vector<WallTime> timestamps;
    for (const size_t index : written_disk_indexes_) {
      if (logs[index].empty()) return absl::DataLossError("a log lacks a write");
      timestamps.push_back(logs[index].front());
      logs[index].pop_front();
    }
    return timestamps;
  }

  Status check_order() {
    VARVE_ASSIGN_OR_RETURN(const std::vector<WallTime> timestamps, read_timestamps());
    const auto end = std::ranges::is_sorted_until(timestamps);
    if (end == timestamps.end()) return {};
    return make_error(StatusCode::kDataLoss, "write {} {} by {} ns", end - timestamps.begin(),
                      order_violation, (end[-1] - *end).count());
  }

  Task<Result<std::vector<CutPoint>>> cut_at(std::optional<WallTime> time) {
    SimulatedNode& node = get_node(admin_index);
    std::vector<DiskRecord> records;
    for (size_t index = 0; index < disk_count; ++index) {
      VARVE_CO_ASSIGN_OR_RETURN(
          records.emplace_back(),
          co_await node.call(find_writable_disk(node.get_context().meta, get_disk_name(index))));
    }
    co_return co_await node.call(get_admin().select_cut(records, time));
  }

  bool is_prefix_of_chain(const std::vector<CutPoint>& points) const {
    std::array<uint64_t, disk_count> counts{};
    const auto is_reached = [&] {
      return std::ranges::equal(counts, points, {}, {},
                                [](const CutPoint& point) { return get_value(point.sequence); });
    };
    for (const size_t index : written_disk_indexes_) {
      if (is_reached()) return true;
      ++counts[index];
    }
    return is_reached();
  }

 private:
  void start_nbd_server(size_t node_index) {
    SimulatedNode& node = get_node(node_index);
    const std::vector<nbd::NbdThread> threads{
        {.runtime = node.get_runtime(),
         .provider = get_service(node_index).get_export_provider(0)}};
    auto& server = node.create_object<nbd::NbdServer>(threads, nullptr);
    node.get_runtime().run_in_scope(
        [&] { EXPECT_OK(server.listen(node.get_record().nbd_address())); });
  }

  Task<Result<std::deque<WallTime>>> read_log(std::string name) {
    VARVE_CO_ASSIGN_OR_RETURN(const ResolvedRange range,
                              co_await get_admin().resolve_range(name, {}));
    history::HistoryContext history(get_store(admin_index), mebibyte);
    VARVE_CO_ASSIGN_OR_RETURN(const history::DiskHead head,
                              co_await history::load_disk_head(history, range.head_hash));
    std::deque<WallTime> timestamps;
    while (timestamps.size() < get_value(head.last_sequence)) {
      VARVE_CO_ASSIGN_OR_RETURN(const auto entries,
                                co_await history::read_history_entries(
                                    history, head, SequenceNumber{timestamps.size() + 1}, 1000));
      for (const history::HistoryEntry& entry : entries) timestamps.push_back(entry.timestamp);
    }
    co_return timestamps;
  }

  std::array<std::string, disk_count> export_names_;
  int last_process_id_ = 1 << 23;  // Above that of any real process.
  std::map<std::string, std::shared_ptr<MemoryOriginStore>> origin_stores_;
  std::vector<size_t> written_disk_indexes_;
};

Status write_to_leading_then_lagging_owner() {
  FloorCluster cluster;
  const Guest guest = cluster.start_guest("source");
  for (size_t index = 0; index < disk_count; ++index)
    VARVE_RETURN_IF_ERROR(cluster.write(guest, index));
  cluster.get_node(0).set_cluster_time_offset(500ms);
  VARVE_RETURN_IF_ERROR(cluster.write(guest, 0));
  VARVE_RETURN_IF_ERROR(cluster.write(guest, 1));
  return cluster.check_order();
}

TEST(FloorsTest, ReplyRaisesTheFloor) {
  expect_rule_is_necessary("gateway.reply_raises_floor", order_violation,
                           write_to_leading_then_lagging_owner);
}

TEST(FloorsTest, OwnerStampsNoWriteBelowItsFloor) {
  expect_rule_is_necessary("disk.timestamp_respects_floor", order_violation,
                           write_to_leading_then_lagging_owner);
}

// The next owner skips the write, and has its timestamp only from the log.
TEST(FloorsTest, ReplyToAResentWriteRaisesTheFloor) {
  expect_rule_is_necessary("gateway.reply_raises_floor", order_violation, []() -> Status {
    FloorCluster cluster;
    const Guest guest = cluster.start_guest("source");
    for (size_t index = 0; index < disk_count; ++index)
      VARVE_RETURN_IF_ERROR(cluster.write(guest, index));
    cluster.get_node(0).set_cluster_time_offset(1h);
    cluster.get_network().block_one_way(cluster.get_host(0), *cluster.find_host("source"));
    std::optional<Status> outcome;
    Condition is_done;
    TaskGroup tasks;
    tasks.spawn(store_result(cluster.write_to(guest, 0), outcome, is_done));
    cluster.run_for(20ms);
    EXPECT_EQ(cluster.get_last_sequence(get_disk_name(0)).value(), SequenceNumber{2});
    EXPECT_FALSE(outcome);
    cluster.get_host(0).cut_power();
    if (!cluster.run_until([&] { return outcome.has_value(); }))
      return absl::UnknownError("no reply");
    VARVE_RETURN_IF_ERROR(*outcome);
    VARVE_RETURN_IF_ERROR(cluster.write(guest, 1));
    return cluster.check_order();
  });
}

TEST(FloorsTest, NextOwnerGetsTheFloorAgain) {
  FloorCluster cluster;
  const Guest guest = cluster.start_guest("source");
  cluster.get_node(0).set_cluster_time_offset(1h);
  ASSERT_OK(cluster.write(guest, 0));
  for (size_t index = 0; index < DiskCluster::node_count; ++index) {
    if (index != 1)
      cluster.get_network().block_one_way(cluster.get_host(1), cluster.get_host(index));
  }
  ASSERT_OK(cluster.write(guest, 1));
  EXPECT_OK(cluster.check_order());
}

// The destination connects while the source still writes.
TEST(FloorsTest, FirstWriteAfterAMigrationWaitsForARefresh) {
  expect_rule_is_necessary("gateway.first_write_waits_for_refresh", order_violation,
                           []() -> Status {
                             FloorCluster cluster;
                             const Guest source = cluster.start_guest("source");
                             const Guest destination = cluster.start_guest("destination");
                             cluster.get_node(0).set_cluster_time_offset(1h);
                             VARVE_RETURN_IF_ERROR(cluster.write(source, 0));
                             cluster.get_host(0).cut_power();
                             VARVE_RETURN_IF_ERROR(cluster.write(destination, 1));
                             return cluster.check_order();
                           });
}

TEST(FloorsTest, FirstWriteAfterAGatewayRestartWaitsForARefresh) {
  expect_rule_is_necessary("gateway.first_write_waits_for_refresh", order_violation,
                           []() -> Status {
                             FloorCluster cluster;
                             Guest guest = cluster.start_guest("source");
                             cluster.get_node(0).set_cluster_time_offset(1h);
                             VARVE_RETURN_IF_ERROR(cluster.write(guest, 0));
                             cluster.start_gateway("source");
                             cluster.connect_guest(guest, "source");
                             VARVE_RETURN_IF_ERROR(cluster.write(guest, 1));
                             return cluster.check_order();
                           });
}

// The keeper has ended too, and the guest reconnects to one disk at a time.
TEST(FloorsTest, RefreshReadsADiskThatTheGuestHasNotReopenedYet) {
  expect_rule_is_necessary("gateway.refresh_reads_former_disks", order_violation, []() -> Status {
    FloorCluster cluster;
    cluster.start_gateway("source", /*keeps_origins=*/true);
    Guest guest = cluster.start_guest("source");
    cluster.get_node(1).set_cluster_time_offset(1h);
    VARVE_RETURN_IF_ERROR(cluster.write(guest, 1));
    VARVE_RETURN_IF_ERROR(
        cluster.run_admin(cluster.get_admin().delete_disk(get_disk_name(2), true)));
    cluster.get_host(1).cut_power();
    cluster.start_gateway("source", /*keeps_origins=*/true);
    cluster.connect_guest(guest, "source", 1);
    VARVE_RETURN_IF_ERROR(cluster.write(guest, 0));
    return cluster.check_order();
  });
}

// The gateway has never seen the secret of the first session of a named attachment.
TEST(FloorsTest, RefreshReadsANamedAttachmentThatTheGuestHasNotReopenedYet) {
  FloorCluster cluster;
  cluster.create_named_attachments();
  cluster.start_gateway("source", /*keeps_origins=*/true);
  Guest guest = cluster.start_guest("source");
  cluster.get_node(1).set_cluster_time_offset(1h);
  ASSERT_OK(cluster.write(guest, 1));
  cluster.start_gateway("source", /*keeps_origins=*/true);
  cluster.connect_guest(guest, "source", 1);
  ASSERT_OK(cluster.write(guest, 0));
  EXPECT_OK(cluster.check_order());
}

TEST(FloorsTest, RefreshSkipsADeletedDisk) {
  FloorCluster cluster;
  const Guest guest = cluster.start_guest("source");
  ASSERT_OK(cluster.run_admin(cluster.get_admin().delete_disk(get_disk_name(0), true)));
  EXPECT_OK(cluster.write(guest, 1));
}

TEST(FloorsTest, FormerOwnerAnswersNoRefresh) {
  expect_rule_is_necessary("disk.refresh_needs_confirmation", "stale floor", []() -> Status {
    DiskCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
    const TestClient former = cluster.attach(0, "a").value();
    const Duration pause_time = cluster.get_time();
    cluster.get_host(0).pause();
    cluster.get_network().isolate(cluster.get_host(0));
    VARVE_RETURN_IF_ERROR(cluster.write_text(cluster.attach(1, "a").value(), "x"));
    cluster.get_host(0).rewind_monotonic_clock(cluster.get_time() - pause_time);
    cluster.get_host(0).resume();
    const auto floor =
        cluster.run(cluster.get_node(0).call(former.get_attachment().refresh_floor()), 30s);
    return floor.ok() ? absl::DataLossError("the former owner has returned a stale floor")
                      : Status();
  });
}

TEST(FloorsTest, WrongClockAffectsNoOtherClient) {
  FloorCluster cluster;
  ASSERT_OK(cluster.create_disk("other"));
  ASSERT_OK(cluster.attach(1, "other"));
  const auto other =
      cluster.run(nbd::NbdClient::connect(cluster.get_driver(), "source:10809", "other"));
  const Guest guest = cluster.start_guest("source");
  cluster.get_node(0).set_cluster_time_offset(1h);
  ASSERT_OK(cluster.write(guest, 0));
  ASSERT_OK(cluster.write(guest, 1));
  ASSERT_OK(cluster.run((*other)->write(0, Buffer::copy_from(to_bytes("x")))));
  EXPECT_LE(cluster.run_admin(cluster.get_admin().describe_disk("other"))->last_timestamp,
            cluster.get_wall_time());
}

TEST(FloorsTest, ClientCannotInventADistantFloor) {
  expect_rule_is_necessary("disk.distant_floor_needs_checksum", "invented time", []() -> Status {
    DiskCluster cluster;
    VARVE_RETURN_IF_ERROR(cluster.create_disk("a"));
    const TestClient client = cluster.attach(0, "a").value();
    cluster.get_node(0).get_runtime().run_in_scope([&] {
      exports::Floor floor = client.get_attachment().get_floor();
      floor.time += 1h;
      client.get_attachment().raise_floor(floor);
    });
    VARVE_RETURN_IF_ERROR(cluster.write_text(client, "x"));
    VARVE_ASSIGN_OR_RETURN(const auto disk,
                           cluster.run_admin(cluster.get_admin().describe_disk("a")));
    return disk.last_timestamp <= cluster.get_wall_time()
               ? Status()
               : absl::DataLossError("the disk has an invented time");
  });
}

// The guest's reads of disk 1 take a minute, and disk 0 has no limit.
Status write_beside_throttled_reads(bool is_relayed) {
  FloorCluster cluster;
  VARVE_RETURN_IF_ERROR(
      cluster.run_admin(cluster.get_admin().change_settings(get_disk_name(1), {.max_iops = 1})));
  if (is_relayed)
    cluster.get_network().partition(*cluster.find_host("source"), cluster.get_host(1));
  const Guest guest = cluster.start_guest("source");
  guest.host->get_runtime().run_in_scope([&] {
    for (int count = 0; count < 60; ++count)
      guest.connections[1]->submit({.command = nbd::NbdCommand::read, .length = block_size},
                                   [](const Result<nbd::NbdReply>&) {});
  });
  cluster.run_for(1s);
  const Duration start_time = cluster.get_time();
  VARVE_RETURN_IF_ERROR(cluster.run(cluster.write_to(guest, 0), 2min));
  const Duration latency = cluster.get_time() - start_time;
  return latency < 500ms
             ? Status()
             : make_error(StatusCode::kDeadlineExceeded, "latency_ms={}", latency / 1ms);
}

TEST(FloorsTest, FirstWriteDoesNotWaitForTheRateLimitOfAnotherDisk) {
  for (const bool is_relayed : {false, true}) {
    expect_rule_is_necessary("gateway.refresh_passes_requests", "latency_ms=", [&] {
      return write_beside_throttled_reads(is_relayed);
    });
  }
}

// The owner of disk 1 has the right time, so no other record shows that its timestamp is wrong.
TEST(FloorsTest, TimeWithinTheLeadOfAFloorIsRefused) {
  expect_rule_is_necessary(
      "disk.distant_floor_is_recorded", "lacks an earlier write", []() -> Status {
        FloorCluster cluster;
        const Guest guest = cluster.start_guest("source");
        VARVE_RETURN_IF_ERROR(cluster.write(guest, 1));
        const WallTime time_before = cluster.get_wall_time();
        cluster.get_node(0).set_cluster_time_offset(1h);
        VARVE_RETURN_IF_ERROR(cluster.write(guest, 0));
        VARVE_RETURN_IF_ERROR(cluster.write(guest, 1));
        cluster.run_for(100ms);
        const WallTime time_after = cluster.get_wall_time();
        cluster.get_host(1).cut_power();
        const Status status =
            cluster.create_disk("wrong", DiskVersion{get_disk_name(1), time_after});
        if (status.ok()) return absl::DataLossError("the restored disk lacks an earlier write");
        EXPECT_THAT(status.message(), HasSubstr("ambiguous"));
        EXPECT_THAT(cluster.run(cluster.cut_at(time_after)).status().message(),
                    HasSubstr("ambiguous"));
        const EntryRange range{time_after, {}};
        DiskAdmin& admin = cluster.get_admin();
        EXPECT_THAT(
            cluster.run_admin(admin.resolve_range(get_disk_name(1), range)).status().message(),
            HasSubstr("ambiguous"));
        EXPECT_THAT(
            cluster.run_admin(admin.replay_entries(get_disk_name(1), range, get_disk_name(2), true))
                .status()
                .message(),
            HasSubstr("ambiguous"));
        return cluster.run(cluster.cut_at(time_before)).status();
      });
}

TEST(FloorsTest, CutReportsWritesWithoutAFloorNearOrAfterItsTime) {
  FloorCluster cluster;
  const auto list_unordered = [&](WallTime time) {
    std::vector<bool> flags;
    const std::vector<CutPoint> points = cluster.run(cluster.cut_at(time)).value();
    flags.reserve(points.size());
    for (const CutPoint& point : points) flags.push_back(point.may_be_unordered);
    return flags;
  };
  ASSERT_OK(cluster.write(cluster.start_guest("node1"), 0));
  const Guest guest = cluster.start_guest("source");
  for (size_t index = 0; index < 2; ++index) ASSERT_OK(cluster.write(guest, index));
  const WallTime near_time = cluster.get_wall_time();
  cluster.run_for(2s);
  const WallTime later_time = cluster.get_wall_time();
  for (size_t index = 0; index < 2; ++index) ASSERT_OK(cluster.write(guest, index));
  // From the owner's memory, from the log, and from the head.
  for (int step = 0; step < 3; ++step) {
    if (step == 1) cluster.get_host(0).kill();
    if (step == 2) cluster.run_for(30s);
    EXPECT_THAT(list_unordered(near_time), testing::ElementsAre(true, false, false)) << step;
    EXPECT_THAT(list_unordered(later_time), testing::ElementsAre(false, false, false)) << step;
  }
}

// Writes a chain through faults, and collects the cuts that were selected meanwhile.
class FaultyRun {
 public:
  FaultyRun(uint64_t seed, Duration max_skew) : cluster_(seed), max_skew_(max_skew) {}

  void write_through_faults() {
    Guest guest = cluster_.start_guest(gateway_name_);
    TaskGroup cutter;
    cutter.spawn(cut_repeatedly());
    for (int step = 0; step < 12; ++step) {
      for (size_t index = 0; index < admin_index; ++index) {
        cluster_.get_node(index).set_cluster_time_offset(
            random_.draw_duration({Duration::zero(), 2 * max_skew_}) - max_skew_);
      }
      const size_t node_index = draw_index(admin_index);
      switch (step % 4) {
        case 0: {
          gateway_name_ = gateway_name_ == "source" ? "destination" : "source";
          const Guest destination = cluster_.start_guest(gateway_name_);
          write_chain(guest);
          std::exchange(guest, destination).host->kill();
          break;
        }
        case 1: {
          // Soon after two other restarts, the recovery of its stream waits for the node's return.
          cluster_.get_host(node_index).cut_power();
          TaskGroup restart;
          restart.spawn(cluster_.restart_server(node_index, 2s));
          write_chain(guest);
          cluster_.run(restart.wait_until_empty());
          break;
        }
        case 2:
          cluster_.start_gateway(gateway_name_);
          cluster_.connect_guest(guest, gateway_name_);
          break;
        default:
          EXPECT_OK(cluster_.run_admin(cluster_.get_admin().move_disk(
              get_disk_name(draw_index(disk_count)), cluster_.get_node(node_index).get_id())));
      }
      write_chain(guest);
    }
  }

  void check_cuts() {
    ASSERT_OK(cluster_.check_order());
    for (size_t index = 0; index < DiskCluster::node_count; ++index)
      cluster_.get_node(index).set_cluster_time_offset(2 * max_skew_);
    const std::vector<WallTime> timestamps = cluster_.read_timestamps().value();
    for (const WallTime time : std::set(timestamps.begin(), timestamps.end())) {
      auto points = cluster_.run(cluster_.cut_at(time));
      // Only a floor over a second ahead of an owner's clock makes a time ambiguous.
      if (max_skew_ > 500ms && absl::IsFailedPrecondition(points.status())) continue;
      ASSERT_OK(points);
      EXPECT_TRUE(std::ranges::none_of(*points, &CutPoint::may_be_unordered));
      cuts_.push_back(*std::move(points));
    }
    ASSERT_FALSE(cuts_.empty());
    for (const std::vector<CutPoint>& points : cuts_)
      ASSERT_TRUE(cluster_.is_prefix_of_chain(points));
  }

 private:
  size_t draw_index(size_t count) { return cluster_.get_driver().get_random() % count; }

  void write_chain(const Guest& guest) {
    for (int count = 0; count < 8; ++count)
      ASSERT_OK(cluster_.write(guest, draw_index(disk_count)));
  }

  Task<> cut_repeatedly() {
    for (bool has_time = false;; has_time = !has_time) {
      auto points = co_await cluster_.cut_at(has_time ? std::optional(cluster_.get_wall_time())
                                                      : std::nullopt);
      if (points.ok()) cuts_.push_back(*std::move(points));
      co_await sleep_for(random_.draw_duration({1ms, 50ms}));
    }
  }

  FloorCluster cluster_;
  simulator::Random& random_ = cluster_.get_random();
  const Duration max_skew_;
  std::string gateway_name_ = "source";
  std::vector<std::vector<CutPoint>> cuts_;
};

TEST(FloorsTest, EveryCutIsAPrefixDespiteSkewsMigrationsTakeoversAndGatewayRestarts) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(3); ++seed) {
    for (const Duration max_skew : {Duration(2ms), Duration(400ms), Duration(1h)}) {
      SCOPED_TRACE(fmt::format("seed={} max_skew_ms={}", seed, max_skew / 1ms));
      FaultyRun run(seed, max_skew);
      run.write_through_faults();
      run.check_cuts();
    }
  }
}

}  // namespace
}  // namespace varve::disk
