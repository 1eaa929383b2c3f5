#include "disk/catalog/head_pins.h"
#include "disk/nbd_disk_cluster.h"

namespace varve::disk {
namespace {

class MassResumptionTest : public testing::Test {
 protected:
  static constexpr size_t reader_count = 800;

  void SetUp() override {
    writer_ = cluster_.connect(NbdDiskCluster::gateway_address);
    ASSERT_OK(cluster_.write(*writer_, "text"));
  }

  void connect_readers_of_one_state() {
    while (readers_.size() < reader_count) readers_.push_back(connect_reader("a@1"));
  }

  std::unique_ptr<nbd::NbdClient> connect_reader(std::string export_name) {
    return cluster_
        .run(nbd::NbdClient::connect(cluster_.get_driver(), NbdDiskCluster::gateway_address,
                                     std::move(export_name)))
        .value();
  }

  MonotonicTime get_time() { return cluster_.get_driver().get_monotonic_time(); }

  void restart_all_servers() {
    cluster_.get_gateway_host().pause();
    for (size_t index = 0; index < DiskCluster::node_count; ++index)
      EXPECT_OK(cluster_.restart_server(index));
    cluster_.get_gateway_host().resume();
  }

  // The simulated etcd applies one commit per commit_interval, in the order of arrival.
  void limit_commit_rate(Duration commit_interval) {
    simulator::SimulatedEtcdOptions& options = cluster_.get_etcd().get_options();
    options.request_timeout = 1h;
    cluster_.get_etcd().set_commit_hook([this, &options, commit_interval,
                                         latency = options.latency](const simulator::Host&,
                                                                    const meta::Transaction&) {
      const MonotonicTime now = get_time();
      last_commit_time_ = std::max(last_commit_time_, now) + commit_interval;
      options.latency = {last_commit_time_ - now, last_commit_time_ - now};
      cluster_.schedule_after(Duration::zero(), [&options, latency] { options.latency = latency; });
      return simulator::CommitFault::none;
    });
  }

  // Submits one read per reader.
  size_t count_correct_reads(Duration timeout) {
    const MonotonicTime deadline = get_time() + timeout;
    correct_read_count_ = 0;
    cluster_.get_driver().run_in_scope([&] {
      for (const auto& reader : readers_) {
        reader->submit({.length = 4}, [this](const Result<nbd::NbdReply>& reply) {
          if (reply.ok() && to_string_view(reply->data) == "text") ++correct_read_count_;
        });
      }
    });
    while (correct_read_count_ < reader_count && get_time() < deadline) cluster_.run_for(10ms);
    return correct_read_count_;
  }

  NbdDiskCluster cluster_{/*is_shared=*/false};
  std::unique_ptr<nbd::NbdClient> writer_;
  std::vector<std::unique_ptr<nbd::NbdClient>> readers_;
  size_t correct_read_count_ = 0;
  MonotonicTime last_commit_time_;
};

TEST_F(MassResumptionTest, AllReadersOfOneStateResumeWithASlowEtcd) {
  connect_readers_of_one_state();
  restart_all_servers();
  limit_commit_rate(20ms);
  EXPECT_EQ(count_correct_reads(10s), reader_count);
  cluster_.run_for(150s);
  const auto& store = cluster_.get_etcd().get_store();
  EXPECT_LE(store.list(pin_key_prefix, store.get_revision()).entries.size(), 4 * reader_count);
}

TEST_F(MassResumptionTest, StalledCommitsOfPinsDelayNoReaderAndNoWriter) {
  connect_readers_of_one_state();
  ASSERT_OK(cluster_.create_disk("b"));
  const Result<TestClient> other_writer = cluster_.attach(0, "b");
  ASSERT_OK(other_writer);
  ASSERT_OK(cluster_.write_text(*other_writer, "more"));
  const DiskId other_disk_id = other_writer->get_attachment().get_info().disk_id;
  cluster_.detach(*other_writer);
  const auto other_reader = connect_reader("b@1");

  cluster_.get_etcd().get_options().request_timeout = 1h;
  cluster_.get_etcd().set_commit_hook(
      [other_disk_id](const simulator::Host&, const meta::Transaction& transaction) {
        const bool is_held = std::ranges::any_of(transaction.mutations, [&](const auto& mutation) {
          PinRecord pin;
          return mutation.key.starts_with(pin_key_prefix) &&
                 pin.ParseFromString(mutation.value.value_or("")) && pin.disk_id() != 0 &&
                 DiskId{pin.disk_id()} != other_disk_id;
        });
        return is_held ? simulator::CommitFault::hold : simulator::CommitFault::none;
      });
  restart_all_servers();
  EXPECT_EQ(count_correct_reads(12s), reader_count);

  restart_all_servers();
  const MonotonicTime start_time = get_time();
  EXPECT_EQ(cluster_.read(*other_reader, 4).value_or(""), "more");
  EXPECT_OK(cluster_.write(*writer_, "next"));
  EXPECT_LT(get_time() - start_time, 2s);
}

TEST_F(MassResumptionTest, ReadersDoNotWaitForFailedServers) {
  connect_readers_of_one_state();
  cluster_.get_host(1).kill();
  cluster_.get_host(2).pause();
  EXPECT_EQ(count_correct_reads(3s), reader_count);
}

TEST_F(MassResumptionTest, AllReadersOfManyDisksResumeWithASlowEtcd) {
  while (readers_.size() < reader_count) {
    const std::string name = fmt::format("clone{}", readers_.size());
    ASSERT_OK(cluster_.create_disk(name, DiskVersion{"a", SequenceNumber{1}}));
    readers_.push_back(connect_reader(name + "@now"));
  }
  ASSERT_EQ(count_correct_reads(10s), reader_count);
  restart_all_servers();
  limit_commit_rate(20ms);
  EXPECT_EQ(count_correct_reads(10s), reader_count);
}

}  // namespace
}  // namespace varve::disk
