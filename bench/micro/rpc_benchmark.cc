#include <benchmark/benchmark.h>

#include "rpc/certificate_authority.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/loop_thread.h"
#include "support/temporary_directory.h"

namespace varve {
namespace {

std::unique_ptr<rpc::TlsContext> create_tls_context() {
  const TemporaryDirectory directory;
  const rpc::TlsFiles files{directory.get_path("ca"), directory.get_path("certificate"),
                            directory.get_path("key")};
  const Status status = rpc::CertificateAuthority::create("benchmark")
                            .value()
                            .issue_credential({rpc::PeerRole::node, "node"}, {}, files);
  VARVE_CHECK(status.ok(), "{}", status);
  return rpc::TlsContext::load(files).value();
}

Task<> serve_pings(const rpc::TlsContext* tls, std::promise<std::string>& address) {
  rpc::RpcServer server(Runtime::get_current(), tls);
  VARVE_CHECK(server.listen("127.0.0.1:0").ok(), "cannot listen on loopback");
  address.set_value(server.get_address());
  co_await sleep_until(MonotonicTime::max());
}

// Calls a server on another thread over loopback. The CPU time covers both threads.
void measure_rpc_calls(benchmark::State& state) {
  const Buffer body = Buffer::allocate_zeroed(state.range(0));
  const size_t call_count = state.range(1);
  const std::unique_ptr<rpc::TlsContext> tls = state.range(2) == 0 ? nullptr : create_tls_context();
  std::promise<std::string> address_promise;
  const auto server_loop = LoopThread::start("server").value();
  server_loop->spawn([&] { return serve_pings(tls.get(), address_promise); });
  const std::string address = address_promise.get_future().get();
  const auto runtime = UringRuntime::create().value();
  rpc::RpcClient client(*runtime, tls.get());
  const auto send_ping = [&](size_t /*index*/) -> Task<Status> {
    co_return (co_await client.call(address, rpc::ping_method, {body}, 10s)).status();
  };
  while (state.KeepRunningBatch(static_cast<int64_t>(call_count))) {
    const Status status = runtime->run(for_each_concurrently(call_count, call_count, send_ping));
    VARVE_CHECK(status.ok(), "{}", status);
  }
}
BENCHMARK(measure_rpc_calls)
    ->ArgNames({"body_size", "calls_per_iteration", "tls"})
    ->ArgsProduct({{0, 4096, 262144}, {1, 16}, {0, 1}})
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace varve
