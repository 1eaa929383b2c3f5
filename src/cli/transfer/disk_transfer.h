#pragma once

#include "cli/session.h"
#include "cli/transfer/image_source.h"

// Pipelined copies between files and disks over NBD. They skip zeros, and continue on another node
// when theirs fails.
namespace varve::cli {

// Copies source onto the disk, which is empty and has the same size.
Task<Status> upload_image(Session& session, ImageSource& source, std::string disk_name);

struct ExportSummary {
  uint64_t sequence = 0;
  uint64_t size_bytes = 0;
};

// Resolves version to a sequence number and copies that state. output_path is replaced only when
// the copy is complete and durable; "-" is standard output.
Task<Result<ExportSummary>> export_disk(Session& session, admin::Version version,
                                        node::Path output_path);

}  // namespace varve::cli
