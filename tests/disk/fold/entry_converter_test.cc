#include "disk/fold/entry_converter.h"

#include <random>

#include "base/metrics.h"
#include "disk/disk_cluster.h"
#include "support/memory_object_store.h"

namespace varve::disk {
namespace {

TEST(EntryConverterTest, MergesMorePartialBlocksThanOneRequestLoads) {
  constexpr uint64_t disk_size = 1500 * block_size;
  DiskCluster cluster;
  ASSERT_OK(cluster.create_disk("a", disk_size));
  const TestClient client = cluster.attach(0, "a").value();
  std::mt19937 random(cluster.get_node(0).get_context().runtime.get_random());
  std::string expected(disk_size, 0);
  std::ranges::generate(expected, [&] { return static_cast<char>(random()); });
  ASSERT_OK(cluster.write_text(client, expected));
  ASSERT_OK(cluster.fold_disk("a"));
  std::string expected_midway;
  for (int sequence = 2; sequence <= 2000; ++sequence) {
    const std::string text(1 + random() % (2 * block_size),
                           sequence % 5 == 0 ? '\0' : static_cast<char>(random()));
    exports::WriteRequest request{.operation = Operation::trim,
                                  .offset = random() % (disk_size - text.size()),
                                  .length = static_cast<uint32_t>(text.size())};
    if (text[0] != 0) {
      request.operation = Operation::write;
      request.payload = to_bytes(text);
    }
    ASSERT_OK(cluster.run(cluster.submit_and_wait(client, request)));
    expected.replace(request.offset, text.size(), text);
    if (sequence == 1000) expected_midway = expected;
  }
  ASSERT_OK(cluster.fold_disk("a"));
  EXPECT_TRUE(cluster.check_contents(1, "a@1000", expected_midway).ok());
  EXPECT_TRUE(cluster.check_contents(1, "a@2000", expected).ok());
}

// The fold takes the hashes of the first write from its entry, and computes those of the second.
TEST(EntryConverterTest, FoldsCompressedWritesWithZeroAndIncompressibleBlocks) {
  DiskCluster cluster;
  ASSERT_OK(cluster.create_disk("a"));
  const TestClient client = cluster.attach(0, "a").value();
  std::mt19937 random(1);
  std::string expected;
  for (const size_t block_count : {40, 7}) {
    std::string text(block_count * block_size, 0);
    for (size_t index = 0; index < block_count; ++index) {
      std::generate_n(&text[index * block_size], index % 3 * block_size / 2,
                      [&] { return static_cast<char>(random()); });
    }
    ASSERT_OK(cluster.run(cluster.submit_and_wait(client, {.operation = Operation::write,
                                                           .offset = expected.size(),
                                                           .length = uint32_t(text.size()),
                                                           .payload = to_bytes(text)})));
    expected += text;
  }
  ASSERT_OK(cluster.fold_disk("a"));
  ASSERT_OK(cluster.check_contents(1, "a@2", expected));
}

// The blocks that a patch follows are needed, and no others.
TEST(EntryConverterTest, LoadsOnlyTheReferencedBlocksThatArePatched) {
  DiskCluster cluster;
  ASSERT_OK(cluster.create_disk("a"));
  const TestClient client = cluster.attach(0, "a").value();
  cluster.run_for(1s);
  std::string expected;
  for (int version = 1; version <= 40; ++version) {
    expected.assign(block_size, static_cast<char>(version));
    ASSERT_OK(cluster.write_reference(client, expected, cluster.store_text(client, expected)));
    if (version % 20 == 0) ASSERT_OK(cluster.write_text(client, "patch"));
  }
  const prometheus::Counter& fetched_count =
      get_counter("varve_store_fetched_objects_total", "Objects received from store nodes.");
  const double initial_count = fetched_count.Value();
  ASSERT_OK(cluster.fold_disk("a"));
  EXPECT_LT(fetched_count.Value() - initial_count, 20);
  EXPECT_OK(cluster.check_contents(1, "a@21", "patch" + std::string(block_size - 5, 20)));
  EXPECT_OK(cluster.check_contents(1, "a@42", expected.replace(0, 5, "patch")));
}

struct RecordingStore : MemoryObjectStore {
  Task<Status> put(std::vector<store::EncodedObject> encoded_objects,
                   store::ObjectClass /*object_class*/, GcEpoch /*gc_epoch*/,
                   Priority /*priority*/) override {
    for (const store::EncodedObject& object : encoded_objects) put_hashes.push_back(object.hash);
    co_return Status();
  }

