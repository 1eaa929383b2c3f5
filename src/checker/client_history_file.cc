// The file format of ClientHistory: see docs/formats/checker.md.

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <filesystem>
#include <fstream>

#include "base/checksum.h"
#include "base/encoding.h"
#include "checker/client_history.h"

namespace varve::checker {
namespace {

struct FileHeader {
  static constexpr uint32_t expected_magic = 0x48435256;  // "VRCH"
  static constexpr uint32_t current_version = 1;

  uint32_t magic = expected_magic;
  uint32_t version = current_version;
  uint64_t run_seed = 0;
  uint64_t record_count = 0;
  uint32_t names_size = 0;
  uint32_t checksum = 0;  // Of the whole file, with this field zero.
};

uint32_t compute_file_checksum(FileHeader header, std::string_view names,
                               std::span<const OperationRecord> records) {
  header.checksum = 0;
  uint32_t checksum = compute_crc32c(to_bytes(names), compute_crc32c(get_object_bytes(header)));
  for (const OperationRecord& record : records) {
    checksum = compute_crc32c(get_object_bytes(record), checksum);
  }
  return checksum;
}

Status make_file_error(const std::string& path, std::string_view problem) {
  return make_error(StatusCode::kInvalidArgument, "history file path={} {}", path, problem);
}

Status validate_header(const FileHeader& header, const std::string& path) {
  if (header.magic != FileHeader::expected_magic) return make_file_error(path, "has a wrong magic");
  if (header.version != FileHeader::current_version) {
    return make_file_error(path, fmt::format("has unsupported version={}", header.version));
  }
  std::error_code error;
  const uint64_t file_size = std::filesystem::file_size(path, error);
  if (error || header.record_count > file_size ||
      file_size !=
          sizeof(header) + header.names_size + header.record_count * sizeof(OperationRecord)) {
    return make_file_error(path, "is truncated or has trailing bytes");
  }
  return {};
}

}  // namespace

Status ClientHistory::write_to_file(const std::string& path) const {
  const std::string names = absl::StrJoin(disk_names_, "\n");
  FileHeader header{.run_seed = run_seed_,
                    .record_count = records_.size(),
                    .names_size = static_cast<uint32_t>(names.size())};
  header.checksum = compute_file_checksum(header, names, records_);
  std::ofstream file(path, std::ios::binary);
  file << to_string_view(get_object_bytes(header)) << names
       << to_string_view(std::as_bytes(std::span(records_)));
  file.close();
  return file ? Status() : make_file_error(path, "cannot be written");
}

Result<ClientHistory> ClientHistory::read_from_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  FileHeader header;
  if (!file.read(reinterpret_cast<char*>(&header), sizeof(header))) {
    return make_file_error(path, "cannot be read or has no header");
  }
  VARVE_RETURN_IF_ERROR(validate_header(header, path));
  ClientHistory history(header.run_seed);
  std::string names(header.names_size, '\0');
  history.records_.resize(header.record_count);
  file.read(names.data(), header.names_size);
  file.read(reinterpret_cast<char*>(history.records_.data()),
            static_cast<std::streamsize>(header.record_count * sizeof(OperationRecord)));
  if (!file || header.checksum != compute_file_checksum(header, names, history.records_)) {
    return make_file_error(path, "has a wrong checksum");
  }
  for (const auto name : absl::StrSplit(names, '\n', absl::SkipEmpty())) {
    history.add_disk(std::string(name));
  }
  for (const OperationRecord& record : history.records_) {
    if (record.kind == RecordKind::attach) ++history.attachment_count_;
    if (record.disk_index >= history.disk_names_.size() ||
        record.attachment_index >= history.attachment_count_) {
      return make_file_error(path, "has a record of an undeclared disk or attachment");
    }
  }
  return history;
}

Result<ClientHistory> ClientHistory::read_from_files(const std::vector<std::string>& paths) {
  if (paths.empty()) return make_error(StatusCode::kInvalidArgument, "no history file was given");
  VARVE_ASSIGN_OR_RETURN(ClientHistory merged, read_from_file(paths.front()));
  for (const std::string& path : std::span(paths).subspan(1)) {
    VARVE_ASSIGN_OR_RETURN(const ClientHistory history, read_from_file(path));
    VARVE_RETURN_IF_ERROR(merged.merge(history));
  }
  return merged;
}

}  // namespace varve::checker
