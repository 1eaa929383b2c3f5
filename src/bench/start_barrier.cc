#include "bench/start_barrier.h"

#include <fmt/ranges.h>

#include "base/encoding.h"
#include "runtime/combinators.h"
#include "runtime/socket_reader.h"

namespace varve::bench {
namespace {

constexpr Duration connect_retry_delay = 200ms;

// A shard sends this when it is ready, and shard 0 echoes it to release the shard.
struct Arrival {
  uint64_t seed = 0;
  uint64_t shard_index = 0;
};

}  // namespace

Result<std::unique_ptr<StartBarrier>> StartBarrier::create(Runtime& runtime,
                                                           const BenchOptions& options) {
  VARVE_ASSIGN_OR_RETURN(auto listener, runtime.listen(options.barrier_address));
  return std::unique_ptr<StartBarrier>(new StartBarrier(options, std::move(listener)));
}

StartBarrier::StartBarrier(const BenchOptions& options, std::unique_ptr<Listener> listener)
    : options_(options) {
  for (uint32_t index = 1; index < options.shard_count; ++index) missing_indexes_.insert(index);
  if (missing_indexes_.empty()) arrival_status_.set_value(Status());
  tasks_.spawn(accept_shards(std::move(listener)));
}

Task<Status> StartBarrier::wait_for_shards() {
  const Status status =
      co_await run_with_timeout(options_.failure_timeout, arrival_status_.wait_for_value());
  if (status.ok()) co_return status;
  co_return make_error(status.code(), "shards {} have not reached --barrier {} with --seed {}: {}",
                       fmt::join(missing_indexes_, ", "), options_.barrier_address, *options_.seed,
                       std::string(status.message()));
}

Task<> StartBarrier::accept_shards(std::unique_ptr<Listener> listener) {
  while (true) {
    auto socket = co_await listener->accept();
    if (!socket.ok()) co_return arrival_status_.set_value(socket.status());
    tasks_.spawn(serve_shard(*std::move(socket)));
  }
}

Task<> StartBarrier::serve_shard(std::unique_ptr<Socket> socket) {
  SocketReader reader(*socket);
  const Result<Buffer> message = co_await reader.read(sizeof(Arrival));
  if (!message.ok()) co_return;
  const auto arrival = ByteReader(*message).read<Arrival>();
  if (arrival.seed != *options_.seed || missing_indexes_.erase(arrival.shard_index) == 0) co_return;
  if (missing_indexes_.empty()) arrival_status_.set_value(Status());
  co_await is_released_.wait_for_value();
  BufferChain response{*message};
  // A shard that has exited meanwhile is missing from `bench merge`, which reports that.
  (co_await socket->send(std::move(response))).IgnoreError();
}

Task<Status> wait_at_start_barrier(Runtime& runtime, const BenchOptions& options) {
  const MonotonicTime deadline = runtime.get_monotonic_time() + options.failure_timeout;
  auto socket = co_await runtime.connect(options.barrier_address);
  while (!socket.ok()) {
    if (!absl::IsUnavailable(socket.status()) || runtime.get_monotonic_time() >= deadline) {
      co_return make_error(socket.status().code(), "cannot reach shard 0 at --barrier {}: {}",
                           options.barrier_address, std::string(socket.status().message()));
    }
    co_await sleep_for(connect_retry_delay);
    socket = co_await runtime.connect(options.barrier_address);
  }
  const Arrival arrival{*options.seed, options.shard_index};
  BufferChain request{Buffer::copy_from(get_object_bytes(arrival))};
  VARVE_CO_RETURN_IF_ERROR(co_await (*socket)->send(std::move(request)));
  SocketReader reader(**socket);
  if ((co_await reader.fill(sizeof(Arrival))).ok()) co_return Status();
  co_return make_error(StatusCode::kAborted,
                       "shard 0 at --barrier {} has failed, or expects no --shard-index {} with "
                       "--seed {}",
                       options.barrier_address, options.shard_index, *options.seed);
}

}  // namespace varve::bench
