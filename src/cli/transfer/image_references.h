#pragma once

#include "cli/transfer/image_format.h"

// Decides whether the name by which an image refers to another file denotes exactly one local file.
// Only such a file can be checked for truncation and modification.
namespace varve::cli {

// For a backing file or an extent, which QEMU resolves beside the path that names image.
Status check_reference(const ImageFile& image, const std::string& reference);
// For a data file, which QEMU resolves in the working directory.
Status check_data_file_reference(const ImageFile& image, const std::string& reference);

Status make_unverifiable_reference_error(const ImageFile& image, std::string_view reference);

}  // namespace varve::cli
