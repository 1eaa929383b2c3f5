#pragma once

#include <map>

#include "log/batch_holders.h"
#include "log/log_protocol.h"
#include "log/stream_record.h"

// What a recoverer may conclude from the replies to its seals. These functions perform no I/O.

namespace varve::log {

using SealReplies = std::map<NodeId, SealResponse>;

// The highest start count under which each node counts as lost, according to etcd.
using LossMarks = std::map<NodeId, uint64_t>;

// True if every write quorum of segment includes a member that has replied.
bool is_segment_sealed(const SegmentRecord& segment, const SealReplies& replies);

// True if a batch that no reply lists was never acknowledged in segment. That needs a sealed
// segment, and replies from n - 2 members that have not restarted, or from every member that is
// not lost, with at most two lost.
bool can_prove_absence(const SegmentRecord& segment, const SealReplies& replies,
                       const LossMarks& loss_marks);

// True if can_prove_absence holds for every open segment, or else the stream is marked idle and
// three members of each have no later batch. Had one been acknowledged, all members would have
// stored it, and at most two can have forgotten it. All but two members must have replied without a
// loss mark.
bool can_prove_end(const StreamRecord& record, std::span<const SegmentRecord> open_segments,
                   const SealReplies& replies, const LossMarks& loss_marks);

// The batches that may lack full redundancy.
struct StreamTail {
  BatchNumber acknowledged_through{};
  // For each batch of the gapless, decodable run that follows, the nodes that hold it.
  std::vector<BatchHolders> holders;

  BatchNumber get_last_batch() const { return get_next(acknowledged_through, holders.size()); }
};

StreamTail find_stream_tail(const StreamRecord& record, const SealReplies& replies);

}  // namespace varve::log
