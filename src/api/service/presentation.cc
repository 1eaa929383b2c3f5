#include "api/service/presentation.h"

#include <absl/strings/ascii.h>

#include <set>

#include "base/operation.h"
#include "base/parse.h"
#include "base/project_name.h"
#include "disk/catalog/disk_point.h"

namespace varve::api {
namespace {

std::string format_time_ns(int64_t time_ns) { return format_time(WallTime(Duration(time_ns))); }
std::string format_id(uint64_t id) { return fmt::format("{:016x}", id); }
std::string copy_local_name(std::string_view name) { return std::string(get_local_name(name)); }

v1::UsageFigures present_figures(const disk::DiskUsageRow& row) {
  v1::UsageFigures result;
  result.set_read_requests(row.totals().read_count());
  result.set_read_bytes(row.totals().read_bytes());
  result.set_write_requests(row.totals().write_count());
  result.set_written_bytes(row.totals().written_bytes());
  result.set_provisioned_byte_hours(row.totals().provisioned_byte_hours());
  result.set_history_byte_hours(row.totals().history_byte_hours());
  result.set_provisioned_bytes(row.provisioned_bytes());
  result.set_history_bytes(row.history_bytes());
  result.set_snapshot_bytes(row.snapshot_bytes());
  return result;
}

v1::DiskActivity present_activity(const admin::Disk& disk) {
  v1::DiskActivity result;
  if (!disk.has_activity()) return result;
  const disk::DiskActivity& activity = disk.activity();
  result.set_private_bytes(activity.private_bytes());
  result.set_history_bytes(activity.history_bytes());
  result.set_read_iops(activity.read_iops());
  result.set_write_iops(activity.write_iops());
  result.set_read_bytes_per_second(activity.read_bytes_per_second());
  result.set_write_bytes_per_second(activity.write_bytes_per_second());
  if (activity.read_latency().p99_ns() != 0) {
    result.set_read_p50_seconds(activity.read_latency().p50_ns() / 1e9);
    result.set_read_p99_seconds(activity.read_latency().p99_ns() / 1e9);
  }
  if (activity.write_latency().p99_ns() != 0) {
    result.set_write_p50_seconds(activity.write_latency().p50_ns() / 1e9);
    result.set_write_p99_seconds(activity.write_latency().p99_ns() / 1e9);
  }
  result.set_queue_depth(activity.queue_depth());
  result.set_throttled_fraction(activity.throttled_fraction());
  result.set_history_quota_state(get_quota_state_name(activity.history_quota_state()));
  for (const disk::AttachedClient& client : activity.clients()) {
    v1::AttachedClient& entry = *result.add_attachments();
    if (!client.name().empty()) entry.set_client(client.name());
    entry.set_address(client.address());
    entry.set_gateway(client.is_gateway());
    entry.set_state(get_client_state(client));
  }
  return result;
}

v1::DiskAttachments present_attachments(const disk::AttachmentReport& report) {
  v1::DiskAttachments result;
  for (const disk::AttachmentReport::Named& named : report.named_attachments()) {
    v1::NamedAttachment& entry = *result.add_named_attachments();
    entry.set_export_name(named.export_name());
    entry.set_host(named.host());
    entry.set_state(get_attachment_state(named.is_revoked()));
  }
  for (const disk::AttachmentReport::Origin& origin : report.origins()) {
    v1::Origin& entry = *result.add_origins();
    entry.set_origin(origin.origin());
    entry.set_export_name(origin.export_name());
    entry.set_state(get_attachment_state(origin.is_revoked()));
    entry.set_has_lost_session(origin.has_lost_session());
  }
  if (!report.has_last_refusal()) return result;
  const disk::HandshakeRefusal& refusal = report.last_refusal();
  v1::Refusal& entry = *result.mutable_last_refusal();
  entry.set_time(format_time_ns(refusal.time_ns()));
  if (!refusal.client_name().empty()) entry.set_client(refusal.client_name());
  entry.set_address(refusal.client_address());
  entry.set_reason(refusal.reason());
  return result;
}

template <typename Bucket>
void fill_bucket(const TimelineReport& report, const admin::TimelineBucket& bucket,
                 Bucket& result) {
  result.set_start_time(format_time_ns(bucket.start_time_ns()));
  result.set_end_time(format_time_ns(bucket.end_time_ns()));
  result.set_entry_count(bucket.entry_count());
  result.set_written_bytes(bucket.written_bytes());
  result.set_compressed_bytes(bucket.compressed_bytes());
  result.set_incompressible_burst(report.overlaps_burst(bucket));
}

}  // namespace

v1::Disk present_disk(const admin::Disk& disk, bool includes_activity) {
  v1::Disk result;
  result.set_name(copy_local_name(disk.name()));
  result.set_id(format_id(disk.id()));
  result.set_project(std::string(get_project_name(disk.name())));
  result.set_kind(disk.is_image() ? "image" : "disk");
  result.set_size_bytes(disk.size_bytes());
  if (disk.owner_node_id() != 0) result.set_owner(disk.owner_node_id());
  result.set_shared(disk.is_shared());
  result.set_retention_seconds(disk.retention_ns() / 1e9);
  result.set_max_iops(disk.max_iops());
  result.set_max_bytes_per_second(disk.max_bytes_per_second());
  result.set_created_at(format_time_ns(disk.created_at_ns()));
  if (disk.has_deleted_at_ns()) result.set_deleted_at(format_time_ns(disk.deleted_at_ns()));
  for (const disk::Label& label : disk.label_list().labels())
    (*result.mutable_labels())[label.key()] = label.value();
  if (disk.is_image()) result.set_published(disk.is_published());
  if (includes_activity) *result.mutable_activity() = present_activity(disk);
  return result;
}

std::string get_export_name(const admin::DiskDetails& details) {
  const admin::Disk& disk = details.disk();
  if (!disk.has_deleted_at_ns()) return disk.name();
  return fmt::format("{}@{}", disk::format_qualified_name(disk.name(), disk.id()),
                     details.last_sequence());
}

v1::Disk present_details(const admin::DiskDetails& details, bool uses_tls) {
  v1::Disk result = present_disk(details.disk());
  v1::DiskWindow& window = *result.mutable_window();
  window.set_last_sequence(details.last_sequence());
  window.set_last_time(format_time_ns(details.last_time_ns()));
  window.set_oldest_sequence(details.oldest_sequence());
  window.set_oldest_time(format_time_ns(details.oldest_time_ns()));
  window.set_nbd_uri(fmt::format("{}://{}/{}", uses_tls ? "nbds" : "nbd",
                                 details.nbd_addresses().empty() ? "" : details.nbd_addresses(0),
                                 get_export_name(details)));
  return result;
}

v1::Disk present_report(const DiskReport& report, bool uses_tls) {
  v1::Disk result = present_details(report.details, uses_tls);
  *result.mutable_activity() = present_activity(report.details.disk());
  *result.mutable_disk_attachments() = present_attachments(report.attachments);
  result.set_live_bytes(report.details.live_bytes());
  result.set_live_bytes_is_estimate(report.details.is_live_bytes_estimate());
  result.set_history_bytes(report.details.history_bytes());
  result.set_backup(!report.details.disk().is_excluded_from_backup());
  return result;
}

const char* get_attachment_state(bool is_revoked) { return is_revoked ? "revoked" : "valid"; }

const char* get_client_state(const disk::AttachedClient& client) {
  if (client.is_fenced()) return "fenced";
  return client.has_written() ? "writer" : "reader";
}

const char* get_quota_state_name(disk::DiskActivity::QuotaState state) {
  if (state == disk::DiskActivity::UNRESTRICTED) return "ok";
  return state == disk::DiskActivity::THROTTLED ? "throttled" : "refused";
}

v1::RevocationEffects present_revocation_effects(const disk::AttachmentReport& report) {
  v1::RevocationEffects result;
  for (const disk::AttachmentReport::Named& named : report.named_attachments()) {
    if (named.is_revoked()) continue;
    v1::ExportName& entry = *result.add_export_names();
    entry.set_export_name(named.export_name());
    entry.set_host(named.host());
  }
  std::set<std::string> origins;
  for (const disk::AttachmentReport::Origin& origin : report.origins()) {
    if (origin.is_revoked()) origins.insert(origin.origin());
  }
  result.mutable_blocked_origins()->Add(origins.begin(), origins.end());
  return result;
}

v1::ChangedDisk present_restored_disk(const disk::MemberResult& member,
                                      std::string_view project_name) {
  const std::string_view own_project_name = get_project_name(member.name());
  v1::ChangedDisk result;
  result.set_name(own_project_name == project_name
                      ? copy_local_name(member.name())
                      : fmt::format("{}/{}", own_project_name, get_local_name(member.name())));
  result.set_last_sequence(member.last_sequence());
  if (member.last_sequence() != 0)
    result.set_undo(fmt::format("{}@{}", result.name(), member.last_sequence() - 1));
  return result;
}

std::string_view get_operation_name(uint32_t operation) {
  switch (static_cast<Operation>(operation)) {
    case Operation::write:
      return "write";
    case Operation::trim:
      return "trim";
    case Operation::write_zeroes:
      return "write_zeroes";
    case Operation::restore:
      return "restore";
    case Operation::resize:
      return "resize";
  }
  return "unknown";
}

v1::Timeline present_disk_timeline(const TimelineReport& report) {
  v1::Timeline timeline;
  for (const admin::TimelineBucket& bucket : report.buckets) {
    v1::Bucket& result = *timeline.add_buckets();
    fill_bucket(report, bucket, result);
    if (bucket.entry_count() != 0) result.set_first_sequence(bucket.first_sequence());
    for (const Burst& burst : report.bursts) {
      // The first bucket also lists a burst that began before the range.
      const int64_t time_ns = std::max(burst.start_time_ns, report.buckets.front().start_time_ns());
      if (time_ns < bucket.start_time_ns() || time_ns >= bucket.end_time_ns()) continue;
      if (result.bursts().empty()) result.set_burst_start_sequence(burst.first_sequence);
      v1::Burst& entry = *result.add_bursts();
      entry.set_start_time(format_time_ns(burst.start_time_ns));
      entry.set_first_sequence(burst.first_sequence);
      entry.set_incompressible_bytes(burst.incompressible_bytes);
      if (burst.restore_sequence) {
        entry.set_restore_sequence(*burst.restore_sequence);
      } else {
        entry.set_no_restore_reason(burst.no_restore_reason);
      }
    }
  }
  return timeline;
}

v1::GroupTimeline present_group_timeline(const TimelineReport& report) {
  v1::GroupTimeline timeline;
  for (const admin::TimelineBucket& bucket : report.buckets)
    fill_bucket(report, bucket, *timeline.add_buckets());
  for (const Burst& burst : report.bursts) {
    v1::GroupBurst& entry = *timeline.add_bursts();
    entry.set_disk(copy_local_name(burst.disk_name));
    entry.set_start_time(format_time_ns(burst.start_time_ns));
    entry.set_incompressible_bytes(burst.incompressible_bytes);
    if (burst.restore_time_ns) {
      entry.set_restore_time(format_time_ns(*burst.restore_time_ns));
    } else {
      entry.set_no_restore_reason(burst.no_restore_reason);
    }
  }
  return timeline;
}

v1::Snapshot present_snapshot(const disk::SnapshotRecord& snapshot) {
  v1::Snapshot result;
  result.set_disk(copy_local_name(snapshot.disk_name()));
  result.set_name(snapshot.name());
  result.set_id(format_id(snapshot.id()));
  result.set_sequence(snapshot.sequence());
  result.set_size_bytes(snapshot.size_bytes());
  result.set_created_at(format_time_ns(snapshot.created_at_ns()));
  result.set_may_be_unordered(snapshot.may_be_unordered());
  if (snapshot.is_deleted()) {
    result.set_deleted_at(format_time_ns(snapshot.deleted_at_ns()));
    result.set_retained_until(format_time_ns(snapshot.end_time_ns()));
  }
  return result;
}

v1::GroupSnapshot present_group_snapshot(std::string_view group_name,
                                         const admin::ChangeResponse& response) {
  v1::GroupSnapshot result;
  result.set_group(copy_local_name(group_name));
  for (const disk::SnapshotRecord& snapshot : response.snapshots()) {
    result.set_name(snapshot.name());
    *result.add_snapshots() = present_snapshot(snapshot);
  }
  return result;
}

v1::Group present_group(const admin::Group& group) {
  v1::Group result;
  result.set_name(copy_local_name(group.name()));
  for (const admin::GroupMember& member : group.members()) {
    v1::GroupMember& entry = *result.add_disks();
    entry.set_name(copy_local_name(member.name()));
    entry.set_id(format_id(member.disk_id()));
    if (member.state() != admin::GroupMember::PURGED) entry.set_size_bytes(member.size_bytes());
    entry.set_state(absl::AsciiStrToLower(admin::GroupMember::State_Name(member.state())));
  }
  return result;
}

v1::Project present_project(const admin::Project& project) {
  const disk::ProjectRecord& record = project.record();
  v1::Project result;
  result.set_name(record.name());
  if (record.created_at_ns() != 0) result.set_created_at(format_time_ns(record.created_at_ns()));
  v1::Quota& quota = *result.mutable_quota();
  quota.set_max_disks(record.quota().max_disk_count());
  quota.set_max_size_bytes(record.quota().max_provisioned_bytes());
  quota.set_max_retention_seconds(record.quota().max_retention_ns() / 1e9);
  quota.set_max_iops(record.quota().max_iops());
  quota.set_max_bytes_per_second(record.quota().max_bytes_per_second());
  quota.set_max_history_bytes(record.quota().max_history_bytes());
  if (project.has_disk_count()) {
    result.set_disk_count(project.disk_count());
    result.set_provisioned_bytes(project.provisioned_bytes());
  }
  return result;
}

v1::Usage present_usage(const std::string& project_name, const admin::ProjectUsage& usage) {
  v1::Usage result;
  result.set_project(project_name);
  result.set_time(format_time_ns(usage.time_ns()));
  *result.mutable_figures() = present_figures(usage.sum());
  auto state = disk::DiskActivity::UNRESTRICTED;
  if (usage.has_verdict()) {
    state = usage.verdict().refuses_writes() ? disk::DiskActivity::REFUSED
                                             : disk::DiskActivity::THROTTLED;
    result.set_history_share_bytes(usage.verdict().share_bytes());
  }
  result.set_history_quota_state(get_quota_state_name(state));
  for (const disk::DiskUsageRow& row : usage.rows()) {
    v1::DiskUsage& entry = *result.add_disks();
    entry.set_name(row.name());
    entry.set_id(format_id(row.disk_id()));
    entry.set_kind(row.is_image() ? "image" : "disk");
    entry.set_deleted(row.is_deleted());
    *entry.mutable_figures() = present_figures(row);
  }
  return result;
}

v1::Token present_token(const disk::TokenRecord& token) {
  v1::Token result;
  result.set_name(token.name());
  result.set_project(token.project_name());
  result.set_role(absl::AsciiStrToLower(disk::TokenRecord::Role_Name(token.role())));
  result.set_allow_attach(token.allows_attach());
  result.set_created_at(format_time_ns(token.created_at_ns()));
  if (token.expires_at_ns() != 0) result.set_expires_at(format_time_ns(token.expires_at_ns()));
  return result;
}

}  // namespace varve::api
