#include "control/usage_accountant.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/parse.h"
#include "base/project_name.h"
#include "base/staging_name.h"
#include "control/activity_collector.h"
#include "control/admin_conversions.h"
#include "control/usage_ledger.h"
#include "disk/catalog/catalog_index.h"
#include "disk/catalog/history_quota.h"
#include "disk/catalog/projects.h"
#include "disk/catalog/removed_disks.h"
#include "disk/catalog/retry.h"
#include "disk/catalog/snapshots.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"

namespace varve::control {
namespace {

constexpr Duration recording_interval = 5min;
// A pass reads the whole catalog, so a larger one gets a longer pause.
constexpr Duration min_pause = 5s;
constexpr Duration pause_per_record = 500us;
// Bounds the writes to etcd that the requests of one project can cause.
constexpr Duration min_sampling_interval = 1s;
constexpr Duration conflict_timeout = 10s;
constexpr size_t catalog_step_key_count = 2000;
constexpr size_t max_concurrent_request_count = 8;
// For more disks, one listing of all snapshots is cheaper than one per disk.
constexpr size_t max_separately_listed_count = 64;

struct Account {
  disk::ProjectRecord project;
  UsageLedger ledger;
  std::vector<DiskSample> samples = {};
  meta::KeyValue verdict_entry = {};
  std::vector<meta::KeyValue> removed_disk_entries = {};
};

Status add_removed_disk(Account& account, meta::KeyValue entry) {
  VARVE_ASSIGN_OR_RETURN(auto record, parse_message<disk::DiskRecord>(to_bytes(entry.value)));
  account.samples.push_back({.record = std::move(record), .is_removed = true});
  account.removed_disk_entries.push_back(std::move(entry));
  return {};
}

Task<Status> commit_account(meta::MetaStore& meta, Account& account) {
  VARVE_CO_RETURN_IF_ERROR(co_await account.ledger.commit_changes(meta));
  co_return co_await disk::remove_unchanged_keys(meta, std::move(account.removed_disk_entries));
}

std::optional<disk::HistoryVerdict> compute_verdict(const Account& account) {
  return disk::compute_history_verdict(account.project.quota(), account.ledger.list_rows());
}

// A conflict means that another node has just published a verdict.
Task<Status> publish_verdict(meta::MetaStore& meta, const Account& account) {
  std::optional<std::string> value;
  if (const auto verdict = compute_verdict(account)) value = verdict->SerializeAsString();
  const meta::KeyValue& entry = account.verdict_entry;
  if (value.has_value() == entry.exists() && value.value_or("") == entry.value) co_return Status();
  meta::Transaction transaction;
  const std::string key = disk::get_history_verdict_key(account.project.name());
  transaction.require_revision(key, entry.revision);
  transaction.mutations.push_back({key, std::move(value)});
  co_return get_status(co_await meta::commit_transaction(meta, {}, std::move(transaction)));
}

// Calls visit with each Message below prefix, in steps that do not stall the event loop.
template <typename Message>
Task<Status> visit_records(meta::MetaStore& meta, std::string prefix, meta::Revision revision,
                           std::function<void(Message)> visit) {
  for (std::string after_key;;) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const meta::ListResult page,
        co_await meta.list_page(prefix, after_key, catalog_step_key_count, revision));
    for (const meta::KeyValue& entry : page.entries) {
      VARVE_CO_ASSIGN_OR_RETURN(Message record, parse_message<Message>(to_bytes(entry.value)));
      visit(std::move(record));
    }
    if (page.entries.size() < catalog_step_key_count) co_return Status();
    after_key = page.entries.back().key;
  }
}

Task<Status> add_snapshots(meta::MetaStore& meta, const std::map<uint64_t, DiskSample*>& samples,
                           meta::Revision revision) {
  std::vector<std::string> prefixes{disk::snapshot_key_prefix};
  if (samples.size() <= max_separately_listed_count) {
    prefixes.clear();
    for (const auto& [id, sample] : samples)
      prefixes.push_back(disk::get_snapshot_key(DiskId{id}, ""));
  }
  const auto add_snapshot = [&](disk::SnapshotRecord snapshot) {
    if (const auto sample = samples.find(snapshot.disk_id()); sample != samples.end())
      sample->second->snapshots.push_back(std::move(snapshot));
  };
  co_return co_await for_each_concurrently(
      prefixes.size(), max_concurrent_request_count, [&](size_t index) {
        return visit_records<disk::SnapshotRecord>(meta, prefixes[index], revision, add_snapshot);
      });
}

