#include "node/device_registry.h"

#include "control/mount_record.h"
#include "meta/cluster/etcd_session.h"
#include "node/compat/legacy_device_files.h"
#include "node/device_label.h"
#include "simulator/simulator.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace varve::node {
namespace {

using testing::HasSubstr;

// A simulated etcd, and real directories with short names.
class Devices : public simulator::Simulator {
 public:
  Path get_path(const std::string& name) const { return root_.get_path(name); }
  NodeConfig make_config(const std::vector<std::string>& names, std::string host = "host1") const {
    NodeConfig node{.id = NodeId{1}, .host = std::move(host)};
    for (const std::string& name : names) node.data_directories.push_back(get_path(name));
    return node;
  }
  Status check(const NodeConfig& node) { return run(check_devices(*meta_, node)); }
  Status start(const NodeConfig& node) {
    VARVE_RETURN_IF_ERROR(check(node));
    return run(record_devices(*meta_, node));
  }
  Status start(const std::vector<std::string>& names, std::string host = "host1") {
    return start(make_config(names, std::move(host)));
  }
  Status check_is_superseded(const std::vector<std::string>& names) {
    const Status status = check(make_config(names));
    if (meta::is_superseded_error(status)) return {};
    return status.ok() ? absl::InternalError("the former host was accepted") : status;
  }
  std::vector<UnmountedDevice> find_unmounted(const std::string& name) {
    return run(find_unmounted_devices(*meta_, NodeId{1}, {get_path(name)})).value();
  }

  admin::MountRecord get_record() {
    admin::MountRecord record;
    record.ParseFromString(get_etcd().get_store().get(record_key_).value);
    return record;
  }
  void put_record(const admin::MountRecord& record) {
    get_etcd().put(record_key_, record.SerializeAsString());
  }
  void write_file(const std::string& name, std::string_view contents) const {
    ASSERT_OK(write_private_file(get_path(name), contents));
  }
  void copy_directory(const std::string& source, const std::string& destination) const {
    std::filesystem::copy(get_path(source), get_path(destination),
                          std::filesystem::copy_options::recursive);
  }

