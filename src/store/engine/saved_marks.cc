#include "store/engine/saved_marks.h"

#include <numeric>

#include "base/safety_rule.h"
#include "runtime/combinators.h"
#include "runtime/cross_thread.h"

namespace varve::store {

namespace {

constexpr size_t words_per_partition_set = partition_count / 64;
constexpr size_t sweep_counter_count = 3;
constexpr uint64_t filter_bits_per_object = 10;
// If filters are paged, the marks that wait for them take this fraction of the memory for marks.
constexpr uint64_t pending_mark_divisor = 4;
constexpr size_t max_concurrent_load_count = 16;

// Returns the partitions whose filters do not fit in max_bytes.
PartitionSet select_paged_partitions(std::span<const uint64_t> block_counts,
                                     const PartitionSet& preferred_partitions, uint64_t max_bytes) {
  uint64_t free_block_count = max_bytes / sizeof(BloomFilter::Block);
  if (std::reduce(block_counts.begin(), block_counts.end()) <= free_block_count) return {};
  free_block_count -= free_block_count / pending_mark_divisor;
  PartitionSet paged_partitions;
  for (const bool is_preferred : {true, false}) {
    for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
      if (preferred_partitions[partition] != is_preferred) continue;
      paged_partitions[partition] = block_counts[partition] > free_block_count;
      if (!paged_partitions[partition]) free_block_count -= block_counts[partition];
    }
  }
  return paged_partitions;
}

void append_partitions(const PartitionSet& partitions, std::vector<uint64_t>& words) {
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    if (partition % 64 == 0) words.push_back(0);
    words.back() |= uint64_t{partitions[partition]} << (partition % 64);
  }
}

PartitionSet decode_partitions(MarkFile::Words words) {
  PartitionSet partitions;
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    partitions[partition] = (words[partition / 64] >> (partition % 64) & 1) != 0;
  }
  return partitions;
}

// Each loop prefetches what the next one reads, so that the cache misses of a slice overlap.
[[gnu::always_inline]] inline void insert_marks(MarkFile::Words marks, MarkFilters& filters) {
  constexpr size_t slice_mark_count = 32;
  const auto get_filter = [&](uint64_t mark) -> auto& {
    return filters[get_partition(Mark{mark})];
  };
  for (size_t first = 0; first < marks.size(); first += slice_mark_count) {
    const MarkFile::Words rest = marks.subspan(first);
    const MarkFile::Words slice = rest.first(std::min(slice_mark_count, rest.size()));
    for (const uint64_t mark : slice) __builtin_prefetch(&get_filter(mark));
    for (const uint64_t mark : slice) {
      if (const auto& filter = get_filter(mark)) filter->prefetch(Mark{mark});
    }
    for (const uint64_t mark : slice) {
      if (auto& filter = get_filter(mark)) filter->insert(Mark{mark});
    }
  }
}

// Unmapping gigabytes of filters would occupy the event loop.
Task<> release_subscription(std::shared_ptr<Subscription> subscription) {
  co_await run_in_worker([owned = std::move(subscription)]() mutable {
    return std::exchange(owned, nullptr).use_count();
  });
}

}  // namespace

Task<MarkFilters> allocate_filters(std::vector<uint64_t> block_counts, uint64_t salt) {
  return run_in_worker([block_counts = std::move(block_counts), salt] {
    MarkFilters filters(block_counts.size());
    for (size_t index = 0; index < filters.size(); ++index) {
      if (block_counts[index] > 0) filters[index].emplace(block_counts[index], salt);
    }
    return filters;
  });
}

Task<> SavedMarks::load() {
  const auto visit_record = std::bind_front(&SavedMarks::load_record, this);
  const Status status = co_await file_.load(visit_record);
  if (!subscription_ || !(status.ok() || absl::IsDataLoss(status))) {
    subscription_.reset();
    paged_filters_.clear();
    if (!absl::IsNotFound(status)) file_.discard();
  }
  file_.start_writing();
}

Task<bool> SavedMarks::load_record(MarkRecordKind kind, MarkFile::Words words) {
  if (kind != MarkRecordKind::subscription) {
    const bool is_completion = kind == MarkRecordKind::completion;
    const Status status = co_await (is_completion ? paged_filters_.write_all_marks()
                                                  : paged_filters_.wait_for_capacity());
    co_return status.ok() && apply_record(kind, words);
  }
  const bool has_preference = words.size() == 1 + 2 * words_per_partition_set;
  if (words.size() != 1 + words_per_partition_set && !has_preference) co_return false;
  co_return co_await create_subscription(
      GcEpoch{words.front()}, decode_partitions(words.subspan(1)),
      has_preference ? decode_partitions(words.last(words_per_partition_set)) : PartitionSet());
}

