#include "cli/transfer/image_validation.h"

#include <absl/strings/str_replace.h>

#include <boost/endian/conversion.hpp>

#include "cli/output.h"
#include "cli/transfer/image_length.h"
#include "cli/transfer/image_references.h"
#include "cli/transfer/vmdk_descriptor.h"

namespace varve::cli {
namespace {

using Basis = FormatChoice::Basis;

constexpr size_t header_bytes = 512;

Status make_reference_error(const ImageFile& image, std::string_view reference) {
  return make_error(StatusCode::kFailedPrecondition,
                    "{} refers to {}, whose data would be copied into the image; pass "
                    "--follow-references if you trust it, or --format raw if its bytes are those "
                    "of a disk",
                    image.description, reference);
}

Status check_size(const ImageFile& image, uint64_t required_bytes,
                  std::string_view suggested_fix = "") {
  if (required_bytes <= image.size_bytes) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "{} is truncated: it has {} bytes, and its metadata describes {}{}",
                    image.description, image.size_bytes, required_bytes, suggested_fix);
}

// QEMU opens a VMDK's extents together with their descriptor, which is a text file, or is embedded
// behind a header whose capacity is zero.
Status check_vmdk_has_no_extents(const ImageFile& image) {
  VARVE_ASSIGN_OR_RETURN(const std::string header, image.read_bytes(0, header_bytes));
  const bool has_capacity = header.substr(12, 8) != std::string(8, '\0');
  if (header.starts_with("COWD") || (header.starts_with("KDMV") && has_capacity)) return {};
  return make_reference_error(image, "extents in other files");
}

// info is the output of `qemu-img info`.
Status check_vmdk_descriptor(const ImageFile& image, const Json& info) {
  VARVE_ASSIGN_OR_RETURN(const VmdkDescriptor descriptor, read_vmdk_descriptor(image));
  // QEMU ignores the name under which a single sparse file lists itself.
  if (!check_vmdk_has_no_extents(image).ok()) {
    for (const std::string& extent_path : descriptor.extent_paths)
      VARVE_RETURN_IF_ERROR(check_reference(image, extent_path));
  }
  if (descriptor.has_parent && !info.contains("backing-filename")) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} is a differencing VMDK that does not name its parent's file; merge it "
                      "into its parent first",
                      image.description);
  }
  const uint64_t readable_bytes = info["virtual-size"];
  if (descriptor.extent_bytes <= readable_bytes) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "the extents of {} have {} bytes, of which QEMU reads {}: it skips extents "
                    "such as RDONLY and ZERO; convert it to one file first",
                    image.description, descriptor.extent_bytes, readable_bytes);
}

// QEMU ignores the parent of a differencing VHD, and reads its blocks as zeros.
Status check_vhd_footer(const ImageFile& image) {
  constexpr char fixed_type = 2, differencing_type = 4;
  VARVE_ASSIGN_OR_RETURN(const std::string footer,
                         image.read_bytes(image.size_bytes - header_bytes, header_bytes));
  if (!footer.starts_with("conectix")) {
    return make_error(StatusCode::kInvalidArgument, "{} is truncated: it lacks the footer of a VHD",
                      image.description);
  }
  VARVE_ASSIGN_OR_RETURN(const std::string header, image.read_bytes(0, header_bytes));
  if (footer[63] == fixed_type && header.starts_with("conectix")) {
    return make_error(
        StatusCode::kInvalidArgument,
        "{} is a fixed VHD whose disk starts with another VHD, which QEMU would read instead; "
        "remove its last {} bytes, and pass --format raw",
        image.description, header_bytes);
  }
  if (footer[63] != differencing_type) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "{} is a differencing VHD; merge it into its parent first", image.description);
}

// QEMU ignores the other segments of a DMG, and reads their uncompressed chunks as zeros.
Status check_dmg_trailer(const ImageFile& image) {
  VARVE_ASSIGN_OR_RETURN(const std::string trailer,
                         image.read_bytes(image.size_bytes - header_bytes, header_bytes));
  const uint32_t segment_count =
      boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(trailer.data()) + 60);
  if (segment_count <= 1) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "{} is one segment of a DMG with segment_count={}; join them with "
                    "`hdiutil convert` first",
                    image.description, segment_count);
}

