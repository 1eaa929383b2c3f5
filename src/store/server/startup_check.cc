#include "store/server/startup_check.h"

#include "base/safety_rule.h"
#include "meta/transaction_runner.h"

namespace varve::store {

namespace {

// Returns an id above those of all packs that the node has created on any device.
PackId read_pack_id_limit(const WriteMarkRecord& record) {
  if (record.pack_id_limit() != 0) return PackId{record.pack_id_limit()};
  // Exceeds the number of packs that an older release creates between two publications.
  constexpr uint64_t gap = 1 << 16;
  const uint64_t next_id = std::max<uint64_t>(record.next_pack_id(), record.write_mark() >> 32);
  return static_cast<PackId>(std::min<uint64_t>(next_id + gap, UINT32_MAX));
}

// The directories that published record may join these later, so their packs must have other ids.
PackId select_next_pack_id(const WriteMarkRecord& record, const LocalStore& store) {
  if (StoreId{record.store_id()} == store.get_store_id()) return PackId{record.next_pack_id()};
  if (!is_rule_enforced("store.changed_devices_skip_reserved_ids")) return {};
  // Otherwise a node that has run out of ids would stay unusable after it has been emptied.
  constexpr PackId max_limit_of_empty_store{UINT32_MAX / 2};
  const PackId limit = read_pack_id_limit(record);
  const bool has_packs = store.get_write_mark() != WriteMark{};
  return has_packs || limit <= max_limit_of_empty_store ? limit : PackId{};
}

// Returns the revision of the write. No offset of record's process is recorded after it.
Task<Result<meta::Revision>> supersede_process(meta::MetaStore& meta, ShardId shard_id,
                                               meta::Versioned<WriteMarkRecord> record) {
  record.value.set_is_superseded(true);
  const std::string key = get_published_offset_key(shard_id);
  meta::Transaction transaction;
  transaction.put(key, record.revision, record.value.SerializeAsString());
  // Without a comparison, since all nodes may start at once.
  transaction.mutations.push_back({last_start_key, key});
  VARVE_CO_ASSIGN_OR_RETURN(const meta::CommitResult result,
                            co_await meta::commit_transaction(meta, {}, std::move(transaction)));
  if (result.is_applied) co_return result.revision;
  co_return make_error(StatusCode::kUnavailable, "key={} has changed during the start", key);
}

// Returns the highest offset of published's process that it or any client had in etcd at revision.
Task<Result<DurableOffset>> read_required_offset(meta::MetaStore& meta, ShardId shard_id,
                                                 ProcessOffset published, meta::Revision revision) {
  DurableOffset required = published.offset;
  if (!is_rule_enforced("store.start_compares_recorded_offsets")) co_return required;
  const auto listing = co_await meta.list(recorded_offsets_key_prefix, revision);
  // etcd may have compacted revision.
  if (!listing.ok()) co_return absl::UnavailableError(listing.status().message());
  for (const meta::KeyValue& entry : listing->entries) {
    VARVE_CO_ASSIGN_OR_RETURN(const RecordedOffsets offsets, parse_recorded_offsets(entry.value));
    const auto recorded = offsets.find(shard_id);
    // The start of published's process has checked the offsets of earlier ones.
    if (recorded == offsets.end() || recorded->second.process_id != published.process_id) continue;
    required.advance_to(recorded->second.offset);
  }
  co_return required;
}

std::optional<std::string> find_loss_cause(const LocalStore& store, const WriteMarkRecord& record,
                                           WriteMark required_mark, bool lacks_token) {
  // Without this rule, a node that returns empty or rolled back is never refilled.
  if (!is_rule_enforced("store.restart_detects_loss")) return std::nullopt;
  if (StoreId{record.store_id()} != store.get_store_id()) {
    return "its directory is empty or has been replaced";
  }
  if (!store.has_reached_write_mark(WriteMark{record.write_mark()}) ||
      !store.has_reached_write_mark(required_mark)) {
    return "it is behind its durable offset in etcd";
  }
  if (lacks_token) return "its pack list is not the one that it last published";
  return std::nullopt;
}

}  // namespace

Task<Result<StartupFinding>> check_store_at_startup(meta::MetaStore& meta, ShardId shard_id,
                                                    LocalStore& store,
                                                    meta::Versioned<WriteMarkRecord> record,
                                                    GcEpoch gc_epoch) {
  StartupFinding finding;
  if (!record.exists()) co_return finding;
  const WriteMarkRecord& previous = record.value;
  const ProcessOffset published = read_process_offset(previous);
  VARVE_CO_ASSIGN_OR_RETURN(finding.record_revision,
                            co_await supersede_process(meta, shard_id, record));
  VARVE_CO_ASSIGN_OR_RETURN(
      const DurableOffset required,
      co_await read_required_offset(meta, shard_id, published, finding.record_revision));

  const bool has_same_id = StoreId{previous.store_id()} == store.get_store_id();
  const bool has_recorded_offsets = published.process_id != ProcessId{};
  const PackListToken token{previous.pack_list_token()};
  const bool lacks_token = token != PackListToken{} && !store.has_pack_list_token(token);
  finding.loss_cause = find_loss_cause(store, previous, required.write_mark, lacks_token);
  if (!finding.loss_cause && !has_recorded_offsets &&
      is_rule_enforced("store.upgrade_counts_as_loss") &&
      is_rule_enforced("store.restart_detects_loss")) {
    finding.loss_cause = "the previous release recorded too little to rule out a rollback";
    finding.is_loss_precautionary = true;
  }
  if (!finding.loss_cause && has_recorded_offsets) {
    co_await store.check_recent_packs(PackId{previous.first_pack_id()});
  }
  const DurableOffset recovered{store.get_write_mark(), store.get_put_mark_position()};
  const bool lacks_marks = recovered.put_marks < required.put_marks;
  if (!finding.loss_cause && !lacks_marks && store.get_loss_count() == 0) {
    finding.recovered_offset = recovered;
  }
  if (lacks_marks && is_rule_enforced("store.restart_detects_lost_marks")) {
    store.distrust_put_marks(required.put_marks.epoch);
  }
  // The position says nothing about another history of the store.
  if (has_same_id && lacks_token) store.distrust_put_marks(required.put_marks.epoch);
  if (has_same_id && !has_recorded_offsets) store.distrust_put_marks(gc_epoch);
  store.skip_to_pack(select_next_pack_id(previous, store));
  co_return finding;
}

}  // namespace varve::store
