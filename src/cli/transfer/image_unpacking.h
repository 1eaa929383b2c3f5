#pragma once

#include "cli/transfer/image_format.h"

namespace varve::cli {

// Decompresses container, or extracts its only disk image, into a sparse, unlinked file in $TMPDIR
// or /var/tmp. No name from an archive is used as a path. Blocks until the file is complete.
Result<ImageFile> unpack_image(const ImageFile& container, const FileFormat& format);

}  // namespace varve::cli
