#include "rpc/handshake_table.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/combinators.h"

namespace varve::rpc {

Task<Status> HandshakeTable::run_handshake(std::string peer_address, Task<Status> handshake) {
  const std::string host = peer_address.substr(0, peer_address.rfind(':'));
  Entry entry;
  Entries& entries = entries_by_host_[host];
  hosts_by_entry_count_.erase({entries.size(), host});
  const auto position = entries.insert(entries.end(), &entry);
  hosts_by_entry_count_.emplace(entries.size(), host);
  const absl::Cleanup remove = [&] {
    if (!entry.is_evicted) remove_entry(host, position);
  };
  std::optional<Status> status;
  TaskGroup tasks;
  tasks.spawn(store_result(std::move(handshake), status, entry.has_ended));
  while (!status && !entry.is_evicted) co_await entry.has_ended.wait();
  if (entry.is_evicted) co_return absl::UnavailableError("a newer connection took its slot");
  co_return *status;
}

bool HandshakeTable::evict_handshake() {
  if (hosts_by_entry_count_.empty()) return false;
  const std::string host = hosts_by_entry_count_.rbegin()->second;
  const auto oldest = entries_by_host_.at(host).begin();
  Entry& entry = **oldest;
  remove_entry(host, oldest);
  entry.is_evicted = true;
  entry.has_ended.notify_all();
  return true;
}

void HandshakeTable::remove_entry(const std::string& host, Entries::iterator entry) {
  Entries& entries = entries_by_host_.at(host);
  hosts_by_entry_count_.erase({entries.size(), host});
  entries.erase(entry);
  if (entries.empty()) {
    entries_by_host_.erase(host);
  } else {
    hosts_by_entry_count_.emplace(entries.size(), host);
  }
}

}  // namespace varve::rpc
