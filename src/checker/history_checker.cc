#include "checker/history_checker.h"

#include <algorithm>

#include "checker/content_checker.h"
#include "checker/log_matcher.h"

namespace varve::checker {
namespace {

// Bounds the search for an attribution, in log entries visited per disk.
constexpr size_t max_search_entry_count = 50'000'000;
constexpr size_t min_attempt_count = 16;
constexpr size_t max_pass_count = 32;

// An order that fits a disk can be contradicted by a replay of its entries on another. By the name
// of that source, each element stands for one such order, in the order of the search.
using ReplayViolations = std::map<std::string, std::vector<Violation>>;

// Returns an element for each sequence number after initial_sequence, null if it has expired.
Result<std::vector<const LoggedEntry*>> index_log(const DiskObservations& disk) {
  std::vector<const LoggedEntry*> log;
  const auto get_next_sequence = [&] { return get_next(disk.initial_sequence, log.size() + 1); };
  for (const LoggedEntry& entry : disk.log) {
    if (entry.sequence <= disk.initial_sequence && log.empty()) continue;
    while (get_next_sequence() < entry.sequence &&
           get_next_sequence() <= disk.last_expired_sequence) {
      log.push_back(nullptr);
    }
    if (entry.sequence != get_next_sequence()) {
      return make_error(StatusCode::kDataLoss, "log gap: sequence={} expected_sequence={}",
                        entry.sequence, get_next_sequence());
    }
    log.push_back(&entry);
  }
  while (get_next_sequence() <= disk.last_expired_sequence) log.push_back(nullptr);
  return log;
}

class HistoryChecker {
 public:
  HistoryChecker(const ClientHistory& history, const std::vector<DiskObservations>& disks,
                 ReplayViolations& replay_violations)
      : records_(history.get_records()),
        codec_(history.get_run_seed()),
        replay_violations_(replay_violations) {
    std::vector<std::vector<size_t>> record_indexes(history.get_disk_names().size());
    for (size_t index = 0; index < records_.size(); ++index) {
      if (records_[index].kind == RecordKind::read_continuation) continue;
      record_indexes[records_[index].disk_index].push_back(index);
    }
    for (size_t index = 0; index < record_indexes.size(); ++index) {
      unchecked_records_[history.get_disk_names()[index]] = std::move(record_indexes[index]);
    }
    for (const DiskObservations& disk : disks) {
      if (disk.origin) saved_states_[*disk.origin];
      for (const AdminChange& change : disk.admin_changes) {
        if (change.kind == AdminChange::Kind::restore) saved_states_[change.source];
        if (change.kind == AdminChange::Kind::replay) replay_sources_[change.source.disk_name];
      }
    }
  }

  Status check_disk(const DiskObservations& disk) {
    VARVE_ASSIGN_OR_RETURN(std::vector<const LoggedEntry*> log, index_log(disk));
    std::vector<ChangeSource> sources;
    std::vector<ReadRecords> reads;
    collect_records(disk, sources, reads);
    for (const AdminChange& change : disk.admin_changes) {
      if (change.outcome == Outcome::refused) continue;
      VARVE_ASSIGN_OR_RETURN(sources.emplace_back(), convert_admin_change(change));
    }
    const size_t max_attempt_count =
        min_attempt_count + max_search_entry_count / (log.size() + reads.size() + 1000);
    LogMatcher matcher(disk, std::move(log), sources);
    ChangeOrder order;
    std::optional<Violation> reported;
    std::pair<size_t, bool> best_progress;
    std::span<const Violation> replay_violations = replay_violations_[disk.name];
    for (size_t attempt_count = 0; attempt_count < max_attempt_count; ++attempt_count) {
      std::optional<Violation> violation = matcher.match_log(order);
      const std::pair progress(order.size(), !violation);
      if (!violation) violation = check_contents(disk, order, reads);
      if (!violation) {
        if (replay_violations.empty()) return accept_order(disk, order);
        violation = replay_violations.front();
        replay_violations = replay_violations.subspan(1);
      }
      if (!reported || progress > best_progress) {
        reported = violation;
        best_progress = progress;
      }
      if (matcher.advance_decisions(*violation)) continue;
      add_replay_violation(disk, *reported);
      return {StatusCode::kDataLoss, reported->message};
    }
    return make_error(StatusCode::kDataLoss,
                      "undecided: none of the first attempt_count={} orders of the unacknowledged "
                      "writes fits, but an untried one may; the closest has: {}",
                      max_attempt_count, reported->message);
  }

  // True if another order of a replay's source might avoid the last error.
  bool has_new_replay_violation() const { return has_new_replay_violation_; }

  Result<CheckSummary> finish() const {
    if (unchecked_records_.empty()) return summary_;
    return make_error(StatusCode::kInvalidArgument, "there are no observations for disk={}",
                      unchecked_records_.begin()->first);
  }

