#include "control/group_handlers.h"

#include "control/admin_conversions.h"
#include "disk/catalog/groups.h"
#include "disk/catalog/retry.h"
#include "history/history_queries.h"
#include "history/history_statistics.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

// How long a timeline is read again because collection has removed a replaced head.
constexpr Duration timeline_timeout = 30s;

Status check_timeline_request(const admin::ReadTimeline& request) {
  const admin::Point& first = request.range().first();
  const admin::Point& last = request.range().last();
  if (request.bucket_count() == 0 || request.bucket_count() > history::max_timeline_bucket_count) {
    return make_error(StatusCode::kInvalidArgument, "bucket_count={} must be from 1 to {}",
                      request.bucket_count(), history::max_timeline_bucket_count);
  }
  if (first.has_sequence() || last.has_sequence())
    return absl::InvalidArgumentError(
        "each disk has its own sequences, so give a group's range as times");
  if (first.has_time_ns() && last.has_time_ns() && last.time_ns() < first.time_ns())
    return absl::InvalidArgumentError("the range ends before it starts");
  return {};
}

struct MemberHistory {
  history::DiskHead head;
  WallTime first_entry_time;
};

// Returns the folded histories of the members that have entries.
Task<Result<std::vector<MemberHistory>>> load_histories(DiskAdminProxy disks,
                                                        history::HistoryContext& history,
                                                        const disk::Group& group) {
  std::vector<MemberHistory> histories;
  const auto load_history = [&](size_t index) -> Task<Status> {
    const disk::DiskRecord& record = group.members[index];
    const std::string name = disk::format_qualified_name(record.name(), record.id());
    VARVE_CO_ASSIGN_OR_RETURN(const disk::ResolvedRange range,
                              co_await disks.call_on_admin_loop(&disk::DiskAdmin::resolve_range,
                                                                name, disk::EntryRange()));
    if (range.last_sequence < range.first_sequence) co_return Status();
    VARVE_CO_ASSIGN_OR_RETURN(history::DiskHead head,
                              disk::convert_missing_to_conflict(
                                  co_await history::load_disk_head(history, range.head_hash)));
    VARVE_CO_ASSIGN_OR_RETURN(const auto entries, disk::convert_missing_to_conflict(
                                                      co_await history::read_history_entries(
                                                          history, head, range.first_sequence, 1)));
    histories.push_back({std::move(head), entries.front().timestamp});
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(group.members.size(), disk::max_group_size, load_history));
  co_return histories;
}

void add_bucket(const history::TimelineBucket& bucket, admin::TimelineBucket& sum) {
  sum.set_start_time_ns(get_time_ns(bucket.start_time));
  sum.set_end_time_ns(get_time_ns(bucket.end_time));
  sum.set_entry_count(sum.entry_count() + get_value(bucket.last_sequence) + 1 -
                      get_value(bucket.first_sequence));
  sum.set_written_bytes(sum.written_bytes() + bucket.totals.written_bytes);
  sum.set_compressed_bytes(sum.compressed_bytes() + bucket.totals.compressed_bytes);
}

