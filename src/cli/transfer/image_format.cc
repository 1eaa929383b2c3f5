#include "cli/transfer/image_format.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <sstream>

#include "base/checksum.h"

namespace varve::cli {
namespace {

using namespace std::string_view_literals;
using Kind = FileFormat::Kind;
using Basis = FormatChoice::Basis;

// Raw comes last, because its empty signature matches every file.
const std::vector<FileFormat> formats{
    {"qcow2",
     Kind::disk_image,
     {".qcow2", ".qcow2c"},
     {{0, "QFI\xfb\0\0\0\2"sv}, {0, "QFI\xfb\0\0\0\3"sv}}},
    {"qcow", Kind::disk_image, {".qcow"}, {{0, "QFI\xfb\0\0\0\1"sv}}},
    {"qed", Kind::disk_image, {".qed"}, {{0, "QED\0"sv}}},
    {"vmdk",
     Kind::disk_image,
     {".vmdk"},
     {{0, "KDMV"},
      {0, "COWD"},
      {0, "# Disk DescriptorFile"},
      {0, "\xef\xbb\xbf# Disk DescriptorFile"}}},
    {"vdi", Kind::disk_image, {".vdi"}, {{64, "\x7f\x10\xda\xbe"}}},
    {"vhdx", Kind::disk_image, {".vhdx", ".avhdx"}, {{0, "vhdxfile"}}},
    {"vpc", Kind::disk_image, {".vhd", ".avhd", ".vpc"}, {{0, "conectix"}, {-512, "conectix"}}},
    {"parallels",
     Kind::disk_image,
     {".hds", ".parallels"},
     {{0, "WithoutFreeSpace"}, {0, "WithouFreSpacExt"}}},
    {"cloop", Kind::disk_image, {".cloop"}, {{0, "#!/bin/sh\n#V2.0 Format\n"}}},
    {"dmg", Kind::disk_image, {".dmg"}, {{-512, "koly\0\0\0\4"sv}}},
    {"gzip", Kind::compressed, {".gz", ".tgz"}, {{0, "\x1f\x8b\x08"}}},
    {"xz", Kind::compressed, {".xz", ".txz"}, {{0, "\3757zXZ\0"sv}}},
    {"zstd",
     Kind::compressed,
     {".zst", ".zstd", ".tzst"},
     {{0, "\x28\xb5\x2f\xfd"}, {0, "\x50\x2a\x4d\x18"}}},
    {"bzip2", Kind::compressed, {".bz2", ".tbz2"}, {{4, "1AY&SY"}}},
    {"tar", Kind::archive, {".tar", ".ova"}, {{257, "ustar"}}},
    {"zip", Kind::archive, {".zip"}, {{0, "PK\3\4"}}},
    {"7z", Kind::unsupported, {".7z"}, {{0, "7z\xbc\xaf\x27\x1c"}}},
    {"rar", Kind::unsupported, {".rar"}, {{0, "Rar!\x1a\x07"}}},
    {"lz4", Kind::unsupported, {".lz4"}, {{0, "\x04\x22\x4d\x18"}}},
    {"lzip", Kind::unsupported, {".lz"}, {{0, "LZIP"}}},
    {"lzma", Kind::unsupported, {".lzma"}, {{0, "\x5d\0\0\x80\0\xff\xff\xff\xff"sv}}},
    {"lzop", Kind::unsupported, {".lzo"}, {{0, "\x89LZO\0"sv}}},
    {"vma", Kind::unsupported, {".vma"}, {{0, "VMA\0\0\0\0\1"sv}}},
    // QEMU reads this format, but nothing shows whether such a file is complete.
    {"bochs", Kind::unsupported, {".bochs"}, {{0, "Bochs Virtual HD Image"}}},
    {"XML", Kind::unsupported, {".ovf", ".xml"}, {{0, "<?xml "}}},
    {"HTML", Kind::unsupported, {".html"}, {{0, "<!DOCTYPE "}, {0, "<!doctype "}, {0, "<html"}}},
    {"raw", Kind::raw, {".raw", ".iso"}, {{0, ""}}},
};

struct FileVersion {
  uint64_t size_bytes = 0;
  int64_t modification_time_ns = 0;
  uint64_t written_sector_count = 0;
};

// A device's modification time is that of one node, which a file system or another node bypasses.
Result<uint64_t> count_written_sectors(const node::HostFile& file, dev_t device) {
  // The kernel counts a write when it leaves the page cache. That cache can also be stale, since a
  // mounted file system writes past it.
  VARVE_RETURN_IF_ERROR(file.sync());
  posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  VARVE_ASSIGN_OR_RETURN(
      const std::string text,
      node::read_text_file(fmt::format("/sys/dev/block/{}:{}/stat", major(device), minor(device))));
  std::istringstream stream(text);
  const std::vector<uint64_t> fields{std::istream_iterator<uint64_t>(stream), {}};
  constexpr size_t written_index = 6, discarded_index = 13;
  if (fields.size() > discarded_index) return fields[written_index] + fields[discarded_index];
  return make_error(StatusCode::kInternal, "the statistics of '{}' have only field_count={}",
                    file.get_path().string(), fields.size());
}

Result<FileVersion> read_file_version(const node::HostFile& file) {
  // st_size is zero for a block device.
  const off_t size_bytes = lseek(file.get_descriptor(), 0, SEEK_END);
  struct stat attributes{};
  if (size_bytes < 0 || fstat(file.get_descriptor(), &attributes) != 0)
    return node::make_errno_error("read", file.get_path());
  FileVersion version{static_cast<uint64_t>(size_bytes),
                      attributes.st_mtim.tv_sec * std::nano::den + attributes.st_mtim.tv_nsec};
  if (S_ISBLK(attributes.st_mode)) {
    VARVE_ASSIGN_OR_RETURN(version.written_sector_count,
                           count_written_sectors(file, attributes.st_rdev));
  }
  return version;
}

// Omits chunks of zeros, since a load from a mapping allocates a hole.
Result<uint64_t> compute_content_checksum(const ImageFile& image) {
  constexpr uint64_t chunk_bytes = 64 * kibibyte;
  uint64_t checksum = 0;
  for (uint64_t offset = 0; offset < image.size_bytes; offset += chunk_bytes) {
    const off_t data_offset = lseek(image.file.get_descriptor(), offset, SEEK_DATA);
    if (data_offset < 0 && errno == ENXIO) break;
    if (data_offset > 0) offset = data_offset / chunk_bytes * chunk_bytes;
    VARVE_ASSIGN_OR_RETURN(const std::string chunk, image.read_bytes(offset, chunk_bytes));
    const ByteSpan bytes = std::as_bytes(std::span(chunk));
    if (!is_all_zero(bytes))
      checksum = compute_keyed_checksum(ChecksumKey{offset}, bytes, checksum);
  }
  return checksum;
}

// A store to a shared mapping updates the modification time only if its page is clean, so this
// cleans all pages. It must follow read_file_version, or a store between the two would hide the
// later ones. Checksums cover the file systems where that fails: those without writeback, an
// overlay, which can hide one or ignore syncs, and FUSE, which updates the time at writeback.
Status track_mapped_writes(ImageFile& image) {
  const int descriptor = image.file.get_descriptor();
  // Read-only file systems give these errors.
  if (fdatasync(descriptor) != 0 && errno != EINVAL && errno != EROFS)
    return node::make_errno_error("sync", image.file.get_path());
  struct statfs file_system{};
  if (fstatfs(descriptor, &file_system) != 0)
    return node::make_errno_error("read", image.file.get_path());
  const auto type = static_cast<uint32_t>(file_system.f_type);
  if (type == TMPFS_MAGIC || type == RAMFS_MAGIC || type == HUGETLBFS_MAGIC ||
      type == OVERLAYFS_SUPER_MAGIC || type == FUSE_SUPER_MAGIC) {
    VARVE_ASSIGN_OR_RETURN(image.content_checksum, compute_content_checksum(image));
  }
  return {};
}

// The header of the v7 format, and that of a volume label, have a checksum but no magic number.
Result<bool> has_tar_checksum(const ImageFile& image) {
  constexpr size_t header_bytes = 512, checksum_offset = 148, checksum_bytes = 8;
  VARVE_ASSIGN_OR_RETURN(std::string header, image.read_bytes(0, header_bytes));
  const std::string field = header.substr(checksum_offset, checksum_bytes);
  header.replace(checksum_offset, checksum_bytes, checksum_bytes, ' ');
  uint64_t sum = 0;
  for (const unsigned char byte : header) sum += byte;
  return std::strtoull(field.c_str(), nullptr, 8) == sum;
}

Result<bool> has_signature(const ImageFile& image, const FileFormat& format) {
  for (const auto& [offset, expected_bytes] : format.signatures) {
    VARVE_ASSIGN_OR_RETURN(
        const std::string bytes,
        image.read_bytes(offset + (offset < 0 ? image.size_bytes : 0), expected_bytes.size()));
    if (bytes == expected_bytes) return true;
  }
  return format.name == "tar" ? has_tar_checksum(image) : false;
}

// A file can have two signatures, such as a fixed VHD of a disk that starts with a qcow2 header.
Result<const FileFormat*> detect_format(const ImageFile& image, const FileFormat* expected) {
  const FileFormat* detected = nullptr;
  for (const FileFormat& format : formats) {
    VARVE_ASSIGN_OR_RETURN(const bool is_match, has_signature(image, format));
    if (is_match && (detected == nullptr || (&format == expected && format.kind != Kind::raw)))
      detected = &format;
  }
  return detected;
}

std::string suggest_fix(const FileFormat& detected) {
  const std::string raw_fix = "pass --format raw if its bytes are those of a disk";
  if (detected.kind == Kind::raw) return "it is truncated or misnamed; " + raw_fix;
  if (detected.kind == Kind::unsupported)
    return fmt::format("varve reads no disk image from {}; {}", detected.name, raw_fix);
  if (detected.is_container())
    return fmt::format("name it *{} to have it unpacked, or {}", detected.extensions[0], raw_fix);
  return fmt::format("pass --format {} to convert it, or {}", detected.name, raw_fix);
}

Status make_ambiguity_error(const ImageFile& image) {
  std::vector<std::string> options;
  for (const FileFormat& format : formats) {
    if (format.kind != Kind::disk_image) continue;
    VARVE_ASSIGN_OR_RETURN(const bool is_match, has_signature(image, format));
    if (is_match) options.push_back(fmt::format("--format {}", format.name));
  }
  return make_error(StatusCode::kInvalidArgument,
                    "{} is ambiguous: its name states no format, and a raw disk can contain the "
                    "signature of an image; pass {} to convert it, or --format raw if its bytes "
                    "are those of a disk",
                    image.description, fmt::join(options, " or "));
}

}  // namespace

Result<ImageFile> ImageFile::open(const node::Path& path) {
  if (path == "-") {
    return absl::InvalidArgumentError(
        "an image cannot be read from standard input, which is not seekable; save it to a file");
  }
  // O_NONBLOCK keeps a FIFO from blocking the open.
  VARVE_ASSIGN_OR_RETURN(node::HostFile file, node::HostFile::open(path, O_RDONLY | O_NONBLOCK));
  const std::string description = fmt::format("'{}'", path.string());
  if (!std::filesystem::is_regular_file(path) && !std::filesystem::is_block_file(path))
    return make_error(StatusCode::kInvalidArgument, "{} is not a file or a block device",
                      description);
  VARVE_ASSIGN_OR_RETURN(ImageFile image, create(std::move(file), path, description));
  if (std::filesystem::is_regular_file(path)) VARVE_RETURN_IF_ERROR(track_mapped_writes(image));
  return image;
}

Result<ImageFile> ImageFile::create(node::HostFile file, std::string name,
                                    std::string description) {
  VARVE_ASSIGN_OR_RETURN(const FileVersion version, read_file_version(file));
  return ImageFile{std::move(file),
                   version.size_bytes,
                   version.modification_time_ns,
                   version.written_sector_count,
                   std::move(name),
                   std::move(description),
                   std::nullopt};
}

Status ImageFile::check_unchanged() const {
  VARVE_ASSIGN_OR_RETURN(const FileVersion version, read_file_version(file));
  if (version.size_bytes == size_bytes && version.modification_time_ns == modification_time_ns &&
      version.written_sector_count == written_sector_count) {
    if (!content_checksum) return {};
    VARVE_ASSIGN_OR_RETURN(const uint64_t checksum, compute_content_checksum(*this));
    if (checksum == *content_checksum) return {};
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "{} was modified during the import; import it when nothing writes to it",
                    description);
}

Result<std::string> ImageFile::read_bytes(uint64_t offset, size_t length) const {
  std::string bytes(length, '\0');
  if (offset >= size_bytes) return bytes;
  const std::span existing_bytes = std::span(bytes).first(std::min(length, size_bytes - offset));
  VARVE_RETURN_IF_ERROR(file.read_at(offset, std::as_writable_bytes(existing_bytes)));
  return bytes;
}

std::string ImageFile::get_descriptor_path() const {
  return std::filesystem::canonical("/proc/self") / "fd" / std::to_string(file.get_descriptor());
}

const FileFormat* find_format_by_extension(const node::Path& name) {
  const std::string extension = absl::AsciiStrToLower(name.extension().string());
  const auto format = std::ranges::find_if(formats, [&](const FileFormat& candidate) {
    return std::ranges::count(candidate.extensions, extension) > 0;
  });
  return format == formats.end() ? nullptr : &*format;
}

Result<const FileFormat*> parse_disk_format(std::string_view name) {
  const FileFormat* format = find_format_by_extension(fmt::format("disk.{}", name));
  std::vector<std::string_view> names;
  for (const FileFormat& candidate : formats) {
    if (candidate.kind != Kind::raw && candidate.kind != Kind::disk_image) continue;
    if (&candidate == format) return format;
    names.push_back(candidate.name);
  }
  return make_error(StatusCode::kInvalidArgument, "invalid format '{}': expected one of {}", name,
                    fmt::join(names, ", "));
}

Result<FormatChoice> choose_format(const ImageFile& image, const FileFormat* declared_format) {
  const FileFormat* named = find_format_by_extension(image.name);
  VARVE_ASSIGN_OR_RETURN(const FileFormat* detected, detect_format(image, named));
  if (detected == named && detected->is_container()) return FormatChoice{*named, Basis::extension};
  if (declared_format != nullptr) {
    VARVE_ASSIGN_OR_RETURN(const bool is_match, has_signature(image, *declared_format));
    if (is_match) return FormatChoice{*declared_format, Basis::option};
    return make_error(StatusCode::kInvalidArgument, "{} is not of format={}: its contents are {}",
                      image.description, declared_format->name, detected->name);
  }
  if (named != nullptr && named != detected) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} is named as {}, but its contents are {}; {}", image.description,
                      named->name, detected->name, suggest_fix(*detected));
  }
  if (detected->is_container() || detected->kind == Kind::unsupported) {
    return make_error(StatusCode::kInvalidArgument, "the contents of {} are {}; {}",
                      image.description, detected->name, suggest_fix(*detected));
  }
  if (named == nullptr && detected->kind != Kind::raw) return make_ambiguity_error(image);
  return FormatChoice{*detected, named != nullptr ? Basis::extension : Basis::contents};
}

}  // namespace varve::cli
