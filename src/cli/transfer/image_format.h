#pragma once

#include <vector>

#include "cli/process.h"

// Identifies the format of an image file by its name and by its signature. QEMU's own probe is not
// used, because it opens the files that an image refers to.
namespace varve::cli {

// An open file that is, or contains, a disk image.
struct ImageFile {
  // Accepts a regular file or a block device.
  static Result<ImageFile> open(const node::Path& path);
  static Result<ImageFile> create(node::HostFile file, std::string name, std::string description);

  // Fails if the file's size or modification time has changed since it was opened, or its
  // content_checksum, or if this host has written to the block device.
  Status check_unchanged() const;
  // Bytes beyond the end of the file read as zeros.
  Result<std::string> read_bytes(uint64_t offset, size_t length) const;
  // A path by which a child process opens this very file, even if it is unlinked.
  std::string get_descriptor_path() const;

  node::HostFile file;
  uint64_t size_bytes = 0;
  int64_t modification_time_ns = 0;
  uint64_t written_sector_count = 0;  // Of a block device.
  std::string name;                   // Only its extension matters.
  std::string description;            // For messages, with quotes: 'disk.raw' in 'debian.tar'
  // Only of a file in memory, whose modification time misses stores to a shared mapping.
  std::optional<uint64_t> content_checksum;
};

struct FileFormat {
  enum class Kind { raw, disk_image, compressed, archive, unsupported };
  struct Signature {
    int64_t offset = 0;  // From the end of the file, if negative.
    std::string_view bytes;
  };

  bool is_container() const { return kind == Kind::compressed || kind == Kind::archive; }

  std::string_view name;  // Of QEMU's driver, or of the program that decompresses it.
  Kind kind;
  std::vector<std::string_view> extensions;
  std::vector<Signature> signatures;  // Alternatives.
};

struct FormatChoice {
  enum class Basis { option, extension, contents };

  const FileFormat& format;
  Basis basis;
};

// Returns null if the extension states no format, as ".img" does.
const FileFormat* find_format_by_extension(const node::Path& name);
// Accepts raw and the formats of disk images.
Result<const FileFormat*> parse_disk_format(std::string_view name);

// Refuses a signature that neither the file's name nor declared_format confirms, since a guest can
// write any bytes to a raw disk. declared_format, which may be null, is that of the disk image
// inside any containers.
Result<FormatChoice> choose_format(const ImageFile& image, const FileFormat* declared_format);

}  // namespace varve::cli
