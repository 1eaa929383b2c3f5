#include "backup/restore.h"

#include <spdlog/spdlog.h>

#include "backup/point_download.h"
#include "base/parse.h"
#include "base/project_name.h"
#include "base/safety_rule.h"
#include "base/staging_name.h"
#include "runtime/combinators.h"

namespace varve::backup {
namespace {

constexpr size_t max_concurrent_disk_count = 4;

using TargetDisks = std::map<std::string, TargetDisk>;
using PointFunction = std::function<Task<Status>(const format::Point&)>;

RestoreTag make_tag(uint64_t backup_id, const format::Point& point) {
  return {backup_id, point.disk().id(), point.generation()};
}

std::string get_standby_prefix(uint64_t backup_id) {
  return fmt::format("{}{:016x}-", standby_name_prefix, backup_id);
}

std::string get_standby_name(uint64_t backup_id, const format::Point& point) {
  return fmt::format("{}{:016x}", get_standby_prefix(backup_id), point.disk().id());
}

// A disk that has left a group, and has no newer point yet, is not in the group's newest cut.
std::map<std::string, std::vector<std::string>> list_groups(const BackupState& state) {
  std::map<std::string, int64_t> cut_times;
  for (const auto& [disk_id, point] : state.points) {
    int64_t& time_ns = cut_times[point.disk().group_name()];
    time_ns = std::max(time_ns, point.cut_time_ns());
  }
  std::map<std::string, std::vector<std::string>> groups;
  for (const auto& [disk_id, point] : state.points) {
    const std::string& name = point.disk().group_name();
    if (!name.empty() && point.cut_time_ns() == cut_times[name])
      groups[name].push_back(point.disk().name());
  }
  for (auto& [name, members] : groups) std::ranges::sort(members);
  return groups;
}

// As in `group restore --as`: vm-17-sys becomes vm-18-sys, and wal becomes vm-18-wal.
std::string rename_member(std::string_view name, std::string_view group_name,
                          std::string_view new_group_name) {
  std::string_view local_name = get_local_name(name);
  const std::string prefix = fmt::format("{}-", get_local_name(group_name));
  if (local_name.starts_with(prefix)) local_name.remove_prefix(prefix.size());
  return fmt::format("{}-{}", new_group_name, local_name);
}

Status check_names(const TargetDisks& disks, const RestorePlan& plan) {
  std::set<std::string> names;
  for (const format::Point& point : plan.points) {
    const std::string& name = point.disk().name();
    VARVE_RETURN_IF_ERROR(validate_scoped_name(name));
    if (!names.insert(name).second)
      return make_error(StatusCode::kInvalidArgument, "two disks would be named '{}'", name);
    const auto disk = disks.find(name);
    if (disk == disks.end() || disk->second.tag == make_tag(plan.backup_id, point)) continue;
    return make_error(StatusCode::kAlreadyExists,
                      "a disk or image named '{}' already exists; delete it, or restore with --as",
                      name);
  }
  return {};
}

Task<Status> apply_to_points(const std::vector<format::Point>& points, PointFunction apply) {
  bool has_failed = false;
  co_return co_await attempt_each_concurrently(
      points.size(), max_concurrent_disk_count, [&](size_t index) -> Task<Status> {
        const Status status = co_await apply(points[index]);
        if (status.ok()) co_return status;
        const Status error = make_error(status.code(), "cannot restore '{}': {}",
                                        points[index].disk().name(), status);
        // Only the first error is returned.
        if (std::exchange(has_failed, true)) spdlog::error("{}", error);
        co_return error;
      });
}

Task<Status> fill_disk(Repository& repository, Target& target, std::string name,
                       const format::Point& point, std::optional<uint64_t> base_generation,
                       uint64_t& sent_write_count) {
  VARVE_CO_ASSIGN_OR_RETURN(const std::unique_ptr<DiskWriter> disk,
                            co_await target.open_disk(name, sent_write_count));
  const Status status = co_await download_point(repository, point, base_generation, *disk);
  co_await disk->close_disk();
  co_return status;
}

// Returns the image that point begins with, if the target has it and it is not larger.
const TargetDisks::value_type* find_restored_image(const RestorePlan& plan,
                                                   const TargetDisks& disks,
                                                   const format::Point& point) {
  const auto image = plan.images.find(point.image_id());
  if (image == plan.images.end()) return nullptr;
  const auto disk = disks.find(image->second.name);
  const bool is_usable = disk != disks.end() && disk->second.tag == image->second.tag &&
                         disk->second.is_tag_trusted &&
                         disk->second.size_bytes <= point.size_bytes();
  return is_usable ? &*disk : nullptr;
}

Task<Status> restore_disk(Repository& repository, Target& target, uint64_t backup_id,
                          const format::Point& point, const TargetDisks::value_type* image) {
  const std::string name = target.make_temporary_name(point.disk().name());
  std::optional<uint64_t> base_generation;
  if (image != nullptr) {
    VARVE_CO_RETURN_IF_ERROR(co_await target.clone_image(image->first, name, point.size_bytes()));
    base_generation = point.first_generation() - 1;
  } else {
    VARVE_CO_RETURN_IF_ERROR(
        co_await target.create_staging_disk(name, point.size_bytes(), /*is_temporary=*/true));
  }
  uint64_t sent_write_count = 0;
  Status status =
      co_await fill_disk(repository, target, name, point, base_generation, sent_write_count);
  if (status.ok() || !is_rule_enforced("backup.only_complete_disk_is_published")) {
    status.Update(co_await target.publish_disk(name, std::nullopt, point.disk(),
                                               make_tag(backup_id, point),
                                               image != nullptr ? image->second.id : 0));
  }
  (co_await target.delete_disk(name)).IgnoreError();
  co_return status;
}

Task<Status> check_disk_is_unchanged(Target& target, std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(const TargetDisk disk, co_await target.read_disk(name));
  if (disk.last_sequence == 0 || !is_rule_enforced("backup.restore_refuses_changed_disk"))
    co_return Status();
  co_return absl::AlreadyExistsError(
      "the disk has changed since it was restored from this point; delete it, or restore with "
      "--as");
}

bool has_own_progress(const TargetDisk& disk) {
  return disk.tag && disk.progress && disk.progress->position.id == disk.id;
}

bool has_complete_point(const TargetDisk& disk) {
  return has_own_progress(disk) && disk.progress->pending_generation == disk.tag->generation;
}

// After damage to the chain, such a disk can be the only copy of its point.
bool has_newer_point(const TargetDisk& disk, const format::Point& point) {
  return has_complete_point(disk) && disk.tag->generation > point.generation();
}

// Returns whether the standby's disk has only blocks of point and of earlier ones.
bool is_usable_base(const TargetDisk& disk, const format::Point& point) {
  if (!has_own_progress(disk) || disk.progress->pending_generation > point.generation() ||
      disk.size_bytes > point.size_bytes()) {
    return false;
  }
  if (!has_complete_point(disk) || disk.last_sequence == disk.progress->position.last_sequence ||
      !is_rule_enforced("backup.standby_rewrites_changed_disk")) {
    return true;
  }
  spdlog::warn("the copy of disk={} has changed since its last update, so it is written again",
               point.disk().name());
  return false;
}

// Returns the position at which the standby's disk equals point.
Task<Result<DiskPosition>> update_standby_disk(Repository& repository, Target& target,
                                               uint64_t backup_id, const format::Point& point) {
  const std::string name = get_standby_name(backup_id, point);
  const RestoreTag tag = make_tag(backup_id, point);
  RestoreTag former_tag{backup_id, tag.disk_id};
  std::optional<uint64_t> base_generation;
  Result<TargetDisk> former = co_await target.read_disk(name);
  if (!absl::IsNotFound(former.status())) VARVE_CO_RETURN_IF_ERROR(former.status());
  const bool has_former_format = former.ok() && former->tag && !former->progress &&
                                 former->tag->generation <= tag.generation &&
                                 former->size_bytes <= point.size_bytes();
  // Under an earlier release a token could change the disk. And the entries after the recorded
  // position of an interrupted update can be those of any writer.
  bool has_unknown_writes = has_former_format;
  if (has_former_format || (former.ok() && is_usable_base(*former, point))) {
    if (former->tag == tag && !has_former_format) co_return former->progress->position;
    has_unknown_writes =
        has_former_format || (former->last_sequence != former->progress->position.last_sequence &&
                              !has_complete_point(*former) &&
                              is_rule_enforced("backup.standby_overwrites_unknown_writes"));
    former_tag = *former->tag;
    const bool has_image_extents = former_tag.generation >= point.first_generation() ||
                                   !is_rule_enforced("backup.standby_applies_image_layers");
    base_generation = has_image_extents ? former_tag.generation : 0;
  } else {
    if (former.ok()) VARVE_CO_RETURN_IF_ERROR(co_await target.delete_disk(name));
    VARVE_CO_RETURN_IF_ERROR(
        co_await target.create_staging_disk(name, point.size_bytes(), /*is_temporary=*/false));
    VARVE_CO_ASSIGN_OR_RETURN(former, co_await target.read_disk(name));
    former->last_sequence = 0;  // Another process may have written to it already.
  }
  if (!has_former_format) {
    const DiskPosition known_position = has_unknown_writes
                                            ? former->progress->position
                                            : DiskPosition{former->id, former->last_sequence};
    VARVE_CO_RETURN_IF_ERROR(
        co_await target.set_tag(name, former_tag, {tag.generation, known_position}));
  }
  uint64_t sent_write_count = 0;
  if (former->size_bytes < point.size_bytes()) {
    ++sent_write_count;
    VARVE_CO_RETURN_IF_ERROR(co_await target.grow_disk(name, point.size_bytes()));
  }
  // A disk with unknown writes is wholly overwritten. Its former contents count only where the
  // bucket has lost theirs.
  Status status = co_await fill_disk(repository, target, name, point,
                                     has_unknown_writes ? 0 : base_generation, sent_write_count);
  if (has_unknown_writes && absl::IsDataLoss(status)) {
    spdlog::warn("the copy of disk={} keeps its former blocks: {}", point.disk().name(), status);
    status = co_await fill_disk(repository, target, name, point, base_generation, sent_write_count);
  }
  VARVE_CO_ASSIGN_OR_RETURN(const TargetDisk disk, co_await target.read_disk(name));
  if (disk.id != former->id || disk.size_bytes != point.size_bytes() ||
      (disk.last_sequence > former->last_sequence + sent_write_count &&
       is_rule_enforced("backup.standby_counts_its_writes"))) {
    VARVE_CO_RETURN_IF_ERROR(co_await target.delete_disk(name));
    co_return make_error(StatusCode::kAborted,
                         "another process has changed disk '{}' during its update; run only one "
                         "follower of a shard",
                         name);
  }
  const DiskPosition position{disk.id, disk.last_sequence};
  if (!status.ok() && is_rule_enforced("backup.tag_follows_complete_point")) {
    // The next update then needs only the changed blocks.
    if (!has_unknown_writes && position.last_sequence != former->last_sequence)
      (co_await target.set_tag(name, former_tag, {tag.generation, position})).IgnoreError();
    co_return status;
  }
  VARVE_CO_RETURN_IF_ERROR(co_await target.set_tag(name, tag, {tag.generation, position}));
  VARVE_CO_RETURN_IF_ERROR(status);
  co_return position;
}

Task<Status> delete_standby_disks(Target& target, uint64_t backup_id, TargetDisks disks,
                                  const std::vector<format::Point>& kept_points) {
  for (const format::Point& point : kept_points) disks.erase(get_standby_name(backup_id, point));
  Status status;
  for (const auto& [name, disk] : disks) {
    if (name.starts_with(get_standby_prefix(backup_id)) && !is_transient_error(status))
      status.Update(co_await target.delete_disk(name));
  }
  co_return status;
}

// Calls create_disk for each point of plan that is not restored yet.
Task<Status> create_catalog(Target& target, RestorePlan plan, const TargetDisks& disks,
                            PointFunction create_disk) {
  VARVE_CO_RETURN_IF_ERROR(check_names(disks, plan));
  std::set<std::string> project_names;
  for (const format::Point& point : plan.points)
    project_names.emplace(get_project_name(point.disk().name()));
  for (const std::string& name : project_names)
    VARVE_CO_RETURN_IF_ERROR(co_await target.create_project(name));
  std::set<std::string> failed_names;
  Status status =
      co_await apply_to_points(plan.points, [&](const format::Point& point) -> Task<Status> {
        const std::string& name = point.disk().name();
        if (disks.contains(name)) co_return co_await check_disk_is_unchanged(target, name);
        const Status result = co_await create_disk(point);
        if (!result.ok()) failed_names.insert(name);
        co_return result;
      });
  const auto has_failed = [&](const std::string& name) { return failed_names.contains(name); };
  for (const auto& [name, members] : plan.groups) {
    if (std::ranges::none_of(members, has_failed))
      status.Update(co_await target.create_group(name, members));
  }
  co_return status;
}

}  // namespace

RestorePlan plan_restore(const BackupState& state) {
  RestorePlan plan{.backup_id = state.header.settings().backup_id(), .groups = list_groups(state)};
  for (const auto& [disk_id, point] : state.points) plan.points.push_back(point);
  std::ranges::sort(plan.points, {},
                    [](const format::Point& point) { return point.disk().name(); });
  return plan;
}

std::map<uint64_t, RestoredImage> list_images(std::span<const BackupState> states) {
  std::map<uint64_t, RestoredImage> images;
  for (const BackupState& state : states) {
    for (const auto& [disk_id, point] : state.points) {
      if (!point.disk().is_image()) continue;
      images[disk_id] = {point.disk().name(), make_tag(state.header.settings().backup_id(), point)};
    }
  }
  return images;
}

RestorePlan select_images(RestorePlan plan) {
  std::erase_if(plan.points, [](const format::Point& point) { return !point.disk().is_image(); });
  plan.groups.clear();
  return plan;
}

Result<RestorePlan> plan_disk_restore(const BackupState& state, std::string name,
                                      std::string new_name) {
  for (const auto& [disk_id, point] : state.points) {
    if (point.disk().name() != name) continue;
    RestorePlan plan{.backup_id = state.header.settings().backup_id(), .points = {point}};
    if (!new_name.empty()) plan.points.front().mutable_disk()->set_name(std::move(new_name));
    return plan;
  }
  return make_error(StatusCode::kNotFound,
                    "the backup has no disk or image '{}' at {}; for a deleted one, pass --time",
                    name, format_time(make_time(state.header.time_ns())));
}

Result<RestorePlan> plan_group_restore(const BackupState& state, std::string name,
                                       std::string new_name) {
  const auto groups = list_groups(state);
  if (!groups.contains(name)) {
    return make_error(StatusCode::kNotFound, "the backup has no group '{}' at {}", name,
                      format_time(make_time(state.header.time_ns())));
  }
  RestorePlan plan{.backup_id = state.header.settings().backup_id()};
  for (const std::string& member : groups.at(name)) {
    const std::string disk_name = new_name.empty() ? member : rename_member(member, name, new_name);
    VARVE_ASSIGN_OR_RETURN(const RestorePlan part, plan_disk_restore(state, member, disk_name));
    plan.points.push_back(part.points.front());
    plan.groups[new_name.empty() ? name : new_name].push_back(disk_name);
  }
  return plan;
}

Task<Status> restore_projects(Target& target, format::ProjectList project_list) {
  Status first_error;
  for (const format::Project& project : project_list.projects()) {
    Status status = co_await target.create_project(project.name());
    if (status.ok()) status = co_await target.set_quota(project);
    if (status.ok()) continue;
    first_error.Update(
        make_error(status.code(), "cannot restore project '{}': {}", project.name(), status));
    if (is_transient_error(status)) break;
  }
  co_return first_error;
}

Task<Status> check_names_are_free(Target& target, const RestorePlan& plan) {
  VARVE_CO_ASSIGN_OR_RETURN(const TargetDisks disks, co_await target.list_disks());
  co_return check_names(disks, plan);
}

Task<Status> run_restore(Repository& repository, Target& target, RestorePlan plan) {
  VARVE_CO_ASSIGN_OR_RETURN(const TargetDisks disks, co_await target.list_disks());
  co_return co_await create_catalog(target, plan, disks, [&](const format::Point& point) {
    return restore_disk(repository, target, plan.backup_id, point,
                        find_restored_image(plan, disks, point));
  });
}

Task<Status> update_standby(Repository& repository, Target& target, const BackupState& state) {
  RestorePlan plan = plan_restore(state);
  VARVE_CO_ASSIGN_OR_RETURN(const TargetDisks disks, co_await target.list_disks());
  const Status deletion_status =
      co_await delete_standby_disks(target, plan.backup_id, disks, plan.points);
  std::erase_if(plan.points, [&](const format::Point& point) {
    const auto disk = disks.find(get_standby_name(plan.backup_id, point));
    return disk != disks.end() && has_complete_point(disk->second) &&
           disk->second.tag == make_tag(plan.backup_id, point);
  });
  VARVE_CO_RETURN_IF_ERROR(
      co_await apply_to_points(plan.points, [&](const format::Point& point) -> Task<Status> {
        co_return (co_await update_standby_disk(repository, target, plan.backup_id, point))
            .status();
      }));
  co_return deletion_status;
}

Task<Status> promote_disks(Repository& repository, Target& target, RestorePlan plan) {
  VARVE_CO_ASSIGN_OR_RETURN(const TargetDisks disks, co_await target.list_disks());
  co_return co_await create_catalog(
      target, plan, disks, [&](const format::Point& point) -> Task<Status> {
        const TargetDisks::value_type* image = find_restored_image(plan, disks, point);
        const auto copy = disks.find(get_standby_name(plan.backup_id, point));
        if (copy != disks.end() && has_newer_point(copy->second, point))
          co_return co_await restore_disk(repository, target, plan.backup_id, point, image);
        VARVE_CO_ASSIGN_OR_RETURN(
            const DiskPosition position,
            co_await update_standby_disk(repository, target, plan.backup_id, point));
        co_return co_await target.publish_disk(get_standby_name(plan.backup_id, point), position,
                                               point.disk(), make_tag(plan.backup_id, point),
                                               image != nullptr ? image->second.id : 0);
      });
}

Task<Status> promote_standby(Repository& repository, Target& target, const BackupState& state,
                             std::map<uint64_t, RestoredImage> images, bool keeps_newer_disks) {
  RestorePlan plan = plan_restore(state);
  plan.images = std::move(images);
  Status status = co_await promote_disks(repository, target, plan);
  // A repeated promotion needs the standby's disks of those that have failed.
  VARVE_CO_ASSIGN_OR_RETURN(TargetDisks disks, co_await target.list_disks());
  std::erase_if(plan.points, [&](const format::Point& point) {
    const auto disk = disks.find(point.disk().name());
    return disk != disks.end() && disk->second.tag == make_tag(plan.backup_id, point);
  });
  std::erase_if(disks, [&](const TargetDisks::value_type& entry) {
    const auto& [name, disk] = entry;
    if (!keeps_newer_disks || !name.starts_with(get_standby_prefix(plan.backup_id)) ||
        !has_complete_point(disk)) {
      return false;
    }
    const auto point = state.points.find(disk.tag->disk_id);
    if (point != state.points.end() && !has_newer_point(disk, point->second)) return false;
    spdlog::warn("keeping the standby's disk={}, which may have a point that the bucket has lost",
                 name);
    return true;
  });
  status.Update(co_await delete_standby_disks(target, plan.backup_id, disks, plan.points));
  co_return status;
}

}  // namespace varve::backup
