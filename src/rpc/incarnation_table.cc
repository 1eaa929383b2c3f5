#include "rpc/incarnation_table.h"

#include "base/encoding.h"

namespace varve::rpc {

Status PeerIncarnation::check_is_latest() const {
  if (required_version_ != nullptr && supported_version_ < required_version_->load()) {
    return make_error(StatusCode::kUnavailable, "the peer does not support cluster version {}",
                      required_version_->load());
  }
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

void IncarnationTable::set_versions(uint32_t supported_version, uint32_t required_version) {
  const std::scoped_lock lock(mutex_);
  supported_version_ = supported_version;
  required_version_ = required_version;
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
  body.write(supported_version_);
  return body.to_buffer();
}

PeerIncarnation IncarnationTable::observe_peer(ByteSpan body) {
  ByteReader reader(body);
  const auto node_id = reader.read<NodeId>();
  const auto number = reader.read<int64_t>();
  PeerIncarnation peer = number > 0 ? observe_incarnation(node_id, number) : PeerIncarnation();
  if (reader.get_remaining_size() > 0) peer.supported_version_ = reader.read<uint32_t>();
  peer.required_version_ = &required_version_;
  return peer;
}

}  // namespace varve::rpc
