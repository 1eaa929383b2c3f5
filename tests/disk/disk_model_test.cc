#include <random>

#include "disk/disk_cluster.h"

namespace varve::disk {
namespace {

struct Change {
  Operation operation = Operation::write;
  uint64_t offset = 0;
  std::string bytes;  // Zeros for a trim or write_zeroes.
};

// Applies random pipelined changes to disk "a", and keeps its contents at every sequence.
class DiskModelTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    cluster_.enable_random_fault_points();
    ASSERT_OK(cluster_.create_disk("a"));
  }

  Change draw_change() {
    const uint64_t alignment = std::array<uint64_t, 3>{1, 512, block_size}[random_() % 3];
    Change change{.offset = align_down(random_() % test_disk_size, alignment)};
    const uint64_t length = std::min(align_up(1 + random_() % (5 * block_size), alignment),
                                     test_disk_size - change.offset);
    change.bytes.assign(length, '\0');
    if (random_() % 4 == 0) {
      change.operation = random_() % 2 == 0 ? Operation::trim : Operation::write_zeroes;
    } else if (random_() % 8 != 0) {
      for (char& byte : change.bytes) byte = static_cast<char>(random_());
    }
    return change;
  }

  void write_round(TestClient client) {
    std::vector<Change> changes(1 + random_() % 6);
    exports::Attachment& attachment = client.get_attachment();
    const auto submit_all = [&]() -> Task<Status> {
      SequenceNumber sequence{};
      for (Change& change : changes) {
        change = draw_change();
        const ByteSpan payload =
            change.operation == Operation::write ? to_bytes(change.bytes) : ByteSpan();
        VARVE_CO_RETURN_IF_ERROR(co_await attachment.admit(true, payload.size()));
        VARVE_CO_ASSIGN_OR_RETURN(
            sequence,
            attachment.submit_write({change.operation, change.offset,
                                     static_cast<uint32_t>(change.bytes.size()), payload}));
        EXPECT_EQ(get_value(sequence), states_.size());
        states_.push_back(
            std::string(states_.back()).replace(change.offset, change.bytes.size(), change.bytes));
        changes_.push_back(change);
      }
      co_return co_await attachment.wait_until_durable(sequence);
    };
    ASSERT_OK(cluster_.run(cluster_.get_node(client.node_index).call(submit_all())));
  }

  void check_random_read(TestClient client) {
    const Change range = draw_change();
    const Result<std::string> actual = cluster_.read_text(client, range.offset, range.bytes.size());
    ASSERT_OK(actual);
    ASSERT_TRUE(*actual == states_.back().substr(range.offset, range.bytes.size()));

    const auto extents = cluster_.run(
        cluster_.get_node(client.node_index)
            .call(client.get_attachment().get_allocation(
                range.offset, test_disk_size - range.offset, range.offset % 2 == 0 ? 1 : 8192)));
    ASSERT_OK(extents);
    uint64_t offset = range.offset;
    for (const exports::AllocationExtent& extent : *extents) {
      ASSERT_GT(extent.length, 0);
      ASSERT_LE(offset + extent.length, test_disk_size);
      if (extent.is_zero)
        ASSERT_TRUE(is_all_zero(to_bytes(states_.back()).subspan(offset, extent.length)));
      offset += extent.length;
      ASSERT_TRUE(extent.length % exports::min_block_size == 0 || offset == test_disk_size)
          << extent.length;
    }
  }

  void run_rounds(size_t node_index, int round_count) {
    const Result<TestClient> client = cluster_.attach(node_index, "a");
    ASSERT_OK(client);
    for (int round = 0; round < round_count && !HasFatalFailure(); ++round) {
      check_random_read(*client);
      write_round(*client);
      if (random_() % 4 == 0) cluster_.run_for(250ms);
    }
  }

  std::mt19937_64 random_{GetParam()};
  DiskCluster cluster_{GetParam(), DiskCluster::get_small_options()};
  std::vector<std::string> states_{std::string(test_disk_size, '\0')};
  std::vector<Change> changes_;
};

TEST_P(DiskModelTest, EverySequenceIsExactAcrossFoldsTakeoversAndRestores) {
  ASSERT_NO_FATAL_FAILURE(run_rounds(0, 20));
  cluster_.get_host(0).kill();
  ASSERT_NO_FATAL_FAILURE(run_rounds(1, 1));
  cluster_.get_host(1).kill();
  ASSERT_NO_FATAL_FAILURE(run_rounds(2, 20));

  const SequenceNumber restored{random_() % states_.size()};
  ASSERT_OK(cluster_.run_admin(cluster_.get_admin().restore_in_place({"a", restored}, true)));
  states_.push_back(states_[get_value(restored)]);
  ASSERT_NO_FATAL_FAILURE(run_rounds(2, 10));
  ASSERT_OK(cluster_.collect_garbage());

  for (size_t sequence = 0; sequence < states_.size(); ++sequence) {
    ASSERT_OK(cluster_.check_contents(3, fmt::format("a@{}", sequence), states_[sequence]));
  }
  const SequenceNumber cloned{random_() % states_.size()};
  ASSERT_OK(cluster_.create_disk("b", DiskVersion{"a", cloned}));
  EXPECT_OK(cluster_.check_contents(3, "b", states_[get_value(cloned)]));
}

TEST_P(DiskModelTest, ReplayChangesOnlyTheWrittenBytes) {
  ASSERT_NO_FATAL_FAILURE(run_rounds(0, 20));
  ASSERT_OK(cluster_.create_disk("b"));
  const Result<TestClient> target = cluster_.attach(1, "b");
  ASSERT_OK(target);
  std::string expected(test_disk_size, 'b');
  ASSERT_OK(cluster_.write_text(*target, expected));

  const uint64_t first = 1 + random_() % (changes_.size() / 2);
  const EntryRange range{SequenceNumber{first}, SequenceNumber{changes_.size()}};
  ASSERT_OK(cluster_.run_admin(cluster_.get_admin().replay_entries("a", range, "b", true)));
  for (uint64_t sequence = first; sequence <= changes_.size(); ++sequence) {
    const Change& change = changes_[sequence - 1];
    expected.replace(change.offset, change.bytes.size(), change.bytes);
    ASSERT_OK(cluster_.check_contents(2, fmt::format("b@{}", sequence - first + 2), expected));
  }
  EXPECT_OK(cluster_.check_contents(1, "b", expected));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DiskModelTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace varve::disk
