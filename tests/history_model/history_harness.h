#pragma once

#include "history_model/model_disk.h"
#include "simulator/simulator.h"
#include "support/memory_object_store.h"
#include "support/status_matchers.h"

namespace varve::history {

// ModelDisks in a MemoryObjectStore, with a cluster time that the test sets.
struct HistoryHarness {
  explicit HistoryHarness(uint64_t seed = 1, PageGeometry geometry = tiny_page_geometry,
                          uint64_t cache_bytes = mebibyte)
      : simulator(seed), context(store, cache_bytes, geometry) {}

  template <typename T>
  T run(Task<T> task) {
    return simulator.run(std::move(task));
  }
  void advance_time(Duration duration) {
    now.wall_time += duration;
    now.uptime += duration;
  }

  ModelDisk& create_disk(uint64_t block_count, HistoryOptions options = tiny_history_options) {
    return adopt_disk(
        run(ModelDisk::create_empty(context, block_count * block_size, now, writer, options)));
  }
  ModelDisk& create_clone(ModelDisk& source, SequenceNumber sequence, DiskId image_id = {}) {
    return adopt_disk(run(source.create_clone(sequence, now, writer, image_id)));
  }
  ModelDisk& adopt_disk(Result<std::unique_ptr<ModelDisk>> disk) {
    VARVE_CHECK(disk.ok(), "cannot create a disk: {}", disk.status());
    return *disks.emplace_back(*std::move(disk));
  }
  void delete_disk(const ModelDisk& disk) {
    std::erase_if(disks, [&](const auto& other) { return other.get() == &disk; });
  }

  // Queues one write of contents that no other call uses.
  void write_blocks(ModelDisk& disk, uint64_t first_block, uint64_t block_count) {
    disk.add_write(now.wall_time, first_block * block_size, block_count * block_size,
                   std::exchange(next_content_id, next_content_id + block_count));
  }
  Status fold_entries(ModelDisk& disk) { return run(disk.fold_entries(now, retention)); }
  Status run_maintenance(ModelDisk& disk) { return run(disk.run_maintenance(now, retention)); }
  Status verify_all_disks() {
    for (const auto& disk : disks) VARVE_RETURN_IF_ERROR(run(disk->verify_history(store)));
    return {};
  }

  simulator::Simulator simulator;
  MemoryObjectStore store;
  HistoryContext context;
  store::ObjectWriter writer{store, GcEpoch{}};
  meta::ClusterTime now{WallTime(1'800'000'000s), 1000s};
  Duration retention = 72h;
  uint64_t next_content_id = uint64_t{1} << 32;
  std::vector<std::unique_ptr<ModelDisk>> disks;
};

inline const std::vector<LayerReference>& get_layers(const ModelDisk& disk) {
  return disk.get_history().get_block_map().get_stack().layers;
}

}  // namespace varve::history
