#pragma once

#include "cli/transfer/image_format.h"

namespace varve::cli {

// Returns the file name by which QEMU opens image as format, without a backing file unless
// follows_references.
std::string get_qemu_file_name(const ImageFile& image, const FileFormat& format,
                               bool follows_references);

// Refuses a disk image that QEMU would read wrongly without an error: one that is truncated, whose
// missing data reads as zeros, or that may be a raw disk whose guest wrote another format's header.
// Unless follows_references, also refuses one that names another file or a server, and opens none.
// Appends the files that it refers to, directly or not, to referenced_files.
Status validate_image(const ImageFile& image, const FormatChoice& choice, bool follows_references,
                      std::vector<ImageFile>& referenced_files);

}  // namespace varve::cli
