#pragma once

// Names, creates and deletes the disks and images of a run. The names derive from the seed, so that
// shards and `varve bench check` need no other coordination. Options are resolved.

#include "bench/bench_context.h"
#include "bench/driver_pool.h"

namespace varve::bench {

// The disks of the shard.
std::vector<DiskPlan> plan_disks(const BenchOptions& options);
// The disks from which the images are made; disk_index is the index of the image.
std::vector<DiskPlan> plan_image_sources(const BenchOptions& options);
// For a clone, returns the source disk of its image.
std::optional<std::string> find_image_source_name(const std::string& disk_name);

Task<Status> create_image_sources(BenchContext& context, const BenchOptions& options);
Task<Status> create_images(BenchContext& context, const BenchOptions& options);
// First waits, up to options.failure_timeout, for the images that shard 0 creates.
Task<Status> create_disks(BenchContext& context, const BenchOptions& options);
// Has the streams of a sample of the disks fold now, instead of after their fold delay.
Task<Status> fold_disks(BenchContext& context, const BenchOptions& options);
// Shard 0 also deletes the images and their sources.
Task<Status> delete_disks(BenchContext& context, const BenchOptions& options);

}  // namespace varve::bench
