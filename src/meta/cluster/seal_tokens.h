#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>

#include "base/ids.h"

namespace varve::meta {

// A random value that a process replaces before its log node answers any request of a recovery.
// While it is unchanged, a stream that the node had not sealed is still unsealed there. Zero stands
// for no token.
enum class SealToken : uint64_t {};

// Numbers the reads of one event loop in their order of arrival, from 1.
enum class ReadNumber : uint64_t {};

// Lets a store's response stand in for a heartbeat to the log node of the same process; see
// log::QuorumConfirmer. Thread: one event loop. All loops of a process share own_token.
class SealTokens {
 public:
  // What this loop's store requests have shown about one node.
  struct Peer {
    ReadNumber requested_through{};  // A request was sent after this read had arrived.
    ReadNumber answered_through{};   // Likewise, and its response had token.
    SealToken token{};
  };

  explicit SealTokens(std::atomic<SealToken>& own_token) : own_token_(own_token) {}

  SealToken get_own_token() const { return own_token_; }
  void replace_own_token(uint64_t random_value) { own_token_ = SealToken{random_value}; }

  ReadNumber record_read() { return last_read_number_ = get_next(last_read_number_); }
  ReadNumber get_last_read_number() const { return last_read_number_; }
  // Call it before sending a request whose response is expected soon, and pass on its result.
  ReadNumber record_request(NodeId node_id) {
    return peers_[node_id].requested_through = last_read_number_;
  }
  void record_response(NodeId node_id, ReadNumber read_number, SealToken token) {
    Peer& peer = peers_[node_id];
    peer.answered_through =
        token == peer.token ? std::max(peer.answered_through, read_number) : read_number;
    peer.token = token;
  }
  // What a request to this process would show if it were answered at once.
  Peer get_own_state() const { return {last_read_number_, last_read_number_, own_token_}; }
  Peer get_peer(NodeId node_id) const {
    const auto peer = peers_.find(node_id);
    return peer == peers_.end() ? Peer() : peer->second;
  }

 private:
  std::atomic<SealToken>& own_token_;
  ReadNumber last_read_number_{};
  absl::flat_hash_map<NodeId, Peer> peers_;
};

}  // namespace varve::meta
