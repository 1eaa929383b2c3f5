#include "rpc/incarnation_table.h"

#include "base/encoding.h"

namespace varve::rpc {

Status PeerIncarnation::check_is_latest() const {
  if (latest_number_ == nullptr || latest_number_->load() <= number_) return {};
  return make_error(StatusCode::kUnavailable, "another process has replaced the peer as node {}",
                    node_id_);
}

void IncarnationTable::set_own_incarnation(NodeId node_id, int64_t number) {
  observe_incarnation(node_id, number);
  const std::scoped_lock lock(mutex_);
  own_id_ = node_id;
  own_number_ = number;
}

PeerIncarnation IncarnationTable::observe_incarnation(NodeId node_id, int64_t number) {
  const std::scoped_lock lock(mutex_);
  std::atomic<int64_t>& latest_number = latest_numbers_[node_id];
  latest_number = std::max(latest_number.load(), number);
  PeerIncarnation peer;
  peer.node_id_ = node_id;
  peer.number_ = number;
  peer.latest_number_ = &latest_number;
  return peer;
}

Buffer IncarnationTable::encode_own_incarnation() const {
  const std::scoped_lock lock(mutex_);
  ByteWriter body;
  body.write(own_id_);
  body.write(own_number_);
  return body.to_buffer();
}

PeerIncarnation IncarnationTable::observe_peer(ByteSpan body) {
  ByteReader reader(body);
  const auto node_id = reader.read<NodeId>();
  const auto number = reader.read<int64_t>();
  return number > 0 ? observe_incarnation(node_id, number) : PeerIncarnation();
}

}  // namespace varve::rpc
