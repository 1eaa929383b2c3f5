#include "simulator/simulated_disk.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include "simulator/simulated_file.h"

namespace varve::simulator {
namespace {

// Returns "/a/b" for "a/b", "/a//b/" and the like. The root is "".
std::string normalize_path(const std::string& path) {
  std::string result;
  for (const auto component : absl::StrSplit(path, '/', absl::SkipEmpty())) {
    if (component != ".") absl::StrAppend(&result, "/", component);
  }
  return result;
}

std::string get_parent(const std::string& path) { return path.substr(0, path.rfind('/')); }

Status make_not_found_error(const std::string& path) {
  return make_error(StatusCode::kNotFound, "path={} does not exist", path);
}

template <typename FileMap>
void apply_entries(const FileMap& entries, FileMap& files) {
  for (const auto& [path, contents] : entries) {
    if (contents == nullptr) {
      files.erase(path);
    } else {
      files[path] = contents;
    }
  }
}

}  // namespace

uint64_t SimulatedDisk::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [path, contents] : files_) used_bytes += contents->get_used_bytes();
  return used_bytes;
}

std::vector<std::string> SimulatedDisk::list_files(std::string_view substring) const {
  std::vector<std::string> paths;
  for (const auto& [path, contents] : files_) {
    if (path.find(substring) != std::string::npos) paths.push_back(path);
  }
  return paths;
}

FileContents& SimulatedDisk::get_contents(const std::string& path) {
  return *files_.at(normalize_path(path));
}

bool SimulatedDisk::flip_random_bit(std::string_view substring) {
  std::vector<std::pair<FileContents*, uint64_t>> pages;
  for (const std::string& path : list_files(substring)) {
    FileContents& contents = get_contents(path);
    for (const uint64_t offset : contents.list_page_offsets())
      pages.emplace_back(&contents, offset);
  }
  if (pages.empty()) return false;
  Random& random = events_.get_random();
  const auto [contents, page_offset] = random.draw_element(pages);
  // Zero padding fills most of many pages, so the bit is chosen before it.
  const Buffer page = contents->read(page_offset, Buffer::direct_io_alignment);
  const uint64_t offset = random.draw_below(to_string_view(page).find_last_not_of('\0') + 1);
  contents->flip_bit(page_offset + offset, static_cast<int>(random.draw_below(8)));
  return true;
}

SimulatedDisk::Snapshot SimulatedDisk::take_snapshot() {
  Random& random = events_.get_random();
  FileMap surviving_files = durable_files_;
  std::set<std::string> paths_with_lost_change;
  for (const DirectoryChange& change : unsynced_changes_) {
    const bool depends_on_lost_change = std::ranges::any_of(
        change.entries, [&](auto& entry) { return paths_with_lost_change.contains(entry.first); });
    if (!depends_on_lost_change && random.draw_bool(0.5)) {
      apply_entries(change.entries, surviving_files);
    } else {
      for (const auto& [path, contents] : change.entries) paths_with_lost_change.insert(path);
    }
  }
  Snapshot snapshot{.directories = directories_};
  for (const auto& [path, contents] : surviving_files) {
    snapshot.files.emplace(path, *contents).first->second.lose_unsynced_changes(random);
  }
  return snapshot;
}

void SimulatedDisk::roll_back(const Snapshot& snapshot) {
  directories_ = snapshot.directories;
  files_.clear();
  for (const auto& [path, contents] : snapshot.files) {
    files_[path] = std::make_shared<FileContents>(contents);
  }
  durable_files_ = files_;
  unsynced_changes_.clear();
}

Task<Result<std::unique_ptr<File>>> SimulatedDisk::open_file(std::string path, OpenMode mode) {
  path = normalize_path(path);
  VARVE_CO_RETURN_IF_ERROR(co_await submit([this, path, mode](bool) {
    VARVE_RETURN_IF_ERROR(check_directory(get_parent(path)));
    if (mode == OpenMode::create && !files_.contains(path)) {
      change_directory({{path, std::make_shared<FileContents>()}});
    }
    return Status();
  }));
  const auto file = files_.find(path);
  if (file == files_.end()) co_return make_not_found_error(path);
  co_return std::make_unique<SimulatedFile>(*this, file->second);
}

Task<Status> SimulatedDisk::remove_file(std::string path) {
  return submit([this, path = normalize_path(path)](bool) {
    if (!files_.contains(path)) return make_not_found_error(path);
    change_directory({{path, nullptr}});
    return Status();
  });
}

