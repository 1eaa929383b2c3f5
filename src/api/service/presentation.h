#pragma once

#include "api/service/timelines.h"
#include "api/v1.pb.h"

// Converts the messages of the admin API to the public ones, for the HTTP API and for --json. The
// names in the results are local to their project, except in export names and URIs.
namespace varve::api {

v1::Disk present_disk(const admin::Disk& disk, bool includes_activity = false);
// The name of a deleted disk opens nothing, or another disk, so its export name has a point.
std::string get_export_name(const admin::DiskDetails& details);
v1::Disk present_details(const admin::DiskDetails& details, bool uses_tls);
v1::Disk present_report(const DiskReport& report, bool uses_tls);

const char* get_attachment_state(bool is_revoked);
const char* get_client_state(const disk::AttachedClient& client);
const char* get_quota_state_name(disk::DiskActivity::QuotaState state);
v1::RevocationEffects present_revocation_effects(const disk::AttachmentReport& report);
// The name is PROJECT/NAME unless the disk belongs to project_name.
v1::ChangedDisk present_restored_disk(const disk::MemberResult& member,
                                      std::string_view project_name);

std::string_view get_operation_name(uint32_t operation);
v1::Timeline present_disk_timeline(const TimelineReport& report);
v1::GroupTimeline present_group_timeline(const TimelineReport& report);

v1::Snapshot present_snapshot(const disk::SnapshotRecord& snapshot);
// response is that of a snapshot of the group.
v1::GroupSnapshot present_group_snapshot(std::string_view group_name,
                                         const admin::ChangeResponse& response);
v1::Group present_group(const admin::Group& group);

v1::Project present_project(const admin::Project& project);
v1::Usage present_usage(const std::string& project_name, const admin::ProjectUsage& usage);
v1::Token present_token(const disk::TokenRecord& token);

}  // namespace varve::api
