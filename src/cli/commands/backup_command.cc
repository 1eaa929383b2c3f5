#include "cli/commands/backup_command.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "cli/output.h"
#include "runtime/combinators.h"

namespace varve::cli {
namespace {

constexpr size_t max_concurrent_shard_count = 4;

Task<Result<backup::BackupState>> read_state(backup::Repository& repository, admin::Point time) {
  if (time.has_time_ns())
    co_return co_await repository.read_state_at(backup::make_time(time.time_ns()));
  backup::BackupState state;
  const Status status = co_await repository.update_state(state);
  // Its error names the newest state that can be restored.
  if (absl::IsDataLoss(status)) co_return co_await repository.read_state_at(WallTime::max());
  VARVE_CO_RETURN_IF_ERROR(status);
  co_return state;
}

}  // namespace

Task<Result<std::unique_ptr<OpenBackup>>> OpenBackup::open(BackupArguments arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(const BackupConfig config,
                            load_backup_config(arguments.config_path, arguments.key_path));
  VARVE_CO_ASSIGN_OR_RETURN(const backup::Key key, load_backup_key(config.key_path));
  auto opened = std::make_unique<OpenBackup>(config, key);
  VARVE_CO_ASSIGN_OR_RETURN(const backup::format::Settings settings,
                            co_await opened->get_shards().front()->read_settings());
  if (settings.shard_index() != 0) {
    co_return make_error(StatusCode::kInvalidArgument,
                         "'prefix' denotes shard {} of a backup; remove '{}' from it",
                         settings.shard_index(), backup::get_shard_prefix(settings.shard_index()));
  }
  opened->add_shards(backup::get_shard_count(settings));
  co_return opened;
}

OpenBackup::OpenBackup(BackupConfig config, const backup::Key& key)
    : config_(std::move(config)), key_(key) {
  add_shards(1);
}

void OpenBackup::add_shards(uint32_t shard_count) {
  while (shards_.size() < shard_count) {
    backup::S3Options options = config_.s3;
    options.prefix += backup::get_shard_prefix(shards_.size());
    repositories_.push_back(&shards_.emplace_back(std::move(options), key_).repository);
  }
}

Result<std::vector<uint32_t>> OpenBackup::select_shards(std::optional<uint32_t> shard_index) const {
  if (shard_index >= shards_.size()) {
    return make_error(StatusCode::kInvalidArgument, "--shard {} is not from 0 to {}", *shard_index,
                      shards_.size() - 1);
  }
  std::vector<uint32_t> indexes(shard_index ? 1 : shards_.size());
  std::iota(indexes.begin(), indexes.end(), shard_index.value_or(0));
  return indexes;
}

Status OpenBackup::name_shard(uint32_t shard_index, Status status) const {
  if (status.ok() || shards_.size() == 1) return status;
  return make_error(status.code(), "shard {}: {}", shard_index, status);
}

Task<Result<std::vector<backup::BackupState>>> OpenBackup::read_states(admin::Point time) {
  std::vector<backup::BackupState> states(shards_.size());
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      shards_.size(), max_concurrent_shard_count, [&](size_t index) -> Task<Status> {
        Result<backup::BackupState> state = co_await read_state(*repositories_[index], time);
        if (!state.ok()) co_return name_shard(index, state.status());
        states[index] = *std::move(state);
        co_return Status();
      }));
  backup::remove_superseded_points(states);
  co_return states;
}

prometheus::Gauge& get_saved_time_gauge(uint32_t shard_index) {
  return get_gauge("varve_backup_saved_timestamp_seconds",
                   "The time up to which the backup or the standby has a shard's writes.",
                   {{"shard", std::to_string(shard_index)}});
}

RoundMonitor::RoundMonitor(const OpenBackup& backup, uint32_t shard_index)
    : backup_(backup),
      shard_index_(shard_index),
      saved_time_(get_saved_time_gauge(shard_index)),
      failure_count_(
          get_counter("varve_backup_failed_rounds_total", "The rounds in which anything failed.")) {
  get_gauge("varve_backup_shards", "The number of shards of the backup.")
      .Set(static_cast<double>(backup.get_shards().size()));
}

void RoundMonitor::report_round(const Status& status, const backup::BackupState& state,
                                WallTime saved_time) {
  saved_time_.Set(std::chrono::duration<double>(saved_time.time_since_epoch()).count());
  if (!status.ok()) {
    failure_count_.Increment();
    spdlog::error("{}", backup_.name_shard(shard_index_, status));
  } else if (std::exchange(manifest_number_, state.header.number()) != state.header.number()) {
    spdlog::info("reached shard={} manifest={} disk_count={}", shard_index_, manifest_number_,
                 state.points.size());
  }
}

Result<std::unique_ptr<node::MetricsServer>> start_monitoring(const std::string& address) {
  spdlog::set_level(spdlog::level::info);
  if (address.empty()) return nullptr;
  // An administrator's certificate is not valid for a server, and the metrics name no disk.
  return node::MetricsServer::start(address, /*tls=*/nullptr,
                                    []() -> Task<Status> { co_return Status(); });
}

backup::ClusterAccess get_cluster_access(const Session& session) {
  return {session.runtime, session.admin, session.tls, session.config.cluster_id};
}

const backup::BackupState& get_newest_state(const std::vector<backup::BackupState>& states) {
  return *std::ranges::max_element(
      states, {}, [](const backup::BackupState& state) { return state.header.time_ns(); });
}

void print_backup_state(bool is_json, const std::vector<backup::BackupState>& states,
                        std::string_view verb, size_t disk_count) {
  const std::string time = format_time_ns(get_newest_state(states).header.time_ns());
  print_result(is_json, {{"time", time}, {"disk_count", disk_count}},
               fmt::format("{} {} disks and images as of {}", verb, disk_count, time));
}

void add_config_options(CLI::App& app, BackupArguments& arguments) {
  add_path_option(app, "config", arguments.config_path,
                  "The file with the bucket's address, credential and key path")
      ->required();
  add_path_option(app, "--key-file", arguments.key_path,
                  "The backup's key (default: key_file of the configuration)");
}

CLI::Option* add_metrics_option(CLI::App& app, std::string& address) {
  return app.add_option("--metrics", address, "Serve Prometheus metrics there")
      ->type_name("HOST:PORT");
}

CLI::Option* add_shard_option(CLI::App& app, std::optional<uint32_t>& shard_index) {
  return add_bounded_option(app, "--shard", shard_index, 0, backup::max_shard_count - 1,
                            "Only this shard, counted from 0 (default: all)");
}

}  // namespace varve::cli
