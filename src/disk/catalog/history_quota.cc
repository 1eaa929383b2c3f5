#include "disk/catalog/history_quota.h"

#include <ranges>

#include "base/project_name.h"
#include "base/safety_rule.h"
#include "base/staging_name.h"
#include "history/history_index.h"

namespace varve::disk {
namespace {

// Writes are only throttled until the quota is exceeded by this fraction of it.
constexpr uint64_t throttling_margin_divisor = 10;
// Bounds a disk's record.
constexpr int max_restored_state_count = 32;

// Merges the two closest restores to one state. Returns false if all states differ.
bool merge_equal_states(DiskRecord& disk) {
  auto& states = *disk.mutable_restored_states();
  std::optional<std::tuple<uint64_t, int, int>> closest;  // The span, and both indexes.
  for (int later = 0; later < states.size(); ++later) {
    for (int earlier = 0; earlier < later; ++earlier) {
      if (states[earlier].is_merged() || states[later].is_merged() ||
          states[earlier].restore_sequence() != states[later].source_sequence()) {
        continue;
      }
      const std::tuple pair(states[later].restore_sequence() - states[earlier].source_sequence(),
                            earlier, later);
      closest = std::min(closest.value_or(pair), pair);
    }
  }
  if (!closest) return false;
  const auto [span, earlier, later] = *closest;
  RestoredState& merged = states[later];
  merged.set_source_sequence(states[earlier].source_sequence());
  merged.set_changed_bytes(states[earlier].changed_bytes());
  merged.set_private_bytes(std::max(merged.private_bytes(), states[earlier].private_bytes()));
  states.DeleteSubrange(earlier, 1);
  return true;
}

// Merges the two neighbors that span the fewest entries, whose sum then counts for the shortest
// time.
void merge_closest_states(DiskRecord& disk) {
  auto& states = *disk.mutable_restored_states();
  const auto get_span = [&](int index) {
    return states[index + 1].restore_sequence() -
           std::min(states[index].source_sequence(), states[index + 1].source_sequence());
  };
  const int index = std::ranges::min(std::views::iota(0, states.size() - 1), {}, get_span);
  RestoredState& merged = states[index + 1];
  merged.set_source_sequence(std::min(merged.source_sequence(), states[index].source_sequence()));
  merged.set_private_bytes(merged.private_bytes() + states[index].private_bytes());
  merged.set_is_merged(true);
  states.DeleteSubrange(index, 1);
}

}  // namespace

std::string get_history_verdict_key(std::string_view project_name) {
  return fmt::format("{}{}", history_verdict_key_prefix, project_name);
}

uint64_t count_history_bytes(const history::DiskHead& head) {
  return (head.totals - head.oldest_totals).stored_block_count * block_size;
}

Task<Result<history::WriteTotals>> read_totals(history::HistoryContext& context,
                                               const history::DiskHead& head,
                                               SequenceNumber sequence) {
  constexpr uint64_t max_step_entry_count = 4096;
  if (sequence == head.last_sequence) co_return head.totals;
  VARVE_CO_ASSIGN_OR_RETURN(const auto interval,
                            co_await history::find_interval(context, head, sequence));
  history::HistoryPosition position = interval->start;
  while (position.sequence < sequence) {
    const uint64_t entry_count = get_value(sequence) - get_value(position.sequence);
    VARVE_CO_ASSIGN_OR_RETURN(const auto entries, co_await history::read_history_entries(
                                                      context, head, get_next(position.sequence),
                                                      std::min(entry_count, max_step_entry_count)));
    for (const history::HistoryEntry& entry : entries) position.advance(entry);
  }
  co_return position.totals;
}

uint64_t count_changed_bytes(const history::WriteTotals& totals) {
  return totals.stored_block_count * block_size + totals.zeroed_bytes;
}

Task<Result<RestoredState>> describe_restored_state(history::HistoryContext& context,
                                                    const history::DiskHead& head,
                                                    SequenceNumber sequence,
                                                    const history::Checkpoint& checkpoint) {
  VARVE_CO_ASSIGN_OR_RETURN(const history::WriteTotals totals,
                            co_await read_totals(context, head, sequence));
  uint64_t block_count = 0;
  for (const history::LayerReference& layer : checkpoint.layers) {
    if (layer.image_id == DiskId{})
      block_count += subtract_saturating(layer.stored_block_count, layer.shadowed_block_count);
  }
  RestoredState state;
  state.set_source_sequence(get_value(sequence));
  state.set_private_bytes(std::min(block_count * block_size, checkpoint.size_bytes));
  state.set_changed_bytes(count_changed_bytes(totals));
  co_return state;
}

SequenceNumber find_last_equal_state(const DiskRecord& disk, SequenceNumber sequence,
                                     SequenceNumber oldest_sequence) {
  for (const RestoredState& state : disk.restored_states()) {
    if (!state.is_merged() && SequenceNumber{state.source_sequence()} == sequence &&
        SequenceNumber{state.restore_sequence()} > oldest_sequence) {
      sequence = SequenceNumber{state.restore_sequence()};
    }
  }
  return sequence;
}

void add_restored_state(DiskRecord& disk, RestoredState state, uint64_t changed_bytes,
                        SequenceNumber oldest_sequence) {
  // No state in between lacks more of it than the writes have replaced.
  if (state.previous_restore_sequence() <= state.source_sequence())
    state.set_private_bytes(std::min(state.private_bytes(), changed_bytes - state.changed_bytes()));
  auto& states = *disk.mutable_restored_states();
  while (!states.empty() && SequenceNumber{states[0].restore_sequence()} <= oldest_sequence)
    states.erase(states.begin());
  *states.Add() = std::move(state);
  if (states.size() > max_restored_state_count && !merge_equal_states(disk))
    merge_closest_states(disk);
}

uint64_t estimate_snapshot_bytes(std::vector<SnapshotRecord> snapshots, const DiskRecord& disk,
                                 uint64_t oldest_sequence, uint64_t oldest_changed_bytes) {
  uint64_t byte_count = 0;
  uint64_t last_expired_restore_sequence = disk.last_restore_sequence();  // An upper bound.
  for (const RestoredState& state : disk.restored_states()) {
    if (state.restore_sequence() <= oldest_sequence) continue;
    last_expired_restore_sequence =
        std::min(last_expired_restore_sequence, state.previous_restore_sequence());
    if (state.source_sequence() >= oldest_sequence ||
        !is_rule_enforced("disk.quota_counts_restored_states")) {
      continue;
    }
    if (state.is_merged()) {
      byte_count += state.private_bytes();
      continue;
    }
    SnapshotRecord& snapshot = snapshots.emplace_back();
    snapshot.set_sequence(state.source_sequence());
    snapshot.set_private_bytes(state.private_bytes());
    snapshot.set_changed_bytes(state.changed_bytes());
    snapshot.set_last_restore_sequence(state.previous_restore_sequence());
  }
  std::erase_if(snapshots, [&](const SnapshotRecord& snapshot) {
    return snapshot.sequence() >= oldest_sequence;
  });
  std::ranges::sort(snapshots, {}, &SnapshotRecord::sequence);
  SnapshotRecord& oldest_state = snapshots.emplace_back();
  oldest_state.set_sequence(oldest_sequence);
  oldest_state.set_changed_bytes(oldest_changed_bytes);
  oldest_state.set_last_restore_sequence(last_expired_restore_sequence);
  for (size_t index = 0; index + 1 < snapshots.size(); ++index) {
    const SnapshotRecord& snapshot = snapshots[index];
    const SnapshotRecord& next = snapshots[index + 1];
    if (next.sequence() == snapshot.sequence()) continue;
    // A restore can replace every block without writing one.
    const bool may_have_restore =
        std::min(next.last_restore_sequence(), last_expired_restore_sequence) > snapshot.sequence();
    const uint64_t replaced_bytes =
        may_have_restore ? UINT64_MAX : next.changed_bytes() - snapshot.changed_bytes();
    byte_count += std::min(snapshot.private_bytes(), replaced_bytes);
  }
  return byte_count;
}

std::optional<HistoryVerdict> compute_history_verdict(const Quota& quota,
                                                      std::span<const DiskUsageRow* const> rows) {
  const uint64_t max_bytes = quota.max_history_bytes();
  uint64_t total_bytes = 0;
  uint64_t snapshot_bytes = 0;
  uint64_t read_only_bytes = 0;
  uint64_t writable_count = 0;
  for (const DiskUsageRow* row : rows) {
    total_bytes += row->history_bytes();
    snapshot_bytes += row->snapshot_bytes();
    if (!row->is_deleted() && !row->is_image()) {
      ++writable_count;
    } else if (is_rule_enforced("disk.deleted_disks_lower_the_share")) {
      read_only_bytes += row->history_bytes();
    }
  }
  if (max_bytes == 0 || total_bytes <= max_bytes) return std::nullopt;
  HistoryVerdict verdict;
  verdict.set_share_bytes(subtract_saturating(max_bytes, read_only_bytes) /
                          std::max<uint64_t>(writable_count, 1));
  verdict.set_refuses_writes(total_bytes - max_bytes > max_bytes / throttling_margin_divisor);
  // The writes of each allowance could otherwise be retained for good.
  verdict.set_refuses_allowances(snapshot_bytes > max_bytes &&
                                 is_rule_enforced("disk.retained_states_end_allowances"));
  for (const DiskUsageRow* row : rows) {
    if (!row->is_deleted() && row->snapshot_bytes() > 0 &&
        row->history_bytes() >= verdict.share_bytes()) {
      verdict.add_exceeding_disk_ids(row->disk_id());
    }
  }
  std::ranges::sort(*verdict.mutable_exceeding_disk_ids());
  return verdict;
}

bool is_restricted_by(const HistoryVerdict& verdict, const DiskRecord& disk,
                      const history::DiskHead& head, WallTime now) {
  if (is_staging_name(disk.name())) return false;
  const HistoryAllowance& allowance = disk.history_allowance();
  if (head.totals.stored_block_count < allowance.end_block_count() &&
      now < WallTime(Duration(allowance.end_time_ns()))) {
    return false;
  }
  return count_history_bytes(head) >= verdict.share_bytes() ||
         std::ranges::binary_search(verdict.exceeding_disk_ids(), disk.id());
}

Task<HistoryAllowance> compute_history_allowance(meta::MetaStore& meta, const DiskRecord& disk,
                                                 const history::DiskHead& new_head, WallTime now) {
  HistoryAllowance allowance = disk.history_allowance();
  if (now < WallTime(Duration(allowance.end_time_ns())) &&
      is_rule_enforced("disk.one_allowance_per_retention")) {
    co_return allowance;
  }
  // A new disk or clone has stored nothing, so creating disks yields no allowances.
  uint64_t block_count = divide_rounding_up(new_head.size_bytes, block_size);
  if (is_rule_enforced("disk.allowance_is_at_most_stored_bytes"))
    block_count = std::min(block_count, new_head.totals.stored_block_count);
  if (block_count == 0) co_return allowance;
  const auto verdict = co_await meta::get_versioned<HistoryVerdict>(
      meta, get_history_verdict_key(get_project_name(disk.name())));
  // A failed read must fail neither the restore nor the writes after it.
  if (verdict.ok() && (!verdict->exists() || verdict->value.refuses_allowances()))
    co_return allowance;
  allowance.set_end_block_count(new_head.totals.stored_block_count + block_count);
  allowance.set_end_time_ns(
      (now + Duration(disk.settings().retention_ns())).time_since_epoch().count());
  // Shortening the retention for the restore must not bring the next allowance forward.
  for (const RetentionHold& hold : disk.retention_holds())
    allowance.set_end_time_ns(std::max(allowance.end_time_ns(), hold.end_time_ns()));
  co_return allowance;
}

}  // namespace varve::disk
