#include "backup/cluster/cluster_source.h"

#include <absl/strings/numbers.h>

#include "backup/locations.h"
#include "base/staging_name.h"
#include "disk/catalog/disk_point.h"
#include "disk/catalog/labels.h"
#include "exports/unlimited_name.h"

namespace varve::backup {
namespace {

constexpr int project_page_size = 10000;
constexpr uint64_t max_block_status_length = 2 * gibibyte;

std::string get_qualified_name(const format::Disk& disk) {
  return disk::format_qualified_name(disk.name(), disk.id());
}

format::Disk convert_disk(const admin::DiskHead& head) {
  const admin::Disk& source = head.disk();
  format::Disk disk;
  disk.set_id(source.id());
  disk.set_name(source.name());
  disk.set_is_image(source.is_image());
  disk.set_is_shared(source.is_shared());
  disk.set_is_published(source.is_published());
  disk.set_retention_ns(source.retention_ns());
  disk.set_max_iops(source.max_iops());
  disk.set_max_bytes_per_second(source.max_bytes_per_second());
  disk.set_group_name(head.group_name());
  for (const disk::Label& source_label : source.label_list().labels()) {
    format::Label& label = *disk.add_labels();
    label.set_key(source_label.key());
    label.set_value(source_label.value());
  }
  return disk;
}

uint64_t find_predecessor_id(const admin::Disk& clone) {
  const auto& labels = clone.label_list().labels();
  const auto label = std::ranges::find(labels, disk::sealed_disk_label_key, &disk::Label::key);
  uint64_t id = 0;
  return label != labels.end() && absl::SimpleHexAtoi(label->value(), &id) ? id : 0;
}

format::Project convert_project(const disk::ProjectRecord& record) {
  format::Project project;
  project.set_name(record.name());
  project.set_max_disk_count(record.quota().max_disk_count());
  project.set_max_provisioned_bytes(record.quota().max_provisioned_bytes());
  project.set_max_retention_ns(record.quota().max_retention_ns());
  project.set_max_iops(record.quota().max_iops());
  project.set_max_bytes_per_second(record.quota().max_bytes_per_second());
  project.set_max_history_bytes(record.quota().max_history_bytes());
  return project;
}

// Returns nothing if the states are the same.
std::optional<admin::Query> make_diff_query(const format::Point& point, const format::Point& base) {
  admin::Query query;
  if (base.disk().id() != point.disk().id()) {
    admin::ReadImageDiff& diff = *query.mutable_read_image_diff();
    diff.set_name(get_qualified_name(point.disk()));
    diff.set_sequence(point.sequence());
    diff.set_image_name(get_qualified_name(base.disk()));
    return query;
  }
  if (base.sequence() == point.sequence()) return std::nullopt;
  admin::Range& range = *query.mutable_read_diff()->mutable_range();
  range.set_name(get_qualified_name(point.disk()));
  range.mutable_first()->set_sequence(base.sequence());
  range.mutable_last()->set_sequence(point.sequence());
  return query;
}

// Its NBD connection pins the state.
class ClusterState : public SourceState {
 public:
  ClusterState(ClusterAccess cluster, const format::Point& point,
               const std::optional<format::Point>& base, std::string_view export_prefix)
      : admin_(cluster.admin),
        connection_(std::move(cluster), get_qualified_name(point.disk()),
                    fmt::format("{}{}@{}", export_prefix, get_qualified_name(point.disk()),
                                point.sequence())),
        has_base_(base.has_value()) {
    if (base) diff_query_ = make_diff_query(point, *base);
  }

  Task<Status> open_export() {
    VARVE_CO_ASSIGN_OR_RETURN(size_bytes_, co_await connection_.open_export());
    co_return Status();
  }

  uint64_t get_size() const override { return size_bytes_; }

  Task<Result<std::vector<BlockRange>>> read_changes() override {
    return has_base_ ? read_diff() : read_allocation();
  }

  Task<Result<Buffer>> read_bytes(ByteRange range) override {
    VARVE_CO_ASSIGN_OR_RETURN(
        const nbd::NbdReply reply,
        co_await connection_.send_request(
            {.offset = range.offset, .length = static_cast<uint32_t>(range.length)}));
    co_return reply.data;
  }

