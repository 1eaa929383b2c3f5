#include "sim_harness/random_node_options.h"

namespace varve {
namespace {

uint64_t draw_kibibytes(simulator::Random& random, std::initializer_list<uint64_t> counts) {
  return random.draw_one_of(counts) * kibibyte;
}

void draw_log_options(simulator::Random& random, log::LogNodeOptions& log) {
  log.directory = "/data/log";
  log.capacity_bytes = draw_kibibytes(random, {8192, 65536});
  log.min_file_size = 64 * kibibyte;
  log.max_file_size = draw_kibibytes(random, {64, 512});
  log.max_frame_size = draw_kibibytes(random, {16, 64});
  log.maintenance_interval = random.draw_one_of<Duration>({300ms, 2s});
  log.idle_timeout = random.draw_one_of<Duration>({2s, 30s});
}

void draw_store_options(simulator::Random& random, store::StoreNodeOptions& store) {
  store::LocalStoreOptions& local = store.local_store;
  local.directories = {"/data/store"};
  local.capacity_limit_bytes = gibibyte;
  local.min_pack_size = local.max_pack_size = draw_kibibytes(random, {64, 256, 2048});
  local.max_commit_size = local.max_io_size = local.scheduler.step_size =
      draw_kibibytes(random, {16, 64});
  local.memtable_entry_count = random.draw_one_of({32, 256, 65536});
  local.max_pack_list_change_count = local.memtable_entry_count / 32;
  local.index_shard_count = random.draw_one_of({1, 2});
  local.index_cache_bytes = draw_kibibytes(random, {16, 1024});
  // In 64 KiB, most filters of runs and of marks are paged.
  store.index.memory_bytes = draw_kibibytes(random, {0, 64});
  store.index.segment_page_count = random.draw_one_of({1, 256});
  store.index.min_delegated_read_count = random.draw_one_of({1, 32});
  local.cleanup_delay = random.draw_one_of<Duration>({100ms, 3s});
  store.write_mark_interval = random.draw_one_of<Duration>({1s, 10s});
  store.repair_step_hash_count = random.draw_one_of({128, 65536});
  store.repair_batch_hash_count = random.draw_one_of({8, 256});
}

void draw_disk_options(simulator::Random& random, disk::DiskServerOptions& disk) {
  disk.fold_threshold_bytes = draw_kibibytes(random, {32, 128, 1024});
  disk.max_unfolded_bytes = disk.fold_threshold_bytes * random.draw_one_of({2, 8});
  disk.max_fold_delay = random.draw_one_of<Duration>({200ms, 1s, 10s});
  disk.owner_timeout = random.draw_one_of<Duration>({150ms, 400ms});
  disk.orphan_timeout = random.draw_one_of<Duration>({1s, 5s});
  disk.idle_release_delay = random.draw_one_of<Duration>({500ms, 10s});
  disk.min_stored_write_size = draw_kibibytes(random, {4, 8, 256});
  disk.min_streamed_bytes = 0;
  disk.history_cache_bytes = draw_kibibytes(random, {32, 4096});
  disk.history.max_overlay_update_count = random.draw_one_of({8, 64, 1024});
  disk.history.max_overlay_chunk_count = random.draw_one_of({2, 8});
  disk.history.min_hashes_per_chunk_page = 2;
  disk.stream.max_batch_size = draw_kibibytes(random, {8, 1024});
  disk.stream.max_batch_delay = random.draw_one_of<Duration>({0ms, 1ms, 5ms});
  disk.stream.pipeline_depth = random.draw_one_of({1, 2, 8});
  disk.stream.arena_chunk_size = 64 * kibibyte;
  disk.stream.min_hedge_delay = random.draw_one_of<Duration>({1ms, 10ms});
  disk.stream.idle_mark_delay = random.draw_one_of<Duration>({50ms, 1s});
  disk.stream.min_coded_batch_size = draw_kibibytes(random, {0, 4, 32});
  disk.stream.max_read_size = draw_kibibytes(random, {8, 1024});
}

void draw_control_options(simulator::Random& random, control::ControlPlaneOptions& control) {
  control.policy.allow_purge = true;
  control.log_page_entry_count = random.draw_one_of({50, 32768});
  control.controller.orphan_recovery_interval = random.draw_one_of<Duration>({500ms, 2s});
  control.controller.version_check_interval = random.draw_one_of<Duration>({1s, 4s, 8s});
  control.gc.schedule.is_automatic = random.draw_bool(0.5);
  control.gc.min_epoch_interval = random.draw_one_of<Duration>({500ms, 3s});
  control.gc.marks_per_batch = random.draw_one_of({16, 4096});
  control.gc.schedule.max_interval = control.gc.schedule.min_interval;
  control.controller.failure_detector.lost_after = random.draw_one_of<Duration>({4s, 5min, 5min});
}

}  // namespace

node::NodeOptions draw_node_options(simulator::Random& random) {
  node::NodeOptions options{.cluster_id = "simulation"};
  // A small cache does not hide a block that the store has lost.
  options.object_cache_bytes = draw_kibibytes(random, {64, 64, 4096});
  options.clock.sample_interval = 2s;
  options.devices = {{.directory = "/data", .has_log = true, .has_store = true}};
  options.clock.uptime_persist_interval = 200ms;
  options.clock.max_unpersisted_uptime = 400ms;
  draw_log_options(random, options.log);
  draw_store_options(random, options.store);
  draw_disk_options(random, options.disk);
  draw_control_options(random, options.control);
  if (random.draw_bool(0.6)) options.control.controller.block_layout = store::BlockLayout::stripes;
  options.store_client.min_stripe_block_count = random.draw_one_of({1, 1, 8});
  return options;
}

}  // namespace varve
