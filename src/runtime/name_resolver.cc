#include "runtime/name_resolver.h"

#include <netinet/in.h>

#include <thread>

#include "runtime/condition.h"
#include "runtime/thread_pool.h"

namespace varve {
namespace {

// A name that has addresses waits this long for newer ones.
constexpr Duration refresh_timeout = 50ms;
constexpr Duration max_poll_interval = 20ms;

void set_port(SocketAddress& address, uint16_t port) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  reinterpret_cast<sockaddr_in*>(&address.storage)->sin_port = htons(port);
}

}  // namespace

struct NameResolver::Host {
  std::mutex mutex;
  bool is_lookup_running = false;
  uint64_t finished_lookup_count = 0;
  MonotonicTime lookup_start_time;
  Addresses addresses;
};

NameResolver& NameResolver::get_instance() {
  static auto* const resolver = new NameResolver(
      [](const std::string& address) { return resolve_address(address, NameLookup::allowed); });
  return *resolver;
}

std::shared_ptr<NameResolver::Host> NameResolver::start_lookup(const std::string& name) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Host>& host = hosts_[name];
  if (host == nullptr) host = std::make_shared<Host>();
  const std::lock_guard host_lock(host->mutex);
  if (std::exchange(host->is_lookup_running, true)) return host;
  host->lookup_start_time = Scheduler::get_current().get_monotonic_time();
  std::thread([host, name, look_up = look_up_] {
    set_thread_name("resolver");
    Addresses addresses = look_up(name + ":0");
    const std::lock_guard result_lock(host->mutex);
    if (addresses.ok() || !host->addresses.ok()) host->addresses = std::move(addresses);
    host->is_lookup_running = false;
    ++host->finished_lookup_count;
  }).detach();
  return host;
}

// It polls, so that neither a cancelled caller nor its event loop has to outlive the lookup.
Task<NameResolver::Addresses> NameResolver::resolve(std::string address) {
  Addresses addresses = resolve_address(address, NameLookup::forbidden);
  if (!absl::IsUnavailable(addresses.status())) co_return addresses;
  const size_t colon_index = address.rfind(':');
  const std::shared_ptr<Host> host = start_lookup(address.substr(0, colon_index));
  std::optional<uint64_t> initial_count;
  for (Duration delay = 200us;; delay = std::min(2 * delay, max_poll_interval)) {
    std::unique_lock lock(host->mutex);
    if (!initial_count) initial_count = host->finished_lookup_count;
    const Duration age = Scheduler::get_current().get_monotonic_time() - host->lookup_start_time;
    if (!host->is_lookup_running || host->finished_lookup_count != initial_count ||
        (host->addresses.ok() && age >= refresh_timeout)) {
      addresses = host->addresses;
      break;
    }
    lock.unlock();
    co_await sleep_for(delay);
  }
  if (addresses.ok()) {
    const auto port = static_cast<uint16_t>(std::stoul(address.substr(colon_index + 1)));
    for (SocketAddress& candidate : *addresses) set_port(candidate, port);
  }
  co_return addresses;
}

}  // namespace varve
