#include "log/seal_quorum.h"

#include <algorithm>

#include "base/safety_rule.h"

namespace varve::log {
namespace {

const SealResponse* find_response(const SegmentMember& member, const SealReplies& replies) {
  const auto reply = replies.find(NodeId{member.node_id()});
  return reply == replies.end() ? nullptr : &reply->second;
}

bool intersects_write_quorums(size_t member_count, const SegmentRecord& segment) {
  // With one member fewer, the other three could go on acknowledging.
  const size_t omitted_count =
      is_rule_enforced("log.seal_quorum") ? write_quorum - 1 : write_quorum;
  return member_count + omitted_count >= size_t(segment.members_size());
}

bool has_forgotten_nothing(const SealResponse& response, const SegmentMember& member) {
  const uint64_t first_count = response.first_intact_start_count() != 0
                                   ? response.first_intact_start_count()
                                   : response.start_count();
  return first_count <= member.start_count() && member.start_count() <= response.start_count();
}

bool has_reply_of_intact_member(const SegmentRecord& segment, const SealReplies& replies) {
  size_t reply_count = 0;
  size_t lost_count = 0;
  for (const SegmentMember& member : segment.members()) {
    const SealResponse* response = find_response(member, replies);
    if (response == nullptr) continue;
    ++reply_count;
    if (response->lost_through_start_count() >= member.start_count()) ++lost_count;
  }
  // A lost member may be a replacement, whose reply has not sealed the former process.
  return reply_count > tolerated_loss_count && lost_count <= tolerated_loss_count &&
         intersects_write_quorums(reply_count - lost_count, segment);
}

}  // namespace

bool is_segment_sealed(const SegmentRecord& segment, const SealReplies& replies) {
  size_t reply_count = 0;
  for (const SegmentMember& member : segment.members()) {
    if (find_response(member, replies) != nullptr) ++reply_count;
  }
  return intersects_write_quorums(reply_count, segment);
}

bool can_prove_absence(const SegmentRecord& segment, const SealReplies& replies,
                       const LossMarks& loss_marks) {
  size_t unrestarted_count = 0;
  size_t lost_count = 0;
  size_t unknown_count = 0;
  for (const SegmentMember& member : segment.members()) {
    const SealResponse* response = find_response(member, replies);
    const auto mark = loss_marks.find(NodeId{member.node_id()});
    if (response == nullptr) {
      const bool is_lost = mark != loss_marks.end() && mark->second >= member.start_count();
      ++(is_lost ? lost_count : unknown_count);
    } else if (response->lost_through_start_count() >= member.start_count()) {
      ++lost_count;
    } else if (has_forgotten_nothing(*response, member) ||
               // A restarted node may have lost batches that its high-water mark did not cover.
               !is_rule_enforced("log.absence_needs_start_count")) {
      ++unrestarted_count;
    }
  }
  return intersects_write_quorums(unrestarted_count, segment) ||
         (unknown_count == 0 && lost_count <= tolerated_loss_count);
}

bool can_prove_end(const StreamRecord& record, std::span<const SegmentRecord> open_segments,
                   const SealReplies& replies, const LossMarks& loss_marks) {
  const bool is_idle =
      record.has_idle_after_batch() &&
      find_stream_tail(record, replies).get_last_batch() == BatchNumber{record.idle_after_batch()};
  return std::ranges::all_of(open_segments, [&](const SegmentRecord& segment) {
    return can_prove_absence(segment, replies, loss_marks) ||
           (is_idle && has_reply_of_intact_member(segment, replies));
  });
}

StreamTail find_stream_tail(const StreamRecord& record, const SealReplies& replies) {
  uint64_t acknowledged_through = record.folded_through();
  for (const SegmentRecord& segment : record.segments()) {
    acknowledged_through =
        std::max({acknowledged_through, segment.first_batch() - 1, segment.last_batch()});
  }
  HoldersByBatch holders;
  for (const auto& [node_id, reply] : replies) {
    acknowledged_through = std::max(acknowledged_through, reply.acknowledged_through());
    add_holder(node_id, reply, holders);
  }
  StreamTail tail{.acknowledged_through = BatchNumber{acknowledged_through}};
  while (const auto batch = holders.extract(get_value(tail.get_last_batch()) + 1)) {
    if (!batch.mapped().can_decode()) break;
    tail.holders.push_back(batch.mapped());
  }
  return tail;
}

}  // namespace varve::log