 private:
  void collect_records(const DiskObservations& disk, std::vector<ChangeSource>& sources,
                       std::vector<ReadRecords>& reads) {
    absl::flat_hash_map<uint32_t, size_t> source_indexes;
    for (const size_t index : unchecked_records_[disk.name]) {
      const OperationRecord& record = records_[index];
      if (record.kind == RecordKind::attach) {
        source_indexes[record.attachment_index] = sources.size();
        sources.push_back({.attach_invoke_time = record.invoke_time,
                           .attach_complete_time = record.complete_time});
      } else if (record.kind == RecordKind::read) {
        size_t end = index + 1;
        while (end < records_.size() && records_[end].kind == RecordKind::read_continuation) ++end;
        reads.emplace_back(&record, end - index);
      } else if (record.outcome != Outcome::refused &&
                 source_indexes.contains(record.attachment_index)) {
        sources[source_indexes[record.attachment_index]].changes.push_back(
            {record.invoke_time, record.complete_time,
             ByteRange{record.offset, record.offset + record.length}, record.content,
             static_cast<Operation>(record.kind), record.outcome});
        ++(record.outcome == Outcome::acknowledged ? summary_.acknowledged_write_count
                                                   : summary_.unknown_write_count);
      }
    }
    unchecked_records_.erase(disk.name);
    std::ranges::sort(reads, {}, [](ReadRecords read) { return read.front().invoke_time; });
    summary_.read_count += reads.size();
  }

  Result<ChangeSource> convert_admin_change(const AdminChange& admin) {
    ChangeSource source{.attach_invoke_time = admin.invoke_time, .is_attachment = false};
    if (admin.kind == AdminChange::Kind::resize) {
      source.changes.push_back({.operation = Operation::resize});
    } else if (admin.kind == AdminChange::Kind::restore) {
      source.changes.push_back({.range = whole_disk_range,
                                .operation = Operation::restore,
                                .restored_state = &admin.source});
    }
    for (size_t index = 0; admin.kind == AdminChange::Kind::replay && index < admin.entry_count;
         ++index) {
      const auto& changes = replay_sources_[admin.source.disk_name];
      const auto change = changes.find(get_next(admin.source.sequence, index));
      if (change == changes.end()) {
        return make_error(StatusCode::kDataLoss, "wrong replay: source={} lacks sequence={}",
                          admin.source.disk_name, get_next(admin.source.sequence, index));
      }
      source.changes.push_back(change->second);
    }
    for (Change& change : source.changes) {
      change.invoke_time = admin.invoke_time;
      change.complete_time = admin.complete_time;
      change.outcome = admin.outcome;
    }
    return source;
  }

  // Attributes violation to the last replayed entry that overlaps its range, if there is one.
  void add_replay_violation(const DiskObservations& disk, Violation violation) {
    const std::string* source_name = nullptr;
    for (const AdminChange& admin : disk.admin_changes) {
      if (admin.kind != AdminChange::Kind::replay || admin.outcome == Outcome::refused) continue;
      for (size_t index = 0; index < admin.entry_count; ++index) {
        const SequenceNumber sequence = get_next(admin.source.sequence, index);
        const Change& change = replay_sources_.at(admin.source.disk_name).at(sequence);
        if (!change.range.overlaps(violation.range)) continue;
        source_name = &admin.source.disk_name;
        violation.entry_count = get_value(sequence);
      }
    }
    has_new_replay_violation_ = source_name != nullptr;
    if (source_name != nullptr) replay_violations_[*source_name].push_back(std::move(violation));
  }

  std::optional<Violation> check_contents(const DiskObservations& disk, const ChangeOrder& order,
                                          const std::vector<ReadRecords>& reads) {
    ContentChecker checker(disk, order, codec_, saved_states_);
    if (auto violation = checker.check_reads(reads)) return violation;
    return checker.check_restored_ranges();
  }

  Status accept_order(const DiskObservations& disk, const ChangeOrder& order) {
    const auto replayed = replay_sources_.find(disk.name);
    SequenceNumber sequence = disk.initial_sequence;
    for (const Change* change : order) {
      sequence = get_next(sequence);
      if (replayed != replay_sources_.end()) replayed->second[sequence] = *change;
      if (change->outcome == Outcome::unknown) ++summary_.applied_unknown_write_count;
    }
    summary_.restored_range_count += disk.restored_ranges.size();
    return {};
  }

  const std::vector<OperationRecord>& records_;
  PayloadCodec codec_;
  ReplayViolations& replay_violations_;
  bool has_new_replay_violation_ = false;
  std::map<std::string, std::vector<size_t>> unchecked_records_;
  SavedStates saved_states_;
  std::map<std::string, std::map<SequenceNumber, Change>> replay_sources_;
  CheckSummary summary_;
};

}  // namespace

Result<CheckSummary> check_history(const ClientHistory& history,
                                   const std::vector<DiskObservations>& disks) {
  ReplayViolations replay_violations;
  Status error;  // Of the pass that has accepted the most disks.
  size_t error_index = 0;
  for (size_t pass_count = 0; pass_count < max_pass_count; ++pass_count) {
    HistoryChecker checker(history, disks, replay_violations);
    for (size_t index = 0;; ++index) {
      if (index == disks.size()) return checker.finish();
      const Status status = checker.check_disk(disks[index]);
      if (status.ok()) continue;
      if (error.ok() || index > error_index) {
        error = make_error(status.code(), "{} (disk={})", status, disks[index].name);
        error_index = index;
      }
      break;
    }
    if (!checker.has_new_replay_violation()) break;
  }
  return error;
}

}  // namespace varve::checker
