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

// Relative paths in the file start at its directory. key_path, unless it is empty, overrides the
// file's.
Result<BackupConfig> load_backup_config(const node::Path& path, const node::Path& key_path = {});
// Adds key_path to the configuration at path. Fails if that names another key.
Status record_key_path(const node::Path& path, const node::Path& key_path);
Result<backup::Key> load_backup_key(const node::Path& path);

}  // namespace varve::cli
