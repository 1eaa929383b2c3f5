#include "backup/cluster/cluster_target.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/project_name.h"
#include "base/staging_name.h"
#include "disk/catalog/disk_point.h"
#include "disk/catalog/labels.h"

namespace varve::backup {
namespace {

constexpr const char* tag_label_key = "restored-from";
// Nothing reads the history of a staging disk.
constexpr Duration staging_retention = 1min;
constexpr uint64_t max_zeroed_length = gibibyte;

// tag_text replaces the label with tag_label_key, unless it is empty.
disk::LabelList make_labels(const format::Disk& disk, const std::string& tag_text = {}) {
  std::map<std::string, std::string> values;
  for (const format::Label& label : disk.labels()) values[label.key()] = label.value();
  if (!tag_text.empty()) values[tag_label_key] = tag_text;
  disk::LabelList list;
  for (const auto& [key, value] : values) {
    disk::Label& label = *list.add_labels();
    label.set_key(key);
    label.set_value(value);
  }
  return list;
}

std::string format_tag(RestoreTag tag) {
  return fmt::format("{:x}-{:x}-{:x}", tag.backup_id, tag.disk_id, tag.generation);
}

// Before cluster version 4, every tag is a label.
TargetDisk convert_disk(const admin::Disk& source) {
  TargetDisk disk{.size_bytes = source.size_bytes(), .id = source.id()};
  std::string_view tag_text = source.restored_from();
  const auto& labels = source.label_list().labels();
  if (const auto label = std::ranges::find(labels, tag_label_key, &disk::Label::key);
      tag_text.empty() && label != labels.end()) {
    // The clone of a sealed disk has its labels, but not necessarily its contents.
    if (std::ranges::count(labels, disk::sealed_disk_label_key, &disk::Label::key) != 0)
      return disk;
    tag_text = label->value();
    disk.is_tag_trusted = is_staging_name(source.name());
  }
  std::vector<uint64_t> numbers;
  for (const auto part : absl::StrSplit(std::string(tag_text), '-')) {
    if (!absl::SimpleHexAtoi(part, &numbers.emplace_back())) return disk;
  }
  if (numbers.size() >= 3) disk.tag = {numbers[0], numbers[1], numbers[2]};
  if (numbers.size() == 6) disk.progress = {numbers[3], {numbers[4], numbers[5]}};
  return disk;
}

class ExportWriter : public DiskWriter {
 public:
  ExportWriter(ClusterAccess cluster, const std::string& name, uint64_t& sent_write_count)
      : connection_(std::move(cluster), name, name), sent_write_count_(sent_write_count) {}

  Task<Status> write_bytes(uint64_t offset, Buffer bytes) override {
    co_return (co_await connection_.send_request({.command = nbd::NbdCommand::write,
                                                  .offset = offset,
                                                  .length = static_cast<uint32_t>(bytes.size()),
                                                  .payload = bytes},
                                                 &sent_write_count_))
        .status();
  }

  Task<Status> write_zeros(ByteRange range) override {
    for (uint64_t done = 0; done < range.length; done += max_zeroed_length) {
      const auto length = static_cast<uint32_t>(std::min(max_zeroed_length, range.length - done));
      VARVE_CO_RETURN_IF_ERROR(
          co_await connection_.send_request({.command = nbd::NbdCommand::write_zeroes,
                                             .offset = range.offset + done,
                                             .length = length},
                                            &sent_write_count_));
    }
    co_return Status();
  }

  Task<> close_disk() override { return connection_.close_export(); }

