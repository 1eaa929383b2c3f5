#include "gc/damage_report.h"

#include <fmt/ranges.h>

#include "gc/gc_protocol.h"

namespace varve::gc {

namespace {

// Returns the missing objects below each GcWalk::source.
std::map<std::string, uint64_t> count_missing_objects(const GcWorkRecord& work,
                                                      const WalkErrors& errors) {
  // Each attempt at a walk may have saved a finding.
  std::map<std::pair<std::string, uint64_t>, uint64_t> counts_by_walk;
  for (const GcFinding& finding : work.findings()) {
    if (finding.missing_object_count() == 0) continue;
    uint64_t& count = counts_by_walk[{finding.source(), finding.first_key()}];
    count = std::max(count, finding.missing_object_count());
  }
  std::map<std::string, uint64_t> counts;
  for (const auto& [walk, count] : counts_by_walk) counts[walk.first] += count;
  for (const auto& [source, error] : errors) {
    if (is_damage(error)) counts.try_emplace(source, 1);
  }
  return counts;
}

}  // namespace

std::string format_disk_names(const std::set<std::string>& names, size_t omitted_count) {
  constexpr size_t max_listed_count = 10;
  const size_t count = std::min(names.size(), max_listed_count);
  const auto end = std::next(names.begin(), static_cast<ptrdiff_t>(count));
  const std::string text = fmt::format("'{}'", fmt::join(names.begin(), end, "', '"));
  omitted_count += names.size() - count;
  return omitted_count == 0 ? text : fmt::format("{} and {} more", text, omitted_count);
}

bool has_only_damage(const WalkErrors& errors) {
  return std::ranges::all_of(errors, is_damage, &WalkErrors::value_type::second);
}

void update_damage_report(const MarkPlanner& planner, const GcWorkRecord& work,
                          const WalkErrors& errors, GcDamageReport& report) {
  std::map<std::string, uint64_t> counts_by_disk;
  for (const auto& [source, count] : count_missing_objects(work, errors)) {
    for (const std::string& name : planner.list_disk_names(source)) counts_by_disk[name] += count;
  }
  store::PartitionSet suspect_partitions;
  store::PartitionSet missing_page_partitions;
  if (!has_only_damage(errors))
    missing_page_partitions = to_partition_set(report.missing_page_partitions());
  report.clear_check_error();
  for (const GcFinding& finding : work.findings()) {
    suspect_partitions |= to_partition_set(finding.damaged_partitions());
    missing_page_partitions |= to_partition_set(finding.missing_page_partitions());
    if (!finding.check_error().empty()) report.set_check_error(finding.check_error());
  }
  if (!report.check_error().empty() || !errors.empty()) {
    suspect_partitions |= to_partition_set(report.suspect_partitions());
  }
  std::set<std::string> unconfirmed_names;
  if (!report.check_error().empty() || !has_only_damage(errors)) {
    for (const GcDamageReport::Disk& disk : report.disks()) {
      if (counts_by_disk.try_emplace(disk.name(), disk.missing_object_count()).second)
        unconfirmed_names.insert(disk.name());
    }
  }
  *report.mutable_suspect_partitions() = to_partition_list(suspect_partitions);
  *report.mutable_missing_page_partitions() = to_partition_list(missing_page_partitions);
  report.clear_disks();
  for (const auto& [name, count] : counts_by_disk) {
    GcDamageReport::Disk& disk = *report.add_disks();
    disk.set_name(name);
    disk.set_missing_object_count(count);
    disk.set_is_unconfirmed(unconfirmed_names.contains(name));
  }
  // The record must fit one etcd request.
  constexpr int max_reported_disk_count = 4000;
  const int omitted_count = std::max(report.disks_size() - max_reported_disk_count, 0);
  report.mutable_disks()->DeleteSubrange(report.disks_size() - omitted_count, omitted_count);
  report.set_omitted_disk_count(omitted_count);
}

Status describe_walk_errors(const MarkPlanner& planner, const WalkErrors& errors) {
  std::set<std::string> names;
  Status cause = errors.begin()->second;
  for (const auto& [source, error] : errors) {
    names.merge(planner.list_disk_names(source));
    if (!is_damage(error)) cause = error;
  }
  const char* remedy =
      is_damage(cause) ? "; if they will not return, run `varve disk accept-damage`" : "";
  return make_error(cause.code(), "cannot read the pages of {}, so nothing was swept: {}{}",
                    format_disk_names(names, 0), cause, remedy);
}

std::string describe_damage(const GcDamageReport& report) {
  std::set<std::string> names;
  for (const GcDamageReport::Disk& disk : report.disks()) names.insert(disk.name());
  return fmt::format("data is lost: no node has some objects of {}",
                     format_disk_names(names, report.omitted_disk_count()));
}

}  // namespace varve::gc
