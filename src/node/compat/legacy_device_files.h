#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "meta/meta_store.h"

// The previous release has no device ids. It keeps the files `generation`, `mount_point` and
// `log_location` in the directories of a node, and the node's generation in etcd. They are read
// until a directory has a label. All functions block.
namespace varve::node {

struct LegacyGeneration {
  uint64_t number = 0;
  std::string address;  // At which the node last ran.
};

std::string get_legacy_generation_key(NodeId id);
LegacyGeneration parse_legacy_generation(const meta::KeyValue& entry);
// Returns a value for entry with which the previous release refuses every directory that has a
// generation. It accepts all of them if the key is absent.
std::string retire_legacy_generation(const meta::KeyValue& entry, std::string_view address);
std::filesystem::path get_legacy_generation_path(const std::filesystem::path& directory);

// Empty if directory has no such file.
std::string read_legacy_mount_point(const std::filesystem::path& directory);
// Returns a log directory with files that one of directories has, or names.
std::optional<std::filesystem::path> find_legacy_log_directory(
    std::span<const std::filesystem::path> directories);
// A file that remains is harmless, so errors are ignored.
void remove_legacy_device_files(const std::filesystem::path& directory);

}  // namespace varve::node
