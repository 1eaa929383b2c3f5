// A command for one disk and an operation of several apply the same rules.

#include <google/protobuf/util/message_differencer.h>

#include "disk/operations/operation_cluster.h"
#include "support/seed_range.h"

namespace varve::disk {
namespace {

// The disks "single" and "atomic" get the same changes, but only the latter by operations.
class TwinCluster : public OperationCluster {
 public:
  static constexpr std::array<const char*, 2> twin_names{"single", "atomic"};

  explicit TwinCluster(uint64_t seed) : OperationCluster(seed) {
    NewDisk image = make_new_disk("image", DiskVersion{"a", {}});
    image.is_image = true;
    EXPECT_OK(run_admin(get_admin().create_disk(image)));
    for (const char* name : twin_names) {
      NewDisk disk = make_new_disk(name, DiskVersion{"image", {}});
      disk.settings.set_max_iops(1000);
      EXPECT_OK(run_admin(get_admin().create_disk(disk)));
    }
  }

  void write_both(const std::string& text) {
    for (const char* name : twin_names) {
      EXPECT_OK(run_admin(get_admin().move_disk(name, get_node(0).get_id())));
      const TestClient client = attach(0, name).value();
      EXPECT_OK(write_text(client, text));
      detach(client);
    }
  }
  void grow_both() {
    const uint64_t size_bytes = read_record("single").size_bytes() + block_size;
    for (const char* name : twin_names)
      EXPECT_OK(run_admin(get_admin().resize_disk(name, size_bytes)));
  }
  void restore_both(uint64_t sequence, const std::string& id) {
    EXPECT_OK(run_admin(get_admin().restore_in_place({"single", SequenceNumber{sequence}}, false)));
    EXPECT_OK(run_operation(make_request({make_member("atomic", sequence)}, false), id));
    expect_equal_records("single", "atomic");
  }
  void clone_both(uint64_t sequence, const std::string& id) {
    EXPECT_OK(create_disk("single-" + id, DiskVersion{"single", SequenceNumber{sequence}}));
    EXPECT_OK(run_operation(make_request({make_member("atomic", sequence, "atomic-" + id)}), id));
    expect_equal_records("single-" + id, "atomic-" + id);
  }

 private:
  DiskRecord read_record(const std::string& name) {
    return run_admin(get_admin().describe_disk(name)).value().listing.record;
  }

  // A new field is compared unless it is listed here.
  void expect_equal_records(const std::string& name, const std::string& other_name) {
    google::protobuf::util::MessageDifferencer differencer;
    std::string differences;
    for (const char* field :
         {"id", "name", "created_at_ns", "head", "owner_stream_id", "epoch", "fenced_streams",
          "next_node_id", "is_handed_over", "first_writable_epoch", "first_tracked_epoch",
          "oldest_valid_attachment_id", "attachment_key", "write_count", "written_bytes"}) {
      differencer.IgnoreField(DiskRecord::descriptor()->FindFieldByName(field));
    }
    // This upper bound depends on when the layers were merged.
    differencer.IgnoreField(RestoredState::descriptor()->FindFieldByName("private_bytes"));
    differencer.ReportDifferencesToString(&differences);
    differencer.set_report_ignores(false);
    differencer.set_message_field_comparison(
        google::protobuf::util::MessageDifferencer::EQUIVALENT);
    EXPECT_TRUE(differencer.Compare(read_record(name), read_record(other_name))) << differences;
  }
};

TEST(RestoreEquivalenceTest, EqualHistoriesGiveEqualRecords) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + get_seed_count(3); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TwinCluster cluster(seed);
    for (int step = 0; step < 24 && !HasFailure(); ++step) {
      const uint64_t sequence = cluster.get_driver().get_random() %
                                (get_value(cluster.get_last_sequence("single").value()) + 1);
      const std::string id = std::to_string(step);
      switch (cluster.get_driver().get_random() % 4) {
        case 0:
          cluster.write_both(id);
          break;
        case 1:
          cluster.grow_both();
          break;
        case 2:
          cluster.restore_both(sequence, id);
          break;
        default:
          cluster.clone_both(sequence, id);
      }
    }
  }
}

}  // namespace
}  // namespace varve::disk
