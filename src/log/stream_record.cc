#include "log/stream_record.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace varve::log {
namespace {

bool is_folded(const SegmentRecord& segment, const StreamRecord& record) {
  return segment.is_closed() && (segment.last_batch() <= record.folded_through() ||
                                 segment.last_batch() < segment.first_batch());
}

}  // namespace

std::string get_stream_key(StreamId id) { return fmt::format("{}{}", stream_key_prefix, id); }

Result<StreamId> parse_stream_key(std::string_view key) {
  uint64_t id = 0;
  if (!absl::SimpleAtoi(std::string(key.substr(key.find('/') + 1)), &id) ||
      key != get_stream_key(StreamId{id})) {
    return make_error(StatusCode::kInvalidArgument, "key={} is not a stream key", key);
  }
  return StreamId{id};
}

std::vector<SegmentMember> list_batch_holders(const StreamRecord& record) {
  std::vector<SegmentMember> holders;
  for (const SegmentRecord& segment : record.segments()) {
    if (is_folded(segment, record)) continue;
    holders.insert(holders.end(), segment.members().begin(), segment.members().end());
  }
  holders.insert(holders.end(), record.extra_holders().begin(), record.extra_holders().end());
  return holders;
}

std::vector<NodeId> list_distinct_nodes(std::span<const SegmentMember> members) {
  std::vector<NodeId> nodes;
  for (const SegmentMember& member : members) {
    const NodeId node_id{member.node_id()};
    if (std::ranges::count(nodes, node_id) == 0) nodes.push_back(node_id);
  }
  return nodes;
}

void close_segments(StreamRecord& record, int segment_count, BatchNumber last_batch) {
  for (int index = 0; index < segment_count; ++index) {
    SegmentRecord& segment = *record.mutable_segments(index);
    if (segment.is_closed()) continue;
    segment.set_is_closed(true);
    segment.set_last_batch(get_value(last_batch));
  }
}

void remove_folded_segments(StreamRecord& record) {
  auto& segments = *record.mutable_segments();
  segments.erase(
      std::remove_if(segments.begin(), segments.end(),
                     [&](const SegmentRecord& segment) { return is_folded(segment, record); }),
      segments.end());
}

}  // namespace varve::log
