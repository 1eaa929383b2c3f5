#include "disk/catalog/quota.h"

#include "base/parse.h"
#include "base/safety_rule.h"
#include "base/staging_name.h"
#include "disk/catalog/catalog_index.h"
#include "disk/catalog/intents.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"
#include "runtime/runtime.h"

namespace varve::disk {
namespace {

constexpr const char* reservation_key_prefix = "quota_reservations/";

using SizesByName = std::map<std::string, uint64_t>;

bool exceeds_limit(uint64_t value, uint64_t limit) { return limit != 0 && value > limit; }

// Zero is unlimited for both.
uint64_t fit_rate(uint64_t rate, uint64_t limit) {
  return rate == 0 || exceeds_limit(rate, limit) ? limit : rate;
}

Status check_rate(const ProjectRecord& project, std::string_view name, uint64_t rate,
                  uint64_t limit) {
  if (fit_rate(rate, limit) == rate) return {};
  return make_error(StatusCode::kResourceExhausted,
                    "the quota of project '{}' allows each disk {}={}, not {}", project.name(),
                    name, limit, rate == 0 ? "unlimited" : std::to_string(rate));
}

ProjectUsage sum_sizes(const SizesByName& sizes) {
  ProjectUsage usage{.disk_count = sizes.size()};
  for (const auto& [name, size_bytes] : sizes)
    usage.provisioned_bytes += std::min(size_bytes, UINT64_MAX - usage.provisioned_bytes);
  return usage;
}

Task<Result<SizesByName>> read_disk_sizes(meta::MetaStore& meta, std::string project_name,
                                          meta::Revision revision) {
  const DiskFilter filter{.project_name = std::move(project_name), .kind = DiskKind::any_live};
  VARVE_CO_ASSIGN_OR_RETURN(const DiskPage page, co_await list_disk_page(meta, filter, revision));
  SizesByName sizes;
  for (const DiskRecord& record : page.records)
    sizes[record.name()] = get_provisioned_bytes(record);
  co_return sizes;
}

// Reads the reservations up to own_revision. A later one counts those.
Task<Result<SizesByName>> read_reserved_sizes(meta::MetaStore& meta, std::string project_name,
                                              meta::Revision own_revision,
                                              meta::Revision revision) {
  SizesByName sizes;
  const auto add_size = [&](const std::string& name, uint64_t size_bytes) {
    sizes[name] = std::max(sizes[name], size_bytes);
  };
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult listing,
                            co_await meta.list(get_reservation_prefix(project_name), revision));
  for (const meta::KeyValue& entry : listing.entries) {
    if (entry.revision > own_revision) continue;
    if (entry.revision < own_revision && !is_rule_enforced("disk.quota_counts_reservations"))
      continue;
    VARVE_CO_ASSIGN_OR_RETURN(const auto reservation,
                              parse_message<QuotaReservation>(to_bytes(entry.value)));
    if (reservation.operation_id().empty()) {
      add_size(reservation.disk_name(), reservation.size_bytes());
      continue;
    }
    VARVE_CO_ASSIGN_OR_RETURN(const auto intents,
                              co_await read_intents(meta, reservation.operation_id(), revision));
    for (const auto& [member_index, intent] : intents) {
      if (intent.is_creation() && get_project_name(intent.disk().name()) == project_name)
        add_size(intent.disk().name(), intent.disk().size_bytes());
    }
  }
  co_return sizes;
}

Task<Result<ProjectUsage>> measure_reserved_usage(meta::MetaStore& meta, std::string project_name,
                                                  meta::Revision own_revision,
                                                  meta::Revision revision) {
  std::vector<Task<Result<SizesByName>>> reads;
  reads.push_back(read_disk_sizes(meta, project_name, revision));
  reads.push_back(read_reserved_sizes(meta, project_name, own_revision, revision));
  SizesByName sizes;
  for (const Result<SizesByName>& part : co_await wait_for_all(std::move(reads))) {
    VARVE_CO_RETURN_IF_ERROR(part.status());
    for (const auto& [name, size_bytes] : *part) sizes[name] = std::max(sizes[name], size_bytes);
  }
  co_return sum_sizes(sizes);
}

Status check_usage(const ProjectRecord& project, const ProjectUsage& usage, Growth growth) {
  const Quota& quota = project.quota();
  if (growth != Growth::larger_disk && exceeds_limit(usage.disk_count, quota.max_disk_count())) {
    return make_error(StatusCode::kResourceExhausted,
                      "the quota of project '{}' is {} disks and images, and it would have {}",
                      project.name(), quota.max_disk_count(), usage.disk_count);
  }
  if (!exceeds_limit(usage.provisioned_bytes, quota.max_provisioned_bytes())) return {};
  return make_error(StatusCode::kResourceExhausted,
                    "the quota of project '{}' is {} provisioned bytes, and it would have {}",
                    project.name(), quota.max_provisioned_bytes(), usage.provisioned_bytes);
}

// The count is a hint, since this limit only protects etcd.
Task<Status> check_deleted_count(meta::MetaStore& meta, const ProjectRecord& project,
                                 meta::Revision revision) {
  constexpr uint64_t deleted_disks_per_disk = 10;
  const uint64_t disk_limit = std::min<uint64_t>(project.quota().max_disk_count(), UINT32_MAX);
  if (disk_limit == 0) co_return Status();
  const uint64_t limit = std::max(min_deleted_disk_limit, deleted_disks_per_disk * disk_limit);
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::ChangeList deleted,
      co_await meta.list_changes(
          format_scoped_key(deleted_name_key_prefix, make_scoped_name(project.name(), "")),
          revision));
  if (deleted.key_count < limit) co_return Status();
  co_return make_error(StatusCode::kResourceExhausted,
                       "the quota of project '{}' is {} deleted disks and images; wait until the "
                       "retention of some has ended, or undelete one",
                       project.name(), limit);
}

