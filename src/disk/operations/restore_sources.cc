#include "disk/operations/restore_sources.h"

#include <set>

#include "base/parse.h"
#include "base/project_name.h"
#include "disk/catalog/groups.h"
#include "disk/catalog/history_quota.h"
#include "disk/catalog/quota.h"
#include "disk/catalog/retry.h"
#include "disk/catalog/snapshots.h"
#include "disk/operations/cut.h"
#include "history/history_queries.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

DiskPoint get_point(const RestoreMember& member) {
  if (member.has_sequence()) return SequenceNumber{member.sequence()};
  if (member.has_time_ns()) return WallTime(Duration(member.time_ns()));
  if (member.has_snapshot()) return SnapshotPoint{member.snapshot()};
  return LatestPoint{};
}

// The member "vm-17-sys" or "sys" of the group "vm-17" becomes "vm-18-sys" in the group "vm-18".
std::string derive_member_name(const RestoreMember& group, std::string_view name) {
  const std::string_view prefix = get_local_name(group.source_name());
  const bool has_prefix = name.starts_with(prefix) &&
                          (name.size() == prefix.size() || !std::isalnum(name[prefix.size()]));
  return has_prefix ? fmt::format("{}{}", group.new_name(), name.substr(prefix.size()))
                    : fmt::format("{}-{}", group.new_name(), name);
}

// The snapshots that one command creates share their id. Others of the same name are no cut.
Task<Result<std::string>> find_group_snapshot(meta::MetaStore& meta, const Group& group,
                                              std::string name) {
  std::optional<SnapshotRecord> first;
  for (const DiskRecord& disk : group.members) {
    VARVE_CO_ASSIGN_OR_RETURN(SnapshotRecord snapshot, co_await find_snapshot(meta, disk, name));
    if (!first) first = snapshot;
    if (snapshot.id() == first->id()) continue;
    co_return make_error(StatusCode::kFailedPrecondition,
                         "the snapshots '{}' of '{}' and '{}' were not created together; select "
                         "one of `varve group snapshot` as NAME:ID",
                         name, group.members.front().name(), disk.name());
  }
  co_return format_qualified_name(first->name(), first->id());
}

Task<Result<RestoreList>> list_group_members(meta::MetaStore& meta, RestoreMember request) {
  VARVE_CO_ASSIGN_OR_RETURN(const Group group, co_await read_group(meta, request.source_name()));
  if (request.point_case() == RestoreMember::POINT_NOT_SET || request.has_sequence())
    co_return absl::InvalidArgumentError("a group is restored to a time or a snapshot");
  if (request.has_snapshot()) {
    VARVE_CO_ASSIGN_OR_RETURN(*request.mutable_snapshot(),
                              co_await find_group_snapshot(meta, group, request.snapshot()));
  }
  if (!request.new_name().empty()) {
    VARVE_CO_RETURN_IF_ERROR(validate_scoped_name(request.new_name()));
    VARVE_CO_RETURN_IF_ERROR(co_await check_group_is_absent(meta, request.new_name()));
  }
  RestoreList list;
  for (const DiskRecord& disk : group.members) {
    RestoreMember& member = *list.add_members() = request;
    member.set_source_name(format_qualified_name(disk.name(), disk.id()));
    if (!request.new_name().empty())
      member.set_new_name(derive_member_name(request, get_local_name(disk.name())));
  }
  co_return list;
}

class SourceReader {
 public:
  SourceReader(OperationExecution& execution, RestoreList list, DiskSettings new_disk_settings)
      : execution_(execution),
        list_(std::move(list)),
        new_disk_settings_(std::move(new_disk_settings)),
        sources_(list_.members_size()),
        intents_(list_.members_size()) {}