 private:
  Task<Result<std::vector<BlockRange>>> read_diff() {
    std::vector<BlockRange> ranges;
    while (ranges.empty() && diff_query_) {
      VARVE_CO_ASSIGN_OR_RETURN(const auto page, co_await admin_.run_query(*diff_query_));
      for (const admin::Extent& extent : page.extents()) {
        const uint64_t address = extent.offset() / block_size;
        ranges.push_back(
            {address, divide_rounding_up(extent.offset() + extent.length(), block_size) - address});
      }
      if (page.has_next_cursor()) {
        *diff_query_->mutable_read_diff()->mutable_cursor() = page.next_cursor();
      } else if (page.has_next_offset()) {
        diff_query_->mutable_read_image_diff()->set_first_offset(page.next_offset());
      } else {
        diff_query_.reset();
      }
    }
    co_return ranges;
  }

  // Block status is exact to 512 bytes. A block is a hole only if one extent covers all of it.
  Task<Result<std::vector<BlockRange>>> read_allocation() {
    std::vector<BlockRange> ranges;
    uint64_t offset = next_address_ * block_size;
    if (offset >= size_bytes_) co_return ranges;
    const auto length =
        static_cast<uint32_t>(std::min(max_block_status_length, size_bytes_ - offset));
    VARVE_CO_ASSIGN_OR_RETURN(
        const nbd::NbdReply reply,
        co_await connection_.send_request(
            {.command = nbd::NbdCommand::block_status, .offset = offset, .length = length}));
    const auto add_range = [&](uint64_t end_address, bool is_zero) {
      if (end_address <= next_address_) return;
      ranges.push_back({next_address_, end_address - next_address_, is_zero});
      next_address_ = end_address;
    };
    for (const exports::AllocationExtent& extent : reply.extents) {
      offset = std::min(size_bytes_, offset + extent.length);
      if (extent.is_zero) add_range(offset / block_size, true);
      add_range(divide_rounding_up(offset, block_size), false);
    }
    if (ranges.empty()) co_return absl::UnavailableError("a block status reply has no extent");
    co_return ranges;
  }

  control::AdminClient& admin_;
  ExportConnection connection_;
  bool has_base_;
  uint64_t size_bytes_ = 0;
  std::optional<admin::Query> diff_query_;  // For the next page.
  uint64_t next_address_ = 0;
};

}  // namespace

Task<Result<WallTime>> ClusterSource::read_cluster_time() {
  VARVE_CO_ASSIGN_OR_RETURN(const int64_t time_ns, co_await cluster_.admin.read_cluster_time_ns());
  co_return make_time(time_ns);
}

Task<Result<bool>> ClusterSource::record_manifest(format::Header last_header, uint64_t number) {
  admin::Query query;
  admin::RecordManifest& request = *query.mutable_record_manifest();
  request.set_backup_id(last_header.settings().backup_id());
  request.set_number(number);
  request.set_saved_number(last_header.recorded_number());
  request.set_saved_catalog_id(last_header.catalog_id());
  request.set_saved_revision(last_header.catalog_revision());
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await cluster_.admin.run_query(query));
  co_return !response.is_catalog_rewound();
}

