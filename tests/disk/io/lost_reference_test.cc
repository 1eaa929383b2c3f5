// An unfolded write whose blocks went straight to the store, and are then lost.

#include <gmock/gmock.h>

#include "disk/disk_cluster.h"
#include "store/object_encoding.h"

namespace varve::disk {
namespace {

const std::string lost_text(block_size, 'a');

class LostReferenceTest : public testing::Test, public DiskCluster {
 protected:
  LostReferenceTest() : DiskCluster(1, {.max_fold_delay = 1h}) {
    for (const char* name : {"damaged", "intact"}) EXPECT_OK(create_disk(name));
    const TestClient client = attach(0, "damaged").value();
    EXPECT_OK(write_reference(client, lost_text, store_text(client, lost_text)));
    EXPECT_OK(write_text(attach(0, "intact").value(), "text"));
  }

  void destroy_copies() {
    const auto objects = store::encode_objects(std::vector{Buffer::copy_from(to_bytes(lost_text))});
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
    ASSERT_EQ(run(get_node(0).call(get_store(0).get(hash))).status().code(), StatusCode::kNotFound);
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
  EXPECT_FALSE(fold_disk("intact").ok());
  EXPECT_THAT(run(get_node(0).call(get_service(0).get_status())).wait_reasons,
              testing::Contains(testing::HasSubstr("disk 'damaged' needs a missing object")));
}

}  // namespace
}  // namespace varve::disk