// A head has no counters of reads, and the record of an unowned disk has them all.
void add_recorded_reads(disk::DiskCounters& counters, const disk::DiskRecord& record) {
  counters.set_epoch(record.epoch());
  counters.set_read_count(record.read_count());
  counters.set_read_bytes(record.read_bytes());
}

// Completes the samples, which have only their records, and applies them to the ledgers.
Task<Status> sample_disks(meta::NodeContext context, history::HistoryContext& history,
                          std::span<Account> accounts, meta::Revision revision) {
  std::map<uint64_t, DiskSample*> samples;
  for (Account& account : accounts) {
    std::erase_if(account.samples,
                  [](const DiskSample& sample) { return is_staging_name(sample.record.name()); });
    for (DiskSample& sample : account.samples) samples[sample.record.id()] = &sample;
  }
  VARVE_CO_RETURN_IF_ERROR(co_await add_snapshots(context.meta, samples, revision));
  VARVE_CO_ASSIGN_OR_RETURN(const disk::StreamRecords streams,
                            co_await disk::read_stream_records(context.meta, revision));
  ActivityCollector collector(context, history);
  std::deque<admin::Disk> disks;
  for (const Account& account : accounts) {
    for (const DiskSample& sample : account.samples) {
      co_await yield_if_due(Priority::fold);
      if (!account.ledger.needs_activity(sample)) continue;
      disks.push_back(convert_disk(sample.record, find_owner_id(sample.record, streams)));
      collector.add_disk(disks.back(), sample.record);
    }
  }
  co_await collector.collect_activities();
  for (admin::Disk& disk : disks) {
    if (!disk.has_activity()) continue;
    DiskSample& sample = *samples.at(disk.id());
    sample.activity = std::move(*disk.mutable_activity());
    if (disk.owner_node_id() == 0)
      add_recorded_reads(*sample.activity->mutable_counters(), sample.record);
  }
  for (Account& account : accounts) {
    account.ledger.apply_samples(account.samples, context.get_cluster_time().wall_time);
    co_await yield_if_due(Priority::fold);
  }
  co_return Status();
}

// The listings omit a temporary disk that is deleted, so each row's key is read too.
Task<Status> list_project_disks(meta::MetaStore& meta, Account& account, meta::Revision revision) {
  std::map<uint64_t, disk::DiskRecord> records;
  for (const disk::DiskKind kind :
       {disk::DiskKind::any_live, disk::DiskKind::deleted_disk, disk::DiskKind::deleted_image}) {
    const disk::DiskFilter filter{.project_name = account.project.name(), .kind = kind};
    VARVE_CO_ASSIGN_OR_RETURN(disk::DiskPage page,
                              co_await disk::list_disk_page(meta, filter, revision));
    for (disk::DiskRecord& record : page.records) records[record.id()] = std::move(record);
  }
  std::vector<std::string> keys;
  for (const disk::DiskUsageRow* row : account.ledger.list_rows()) {
    if (!records.contains(row->disk_id()))
      keys.push_back(disk::get_disk_key(DiskId{row->disk_id()}));
  }
  VARVE_CO_ASSIGN_OR_RETURN(const auto entries,
                            co_await disk::read_values_at(meta, std::move(keys), revision));
  for (const meta::KeyValue& entry : entries) {
    VARVE_CO_ASSIGN_OR_RETURN(auto disk, meta::parse_versioned<disk::DiskRecord>(entry));
    if (disk.exists()) account.samples.push_back({std::move(disk.value)});
  }
  for (auto& [id, record] : records) account.samples.push_back({std::move(record)});
  VARVE_CO_ASSIGN_OR_RETURN(
      meta::ListResult removed_disks,
      co_await meta.list(disk::get_removed_disk_prefix(account.project.name()), revision));
  for (meta::KeyValue& entry : removed_disks.entries)
    VARVE_CO_RETURN_IF_ERROR(add_removed_disk(account, std::move(entry)));
  co_return Status();
}

