// Measures one LocalStore on the real runtime: put, restart, get, repair, sweep and compaction.
// Every result is checked. CPU time is that of all threads, less the generation of the objects.

#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <numeric>

#include "base/encoding.h"
#include "base/slices.h"
#include "runtime/uring_runtime.h"
#include "store/engine/local_store.h"
#include "store/engine/saved_marks.h"
#include "store/object_encoding.h"
#include "support/temporary_directory.h"

namespace varve::store {
namespace {

constexpr uint64_t batch_size = 256;
constexpr size_t concurrent_batch_count = 16;
constexpr PartitionIndex repaired_partition_count = 64;

struct BenchmarkOptions {
  std::string directory = "/dev/shm";
  uint64_t object_count = 100'000'000;
  uint32_t object_size = 16;
  uint64_t read_count = 1'000'000;
};

struct CpuTime {
  double user_seconds;
  double system_seconds;
};

CpuTime get_cpu_time() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  const auto to_seconds = [](const timeval& time) { return time.tv_sec + time.tv_usec * 1e-6; };
  return {to_seconds(usage.ru_utime), to_seconds(usage.ru_stime)};
}

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

uint64_t get_resident_bytes() {
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * ::getpagesize();
}

class Benchmark {
 public:
  Benchmark(Runtime& runtime, BenchmarkOptions options)
      : runtime_(runtime), options_(std::move(options)) {
    for (std::byte& byte : payloads_) byte = static_cast<std::byte>(runtime_.get_random());
  }

  Task<Status> run() {
    const uint64_t object_count = options_.object_count;
    VARVE_CO_RETURN_IF_ERROR(co_await open_store());
    VARVE_CO_RETURN_IF_ERROR(co_await measure("put", object_count, put_objects()));
    print_usage();
    store_.reset();
    VARVE_CO_RETURN_IF_ERROR(co_await measure("restart", object_count, open_store()));
    print_usage();
    // The second pass finds in the cache the index pages that fit.
    for (const char* name : {"get", "get again"}) {
      VARVE_CO_RETURN_IF_ERROR(co_await measure(name, options_.read_count, get_objects()));
    }
    const uint64_t repaired_count = object_count * repaired_partition_count / partition_count;
    VARVE_CO_RETURN_IF_ERROR(
        co_await measure("repair: send", repaired_count, scan_partitions(0, true)));
    VARVE_CO_RETURN_IF_ERROR(co_await measure("repair: probe", repaired_count,
                                              scan_partitions(repaired_partition_count, false)));
    VARVE_CO_RETURN_IF_ERROR(co_await measure("mark half", object_count / 2, mark_even_objects()));
    print_usage();
    store_.reset();
    VARVE_CO_RETURN_IF_ERROR(co_await open_store());
    VARVE_CO_RETURN_IF_ERROR(co_await measure("load marks", object_count / 2, load_marks()));
    VARVE_CO_RETURN_IF_ERROR(co_await measure("sweep", object_count, store_->sweep(epoch)));
    VARVE_CO_RETURN_IF_ERROR(co_await measure("compact", object_count, store_->compact()));
    print_usage();
    co_return co_await measure("get survivors", options_.read_count, get_objects(2));
  }

 private:
  static constexpr GcEpoch epoch{1};

  Task<Status> open_store() {
    LocalStoreOptions options{.directories = {directory_.get_path("store")}, .cleanup_delay = 24h};
    VARVE_CO_ASSIGN_OR_RETURN(store_, co_await LocalStore::open(runtime_, std::move(options)));
    store_->enable_collection(GcEpoch{0});
    co_return Status();
  }

  Hash make_hash(uint64_t number) const { return compute_hash(get_payload(number)); }

  Buffer get_payload(uint64_t number) const {
    const uint64_t offset = mix_bits(number) % (payloads_.size() - options_.object_size);
    Buffer payload = Buffer::copy_from(payloads_.get_span().subspan(offset, options_.object_size));
    copy_bytes(get_object_bytes(number), payload.data());
    return payload;
  }

  // Returns generate(number) for the numbers of one batch below end.
  template <typename Function>
  auto generate_batch(uint64_t batch_index, uint64_t end, Function generate) {
    const Duration start_time = get_thread_cpu_time();
    std::vector<decltype(generate(0))> elements;
    elements.reserve(batch_size);
    end = std::min(end, (batch_index + 1) * batch_size);
    for (uint64_t number = batch_index * batch_size; number < end; ++number) {
      elements.push_back(generate(number));
    }
    generation_time_ += get_thread_cpu_time() - start_time;
    return elements;
  }

  Task<Status> put_objects() {
    const auto make_object = [this](uint64_t number) {
      EncodedObject object{make_hash(number), get_payload(number), options_.object_size};
      object.checksum = compute_object_checksum(object);
      return object;
    };
    co_return co_await for_each_concurrently(
        divide_rounding_up(options_.object_count, batch_size), concurrent_batch_count,
        [&](size_t index) {
          return store_->put(generate_batch(index, options_.object_count, make_object),
                             ObjectClass::block, GcEpoch{0});
        });
  }

  // Reads uniformly random objects whose numbers are multiples of step.
  Task<Status> get_objects(uint64_t step = 1) {
    const auto get_batch = [this, step](size_t batch_index) -> Task<Status> {
      const auto numbers = generate_batch(batch_index, options_.read_count, [&](uint64_t) {
        return align_down(runtime_.get_random() % options_.object_count, step);
      });
      auto hashes = generate_batch(0, numbers.size(),
                                   [&](size_t index) { return make_hash(numbers[index]); });
      VARVE_CO_ASSIGN_OR_RETURN(const auto objects, co_await store_->get(std::move(hashes)));
      for (size_t index = 0; index < numbers.size(); ++index) {
        if (!objects[index] ||
            to_string_view(objects[index]->bytes) != to_string_view(get_payload(numbers[index]))) {
          co_return make_error(StatusCode::kDataLoss, "number={} is wrong", numbers[index]);
        }
      }
      co_return Status();
    };
    co_return co_await for_each_concurrently(divide_rounding_up(options_.read_count, batch_size),
                                             concurrent_batch_count, get_batch);
  }

