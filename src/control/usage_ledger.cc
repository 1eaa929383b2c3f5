#include "control/usage_ledger.h"

#include <absl/container/flat_hash_set.h>

#include "base/project_name.h"
#include "base/safety_rule.h"
#include "disk/catalog/history_quota.h"
#include "disk/catalog/quota.h"
#include "meta/transaction_runner.h"

namespace varve::control {
namespace {

// A page then has at most about 120 KiB.
constexpr int max_page_row_count = 500;
constexpr size_t max_page_count_per_commit = 8;

double count_hours(int64_t start_time_ns, int64_t end_time_ns) {
  return Duration(std::max<int64_t>(end_time_ns - start_time_ns, 0)) / 1.0h;
}

void add_totals(disk::UsageTotals& sum, const disk::UsageTotals& totals) {
  sum.set_read_count(sum.read_count() + totals.read_count());
  sum.set_read_bytes(sum.read_bytes() + totals.read_bytes());
  sum.set_write_count(sum.write_count() + totals.write_count());
  sum.set_written_bytes(sum.written_bytes() + totals.written_bytes());
  sum.set_provisioned_byte_hours(sum.provisioned_byte_hours() + totals.provisioned_byte_hours());
  sum.set_history_byte_hours(sum.history_byte_hours() + totals.history_byte_hours());
}

// Zero for an owned disk, which changes without its record.
uint64_t compute_checksum(const DiskSample& sample) {
  if (sample.record.owner_stream_id() != 0) return 0;
  std::string bytes = sample.record.SerializeAsString();
  for (const disk::SnapshotRecord& snapshot : sample.snapshots) bytes += snapshot.head();
  return compute_hash(to_bytes(bytes)).get_word(0);
}

void count_reads(disk::DiskUsageRow& row, const disk::DiskRecord& record,
                 const disk::DiskCounters& counters) {
  // A former owner may not know yet that it is fenced, and record may lack a later one's takeover.
  // The next sample then counts the reads.
  if (counters.epoch() != record.epoch() || counters.epoch() < row.sampled_epoch()) return;
  // After a takeover, the disk's counters continue from its record, which can precede the sample.
  const auto takeover =
      std::ranges::upper_bound(record.takeovers(), row.sampled_epoch(), {}, &disk::Takeover::epoch);
  if (takeover != record.takeovers().end() && is_rule_enforced("control.usage_follows_epochs")) {
    row.set_sampled_read_count(std::min(row.sampled_read_count(), takeover->read_count()));
    row.set_sampled_read_bytes(std::min(row.sampled_read_bytes(), takeover->read_bytes()));
  }
  disk::UsageTotals increase;
  increase.set_read_count(subtract_saturating(counters.read_count(), row.sampled_read_count()));
  increase.set_read_bytes(subtract_saturating(counters.read_bytes(), row.sampled_read_bytes()));
  add_totals(*row.mutable_totals(), increase);
  row.set_sampled_epoch(counters.epoch());
  row.set_sampled_read_count(row.sampled_read_count() + increase.read_count());
  row.set_sampled_read_bytes(row.sampled_read_bytes() + increase.read_bytes());
}

void count_requests(disk::DiskUsageRow& row, const disk::DiskRecord& record,
                    const disk::DiskCounters& counters) {
  count_reads(row, record, counters);
  disk::UsageTotals& totals = *row.mutable_totals();
  totals.set_write_count(std::max(totals.write_count(), counters.write_count()));
  totals.set_written_bytes(std::max(totals.written_bytes(), counters.written_bytes()));
}

// A row without a name is not listed.
void close_row(disk::DiskUsageRow& row, const disk::DiskRecord& record) {
  disk::DiskCounters counters;
  counters.set_epoch(record.epoch());
  counters.set_read_count(record.read_count());
  counters.set_read_bytes(record.read_bytes());
  counters.set_write_count(record.write_count());
  counters.set_written_bytes(record.written_bytes());
  count_requests(row, record, counters);
  row.clear_name();
  row.clear_history_bytes();
  row.clear_snapshot_bytes();
}

void update_row(disk::DiskUsageRow& row, const DiskSample& sample) {
  const disk::DiskRecord& record = sample.record;
  row.set_is_deleted(record.is_deleted());
  row.set_provisioned_bytes(record.is_deleted() ? 0 : disk::get_provisioned_bytes(record));
  if (sample.is_removed) close_row(row, record);
  if (!sample.activity) return;
  const disk::DiskActivity& activity = *sample.activity;
  const disk::DiskCounters& counters = activity.counters();
  count_requests(row, record, counters);
  row.set_snapshot_bytes(disk::estimate_snapshot_bytes(
      sample.snapshots, record, counters.oldest_sequence(), counters.oldest_changed_bytes()));
  // The data of a sealed disk is the live data of its clone.
  const bool counts_data = (record.is_deleted() && !record.is_sealed()) || record.is_image();
  const uint64_t data_bytes = counts_data ? activity.private_bytes() : 0;
  row.set_history_bytes(std::max(activity.history_bytes(), data_bytes) + row.snapshot_bytes());
  row.set_sampled_checksum(compute_checksum(sample));
}

}  // namespace

std::string get_usage_prefix(uint64_t project_id) {
  return fmt::format("{}{:016x}/", usage_key_prefix, project_id);
}

Result<UsageLedger> UsageLedger::parse(uint64_t project_id,
                                       std::span<const meta::KeyValue> entries) {
  UsageLedger ledger(project_id);
  for (const meta::KeyValue& entry : entries) {
    Page& page = ledger.pages_.emplace_back(Page{.revision = entry.revision});
    VARVE_ASSIGN_OR_RETURN(page.value, parse_message<disk::UsagePage>(to_bytes(entry.value)));
    for (disk::DiskUsageRow& row : *page.value.mutable_rows())
      ledger.positions_[row.disk_id()] = {ledger.pages_.size() - 1, &row};
  }
  return ledger;
}

bool UsageLedger::needs_activity(const DiskSample& sample) const {
  if (sample.is_removed) return false;
  const auto position = positions_.find(sample.record.id());
  return position == positions_.end() || position->second.row->sampled_checksum() == 0 ||
         position->second.row->sampled_checksum() != compute_checksum(sample);
}

void UsageLedger::advance_time(WallTime now) {
  for (Page& page : pages_) {
    const int64_t now_ns = std::max(now.time_since_epoch().count(), page.value.updated_at_ns());
    const double hours = count_hours(page.value.updated_at_ns(), now_ns);
    page.value.set_updated_at_ns(now_ns);
    for (disk::DiskUsageRow& row : *page.value.mutable_rows()) {
      disk::UsageTotals increase;
      increase.set_provisioned_byte_hours(hours * row.provisioned_bytes());
      increase.set_history_byte_hours(hours * row.history_bytes());
      add_totals(*row.mutable_totals(), increase);
    }
  }
}

void UsageLedger::apply_samples(std::span<const DiskSample> samples, WallTime now) {
  advance_time(now);
  remove_purged_rows(samples);
  for (const DiskSample& sample : samples) {
    RowPosition& position = positions_[sample.record.id()];
    if (position.row == nullptr) position = add_row(sample.record, now);
    const std::string former_bytes = position.row->SerializeAsString();
    update_row(*position.row, sample);
    pages_[position.page_index].has_changed |= position.row->SerializeAsString() != former_bytes;
  }
}

UsageLedger::RowPosition UsageLedger::add_row(const disk::DiskRecord& record, WallTime now) {
  const int64_t now_ns = now.time_since_epoch().count();
  const size_t page_index =
      std::ranges::find_if(
          pages_, [](const Page& page) { return page.value.rows_size() < max_page_row_count; }) -
      pages_.begin();
  if (page_index == pages_.size()) pages_.emplace_back().value.set_updated_at_ns(now_ns);
  pages_[page_index].has_changed = true;
  disk::DiskUsageRow& row = *pages_[page_index].value.add_rows();
  row.set_disk_id(record.id());
  if (!record.is_temporary()) row.set_name(std::string(get_local_name(record.name())));
  row.set_is_image(record.is_image());
  row.mutable_totals()->set_provisioned_byte_hours(
      count_hours(record.created_at_ns(), record.is_deleted() ? record.deleted_at_ns() : now_ns) *
      disk::get_provisioned_bytes(record));
  return {page_index, &row};
}

void UsageLedger::remove_purged_rows(std::span<const DiskSample> samples) {
  absl::flat_hash_set<uint64_t> disk_ids;
  for (const DiskSample& sample : samples) disk_ids.insert(sample.record.id());
  for (Page& page : pages_) {
    auto& rows = *page.value.mutable_rows();
    for (int index = rows.size() - 1; index >= 0; --index) {
      if (disk_ids.contains(rows[index].disk_id())) continue;
      add_totals(*page.value.mutable_purged_totals(), rows[index].totals());
      positions_.erase(rows[index].disk_id());
      rows.DeleteSubrange(index, 1);  // It moves no other row.
      page.has_changed = true;
    }
  }
}

Task<Status> UsageLedger::commit_changes(meta::MetaStore& meta) {
  while (std::ranges::any_of(pages_, &Page::has_changed)) {
    meta::Transaction transaction;
    std::vector<Page*> written_pages;
    for (size_t index = 0; index < pages_.size(); ++index) {
      Page& page = pages_[index];
      if ((index > 0 && !page.has_changed) || written_pages.size() == max_page_count_per_commit)
        continue;
      transaction.put(fmt::format("{}{:06}", get_usage_prefix(project_id_), index), page.revision,
                      page.value.SerializeAsString());
      written_pages.push_back(&page);
    }
    VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                              co_await meta::commit_transaction(meta, {}, std::move(transaction)));
    if (!result.is_applied) co_return absl::AbortedError("another node has updated the usage");
    for (Page* page : written_pages) {
      page->revision = result.revision;
      page->has_changed = false;
    }
  }
  co_return Status();
}

std::vector<const disk::DiskUsageRow*> UsageLedger::list_rows() const {
  std::vector<const disk::DiskUsageRow*> rows;
  rows.reserve(positions_.size());
  for (const auto& [disk_id, position] : positions_) rows.push_back(position.row);
  std::ranges::sort(rows, {}, &disk::DiskUsageRow::disk_id);
  return rows;
}

disk::DiskUsageRow UsageLedger::sum_rows() const {
  disk::DiskUsageRow sum;
  for (const Page& page : pages_) {
    add_totals(*sum.mutable_totals(), page.value.purged_totals());
    for (const disk::DiskUsageRow& row : page.value.rows()) {
      add_totals(*sum.mutable_totals(), row.totals());
      sum.set_provisioned_bytes(sum.provisioned_bytes() + row.provisioned_bytes());
      sum.set_history_bytes(sum.history_bytes() + row.history_bytes());
      sum.set_snapshot_bytes(sum.snapshot_bytes() + row.snapshot_bytes());
    }
  }
  return sum;
}

}  // namespace varve::control