Task<Result<Account>> try_read_account(meta::NodeContext context, history::HistoryContext& history,
                                       std::string project_name, bool samples_disks) {
  meta::MetaStore& meta = context.meta;
  std::vector<std::string> keys{disk::get_project_key(project_name),
                                disk::get_history_verdict_key(project_name)};
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult state,
                            co_await meta.get_current_snapshot(std::move(keys)));
  VARVE_CO_ASSIGN_OR_RETURN(const auto project,
                            disk::parse_project(project_name, state.entries[0]));
  VARVE_CO_ASSIGN_OR_RETURN(
      const meta::ListResult pages,
      co_await meta.list(get_usage_prefix(project.value.id()), state.revision));
  VARVE_CO_ASSIGN_OR_RETURN(UsageLedger ledger,
                            UsageLedger::parse(project.value.id(), pages.entries));
  Account account{project.value, std::move(ledger), {}, state.entries[1]};
  const WallTime now = context.get_cluster_time().wall_time;
  if (!samples_disks || abs(now - account.ledger.get_update_time()) < min_sampling_interval) {
    account.ledger.advance_time(now);
    co_return account;
  }
  VARVE_CO_RETURN_IF_ERROR(co_await list_project_disks(meta, account, state.revision));
  VARVE_CO_RETURN_IF_ERROR(co_await sample_disks(context, history, {&account, 1}, state.revision));
  VARVE_CO_RETURN_IF_ERROR(co_await commit_account(meta, account));
  VARVE_CO_RETURN_IF_ERROR(co_await publish_verdict(meta, account));
  co_return account;
}

// One pass over the projects.
class AccountingPass {
 public:
  AccountingPass(meta::NodeContext context, history::HistoryContext& history, bool records_usage)
      : context_(context), history_(history), records_usage_(records_usage) {}

  size_t get_record_count() const { return record_count_; }

  Task<Status> run() {
    // Hints suffice to find that there is nothing to do, which then costs etcd no write.
    if (!records_usage_) {
      VARVE_CO_RETURN_IF_ERROR(co_await select_projects({}));
      if (projects_.empty() && verdict_entries_.empty()) co_return Status();
    }
    VARVE_CO_ASSIGN_OR_RETURN(const meta::Revision revision,
                              co_await disk::read_current_revision(context_.meta));
    VARVE_CO_RETURN_IF_ERROR(co_await select_projects(revision));
    VARVE_CO_RETURN_IF_ERROR(co_await read_accounts(revision));
    VARVE_CO_RETURN_IF_ERROR(co_await sample_disks(context_, history_, accounts_, revision));
    VARVE_CO_RETURN_IF_ERROR(co_await attempt_each_concurrently(
        accounts_.size(), max_concurrent_request_count,
        [this](size_t index) { return publish_account(accounts_[index]); }));
    for (const auto& [key, entry] : verdict_entries_) obsolete_entries_.push_back(entry);
    for (const meta::KeyValue& entry : obsolete_entries_) {
      meta::Transaction transaction;
      transaction.remove(entry.key, entry.revision);
      VARVE_CO_RETURN_IF_ERROR(co_await meta::commit_transaction(context_.meta, {}, transaction));
    }
    co_return Status();
  }

