#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "runtime/socket_address.h"
#include "runtime/task.h"

namespace varve {

// Resolves host names without blocking a shared thread. Each name has at most one lookup, on a
// thread of its own. While that is late, or if it fails, the name keeps its last addresses.
// Thread-safe.
class NameResolver {
 public:
  using Addresses = Result<std::vector<SocketAddress>>;
  // Takes HOST:0, and may block.
  using LookupFunction = std::function<Addresses(const std::string&)>;

  static NameResolver& get_instance();
  explicit NameResolver(LookupFunction look_up) : look_up_(std::move(look_up)) {}

  // Like resolve_address with NameLookup::allowed.
  Task<Addresses> resolve(std::string address);

 private:
  struct Host;

  std::shared_ptr<Host> start_lookup(const std::string& name);

  const LookupFunction look_up_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Host>> hosts_;
};

}  // namespace varve
