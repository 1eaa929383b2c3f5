#include "sim_harness/log_auditor.h"

#include "meta/time/synchronized_clock.h"
#include "runtime/combinators.h"
#include "sim_harness/disk_audit.h"

namespace varve {
namespace {

Duration parse_uptime(const std::string& value) {
  meta::UptimeRecord record;
  record.ParseFromString(value);
  return Duration(record.uptime_ns());
}

}  // namespace

LogAuditor::LogAuditor(WorkloadState& state, Duration retention)
    : state_(state), retention_(retention), max_uptime_(get_safe_uptime()) {
  state_.cluster.get_etcd().set_commit_hook(
      [this](const simulator::Host& /*client*/, const meta::Transaction& transaction) {
        return filter_commit(transaction);
      });
  tasks_.spawn(audit_periodically());
}

// Until the persisted uptime passes the result, no entry that is written from now on expires.
Duration LogAuditor::get_safe_uptime() const {
  return parse_uptime(state_.cluster.get_etcd().get_store().get(meta::uptime_key).value) +
         retention_ - state_.cluster.get_options().clock.max_unpersisted_uptime;
}

simulator::CommitFault LogAuditor::filter_commit(const meta::Transaction& transaction) const {
  const bool is_too_early = std::ranges::any_of(transaction.mutations, [&](const auto& mutation) {
    return mutation.key == meta::uptime_key && mutation.value &&
           parse_uptime(*mutation.value) > max_uptime_;
  });
  return is_too_early ? simulator::CommitFault::lose_request : simulator::CommitFault::none;
}

// Reading a log forces a fold, so it is done only as often as expiry requires.
Task<> LogAuditor::audit_periodically() {
  while (true) {
    co_await sleep_for(std::min<Duration>(retention_ / 2, 15s));
    const Duration safe_uptime = get_safe_uptime();
    const size_t disk_count = state_.disks.size();
    const Status status =
        co_await for_each_concurrently(disk_count, disk_count, [&](size_t index) -> Task<Status> {
          TrackedDisk& disk = state_.disks[index];
          if (disk.is_retired || disk.retention > retention_) co_return Status();
          co_return co_await run_with_timeout(3s, audit_log(state_, disk));
        });
    // A lost etcd has no uptime, and its recovery must be able to write the former one.
    if (status.ok()) max_uptime_ = std::max(max_uptime_, safe_uptime);
  }
}

}  // namespace varve