Task<bool> SavedMarks::create_subscription(GcEpoch epoch, PartitionSet partitions,
                                           PartitionSet preferred_partitions) {
  if (epoch <= ended_epoch_) co_return false;
  auto subscription = std::make_shared<Subscription>();
  subscription->epoch = epoch;
  subscription->id = SubscriptionId{Runtime::get_current().get_random()};
  subscription->partitions = partitions;
  std::vector<uint64_t> block_counts(partition_count);
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    if (!partitions[partition]) continue;
    block_counts[partition] = BloomFilter::compute_block_count(
        index_.estimate_entry_count(partition), filter_bits_per_object);
  }
  subscription->block_counts = block_counts;
  const uint64_t max_bytes = compute_max_memory_bytes();
  // No mark of an earlier subscription may reach the new filters.
  if (subscription_) releases_.spawn(release_subscription(std::move(subscription_)));
  const PartitionSet paged_partitions = co_await paged_filters_.create_filters(
      block_counts, select_paged_partitions(block_counts, preferred_partitions, max_bytes),
      subscription->get_salt(), max_bytes / pending_mark_divisor);
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    if (paged_partitions[partition]) block_counts[partition] = 0;
    subscription->filter_bytes += block_counts[partition] * sizeof(BloomFilter::Block);
  }
  subscription->filters =
      co_await allocate_filters(std::move(block_counts), subscription->get_salt());
  if (epoch <= ended_epoch_) co_return false;
  subscription_ = std::move(subscription);
  co_return true;
}

bool SavedMarks::apply_record(MarkRecordKind kind, MarkFile::Words words) {
  if (!subscription_) return false;
  switch (kind) {
    case MarkRecordKind::marks:
      run_vectorized<insert_marks>(words, subscription_->filters);
      paged_filters_.add_marks(words);
      return true;
    case MarkRecordKind::end_marker:
      subscription_->finished_task_ids.insert(MarkTaskId{words.front()});
      return true;
    case MarkRecordKind::completion:
      subscription_->is_complete = true;
      return true;
    case MarkRecordKind::sweep_progress:
      if (words.size() != sweep_counter_count + 2 * words_per_partition_set) return false;
      subscription_->sweep_progress = {words[0], words[1], words[2],
                                       decode_partitions(words.subspan(sweep_counter_count)),
                                       decode_partitions(words.last(words_per_partition_set))};
      return true;
    default:
      return false;
  }
}

void SavedMarks::apply_and_append(MarkRecordKind kind, MarkFile::Words words) {
  VARVE_CHECK(apply_record(kind, words), "a new mark record of kind={} is invalid", kind);
  file_.append(kind, words);
}

void SavedMarks::end_cycle(GcEpoch epoch) {
  ended_epoch_ = std::max(ended_epoch_, epoch);
  if (!subscription_ || subscription_->epoch > epoch) return;
  releases_.spawn(release_subscription(std::move(subscription_)));
  paged_filters_.clear();
  file_.discard();
  if (paged_filters_.has_file() &&
      space_.get_usage().object_count * filter_bits_per_object / 8 <= compute_max_memory_bytes()) {
    releases_.spawn(paged_filters_.remove_file());
  }
}

uint64_t SavedMarks::compute_max_memory_bytes() const {
  const StoreUsage usage = space_.get_usage();
  return compute_index_budget(index_options_, usage.capacity_bytes, usage.object_count).mark_bytes;
}

Status SavedMarks::check_epoch(GcEpoch epoch) const {
  if (subscription_ && subscription_->epoch == epoch) return {};
  if (epoch <= ended_epoch_) {
    return make_error(StatusCode::kAborted, "the cycle of epoch={} has ended", epoch);
  }
  return make_error(StatusCode::kFailedPrecondition, "the store has no subscription for epoch={}",
                    epoch);
}

Status SavedMarks::check_id(SubscriptionId id) const {
  // The end marker of a task that began before a restart would confirm marks that are lost.
  if (subscription_ && loader_.empty() &&
      (subscription_->id == id || !is_rule_enforced("store.restart_ends_running_tasks"))) {
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition, "subscription_id={} has ended", id);
}

Task<Result<std::shared_ptr<const Subscription>>> SavedMarks::subscribe(
    GcEpoch epoch, PartitionSet partitions, PartitionSet preferred_partitions) {
  co_await wait_until_loaded();
  const Semaphore::Permit lock = co_await subscribe_mutex_.acquire();
  const bool is_new = !subscription_ || subscription_->epoch < epoch;
  if (is_new && co_await create_subscription(epoch, partitions, preferred_partitions)) {
    std::vector words{get_value(epoch)};
    append_partitions(partitions, words);
    if (!paged_filters_.is_empty()) append_partitions(preferred_partitions, words);
    file_.restart();
    file_.append(MarkRecordKind::subscription, words);
  }
  VARVE_CO_RETURN_IF_ERROR(check_epoch(epoch));
  co_return subscription_;
}

Task<Status> SavedMarks::add_marks(SubscriptionId id, MarkFile::Words marks) {
  VARVE_CO_RETURN_IF_ERROR(check_id(id));
  // A late repetition of a task adds nothing, and worker threads now read the filters.
  if (!subscription_->is_complete) apply_and_append(MarkRecordKind::marks, marks);
  VARVE_CO_RETURN_IF_ERROR(co_await paged_filters_.wait_for_capacity());
  co_return co_await file_.wait_for_capacity();
}

