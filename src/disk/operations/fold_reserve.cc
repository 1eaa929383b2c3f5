#include "disk/operations/fold_reserve.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/safety_rule.h"
#include "disk/catalog/catalog.h"
#include "disk/protocol/owner_protocol.h"
#include "runtime/combinators.h"

namespace varve::disk {
namespace {

constexpr Duration poll_interval = 500ms;
constexpr size_t max_concurrent_probe_count = 128;
// The controller begins a takeover after orphan_timeout.
constexpr int orphan_timeout_multiple = 3;

Task<std::set<StreamId>> find_failed_owners(ServerContext& context,
                                            const CatalogSnapshot& catalog) {
  std::set<StreamId> failed_ids;
  for (const VersionedDisk& disk : catalog.disks) {
    const StreamId id{disk.value.owner_stream_id()};
    if (catalog.streams.contains(id)) failed_ids.insert(id);
  }
  const std::vector owner_ids(failed_ids.begin(), failed_ids.end());
  const auto probe_owner = [&](size_t index) -> Task<Status> {
    const StreamId id = owner_ids[index];
    const log::StreamRecord& stream = catalog.streams.at(id).value;
    if (stream.is_fenced()) co_return Status();
    const Result<ProbeResponse> probe =
        co_await probe_stream(context, id, stream, DiskId{}, context.options.owner_timeout);
    if (probe.ok() && probe->is_stream_alive()) failed_ids.erase(id);
    co_return Status();
  };
  (co_await for_each_concurrently(owner_ids.size(), max_concurrent_probe_count, probe_owner))
      .IgnoreError();
  co_return failed_ids;
}

// Returns the name of a disk that may have unfolded writes of a former or a failed owner.
Task<Result<std::optional<std::string>>> find_unrecovered_disk(ServerContext& context) {
  VARVE_CO_ASSIGN_OR_RETURN(const CatalogSnapshot catalog, co_await read_catalog(context.meta));
  const std::set<StreamId> failed_ids = co_await find_failed_owners(context, catalog);
  for (const VersionedDisk& disk : catalog.disks) {
    const DiskRecord& record = disk.value;
    if (!record.fenced_streams().empty() || failed_ids.contains(StreamId{record.owner_stream_id()}))
      co_return std::optional(record.name());
  }
  co_return std::optional<std::string>();
}

}  // namespace

Task<Status> wait_for_folds_of_failed_owners(ServerContext& context) {
  const MonotonicTime deadline =
      context.get_deadline(orphan_timeout_multiple * context.options.orphan_timeout);
  while ((context.store.is_full() || context.store.awaits_nodes_with_space()) &&
         is_rule_enforced("disk.restore_leaves_fold_reserve")) {
    VARVE_CO_ASSIGN_OR_RETURN(const std::optional<std::string> name,
                              co_await find_unrecovered_disk(context));
    if (!name) break;
    if (context.runtime.get_monotonic_time() >= deadline) {
      // The disk may belong to another project than the caller's.
      spdlog::warn("refusing a change to leave space for the unfolded writes of disk={}", *name);
      co_return absl::FailedPreconditionError(
          "the cluster is full, and the last writes of a disk need its remaining space, since "
          "their server failed; retry once they are folded, or free space");
    }
    co_await sleep_for(poll_interval);
  }
  co_return Status();
}

}  // namespace varve::disk
