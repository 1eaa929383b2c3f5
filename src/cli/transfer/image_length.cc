#include "cli/transfer/image_length.h"

#include <boost/endian/conversion.hpp>

#include "cli/transfer/compressed_cluster.h"

namespace varve::cli {
namespace {

using boost::endian::order;

constexpr uint64_t sector_bytes = 512;

template <order byte_order, size_t size>
uint64_t load_integer(const std::string& bytes, size_t offset) {
  return boost::endian::endian_load<uint64_t, size, byte_order>(
      reinterpret_cast<const unsigned char*>(bytes.data() + offset));
}

uint64_t get_mbr_end(const std::string& header) {
  if (header.substr(510, 2) != "\x55\xaa") return 0;
  uint64_t end_sector = 0;
  for (size_t offset = 446; offset < 510; offset += 16) {
    // The boot sector of a file system has the same signature, and code in place of the status.
    if ((header[offset] & 0x7f) != 0) return 0;
    const char type = header[offset + 4];
    if (type == 0 || type == '\xee') continue;  // Unused, or protective of a GPT.
    end_sector = std::max(end_sector, load_integer<order::little, 4>(header, offset + 8) +
                                          load_integer<order::little, 4>(header, offset + 12));
  }
  return end_sector * sector_bytes;
}

Result<uint64_t> read_raw_size(const ImageFile& image) {
  VARVE_ASSIGN_OR_RETURN(const std::string header, image.read_bytes(0, 4 * sector_bytes));
  // A GPT header names the sector of its backup, which is the last.
  for (const uint64_t logical_sector_bytes : {512, 1024, 2048, 4096}) {
    VARVE_ASSIGN_OR_RETURN(const std::string gpt,
                           image.read_bytes(logical_sector_bytes, sector_bytes));
    if (gpt.starts_with("EFI PART"))
      return (load_integer<order::little, 8>(gpt, 32) + 1) * logical_sector_bytes;
  }
  const std::string ext4_superblock = header.substr(2 * sector_bytes);
  const uint64_t block_shift = load_integer<order::little, 4>(ext4_superblock, 24);
  if (ext4_superblock.substr(56, 2) == "\x53\xef" && block_shift <= 6)
    return load_integer<order::little, 4>(ext4_superblock, 4) * (kibibyte << block_shift);
  return get_mbr_end(header);
}

// The two-level cluster table of qcow and qcow2, whose header QEMU has validated.
struct QcowLayout {
  explicit QcowLayout(const std::string& header) : is_version_1(header[7] == 1) {
    l1_offset = load_integer<order::big, 8>(header, 40);
    if (is_version_1) {
      cluster_bits = load_integer<order::big, 1>(header, 32);
      l2_bytes = uint64_t{8} << header[33];
      l1_bytes = 8 * divide_rounding_up(load_integer<order::big, 8>(header, 24),
                                        l2_bytes / 8 << cluster_bits);
      return;
    }
    cluster_bits = load_integer<order::big, 4>(header, 20);
    l2_bytes = uint64_t{1} << cluster_bits;
    l1_bytes = 8 * load_integer<order::big, 4>(header, 36);
    const bool has_subclusters = header[7] == 3 && (header[79] & 0x10) != 0;
    if (has_subclusters) l2_entry_bytes = 16;
    is_zstd = header[7] == 3 && (header[79] & 0x08) != 0;
  }

  // Returns zero unless l2_entry is that of a compressed cluster.
  Result<uint64_t> find_compressed_end(const ImageFile& image, uint64_t l2_entry) const {
    const uint64_t flag_index = is_version_1 ? 63 : 62;
    if ((l2_entry >> flag_index & 1) == 0) return 0;
    const uint64_t offset_limit = uint64_t{1} << ((is_version_1 ? 63 : 70) - cluster_bits);
    const uint64_t offset = l2_entry % offset_limit;
    const uint64_t length = l2_entry % (uint64_t{1} << flag_index) / offset_limit;
    if (is_version_1) return offset + length;
    // qcow2 counts sectors, and the file need not fill the last one.
    const uint64_t end = (offset / sector_bytes + length + 1) * sector_bytes;
    if (end <= image.size_bytes || offset >= image.size_bytes) return end;
    VARVE_ASSIGN_OR_RETURN(const std::string bytes,
                           image.read_bytes(offset, image.size_bytes - offset));
    return has_whole_compressed_cluster(bytes, is_zstd, uint64_t{1} << cluster_bits)
               ? image.size_bytes
               : end;
  }

