#pragma once

#include <absl/container/inlined_vector.h>

#include "log/stream_options.h"
#include "log/stream_record.h"
#include "rpc/rpc_client.h"

namespace varve::log {

// The writer's view of one member of its current segment.
struct MemberState {
  SegmentMember identity;
  // Set at the first append. The address of a log node changes only with its start count.
  rpc::RpcPeer* peer = nullptr;
  // Set after a timeout or failure. It then gets heartbeats, but no batches.
  std::optional<MonotonicTime> suspect_since;
  bool has_restarted = false;
  bool is_demoted = false;             // PeerHealth advises against it, so it is a last resort.
  bool is_in_dominant_domain = false;  // See find_dominant_domain.
  // The send time of the newest request by which the member renewed the lease.
  MonotonicTime renewal_time = MonotonicTime::min();
  std::optional<MonotonicTime> heartbeat_send_time;  // Of the pending heartbeat.
  size_t pending_append_count = 0;
};

// The health of a segment's members, and the lease that they grant. Performs no I/O.
class SegmentMembers {
 public:
  using Indexes = absl::InlinedVector<size_t, max_member_count>;

  SegmentMembers(const SegmentRecord& segment, const StreamOptions& options);

  size_t size() const { return members_.size(); }
  MemberState& operator[](size_t member_index) { return members_[member_index]; }
  const MemberState& operator[](size_t member_index) const { return members_[member_index]; }
  NodeId get_node_id(size_t member_index) const {
    return NodeId{members_[member_index].identity.node_id()};
  }

  std::vector<NodeId> list_node_ids() const;

  void mark_suspect(size_t member_index, MonotonicTime now);
  // Returns the members that are not suspect, best first. The order is stable while they are fast.
  Indexes list_usable_members() const;
  bool has_write_quorum() const;
  // Returns the members that the next segment can include without a probe.
  std::vector<SegmentMember> list_healthy_members(MonotonicTime now) const;
  // The latest time at or after which three members have each been sent a request that they
  // accepted; MonotonicTime::min() if there is none.
  MonotonicTime get_renewal_time() const;

 private:
  Duration failure_timeout_;
  std::vector<MemberState> members_;
};

}  // namespace varve::log
