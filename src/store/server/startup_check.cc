#include "store/server/startup_check.h"

#include "base/safety_rule.h"
#include "store/server/durable_offset_publisher.h"

namespace varve::store {

namespace {

// The directories that published mark may join these later, so their packs must have other ids.
PackId select_next_pack_id(const WriteMarkRecord& mark, bool has_same_store_id) {
  // Exceeds the number of packs that a process creates between two publications.
  constexpr uint64_t gap = 1 << 16;
  // Beyond it, empty directories begin at zero again, so that a node never runs out of ids.
  constexpr uint64_t max_skipped_id = UINT32_MAX / 2;
  const uint64_t next_id = std::max<uint64_t>(mark.next_pack_id(), mark.write_mark() >> 32);
  if (has_same_store_id) return PackId{mark.next_pack_id()};
  return static_cast<PackId>(next_id > max_skipped_id ? 0 : next_id + gap);
}

}  // namespace

StartupFinding check_store_at_startup(LocalStore& store,
                                      const meta::Versioned<WriteMarkRecord>& record) {
  const WriteMarkRecord& mark = record.value;
  const GcEpoch put_mark_epoch{mark.put_mark_epoch()};
  store.check_put_marks({put_mark_epoch, mark.put_mark_count()});
  const PackListToken token{mark.pack_list_token()};
  const bool lacks_token = token != PackListToken{} && !store.has_pack_list_token(token);
  const bool has_same_id = StoreId{mark.store_id()} == store.get_store_id();
  if (record.exists()) store.skip_to_pack(select_next_pack_id(mark, has_same_id));
  if (lacks_token && has_same_id) store.distrust_put_marks(put_mark_epoch);

  // Without this rule, a node that returns empty or rolled back is never refilled.
  if (!record.exists() || !is_rule_enforced("store.restart_detects_loss")) return {};
  if (!has_same_id) return {.loss_cause = "its directory is empty or has been replaced"};
  if (!store.has_reached_write_mark(WriteMark{mark.write_mark()})) {
    return {.loss_cause = "it is behind its published write mark"};
  }
  if (lacks_token) return {.loss_cause = "its pack list is not the one that it last published"};

  // The store may have been rolled back to any point after its published write mark.
  const PutTimestamp comparison_start{mark.comparison_start()};
  if (!is_rule_enforced("store.restart_is_compared") || comparison_start == no_comparison)
    return {};
  if (comparison_start == PutTimestamp{}) {
    return {.loss_cause = "the previous release cannot rule out a rollback"};
  }
  return {.comparison_start = comparison_start};
}

}  // namespace varve::store
