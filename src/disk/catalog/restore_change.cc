#include "disk/catalog/restore_change.h"

#include "base/safety_rule.h"
#include "disk/catalog/compat/fenced_direct_clients.h"
#include "disk/catalog/history_quota.h"

namespace varve::disk {

Task<DiskRecord> make_restore_change(meta::MetaStore& meta, history::HistoryContext& context,
                                     const DiskRecord& record, const history::DiskHead& head,
                                     const history::DiskHead& new_head, RestoredState source,
                                     WallTime now) {
  // The later the source, the less the quota counts. A failed read must not fail the restore.
  const SequenceNumber equal_sequence =
      find_last_equal_state(record, SequenceNumber{source.source_sequence()}, head.oldest_sequence);
  if (equal_sequence != SequenceNumber{source.source_sequence()}) {
    if (const auto totals = co_await read_totals(context, head, equal_sequence); totals.ok()) {
      source.set_source_sequence(get_value(equal_sequence));
      source.set_changed_bytes(count_changed_bytes(*totals));
    }
  }
  DiskRecord change;
  change.set_size_bytes(new_head.size_bytes);
  change.set_last_restore_sequence(get_value(new_head.last_sequence));
  source.set_restore_sequence(change.last_restore_sequence());
  source.set_previous_restore_sequence(record.last_restore_sequence());
  *change.mutable_restored_states() = record.restored_states();
  add_restored_state(change, std::move(source), count_changed_bytes(new_head.totals),
                     head.oldest_sequence);
  *change.mutable_history_allowance() =
      co_await compute_history_allowance(meta, record, new_head, now);
  co_return change;
}

void apply_restore_change(DiskRecord& record, const DiskRecord& change) {
  change_size(record, change.size_bytes());
  const uint64_t sequence = change.last_restore_sequence();
  record.set_last_restore_sequence(sequence);
  *record.mutable_history_allowance() = change.history_allowance();
  *record.mutable_restored_states() = change.restored_states();
  if (is_rule_enforced("disk.restore_keeps_direct_client_fence"))
    extend_direct_client_fence(record, SequenceNumber{sequence - 1}, SequenceNumber{sequence});
}

}  // namespace varve::disk
