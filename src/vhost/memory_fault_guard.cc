#include "vhost/memory_fault_guard.h"

#include <sys/mman.h>

#include <algorithm>
#include <csignal>
#include <mutex>
#include <vector>

namespace varve::vhost {
namespace {

// A fault is raised by an access of its own thread, and so never during a change of this list. It
// is never destroyed, since a guard may be a static object.
thread_local std::vector<MemoryFaultGuard*>* guards = nullptr;
struct sigaction previous_action;

void handle_bus_error(int signal_number, siginfo_t* info, void* /*context*/) {
  const bool is_fault = info->si_code > 0;
  if (is_fault && guards != nullptr) {
    for (MemoryFaultGuard* guard : *guards) {
      if (guard->replace_page(static_cast<const std::byte*>(info->si_addr))) return;
    }
  }
  // A fault repeats by itself.
  ::sigaction(signal_number, &previous_action, nullptr);
  if (!is_fault) ::raise(signal_number);
}

void install_bus_error_handler() {
  struct sigaction action{};
  action.sa_sigaction = handle_bus_error;
  action.sa_flags = SA_SIGINFO;
  ::sigaction(SIGBUS, &action, &previous_action);
}

}  // namespace

MemoryFaultGuard::MemoryFaultGuard(MutableByteSpan pages, size_t page_size)
    : pages_(pages), page_size_(page_size) {
  static std::once_flag is_installed;
  std::call_once(is_installed, install_bus_error_handler);
  if (guards == nullptr) guards = new std::vector<MemoryFaultGuard*>;
  guards->push_back(this);
}

MemoryFaultGuard::~MemoryFaultGuard() { std::erase(*guards, this); }

bool MemoryFaultGuard::replace_page(const std::byte* address) {
  const uintptr_t offset =
      reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(pages_.data());
  if (offset >= pages_.size()) return false;
  has_fault_ = true;
  return ::mmap(&pages_[offset - offset % page_size_], page_size_, PROT_READ | PROT_WRITE,
                MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_NORESERVE, -1, 0) != MAP_FAILED;
}

}  // namespace varve::vhost
