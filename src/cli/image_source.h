#pragma once

#include <memory>

#include "exports/attachment.h"
#include "node/host_files.h"
#include "runtime/runtime.h"

namespace varve::nbd {
class NbdClient;
}

namespace varve::cli {

// The guest-visible bytes of an image file. Reads may run concurrently. Thread: one event loop.
class ImageSource {
 public:
  virtual ~ImageSource() = default;

  virtual uint64_t get_size() const = 0;
  // Describes a non-empty range that starts at offset, which is below get_size().
  virtual Task<Result<std::vector<exports::AllocationExtent>>> get_allocation(uint64_t offset) = 0;
  virtual Task<Result<Buffer>> read(uint64_t offset, uint32_t length) = 0;
};

// Reads a raw file directly, and any other format through qemu-nbd. An empty format is detected.
Task<Result<std::unique_ptr<ImageSource>>> open_image_source(Runtime& runtime, node::Path path,
                                                             std::string format);

// Asks an NBD server for the allocation of a non-empty range that starts at offset.
Task<Result<std::vector<exports::AllocationExtent>>> read_nbd_allocation(nbd::NbdClient& client,
                                                                         uint64_t offset);

}  // namespace varve::cli
