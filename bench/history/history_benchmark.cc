// Measures the history layer on one 100 GiB disk under uniform random 4 KiB writes: the bytes that
// chunks and layers retain per write, the CPU time of folds, merges and look-ups, and the cost of
// attach and clone. The store is in memory, and its time is not counted.
// Usage: history_benchmark [WRITE_COUNT [ENTRIES_PER_FOLD [IS_PREFILLED]]]

#include <absl/container/flat_hash_map.h>

#include <cstdlib>
#include <ctime>

#include "gc/object_walker.h"
#include "history/disk_history.h"
#include "history/history_queries.h"
#include "runtime/uring_runtime.h"
#include "simulator/random.h"
#include "support/memory_object_store.h"

namespace varve::history {
namespace {

constexpr uint64_t disk_size = 100 * gibibyte;
constexpr uint64_t disk_block_count = disk_size / block_size;

Duration read_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

double to_microseconds(Duration duration, uint64_t count = 1) {
  return duration / 1.0us / static_cast<double>(count);
}

struct TimedStore : MemoryObjectStore {
  Task<Status> put(std::vector<store::EncodedObject> encoded_objects,
                   store::ObjectClass object_class, GcEpoch gc_epoch, Priority priority) override {
    const Duration start_time = read_cpu_time();
    Status status = co_await MemoryObjectStore::put(std::move(encoded_objects), object_class,
                                                    gc_epoch, priority);
    put_time += read_cpu_time() - start_time;
    co_return status;
  }

  Duration put_time{};
};

// Sums the sizes of the marked objects that the store has. Data blocks are not stored here.
struct SizeSink : gc::MarkSink {
  void add_mark(const Hash& hash) override {
    ++mark_count;
    if (const auto size = sizes.extract(hash)) marked_bytes += size.mapped();
  }
  Task<> flush_if_full() override { co_return; }

  absl::flat_hash_map<Hash, size_t> sizes;
  uint64_t mark_count = 0;
  uint64_t marked_bytes = 0;
};

class HistoryBenchmark {
 public:
  Task<> run(uint64_t write_count, uint64_t entries_per_fold, bool is_prefilled) {
    const Hash hash =
        (co_await create_disk_head(context_, {.size_bytes = disk_size}, now_, writer_)).value();
    co_await flush_objects();
    history_ = (co_await DiskHistory::open(context_, hash, {})).value();
    for (uint64_t offset = 0; is_prefilled && offset < disk_size; offset += max_payload_size) {
      add_write(offset, max_payload_size);
      co_await fold_and_merge();
    }
    const uint64_t initial_bytes = (co_await walk_objects()).marked_bytes;
    fold_time_ = merge_time_ = {};
    TaskGroup monitor;
    monitor.spawn(record_iteration_durations());
    for (uint64_t count = 1; count <= write_count; ++count) {
      add_write(random_.draw_below(disk_block_count) * block_size, block_size);
      if (count % entries_per_fold == 0 || count == write_count) co_await fold_and_merge();
    }
    monitor.cancel_all();
    const SizeSink sink = co_await walk_objects();
    std::ranges::sort(iteration_durations_);
    const auto get_percentile = [&](size_t per_mille) {
      return to_microseconds(
          iteration_durations_.at((iteration_durations_.size() - 1) * per_mille / 1000));
    };
    fmt::print("iteration_us p50={:.0f} p99={:.0f} p99.9={:.0f}\n", get_percentile(500),
               get_percentile(990), get_percentile(999));
    fmt::print("retained_bytes_per_write={} marks_per_write={:.2f} layer_count={}\n",
               (sink.marked_bytes - initial_bytes) / write_count,
               static_cast<double>(sink.mark_count) / static_cast<double>(write_count),
               history_->get_block_map().get_stack().layers.size());
    fmt::print("fold_us_per_write={:.2f} merge_us_per_write={:.2f}\n",
               to_microseconds(fold_time_, write_count), to_microseconds(merge_time_, write_count));
    co_await measure_cold_operations();
    co_await measure_cached_lookups();
  }

 private:
  Duration read_clock() const { return read_cpu_time() - store_.put_time; }

  Task<> record_iteration_durations() {
    while (true) {
      iteration_start_time_ = read_clock();
      co_await Runtime::get_current().wait_for_next_iteration();
      iteration_durations_.push_back(read_clock() - iteration_start_time_);
    }
  }

  Task<> flush_objects() {
    const Status status = co_await writer_.flush();
    VARVE_CHECK(status.ok(), "flush failed: {}", status);
  }

