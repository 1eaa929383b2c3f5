#pragma once

#include <memory>

#include "base/buffer.h"
#include "node/host_files.h"

namespace varve::cli {

// Receives the bytes of `disk export`, in any order. A range that is not written is zero.
class ExportOutput {
 public:
  virtual ~ExportOutput() = default;

  virtual Status write_at(uint64_t offset, Buffer data) = 0;
  // No later write starts below end_offset.
  virtual Status complete_prefix(uint64_t /*end_offset*/) { return {}; }
  virtual Status commit(uint64_t size_bytes) = 0;
};

// "-" is standard output. Any other path gets a sparse file, which only commit puts in its place.
Result<std::unique_ptr<ExportOutput>> open_export_output(const node::Path& path);

}  // namespace varve::cli