  Task<Result<std::vector<Intent>>> publish_sources() {
    VARVE_CO_RETURN_IF_ERROR(co_await execution_.visit_members(
        sources_.size(), std::bind_front(&SourceReader::find_source, this)));
    check_targets_are_distinct();
    const Status cut_status = co_await cut_equal_times();
    if (is_retryable_error(cut_status)) co_return cut_status;
    // This also finds the members for which a cut was refused.
    VARVE_CO_RETURN_IF_ERROR(co_await execution_.visit_members(
        sources_.size(), std::bind_front(&SourceReader::resolve_point, this)));
    VARVE_CO_RETURN_IF_ERROR(execution_.check_members());
    VARVE_CO_RETURN_IF_ERROR(cut_status);

    // The new disks share their creation time, so no time has only some of them.
    for (const Intent& intent : intents_) {
      if (intent.is_creation())
        context_.clock.report_stamped_disk(DiskId{intent.disk().id()}, WallTime());
    }
    creation_time_ = context_.get_cluster_time();
    VARVE_CO_RETURN_IF_ERROR(co_await execution_.publish_intents(
        intents_, std::bind_front(&SourceReader::copy_state, this)));
    for (const auto& [project_name, project] : projects_) {
      if (!needs_reservations(project)) continue;
      VARVE_CO_RETURN_IF_ERROR(
          co_await retry_with_backoff(context_.options.operation_timeout, [&](bool) {
            return reserve_intents(context_.meta, project.name(), execution_.get_id(),
                                   execution_.get_guard());
          }));
    }
    co_return std::move(intents_);
  }

 private:
  struct Source {
    DiskRecord disk;
    DiskPoint point;
  };

  Task<Status> find_source(size_t index) {
    co_return co_await retry_with_backoff(context_.options.operation_timeout,
                                          [&](bool) { return try_find_source(index); });
  }

  Task<Status> try_find_source(size_t index) {
    const RestoreMember& member = list_.members(static_cast<int>(index));
    VARVE_CO_ASSIGN_OR_RETURN(VersionedDisk source, co_await find_live_or_deleted_disk(
                                                        context_.meta, member.source_name()));
    Intent& intent = intents_[index];
    DiskRecord& target = *intent.mutable_disk();
    if (member.new_name().empty()) {
      if (source.value.is_image() || source.value.is_deleted()) {
        co_return make_error(StatusCode::kFailedPrecondition,
                             "'{}' is {}, so it can only be restored under a new name",
                             source.value.name(), source.value.is_image() ? "an image" : "deleted");
      }
      target.set_id(source.value.id());
      target.set_name(source.value.name());
    } else {
      VARVE_CO_RETURN_IF_ERROR(validate_scoped_name(member.new_name()));
      const Status status = (co_await find_live_disk(context_.meta, member.new_name())).status();
      if (!absl::IsNotFound(status))
        co_return status.ok() ? make_name_conflict(member.new_name()) : status;
      intent.set_is_creation(true);
      target.set_id(std::max<uint64_t>(context_.runtime.get_random(), 1));
      target.set_name(member.new_name());
      *target.mutable_settings() = new_disk_settings_;
      inherit_from_source(target, source.value);
      const std::string project_name(get_project_name(target.name()));
      if (!projects_.contains(project_name)) {
        VARVE_CO_ASSIGN_OR_RETURN(VersionedProject project,
                                  co_await read_project(context_.meta, project_name));
        projects_.emplace(project_name, std::move(project.value));
      }
      fit_settings(target, projects_[project_name].quota());
    }
    sources_[index] = Source{std::move(source.value), get_point(member)};
    co_return Status();
  }

  void check_targets_are_distinct() {
    std::set<std::string_view> names;
    for (size_t index = 0; index < sources_.size(); ++index) {
      const std::string& name = intents_[index].disk().name();
      if (!sources_[index] || names.insert(name).second) continue;
      execution_.add_member_error(
          index, make_error(StatusCode::kInvalidArgument, "'{}' is restored twice", name));
      sources_[index].reset();
    }
  }

  // Replaces each time that several disks share with the sequences of a cut.
  Task<Status> cut_equal_times() {
    std::map<WallTime, std::map<uint64_t, std::vector<size_t>>> indexes_by_time_and_disk;
    for (size_t index = 0; index < sources_.size(); ++index) {
      if (!sources_[index]) continue;
      if (const auto* time = std::get_if<WallTime>(&sources_[index]->point))
        indexes_by_time_and_disk[*time][sources_[index]->disk.id()].push_back(index);
    }
    std::erase_if(indexes_by_time_and_disk,
                  [](const auto& entry) { return entry.second.size() == 1; });
    const std::vector cuts(indexes_by_time_and_disk.begin(), indexes_by_time_and_disk.end());
    co_return co_await for_each_concurrently(
        cuts.size(), max_concurrent_member_count,
        [&](size_t index) { return cut_disks(cuts[index].first, cuts[index].second); });
  }