Task<Result<admin::QueryResponse>> try_read_timeline(DiskAdminProxy disks,
                                                     history::HistoryContext& history,
                                                     const disk::Group& group,
                                                     const admin::ReadTimeline& request) {
  using std::chrono::floor, std::chrono::milliseconds;
  VARVE_CO_ASSIGN_OR_RETURN(const auto members, co_await load_histories(disks, history, group));
  WallTime first_time = WallTime::max();
  WallTime last_time = WallTime::min();
  for (const MemberHistory& member : members) {
    first_time = std::min(first_time, member.first_entry_time);
    last_time = std::max(last_time, member.head.last_timestamp);
  }
  if (const admin::Point& first = request.range().first(); first.has_time_ns())
    first_time = std::max(first_time, WallTime(Duration(first.time_ns())));
  if (const admin::Point& last = request.range().last(); last.has_time_ns())
    last_time = std::min(last_time, WallTime(Duration(last.time_ns())));
  admin::QueryResponse response;
  if (last_time < first_time) co_return response;

  // Whole milliseconds, so that the printed times are exact.
  const WallTime start_time = floor<milliseconds>(first_time);
  const Duration bucket_duration =
      floor<milliseconds>((last_time - start_time) / request.bucket_count()) + 1ms;
  const auto bucket_count = static_cast<int>((last_time - start_time) / bucket_duration + 1);
  while (response.buckets_size() < bucket_count) response.add_buckets();
  const auto add_member = [&](size_t index) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const auto buckets,
                              disk::convert_missing_to_conflict(co_await history::read_timeline(
                                  history, members[index].head, start_time, bucket_duration,
                                  bucket_count, floor<milliseconds>(last_time) + 1ms)));
    for (int bucket_index = 0; bucket_index < bucket_count; ++bucket_index)
      add_bucket(buckets[bucket_index], *response.mutable_buckets(bucket_index));
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await for_each_concurrently(members.size(), disk::max_group_size, add_member));
  co_return response;
}

admin::GroupMember::State get_member_state(const disk::VersionedDisk& disk) {
  if (!disk.exists()) return admin::GroupMember::PURGED;
  return disk.value.is_deleted() ? admin::GroupMember::DELETED : admin::GroupMember::LIVE;
}

}  // namespace

Task<Status> apply_group_change(meta::NodeContext context, admin::ChangeGroup change,
                                meta::OperationGuard guard) {
  VARVE_CO_RETURN_IF_ERROR(co_await context.membership.check_upgrade_is_complete(
      meta::ClusterVersion::v3, "changing a group"));
  const std::vector<std::string> disk_names(change.disk_names().begin(), change.disk_names().end());
  switch (change.action()) {
    case admin::ChangeGroup::CREATE:
      co_return co_await disk::create_group(context.meta, change.name(), disk_names, guard);
    case admin::ChangeGroup::ADD:
      co_return co_await disk::add_group_members(context.meta, change.name(), disk_names, guard);
    case admin::ChangeGroup::REMOVE:
      co_return co_await disk::remove_group_members(context.meta, change.name(), disk_names, guard);
    case admin::ChangeGroup::SET:
      co_return co_await disk::set_group_members(context.meta, change.name(), disk_names, guard);
    case admin::ChangeGroup::DELETE:
      co_return co_await disk::delete_group(context.meta, change.name(), guard);
    default:
      co_return make_error(StatusCode::kInvalidArgument, "a group has no action={}",
                           static_cast<int>(change.action()));
  }
}

Task<Result<admin::QueryResponse>> describe_groups(meta::MetaStore& meta, std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto listings, co_await disk::list_groups(meta, std::move(name)));
  admin::QueryResponse response;
  for (const disk::GroupListing& listing : listings) {
    admin::Group& group = *response.add_groups();
    group.set_name(listing.name);
    for (int index = 0; index < listing.record.members_size(); ++index) {
      admin::GroupMember& member = *group.add_members();
      member.set_disk_id(listing.record.members(index).disk_id());
      member.set_name(listing.record.members(index).name());
      member.set_size_bytes(listing.disks[index].value.size_bytes());
      member.set_state(get_member_state(listing.disks[index]));
    }
  }
  co_return response;
}

Task<Result<admin::QueryResponse>> read_group_timeline(meta::MetaStore& meta, DiskAdminProxy disks,
                                                       history::HistoryContext& history,
                                                       admin::ReadTimeline request) {
  VARVE_CO_RETURN_IF_ERROR(check_timeline_request(request));
  VARVE_CO_ASSIGN_OR_RETURN(const disk::Group group,
                            co_await disk::read_group(meta, request.range().name()));
  co_return co_await disk::retry_with_backoff(
      timeline_timeout, [&](bool) { return try_read_timeline(disks, history, group, request); });
}

}  // namespace varve::control