Task<Status> SavedMarks::finish_task(SubscriptionId id, MarkTaskId task_id) {
  VARVE_CO_RETURN_IF_ERROR(check_id(id));
  apply_and_append(MarkRecordKind::end_marker, std::array{get_value(task_id)});
  co_return co_await file_.wait_until_durable();
}

Task<Status> SavedMarks::complete_marks(GcEpoch epoch, std::vector<MarkTaskId> task_ids) {
  co_await wait_until_loaded();
  VARVE_CO_RETURN_IF_ERROR(check_epoch(epoch));
  std::erase_if(task_ids,
                [&](MarkTaskId id) { return subscription_->finished_task_ids.contains(id); });
  // The marks of an unfinished task may be the only ones of a reachable object.
  if (!task_ids.empty() && is_rule_enforced("store.sweep_requires_end_markers")) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "epoch={} lacks the end markers of task_count={}", epoch, task_ids.size());
  }
  // The sweep reads only the file.
  if (is_rule_enforced("store.completion_writes_paged_marks")) {
    VARVE_CO_RETURN_IF_ERROR(co_await paged_filters_.write_all_marks());
    VARVE_CO_RETURN_IF_ERROR(check_epoch(epoch));
  }
  apply_and_append(MarkRecordKind::completion, std::array{get_value(epoch)});
  co_return co_await file_.wait_until_durable();
}

void SavedMarks::prefetch_mark(Mark mark) const {
  if (!subscription_) return;
  if (const auto& filter = subscription_->filters[get_partition(mark)]) filter->prefetch(mark);
}

std::optional<bool> SavedMarks::find_mark(GcEpoch epoch, Mark mark) const {
  if (!subscription_ || subscription_->epoch != epoch || !subscription_->is_complete ||
      !subscription_->filters[get_partition(mark)]) {
    return std::nullopt;
  }
  return subscription_->filters[get_partition(mark)]->may_contain(mark);
}

Task<std::vector<bool>> SavedMarks::find_unreached_paged_marks(GcEpoch epoch,
                                                               std::vector<Mark> marks) {
  if (!get_complete_subscription(epoch).ok()) co_return std::vector<bool>(marks.size());
  co_return co_await paged_filters_.find_absent_marks(std::move(marks));
}

Task<Result<MarkFilters>> SavedMarks::load_paged_filters(
    std::shared_ptr<const Subscription> subscription, PartitionSet partitions) {
  if (paged_filters_.is_empty()) {
    VARVE_CO_RETURN_IF_ERROR(check_epoch(subscription->epoch));
    co_return MarkFilters();
  }
  std::vector<uint64_t> block_counts(partition_count);
  for (PartitionIndex partition = 0; partition < partition_count; ++partition) {
    if (partitions[partition] && !subscription->filters[partition])
      block_counts[partition] = subscription->block_counts[partition];
  }
  MarkFilters filters =
      co_await allocate_filters(std::move(block_counts), subscription->get_salt());
  VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
      partition_count, max_concurrent_load_count, [&](size_t partition) -> Task<Status> {
        if (!filters[partition]) co_return Status();
        co_return co_await read_filter(subscription, partition, 0, filters[partition]->get_bytes());
      }));
  co_return filters;
}

Task<Status> SavedMarks::read_filter(std::shared_ptr<const Subscription> subscription,
                                     PartitionIndex partition, uint64_t offset,
                                     MutableByteSpan destination) {
  if (const std::optional<MarkFilter>& filter = subscription->filters[partition]) {
    copy_bytes(filter->get_bytes().subspan(offset, destination.size()), destination.data());
    co_return Status();
  }
  VARVE_CO_RETURN_IF_ERROR(check_epoch(subscription->epoch));
  const Status status = co_await paged_filters_.read_filter(partition, offset, destination);
  VARVE_CO_RETURN_IF_ERROR(check_epoch(subscription->epoch));
  co_return status;
}

Result<std::shared_ptr<const Subscription>> SavedMarks::get_complete_subscription(
    GcEpoch epoch) const {
  VARVE_RETURN_IF_ERROR(check_epoch(epoch));
  if (subscription_->is_complete) return subscription_;
  return make_error(StatusCode::kFailedPrecondition, "the marks of epoch={} are incomplete", epoch);
}

Task<Status> SavedMarks::save_sweep_progress(GcEpoch epoch, SweepResult progress) {
  VARVE_CO_RETURN_IF_ERROR(check_epoch(epoch));
  std::vector words{progress.retained_count, progress.deleted_count, progress.deleted_bytes};
  append_partitions(progress.swept_partitions, words);
  append_partitions(progress.intact_partitions, words);
  apply_and_append(MarkRecordKind::sweep_progress, words);
  co_return co_await file_.wait_until_durable();
}

}  // namespace varve::store
