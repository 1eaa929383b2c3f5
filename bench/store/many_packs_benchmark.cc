// Measures the restart of a LocalStore that has very many packs, and the longest time for which
// each kind of periodic work occupies its event loop. A pack has one object, and takes 8 KiB.

#include <CLI/CLI.hpp>

#include "runtime/uring_runtime.h"
#include "store/engine/local_store.h"
#include "store/object_encoding.h"

namespace varve::store {
namespace {

constexpr size_t object_size = 3900;
constexpr size_t repetition_count = 5;

struct BenchmarkOptions {
  std::string directory;
  uint64_t pack_count = 1'000'000;
};

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

class Benchmark {
 public:
  Benchmark(Runtime& runtime, BenchmarkOptions options)
      : runtime_(runtime), options_(std::move(options)) {}

  Task<Status> run() {
    VARVE_CO_RETURN_IF_ERROR(co_await open_store(/*is_filling=*/true));
    while (store_->get_usage().object_count < options_.pack_count) {
      VARVE_CO_RETURN_IF_ERROR(co_await put_object());
    }
    VARVE_CO_RETURN_IF_ERROR(co_await publish_pack_list());
    store_.reset();
    VARVE_CO_RETURN_IF_ERROR(co_await measure("restart", 1, [this]() -> Task<Status> {
      VARVE_CO_RETURN_IF_ERROR(co_await open_store(/*is_filling=*/false));
      if (!store_->has_pack_list_token(token_) || store_->get_loss_count() > 0) {
        co_return absl::DataLossError("the restart reports a loss");
      }
      co_return co_await publish_pack_list();
    }));
    VARVE_CO_RETURN_IF_ERROR(
        co_await measure("publication", repetition_count, [this] { return publish_pack_list(); }));
    VARVE_CO_RETURN_IF_ERROR(co_await measure("new epoch", repetition_count, [this] {
      store_->observe_epoch(get_next(store_->get_epoch()));
      return put_object();
    }));
    for (const CompactionGoal goal : {CompactionGoal::economical, CompactionGoal::thorough}) {
      const auto compact = [&]() -> Task<Status> {
        co_return (co_await store_->compact(goal)).status();
      };
      VARVE_CO_RETURN_IF_ERROR(co_await measure(
          goal == CompactionGoal::economical ? "cleanup" : "victim search", 1, compact));
    }
    co_return co_await publish_pack_list();
  }

 private:
  Task<Status> open_store(bool is_filling) {
    // Just over half of each pack is garbage. Only a thorough compaction searches for victims, and
    // it finds about a hundred.
    constexpr double file_size = 2 * io_alignment;
    LocalStoreOptions options{
        .directories = {options_.directory},
        .max_garbage_ratio = 0.6,
        .thorough_garbage_ratio = 1 - get_packed_size(object_size) / file_size,
        .cleanup_delay = 24h};
    options.thorough_garbage_ratio -= 25.0 / static_cast<double>(options_.pack_count);
    if (is_filling) options.min_pack_size = options.max_pack_size = io_alignment;
    VARVE_CO_ASSIGN_OR_RETURN(store_, co_await LocalStore::open(runtime_, std::move(options)));
    store_->enable_collection(GcEpoch{0});
    co_return Status();
  }

  Task<Status> put_object() {
    const Buffer contents = Buffer::allocate_zeroed(object_size);
    copy_bytes(get_object_bytes(runtime_.get_random()), contents.data());
    std::vector objects{create_record(compute_hash(contents), contents)};
    return store_->put(std::move(objects), ObjectClass::block, store_->get_epoch());
  }

  Task<Status> publish_pack_list() {
    VARVE_CO_RETURN_IF_ERROR(co_await put_object());
    token_ = co_await store_->prepare_pack_list_token(token_);
    co_return Status();
  }

  // Processor time excludes the waits for a core on a loaded machine.
  static Task<> sample_busy_periods(Duration& longest_period) {
    for (Duration previous_time = get_thread_cpu_time();;) {
      co_await sleep_for(500us);
      const Duration time = get_thread_cpu_time();
      longest_period = std::max(longest_period, time - std::exchange(previous_time, time));
    }
  }

  template <typename Function>
  Task<Status> measure(std::string_view name, size_t count, Function function) {
    Duration longest_period{};
    TaskGroup sampler;
    sampler.spawn(sample_busy_periods(longest_period));
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    for (size_t index = 0; index < count; ++index) VARVE_CO_RETURN_IF_ERROR(co_await function());
    const Duration duration = (runtime_.get_monotonic_time() - start_time) / count;
    co_await sleep_for(1ms);
    fmt::print("{:14} {:10.1f} ms   longest iteration: {:7.1f} ms\n", name, duration / 1.0ms,
               longest_period / 1.0ms);
    std::fflush(stdout);
    co_return Status();
  }

  Runtime& runtime_;
  const BenchmarkOptions options_;
  std::unique_ptr<LocalStore> store_;
  PackListToken token_{};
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
  CLI::App app("Measures a node-local store that has very many packs.");
  app.option_defaults()->always_capture_default();
  app.add_option("directory", options.directory, "Receives the store, which a later run reuses")
      ->required();
  app.add_option("--pack-count", options.pack_count)->check(CLI::Range(1000, 100'000'000));
  CLI11_PARSE(app, argument_count, arguments);
  const varve::Status status = varve::store::run_benchmark(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", status);
  return status.ok() ? 0 : 1;
}