Task<Status> check_reservation(meta::MetaStore& meta, ProjectRecord project,
                               meta::Revision own_revision, Growth growth) {
  for (meta::Revision revision = own_revision;;) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const ProjectUsage usage,
        co_await measure_reserved_usage(meta, project.name(), own_revision, revision));
    const Status status = check_usage(project, usage, growth);
    if (status.ok() || revision != own_revision) co_return status;
    // A change that has ended may have been applied since, so its disks are listed again.
    VARVE_CO_RETURN_IF_ERROR(co_await remove_ended_reservations(meta, project.name()));
    VARVE_CO_ASSIGN_OR_RETURN(revision, co_await read_current_revision(meta));
    if (revision == own_revision) co_return status;
  }
}

Task<Result<meta::KeyValue>> add_reservation(meta::MetaStore& meta, std::string project_name,
                                             QuotaReservation reservation, Growth growth,
                                             meta::OperationGuard guard,
                                             VersionedProject project = {}) {
  meta::KeyValue entry{.key = fmt::format("{}{:016x}", get_reservation_prefix(project_name),
                                          Runtime::get_current().get_random())};
  const auto add = [&](meta::Attempt& attempt) -> Task<Status> {
    std::vector<std::string> keys{get_project_key(project_name), entry.key};
    VARVE_CO_ASSIGN_OR_RETURN(const auto values, co_await attempt.read_many(std::move(keys)));
    VARVE_CO_ASSIGN_OR_RETURN(project, parse_project(project_name, values[0]));
    if (!needs_reservations(project.value)) co_return Status();
    attempt.put_message(entry.key, reservation);
    attempt.put(get_project_activity_key(project_name), "");
    co_return Status();
  };
  if (project.exists()) {
    meta::Transaction transaction;
    transaction.require_revision(get_project_key(project_name), project.revision);
    transaction.put(entry.key, meta::Revision{}, reservation.SerializeAsString());
    transaction.mutations.push_back({get_project_activity_key(project_name), ""});
    VARVE_CO_ASSIGN_OR_RETURN(
        const meta::CommitResult result,
        co_await meta::commit_transaction(meta, {.guard = guard}, transaction));
    if (result.is_applied) entry.revision = result.revision;
  }
  if (!entry.exists()) {
    VARVE_CO_ASSIGN_OR_RETURN(entry.revision,
                              co_await meta::run_transaction(meta, {.guard = guard}, add));
  }
  if (!entry.exists()) co_return meta::KeyValue();
  if (!limits_usage(project.value.quota())) co_return entry;
  std::vector<Task<Status>> checks;
  if (growth == Growth::new_disk)
    checks.push_back(check_deleted_count(meta, project.value, entry.revision));
  checks.push_back(check_reservation(meta, project.value, entry.revision, growth));
  Status status;
  for (const Status& result : co_await wait_for_all(std::move(checks))) status.Update(result);
  if (status.ok()) co_return entry;
  co_await release_reservation(meta, std::move(entry));
  co_return status;
}

