#include "disk/catalog/stream_table.h"

#include <absl/strings/escaping.h>

#include "support/status_matchers.h"

namespace varve::disk {
namespace {

const std::string version_1_table = absl::HexStringToBytes(
    "5653544201000000"
    "0700000000000000"
    "03000000"
    "ab00000000000000000000000000000000000000000000000000000000000000");

TEST(StreamTableTest, MatchesTheCommittedBytes) {
  const Hash head_hash{{0xab}};
  StreamTable table;
  table.set_head(DiskId{7}, DiskEpoch{3}, head_hash);
  EXPECT_EQ(to_string_view(table.encode()), version_1_table);

  DiskRecord record;
  record.set_id(7);
  record.set_epoch(3);
  EXPECT_EQ(StreamTable::decode(to_bytes(version_1_table))->resolve_head(record).value(),
            head_hash);
}

TEST(StreamTableTest, RefusesTruncatedRowsAndUnknownVersions) {
  EXPECT_FALSE(StreamTable::decode(to_bytes(version_1_table).first(20)).ok());
  EXPECT_FALSE(
      StreamTable::decode(to_bytes(std::string(version_1_table).replace(4, 1, "\2"))).ok());
}

TEST(StreamTableTest, FullTableFitsOneObject) {
  StreamTable table;
  for (uint64_t id = 1; id <= StreamTable::max_disk_count; ++id) {
    table.set_head(DiskId{id}, DiskEpoch{1}, Hash{{1}});
  }
  EXPECT_LE(table.encode().size(), store::max_object_size);
}

}  // namespace
}  // namespace varve::disk
