#include "node/compat/legacy_device_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <fstream>

namespace varve::node {
namespace {

using Path = std::filesystem::path;

std::string read_line(const Path& path) {
  std::string line;
  std::ifstream file(path);
  std::getline(file, line);
  return line;
}

}  // namespace

std::string get_legacy_generation_key(NodeId id) { return fmt::format("generations/{}", id); }

LegacyGeneration parse_legacy_generation(const meta::KeyValue& entry) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(entry.value, ' ');
  uint64_t number = 0;
  return {absl::SimpleAtoi(parts.first, &number) ? number : 0, parts.second};
}

std::string retire_legacy_generation(const meta::KeyValue& entry, std::string_view address) {
  // The release of cluster version 3 deletes the key, which leaves the last number unknown.
  constexpr uint64_t min_retired_number = uint64_t{1} << 32;
  // After a crash, a directory can be one generation ahead of etcd.
  return fmt::format(
      "{} {}", std::max(parse_legacy_generation(entry).number + 2, min_retired_number), address);
}

Path get_legacy_generation_path(const Path& directory) { return directory / "generation"; }

std::string read_legacy_mount_point(const Path& directory) {
  return read_line(directory / "mount_point");
}

std::optional<Path> find_legacy_log_directory(std::span<const Path> directories) {
  for (const Path& directory : directories) {
    const Path location = read_line(directory / "log_location");
    Path log_directory = (location.empty() ? directory : location) / "log";
    std::error_code error;
    if (!std::filesystem::is_empty(log_directory, error) && !error) return log_directory;
  }
  return std::nullopt;
}

void remove_legacy_device_files(const Path& directory) {
  std::error_code error;
  for (const char* name : {"generation", "mount_point", "log_location"})
    std::filesystem::remove(directory / name, error);
}

}  // namespace varve::node
