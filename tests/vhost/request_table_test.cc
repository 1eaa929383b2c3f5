#include "vhost/request_table.h"

#include "base/encoding.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"
#include "vhost/test_memory.h"

namespace varve::vhost {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint32_t queue_size = 16;
constexpr uint64_t memory_size = 64 * kibibyte;
constexpr uint64_t disk_size = mebibyte;
constexpr uint16_t has_next = 1, is_writable = 2, is_indirect = 4;

struct Descriptor {
  uint64_t address = 0;
  uint32_t size = 0;
  uint16_t flags = 0;
  uint16_t next = 0;
};

QueueAddresses get_addresses(uint32_t index) {
  const uint64_t start = index * block_size;
  return {.index = index,
          .descriptors = start,
          .used_ring = start + 512,
          .available_ring = start + 256};
}

// A guest with two queues, and the successive processes that serve it. Each write is identified by
// its sector.
class TestDevice : public RequestHandler {
 public:
  // Replaces the table, as a crash of the process would.
  void restart(std::initializer_list<uint32_t> queue_indexes = {0, 1}) {
    table.emplace(region.get_contents(), log_, *this);
    table->set_disk_size(disk_size);
    submissions.clear();
    for (const uint32_t index : queue_indexes) start_queue(index);
  }
  void start_queue(uint32_t index) {
    ASSERT_OK(table->start_queue(
        {.size = queue_size,
         .has_event_indexes = true,
         .interrupt_guest = [this] { ++interrupt_count; },
         .report_error = [this](const Status& status) { error = std::string(status.message()); }},
        memory.table, get_addresses(index)));
    table->set_enabled(index, true);
    run_for(1ms);
  }
  void run_for(Duration duration) { simulator_.run_for(duration); }

  template <typename T>
  T& get_object(uint64_t address) {
    return *reinterpret_cast<T*>(&memory.bytes[address]);
  }
  uint16_t& get_used_index(uint32_t index) {
    return get_object<uint16_t>(get_addresses(index).used_ring + 2);
  }
  void publish(uint32_t index, uint16_t head, const std::vector<Descriptor>& descriptors) {
    const QueueAddresses addresses = get_addresses(index);
    std::ranges::copy(descriptors, &get_object<Descriptor>(addresses.descriptors) + head);
    auto& available_index = get_object<uint16_t>(addresses.available_ring + 2);
    get_object<uint16_t>(addresses.available_ring + 4 + available_index++ % queue_size * 2) = head;
    table->handle_kick(index);
    run_for(1ms);
  }
  // The payload spans both regions, and the descriptors are in an indirect table.
  void write_sector(uint32_t index, uint16_t head, uint64_t sector) {
    const uint64_t address = 2 * block_size + (index * queue_size + head) * 128;
    get_object<virtio_blk_outhdr>(address) = {.type = VIRTIO_BLK_T_OUT, .sector = sector};
    get_object<std::array<Descriptor, 3>>(address +
                                          32) = {{{address, 16, has_next, 2},
                                                  {address + 16, 1, is_writable},
                                                  {memory_size / 2 - 100, 512, has_next, 1}}};
    publish(index, head, {{address + 32, 48, is_indirect}});
  }

  void submit_request(uint64_t number, const BlockRequest& request, bool is_replayed) override {
    EXPECT_EQ(request.get_payload(0).size(), 100);
    EXPECT_EQ(request.get_payload(100).size(), 412);
    submissions.push_back(
        fmt::format("{}:{}{}", number, request.offset / 512, is_replayed ? " replayed" : ""));
  }
  void report_memory_fault() override { error = "memory fault"; }
  Status check_submissions(std::string_view expected) const {
    const std::string actual = fmt::format("{}", fmt::join(submissions, ", "));
    return actual == expected ? Status() : make_error(StatusCode::kInternal, "got {}", actual);
  }

 private:
  simulator::Simulator simulator_;
  DirtyLog log_;