  Task<Status> cut_disks(WallTime time,
                         const std::map<uint64_t, std::vector<size_t>>& indexes_by_disk) {
    std::vector<DiskRecord> disks;
    disks.reserve(indexes_by_disk.size());
    for (const auto& [disk_id, indexes] : indexes_by_disk)
      disks.push_back(sources_[indexes.front()]->disk);
    VARVE_CO_ASSIGN_OR_RETURN(const std::vector<CutPoint> points,
                              co_await select_cut(execution_.get_server(), std::move(disks), time));
    for (auto point = points.begin(); const auto& [disk_id, indexes] : indexes_by_disk) {
      for (const size_t index : indexes) {
        sources_[index]->point = point->sequence;
        intents_[index].set_may_be_unordered(point->may_be_unordered);
      }
      ++point;
    }
    co_return Status();
  }

  // Afterwards copy_state needs no fold, so that it fits between two collection cycles.
  Task<Status> resolve_point(size_t index) {
    if (!sources_[index]) co_return Status();
    Source& source = *sources_[index];
    VARVE_CO_ASSIGN_OR_RETURN(
        ResolvedVersion version,
        co_await execution_.get_server().resolve_version(source.disk, source.point));
    if (version.may_be_unordered && sources_.size() > 1) intents_[index].set_may_be_unordered(true);
    source = {std::move(version.record), version.get_fixed_point()};
    co_return Status();
  }

  Task<Status> copy_state(size_t index, Intent& intent, store::ObjectWriter& writer) {
    const Source& source = *sources_[index];
    VARVE_CO_ASSIGN_OR_RETURN(
        const ResolvedVersion version,
        co_await execution_.get_server().resolve_version(source.disk, source.point));
    const Semaphore::Permit slot = co_await execution_.acquire_map_slot();
    VARVE_CO_ASSIGN_OR_RETURN(history::Checkpoint checkpoint,
                              convert_missing_to_conflict(co_await history::write_checkpoint_at(
                                  context_.history, version.head, version.sequence, writer)));
    const uint64_t size_bytes = checkpoint.size_bytes;
    if (!intent.is_creation()) {
      VARVE_CO_ASSIGN_OR_RETURN(*intent.mutable_source_state(),
                                convert_missing_to_conflict(co_await describe_restored_state(
                                    context_.history, version.head, version.sequence, checkpoint)));
    }
    VARVE_CO_ASSIGN_OR_RETURN(const Hash head_hash,
                              co_await history::create_disk_head(
                                  context_.history, std::move(checkpoint), creation_time_, writer));
    if (intent.is_creation()) {
      DiskRecord& disk = *intent.mutable_disk();
      disk.set_head(serialize_hash(head_hash));
      disk.set_size_bytes(size_bytes);
      disk.set_created_at_ns(creation_time_.wall_time.time_since_epoch().count());
    } else {
      intent.set_source_head(serialize_hash(head_hash));
    }
    co_return co_await writer.flush_if_full();
  }

  OperationExecution& execution_;
  ServerContext& context_ = execution_.get_context();
  const RestoreList list_;
  const DiskSettings new_disk_settings_;
  std::vector<std::optional<Source>> sources_;  // Absent for a member with an error.
  std::vector<Intent> intents_;
  std::map<std::string, ProjectRecord> projects_;  // Of the new disks.
  meta::ClusterTime creation_time_;
};

}  // namespace

Task<Result<std::vector<Intent>>> publish_restore_sources(OperationExecution& execution,
                                                          OperationRequest request) {
  ServerContext& context = execution.get_context();
  RestoreList list = request.restore_list();
  if (request.has_restore_group()) {
    VARVE_CO_ASSIGN_OR_RETURN(
        list, co_await retry_with_backoff(context.options.operation_timeout, [&](bool) {
          return list_group_members(context.meta, request.restore_group());
        }));
    execution.get_record().set_new_group_name(request.restore_group().new_name());
  }
  SourceReader reader(execution, std::move(list), request.new_disk_settings());
  co_return co_await reader.publish_sources();
}

}  // namespace varve::disk