 private:
  const TemporaryDirectory root_;
  const std::string record_key_ = control::get_mount_key(NodeId{1});
  const std::unique_ptr<meta::MetaStore> meta_ = get_etcd().create_client(get_driver().get_host());
};

TEST(DeviceRegistryTest, DevicesStayMembersWhileTheNodeRunsWithoutThem) {
  Devices devices;
  ASSERT_OK(devices.start({"a", "b"}));
  const DeviceId id = read_device_label(devices.get_path("b")).value().id;
  for (int count = 0; count < 20; ++count) ASSERT_OK(devices.start({count % 2 == 0 ? "a" : "b"}));
  ASSERT_OK(devices.start({"a", "b"}));
  ASSERT_EQ(devices.get_record().directories_size(), 2);
  EXPECT_EQ(devices.get_record().directories(1).device_id(), get_value(id));
}

TEST(DeviceRegistryTest, ReplacedHostIsRefused) {
  expect_rule_is_necessary("node.retired_devices_are_refused", "was accepted", []() -> Status {
    Devices devices;
    VARVE_RETURN_IF_ERROR(devices.start({"a", "b"}));
    VARVE_RETURN_IF_ERROR(devices.start({"new"}));
    return devices.check_is_superseded({"a", "b"});
  });
}

TEST(DeviceRegistryTest, SupersededHostReturnsOnceItsMarksAreDeleted) {
  Devices devices;
  ASSERT_OK(devices.start({"a"}));
  ASSERT_OK(devices.start({"new"}));
  ASSERT_OK(mark_device_superseded(devices.get_path("a")));
  ASSERT_TRUE(std::filesystem::remove(devices.get_path("a/superseded")));
  ASSERT_OK(devices.start({"a"}));
  EXPECT_OK(devices.check_is_superseded({"new"}));
}

TEST(DeviceRegistryTest, CopyAtAnotherAddressRetiresAllDevicesOfTheOriginal) {
  expect_rule_is_necessary("node.moved_device_gets_new_id", "was accepted", []() -> Status {
    Devices devices;
    VARVE_RETURN_IF_ERROR(devices.start({"a", "b"}));
    devices.copy_directory("a", "copy");
    VARVE_RETURN_IF_ERROR(devices.start({"copy"}, "host2"));
    return devices.check_is_superseded({"a", "b"});
  });
}

TEST(DeviceRegistryTest, StartsAfterACrashBetweenANewLabelAndItsRecord) {
  expect_rule_is_necessary("node.label_keeps_previous_id", "replaced", []() -> Status {
    Devices devices;
    VARVE_RETURN_IF_ERROR(devices.start({"a"}));
    const admin::MountRecord record = devices.get_record();
    for (int count = 0; count < 2; ++count) {
      VARVE_RETURN_IF_ERROR(devices.start({"a"}, "host2"));
      devices.put_record(record);
    }
    return {};
  });
}

TEST(DeviceRegistryTest, RetiredDeviceJoinsAgainBesideAMember) {
  Devices devices;
  ASSERT_OK(devices.start({"a", "b"}));
  std::filesystem::rename(devices.get_path("b"), devices.get_path("former"));
  ASSERT_OK(devices.start({"a", "b"}));
  EXPECT_OK(devices.check_is_superseded({"former"}));
  ASSERT_OK(devices.start({"a", "b", "former"}));
  EXPECT_OK(devices.start({"former"}));
}

TEST(DeviceRegistryTest, DamagedLabelStopsOnlyANodeWithoutAnotherMember) {
  Devices devices;
  ASSERT_OK(devices.start({"a", "b"}));
  devices.write_file("a/device", "version=1 device_id=");
  const Status status = devices.check(devices.make_config({"a"}));
  EXPECT_THAT(status.message(), HasSubstr("delete that file"));
  EXPECT_FALSE(meta::is_superseded_error(status));
  ASSERT_OK(devices.start({"a", "b"}));
  EXPECT_OK(devices.start({"a"}));
}

TEST(DeviceRegistryTest, OnlyTheMemberItselfIsAcceptedWithoutItsMountPoint) {
  Devices devices;
  ASSERT_OK(devices.start({"a"}));
  devices.copy_directory("a", "older");
  const auto record_missing_mount = [&] {
    admin::MountRecord record = devices.get_record();
    record.mutable_directories(0)->set_mount_point(devices.get_path("a"));
    devices.put_record(record);
  };
  // The mount point changes, so the copy is retired.
  record_missing_mount();
  ASSERT_OK(devices.start({"a"}));
  record_missing_mount();
  std::filesystem::remove_all(devices.get_path("a"));
  EXPECT_EQ(devices.find_unmounted("a").size(), 1);
  devices.copy_directory("older", "a");
  EXPECT_THAT(devices.start({"a"}).message(), HasSubstr("is not mounted"));
  EXPECT_THAT(devices.get_record().start_error(), HasSubstr("is not mounted"));
}

TEST(DeviceRegistryTest, RefusesToLeaveTheLogBehind) {
  Devices devices;
  NodeConfig node = devices.make_config({"data"});
  ASSERT_OK(devices.start(node));
  devices.write_file("data/log/log-000000", "frames");
  for (const Path& path : {devices.get_path("first"), devices.get_path("second"), Path()}) {
    const Path old_path = node.get_log_directory();
    node.log_device_directory = path;
    EXPECT_THAT(devices.start(node).message(), HasSubstr("still holds the log"));
    ASSERT_OK(create_private_directory(node.get_log_directory().parent_path()));
    ASSERT_OK(rename_durably(old_path, node.get_log_directory()));
    EXPECT_OK(devices.start(node));
  }
}

TEST(DeviceRegistryTest, RefusesANewFirstDirectoryThatWouldLeaveTheLogBehind) {
  for (const bool has_log_device : {false, true}) {
    expect_rule_is_necessary("node.log_stays_on_its_device", "was abandoned", [&]() -> Status {
      Devices devices;
      NodeConfig node = devices.make_config({"old"});
      if (has_log_device) node.log_device_directory = devices.get_path("log_device");
      VARVE_RETURN_IF_ERROR(devices.start(node));
      VARVE_RETURN_IF_ERROR(write_private_file(node.get_log_directory() / "log-000000", "frames"));
      if (devices.start({"new", "old"}).ok()) return absl::DataLossError("the log was abandoned");
      node.data_directories.push_back(devices.get_path("new"));
      return devices.start(node);
    });
  }
}

TEST(DeviceRegistryTest, FindsTheLogOfADeviceThatWasLeftOutAndHasAnotherPath) {
  Devices devices;
  ASSERT_OK(devices.start({"a", "b"}));
  devices.write_file("a/log/log-000000", "frames");
  NodeConfig node_without_log = devices.make_config({"b"});
  std::erase(node_without_log.roles, "log");
  ASSERT_OK(devices.start(node_without_log));
  std::filesystem::rename(devices.get_path("a"), devices.get_path("c"));
  EXPECT_THAT(devices.start({"b", "c"}).message(), HasSubstr("c/log' still holds the log"));
  EXPECT_OK(devices.start({"c", "b"}));
}

TEST(DeviceRegistryTest, ConvertsTheFilesOfThePreviousRelease) {
  Devices devices;
  const std::string address = devices.make_config({}).get_address(Service::control);
  devices.get_etcd().put("generations/1", "2 " + address);
  for (const char* name : {"a", "b", "c"})
    devices.write_file(name + std::string("/generation"), "2");
  devices.write_file("former/generation", "1");
  devices.write_file("a/log/log-000000", "frames");
  EXPECT_OK(devices.check_is_superseded({"former"}));
  EXPECT_THAT(devices.start({"b", "a"}).message(), HasSubstr("still holds the log"));

  ASSERT_OK(devices.start({"a"}));
  EXPECT_FALSE(is_existing_path(devices.get_path("a/generation")));
  EXPECT_OK(devices.start({"a"}));
  EXPECT_OK(devices.check_is_superseded({"former"}));
  EXPECT_OK(devices.start({"b"}));  // It was left out during the upgrade.
  ASSERT_OK(devices.start({"new"}));
  EXPECT_OK(devices.check_is_superseded({"c"}));
}

TEST(DeviceRegistryTest, RestoresTheGenerationKeyThatAnEarlierReleaseHasDeleted) {
  Devices devices;
  ASSERT_OK(devices.start({"new"}));
  meta::Transaction deletion;
  deletion.mutations.push_back({"generations/1", std::nullopt});
  devices.get_etcd().apply(deletion);
  ASSERT_OK(devices.start({"new"}));
  EXPECT_GT(parse_legacy_generation(devices.get_etcd().get_store().get("generations/1")).number,
            1000);
}

TEST(DeviceRegistryTest, FindsUnusedDirectoriesButNoAliasOfOneInUse) {
  Devices devices;
  for (const char* name : {"a/log", "a/store", "b/log", "b/store", "c/store"})
    std::filesystem::create_directories(devices.get_path(name));
  std::filesystem::create_directory_symlink(devices.get_path("a/log"), devices.get_path("c/log"));
  NodeConfig node = devices.make_config({"a", "b", "c"});
  gc::UnusedDirectories unused = find_unused_directories(node);
  EXPECT_THAT(unused.log_paths, testing::ElementsAre(devices.get_path("b/log")));
  EXPECT_THAT(unused.store_paths, testing::IsEmpty());

  node.roles = {"server"};
  unused = find_unused_directories(node);
  EXPECT_EQ(unused.log_paths.size(), 3);
  EXPECT_EQ(unused.store_paths.size(), 3);
}

TEST(DeviceRegistryTest, DirectoryThatIsOrContainsAConfiguredOneIsInUse) {
  Devices devices;
  for (const char* name : {"a/store/store", "b/store/inner/store", "c/store/inner/store"})
    std::filesystem::create_directories(devices.get_path(name));
  std::filesystem::create_directory_symlink(devices.get_path("c/store/inner"),
                                            devices.get_path("link"));
  NodeConfig node = devices.make_config({"a", "a/store", "b", "b/store/inner", "c", "link"});
  node.roles = {"server"};
  EXPECT_THAT(find_unused_directories(node).store_paths,
              testing::UnorderedElementsAre(devices.get_path("a/store/store"),
                                            devices.get_path("b/store/inner/store"),
                                            devices.get_path("link/store")));
}

}  // namespace
}  // namespace varve::node
