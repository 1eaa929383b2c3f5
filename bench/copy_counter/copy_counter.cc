// A library for LD_PRELOAD that adds the size of every large memcpy and memmove to a 64-bit counter
// in the file $VARVE_COPY_COUNTS/<pid>. It sees neither the kernel's copies nor inlined ones.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstdlib>

namespace {

constexpr size_t min_counted_size = 256;  // Smaller copies are headers.

std::atomic<uint64_t>* copied_bytes = nullptr;

[[gnu::constructor]] void map_counter() {
  const char* directory = getenv("VARVE_COPY_COUNTS");
  if (directory == nullptr) return;
  char path[4096];
  snprintf(path, sizeof(path), "%s/%d", directory, getpid());
  const int descriptor = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0 || ftruncate(descriptor, sizeof(uint64_t)) != 0) abort();
  void* page = mmap(nullptr, sizeof(uint64_t), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (page == MAP_FAILED) abort();
  close(descriptor);
  copied_bytes = static_cast<std::atomic<uint64_t>*>(page);
}

void* copy_and_count(void* destination, const void* source, size_t size) {
  using CopyFunction = void* (*)(void*, const void*, size_t);
  static const auto move_bytes = reinterpret_cast<CopyFunction>(dlsym(RTLD_NEXT, "memmove"));
  if (size >= min_counted_size && copied_bytes != nullptr)
    copied_bytes->fetch_add(size, std::memory_order_relaxed);
  return move_bytes(destination, source, size);
}

}  // namespace

extern "C" void* memcpy(void* destination, const void* source, size_t size) {
  return copy_and_count(destination, source, size);
}

extern "C" void* memmove(void* destination, const void* source, size_t size) {
  return copy_and_count(destination, source, size);
}
