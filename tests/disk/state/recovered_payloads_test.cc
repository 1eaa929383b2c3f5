#include "disk/state/recovered_payloads.h"

#include <random>

#include "disk/disk_cluster.h"
#include "log/stream_writer.h"

namespace varve::disk {
namespace {

constexpr uint64_t max_unfolded_bytes = 4 * mebibyte;
constexpr uint64_t write_size = 64 * kibibyte;

// A thread holds the recovered entries that a client has read, so it admits a smaller backlog.
TEST(RecoveredPayloadsTest, CountAgainstTheBoundOnUnfoldedBytes) {
  const auto run_scenario = []() -> Status {
    DiskCluster cluster(1, {.max_unfolded_bytes = max_unfolded_bytes, .max_fold_delay = 1h});
    VARVE_RETURN_IF_ERROR(cluster.create_disk("a", max_unfolded_bytes));
    std::string text(write_size, 0);
    std::ranges::generate(text, std::mt19937(1));
    const auto write_until_blocked = [&](TestClient client, uint64_t max_size) {
      for (uint64_t offset = 0; offset < max_size; offset += write_size) {
        const exports::WriteRequest request{
            .offset = offset, .length = write_size, .payload = to_bytes(text)};
        if (!cluster.run(cluster.submit_and_wait(client, request), 1s).ok()) break;
      }
    };
    // The first write of a stream needs etcd, and so does every fold.
    simulator::Host& etcd = cluster.get_etcd().get_host();
    VARVE_ASSIGN_OR_RETURN(const TestClient first_client, cluster.attach(0, "a"));
    write_until_blocked(first_client, write_size);
    cluster.get_network().isolate(etcd);
    write_until_blocked(first_client, max_unfolded_bytes);
    cluster.get_node(0).get_host().kill();
    cluster.get_network().unblock_all();
    VARVE_RETURN_IF_ERROR(cluster.create_disk("b", max_unfolded_bytes));
    VARVE_ASSIGN_OR_RETURN(const TestClient writer, cluster.attach(1, "b"));
    write_until_blocked(writer, write_size);
    VARVE_ASSIGN_OR_RETURN(const TestClient client, cluster.attach(1, "a"));
    cluster.get_network().isolate(etcd);
    VARVE_RETURN_IF_ERROR(cluster.read_text(client, 0, max_unfolded_bytes).status());
    write_until_blocked(writer, max_unfolded_bytes);
    const uint64_t unfolded_bytes =
        cluster.run(cluster.get_node(1).call(cluster.get_service(1).get_status())).unfolded_bytes;
    if (unfolded_bytes <= max_unfolded_bytes) return {};
    return make_error(StatusCode::kInternal, "unfolded_bytes={} exceeds max_unfolded_bytes={}",
                      unfolded_bytes, max_unfolded_bytes);
  };
  EXPECT_OK(run_scenario());
}

TEST(RecoveredPayloadsTest, AboveTheBoundStayOnlyWhileAReadOrAFoldNeedsThem) {
  DiskCluster cluster;
  SimulatedNode& node = cluster.get_node(0);
  const auto run_scenario = [&]() -> Task<Status> {
    const auto writer = co_await log::StreamWriter::create(node.get_context(), 7, {});
    const std::string text(block_size, 't');
    for (const uint64_t sequence : {1, 2, 3}) {
      writer->append(
          {.disk_id = DiskId{1}, .sequence = SequenceNumber{sequence}, .length = block_size},
          to_bytes(text), log::WriteClass::synchronous);
    }
    co_await sleep_for(100ms);
    VARVE_CO_ASSIGN_OR_RETURN(
        const std::shared_ptr<log::RecoveredStream> stream,
        co_await log::RecoveredStream::recover(node.get_context(), writer->get_id(), {}));
    VARVE_CO_ASSIGN_OR_RETURN(const auto recovered_entries,
                              co_await stream->read_entries(DiskId{1}));
    UnfoldedEntries entries{SequenceNumber{}};
    RecoveredPayloads payloads;
    for (const log::RecoveredEntry& entry : recovered_entries) {
      payloads.add_entry(stream, entry);
      entries.append({.header = entry.header});
    }
    const auto count_payloads = [&] {
      return std::ranges::count(entries.get_entries(), false, &UnfoldedEntry::lacks_payload);
    };
    bool exceeds_bound = true;
    const auto read_entries = [&](uint64_t first, uint64_t last) -> Task<Status> {
      RecoveredPayloads::ReadHold hold(payloads, entries, [&] { return exceeds_bound; });
      co_return co_await hold.load_payloads({SequenceNumber{first}, SequenceNumber{last}});
    };
    {
      RecoveredPayloads::ReadHold hold(payloads, entries, [] { return true; });
      VARVE_CO_RETURN_IF_ERROR(co_await hold.load_payloads({SequenceNumber{2}}));
      VARVE_CO_RETURN_IF_ERROR(co_await read_entries(2, 3));
      EXPECT_EQ(count_payloads(), 1);
    }
    EXPECT_EQ(count_payloads(), 0);
    VARVE_CO_RETURN_IF_ERROR(co_await payloads.load_payloads_through(entries, SequenceNumber{1}));
    VARVE_CO_RETURN_IF_ERROR(co_await read_entries(1, 2));
    EXPECT_EQ(count_payloads(), 1);
    exceeds_bound = false;
    VARVE_CO_RETURN_IF_ERROR(co_await read_entries(2, 3));
    EXPECT_EQ(count_payloads(), 3);
    co_return Status();
  };
  EXPECT_OK(cluster.run(node.call(run_scenario())));
}

}  // namespace
}  // namespace varve::disk
