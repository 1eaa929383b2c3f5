#include "gc/reference_checker.h"

#include "gc/gc_protocol.h"
#include "runtime/combinators.h"

namespace varve::gc {

namespace {
constexpr size_t hashes_per_check = 4096;
constexpr size_t max_concurrent_search_count = 128;
// Proving an absence takes requests to every node, so the checks of a walk end after this many.
constexpr uint64_t max_missing_object_count = 256;
}  // namespace

void ReferenceChecker::add_mark(const Hash& hash) {
  sink_.add_mark(hash);
  if (scope_.partitions[store::get_partition(hash)]) unchecked_hashes_.push_back(hash);
}

Task<> ReferenceChecker::flush_if_full() {
  co_await sink_.flush_if_full();
  if (unchecked_hashes_.size() >= hashes_per_check) co_await check_objects();
}

Task<> ReferenceChecker::check_objects() {
  const std::vector<Hash> hashes = std::exchange(unchecked_hashes_, {});
  if (hashes.empty() || !scope_.error.ok() || missing_object_count_ >= max_missing_object_count) {
    co_return;
  }
  const std::vector<bool> is_stored =
      co_await find_stored_objects(scope_.context, scope_.table, hashes);
  std::vector<Hash> unlocated_hashes;
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (!is_stored[index]) unlocated_hashes.push_back(hashes[index]);
  }
  scope_.error.Update(co_await for_each_concurrently(
      unlocated_hashes.size(), max_concurrent_search_count,
      [&](size_t index) { return search_all_nodes(unlocated_hashes[index]); }));
}

// A get finds the copies of fallback nodes and of objects that move, and proves absence as for a
// client.
Task<Status> ReferenceChecker::search_all_nodes(Hash hash) {
  const std::vector<Hash> hashes{hash};
  Status status = (co_await scope_.store.get_many(hashes, store::CachePolicy::verify)).status();
  // retain stores the object again if this node's cache has its last copy.
  if (is_damage(status) && scope_.store.find_cached(hash) &&
      (co_await scope_.store.retain(hashes, scope_.epoch)).ok()) {
    VARVE_CO_RETURN_IF_ERROR(co_await scope_.store.record_durable_offsets());
    status = (co_await scope_.store.get_many(hashes, store::CachePolicy::verify)).status();
  }
  if (!is_damage(status)) co_return status;
  ++missing_object_count_;
  damaged_partitions_.set(store::get_partition(hash));
  co_return Status();
}

Task<GcFinding> ReferenceChecker::finish() {
  co_await check_objects();
  GcFinding finding;
  finding.set_missing_object_count(missing_object_count_);
  if (missing_object_count_ > 0) {
    *finding.mutable_damaged_partitions() = to_partition_list(damaged_partitions_);
  }
  if (!scope_.error.ok()) finding.set_check_error(fmt::format("{}", scope_.error));
  co_return finding;
}

}  // namespace varve::gc
