#pragma once

#include <map>

#include "store/local_store_types.h"
#include "store/placement/store_records.pb.h"

// A store node returns its durable offset with each put and probe. Before anything durable relies
// on those copies, their sender records the offsets in etcd (client/offset_recorder.h), and a
// starting node compares itself with them (server/startup_check.h). spec/durable_offsets.pml is the
// model.
namespace varve::store {

// Each start of a store writes this key before it reads the recorded offsets, and each transaction
// that records offsets compares it.
inline constexpr const char* last_start_key = "store/last_start";
// Followed by the id of the recording node and the index of its client.
inline constexpr const char* recorded_offsets_key_prefix = "store/offsets/";

// Random and not zero. It names one run of one shard, and so also its StoreId.
enum class ProcessId : uint64_t {};

// One LocalStore. A node has only shard_index zero so far.
struct ShardId {
  NodeId node_id{};
  uint32_t shard_index = 0;

  auto operator<=>(const ShardId&) const = default;
};

// The key of a shard's WriteMarkRecord.
std::string get_published_offset_key(ShardId shard_id);

// How much a store has made durable. Only the offsets of one process are comparable, since a store
// that was rolled back uses the same offsets again.
struct DurableOffset {
  bool covers(const DurableOffset& other) const {
    return write_mark >= other.write_mark && put_marks >= other.put_marks;
  }
  void advance_to(const DurableOffset& other) {
    write_mark = std::max(write_mark, other.write_mark);
    put_marks = std::max(put_marks, other.put_marks);
  }

  bool operator==(const DurableOffset&) const = default;

  WriteMark write_mark{};
  PutMarkPosition put_marks;
};

struct ProcessOffset {
  ProcessId process_id{};
  DurableOffset offset;

  bool operator==(const ProcessOffset&) const = default;
};

// The value of a key with recorded_offsets_key_prefix.
using RecordedOffsets = std::map<ShardId, ProcessOffset>;

std::string serialize_recorded_offsets(const RecordedOffsets& offsets);
Result<RecordedOffsets> parse_recorded_offsets(std::string_view value);

// Message is WriteMarkRecord or its FormerProcess.
template <typename Message>
ProcessOffset read_process_offset(const Message& message) {
  return {ProcessId{message.process_id()},
          {WriteMark{message.write_mark()},
           {GcEpoch{message.put_mark_epoch()}, message.put_mark_count()}}};
}

template <typename Message>
void write_process_offset(const ProcessOffset& process, Message& message) {
  message.set_process_id(get_value(process.process_id));
  message.set_write_mark(get_value(process.offset.write_mark));
  message.set_put_mark_epoch(get_value(process.offset.put_marks.epoch));
  message.set_put_mark_count(process.offset.put_marks.mark_count);
}

enum class OffsetState : uint8_t {
  // The process runs, or no successor has begun to start. A successor will see the offset if it is
  // recorded before last_start_key changes.
  current,
  // The process has ended, and its store has kept the offset or will report a loss.
  preserved,
  // The process has ended, and its store may have lost the copies without a report.
  unconfirmed,
};

// record is the shard's, as of some moment after the response with acknowledged.
OffsetState evaluate_offset(const ProcessOffset& acknowledged, const WriteMarkRecord& record);

}  // namespace varve::store
