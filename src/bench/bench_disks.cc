#include "bench/bench_disks.h"

#include <absl/strings/match.h>

#include <random>

#include "runtime/combinators.h"

namespace varve::bench {
namespace {

constexpr Duration image_poll_interval = 200ms;
constexpr size_t max_folded_disk_count = 128;
constexpr const char* image_infix = "-image";
constexpr const char* source_suffix = "-source";

std::string get_image_name(const BenchOptions& options, uint32_t image_index) {
  return fmt::format("bench-{}{}{}", *options.seed, image_infix, image_index);
}

// Applies one Change per max_disks_per_change disks; add_disk(change, disk) adds a disk to it.
template <typename Function>
Task<Status> apply_in_batches(control::AdminClient& admin, std::vector<DiskPlan> disks,
                              Function add_disk) {
  admin::Change change;
  for (size_t index = 0; index < disks.size(); ++index) {
    add_disk(change, disks[index]);
    if ((index + 1) % control::max_disks_per_change != 0 && index + 1 < disks.size()) continue;
    VARVE_CO_RETURN_IF_ERROR((co_await admin.apply_change(std::exchange(change, {}))).status());
  }
  co_return Status();
}

admin::NewDisk& add_new_disk(admin::Change& change, const std::string& name) {
  admin::NewDisk& disk = *change.mutable_create_disks()->add_disks();
  disk.set_name(name);
  return disk;
}

void add_deleted_disk(admin::Change& change, const DiskPlan& disk) {
  change.mutable_delete_disks()->add_names(disk.name);
  change.mutable_delete_disks()->set_is_forced(true);
}

Task<Status> wait_for_images(BenchContext& context, const BenchOptions& options) {
  const MonotonicTime deadline = context.runtime.get_monotonic_time() + options.failure_timeout;
  for (uint32_t image_index = 0; image_index < *options.image_count;) {
    const Status status =
        (co_await context.admin.describe_disk(get_image_name(options, image_index))).status();
    if (status.ok()) {
      ++image_index;
      continue;
    }
    if (!absl::IsNotFound(status) || context.runtime.get_monotonic_time() > deadline)
      co_return status;
    co_await sleep_for(image_poll_interval);
  }
  co_return Status();
}

// A timeline is the cheapest query that makes the owner fold its stream.
Task<Status> fold_disk(control::AdminClient& admin, std::string name) {
  admin::Query query;
  query.mutable_read_timeline()->mutable_range()->set_name(std::move(name));
  query.mutable_read_timeline()->set_bucket_count(1);
  co_return (co_await admin.run_query(std::move(query))).status();
}

}  // namespace

std::vector<DiskPlan> plan_disks(const BenchOptions& options) {
  std::vector<DiskPlan> disks;
  for (uint32_t index = options.shard_index; index < options.disk_count;
       index += options.shard_count) {
    if (*options.image_count == 0) {
      disks.push_back({fmt::format("bench-{}-{}", *options.seed, index), index});
    } else {
      const uint32_t image_index = index % *options.image_count;
      disks.push_back({fmt::format("{}-{}", get_image_name(options, image_index), index), index,
                       get_image_content(options, image_index)});
    }
  }
  return disks;
}

std::vector<DiskPlan> plan_image_sources(const BenchOptions& options) {
  std::vector<DiskPlan> sources(*options.image_count);
  for (uint32_t index = 0; index < sources.size(); ++index)
    sources[index] = {get_image_name(options, index) + source_suffix, index};
  return sources;
}

std::optional<std::string> find_image_source_name(const std::string& disk_name) {
  if (!absl::StrContains(disk_name, image_infix) || disk_name.ends_with(source_suffix))
    return std::nullopt;
  return disk_name.substr(0, disk_name.rfind('-')) + source_suffix;
}

Task<Status> create_image_sources(BenchContext& context, const BenchOptions& options) {
  return apply_in_batches(context.admin, plan_image_sources(options),
                          [&options](admin::Change& change, const DiskPlan& source) {
                            add_new_disk(change, source.name).set_size_bytes(options.disk_size);
                          });
}

Task<Status> create_images(BenchContext& context, const BenchOptions& options) {
  return apply_in_batches(context.admin, plan_image_sources(options),
                          [&options](admin::Change& change, const DiskPlan& source) {
                            admin::NewDisk& image =
                                add_new_disk(change, get_image_name(options, source.disk_index));
                            image.set_is_image(true);
                            image.mutable_version()->set_name(source.name);
                          });
}

Task<Status> create_disks(BenchContext& context, const BenchOptions& options) {
  VARVE_CO_RETURN_IF_ERROR(co_await wait_for_images(context, options));
  co_return co_await apply_in_batches(
      context.admin, plan_disks(options), [&options](admin::Change& change, const DiskPlan& plan) {
        admin::NewDisk& disk = add_new_disk(change, plan.name);
        if (*options.image_count == 0) {
          disk.set_size_bytes(options.disk_size);
        } else {
          disk.mutable_version()->set_name(
              get_image_name(options, plan.disk_index % *options.image_count));
        }
      });
}

Task<Status> fold_disks(BenchContext& context, const BenchOptions& options) {
  std::vector<DiskPlan> disks;
  std::ranges::sample(plan_disks(options), std::back_inserter(disks), max_folded_disk_count,
                      std::mt19937_64(*options.seed));
  co_return co_await for_each_concurrently(disks.size(), disks.size(), [&](size_t index) {
    return fold_disk(context.admin, disks[index].name);
  });
}

Task<Status> delete_disks(BenchContext& context, const BenchOptions& options) {
  VARVE_CO_RETURN_IF_ERROR(
      co_await apply_in_batches(context.admin, plan_disks(options), add_deleted_disk));
  if (options.shard_index != 0) co_return Status();
  VARVE_CO_RETURN_IF_ERROR(
      co_await apply_in_batches(context.admin, plan_image_sources(options), add_deleted_disk));
  co_return co_await apply_in_batches(
      context.admin, plan_image_sources(options),
      [&options](admin::Change& change, const DiskPlan& source) {
        change.mutable_delete_disks()->add_names(get_image_name(options, source.disk_index));
        change.mutable_delete_disks()->set_is_image(true);
      });
}

}  // namespace varve::bench