Task<Status> SimulatedDisk::rename_file(std::string old_path, std::string new_path) {
  return submit([this, from = normalize_path(old_path), to = normalize_path(new_path)](bool) {
    if (!files_.contains(from)) return make_not_found_error(from);
    VARVE_RETURN_IF_ERROR(check_directory(get_parent(to)));
    change_directory({{to, files_[from]}, {from, nullptr}});
    return Status();
  });
}

Task<Status> SimulatedDisk::create_directories(std::string path) {
  return submit([this, path = normalize_path(path)](bool) mutable {
    for (; !path.empty(); path = get_parent(path)) directories_.insert(path);
    return Status();
  });
}

Task<Status> SimulatedDisk::sync_directory(std::string path) {
  co_return co_await submit(
      [this, path = normalize_path(path), end_number = next_number_](bool is_complete) {
        if (!is_complete) return Status();
        std::erase_if(unsynced_changes_, [&](const DirectoryChange& change) {
          const bool is_covered =
              change.number < end_number &&
              std::ranges::any_of(
                  change.entries, [&](auto& entry) { return get_parent(entry.first) == path; });
          if (is_covered) apply_entries(change.entries, durable_files_);
          return is_covered;
        });
        return check_directory(path);
      });
}

Task<Result<std::vector<std::string>>> SimulatedDisk::list_directory(std::string path) {
  path = normalize_path(path);
  co_await sleep_for(draw_latency());
  VARVE_CO_RETURN_IF_ERROR(check_directory(path));
  std::vector<std::string> entries = list_files(path);
  entries.insert(entries.end(), directories_.begin(), directories_.end());
  std::erase_if(entries, [&](const std::string& entry) { return get_parent(entry) != path; });
  for (std::string& entry : entries) entry.erase(0, path.size() + 1);
  std::ranges::sort(entries);
  co_return entries;
}

Task<Result<SpaceUsage>> SimulatedDisk::get_space_usage(std::string path) {
  co_await sleep_for(draw_latency());
  VARVE_CO_RETURN_IF_ERROR(check_directory(normalize_path(path)));
  const uint64_t capacity_bytes = options_.capacity_bytes;
  co_return SpaceUsage{capacity_bytes, subtract_saturating(capacity_bytes, get_used_bytes())};
}

Duration SimulatedDisk::draw_latency(uint64_t byte_count) {
  Random& random = events_.get_random();
  const bool is_stalled = random.draw_bool(options_.stall_probability);
  const Duration latency =
      random.draw_duration(is_stalled ? options_.stall_duration : options_.latency);
  if (options_.bandwidth == nullptr || byte_count == 0) return latency;
  auto& [bytes_per_second, busy_until] = *options_.bandwidth;
  busy_until = std::max(busy_until, events_.get_time()) +
               Duration(byte_count * std::nano::den / bytes_per_second);
  return busy_until - events_.get_time() + latency;
}

Task<Status> SimulatedDisk::submit(Effect effect, uint64_t byte_count) {
  const Future<Status> result;
  const uint64_t number = next_number_++;
  pending_effects_.emplace(number, std::move(effect));
  events_.schedule_after(draw_latency(byte_count), [this, number, result] {
    if (auto pending = pending_effects_.extract(number)) result.set_value(pending.mapped()(true));
  });
  co_return co_await result.wait_for_value();
}

Status SimulatedDisk::check_space(const FileContents& contents, uint64_t new_size) const {
  if (new_size <= contents.get_size()) return {};
  if (get_used_bytes() + new_size - contents.get_size() <= options_.capacity_bytes) return {};
  return make_error(StatusCode::kResourceExhausted, "no space on a disk of capacity_bytes={}",
                    options_.capacity_bytes);
}

Status SimulatedDisk::check_directory(const std::string& path) const {
  return path.empty() || directories_.contains(path) ? Status() : make_not_found_error(path);
}

void SimulatedDisk::change_directory(FileMap entries) {
  apply_entries(entries, files_);
  unsynced_changes_.push_back({next_number_++, std::move(entries)});
}

void SimulatedDisk::interrupt_operations() {
  for (auto& [number, effect] : std::exchange(pending_effects_, {})) {
    if (events_.get_random().draw_bool(0.5)) effect(false).IgnoreError();
  }
}

}  // namespace varve::simulator
