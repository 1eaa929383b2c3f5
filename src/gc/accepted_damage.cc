#include "gc/accepted_damage.h"

#include <set>

#include "gc/cycle_record.h"
#include "gc/gc_protocol.h"
#include "gc/gc_requests.h"
#include "meta/transaction_runner.h"
#include "runtime/runtime.h"

namespace varve::gc {
namespace {

constexpr const char* accepted_damage_key = "gc/accepted_damage";
constexpr int max_disk_count = 4000;  // The record must fit one etcd request.

// A snapshot's root is named NAME:ID@POINT.
std::string get_disk_name(const std::string& root_name) {
  return root_name.substr(0, root_name.find('@'));
}

Status check_damage_is_reported(const GcDamageReport& report, const std::string& disk_name) {
  if (report.missing_page_partitions().empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the last collection cycle found no page missing, and a missing block "
                      "suspends nothing; `varve cluster scrub` checks again");
  }
  const auto has_name = [&](const GcDamageReport::Disk& disk) {
    return get_disk_name(disk.name()) == disk_name;
  };
  if (disk_name == all_disks_name || report.omitted_disk_count() > 0 ||
      std::ranges::any_of(report.disks(), has_name)) {
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "the last collection cycle found no object of '{}' missing", disk_name);
}

}  // namespace

Task<Status> record_accepted_damage(meta::MetaStore& meta, std::string disk_name,
                                    meta::OperationGuard guard) {
  const std::vector<std::string> keys{cycle_key};
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await meta.get_current(keys));
  VARVE_CO_ASSIGN_OR_RETURN(const auto cycle, meta::parse_versioned<GcCycleRecord>(entries[0]));
  const GcDamageReport& report = cycle.value.damage();
  VARVE_CO_RETURN_IF_ERROR(check_damage_is_reported(report, disk_name));
  const auto body = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(auto record,
                              co_await attempt.read_message<GcAcceptedDamage>(accepted_damage_key));
    GcAcceptedDamage& accepted = record.value;
    if (disk_name == all_disks_name) accepted.clear_disk_names();
    if (std::ranges::count(accepted.disk_names(), disk_name) == 0)
      accepted.add_disk_names(disk_name);
    if (accepted.disk_names_size() > max_disk_count) {
      co_return make_error(StatusCode::kFailedPrecondition,
                           "the damage of {} disks is accepted already; use --all", max_disk_count);
    }
    *accepted.mutable_partitions() =
        to_partition_list(to_partition_set(accepted.partitions()) |
                          to_partition_set(report.missing_page_partitions()));
    attempt.put_message(accepted_damage_key, accepted);
    attempt.put(get_request_key(RequestKind::collection),
                fmt::to_string(Runtime::get_current().get_random()));
    co_return Status();
  };
  co_return (co_await meta::run_transaction(meta, {.guard = guard}, body)).status();
}

Task<Status> apply_accepted_damage(meta::MetaStore& meta, GcWorkRecord& work, GcOpenCycle& cycle) {
  const std::vector<std::string> keys{accepted_damage_key};
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await meta.get_current(keys));
  VARVE_CO_ASSIGN_OR_RETURN(const auto record, meta::parse_versioned<GcAcceptedDamage>(entries[0]));
  if (!record.exists()) co_return Status();
  const std::set<std::string> names(record.value.disk_names().begin(),
                                    record.value.disk_names().end());
  for (GcRoot& root : *work.mutable_roots()) {
    // The root of a pin or of an operation is described in parentheses. It is a state of some disk,
    // which suspends the cycle itself unless its damage is accepted.
    root.set_accepts_damage(names.contains(all_disks_name) || root.disk_name().starts_with('(') ||
                            names.contains(get_disk_name(root.disk_name())));
  }
  *cycle.mutable_accepted_partitions() = record.value.partitions();
  co_return Status();
}

Task<Status> remove_unused_acceptance(meta::MetaStore& meta, GcEpoch epoch, GcDamageReport report) {
  if (!report.missing_page_partitions().empty()) co_return Status();
  const auto body = [&](meta::Attempt& attempt) -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::KeyValue entry,
                              co_await attempt.read(accepted_damage_key));
    if (entry.exists() && entry.revision < static_cast<meta::Revision>(epoch))
      attempt.remove(accepted_damage_key);
    co_return Status();
  };
  co_return (co_await meta::run_transaction(meta, {}, body)).status();
}

}  // namespace varve::gc