// holder is the state of the key that get_holder_key returns.
Result<bool> has_ended(const QuotaReservation& reservation, const meta::KeyValue& holder) {
  // A change without a guard is not known to end, so it releases its reservation itself.
  if (reservation.operation_id().empty())
    return holder.revision != meta::Revision{reservation.guard_revision()};
  VARVE_ASSIGN_OR_RETURN(const auto operation, meta::parse_versioned<OperationRecord>(holder));
  return !operation.exists() || operation.value.is_finished();
}

std::string get_holder_key(const QuotaReservation& reservation) {
  if (!reservation.operation_id().empty()) return get_operation_key(reservation.operation_id());
  return reservation.guard_key().empty() ? meta::absent_key : reservation.guard_key();
}

}  // namespace

uint64_t get_provisioned_bytes(const DiskRecord& record) {
  return std::max(record.size_bytes(), record.former_size_bytes());
}

Task<Result<ProjectUsage>> measure_project_usage(meta::MetaStore& meta, std::string project_name) {
  VARVE_CO_ASSIGN_OR_RETURN(const SizesByName sizes,
                            co_await read_disk_sizes(meta, std::move(project_name), {}));
  co_return sum_sizes(sizes);
}

Status check_retention(const ProjectRecord& project, uint64_t retention_ns) {
  const uint64_t limit_ns = project.quota().max_retention_ns();
  if (!exceeds_limit(retention_ns, limit_ns)) return {};
  return make_error(StatusCode::kResourceExhausted,
                    "the quota of project '{}' allows a retention of {}, not {}", project.name(),
                    format_duration(Duration(limit_ns)), format_duration(Duration(retention_ns)));
}

Status check_max_iops(const ProjectRecord& project, uint64_t max_iops) {
  return check_rate(project, "max_iops", max_iops, project.quota().max_iops());
}

Status check_max_bytes_per_second(const ProjectRecord& project, uint64_t max_bytes_per_second) {
  return check_rate(project, "max_bytes_per_second", max_bytes_per_second,
                    project.quota().max_bytes_per_second());
}

Task<Result<ProjectRecord>> require_project(meta::MetaStore& meta, std::string scoped_name,
                                            meta::Transaction& transaction) {
  const std::string key = get_project_key(get_project_name(scoped_name));
  VARVE_CO_ASSIGN_OR_RETURN(VersionedProject project,
                            co_await read_record<ProjectRecord>(meta, key, ReadMode::current));
  if (is_rule_enforced("disk.rate_limits_compare_project"))
    transaction.require_revision(key, project.revision);
  co_return std::move(project.value);
}