// Returns where the uncompressed data of a range of the disk ends in its file. map is the output of
// `qemu-img map`.
uint64_t find_mapped_end(const Json& map, uint64_t range_start, uint64_t range_end) {
  uint64_t end = 0;
  for (const Json& extent : map) {
    const uint64_t start = extent["start"];
    if (start < range_start || start >= range_end) continue;
    if (extent["depth"] != 0 || extent["data"] != true || !extent.contains("offset")) continue;
    end = std::max(end, extent["offset"].get<uint64_t>() + extent["length"].get<uint64_t>());
  }
  return end;
}

// Runs qemu-img on one image, and validates its reports.
class QemuImageValidator {
 public:
  QemuImageValidator(const ImageFile& image, const FormatChoice& choice, bool follows_references,
                     std::vector<ImageFile>& referenced_files)
      : image_(image),
        choice_(choice),
        follows_references_(follows_references),
        referenced_files_(referenced_files) {}

  Status validate_image() const {
    if (choice_.format.name == "vpc") VARVE_RETURN_IF_ERROR(check_vhd_footer(image_));
    if (choice_.format.name == "dmg") VARVE_RETURN_IF_ERROR(check_dmg_trailer(image_));
    if (choice_.format.name == "vmdk" && !follows_references_)
      VARVE_RETURN_IF_ERROR(check_vmdk_has_no_extents(image_));
    // Unlike the other commands, this one opens no backing file or data file.
    VARVE_ASSIGN_OR_RETURN(const Json info, run_qemu_img("info"));
    if (info.value("encrypted", false)) {
      return make_error(StatusCode::kInvalidArgument,
                        "{} is encrypted; decrypt it with `qemu-img convert` first",
                        image_.description);
    }
    const Json details = info.value("/format-specific/data"_json_pointer, Json::object());
    if (!follows_references_ && info.contains("backing-filename"))
      return make_reference_error(image_, "the backing file " + info["backing-filename"].dump());
    if (!follows_references_ && details.contains("data-file"))
      return make_reference_error(image_, "the data file " + details["data-file"].dump());
    if (info.contains("backing-filename"))
      VARVE_RETURN_IF_ERROR(check_reference(image_, info["backing-filename"]));
    if (details.contains("data-file"))
      VARVE_RETURN_IF_ERROR(check_data_file_reference(image_, details["data-file"]));
    if (choice_.format.name == "vmdk") VARVE_RETURN_IF_ERROR(check_vmdk_descriptor(image_, info));

    constexpr int has_only_leaks = 3, format_has_no_check = 63;
    // Lazy reference counts are outdated after a crash of QEMU, and a read does not use them.
    const bool has_outdated_counts = info.value("dirty-flag", false) &&
                                     details.value("lazy-refcounts", false) &&
                                     !details.value("corrupt", false);
    if (!has_outdated_counts) {
      VARVE_RETURN_IF_ERROR(
          run_qemu_img("check", {0, has_only_leaks, format_has_no_check}).status());
    }
    VARVE_RETURN_IF_ERROR(check_data_files(details));
    if (!info.contains("full-backing-filename")) return {};
    return validate_referenced_file(info["full-backing-filename"],
                                    info.value("backing-filename-format", ""), std::nullopt);
  }

 private:
  Result<Json> run_qemu_img(const std::string& command,
                            const std::set<int>& success_exit_codes = {0}) const {
    const std::string file_name = get_qemu_file_name(image_, choice_.format, follows_references_);
    const Result<std::string> output =
        run_program({"qemu-img", command, "--output=json", file_name}, success_exit_codes);
    if (absl::IsUnknown(output.status())) {
      const std::string error =
          absl::StrReplaceAll(output.status().message(), {{file_name, image_.name}});
      return make_error(StatusCode::kInvalidArgument,
                        "{} is truncated, damaged, in use or not of format={}: {}",
                        image_.description, choice_.format.name, error.substr(0, error.find('\n')));
    }
    VARVE_RETURN_IF_ERROR(output.status());
    Json report = Json::parse(output->empty() ? "{}" : *output, nullptr, false);
    if (!report.is_discarded()) return report;
    return make_error(StatusCode::kInternal, "`qemu-img {}` printed no JSON for {}", command,
                      image_.description);
  }

  Status check_vmdk_extents(const Json& extents, const Json& map) const {
    uint64_t start = 0;
    for (const Json& extent : extents) {
      const uint64_t end = start + extent["virtual-size"].get<uint64_t>();
      VARVE_RETURN_IF_ERROR(
          validate_referenced_file(extent["filename"], "raw", find_mapped_end(map, start, end)));
      const std::string type = extent.value("format", "");
      if (type.ends_with("SPARSE")) {
        const ImageFile& file = referenced_files_.back();
        VARVE_ASSIGN_OR_RETURN(const uint64_t table_end, read_required_size(file, choice_.format));
        VARVE_RETURN_IF_ERROR(check_size(file, table_end));
      }
      start = end;
    }
    return {};
  }

