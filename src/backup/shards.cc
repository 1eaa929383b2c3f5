#include "backup/shards.h"

#include "base/encoding.h"
#include "runtime/runtime.h"

namespace varve::backup {
namespace {

// Returns whether repository has nothing but the first manifest of an interrupted initialization.
Task<Result<bool>> has_only_settings(Repository& repository, format::Settings settings) {
  BackupState state;
  VARVE_CO_RETURN_IF_ERROR(co_await repository.update_state(state));
  settings.set_backup_id(state.header.settings().backup_id());
  co_return state.header.number() == 1 &&
      settings.SerializeAsString() == state.header.settings().SerializeAsString();
}

// Of the points with equal keys, keeps the one with the highest rank.
template <typename GetKey, typename GetRank>
void keep_newest_points(std::vector<BackupState>& states, GetKey get_key, GetRank get_rank) {
  std::map<std::invoke_result_t<GetKey, const format::Point&>,
           std::pair<const BackupState*, const format::Point*>>
      newest_points;
  for (const BackupState& state : states) {
    for (const auto& [disk_id, point] : state.points) {
      auto& newest = newest_points[get_key(point)];
      if (newest.first == nullptr ||
          get_rank(state, point) > get_rank(*newest.first, *newest.second))
        newest = {&state, &point};
    }
  }
  for (BackupState& state : states) {
    std::erase_if(state.points, [&](const auto& entry) {
      return newest_points.at(get_key(entry.second)).second != &entry.second;
    });
  }
}

// Returns the time of the last catalog that assigned the disk of point to the shard of state, or
// zero if a later one did not. An image can belong to several shards.
int64_t get_assignment_time_ns(const BackupState& state, const format::Point& point) {
  const bool is_assigned = !point.disk().is_image() && !state.is_moving_disk(point.disk().id());
  return is_assigned ? state.header.catalog_time_ns() : 0;
}

}  // namespace

uint32_t get_shard_count(const format::Settings& settings) {
  return std::max(settings.shard_count(), 1U);
}

uint32_t get_shard_index(const format::Disk& disk, uint32_t shard_count) {
  const uint64_t number =
      disk.group_name().empty()
          ? disk.id()
          : ByteReader(get_object_bytes(compute_hash(to_bytes(disk.group_name()))))
                .read<uint64_t>();
  return static_cast<uint32_t>(number % shard_count);
}

Task<Status> initialize_shards(std::vector<Repository*> repositories, format::Settings settings) {
  settings.set_shard_count(repositories.size());
  // The backup exists once shard 0 does, so that one comes last. If it exists, it gives the error.
  VARVE_CO_ASSIGN_OR_RETURN(const auto numbers,
                            co_await repositories.front()->get_resolver().list_manifests(0));
  for (size_t index = numbers.empty() ? repositories.size() : 1; index-- > 0;) {
    settings.set_shard_index(index);
    settings.set_backup_id(Runtime::get_current().get_random());
    const Status status = co_await repositories[index]->initialize(settings);
    if (index != 0 && absl::IsAlreadyExists(status)) {
      VARVE_CO_ASSIGN_OR_RETURN(const bool is_reusable,
                                co_await has_only_settings(*repositories[index], settings));
      if (is_reusable) continue;
    }
    VARVE_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

std::map<uint64_t, uint32_t> select_shard_disks(SourceCatalog& catalog,
                                                const format::Settings& settings) {
  std::map<uint64_t, uint32_t> other_shards;
  std::set<uint64_t> image_ids;
  for (const SourceDisk& disk : catalog.disks) {
    const uint32_t index = get_shard_index(disk.disk, get_shard_count(settings));
    if (index == settings.shard_index()) {
      image_ids.insert(disk.image_id);
    } else {
      other_shards[disk.disk.id()] = index;
    }
  }
  for (const uint64_t id : image_ids) other_shards.erase(id);
  std::erase_if(catalog.disks,
                [&](const SourceDisk& disk) { return other_shards.contains(disk.disk.id()); });
  return other_shards;
}

bool is_newer_point(const format::Point& point, const format::Point& other) {
  return std::tuple(point.entry_time_ns(), point.sequence(), point.cut_time_ns()) >
         std::tuple(other.entry_time_ns(), other.sequence(), other.cut_time_ns());
}

void remove_superseded_points(std::vector<BackupState>& states) {
  if (states.size() == 1) return;
  // A disk that returns to its former shard without a write gets no new point there.
  keep_newest_points(
      states, [](const format::Point& point) { return point.disk().id(); },
      [](const BackupState& state, const format::Point& point) {
        return std::tuple(point.entry_time_ns(), point.sequence(),
                          get_assignment_time_ns(state, point), point.cut_time_ns());
      });
  // One shard has saved a new disk before another has noticed the deletion that freed its name.
  keep_newest_points(
      states, [](const format::Point& point) { return point.disk().name(); },
      [](const BackupState& /*state*/, const format::Point& point) { return point.cut_time_ns(); });
}

}  // namespace varve::backup
