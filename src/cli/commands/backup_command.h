#pragma once

#include "backup/cluster/cluster_access.h"
#include "backup/s3/s3_bucket.h"
#include "backup/shards.h"
#include "base/metrics.h"
#include "cli/command.h"
#include "cli/commands/backup_config.h"
#include "node/metrics_server.h"

// What the `varve backup` commands share.
namespace varve::cli {

// The arguments of each command derive from these.
struct BackupArguments {
  std::string config_path;
  std::string key_path;  // If not empty, it overrides the configuration's.
};

// The newest valid states of all shards at one time. No two have a point of one disk.
struct ShardStates {
  Status get_first_damage() const;

  std::vector<backup::BackupState> states;
  std::vector<Status> damages;  // By shard index: see backup::ValidState.
};

// The repositories of all shards of a backup.
class OpenBackup {
 public:
  // Reads the number of shards from the bucket.
  static Task<Result<std::unique_ptr<OpenBackup>>> open(BackupArguments arguments);
  OpenBackup(BackupConfig config, const backup::Key& key);

  void add_shards(uint32_t shard_count);
  const std::vector<backup::Repository*>& get_shards() const { return repositories_; }
  // Returns shard_index, or without it the indexes of all shards.
  Result<std::vector<uint32_t>> select_shards(std::optional<uint32_t> shard_index) const;
  // Adds the shard to the message of an error, if there are several.
  Status name_shard(uint32_t shard_index, Status status) const;

  // Returns the state of each shard at time, or its newest one.
  Task<Result<ShardStates>> read_states(admin::Point time = {});

 private:
  struct Shard {
    Shard(backup::S3Options options, const backup::Key& key, uint32_t shard_index)
        : bucket(Runtime::get_current(), std::move(options)),
          repository(bucket, key, shard_index) {}

    backup::S3Bucket bucket;
    backup::Repository repository;
  };

  BackupConfig config_;
  backup::Key key_;
  std::deque<Shard> shards_;
  std::vector<backup::Repository*> repositories_;
};

// Reports the rounds of one shard, of `run` or of `restore --follow`, in the log and the metrics.
class RoundMonitor {
 public:
  RoundMonitor(const OpenBackup& backup, uint32_t shard_index);

  void report_round(const Status& status, const backup::BackupState& state, WallTime saved_time);

 private:
  const OpenBackup& backup_;
  uint32_t shard_index_;
  prometheus::Gauge& saved_time_;
  prometheus::Counter& failure_count_;
  uint64_t manifest_number_ = 0;
};

prometheus::Gauge& get_saved_time_gauge(uint32_t shard_index);
// Also enables the log. The result is null if address is empty.
Result<std::unique_ptr<node::MetricsServer>> start_monitoring(const std::string& address);

backup::ClusterAccess get_cluster_access(const Session& session);
// Returns the state whose manifest is the newest.
const backup::BackupState& get_newest_state(const std::vector<backup::BackupState>& states);
void print_backup_state(bool is_json, const backup::BackupState& state, std::string_view verb,
                        size_t disk_count);

void add_config_options(CLI::App& app, BackupArguments& arguments);
CLI::Option* add_metrics_option(CLI::App& app, std::string& address);
CLI::Option* add_shard_option(CLI::App& app, std::optional<uint32_t>& shard_index);

void add_backup_inspection_commands(CommandLine& command_line, CLI::App& group);
void add_backup_restore_commands(CommandLine& command_line, CLI::App& group);

}  // namespace varve::cli
