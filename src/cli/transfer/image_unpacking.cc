#include "cli/transfer/image_unpacking.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <random>

namespace varve::cli {
namespace {

using Kind = FileFormat::Kind;
using node::Path;

Status attribute_error(const Status& status, const ImageFile& container) {
  if (status.ok()) return status;
  // run_program returns kUnknown for a program that has run and failed.
  const bool is_damaged = absl::IsUnknown(status);
  return make_error(is_damaged ? StatusCode::kInvalidArgument : status.code(),
                    "cannot unpack {}{}: {}", container.description,
                    is_damaged ? ", which is truncated or damaged" : "", status);
}

Result<node::HostFile> create_unlinked_file() {
  const char* directory = std::getenv("TMPDIR");
  const Path path = Path(directory != nullptr && *directory != '\0' ? directory : "/var/tmp") /
                    fmt::format("varve-import-{:08x}", std::random_device()());
  Result<node::HostFile> file = node::HostFile::open(path, O_RDWR | O_CREAT | O_EXCL);
  if (file.ok()) unlink(path.c_str());
  return file;
}

Result<ImageFile> save_program_output(const ProgramArguments& arguments, const ImageFile& container,
                                      const std::string& name, const std::string& description,
                                      const SuccessCriteria& criteria) {
  VARVE_ASSIGN_OR_RETURN(node::HostFile file, create_unlinked_file());
  uint64_t size_bytes = 0;
  const auto append_bytes = [&](ByteSpan bytes) {
    const uint64_t offset = std::exchange(size_bytes, size_bytes + bytes.size());
    return is_all_zero(bytes) ? Status() : file.write_at(offset, bytes);
  };
  VARVE_RETURN_IF_ERROR(attribute_error(
      stream_program_output(arguments, container.get_descriptor_path(), append_bytes, criteria),
      container));
  VARVE_RETURN_IF_ERROR(container.check_unchanged());
  if (ftruncate(file.get_descriptor(), size_bytes) != 0)
    return node::make_errno_error("extend", file.get_path());
  return ImageFile::create(std::move(file), name, description);
}

bool is_disk_image_name(const Path& name) {
  // macOS adds a file of attributes with this prefix for each member.
  if (name.filename().string().starts_with("._")) return false;
  const FileFormat* format = find_format_by_extension(name);
  if (format == nullptr) return absl::EqualsIgnoreCase(name.extension().string(), ".img");
  if (format->kind == Kind::compressed) return is_disk_image_name(name.stem());
  return format->kind == Kind::raw || format->kind == Kind::disk_image;
}

Result<std::string> find_disk_member(const ImageFile& archive, const ProgramArguments& lister) {
  const Result<std::string> listing = run_program(lister);
  VARVE_RETURN_IF_ERROR(attribute_error(listing.status(), archive));
  std::vector<std::string> names = absl::StrSplit(*listing, '\n');
  std::erase_if(names, std::not_fn(is_disk_image_name));
  if (names.size() == 1) return names.front();
  return make_error(StatusCode::kInvalidArgument,
                    "the archive {} has {} files that are named as disk images: [{}]; unpack it, "
                    "and import each disk",
                    archive.description, names.size(), fmt::join(names, ", "));
}

// The only member that is named as a disk image may be a small ISO beside a disk of another name.
Status check_member_is_largest(const ImageFile& member, const ImageFile& archive, bool is_zip) {
  const std::string path = archive.get_descriptor_path();
  const Result<std::string> listing = run_program(
      is_zip ? ProgramArguments{"unzip", "-qql", path}
             : ProgramArguments{"tar", "--quoting-style=escape", "--numeric-owner", "-tvf", path});
  VARVE_RETURN_IF_ERROR(attribute_error(listing.status(), archive));
  const size_t size_index = is_zip ? 0 : 2;
  for (const auto line : absl::StrSplit(*listing, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ', absl::SkipEmpty());
    uint64_t size_bytes = 0;
    if (fields.size() <= size_index || !absl::SimpleAtoi(fields[size_index], &size_bytes) ||
        size_bytes <= member.size_bytes) {
      continue;
    }
    return make_error(StatusCode::kInvalidArgument,
                      "{} may not be the disk: it has {} bytes, and '{}' has {}; unpack the "
                      "archive, and import the disk",
                      member.description, member.size_bytes, fields.back(), size_bytes);
  }
  return {};
}

Result<ImageFile> extract_disk_member(const ImageFile& archive, bool is_zip) {
  const std::string path = archive.get_descriptor_path();
  VARVE_ASSIGN_OR_RETURN(
      const std::string name,
      find_disk_member(archive,
                       is_zip ? ProgramArguments{"unzip", "-Z1", path}
                              : ProgramArguments{"tar", "--quoting-style=literal", "-tf", path}));
  ProgramArguments extractor{"tar", "--no-wildcards", "--no-unquote", "-xOPf", path, "--", name};
  if (is_zip) {
    // unzip takes a pattern, and has no end of its options.
    extractor = {"unzip", "-P", "", "-p", path, name};
    const auto is_special = [](char character) { return absl::StrContains("-*[]\\", character); };
    std::ranges::replace_if(extractor.back(), is_special, '?');
    // unzip prints the target's name for a symbolic link. tar prints nothing, which is refused.
    const Result<std::string> entry = run_program({"unzip", "-Z", path, extractor.back()});
    VARVE_RETURN_IF_ERROR(attribute_error(entry.status(), archive));
    if (entry->starts_with('l')) {
      return make_error(StatusCode::kInvalidArgument, "'{}' in {} is a symbolic link, not a disk",
                        name, archive.description);
    }
  }
  VARVE_ASSIGN_OR_RETURN(
      ImageFile member,
      save_program_output(extractor, archive, name,
                          fmt::format("'{}' in {}", name, archive.description), {}));
  VARVE_RETURN_IF_ERROR(check_member_is_largest(member, archive, is_zip));
  return member;
}

}  // namespace

Result<ImageFile> unpack_image(const ImageFile& container, const FileFormat& format) {
  if (format.kind == Kind::archive) return extract_disk_member(container, format.name == "zip");
  Path name = container.name;
  name.replace_extension(absl::StartsWithIgnoreCase(name.extension().string(), ".t") ? ".tar" : "");
  ProgramArguments decompressor{std::string(format.name), "-dc"};
  // zstd otherwise refuses a window of more than 128 MiB.
  if (format.name == "zstd") decompressor.emplace_back("--long=31");
  // bzip2 only warns if it takes a damaged stream, and all that follow it, for trailing garbage.
  return save_program_output(decompressor, container, name, container.description,
                             {.allows_warnings = false});
}

}  // namespace varve::cli
