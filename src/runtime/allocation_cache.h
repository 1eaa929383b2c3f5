#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace varve {

// While it exists, operator new on its thread returns the most recently deleted allocation of the
// same size class, which is still in the processor's cache. mimalloc instead uses up a page before
// it reuses any part of it. It has no effect under AddressSanitizer. See
// journal/log/measurements/work-per-tick.md. Thread: the one that creates it.
class AllocationCache {
 public:
  static constexpr size_t size_class_count = 48;

  AllocationCache();
  AllocationCache(const AllocationCache&) = delete;
  ~AllocationCache();

  // Returns null if the class is empty.
  void* take_allocation(size_t class_index) {
    SizeClass& size_class = size_classes_[class_index];
    return size_class.count == 0 ? nullptr : size_class.allocations[--size_class.count];
  }
  // Returns false if the class is full.
  bool keep_allocation(size_t class_index, void* allocation) {
    SizeClass& size_class = size_classes_[class_index];
    if (size_class.count == size_class.capacity) return false;
    size_class.allocations[size_class.count++] = allocation;
    return true;
  }

 private:
  struct SizeClass {
    uint32_t count = 0;
    uint32_t capacity = 0;
    std::array<void*, 63> allocations{};
  };

  AllocationCache* previous_;
  std::array<SizeClass, size_class_count> size_classes_;
};

}  // namespace varve