 public:
  TestMemory memory{memory_size};
  InflightRegion region = InflightRegion::create().value();
  std::optional<RequestTable> table;
  std::vector<std::string> submissions;
  int interrupt_count = 0;
  std::string error;
};

TEST(RequestTableTest, ReplaysInTheOrderOfNumbersOnceEveryQueueHasStarted) {
  expect_rule_is_necessary("vhost.replay_waits_for_all_queues", "got 3:12 replayed, 1:10", [] {
    TestDevice device;
    device.restart();
    device.write_sector(1, 5, 10);
    device.write_sector(0, 7, 11);
    device.write_sector(0, 2, 12);
    device.table->complete_request(2, VIRTIO_BLK_S_OK);
    device.restart();
    device.write_sector(0, 7, 13);
    return device.check_submissions("1:10 replayed, 3:12 replayed, 4:13");
  });
}

// The process is killed just before, or just after, it has stored the used ring's index.
Status interrupt_completion(bool is_index_stored, std::string_view expected_submissions) {
  TestDevice device;
  device.restart();
  device.write_sector(0, 3, 10);
  device.table->complete_request(1, VIRTIO_BLK_S_OK);
  InflightQueue& inflight = device.region.get_contents().queues[0];
  inflight.numbers[3] = 1;
  inflight.completion = uint64_t{1} << 32 | 1 << 16 | 3;
  device.get_used_index(0) = is_index_stored ? 1 : 0;
  device.restart();
  return device.check_submissions(expected_submissions);
}

TEST(RequestTableTest, InterruptedCompletionIsReplayedUnlessTheGuestCanSeeIt) {
  EXPECT_OK(interrupt_completion(false, "1:10 replayed"));
  expect_rule_is_necessary("vhost.recovery_finishes_completion", "got 1:10 replayed",
                           [] { return interrupt_completion(true, ""); });
}

TEST(RequestTableTest, MigratedGuestGetsOnlyItsPendingRequests) {
  TestDevice device;
  device.restart();
  device.write_sector(0, 5, 10);
  device.write_sector(0, 6, 11);
  device.table->complete_request(2, VIRTIO_BLK_S_OK);
  device.table.reset();
  device.region = InflightRegion::create().value();
  device.restart();
  device.write_sector(0, 6, 12);
  EXPECT_OK(device.check_submissions("1:10, 2:12"));
  EXPECT_EQ(device.error, "");
}

TEST(RequestTableTest, RequestsOfAGatewayOfVersion3AreReplayedAndCanThenMigrate) {
  TestDevice device;
  device.restart();
  device.write_sector(0, 5, 10);
  device.write_sector(0, 6, 11);
  device.table->complete_request(2, VIRTIO_BLK_S_OK);
  device.get_object<std::array<uint32_t, 2>>(get_addresses(0).used_ring + 4 + 8) = {};
  device.restart();
  EXPECT_OK(device.check_submissions("1:10 replayed"));
  device.table.reset();
  device.region = InflightRegion::create().value();
  device.restart();
  EXPECT_OK(device.check_submissions("1:10"));
}

TEST(RequestTableTest, MemoryFaultYieldsNoPayloadAndCompletesNothing) {
  TestDevice device;
  device.restart();
  device.write_sector(0, 5, 10);
  ASSERT_EQ(::ftruncate(device.memory.file.get_number(), memory_size / 2), 0);
  EXPECT_EQ(device.table->get_payload(1, 0).size(), 100);
  EXPECT_TRUE(device.table->get_payload(1, 100).empty());
  EXPECT_EQ(device.error, "memory fault");
  device.table->complete_request(1, VIRTIO_BLK_S_OK);
  device.write_sector(0, 6, 11);
  EXPECT_EQ(device.get_used_index(0), 0);
  EXPECT_OK(device.check_submissions("1:10"));
  EXPECT_TRUE(device.table->has_inflight_requests());
}

TEST(RequestTableTest, RefusedWriteGetsANewNumberAlsoAfterACrash) {
  expect_rule_is_necessary("vhost.refused_write_loses_its_number", "got 1:10 replayed", [] {
    TestDevice device;
    device.restart();
    device.write_sector(0, 0, 10);
    device.write_sector(0, 1, 11);
    device.table->postpone_request(1);
    device.restart();
    VARVE_RETURN_IF_ERROR(device.check_submissions("2:11 replayed, 3:10"));
    device.table->postpone_request(3);
    device.run_for(2 * RequestTable::retry_delay);
    return device.check_submissions("2:11 replayed, 3:10, 4:10");
  });
}

TEST(RequestTableTest, InterruptsOnlyAtTheGuestsEventIndexWhileTheIndexesWrap) {
  TestDevice device;
  device.restart({0});
  const QueueAddresses addresses = get_addresses(0);
  device.interrupt_count = 0;
  for (uint64_t number = 1; number <= 70'000; ++number) {
    device.write_sector(0, number % queue_size, 0);
    ASSERT_EQ(device.get_object<uint16_t>(addresses.used_ring + 4 + 8 * queue_size),
              uint16_t(number));
    device.table->complete_request(number, VIRTIO_BLK_S_OK);
  }
  EXPECT_EQ(device.interrupt_count, 2);  // When the used ring's index leaves zero.
}

TEST(RequestTableTest, MalformedChainStopsOnlyItsQueue) {
  const std::pair<std::vector<Descriptor>, std::string> cases[] = {
      {{{0, 16, has_next, 0}}, "more than 1024 descriptors"},
      {{{0, 16, has_next, queue_size}}, "outside table_size"},
      {{{memory_size - 8, 16}}, "not in shared memory"},
      {{{UINT64_MAX, 16}}, "not in shared memory"},
      {{{0, 1, is_writable | has_next, 1}, {0, 16}}, "cannot have flags"},
      {{{0, 16, is_indirect}}, "cannot have flags"},
      {{{0, 8, is_indirect}}, "outside table_size"},
      {{{0, 16}}, "lacks its header or its status"},
  };
  for (const auto& [descriptors, expected_error] : cases) {
    TestDevice device;
    device.restart();
    device.publish(0, 0, descriptors);
    EXPECT_THAT(device.error, HasSubstr(expected_error));
    device.write_sector(0, 0, 10);
    device.write_sector(1, 0, 11);
    EXPECT_THAT(device.submissions, ElementsAre("1:11"));
  }
}

TEST(RequestTableTest, HeadThatIsInUseStopsItsQueue) {
  TestDevice device;
  device.restart();
  device.write_sector(0, 4, 10);
  device.write_sector(0, 4, 11);
  EXPECT_THAT(device.error, HasSubstr("head=4 is in use"));
  EXPECT_THAT(device.submissions, ElementsAre("1:10"));
}

}  // namespace
}  // namespace varve::vhost
