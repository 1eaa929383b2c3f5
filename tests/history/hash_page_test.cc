#include "history/hash_page.h"

#include <absl/strings/escaping.h>

#include "history_model/history_harness.h"
#include "runtime/combinators.h"

namespace varve::history {
namespace {

using Hints = std::vector<store::LocationHint>;

// Appends the hints of block_count adjacent blocks of the stripe that has nonce.
void append_run(Hints& hints, uint64_t nonce, size_t block_count, uint32_t stored_size = 300) {
  for (uint32_t index = 0; index < block_count; ++index) {
    hints.push_back({{{1000, nonce, 7}, 2}, 50 + index * stored_size, stored_size});
  }
}

std::vector<Hash> create_hashes(size_t count) {
  std::vector<Hash> hashes(count);
  for (Hash& hash : hashes) hash.bytes.fill(0xaa);
  return hashes;
}

Hints list_hints(const HashPage& page) {
  Hints hints(page.hashes.size());
  for (size_t index = 0; index < hints.size(); ++index) hints[index] = page.get_hint(index);
  return hints;
}

TEST(HashPageTest, EncodingHasTheCommittedBytes) {
  Hints hints(1);
  append_run(hints, 5, 4);
  EXPECT_EQ(absl::BytesToHexString(
                std::string(to_string_view(HashPage::encode(create_hashes(5), hints)))),
            "5648090105" + std::string(5 * 64, 'a') + "010104e80705070232ac02ac02ac02ac02");
}

TEST(HashPageTest, KeepsOnlyTheHintsOfLongRuns) {
  Hints hints, expected_hints;
  for (const size_t length : {4, 3, 1, 20, 2}) {
    append_run(hints, length, length);
    if (length >= HashPage::min_run_length) append_run(expected_hints, length, length);
    expected_hints.resize(hints.size());
  }
  const std::vector<Hash> hashes = create_hashes(hints.size());
  const HashPage page = HashPage::decode(HashPage::encode(hashes, hints)).value();
  EXPECT_EQ(page.hashes, hashes);
  EXPECT_EQ(list_hints(page), expected_hints);
  EXPECT_EQ(HashPage::encode(hashes, Hints(hashes.size())).size(), hashes.size() * sizeof(Hash));
}

TEST(HashPageTest, NoPageWithHintsHasTheSizeOfOneWithout) {
  for (size_t length = HashPage::min_run_length; length <= 128; ++length) {
    Hints hints;
    append_run(hints, 1, length, /*stored_size=*/100);
    const Buffer bytes = HashPage::encode(create_hashes(length), hints);
    ASSERT_NE(bytes.size() % sizeof(Hash), 0) << "length=" << length;
    ASSERT_EQ(list_hints(HashPage::decode(bytes).value()), hints) << "length=" << length;
  }
}

TEST(HashPageTest, FlippedBitYieldsAnErrorOrHintsWithinBounds) {
  Hints hints(2);
  append_run(hints, 1, 4);
  append_run(hints, 2, 5, block_size);
  const Buffer bytes = HashPage::encode(create_hashes(hints.size()), hints);
  for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    const Buffer damaged = Buffer::copy_from(bytes);
    damaged.data()[bit / 8] ^= std::byte{1} << bit % 8;
    const Result<HashPage> page = HashPage::decode(damaged);
    if (!page.ok()) continue;
    for (const store::LocationHint& hint : list_hints(*page)) ASSERT_LE(hint.size, block_size);
  }
}

// Has a location for each hash in locations, and reveals it only in one of the two ways.
class LocatingStore : public MemoryObjectStore {
 public:
  void find_cached_locations(std::span<const Hash> hashes,
                             std::span<store::LocationHint> hints) override {
    if (is_cached) std::ranges::transform(hashes, hints.begin(), get_location);
  }
  Task<Result<Hints>> locate_blocks(std::vector<Hash> hashes) override {
    co_await sleep_for(locating_delay);
    Hints hints(hashes.size());
    std::ranges::transform(hashes, hints.begin(), get_location);
    co_return hints;
  }

  std::map<Hash, store::LocationHint> locations;
  bool is_cached = true;
  Duration locating_delay = 1ms;

 private:
  const std::function<store::LocationHint(const Hash&)> get_location = [this](const Hash& hash) {
    return locations.at(hash);
  };
};

class LayerHintTest : public testing::Test {
 protected:
  static constexpr uint64_t block_count = 5000;

  LayerHintTest() {
    const HistoryOptions options{.max_overlay_update_count = 1};
    disk_ = simulator_
                .run(ModelDisk::create_empty(context_, block_count * block_size, now_, writer_,
                                             options))
                .value();
  }

  // Writes one layer, whose blocks are in one fragment.
  void write_layer(uint64_t first_block, uint64_t count) {
    Hints hints;
    append_run(hints, next_content_id_, count, /*stored_size=*/100);
    disk_->add_write(now_.wall_time, first_block * block_size, count * block_size,
                     next_content_id_);
    for (uint64_t index = 0; index < count; ++index) {
      store_.locations[get_model_hash(next_content_id_++)] = hints[index];
      expected_hints_[first_block + index] = hints[index];
    }
    ASSERT_OK(simulator_.run(disk_->fold_entries(now_, 72h)));
  }
  Hints read_hints() {
    const BlockMap& map = disk_->get_history().get_block_map();
    return simulator_.run(map.get_references(0, block_count)).value().hints;
  }

  simulator::Simulator simulator_{1};
  LocatingStore store_;
  HistoryContext context_{store_, mebibyte};
  store::ObjectWriter writer_{store_, GcEpoch{}};
  meta::ClusterTime now_{WallTime(1'800'000'000s), 1000s};
  std::unique_ptr<ModelDisk> disk_;
  uint64_t next_content_id_ = 1;
  Hints expected_hints_ = Hints(block_count);
};

TEST_F(LayerHintTest, MergeKeepsTheHintsOfItsInputsWithoutAskingTheStore) {
  write_layer(0, block_count);
  write_layer(16, 3000);
  write_layer(1040, 2000);
  EXPECT_EQ(read_hints(), expected_hints_);
  store_.locations.clear();
  ASSERT_OK(simulator_.run(disk_->run_maintenance(now_, 72h)));
  ASSERT_EQ(get_layers(*disk_).size(), 1);
  EXPECT_EQ(read_hints(), expected_hints_);
  EXPECT_OK(simulator_.run(disk_->verify_history(store_)));
}

TEST_F(LayerHintTest, StoreIsAskedOnlyForLongExtents) {
  store_.is_cached = false;
  write_layer(0, 3000);
  write_layer(4000, 20);
  std::fill_n(expected_hints_.begin() + 4000, 20, store::LocationHint());
  EXPECT_EQ(read_hints(), expected_hints_);
}

TEST_F(LayerHintTest, UnresponsiveStoreDelaysALayerOnlyOnce) {
  store_.is_cached = false;
  store_.locating_delay = 1h;
  const auto fold_in_time = [&]() -> Task<Status> {
    co_return co_await run_with_timeout(1500ms, disk_->fold_entries(now_, 72h));
  };
  disk_->add_write(now_.wall_time, 0, block_count * block_size, 1);
  ASSERT_OK(simulator_.run(fold_in_time()));
  ASSERT_EQ(get_layers(*disk_).size(), 1);
  EXPECT_TRUE(read_hints().empty());
}

}  // namespace
}  // namespace varve::history