  Status check_data_files(const Json& details) const {
    VARVE_ASSIGN_OR_RETURN(const Json map, run_qemu_img("map"));
    if (choice_.format.name == "vmdk" && !check_vmdk_has_no_extents(image_).ok())
      return check_vmdk_extents(details.value("extents", Json::array()), map);
    const uint64_t mapped_end = find_mapped_end(map, 0, UINT64_MAX);
    VARVE_ASSIGN_OR_RETURN(const uint64_t table_end, read_required_size(image_, choice_.format));
    VARVE_RETURN_IF_ERROR(check_size(image_, table_end));
    if (details.contains("data-file"))
      return validate_referenced_file(details["data-file"], "raw", mapped_end);
    return check_size(image_, mapped_end);
  }

  // A whole disk has no required_bytes, since it may be shorter than its overlay; its own metadata
  // gives its size. On success, the file is last in referenced_files_.
  Status validate_referenced_file(const std::string& path, const std::string& format_name,
                                  std::optional<uint64_t> required_bytes) const {
    // QEMU has opened the reference, but replaces bytes that are not UTF-8 in its reports.
    if (!node::is_existing_path(path)) return make_unverifiable_reference_error(image_, path);
    VARVE_ASSIGN_OR_RETURN(ImageFile image, ImageFile::open(path));
    const Result<FormatChoice> result =
        choose_format(image, parse_disk_format(format_name).value_or(nullptr));
    if (absl::IsInvalidArgument(result.status()) && format_name.empty()) {
      // QED can record only the format raw, and qcow none.
      return make_error(StatusCode::kInvalidArgument,
                        "{} does not state the format of its backing file {}, whose name does not "
                        "confirm its contents; {}",
                        image_.description, image.description,
                        choice_.format.name == "qcow2"
                            ? "record it with `qemu-img rebase -u -F FORMAT -b`"
                            : "if that file is an image and not a raw disk, merge both with "
                              "`qemu-img convert` first");
    }
    VARVE_RETURN_IF_ERROR(result.status());
    const FormatChoice& choice = *result;
    if (!required_bytes && choice.format.kind == FileFormat::Kind::raw) {
      VARVE_ASSIGN_OR_RETURN(required_bytes, read_required_size(image, choice.format));
    }
    VARVE_RETURN_IF_ERROR(check_size(image, required_bytes.value_or(0)));
    VARVE_RETURN_IF_ERROR(
        cli::validate_image(image, choice, /*follows_references=*/true, referenced_files_));
    referenced_files_.push_back(std::move(image));
    return {};
  }

  const ImageFile& image_;
  const FormatChoice& choice_;
  bool follows_references_;
  std::vector<ImageFile>& referenced_files_;
};

}  // namespace

std::string get_qemu_file_name(const ImageFile& image, const FileFormat& format,
                               bool follows_references) {
  // Relative backing files and extents resolve against the directory of the file.
  const bool needs_path = follows_references && node::is_existing_path(image.file.get_path());
  const std::string path = needs_path ? std::filesystem::absolute(image.file.get_path()).string()
                                      : image.get_descriptor_path();
  const char* protocol = std::filesystem::is_block_file(path) ? "host_device" : "file";
  Json options{{"driver", format.name}, {"file", {{"driver", protocol}, {"filename", path}}}};
  if (!follows_references) options["backing"] = nullptr;
  // QEMU otherwise cuts the VHDs of VirtualBox and Azure down to whole cylinders.
  if (format.name == "vpc") options["force_size_calc"] = "current_size";
  return "json:" + options.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Status validate_image(const ImageFile& image, const FormatChoice& choice, bool follows_references,
                      std::vector<ImageFile>& referenced_files) {
  if (choice.format.kind != FileFormat::Kind::raw)
    return QemuImageValidator(image, choice, follows_references, referenced_files).validate_image();
  if (choice.basis == Basis::option) return {};
  VARVE_ASSIGN_OR_RETURN(const uint64_t required_bytes, read_required_size(image, choice.format));
  return check_size(image, required_bytes, "; --format raw imports it as it is");
}

}  // namespace varve::cli
