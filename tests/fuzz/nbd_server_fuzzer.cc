#include <spdlog/spdlog.h>

#include "nbd/memory_exports.h"
#include "nbd/nbd_client.h"
#include "nbd/nbd_server.h"
#include "simulator/simulator.h"

namespace varve {
namespace {

constexpr const char* address = "127.0.0.1:10809";

Task<> send_input(Socket& socket, Buffer input) { (co_await socket.send({input})).IgnoreError(); }

// Whatever one client sends, and although it reads no reply, another client is served.
Task<Status> run_clients(Runtime& runtime, Buffer input) {
  VARVE_CO_ASSIGN_OR_RETURN(const auto socket, co_await runtime.connect(address));
  TaskGroup sender;
  sender.spawn(send_input(*socket, std::move(input)));
  co_await sleep_for(1s);
  VARVE_CO_ASSIGN_OR_RETURN(const auto client,
                            co_await nbd::NbdClient::connect(runtime, address, "disk"));
  co_return (co_await client->read(0, block_size)).status();
}

void serve_input(ByteSpan input) {
  simulator::Simulator simulator;
  nbd::MemoryExports exports;
  exports.add_disk("disk", 16 * block_size);
  nbd::MemoryExportProvider provider(exports, {});
  Runtime& runtime = simulator.get_driver();
  nbd::NbdServer server({{.runtime = runtime, .provider = provider}}, nullptr,
                        {.max_connection_requests = 4, .private_buffer_bytes = block_size});
  Status status = server.listen(address).status();
  status.Update(simulator.run(run_clients(runtime, Buffer::copy_from(input))));
  VARVE_CHECK(status.ok(), "the second client failed: {}", status);
}

}  // namespace
}  // namespace varve

// The input is everything that a client sends, from its handshake flags on.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  varve::serve_input(std::as_bytes(std::span(data, size)));
  return 0;
}
