#pragma once

#include "backup/encryption.h"
#include "backup/s3/s3_client.h"
#include "node/host_files.h"

namespace varve::cli {

// The file that says how to reach a backup. All other settings are in the bucket.
struct BackupConfig {
  backup::S3Options s3;
  node::Path key_path;
};

// Relative paths in the file start at its directory.
Result<BackupConfig> load_backup_config(const node::Path& path);
Result<backup::Key> load_backup_key(const node::Path& path);

}  // namespace varve::cli
