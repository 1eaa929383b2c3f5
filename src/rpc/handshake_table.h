#pragma once

#include <list>
#include <map>
#include <set>
#include <string>

#include "base/result.h"
#include "runtime/condition.h"

namespace varve::rpc {

// A server's connections whose peers have yet to show a credential. At its connection limit the
// server evicts one of them for each new connection, so that such peers cannot lock out the others.
// Thread: one event loop.
class HandshakeTable {
 public:
  // Returns the status of handshake, or cancels it and returns kUnavailable if it is evicted.
  Task<Status> run_handshake(std::string peer_address, Task<Status> handshake);
  // Evicts the oldest handshake of the host that has most. Returns false if there is none.
  bool evict_handshake();

 private:
  struct Entry {
    bool is_evicted = false;
    Condition has_ended;
  };
  using Entries = std::list<Entry*>;  // Oldest first.

  void remove_entry(const std::string& host, Entries::iterator entry);

  std::map<std::string, Entries> entries_by_host_;
  std::set<std::pair<size_t, std::string>> hosts_by_entry_count_;
};

}  // namespace varve::rpc
