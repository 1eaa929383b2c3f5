#include "store/engine/put_marks.h"

#include <spdlog/spdlog.h>

#include "base/safety_rule.h"

namespace varve::store {

namespace {

uint64_t encode_position(PackId pack_id, uint32_t ordinal) {
  return uint64_t{get_value(pack_id)} << 32 | ordinal;
}

Location decode_position(uint64_t word) {
  return {.pack_id = static_cast<PackId>(word >> 32), .ordinal = static_cast<uint32_t>(word)};
}

}  // namespace

Task<> PutMarks::load() {
  const auto visit_record = std::bind_front(&PutMarks::load_record, this);
  const Status status = co_await file_.load(visit_record);
  if (status.ok() && is_rule_enforced("store.restart_marks_new_locations")) {
    for (auto id = table_.find_next_pack(last_old_pack_); id; id = table_.find_next_pack(*id)) {
      table_.mark_tail({*id, get_old_object_count(*id)});
    }
  }
  if (!status.ok()) {
    if (!absl::IsNotFound(status)) spdlog::warn("the marks of puts are lost: error={}", status);
    all_marked_epoch_ = every_epoch;
    unused_keys_.clear();
    file_.discard();
  }
  durable_position_ = get_newest_position();
  file_.start_writing();
}

Task<bool> PutMarks::load_record(MarkRecordKind kind, MarkFile::Words words) {
  if (kind == MarkRecordKind::epoch) {
    table_.observe_epoch(GcEpoch{words.front()});
    all_marked_epoch_ = GcEpoch{words.back()};
    co_return true;
  }
  if (kind == MarkRecordKind::rollback_epoch) {
    rollback_epoch_ = GcEpoch{words.front()};
    co_return true;
  }
  if (kind == MarkRecordKind::last_old_pack) {
    last_old_pack_ = static_cast<PackId>(words.front());
    co_return true;
  }
  if (kind == MarkRecordKind::unused_key || kind == MarkRecordKind::used_key) {
    co_return unused_keys_.load_record(kind, words);
  }
  for (const uint64_t word : words) {
    const Location location = decode_position(word);
    if (kind == MarkRecordKind::old_packs) {
      old_object_counts_[location.pack_id] = location.ordinal;
    } else {
      table_.mark(location);
      ++marked_count_;
    }
  }
  co_return kind == MarkRecordKind::old_packs || kind == MarkRecordKind::locations;
}

void PutMarks::set_start_revision(GcEpoch start_revision) {
  if (all_marked_epoch_ != every_epoch) return;
  // The previous process may have confirmed puts and probes whose marks are lost.
  all_marked_epoch_ = is_rule_enforced("store.lost_marks_mark_all") ? start_revision : GcEpoch{};
  restart_file();
}

void PutMarks::observe_epoch(GcEpoch epoch) {
  if (epoch <= table_.get_epoch()) return;
  table_.observe_epoch(epoch);
  restart_file();
}

void PutMarks::mark_all(GcEpoch epoch) {
  if (epoch <= all_marked_epoch_) return;
  all_marked_epoch_ = epoch;
  if (table_.get_epoch() <= epoch) file_.restart();
  append_epoch_record();
}

void PutMarks::record_rollback(GcEpoch epoch) {
  rollback_epoch_ = std::max(rollback_epoch_, epoch);
  // Once etcd has this position, a restart that lacks the record finds the rollback again.
  durable_position_ = std::max(durable_position_, {epoch, UINT64_MAX});
  append_epoch_record();
}

void PutMarks::restart_file() {
  marked_count_ = 0;
  unsaved_locations_.clear();
  old_object_counts_.clear();
  unused_keys_.clear();
  std::vector<uint64_t> words;
  // Only the last pack and the id before it, which is for survivors, can still receive objects.
  const uint32_t growing_id_count = is_rule_enforced("store.open_packs_are_not_old") ? 2 : 0;
  last_old_pack_ = static_cast<PackId>(
      subtract_saturating(get_value(table_.get_last_pack_id()), growing_id_count));
  for (auto id = table_.find_next_pack(last_old_pack_); id; id = table_.find_next_pack(*id)) {
    const uint32_t object_count = table_.find_pack(*id)->object_count;
    old_object_counts_[*id] = object_count;
    words.push_back(encode_position(*id, object_count));
  }
  file_.restart();
  append_epoch_record();
  file_.append(MarkRecordKind::last_old_pack, std::array{uint64_t{get_value(last_old_pack_)}});
  file_.append(MarkRecordKind::old_packs, words);
}

void PutMarks::append_epoch_record() {
  const std::array words{get_value(table_.get_epoch()), get_value(all_marked_epoch_)};
  file_.append(MarkRecordKind::epoch, words);
  if (rollback_epoch_ != GcEpoch{}) {
    file_.append(MarkRecordKind::rollback_epoch, std::array{get_value(rollback_epoch_)});
  }
}

PackId PutMarks::get_first_unnamed_pack() const {
  return get_next(old_object_counts_.empty() ? last_old_pack_ : old_object_counts_.rbegin()->first);
}

uint32_t PutMarks::get_old_object_count(PackId pack_id) const {
  if (pack_id <= last_old_pack_) return max_pack_object_count;
  const auto pack = old_object_counts_.find(pack_id);
  return pack == old_object_counts_.end() ? 0 : pack->second;
}

bool PutMarks::is_old(const Location& location) const {
  return location.ordinal < get_old_object_count(location.pack_id);
}

void PutMarks::mark(const Location& location) {
  if (!has_mark(location) && is_old(location)) {
    unsaved_locations_.push_back(encode_position(location.pack_id, location.ordinal));
    ++marked_count_;
  }
  table_.mark(location);
}

Task<Status> PutMarks::wait_until_durable() {
  file_.append(MarkRecordKind::locations, unsaved_locations_);
  unsaved_locations_.clear();
  // The sender publishes a root that the cycle's walk does not see, so only this mark protects the
  // object from the sweep of a later process.
  if (!is_rule_enforced("store.save_marks_before_replying")) co_return Status();
  const PutMarkPosition position = get_newest_position();
  VARVE_CO_RETURN_IF_ERROR(co_await file_.wait_until_durable());
  durable_position_ = std::max(durable_position_, position);
  co_return Status();
}

}  // namespace varve::store