Task<Result<SourceCatalog>> ClusterSource::read_catalog() {
  VARVE_CO_ASSIGN_OR_RETURN(const auto listing, co_await list_heads(cluster_));
  if (!listing.warnings().empty()) co_return absl::FailedPreconditionError(listing.warnings(0));
  SourceCatalog catalog{
      .version = {listing.catalog().identity().id(), listing.catalog().revision()},
      .rewound_id = listing.catalog().identity().rewound_id()};
  has_version_4_ = catalog.version.id != 0;
  for (const admin::DiskHead& head : listing.heads()) {
    if (head.disk().is_excluded_from_backup() || is_staging_name(head.disk().name())) continue;
    if (head.disk().has_deleted_at_ns()) {
      catalog.sealed_disk_ids.push_back(head.disk().id());
      continue;
    }
    catalog.disks.push_back(
        {.disk = convert_disk(head),
         .state_token = head.head(),
         .image_id = head.source_image_id(),
         .may_have_unfolded_writes = head.disk().owner_node_id() != 0 || head.head().empty(),
         .predecessor_id = find_predecessor_id(head.disk()),
         .creation_time = make_time(head.disk().created_at_ns())});
  }
  admin::Query query;
  query.mutable_list_projects()->set_page_size(project_page_size);
  for (bool has_more = true; has_more;) {
    VARVE_CO_ASSIGN_OR_RETURN(const auto page, co_await cluster_.admin.run_query(query));
    for (const admin::Project& project : page.projects()) {
      *catalog.project_list.add_projects() = convert_project(project.record());
      query.mutable_list_projects()->set_after_name(project.record().name());
    }
    has_more = page.projects_size() == project_page_size;
  }
  co_return catalog;
}

Task<Result<bool>> ClusterSource::has_existed_at(WallTime time) {
  admin::Query query;
  query.mutable_read_audit_log();
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await cluster_.admin.run_query(query));
  co_return std::ranges::any_of(response.audit_records(), [&](const admin::AuditRecord& record) {
    return record.claimed_at_ns() != 0 && make_time(record.claimed_at_ns()) < time;
  });
}

Task<Result<bool>> ClusterSource::has_disk(format::Disk disk) {
  const Status status = (co_await cluster_.admin.describe_disk(get_qualified_name(disk))).status();
  if (absl::IsNotFound(status)) co_return false;
  VARVE_CO_RETURN_IF_ERROR(status);
  co_return true;
}

Task<Result<uint64_t>> ClusterSource::read_last_sequence(format::Disk disk) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto details,
                            co_await cluster_.admin.describe_disk(get_qualified_name(disk)));
  co_return details.last_sequence();
}

Task<Status> ClusterSource::fold_writes(format::Disk disk, uint64_t sequence) {
  admin::Query query;
  query.mutable_resolve_version()->set_name(get_qualified_name(disk));
  query.mutable_resolve_version()->mutable_point()->set_sequence(sequence);
  co_return (co_await cluster_.admin.run_query(query)).status();
}

Task<Result<std::vector<uint64_t>>> ClusterSource::select_cut(std::vector<format::Disk> disks) {
  admin::Query query;
  for (const format::Disk& disk : disks)
    query.mutable_select_cut()->add_names(get_qualified_name(disk));
  VARVE_CO_ASSIGN_OR_RETURN(const auto response, co_await cluster_.admin.run_query(query));
  co_return std::vector<uint64_t>(response.cut_sequences().begin(), response.cut_sequences().end());
}

Task<Result<WallTime>> ClusterSource::read_entry_time(format::Disk disk, uint64_t sequence) {
  const std::string name = get_qualified_name(disk);
  VARVE_CO_ASSIGN_OR_RETURN(const auto details, co_await cluster_.admin.describe_disk(name));
  if (sequence == details.oldest_sequence()) co_return make_time(details.oldest_time_ns());
  if (details.oldest_sequence() < sequence && sequence <= details.last_sequence()) {
    admin::Query query;
    admin::Range& range = *query.mutable_read_log()->mutable_range();
    range.set_name(name);
    range.mutable_first()->set_sequence(sequence);
    range.mutable_last()->set_sequence(sequence);
    VARVE_CO_ASSIGN_OR_RETURN(const auto page, co_await cluster_.admin.run_query(query));
    if (page.entries_size() == 1) co_return make_time(page.entries(0).time_ns());
  }
  co_return make_error(StatusCode::kOutOfRange, "sequence {} is outside the history of '{}'",
                       sequence, disk.name());
}

Task<Result<std::unique_ptr<SourceState>>> ClusterSource::open_state(
    format::Point point, std::optional<format::Point> base) {
  auto state = std::make_unique<ClusterState>(cluster_, point, base,
                                              has_version_4_ ? exports::unlimited_name_prefix : "");
  VARVE_CO_RETURN_IF_ERROR(co_await state->open_export());
  co_return std::move(state);
}

}  // namespace varve::backup
