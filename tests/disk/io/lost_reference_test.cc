// An unfolded write whose blocks went straight to the store, and are then lost.

#include <gmock/gmock.h>

#include "disk/disk_cluster.h"
#include "gc/cycle_record.h"
#include "store/object_encoding.h"
#include "support/known_failure.h"

namespace varve::disk {
namespace {

const std::string lost_text(block_size, 'a');

class LostReferenceTest : public testing::Test, public DiskCluster {
 protected:
  LostReferenceTest() : DiskCluster(1, {.max_fold_delay = 1h}, /*cache_bytes=*/0) {
    for (const char* name : {"damaged", "intact"}) EXPECT_OK(create_disk(name));
    const TestClient client = attach(0, "damaged").value();
    EXPECT_OK(write_reference(client, lost_text, store_text(client, lost_text)));
    EXPECT_OK(write_text(attach(0, "intact").value(), "text"));
  }

  void destroy_copies(const Buffer& object = Buffer::copy_from(to_bytes(lost_text))) {
    const auto objects = store::encode_objects(std::vector{object});
    const Hash hash = objects.front().hash;
    for (size_t index = 0; index < node_count; ++index) {
      simulator::SimulatedDisk& disk = get_host(index).get_disk();
      for (const std::string& path : disk.list_files("pack-")) {
        simulator::FileContents& contents = disk.get_contents(path);
        const size_t offset = to_string_view(contents.read(0, contents.get_size()))
                                  .find(to_string_view(objects.front().bytes));
        if (offset != std::string_view::npos) contents.flip_bit(offset, 0);
      }
    }
    ASSERT_EQ(run_admin(get_store(node_count - 1).get(hash)).status().code(),
              StatusCode::kNotFound);
  }
};

TEST_F(LostReferenceTest, BlocksNeitherCollectionNorFolds) {
  destroy_copies();
  EXPECT_OK(collect_garbage());
  EXPECT_OK(fold_disk("intact"));
  EXPECT_OK(fold_disk("damaged"));
  EXPECT_FALSE(check_contents(0, "damaged", lost_text).ok());
}

TEST_F(LostReferenceTest, BlocksNoSuccessor) {
  destroy_copies();
  ASSERT_OK(run(start_node(0)));
  ASSERT_OK(attach(1, "intact"));
  EXPECT_OK(collect_garbage());
  ASSERT_OK(attach(1, "damaged"));
  EXPECT_OK(fold_disk("damaged"));
}

TEST_F(LostReferenceTest, PartialWriteToALostBlockNamesItsDisk) {
  destroy_copies();
  ASSERT_OK(write_text(attach(0, "damaged").value(), "patch"));
  EXPECT_FALSE(fold_disk("damaged").ok());
  run_for(10s);
  const DiskServerStatus status = run(get_node(0).call(get_service(0).get_status()));
  EXPECT_THAT(status.wait_reasons, testing::Contains(testing::ContainsRegex(
                                       "disk 'damaged:[0-9a-f]{16}' needs a missing object")));
  EXPECT_TRUE(status.has_unavailable_disks);
}

TEST_F(LostReferenceTest, PartialWriteToALostBlockStopsNoOtherFold) {
  destroy_copies();
  ASSERT_OK(write_text(attach(0, "damaged").value(), "patch"));
  expect_known_failure("cannot fold|timed out", [&] { return fold_disk("intact"); });
}

using LostTableTest = LostReferenceTest;

TEST_F(LostTableTest, CollectionResumesWithoutAPurge) {
  ASSERT_OK(fold_disk("intact"));
  const auto streams =
      run_admin(get_node(node_count - 1).get_context().meta.list(log::stream_key_prefix));
  for (const meta::KeyValue& entry : streams.value().entries) {
    const Hash root =
        parse_hash(meta::parse_versioned<log::StreamRecord>(entry)->value.root()).value();
    if (root.is_zero()) continue;
    const auto table =
        run(get_node(1).call(get_store(1).get_many({root}, store::CachePolicy::bypass)));
    destroy_copies(table.value().front());
  }
  expect_known_failure("cannot read the heads", [&] {
    const Status status = collect_garbage();
    // Without a report of the disks, their timeout never begins.
    const auto record =
        run_admin(gc::read_cycle_record(get_node(node_count - 1).get_context().meta));
    return record.value().damage().disks().empty() ? status : Status();
  });
}

}  // namespace
}  // namespace varve::disk
