#include "cli/transfer/image_references.h"

namespace varve::cli {
namespace {

using node::Path;

// QEMU takes a colon before any slash for the end of a protocol, as in "nbd+unix:" and "json:".
bool has_protocol(const std::string& reference) {
  const size_t index = reference.find_first_of(":/");
  return index != std::string::npos && reference[index] == ':';
}

bool is_same_file(const Path& left, const Path& right) {
  std::error_code error;
  return std::filesystem::equivalent(left, right, error);
}

Path get_named_directory(const ImageFile& image) {
  return std::filesystem::absolute(image.file.get_path()).parent_path();
}

// Follows a symbolic link. Returns an empty path for an unpacked image, which has no directory.
Path find_target_directory(const ImageFile& image) {
  std::error_code error;
  return std::filesystem::canonical(image.file.get_path(), error).parent_path();
}

// Returns the first existing file of data_path, or of its name, beside the image or its link.
Path find_expected_data_file(const ImageFile& image, const Path& data_path) {
  for (const Path& directory : {find_target_directory(image), get_named_directory(image)}) {
    for (const Path& path : {directory / data_path, directory / data_path.filename()}) {
      if (node::is_existing_path(path)) return path;
    }
  }
  return {};
}

}  // namespace

Status make_unverifiable_reference_error(const ImageFile& image, std::string_view reference) {
  return make_error(StatusCode::kInvalidArgument,
                    "{} refers to '{}', which cannot be validated: it is not a plain path in "
                    "UTF-8; merge the files with `qemu-img convert` first",
                    image.description, reference);
}

Status check_reference(const ImageFile& image, const std::string& reference) {
  if (has_protocol(reference)) return make_unverifiable_reference_error(image, reference);
  const Path target_directory = find_target_directory(image);
  if (target_directory.empty()) return {};
  // An absolute reference replaces the directory in both paths.
  const Path target_path = target_directory / reference;
  const Path opened_path = get_named_directory(image) / reference;
  if (!node::is_existing_path(target_path) || is_same_file(target_path, opened_path)) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "{} is a symbolic link with the relative reference '{}', which QEMU would open "
                    "as '{}', although the link's target has '{}'; name the target instead, or "
                    "merge the files with `qemu-img convert` first",
                    image.description, reference, opened_path.string(), target_path.string());
}

Status check_data_file_reference(const ImageFile& image, const std::string& reference) {
  if (has_protocol(reference)) return make_unverifiable_reference_error(image, reference);
  if (Path(reference).is_absolute()) return {};
  const Path directory = find_target_directory(image);
  const bool is_unpacked = directory.empty();
  if (!is_unpacked && is_same_file(reference, find_expected_data_file(image, reference))) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "{} has the relative data file '{}', which QEMU would open in the working "
                    "directory and not beside the image; {}run the import in {}, or record "
                    "the path with `qemu-img amend -o data_file=ABSOLUTE_PATH`",
                    image.description, reference, is_unpacked ? "unpack it, and " : "",
                    is_unpacked ? "its directory" : fmt::format("'{}'", directory.string()));
}

}  // namespace varve::cli
