// Measures the CPU cost of the block store alone: five store nodes and one client, each on its own
// thread, over loopback. Every object that is read is verified by its hash.
//
// Usage: store_benchmark ETCD_ENDPOINT EMPTY_DIRECTORY FIRST_PORT

#include <absl/strings/numbers.h>

#include <ctime>
#include <random>

#include "base/slices.h"
#include "meta/etcd/etcd_store.h"
#include "meta/time/synchronized_clock.h"
#include "meta/transaction_runner.h"
#include "runtime/combinators.h"
#include "runtime/loop_thread.h"
#include "store/client/store_client.h"
#include "store/controller/store_controller.h"
#include "store/node/store_node.h"

namespace varve::store {
namespace {

constexpr uint32_t store_node_count = 5;
constexpr size_t object_count = 128 * 1024;

struct LoopServices {
  LoopServices(NodeId id, meta::EtcdClient& etcd)
      : meta(etcd),
        rpc(runtime, nullptr),
        membership(meta),
        server(runtime, nullptr),
        clock(id, runtime, meta, rpc, membership, server),
        health(runtime),
        context{id, runtime, meta, rpc, membership, clock, health, seal_tokens} {}

  Runtime& runtime = Runtime::get_current();
  meta::EtcdStore meta;
  rpc::RpcClient rpc;
  meta::Membership membership;
  rpc::RpcServer server;
  meta::SynchronizedClock clock;
  health::PeerHealth health;
  std::atomic<meta::SealToken> seal_token{};
  meta::SealTokens seal_tokens{seal_token};
  meta::NodeContext context;
};

Task<Status> run_store_node(NodeId id, meta::EtcdClient& etcd, std::string directory,
                            uint32_t port) {
  LoopServices services(id, etcd);
  const StoreNodeOptions options{.local_store = {.directories = {std::move(directory)}}};
  VARVE_CO_ASSIGN_OR_RETURN(const auto node,
                            co_await StoreNode::open(services.context, services.server, options));
  meta::NodeRecord record;
  record.set_id(get_value(id));
  record.set_store_address(fmt::format("127.0.0.1:{}", port));
  record.set_control_address(record.store_address());
  VARVE_CO_RETURN_IF_ERROR(services.server.listen(record.store_address()));
  meta::Transaction transaction;
  transaction.put(meta::get_node_key(id), meta::Revision{}, record.SerializeAsString());
  (co_await meta::commit_transaction(services.meta, {}, std::move(transaction))).value();
  while (true) co_await sleep_for(1h);
}

double read_cpu_seconds(clockid_t clock_id) {
  timespec time{};
  ::clock_gettime(clock_id, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

// Prints the cost of task for each of the object_count objects.
Task<Status> measure_task(std::string_view name, Task<Status> task) {
  const MonotonicTime start_time = Runtime::get_current().get_monotonic_time();
  const double process_seconds = read_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
  const double client_seconds = read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
  VARVE_CO_RETURN_IF_ERROR(co_await task);
  const double scale = 1e6 / object_count;
  fmt::print(
      "{:<32} {:>9.0f} objects/s; CPU per object: total {:5.2f} us, client loop {:5.2f} us\n", name,
      object_count / ((Runtime::get_current().get_monotonic_time() - start_time) / 1.0s),
      (read_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - process_seconds) * scale,
      (read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - client_seconds) * scale);
  co_return Status();
}

std::vector<Buffer> create_random_blocks() {
  std::mt19937_64 generator(Runtime::get_current().get_random());
  std::vector<Buffer> blocks(object_count);
  std::array<uint64_t, block_size / sizeof(uint64_t)> words{};
  for (Buffer& block : blocks) {
    std::ranges::generate(words, std::ref(generator));
    block = Buffer::copy_from(get_object_bytes(words));
  }
  return blocks;
}

// Awaits function for each batch of elements.
template <typename T, typename Function>
Task<Status> run_batches(const std::vector<T>& elements, size_t batch_size, size_t concurrency,
                         Function function) {
  const auto batches = split_into_slices(std::span(elements), batch_size);
  co_return co_await for_each_concurrently(batches.size(), concurrency, [&](size_t index) {
    return function(std::vector(batches[index].begin(), batches[index].end()));
  });
}

Task<Status> run_client(meta::EtcdClient& etcd) {
  LoopServices services(NodeId{store_node_count + 1}, etcd);
  while (services.membership.get_nodes().size() < store_node_count) {
    co_await services.membership.wait_for_change();
  }
  VARVE_CO_RETURN_IF_ERROR(co_await update_partition_table(services.context));
  ObjectCache cache(gibibyte);
  StoreClient client(services.context, cache);
  co_await client.wait_for_table();

  const std::vector<Buffer> blocks = create_random_blocks();
  std::vector<EncodedObject> objects;
  const auto encode_batch = [&](std::vector<Buffer> batch) -> Task<Status> {
    std::ranges::move(encode_objects(batch), std::back_inserter(objects));
    co_return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await measure_task("encode", run_batches(blocks, 256, 1, encode_batch)));
  const auto put_batch = [&](std::vector<EncodedObject> batch) {
    return client.put(std::move(batch), ObjectClass::block, GcEpoch{}, Priority::fold);
  };
  for (const char* name : {"put, three new copies", "put, duplicates"}) {
    VARVE_CO_RETURN_IF_ERROR(co_await measure_task(name, run_batches(objects, 1024, 4, put_batch)));
  }

  std::vector<Hash> hashes = collect_hashes(objects);
  const auto measure_gets = [&](std::string_view name, size_t batch_size, size_t concurrency,
                                CachePolicy policy) {
    const auto get_batch = [&client, policy](std::vector<Hash> batch) -> Task<Status> {
      co_return (co_await client.get_many(std::move(batch), policy)).status();
    };
    return measure_task(name, run_batches(hashes, batch_size, concurrency, get_batch));
  };
  VARVE_CO_RETURN_IF_ERROR(
      co_await measure_gets("get, 1 MiB sequential", 256, 4, CachePolicy::bypass));
  std::ranges::sort(hashes);
  VARVE_CO_RETURN_IF_ERROR(
      co_await measure_gets("get, random, depth 16", 1, 16, CachePolicy::bypass));
  VARVE_CO_RETURN_IF_ERROR(
      co_await measure_gets("get, random, depth 128", 1, 128, CachePolicy::retain));
  co_return co_await measure_gets("get, cached", 1, 1, CachePolicy::retain);
}

}  // namespace
}  // namespace varve::store

int main(int argument_count, char** arguments) {
  using namespace varve;
  using namespace varve::store;
  uint32_t first_port = 0;
  if (argument_count != 4 || !absl::SimpleAtoi(arguments[3], &first_port)) {
    fmt::print(stderr, "usage: store_benchmark ETCD_ENDPOINT EMPTY_DIRECTORY FIRST_PORT\n");
    return EXIT_FAILURE;
  }
  const std::string key_prefix = fmt::format("/store_benchmark/{}/", std::random_device()());
  const auto etcd =
      meta::EtcdClient::create({.endpoints = {arguments[1]}, .key_prefix = key_prefix}).value();
  std::vector<std::unique_ptr<LoopThread>> threads;
  for (uint32_t id = 1; id <= store_node_count; ++id) {
    threads.emplace_back(LoopThread::start("store").value())->spawn([&, id]() -> Task<> {
      const Status status = co_await run_store_node(
          NodeId{id}, *etcd, fmt::format("{}/{}", arguments[2], id), first_port + id - 1);
      fmt::print(stderr, "store node_id={} failed: {}\n", id, status);
      std::_Exit(EXIT_FAILURE);
    });
  }
  threads.push_back(LoopThread::start("client").value());
  const Status status = threads.back()->spawn([&] { return run_client(*etcd); }).get();
  fmt::print("status: {}\n", status);
  std::fflush(stdout);
  std::_Exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}
