#include "cli/commands/backup_command.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "cli/output.h"
#include "runtime/combinators.h"

namespace varve::cli {
namespace {

constexpr size_t max_concurrent_shard_count = 4;

// The shards begin one after another, so a time can precede only some. Those were empty then.
Task<Result<backup::BackupState>> read_initial_state(backup::Repository& repository,
                                                     WallTime time) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto manifest, co_await repository.read_manifest(1));
  if (backup::make_time(manifest.message.header().time_ns()) < time)
    co_return absl::OutOfRangeError("the state has expired");
  backup::BackupState state;
  VARVE_CO_RETURN_IF_ERROR(state.apply_manifest(manifest));
  co_return state;
}

}  // namespace

Status ShardStates::get_first_damage() const {
  Status status;
  for (const Status& damage : damages) status.Update(damage);
  return status;
}

Task<Result<std::unique_ptr<OpenBackup>>> OpenBackup::open(BackupArguments arguments) {
  VARVE_CO_ASSIGN_OR_RETURN(const BackupConfig config,
                            load_backup_config(arguments.config_path, arguments.key_path));
  VARVE_CO_ASSIGN_OR_RETURN(const backup::Key key, load_backup_key(config.key_path));
  auto opened = std::make_unique<OpenBackup>(config, key);
  VARVE_CO_ASSIGN_OR_RETURN(const backup::format::Header header,
                            co_await opened->get_shards().front()->read_last_header());
  opened->add_shards(backup::get_shard_count(header.settings()));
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
    repositories_.push_back(
        &shards_.emplace_back(std::move(options), key_, shards_.size()).repository);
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

Task<Result<ShardStates>> OpenBackup::read_states(admin::Point point) {
  const WallTime time = point.has_time_ns() ? backup::make_time(point.time_ns()) : WallTime::max();
  ShardStates result;
  result.states.resize(shards_.size());
  result.damages.resize(shards_.size());
  std::vector<Status> range_errors;
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      shards_.size(), max_concurrent_shard_count, [&](size_t index) -> Task<Status> {
        backup::Repository& repository = *repositories_[index];
        Result<backup::ValidState> valid = co_await repository.read_valid_state_at(time);
        const Status status = name_shard(index, valid.ok() ? valid->damage : valid.status());
        if (valid.ok()) result.states[index] = std::move(valid->state);
        if (backup::is_invalid_object_error(status)) {
          result.damages[index] = status;
          co_return Status();
        }
        if (!absl::IsOutOfRange(status)) co_return status;
        range_errors.push_back(status);
        Result<backup::BackupState> state = co_await read_initial_state(repository, time);
        if (!state.ok()) co_return is_transient_error(state.status()) ? state.status() : status;
        result.states[index] = *std::move(state);
        co_return Status();
      }));
  if (range_errors.size() == shards_.size()) co_return range_errors.front();
  backup::remove_superseded_points(result.states);
  co_return result;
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

void print_backup_state(bool is_json, const backup::BackupState& state, std::string_view verb,
                        size_t disk_count) {
  const std::string time = format_time_ns(state.header.time_ns());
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
