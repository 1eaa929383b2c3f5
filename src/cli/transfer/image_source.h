#pragma once

#include <memory>

#include "base/hash.h"
#include "cli/transfer/image_format.h"
#include "exports/attachment.h"
#include "runtime/runtime.h"

namespace varve::nbd {
class NbdClient;
}

namespace varve::cli {

// The guest-visible bytes of an image file. Reads may run concurrently. Thread: one event loop.
class ImageSource {
 public:
  // files has the image's own file last, after those that it refers to.
  explicit ImageSource(std::vector<ImageFile> files) : files_(std::move(files)) {}
  virtual ~ImageSource() = default;

  // The validation covers the bytes that have been read only if this succeeds afterwards.
  Status check_unchanged() const;
  virtual uint64_t get_size() const = 0;
  // Describes a non-empty range that starts at offset, which is below get_size().
  virtual Task<Result<std::vector<exports::AllocationExtent>>> get_allocation(uint64_t offset) = 0;
  virtual Task<Result<Buffer>> read(uint64_t offset, uint32_t length) = 0;

 protected:
  const ImageFile& get_image() const { return files_.back(); }

 private:
  std::vector<ImageFile> files_;
};

struct ImportOptions {
  const FileFormat* format = nullptr;  // Null selects it by the file's name and contents.
  bool follows_references = false;
  std::optional<uint64_t> expected_size_bytes;  // Of the disk.
  std::optional<Hash> expected_file_hash;       // Of the named file, before it is unpacked.
};

// Unpacks and validates the image. Reads a raw one directly, and any other through qemu-nbd.
Task<Result<std::unique_ptr<ImageSource>>> open_image_source(Runtime& runtime, node::Path path,
                                                             ImportOptions options);

// Asks an NBD server for the allocation of a non-empty range that starts at offset.
Task<Result<std::vector<exports::AllocationExtent>>> read_nbd_allocation(nbd::NbdClient& client,
                                                                         uint64_t offset);

}  // namespace varve::cli
