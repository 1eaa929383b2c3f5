#include "log/writer_activity.h"

#include "log/log_node_client.h"

namespace varve::log {

Task<bool> is_writer_active(meta::NodeContext context, StreamId id, StreamRecord record,
                            Duration max_age) {
  constexpr size_t required_count = write_quorum - 1;
  if (record.segments().empty()) co_return false;
  size_t active_count = 0;
  Condition is_probe_finished;
  const auto probe_member = [&](NodeId node_id) -> Task<> {
    LogProbeRequest request;
    request.set_node_id(get_value(node_id));
    request.set_stream_id(get_value(id));
    const auto response = co_await parse_log_response<LogProbeResponse>(call_log_node(
        context, node_id, probe_log_node_method, {serialize_message(request)}, max_age));
    // If two members time out as well as the writer, the cause is an overload or this node.
    if (absl::IsDeadlineExceeded(response.status()) ||
        (response.ok() && response->has_renewal_age_ns() &&
         Duration(response->renewal_age_ns()) < max_age)) {
      ++active_count;
    }
    is_probe_finished.notify_all();
  };
  TaskGroup probes;
  for (const SegmentMember& member : record.segments().rbegin()->members()) {
    if (member.node_id() != record.node_id()) probes.spawn(probe_member(NodeId{member.node_id()}));
  }
  while (active_count < required_count && active_count + probes.size() >= required_count) {
    co_await is_probe_finished.wait();
  }
  co_return active_count >= required_count;
}

}  // namespace varve::log
