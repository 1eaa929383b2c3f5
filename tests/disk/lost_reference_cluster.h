#pragma once

#include <gmock/gmock.h>

#include "disk/disk_cluster.h"
#include "store/object_encoding.h"

namespace varve::disk {

inline const std::string lost_text(block_size, 'a');

// The disk "damaged" has an unfolded write whose block went straight to the store.
class LostReferenceCluster : public DiskCluster {
 public:
  explicit LostReferenceCluster(meta::ClusterVersion version = meta::supported_cluster_version,
                                store::BlockLayout layout = store::BlockLayout::replicas)
      : DiskCluster(1, {.max_fold_delay = 1h}, /*cache_bytes=*/0, layout) {
    if (version != meta::supported_cluster_version) {
      for (size_t index = 0; index < node_count; ++index) get_host(index).kill();
      set_cluster_version(version);
      EXPECT_OK(run(start_stopped_nodes()));
    }
    for (const char* name : {"damaged", "intact"}) EXPECT_OK(create_disk(name));
    const TestClient client = attach(0, "damaged").value();
    if (layout == store::BlockLayout::replicas) {
      EXPECT_OK(write_reference(client, lost_text, store_text(client, lost_text)));
    } else {  // A fold stores a single block as three copies.
      EXPECT_OK(write_text(client, lost_text));
      EXPECT_OK(fold_disk("damaged"));
    }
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

  log::StreamRecord read_stream(StreamId id) {
    meta::MetaStore& meta = get_node(node_count - 1).get_context().meta;
    return run_admin(
               read_record<log::StreamRecord>(meta, log::get_stream_key(id), ReadMode::current))
        .value()
        .value;
  }

  DiskRecord read_damaged_record() {
    const auto catalog = run_admin(read_catalog(get_node(node_count - 1).get_context().meta));
    for (const VersionedDisk& disk : catalog.value().disks) {
      if (disk.value.name() == "damaged") return disk.value;
    }
    return {};
  }
};

// Sequence 2 of "damaged" cannot be folded. A plain and a referenced block follow it.
class UnfoldableDiskCluster : public LostReferenceCluster {
 public:
  explicit UnfoldableDiskCluster(meta::ClusterVersion version = meta::supported_cluster_version)
      : LostReferenceCluster(version) {
    destroy_copies();
    client = attach(0, "damaged").value();
    EXPECT_OK(write_text(client, "patch"));
    EXPECT_OK(run(submit_and_wait(
        client, {.offset = block_size, .length = block_size, .payload = to_bytes(plain_text)})));
    const Buffer reference = store_text(client, referenced_text);
    EXPECT_OK(run(submit_and_wait(client, {.offset = uint64_t{2} * block_size,
                                           .length = block_size,
                                           .payload = to_bytes(referenced_text),
                                           .reference = reference})));
    EXPECT_OK(fold_disk("intact"));
  }

  // Lets the controller delete the streams that no record names, and collects.
  void remove_unnamed_data() {
    for (int pass = 0; pass < 15; ++pass) {
      run_admin(get_admin().recover_orphans()).IgnoreError();
      run_for(1s);
    }
    for (int cycle = 0; cycle < 2; ++cycle) EXPECT_OK(collect_garbage());
  }

  void expect_unfolded_writes(const TestClient& reader) {
    EXPECT_EQ(read_text(reader, 0, 5).value_or(""), "patch");
    EXPECT_FALSE(read_text(reader, 0, block_size).ok());
    EXPECT_EQ(read_text(reader, block_size, 2 * block_size).value_or(""),
              plain_text + referenced_text);
  }

  // Another disk stores the same contents.
  void restore_lost_block(size_t node_index) {
    ASSERT_OK(write_text(attach(node_index, "intact").value(), lost_text));
    ASSERT_OK(fold_disk("intact"));
  }

  const std::string plain_text = std::string(block_size, 'b');
  const std::string referenced_text = std::string(block_size, 'c');
  const std::string patched_text = "patch" + lost_text.substr(5) + plain_text + referenced_text;
  TestClient client;
};

}  // namespace varve::disk
