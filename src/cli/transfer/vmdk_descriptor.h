#pragma once

#include "cli/transfer/image_format.h"

namespace varve::cli {

// The parts of a VMDK's descriptor that QEMU ignores without an error.
struct VmdkDescriptor {
  // Also true if the parent is named only by its content id or UUID.
  bool has_parent = false;
  // Of all extents. QEMU skips those that are read-only or have no file, which shifts the others.
  uint64_t extent_bytes = 0;
  std::vector<std::string> extent_paths;  // As the descriptor spells them.
};

// Reads the descriptor that image is or embeds.
Result<VmdkDescriptor> read_vmdk_descriptor(const ImageFile& image);

}  // namespace varve::cli