 private:
  ExportConnection connection_;
  uint64_t& sent_write_count_;
};

}  // namespace

Task<Status> ClusterTarget::apply_change(admin::Change change) {
  co_return (co_await cluster_.admin.apply_change(std::move(change))).status();
}

Task<Result<std::map<std::string, TargetDisk>>> ClusterTarget::list_disks() {
  VARVE_CO_ASSIGN_OR_RETURN(const auto listing, co_await list_heads(cluster_));
  has_version_4_ = listing.catalog().identity().id() != 0;
  std::map<std::string, TargetDisk> disks;
  for (const admin::DiskHead& head : listing.heads()) {
    if (!head.disk().has_deleted_at_ns()) disks[head.disk().name()] = convert_disk(head.disk());
  }
  co_return disks;
}

Task<Result<TargetDisk>> ClusterTarget::read_disk(std::string name) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto details, co_await cluster_.admin.describe_disk(name));
  if (details.disk().has_deleted_at_ns())
    co_return make_error(StatusCode::kNotFound, "disk '{}' has been deleted", name);
  TargetDisk disk = convert_disk(details.disk());
  disk.last_sequence = details.last_sequence();
  co_return disk;
}

std::string ClusterTarget::make_temporary_name(std::string_view disk_name) const {
  const std::string name =
      fmt::format("{}{:016x}-{:016x}", restore_name_prefix, cluster_.runtime.get_random(),
                  cluster_.runtime.get_random());
  // A node of an earlier release applies the quota and the tokens of the name's project.
  return has_version_4_ ? name : make_scoped_name(get_project_name(disk_name), name);
}

Task<Status> ClusterTarget::create_staging_disk(std::string name, uint64_t size_bytes,
                                                bool is_temporary) {
  admin::Change change;
  admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
  disk.set_name(std::move(name));
  disk.set_size_bytes(size_bytes);
  disk.set_is_temporary(is_temporary);
  disk.set_retention_ns(staging_retention.count());
  return apply_change(std::move(change));
}

Task<Status> ClusterTarget::clone_image(std::string image_name, std::string name,
                                        uint64_t size_bytes) {
  admin::Change change;
  admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
  disk.set_name(name);
  disk.mutable_version()->set_name(std::move(image_name));
  disk.set_is_temporary(true);
  disk.set_retention_ns(staging_retention.count());
  VARVE_CO_RETURN_IF_ERROR(co_await apply_change(std::move(change)));
  VARVE_CO_ASSIGN_OR_RETURN(const auto details, co_await cluster_.admin.describe_disk(name));
  if (details.disk().size_bytes() == size_bytes) co_return Status();
  co_return co_await grow_disk(std::move(name), size_bytes);
}

Task<Status> ClusterTarget::grow_disk(std::string name, uint64_t size_bytes) {
  admin::Change change;
  change.mutable_resize()->set_name(std::move(name));
  change.mutable_resize()->set_size_bytes(size_bytes);
  return apply_change(std::move(change));
}

Task<Status> ClusterTarget::set_tag(std::string name, RestoreTag tag, StandbyProgress progress) {
  admin::Change change;
  change.mutable_change_settings()->set_name(std::move(name));
  *change.mutable_change_settings()->mutable_label_change()->mutable_label_list() =
      make_labels({}, fmt::format("{}-{:x}-{:x}-{:x}", format_tag(tag), progress.pending_generation,
                                  progress.position.id, progress.position.last_sequence));
  return apply_change(std::move(change));
}

Task<Status> ClusterTarget::delete_disk(std::string name) {
  admin::Change change;
  change.mutable_delete_disks()->add_names(std::move(name));
  change.mutable_delete_disks()->set_is_forced(true);
  return apply_change(std::move(change));
}

Task<Result<std::unique_ptr<DiskWriter>>> ClusterTarget::open_disk(std::string name,
                                                                   uint64_t& sent_write_count) {
  co_return std::make_unique<ExportWriter>(cluster_, name, sent_write_count);
}

