#pragma once

#include "cli/transfer/image_format.h"

namespace varve::cli {

// Returns the file size that the headers and tables of image require, as far as `qemu-img map` does
// not show it. That of a raw disk follows from its partition table or file system.
Result<uint64_t> read_required_size(const ImageFile& image, const FileFormat& format);

}  // namespace varve::cli