  std::vector<Hash> put_hashes;
};

TEST(EntryConverterTest, CompressedPercentOfAnUnalignedWriteCoversOnlyItsBytes) {
  simulator::Simulator simulator;
  RecordingStore store;
  history::HistoryContext context(store, mebibyte);
  const history::BlockMap block_map(context, {});
  store::ObjectWriter writer(store, {});
  UploadWindow window;
  BlockUploader uploader(store, writer, window, {});
  std::string random_text(block_size, 0);
  std::ranges::generate(
      random_text, [random = std::mt19937(1)]() mutable { return static_cast<char>(random()); });
  const Buffer aligned_payload = Buffer::copy_from(to_bytes(std::string(2 * block_size, 'a')));
  const Buffer random_payload = Buffer::copy_from(to_bytes(random_text));
  const Buffer constant_payload = aligned_payload.slice(0, 1024);
  EntryConverter converter;
  converter.add_change({.offset = 0, .length = aligned_payload.size()}, &aligned_payload);
  converter.add_change({.offset = 512, .length = random_payload.size()}, &random_payload);
  converter.add_change({.offset = 1024, .length = constant_payload.size()}, &constant_payload);
  ASSERT_OK(simulator.run(converter.convert_changes(store, block_map, uploader)));
  ASSERT_OK(simulator.run(uploader.finish()));
  const std::vector<history::HistoryEntry> entries = converter.take_entries();
  EXPECT_LT(entries[0].compressed_percent, 5);
  EXPECT_EQ(entries[1].compressed_percent, 100);
  EXPECT_LT(entries[2].compressed_percent, 5);
}

TEST(EntryConverterTest, SectorOfTextWithoutRepetitionsIsCompressible) {
  simulator::Simulator simulator;
  RecordingStore store;
  history::HistoryContext context(store, mebibyte);
  const history::BlockMap block_map(context, {});
  store::ObjectWriter writer(store, {});
  UploadWindow window;
  BlockUploader uploader(store, writer, window, {});
  std::mt19937 random(1);
  std::string text(512, 0), ciphertext(512, 0);
  std::ranges::generate(text, [&] { return static_cast<char>('A' + random() % 58); });
  std::ranges::generate(ciphertext, [&] { return static_cast<char>(random()); });
  const Buffer text_payload = Buffer::copy_from(to_bytes(text));
  const Buffer random_payload = Buffer::copy_from(to_bytes(ciphertext));
  EntryConverter converter;
  converter.add_change({.offset = 0, .length = text_payload.size()}, &text_payload);
  converter.add_change({.offset = 512, .length = random_payload.size()}, &random_payload);
  ASSERT_OK(simulator.run(converter.convert_changes(store, block_map, uploader)));
  ASSERT_OK(simulator.run(uploader.finish()));
  const std::vector<history::HistoryEntry> entries = converter.take_entries();
  EXPECT_LT(entries[0].compressed_percent, 80);
  EXPECT_EQ(entries[1].compressed_percent, 100);
}

// Changes are writes with a payload, writes whose referenced blocks are lost, and trims.
TEST(EntryConverterTest, VersionIsLostExactlyIfItKeepsALostByte) {
  constexpr uint64_t sector_size = block_size / 4, sector_count = 16;
  constexpr char lost_byte = '?';
  simulator::Simulator simulator;
  MemoryObjectStore store;
  history::HistoryContext context(store, mebibyte);
  const history::BlockMap block_map(context, {});
  store::ObjectWriter writer(store, {});
  UploadWindow window;
  BlockUploader uploader(store, writer, window, {});
  simulator::Random& random = simulator.get_random();
  EntryConverter converter;
  converter.accept_lost_blocks();
  const Hash absent_hash = compute_hash(to_bytes("absent"));
  std::string model(sector_count * sector_size, 0);
  std::deque<Buffer> payloads;
  std::vector<std::vector<Hash>> expected_hashes(500);
  for (std::vector<Hash>& hashes : expected_hashes) {
    const uint64_t first_sector = random.draw_between(0, sector_count - 1);
    const uint64_t length =
        sector_size * random.draw_between(1, std::min<uint64_t>(6, sector_count - first_sector));
    const auto range = ByteRange::from_length(first_sector * sector_size, length);
    const char byte = std::string_view("\0?abcd", 6)[random.draw_between(0, 5)];
    model.replace(range.begin, length, length, byte);
    for (uint64_t block = range.get_first_block(); block < range.get_end_block(); ++block) {
      const std::string version = model.substr(block * block_size, block_size);
      if (range.covers_block(block) && byte == 0) continue;
      if (range.covers_block(block) && byte == lost_byte) {
        hashes.push_back(absent_hash);
      } else if (version.find(lost_byte) != std::string::npos) {
        hashes.push_back(lost_block_hash);
      } else {
        const bool is_zero = version == std::string(block_size, 0);
        hashes.push_back(is_zero ? Hash() : compute_hash(to_bytes(version)));
      }
    }
    history::HistoryEntry entry{.offset = range.begin, .length = length};
    if (byte == 0) entry.operation = Operation::trim;
    if (byte == lost_byte) entry.block_hashes.assign(range.get_block_count(), absent_hash);
    payloads.push_back(Buffer::copy_from(to_bytes(std::string(length, byte))));
    converter.add_change(std::move(entry), byte == lost_byte ? nullptr : &payloads.back());
  }
  ASSERT_OK(simulator.run(converter.convert_changes(store, block_map, uploader)));
  ASSERT_OK(simulator.run(uploader.finish()));
  EXPECT_GT(converter.get_lost_block_count(), 0);
  for (size_t index = 0; const history::HistoryEntry& entry : converter.take_entries()) {
    ASSERT_TRUE(std::ranges::equal(entry.block_hashes, expected_hashes[index])) << index;
    ++index;
  }
}

TEST(BlockUploaderTest, PutsBlocksInDiskAndAddressOrder) {
  simulator::Simulator simulator;
  RecordingStore store;
  store::ObjectWriter writer(store, {});
  UploadWindow window;
  BlockUploader uploader(store, writer, window, {});
  const BlockUploader::BlockPosition positions[] = {{1, 0}, {0, 7}, {0, 2}};
  std::vector<Hash> hashes(3);
  uint32_t stored_bytes = 0;
  for (size_t index = 0; index < hashes.size(); ++index) {
    const std::string block(block_size, static_cast<char>(index + 1));
    uploader.add_block(positions[index], Buffer::copy_from(to_bytes(block)), hashes[index],
                       stored_bytes);
  }
  ASSERT_OK(simulator.run(uploader.finish()));
  EXPECT_EQ(store.put_hashes, std::vector(hashes.rbegin(), hashes.rend()));
}

}  // namespace
}  // namespace varve::disk