  // Lists partitions as repair does, and reads and verifies their objects, or else probes them.
  Task<Status> scan_partitions(PartitionIndex first, bool should_read) {
    for (PartitionIndex partition = first; partition < first + repaired_partition_count;
         ++partition) {
      for (std::optional<uint64_t> cursor = 0; cursor;) {
        VARVE_CO_ASSIGN_OR_RETURN(const HashPage page,
                                  co_await store_->list_partition(partition, *cursor));
        const auto batches = split_into_slices(std::span(page.hashes), batch_size);
        VARVE_CO_RETURN_IF_ERROR(co_await for_each_concurrently(
            batches.size(), concurrent_batch_count, [&](size_t index) {
              return check_presence({batches[index].begin(), batches[index].end()}, should_read);
            }));
        cursor = page.next_cursor;
      }
    }
    co_return Status();
  }

  Task<Status> check_presence(std::vector<Hash> hashes, bool should_read) {
    if (should_read) {
      VARVE_CO_ASSIGN_OR_RETURN(const auto objects,
                                co_await store_->get(hashes, Verification::hash, Priority::repair));
      if (std::ranges::all_of(objects, &std::optional<EncodedObject>::has_value))
        co_return Status();
    } else {
      VARVE_CO_ASSIGN_OR_RETURN(const auto is_present, co_await store_->probe(hashes, GcEpoch{0}));
      if (std::ranges::count(is_present, false) == 0) co_return Status();
    }
    co_return make_error(StatusCode::kDataLoss, "a listed object of partition={} is absent",
                         get_partition(hashes.front()));
  }

  Task<Status> mark_even_objects() {
    store_->observe_epoch(epoch);
    SavedMarks& saved_marks = store_->get_saved_marks();
    VARVE_CO_ASSIGN_OR_RETURN(const auto subscription,
                              co_await saved_marks.subscribe(epoch, ~PartitionSet()));
    const uint64_t mark_count = divide_rounding_up(options_.object_count, 2);
    for (uint64_t index = 0; index * batch_size < mark_count; ++index) {
      const auto marks = generate_batch(index, mark_count, [this](uint64_t number) {
        return get_value(compute_mark(make_hash(2 * number), epoch));
      });
      VARVE_CO_RETURN_IF_ERROR(co_await saved_marks.add_marks(subscription->id, marks));
      co_await runtime_.wait_for_next_iteration();
    }
    co_return co_await saved_marks.complete_marks(epoch, {});
  }

  Task<Status> load_marks() {
    co_await store_->get_saved_marks().wait_until_loaded();
    co_return Status();
  }

  // Records how late a timer fires, which is how long the store occupies the event loop.
  Task<> sample_loop_delays(std::vector<Duration>& delays) {
    while (true) {
      const MonotonicTime deadline = runtime_.get_monotonic_time() + 10ms;
      co_await sleep_until(deadline);
      delays.push_back(runtime_.get_monotonic_time() - deadline);
    }
  }

  template <typename T>
  Task<Status> measure(std::string_view name, uint64_t count, Task<T> task) {
    std::vector<Duration> delays{Duration()};
    TaskGroup sampler;
    sampler.spawn(sample_loop_delays(delays));
    generation_time_ = {};
    const CpuTime start_cpu = get_cpu_time();
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    const T result = co_await task;
    if constexpr (std::is_same_v<T, Status>) {
      VARVE_CO_RETURN_IF_ERROR(result);
    } else {
      VARVE_CO_RETURN_IF_ERROR(result.status());
    }
    const CpuTime cpu = get_cpu_time();
    const double user_seconds = cpu.user_seconds - start_cpu.user_seconds - generation_time_ / 1.0s;
    std::ranges::sort(delays);
    fmt::print(
        "{:14} {:7.2f} s   per object: user {:.3f} us, system {:.3f} us   loop delay p99: {} us\n",
        name, (runtime_.get_monotonic_time() - start_time) / 1.0s, user_seconds * 1e6 / count,
        (cpu.system_seconds - start_cpu.system_seconds) * 1e6 / count,
        delays[delays.size() * 99 / 100] / 1us);
    std::fflush(stdout);
    co_return Status();
  }

  void print_usage() const {
    const StoreUsage usage = store_->get_usage();
    fmt::print(
        "  {} objects, index RAM {:.2f} bytes each, process RSS {} MiB, stored / live {:.3f}\n",
        usage.object_count, 1.0 * usage.index_memory_bytes / usage.object_count,
        get_resident_bytes() / mebibyte, 1.0 * usage.stored_bytes / usage.live_bytes);
  }

  Runtime& runtime_;
  const BenchmarkOptions options_;
  const TemporaryDirectory directory_{options_.directory};
  const Buffer payloads_ = Buffer::allocate(4 * mebibyte);
  Duration generation_time_{};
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
  CLI::App app("Measures the node-local store in a temporary directory.");
  app.option_defaults()->always_capture_default();
  app.add_option("--directory", options.directory)->check(CLI::ExistingDirectory);
  app.add_option("--object-count", options.object_count)->check(CLI::PositiveNumber);
  app.add_option("--object-size", options.object_size)
      ->check(CLI::Range(sizeof(uint64_t), varve::store::max_object_size));
  app.add_option("--read-count", options.read_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  const varve::Status status = varve::store::run_benchmark(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", status);
  return status.ok() ? 0 : 1;
}