  void add_write(uint64_t offset, uint64_t length) {
    const Duration elapsed = 1us * random_.draw_below(2000);
    now_ = {now_.wall_time + elapsed, now_.uptime + elapsed};
    HistoryEntry& entry = change_.entries.emplace_back();
    entry.sequence = get_next(history_->get_head().last_sequence, change_.entries.size());
    entry.timestamp = now_.wall_time;
    entry.offset = offset;
    entry.length = length;
    entry.compressed_percent = random_.draw_below(101);
    entry.block_hashes.resize(length / block_size);
    for (Hash& hash : entry.block_hashes) {
      hash = std::bit_cast<Hash>(std::array{random_.draw_word(), random_.draw_word(),
                                            random_.draw_word(), random_.draw_word()});
    }
  }

  Task<> fold_and_merge() {
    change_.now = now_;
    change_.retention.duration = 1000h;
    const Duration start_time = iteration_start_time_ =
        read_clock();  // Excludes making the entries.
    history_->apply_update(
        (co_await history_->prepare_update(std::exchange(change_, {}), writer_)).value());
    std::optional<MergePlan> plan = history_->plan_merge();
    const Duration merge_start_time = read_clock();
    fold_time_ += merge_start_time - start_time;
    co_await flush_objects();
    if (!plan) co_return;
    change_.merge = (co_await merge_layers(context_, std::move(*plan), writer_)).value();
    merge_time_ += read_clock() - merge_start_time;
  }

  Task<SizeSink> walk_objects() {
    SizeSink sink;
    for (const auto& [hash, object] : store_.objects) sink.sizes[hash] = object.encoded_size;
    gc::GcWalk walk;
    walk.set_kind(gc::GcWalk::HISTORY);
    walk.set_source(serialize_hash(history_->get_head_hash()));
    walk.set_last_key(UINT64_MAX);
    Semaphore leaf_slots(1);
    gc::ObjectWalker walker(store_, sink, walk, leaf_slots);
    const Status status = co_await walker.mark_objects();
    VARVE_CHECK(status.ok(), "the walk failed: {}", status);
    co_return sink;
  }

  Task<> measure_cold_operations() {
    Duration worst_time{};
    uint64_t worst_read_count = 0;
    for (int count = 0; count < 100; ++count) {
      HistoryContext cold_context(store_, 256 * mebibyte);
      const SequenceNumber sequence{
          random_.draw_below(get_value(history_->get_head().last_sequence))};
      store_.counters = {};
      const Duration start_time = read_clock();
      const DiskHead head =
          (co_await load_disk_head(cold_context, history_->get_head_hash())).value();
      const Checkpoint checkpoint =
          (co_await write_checkpoint_at(cold_context, head, sequence, writer_)).value();
      co_await flush_objects();
      const BlockMap map(cold_context, MapStack::from_checkpoint(checkpoint));
      (co_await map.get_hashes(random_.draw_below(disk_block_count), 1)).value();
      worst_time = std::max(worst_time, read_clock() - start_time);
      worst_read_count = std::max(worst_read_count, store_.counters.get_call_count);
    }
    fmt::print("worst cold clone and first look-up: cpu_ms={:.1f} store_round_trips={}\n",
               worst_time / 1.0ms, worst_read_count);
  }

  Task<> measure_cached_lookups() {
    constexpr uint64_t lookup_count = 100'000;
    Duration start_time{};
    for (int pass_index = 0; pass_index < 2; ++pass_index) {  // The first pass fills the cache.
      simulator::Random addresses(2);
      start_time = read_clock();
      for (uint64_t count = 0; count < lookup_count; ++count) {
        const uint64_t block = addresses.draw_below(disk_block_count);
        (co_await history_->get_block_map().get_hashes(block, 1)).value();
      }
    }
    fmt::print("cached_lookup_us={:.2f}\n",
               to_microseconds(read_clock() - start_time, lookup_count));
  }

  TimedStore store_;
  HistoryContext context_{store_, gibibyte};
  store::ObjectWriter writer_{store_, GcEpoch{}};
  simulator::Random random_{1};
  meta::ClusterTime now_{WallTime(1'800'000'000s), 0s};
  std::unique_ptr<DiskHistory> history_;
  HistoryChange change_;
  Duration fold_time_{};
  Duration merge_time_{};
  Duration iteration_start_time_{};
  std::vector<Duration> iteration_durations_;
};

}  // namespace
}  // namespace varve::history

int main(int argument_count, char** arguments) {
  const auto get_argument = [&](int index, uint64_t default_value) {
    return index < argument_count ? std::strtoull(arguments[index], nullptr, 10) : default_value;
  };
  const auto runtime = varve::UringRuntime::create().value();
  varve::history::HistoryBenchmark benchmark;
  runtime->run(benchmark.run(std::max<uint64_t>(get_argument(1, 10'000'000), 1),
                             std::max<uint64_t>(get_argument(2, 370), 1), get_argument(3, 0) != 0));
}
