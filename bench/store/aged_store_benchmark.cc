// Saturates one LocalStore with what a node of 13 with 8+3 stripes receives once history expires.
// Per written block, that is a look-up, three locators and 2.8 KB of fragments. Meanwhile a cycle
// takes nine marks per written locator, sweeps, copies half a block and compacts.
// It has no network. Fragments are dropped after fragment_window_bytes, so that they fit in RAM.

#include <CLI/CLI.hpp>
#include <deque>

#include "runtime/combinators.h"
#include "runtime/loop_thread.h"
#include "store/engine/local_store.h"
#include "store/engine/saved_marks.h"
#include "store/object_encoding.h"
#include "support/temporary_directory.h"

namespace varve::store {
namespace {

constexpr uint64_t node_count = 13, copy_count = 3;
constexpr uint64_t owned_partition_count = partition_count / node_count * copy_count;
constexpr uint64_t retained_round_count = 9, survivor_age = 5;
// One request has the locators of this many blocks, and another has their fragment.
constexpr uint64_t batch_block_count = 128, batch_locator_count = batch_block_count * copy_count;
constexpr uint64_t fragment_size = batch_block_count * 2816;
constexpr uint64_t fragment_window_bytes = 512 * mebibyte;
constexpr size_t concurrent_batch_count = 64;

struct BenchmarkOptions {
  std::string directory = "/dev/shm";
  uint64_t round_block_count = 512 * 1024;
  uint32_t round_count = 3;
  uint32_t helper_count = 0;
  uint64_t index_cache_bytes = 16 * mebibyte;
  uint64_t index_memory_bytes = 0;
};

Duration get_cpu_time(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// The node is the first owner of the partitions of slot 0.
Hash make_hash(uint64_t number, uint64_t slot) {
  const uint64_t word = mix_bits(number + 1);
  const uint64_t partition = word % (partition_count / node_count) * node_count + slot;
  const uint64_t sort_key = partition << KeyRange::partition_shift | word >> partition_bit_count;
  return std::bit_cast<Hash>(std::array<uint64_t, 4>{__builtin_bswap64(sort_key), mix_bits(word)});
}

class Benchmark {
 public:
  Benchmark(Runtime& runtime, BenchmarkOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        round_batch_count_(divide_rounding_up(options_.round_block_count, batch_block_count)) {
    for (std::byte& byte : fragment_) byte = static_cast<std::byte>(runtime_.get_random());
  }
  // The store's tasks on the helper loops must not be running.
  ~Benchmark() {
    helpers_.clear();
    const Scheduler::Scope scope(runtime_);
    store_.reset();
  }

  Task<Status> run() {
    LocalStoreOptions options{.directories = {directory_.get_path("store")},
                              .index_cache_bytes = options_.index_cache_bytes,
                              .cleanup_delay = 24h};
    IndexOptions index_options{.memory_bytes = options_.index_memory_bytes};
    for (uint32_t index = 0; index < options_.helper_count; ++index) {
      VARVE_CO_ASSIGN_OR_RETURN(helpers_.emplace_back(), LoopThread::start("helper"));
      index_options.helper_loops.push_back(
          {&helpers_.back()->get_runtime(), &helpers_.back()->get_tasks()});
    }
    VARVE_CO_ASSIGN_OR_RETURN(
        store_, co_await LocalStore::open(runtime_, std::move(options), std::move(index_options)));
    store_->enable_collection(GcEpoch{0});
    // The first rounds only build the index.
    uint64_t round = 0;
    for (; round <= retained_round_count; ++round)
      VARVE_CO_RETURN_IF_ERROR(co_await write_round(round, /*has_fragments=*/false));
    for (; round <= retained_round_count + options_.round_count; ++round)
      VARVE_CO_RETURN_IF_ERROR(co_await measure_round(round));
    co_return co_await verify_round(round - retained_round_count);
  }

 private:
  // A copy has the time of the batches that are written meanwhile.
  std::vector<Hash> list_locators(uint64_t batch, bool is_copy) const {
    const uint64_t time = 1 + (batch + (is_copy ? survivor_age * round_batch_count_ : 0)) / 256;
    const FragmentRange range{.fragment_id = {{static_cast<uint32_t>(time), batch}}, .size = 1};
    std::vector<Hash> keys(batch_locator_count);
    for (uint64_t index = 0; index < keys.size(); ++index) {
      const Hash hash = make_hash(batch * batch_locator_count + index, index % copy_count);
      keys[index] = encode_locator_key(hash, range);
    }
    return keys;
  }

  Task<Status> put_locators(uint64_t batch, bool is_copy) {
    std::vector<EncodedObject> records;
    records.reserve(batch_locator_count);
    for (const Hash& key : list_locators(batch, is_copy)) records.push_back(create_record(key, {}));
    return store_->put(std::move(records), ObjectClass::block, store_->get_epoch(), Priority::fold);
  }

  Task<Status> put_fragment() {
    const uint64_t number = ++fragment_count_;
    const Hash key = encode_fragment_key(
        {{static_cast<uint32_t>(number / 256), number, static_cast<GroupIndex>(number % 64)}});
    VARVE_CO_RETURN_IF_ERROR(co_await store_->put(std::vector(1, create_record(key, fragment_)),
                                                  ObjectClass::block, store_->get_epoch(),
                                                  Priority::fold));
    fragment_keys_.push_back(key);
    if (fragment_keys_.size() * fragment_size <= fragment_window_bytes) co_return Status();
    const Hash oldest_key = fragment_keys_.front();
    fragment_keys_.pop_front();
    co_return co_await store_->drop(std::vector(1, oldest_key), store_->get_epoch());
  }

  Task<Status> write_round(uint64_t round, bool has_fragments) {
    const auto write_batch = [&](size_t index) -> Task<Status> {
      const uint64_t batch = round * round_batch_count_ + index;
      std::vector<Hash> hashes(batch_block_count);
      for (uint64_t block = 0; block < hashes.size(); ++block)
        hashes[block] = make_hash(batch * batch_locator_count + block * copy_count, 0);
      VARVE_CO_ASSIGN_OR_RETURN(const auto matches, co_await store_->find_by_prefix(hashes));
      if (!matches.empty()) co_return absl::InternalError("a new block has a locator");
      if (has_fragments) VARVE_CO_RETURN_IF_ERROR(co_await put_fragment());
      co_return co_await put_locators(batch, /*is_copy=*/false);
    };
    co_return co_await for_each_concurrently(round_batch_count_, concurrent_batch_count,
                                             write_batch);
  }

  Task<Status> mark_rounds(uint64_t first_round, uint64_t end_round, GcEpoch epoch) {
    PartitionSet partitions, first_partitions;
    for (uint64_t index = 0; index < owned_partition_count; ++index) {
      partitions.set(index / copy_count * node_count + index % copy_count);
      first_partitions.set(index / copy_count * node_count);
    }
    SavedMarks& saved_marks = store_->get_saved_marks();
    VARVE_CO_ASSIGN_OR_RETURN(const auto subscription,
                              co_await saved_marks.subscribe(epoch, partitions, first_partitions));
    std::vector<uint64_t> marks;
    const uint64_t round_locator_count = round_batch_count_ * batch_locator_count;
    for (uint64_t number = first_round * round_locator_count;
         number < end_round * round_locator_count; ++number) {
      marks.push_back(get_value(compute_mark(make_hash(number, number % copy_count), epoch)));
      if (marks.size() < 4096) continue;
      VARVE_CO_RETURN_IF_ERROR(co_await saved_marks.add_marks(subscription->id, marks));
      marks.clear();
      co_await runtime_.wait_for_next_iteration();
    }
    VARVE_CO_RETURN_IF_ERROR(co_await saved_marks.add_marks(subscription->id, marks));
    co_return co_await saved_marks.complete_marks(epoch, {});
  }

  Task<Status> copy_survivors(uint64_t round, GcEpoch epoch) {
    const auto copy_batch = [&](size_t index) -> Task<Status> {
      const uint64_t batch = round * round_batch_count_ + 2 * index;
      const Hash key = fragment_keys_.back();
      VARVE_CO_RETURN_IF_ERROR(co_await store_->read_ranges(
          std::vector(1, RecordRange{key, 0, batch_block_count * 2048}), Priority::fold));
      VARVE_CO_RETURN_IF_ERROR(co_await put_fragment());
      VARVE_CO_RETURN_IF_ERROR(co_await put_locators(batch, /*is_copy=*/true));
      co_return co_await store_->drop_unused(list_locators(batch, /*is_copy=*/false), epoch);
    };
    co_return co_await for_each_concurrently(round_batch_count_ / 2, concurrent_batch_count,
                                             copy_batch);
  }

  Task<Status> collect(uint64_t round, GcEpoch epoch) {
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    const auto print_step = [&](std::string_view name) {
      fmt::print("{} {:.1f} s, ", name, (runtime_.get_monotonic_time() - start_time) / 1.0s);
    };
    VARVE_CO_RETURN_IF_ERROR(co_await mark_rounds(round - retained_round_count, round, epoch));
    print_step("marked");
    VARVE_CO_ASSIGN_OR_RETURN(const SweepResult result, co_await store_->sweep(epoch));
    if (result.deleted_count < round_batch_count_ * batch_locator_count * 9 / 10 ||
        result.intact_partitions != result.swept_partitions) {
      co_return make_error(StatusCode::kInternal, "deleted_count={} intact_partition_count={}",
                           result.deleted_count, result.intact_partitions.count());
    }
    print_step("swept");
    VARVE_CO_RETURN_IF_ERROR(co_await copy_survivors(round - survivor_age, epoch));
    print_step("copied");
    store_->end_cycle(epoch);
    VARVE_CO_RETURN_IF_ERROR(co_await store_->compact(CompactionGoal::economical));
    print_step("compacted");
    co_return Status();
  }

  Task<> sample_memory(double& peak_bytes_per_entry) {
    for (;; co_await sleep_for(50ms)) {
      const StoreUsage usage = store_->get_usage();
      peak_bytes_per_entry =
          std::max(peak_bytes_per_entry, 1.0 * usage.index_memory_bytes / usage.object_count);
    }
  }

  Task<Status> measure_round(uint64_t round) {
    const GcEpoch epoch{round};
    store_->observe_epoch(epoch);
    double peak_bytes_per_entry = 0;
    TaskGroup sampler;
    sampler.spawn(sample_memory(peak_bytes_per_entry));
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    const Duration loop_time = get_cpu_time(CLOCK_THREAD_CPUTIME_ID);
    const Duration process_time = get_cpu_time(CLOCK_PROCESS_CPUTIME_ID);
    std::vector<Task<Status>> tasks;
    tasks.push_back(write_round(round, /*has_fragments=*/true));
    tasks.push_back(collect(round, epoch));
    for (const Status& status : co_await wait_for_all(std::move(tasks)))
      VARVE_CO_RETURN_IF_ERROR(status);
    const auto block_count = static_cast<double>(round_batch_count_ * batch_block_count);
    fmt::print("\n  {:.0f} MB/s; us per block: loop {:.2f}, process {:.2f}; RAM per entry {:.2f}\n",
               block_count * block_size / ((runtime_.get_monotonic_time() - start_time) / 1.0us),
               (get_cpu_time(CLOCK_THREAD_CPUTIME_ID) - loop_time) / 1.0us / block_count,
               (get_cpu_time(CLOCK_PROCESS_CPUTIME_ID) - process_time) / 1.0us / block_count,
               peak_bytes_per_entry);
    std::fflush(stdout);
    co_return Status();
  }

  // Checks a sample of the oldest locators that are live.
  Task<Status> verify_round(uint64_t round) {
    for (uint64_t index = 1; index < round_batch_count_; index += 64) {
      const uint64_t batch = round * round_batch_count_ + index;
      VARVE_CO_ASSIGN_OR_RETURN(const auto is_present,
                                co_await store_->contains(list_locators(batch, /*is_copy=*/false)));
      if (std::ranges::count(is_present, false) > 0)
        co_return make_error(StatusCode::kDataLoss, "batch={} lacks a locator", batch);
    }
    co_return Status();
  }

  Runtime& runtime_;
  const BenchmarkOptions options_;
  const uint64_t round_batch_count_;
  const TemporaryDirectory directory_{options_.directory};
  const Buffer fragment_ = Buffer::allocate(fragment_size);
  uint64_t fragment_count_ = 0;
  std::deque<Hash> fragment_keys_;
  std::vector<std::unique_ptr<LoopThread>> helpers_;
  std::unique_ptr<LocalStore> store_;
};

Status run_benchmark(const BenchmarkOptions& options) {
  VARVE_ASSIGN_OR_RETURN(const auto runtime, UringRuntime::create());
  Benchmark benchmark(*runtime, options);
  return runtime->run(benchmark.run());
}

}  // namespace
}  // namespace varve::store

int main(int argument_count, char** arguments) {
  varve::store::BenchmarkOptions options;
  CLI::App app("Measures the client writes that one node's aged store sustains.");
  app.option_defaults()->always_capture_default();
  app.add_option("--directory", options.directory)->check(CLI::ExistingDirectory);
  app.add_option("--round-block-count", options.round_block_count)
      ->check(CLI::Range(65536, 1 << 30));
  app.add_option("--round-count", options.round_count)->check(CLI::PositiveNumber);
  app.add_option("--helper-count", options.helper_count);
  app.add_option("--index-cache-bytes", options.index_cache_bytes);
  app.add_option("--index-memory-bytes", options.index_memory_bytes);
  CLI11_PARSE(app, argument_count, arguments);
  const varve::Status status = varve::store::run_benchmark(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", status);
  return status.ok() ? 0 : 1;
}