  bool is_version_1;
  bool is_zstd = false;
  uint64_t cluster_bits = 0;
  uint64_t l1_offset = 0;
  uint64_t l1_bytes = 0;
  uint64_t l2_bytes = 0;
  uint64_t l2_entry_bytes = 8;
};

// A missing table reads as unallocated clusters, and the zeros that replace the missing end of a
// compressed cluster inflate without an error.
Result<uint64_t> read_qcow_size(const ImageFile& image) {
  VARVE_ASSIGN_OR_RETURN(const std::string header, image.read_bytes(0, sector_bytes));
  const QcowLayout layout(header);
  uint64_t end = layout.l1_offset + layout.l1_bytes;
  if (end > image.size_bytes) return end;
  VARVE_ASSIGN_OR_RETURN(const std::string l1, image.read_bytes(layout.l1_offset, layout.l1_bytes));
  for (size_t l1_position = 0; l1_position < l1.size(); l1_position += 8) {
    // The first byte of an entry holds flags.
    const uint64_t l2_offset = load_integer<order::big, 7>(l1, l1_position + 1);
    if (l2_offset == 0) continue;
    end = std::max(end, l2_offset + layout.l2_bytes);
    VARVE_ASSIGN_OR_RETURN(const std::string l2, image.read_bytes(l2_offset, layout.l2_bytes));
    for (size_t position = 0; position < l2.size(); position += layout.l2_entry_bytes) {
      VARVE_ASSIGN_OR_RETURN(
          const uint64_t cluster_end,
          layout.find_compressed_end(image, load_integer<order::big, 8>(l2, position)));
      end = std::max(end, cluster_end);
    }
  }
  return end;
}

// A missing grain table reads as unallocated grains. A COWD extent appends its tables, and an
// seSparse extent reserves a region for them. QEMU itself checks that region of a KDMV extent.
Result<uint64_t> read_vmdk_size(const ImageFile& image) {
  constexpr uint64_t sesparse_magic = 0xcafebabe, cowd_table_bytes = 16 * kibibyte;
  VARVE_ASSIGN_OR_RETURN(const std::string header, image.read_bytes(0, sector_bytes));
  if (load_integer<order::little, 8>(header, 0) == sesparse_magic) {
    const uint64_t first_table_sector = load_integer<order::little, 8>(header, 144);
    return (first_table_sector + load_integer<order::little, 8>(header, 152)) * sector_bytes;
  }
  if (!header.starts_with("COWD")) return 0;
  const uint64_t directory_offset = load_integer<order::little, 4>(header, 20) * sector_bytes;
  const uint64_t directory_bytes = load_integer<order::little, 4>(header, 24) * 4;
  uint64_t end = directory_offset + directory_bytes;
  if (end > image.size_bytes) return end;
  VARVE_ASSIGN_OR_RETURN(const std::string directory,
                         image.read_bytes(directory_offset, directory_bytes));
  for (size_t position = 0; position < directory.size(); position += 4) {
    const uint64_t table_sector = load_integer<order::little, 4>(directory, position);
    if (table_sector != 0) end = std::max(end, table_sector * sector_bytes + cowd_table_bytes);
  }
  return end;
}

}  // namespace

Result<uint64_t> read_required_size(const ImageFile& image, const FileFormat& format) {
  if (format.name == "raw") return read_raw_size(image);
  if (format.name.starts_with("qcow")) return read_qcow_size(image);
  if (format.name == "vmdk") return read_vmdk_size(image);
  // Every structure of a VHDX is a multiple of 1 MiB.
  return format.name == "vhdx" ? align_up(image.size_bytes, mebibyte) : 0;
}

}  // namespace varve::cli
