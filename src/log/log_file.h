#pragma once

#include "log/frame_format.h"
#include "runtime/file_system.h"

namespace varve::log {

inline constexpr std::string_view log_file_prefix = "log-";
// Bounds the memory of a scan. It exceeds the largest frame.
inline constexpr uint64_t max_log_file_size = 128 * mebibyte;

inline std::string get_log_file_path(std::string_view directory, uint32_t file_index) {
  return fmt::format("{}/{}{:06}", directory, log_file_prefix, file_index);
}

// One reusable file of a log node. The LogFilePool holds one reference; every other is a pin.
struct LogFile : std::enable_shared_from_this<LogFile> {
  std::unique_ptr<File> file;
  uint64_t size = 0;
  LogManifestEntry contents;
  // The newest durable manifest is in this file or lists it, so the file is not free.
  bool is_listed = false;
  // It ascends with each file that this process creates, and is zero for the others.
  uint64_t creation_number = 0;

  bool is_pinned() const { return weak_from_this().use_count() > 1; }
};

// Where a batch is durable. It pins its file, which is therefore not recycled.
struct BatchLocation {
  std::shared_ptr<LogFile> file;
  uint64_t offset = 0;
};

// What a log node keeps in memory for a batch.
struct StoredBatch {
  Buffer prefix;  // The batch header and the entry records.
  BatchLocation location;
  // Repeats the header's, because prefix has left the processor's cache when it is dropped.
  uint64_t batch_size = 0;

  BatchHeader get_header() const { return ByteReader(prefix).read<BatchHeader>(); }
  // response is a SealResponse or a ReadEntriesResponse.
  void add_to_response(auto& response) const {
    const BatchHeader header = get_header();
    response.add_batch_numbers(get_value(header.batch_number));
    if (header.is_fragment()) response.add_fragment_batch_numbers(get_value(header.batch_number));
  }
};

}  // namespace varve::log