 private:
  Task<Status> select_projects(meta::Revision revision) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const meta::ListResult verdicts,
        co_await context_.meta.list(disk::history_verdict_key_prefix, revision));
    VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult projects,
                              co_await context_.meta.list(disk::get_project_key(""), revision));
    verdict_entries_.clear();
    for (const meta::KeyValue& entry : verdicts.entries) verdict_entries_[entry.key] = entry;
    projects_.clear();
    if (records_usage_) projects_[0].set_name(std::string(default_project_name));
    for (const meta::KeyValue& entry : projects.entries) {
      VARVE_CO_ASSIGN_OR_RETURN(auto project,
                                parse_message<disk::ProjectRecord>(to_bytes(entry.value)));
      if (records_usage_ || project.quota().max_history_bytes() != 0)
        projects_[project.id()] = std::move(project);
    }
    record_count_ = projects.entries.size();
    co_return Status();
  }

  Task<Status> read_accounts(meta::Revision revision) {
    VARVE_CO_ASSIGN_OR_RETURN(meta::ListResult pages,
                              co_await context_.meta.list(usage_key_prefix, revision));
    std::map<std::string, std::vector<meta::KeyValue>> pages_by_prefix;
    for (meta::KeyValue& entry : pages.entries)
      pages_by_prefix[entry.key.substr(0, entry.key.rfind('/') + 1)].push_back(std::move(entry));
    std::map<std::string, size_t, std::less<>> account_indexes;
    for (auto& [id, project] : projects_) {
      co_await yield_if_due(Priority::fold);
      VARVE_CO_ASSIGN_OR_RETURN(UsageLedger ledger,
                                UsageLedger::parse(id, pages_by_prefix[get_usage_prefix(id)]));
      pages_by_prefix.erase(get_usage_prefix(id));
      account_indexes[project.name()] = accounts_.size();
      accounts_.push_back({project, std::move(ledger)});
      if (auto verdict = verdict_entries_.extract(disk::get_history_verdict_key(project.name())))
        accounts_.back().verdict_entry = std::move(verdict.mapped());
    }
    for (const auto& [prefix, entries] : pages_by_prefix) {
      if (records_usage_) std::ranges::copy(entries, std::back_inserter(obsolete_entries_));
    }
    const std::string removed_prefix = disk::removed_disk_key_prefix;
    VARVE_CO_ASSIGN_OR_RETURN(meta::ListResult removed_disks,
                              co_await context_.meta.list(removed_prefix, revision));
    for (meta::KeyValue& entry : removed_disks.entries) {
      const auto index = account_indexes.find(
          entry.key.substr(removed_prefix.size(), entry.key.rfind('/') - removed_prefix.size()));
      if (index != account_indexes.end())
        VARVE_CO_RETURN_IF_ERROR(add_removed_disk(accounts_[index->second], std::move(entry)));
    }
    co_return co_await visit_records<disk::DiskRecord>(
        context_.meta, disk::disk_key_prefix, revision, [&](disk::DiskRecord record) {
          ++record_count_;
          const auto index = account_indexes.find(get_project_name(record.name()));
          if (index != account_indexes.end())
            accounts_[index->second].samples.push_back({std::move(record)});
        });
  }

  Task<Status> publish_account(Account& account) {
    VARVE_CO_RETURN_IF_ERROR(co_await publish_verdict(context_.meta, account));
    if (!records_usage_) co_return Status();
    const Status status = co_await commit_account(context_.meta, account);
    co_return absl::IsAborted(status) ? Status() : status;
  }

  meta::NodeContext context_;
  history::HistoryContext& history_;
  const bool records_usage_;
  size_t record_count_ = 0;
  std::map<uint64_t, disk::ProjectRecord> projects_;       // By id.
  std::map<std::string, meta::KeyValue> verdict_entries_;  // By key. Accounts take theirs.
  std::vector<Account> accounts_;
  std::vector<meta::KeyValue> obsolete_entries_;  // Of deleted projects, and of removed quotas.
};

}  // namespace

Task<Result<admin::QueryResponse>> read_project_usage(meta::NodeContext context,
                                                      history::HistoryContext& history,
                                                      admin::ReadUsage request) {
  VARVE_CO_RETURN_IF_ERROR(validate_name(request.project_name()));
  VARVE_CO_RETURN_IF_ERROR(
      co_await context.membership.check_upgrade_is_complete(meta::ClusterVersion::v3, "usage"));
  VARVE_CO_ASSIGN_OR_RETURN(
      const Account account, co_await disk::retry_with_backoff(conflict_timeout, [&](bool) {
        return try_read_account(context, history, request.project_name(), request.after_id() == 0);
      }));
  admin::QueryResponse response;
  admin::ProjectUsage& usage = *response.mutable_usage();
  usage.set_time_ns(get_time_ns(context.get_cluster_time().wall_time));
  *usage.mutable_sum() = account.ledger.sum_rows();
  if (const auto verdict = compute_verdict(account)) *usage.mutable_verdict() = *verdict;
  for (const disk::DiskUsageRow* row : account.ledger.list_rows()) {
    if (row->disk_id() <= request.after_id() || row->name().empty()) continue;
    usage.set_has_more_rows(std::cmp_equal(usage.rows_size(), request.page_size()));
    if (usage.has_more_rows()) break;
    *usage.add_rows() = *row;
  }
  co_return response;
}

Task<> account_usage_periodically(meta::NodeContext context, history::HistoryContext& history) {
  MonotonicTime recording_time = context.runtime.get_monotonic_time() + recording_interval;
  Status previous_status;
  for (Duration pause = min_pause;;) {
    co_await sleep_for(pause);
    if (!context.membership.has_version(meta::ClusterVersion::v3)) continue;
    const MonotonicTime now = context.runtime.get_monotonic_time();
    const bool records_usage = now >= recording_time;
    AccountingPass pass(context, history, records_usage);
    const Status status = co_await pass.run();
    if (!status.ok() && status != previous_status)
      spdlog::warn("event=periodic_task_failed task=account_usage error=\"{}\"", status);
    previous_status = status;
    if (records_usage && status.ok()) recording_time = now + recording_interval;
    pause = std::max<Duration>(min_pause, pause_per_record * pass.get_record_count());
  }
}

}  // namespace varve::control
