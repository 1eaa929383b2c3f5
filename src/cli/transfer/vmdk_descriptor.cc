#include "cli/transfer/vmdk_descriptor.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <boost/endian/conversion.hpp>

namespace varve::cli {
namespace {

constexpr uint64_t sector_bytes = 512;
constexpr uint64_t max_descriptor_bytes = mebibyte;  // QEMU reads no more.

Result<std::string> read_descriptor_text(const ImageFile& image) {
  VARVE_ASSIGN_OR_RETURN(const std::string header, image.read_bytes(0, sector_bytes));
  if (header.starts_with("COWD")) return std::string();
  uint64_t offset = 0;
  uint64_t length = max_descriptor_bytes;
  if (header.starts_with("KDMV")) {
    const auto* bytes = reinterpret_cast<const unsigned char*>(header.data());
    offset = boost::endian::load_little_u64(bytes + 28) * sector_bytes;
    length = std::min(length, boost::endian::load_little_u64(bytes + 36) * sector_bytes);
  }
  VARVE_ASSIGN_OR_RETURN(const std::string text, image.read_bytes(offset, length));
  return text.substr(0, text.find('\0'));
}

}  // namespace

Result<VmdkDescriptor> read_vmdk_descriptor(const ImageFile& image) {
  VARVE_ASSIGN_OR_RETURN(const std::string text, read_descriptor_text(image));
  VmdkDescriptor descriptor;
  for (const auto line : absl::StrSplit(text, absl::ByAnyChar("\r\n"))) {
    const std::vector<std::string> words =
        absl::StrSplit(line, absl::ByAnyChar(" \t=\""), absl::SkipEmpty());
    if (words.size() < 2) continue;
    const std::string& key = words[0];
    const bool is_zero = words[1].find_first_not_of("0-") == std::string::npos;
    const bool is_all_ones = words[1].find_first_not_of("fF") == std::string::npos;
    if (key == "parentCID" || key == "ddb.uuid.parent")
      descriptor.has_parent |= !is_zero && !is_all_ones;
    if (key != "RW" && key != "RDONLY" && key != "NOACCESS") continue;
    uint64_t sector_count = 0;
    if (absl::SimpleAtoi(words[1], &sector_count))
      descriptor.extent_bytes += sector_count * sector_bytes;
    const std::vector<std::string> quoted_parts = absl::StrSplit(line, '"');
    if (quoted_parts.size() > 2) descriptor.extent_paths.push_back(quoted_parts[1]);
  }
  return descriptor;
}

}  // namespace varve::cli
