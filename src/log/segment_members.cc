#include "log/segment_members.h"

#include <algorithm>

namespace varve::log {

SegmentMembers::SegmentMembers(const SegmentRecord& segment, const StreamOptions& options)
    : failure_timeout_(options.member_failure_timeout) {
  for (const SegmentMember& member : segment.members()) members_.push_back({.identity = member});
}

std::vector<NodeId> SegmentMembers::list_node_ids() const {
  std::vector<NodeId> node_ids(members_.size());
  for (size_t index = 0; index < members_.size(); ++index) node_ids[index] = get_node_id(index);
  return node_ids;
}

void SegmentMembers::mark_suspect(size_t member_index, MonotonicTime now) {
  MemberState& member = members_[member_index];
  if (!member.suspect_since) member.suspect_since = now;
  member.is_demoted = true;
}

SegmentMembers::Indexes SegmentMembers::list_usable_members() const {
  Indexes indexes;
  for (size_t index = 0; index < members_.size(); ++index) {
    if (!members_[index].suspect_since) indexes.push_back(index);
  }
  std::ranges::sort(indexes, {},
                    [&](size_t index) { return std::pair(members_[index].is_demoted, index); });
  return indexes;
}

bool SegmentMembers::has_write_quorum() const {
  size_t usable_count = 0;
  for (const MemberState& member : members_) usable_count += member.suspect_since ? 0 : 1;
  return usable_count >= write_quorum;
}

std::vector<SegmentMember> SegmentMembers::list_healthy_members(MonotonicTime now) const {
  // Without a quorum the stream is stalled until it rolls, so members get less time.
  const Duration timeout = has_write_quorum() ? failure_timeout_ : failure_timeout_ / 20;
  std::vector<SegmentMember> healthy_members;
  for (const MemberState& member : members_) {
    if (!member.has_restarted && now - member.suspect_since.value_or(now) < timeout) {
      healthy_members.push_back(member.identity);
    }
  }
  return healthy_members;
}

MonotonicTime SegmentMembers::get_renewal_time() const {
  absl::InlinedVector<MonotonicTime, max_member_count> times;
  for (const MemberState& member : members_) times.push_back(member.renewal_time);
  std::ranges::sort(times, std::greater());
  return times[write_quorum - 1];
}

}  // namespace varve::log
