#include "store/protocol/durable_offset.h"

#include "base/message.h"
#include "base/safety_rule.h"

namespace varve::store {

std::string get_published_offset_key(ShardId shard_id) {
  if (shard_id.shard_index == 0) return fmt::format("store/marks/{}", shard_id.node_id);
  return fmt::format("store/marks/{}/{}", shard_id.node_id, shard_id.shard_index);
}

std::string serialize_recorded_offsets(const RecordedOffsets& offsets) {
  RecordedOffsetsRecord record;
  for (const auto& [shard_id, process] : offsets) {
    record.add_node_ids(get_value(shard_id.node_id));
    record.add_shard_indexes(shard_id.shard_index);
    record.add_process_ids(get_value(process.process_id));
    record.add_write_marks(get_value(process.offset.write_mark));
    record.add_put_mark_epochs(get_value(process.offset.put_marks.epoch));
    record.add_put_mark_counts(static_cast<int64_t>(process.offset.put_marks.mark_count));
  }
  return record.SerializeAsString();
}

Result<RecordedOffsets> parse_recorded_offsets(std::string_view value) {
  VARVE_ASSIGN_OR_RETURN(const auto record, parse_message<RecordedOffsetsRecord>(to_bytes(value)));
  const int count = record.node_ids_size();
  for (const int size :
       {record.shard_indexes_size(), record.process_ids_size(), record.write_marks_size(),
        record.put_mark_epochs_size(), record.put_mark_counts_size()}) {
    if (size == count) continue;
    return make_error(StatusCode::kDataLoss,
                      "recorded offsets with node_count={} have a list of size={}", count, size);
  }
  RecordedOffsets offsets;
  for (int index = 0; index < count; ++index) {
    offsets[{NodeId{record.node_ids(index)}, record.shard_indexes(index)}] = {
        ProcessId{record.process_ids(index)},
        {WriteMark{record.write_marks(index)},
         {GcEpoch{record.put_mark_epochs(index)},
          static_cast<uint64_t>(record.put_mark_counts(index))}}};
  }
  return offsets;
}

OffsetState evaluate_offset(const ProcessOffset& acknowledged, const WriteMarkRecord& record) {
  const auto is_covered_by = [&](const ProcessOffset& process) {
    const bool is_comparable = process.process_id == acknowledged.process_id ||
                               !is_rule_enforced("store.offsets_are_per_process");
    return is_comparable && process.offset.covers(acknowledged.offset);
  };
  const ProcessOffset published = read_process_offset(record);
  if (published.process_id == acknowledged.process_id &&
      (!record.is_superseded() || !is_rule_enforced("store.start_supersedes_offsets"))) {
    return OffsetState::current;
  }
  bool is_preserved = is_covered_by(published);
  for (const WriteMarkRecord::FormerProcess& former : record.former_processes()) {
    is_preserved |= is_covered_by(read_process_offset(former));
  }
  return is_preserved ? OffsetState::preserved : OffsetState::unconfirmed;
}

}  // namespace varve::store
