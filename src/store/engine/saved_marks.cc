#include "store/engine/saved_marks.h"

#include "base/safety_rule.h"
#include "runtime/cross_thread.h"

namespace varve::store {

namespace {

constexpr size_t words_per_partition_set = partition_count / 64;
constexpr size_t sweep_counter_count = 3;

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
    if (!absl::IsNotFound(status)) file_.discard();
  }
  file_.start_writing();
}

Task<bool> SavedMarks::load_record(MarkRecordKind kind, MarkFile::Words words) {
  if (kind != MarkRecordKind::subscription) co_return apply_record(kind, words);
  if (words.size() != 1 + words_per_partition_set) co_return false;
  co_return co_await create_subscription(GcEpoch{words.front()},
                                         decode_partitions(words.subspan(1)));
}

Task<bool> SavedMarks::create_subscription(GcEpoch epoch, PartitionSet partitions) {
  constexpr uint64_t filter_bits_per_object = 10;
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
  file_.discard();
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

Task<Result<std::shared_ptr<const Subscription>>> SavedMarks::subscribe(GcEpoch epoch,
                                                                        PartitionSet partitions) {
  co_await wait_until_loaded();
  const Semaphore::Permit lock = co_await subscribe_mutex_.acquire();
  const bool is_new = !subscription_ || subscription_->epoch < epoch;
  if (is_new && co_await create_subscription(epoch, partitions)) {
    std::vector words{get_value(epoch)};
    append_partitions(partitions, words);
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
  apply_and_append(MarkRecordKind::completion, std::array{get_value(epoch)});
  co_return co_await file_.wait_until_durable();
}

void SavedMarks::prefetch_mark(Mark mark) const {
  if (!subscription_) return;
  if (const auto& filter = subscription_->filters[get_partition(mark)]) filter->prefetch(mark);
}

std::optional<bool> SavedMarks::find_mark(GcEpoch epoch, Mark mark) const {
  if (!subscription_ || subscription_->epoch != epoch || !subscription_->is_complete ||
      !subscription_->partitions[get_partition(mark)]) {
    return std::nullopt;
  }
  return subscription_->filters[get_partition(mark)]->may_contain(mark);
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
