#include "runtime/descriptor_reserve.h"

#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <vector>

namespace varve {
namespace {

constexpr rlim_t reserve_divisor = 8;
constexpr rlim_t spare_socket_divisor = 16;
constexpr rlim_t max_spare_socket_count = 256;

struct SpareSockets {
  std::mutex mutex;
  std::map<int, std::vector<SharedDescriptor>> by_family;
};

// It is never destroyed, since other threads may still connect while the process exits.
SpareSockets& get_spare_sockets() {
  static auto* const sockets = new SpareSockets;
  return *sockets;
}

rlim_t get_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

// A new descriptor has the lowest free number.
bool is_unreserved(const FileDescriptor& new_descriptor) {
  const rlim_t limit = get_descriptor_limit();
  return new_descriptor.is_valid() &&
         static_cast<rlim_t>(new_descriptor.get_number()) < limit - limit / reserve_divisor;
}

}  // namespace

bool has_unreserved_descriptor() {
  return is_unreserved(FileDescriptor(::eventfd(0, EFD_CLOEXEC)));
}

void add_spare_socket(int family) {
  const std::scoped_lock lock(get_spare_sockets().mutex);
  std::vector<SharedDescriptor>& sockets = get_spare_sockets().by_family[family];
  if (sockets.size() >=
      std::min(max_spare_socket_count, get_descriptor_limit() / spare_socket_divisor)) {
    return;
  }
  SharedDescriptor descriptor = adopt_descriptor(::socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (is_unreserved(*descriptor)) sockets.push_back(std::move(descriptor));
}

SharedDescriptor take_spare_socket(int family) {
  const std::scoped_lock lock(get_spare_sockets().mutex);
  std::vector<SharedDescriptor>& sockets = get_spare_sockets().by_family[family];
  if (sockets.empty()) return nullptr;
  SharedDescriptor descriptor = std::move(sockets.back());
  sockets.pop_back();
  return descriptor;
}

void return_spare_socket(int family, SharedDescriptor descriptor) {
  // See connect(2): AF_UNSPEC dissolves the association, after which it can connect again.
  const sockaddr no_address{.sa_family = AF_UNSPEC};
  if (::connect(descriptor->get_number(), &no_address, sizeof(no_address)) != 0) return;
  int pending_error = 0;  // Reading it clears it.
  socklen_t size = sizeof(pending_error);
  ::getsockopt(descriptor->get_number(), SOL_SOCKET, SO_ERROR, &pending_error, &size);
  const std::scoped_lock lock(get_spare_sockets().mutex);
  get_spare_sockets().by_family[family].push_back(std::move(descriptor));
}

}  // namespace varve
