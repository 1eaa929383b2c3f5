#pragma once

#include "backup/backup_writer.h"
#include "backup/memory_bucket.h"
#include "backup/memory_cluster.h"
#include "backup/restore.h"
#include "backup/verification.h"
#include "simulator/random.h"

namespace varve::backup {

// A source, its backup, and checks that start from the bucket and the key alone.
struct BackupFixture {
  static constexpr Duration keep = 72h;
  static constexpr Duration index_interval = 24h;
  static constexpr PackWriterOptions pack_options{.max_pack_size = 64 * kibibyte};
  static constexpr Key key{std::byte{7}};

  // One `backup run`.
  struct Process {
    explicit Process(BackupFixture& fixture)
        : repository(fixture.bucket, key), writer({&repository}, 0, fixture.source, pack_options) {}

    Repository repository;
    BackupWriter writer;
  };

  explicit BackupFixture(uint64_t seed = 1, bool uses_locks = false)
      : simulator(seed), random(seed) {
    format::Settings settings;
    settings.set_backup_id(seed);
    settings.set_cluster_id(source.cluster_id);
    settings.set_interval_ns(Duration(30s).count());
    settings.set_keep_ns(keep.count());
    settings.set_index_interval_ns(index_interval.count());
    settings.set_uses_locks(uses_locks);
    const Status status = simulator.run(Repository(bucket, key).initialize(settings));
    VARVE_CHECK(status.ok(), "{}", status);
    restart_process();
  }

  void restart_process() { process = std::make_unique<Process>(*this); }
  Status run_round(bool waits_for_all = true) {
    return simulator.run(process->writer.run_round(waits_for_all));
  }
  Status run_daily_rounds(int day_count, bool waits_for_all = true) {
    for (int count = 0; count < day_count; ++count) {
      simulator.run_for(index_interval + 1min);
      VARVE_RETURN_IF_ERROR(run_round(waits_for_all));
    }
    return {};
  }

  std::string draw_bytes(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random.draw_word());
    return bytes;
  }
  MemorySource::Disk& add_filled_disk(const std::string& name, uint64_t block_count,
                                      const std::string& group_name = "") {
    MemorySource::Disk& disk = source.add_disk(name, block_count * block_size, group_name);
    source.write_bytes(disk, 0, draw_bytes(block_count * block_size));
    return disk;
  }
  void write_block(MemorySource::Disk& disk, uint64_t address) {
    source.write_bytes(disk, address * block_size, draw_bytes(block_size));
  }

  void damage_object(const std::string& object_key) {
    const Buffer& contents = *bucket.objects.at(object_key).front().contents;
    contents.data()[contents.size() / 2] ^= std::byte{1};
  }

  Result<BackupState> read_state(WallTime time = WallTime::max()) {
    return simulator.run(Repository(bucket, key).read_state_at(time));
  }
  Status restore_all(MemoryTarget& target, const BackupState& state) {
    Repository repository(bucket, key);
    RestorePlan plan = plan_restore(state);
    plan.images = list_images({&state, 1});
    VARVE_RETURN_IF_ERROR(simulator.run(run_restore(repository, target, select_images(plan))));
    VARVE_RETURN_IF_ERROR(simulator.run(run_restore(repository, target, plan)));
    return simulator.run(restore_projects(target, state.project_list));
  }

  // Checks that target has exactly the points of state.
  Status check_target(const MemoryTarget& target, const BackupState& state) const {
    if (target.disks.size() != state.points.size())
      return make_error(StatusCode::kInternal, "the target has {} disks", target.disks.size());
    for (const auto& [id, point] : state.points) {
      const std::string& name = point.disk().name();
      if (target.disks.at(name).contents !=
          source.disks.at(id).states.at(point.sequence()).contents)
        return make_error(StatusCode::kInternal, "disk '{}' has wrong contents", name);
    }
    return {};
  }
  Status check_restore(WallTime time = WallTime::max()) {
    VARVE_ASSIGN_OR_RETURN(const BackupState state, read_state(time));
    MemoryTarget target;
    VARVE_RETURN_IF_ERROR(restore_all(target, state));
    return check_target(target, state);
  }
  // Also checks that the backup has each disk's last state.
  Status check_latest_restore() {
    VARVE_ASSIGN_OR_RETURN(const BackupState state, read_state());
    for (const auto& [id, disk] : source.disks) {
      const auto point = state.points.find(id);
      if (point == state.points.end()
              ? !disk.is_deleted
              : disk.is_deleted || point->second.sequence() + 1 != disk.states.size())
        return make_error(StatusCode::kInternal, "disk_id={} is not up to date", id);
    }
    return check_restore();
  }
  Result<VerificationReport> run_verification() {
    Repository repository(bucket, key);
    return simulator.run(verify_backup(repository, /*is_full=*/true));
  }
  // Restores the state of each manifest that has not expired.
  Status check_every_manifest() {
    VARVE_ASSIGN_OR_RETURN(const format::Header header, read_header());
    Repository repository(bucket, key);
    for (uint64_t number = header.first_number(); number <= header.number(); ++number) {
      VARVE_ASSIGN_OR_RETURN(const auto manifest, simulator.run(repository.read_manifest(number)));
      VARVE_RETURN_IF_ERROR(check_restore(make_time(manifest.message.header().time_ns())));
    }
    VARVE_ASSIGN_OR_RETURN(const VerificationReport report, run_verification());
    return report.problems.empty() ? Status() : absl::DataLossError(report.problems.front());
  }
  Result<format::Header> read_header() {
    VARVE_ASSIGN_OR_RETURN(const BackupState state, read_state());
    return state.header;
  }

  simulator::Simulator simulator;
  simulator::Random random;
  MemoryBucket bucket{simulator};
  MemorySource source;
  std::unique_ptr<Process> process;
};

}  // namespace varve::backup
