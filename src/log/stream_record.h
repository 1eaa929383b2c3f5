#pragma once

#include "base/ids.h"
#include "log/stream_record.pb.h"
#include "meta/transactions.h"

namespace varve::log {

// The number of copies that make a batch durable, and the number of node losses that it survives.
inline constexpr size_t write_quorum = 3;
inline constexpr size_t tolerated_loss_count = write_quorum - 1;
inline constexpr size_t max_member_count = write_quorum + tolerated_loss_count;

inline constexpr const char* stream_key_prefix = "streams/";
// The key of a node's thread names the last stream that it has created, at that revision.
inline constexpr const char* stream_creator_key_prefix = "stream_creators/";
std::string get_stream_key(StreamId id);
Result<StreamId> parse_stream_key(std::string_view key);

// Returns the members of the segments that can hold unfolded batches, then the extra holders. A
// node appears once per mention.
std::vector<SegmentMember> list_batch_holders(const StreamRecord& record);
// Returns each node of members once, in order.
std::vector<NodeId> list_distinct_nodes(std::span<const SegmentMember> members);
// Records last_batch as the end of the open segments among the first segment_count.
void close_segments(StreamRecord& record, int segment_count, BatchNumber last_batch);
// Removes the closed segments that hold no unfolded batch.
void remove_folded_segments(StreamRecord& record);

}  // namespace varve::log
