#pragma once

#include "history_model/history_harness.h"

namespace varve::history {

// Applies random folds, merges, clones, images, deletions and clock steps to a HistoryHarness.
class RandomHistory : public HistoryHarness {
 public:
  explicit RandomHistory(uint64_t seed)
      : HistoryHarness(seed, tiny_page_geometry, seed % 2 == 0 ? 0 : mebibyte), random(seed) {
    retention = random.draw_one_of<Duration>({20s, 100s, 72h});
    store.latency = random.draw_one_of<Duration>({0ms, 1ms});
    store.reports_duplicates = seed % 3 == 0;
    simulator.enable_random_fault_points();
    create_disk(random.draw_one_of<uint64_t>({3, 40, 150}));
  }

  // Returns the disk that it changed, or an error if its current state differs from the model.
  Result<ModelDisk*> run_step() {
    if (disks.size() > 3) delete_disk(*random.draw_element(disks));
    ModelDisk& disk = *random.draw_element(disks);
    if (random.draw_bool(0.02)) advance_time(60s);

    if (random.draw_bool(0.7)) VARVE_RETURN_IF_ERROR(run(disk.run_merge(writer)).status());
    for (uint64_t count = random.draw_one_of<uint64_t>({0, 1, 3, 8, 30}); count > 0; --count) {
      advance_time(random.draw_one_of<Duration>({0s, 0s, 1ns, 500ms}));
      disk.add_random_entry(now.wall_time, random, 500);
    }
    VARVE_RETURN_IF_ERROR(fold_entries(disk));
    if (random.draw_bool(0.1)) VARVE_RETURN_IF_ERROR(run(disk.reopen_history()));
    if (random.draw_bool(0.05)) {
      const DiskId image_id{random.draw_below(3)};
      create_clone(disk, disk.draw_retained_sequence(random), image_id).is_image_live =
          [](DiskId id) { return id == DiskId{1}; };
    }
    VARVE_RETURN_IF_ERROR(
        run(disk.verify_map(disk.get_history().get_block_map(), disk.get_head().last_sequence)));
    return &disk;
  }

  simulator::Random random;
};

}  // namespace varve::history