Task<Status> ClusterTarget::publish_disk(std::string staging_name,
                                         std::optional<DiskPosition> position, format::Disk disk,
                                         RestoreTag tag, uint64_t image_id) {
  admin::Change creation;
  admin::NewDisk& clone = *creation.mutable_create_disks()->add_disks();
  clone.set_name(disk.name());
  if (position) {
    staging_name = disk::format_qualified_name(staging_name, position->id);
    clone.mutable_version()->mutable_point()->set_sequence(position->last_sequence);
  }
  clone.mutable_version()->set_name(std::move(staging_name));
  if (disk.retention_ns() != 0) clone.set_retention_ns(disk.retention_ns());
  clone.set_is_shared(disk.is_shared());
  clone.set_is_image(disk.is_image());
  clone.set_max_iops(disk.max_iops());
  clone.set_max_bytes_per_second(disk.max_bytes_per_second());
  if (has_version_4_) {
    *clone.mutable_label_list() = make_labels(disk);
    clone.mutable_restoration()->set_tag(format_tag(tag));
    clone.mutable_restoration()->set_is_published(disk.is_published());
    clone.mutable_restoration()->set_source_image_id(image_id);
    co_return co_await apply_change(std::move(creation));
  }
  *clone.mutable_label_list() = make_labels(disk, format_tag(tag));
  VARVE_CO_RETURN_IF_ERROR(co_await apply_change(std::move(creation)));
  if (!disk.is_published()) co_return Status();
  admin::Change publication;
  publication.mutable_change_image()->set_name(disk.name());
  publication.mutable_change_image()->set_is_published(true);
  co_return co_await apply_change(std::move(publication));
}

Task<Status> ClusterTarget::create_project(std::string name) {
  if (name == default_project_name) co_return Status();
  admin::Change change;
  change.mutable_change_project()->set_name(std::move(name));
  change.mutable_change_project()->set_is_creation(true);
  const Status status = co_await apply_change(std::move(change));
  co_return absl::IsAlreadyExists(status) ? Status() : status;
}

Task<Status> ClusterTarget::create_group(std::string name, std::vector<std::string> disk_names) {
  admin::Change change;
  admin::ChangeGroup& group = *change.mutable_change_group();
  group.set_action(admin::ChangeGroup::CREATE);
  group.set_name(name);
  group.mutable_disk_names()->Add(disk_names.begin(), disk_names.end());
  const Status status = co_await apply_change(change);
  if (!absl::IsAlreadyExists(status)) co_return status;
  admin::Query query;
  query.set_list_groups(std::move(name));
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await cluster_.admin.run_query(query));
  if (response.groups().empty()) co_return status;
  size_t live_member_count = 0;
  for (const admin::GroupMember& member : response.groups(0).members()) {
    if (member.state() != admin::GroupMember::LIVE) continue;
    if (std::ranges::count(disk_names, member.name()) == 0) co_return status;
    ++live_member_count;
  }
  if (live_member_count == disk_names.size()) co_return Status();
  group.set_action(admin::ChangeGroup::SET);
  co_return co_await apply_change(std::move(change));
}

Task<Status> ClusterTarget::set_quota(format::Project project) {
  format::Project unlimited;
  unlimited.set_name(project.name());
  if (project.SerializeAsString() == unlimited.SerializeAsString()) co_return Status();
  admin::Query query;
  query.set_describe_project(project.name());
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await cluster_.admin.run_query(query));
  if (response.projects().empty())
    co_return make_error(StatusCode::kInternal, "the response lacks project '{}'", project.name());
  if (response.projects(0).record().quota().ByteSizeLong() != 0) co_return Status();
  admin::Change change;
  admin::ChangeProject& quota = *change.mutable_change_project();
  quota.set_name(project.name());
  quota.set_max_disk_count(project.max_disk_count());
  quota.set_max_provisioned_bytes(project.max_provisioned_bytes());
  quota.set_max_retention_ns(project.max_retention_ns());
  quota.set_max_iops(project.max_iops());
  quota.set_max_bytes_per_second(project.max_bytes_per_second());
  quota.set_max_history_bytes(project.max_history_bytes());
  co_return co_await apply_change(std::move(change));
}

}  // namespace varve::backup
