#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/result.h"

namespace varve::rpc {

// The process at the other end of a connection. A default one is never superseded.
class PeerIncarnation {
 public:
  // Returns kUnavailable once this process knows a later incarnation of that node, or if the
  // peer does not support the cluster's version.
  Status check_is_latest() const;

 private:
  friend class IncarnationTable;

  NodeId node_id_{};
  int64_t number_ = 0;
  const std::atomic<int64_t>* latest_number_ = nullptr;
  uint32_t supported_version_ = 0;
  const std::atomic<uint32_t>* required_version_ = nullptr;
};

// The latest known incarnation of each node: a number that grows with each process that registers
// under its id. Both ends of a connection state theirs, so a node that has been contacted by a
// replacement accepts no further request or response of the former process. Thread: any.
class IncarnationTable {
 public:
  // Later connections state this incarnation; earlier ones have stated none.
  void set_own_incarnation(NodeId node_id, int64_t number);
  // Later connections state supported_version. A peer that states less than required_version is
  // refused from now on; one that states none counts as zero.
  void set_versions(uint32_t supported_version, uint32_t required_version);
  PeerIncarnation observe_incarnation(NodeId node_id, int64_t number);

  // The body of the request and of the response of incarnation_method.
  Buffer encode_own_incarnation() const;
  // The result is valid as long as this table.
  PeerIncarnation observe_peer(ByteSpan body);

 private:
  mutable std::mutex mutex_;
  NodeId own_id_{};
  int64_t own_number_ = 0;
  uint32_t supported_version_ = 0;
  std::atomic<uint32_t> required_version_ = 0;
  std::map<NodeId, std::atomic<int64_t>> latest_numbers_;
};

}  // namespace varve::rpc