void fit_rate_limits(DiskRecord& disk, const Quota& quota) {
  if (disk.is_image() || is_staging_name(disk.name())) return;
  DiskSettings& settings = *disk.mutable_settings();
  settings.set_max_iops(fit_rate(settings.max_iops(), quota.max_iops()));
  settings.set_max_bytes_per_second(
      fit_rate(settings.max_bytes_per_second(), quota.max_bytes_per_second()));
}

void fit_settings(DiskRecord& disk, const Quota& quota) {
  if (exceeds_limit(disk.settings().retention_ns(), quota.max_retention_ns()))
    disk.mutable_settings()->set_retention_ns(quota.max_retention_ns());
  fit_rate_limits(disk, quota);
}

std::string get_reservation_prefix(std::string_view project_name) {
  return fmt::format("{}{}/", reservation_key_prefix, project_name);
}

bool limits_usage(const Quota& quota) {
  return quota.max_disk_count() != 0 || quota.max_provisioned_bytes() != 0;
}

bool needs_reservations(const ProjectRecord& project) {
  return project.name() != default_project_name || limits_usage(project.quota());
}

Task<Result<meta::KeyValue>> reserve_disk(meta::MetaStore& meta, std::string scoped_name,
                                          uint64_t size_bytes, Growth growth,
                                          meta::OperationGuard guard,
                                          VersionedProject project_hint) {
  if (is_staging_name(scoped_name)) co_return meta::KeyValue();
  QuotaReservation reservation;
  reservation.set_disk_name(scoped_name);
  reservation.set_size_bytes(size_bytes);
  reservation.set_guard_key(guard.key);
  reservation.set_guard_revision(get_value(guard.revision));
  co_return co_await add_reservation(meta, std::string(get_project_name(scoped_name)),
                                     std::move(reservation), growth, std::move(guard),
                                     std::move(project_hint));
}

Task<Status> reserve_intents(meta::MetaStore& meta, std::string project_name,
                             std::string operation_id, meta::OperationGuard guard) {
  QuotaReservation reservation;
  reservation.set_operation_id(std::move(operation_id));
  co_return get_status(co_await add_reservation(meta, std::move(project_name), reservation,
                                                Growth::new_disk, std::move(guard)));
}

Task<> release_reservation(meta::MetaStore& meta, meta::KeyValue reservation) {
  if (!reservation.exists()) co_return;
  meta::Transaction transaction;
  transaction.remove(std::move(reservation.key), reservation.revision);
  // After an error, remove_ended_reservations does it.
  (co_await meta::commit_transaction(meta, {}, std::move(transaction))).IgnoreError();
}

Task<Status> remove_ended_reservations(meta::MetaStore& meta, std::string project_name) {
  VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision, co_await read_current_revision(meta));
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::ListResult listing,
      co_await meta.list(
          project_name.empty() ? reservation_key_prefix : get_reservation_prefix(project_name),
          revision));
  std::vector<QuotaReservation> reservations;
  std::vector<std::string> holder_keys;
  for (const meta::KeyValue& entry : listing.entries) {
    VARVE_CO_ASSIGN_OR_RETURN(reservations.emplace_back(),
                              parse_message<QuotaReservation>(to_bytes(entry.value)));
    holder_keys.push_back(get_holder_key(reservations.back()));
  }
  std::vector<std::string> distinct_keys = holder_keys;
  std::ranges::sort(distinct_keys);
  distinct_keys.erase(std::ranges::unique(distinct_keys).begin(), distinct_keys.end());
  VARVE_CO_ASSIGN_OR_RETURN(const auto holders, co_await read_current_values(meta, distinct_keys));
  for (size_t index = 0; index < reservations.size(); ++index) {
    const auto holder =
        std::ranges::lower_bound(holders, holder_keys[index], {}, &meta::KeyValue::key);
    VARVE_CO_ASSIGN_OR_RETURN(const bool is_ended, has_ended(reservations[index], *holder));
    if (is_ended) co_await release_reservation(meta, listing.entries[index]);
  }
  co_return Status();
}

}  // namespace varve::disk
