#include "base/encoding.h"
#include "simulator/simulator.h"
#include "vhost/request_table.h"
#include "vhost/test_memory.h"

namespace varve::vhost {
namespace {

// The rings, and then little else, so that random addresses are often valid.
constexpr uint32_t queue_size = 4;
constexpr QueueAddresses addresses{.flags = QueueAddresses::log_flag,
                                   .descriptors = 16,
                                   .used_ring = 80,
                                   .available_ring = 0,
                                   .logged_used_ring = 80};
constexpr uint64_t memory_size = 2048;
constexpr uint64_t disk_size = mebibyte;

// Touches every byte of a request, as a disk would. A read thereby overwrites the rings too.
struct CheckingHandler : RequestHandler {
  void submit_request(uint64_t number, const BlockRequest& request, bool is_replayed) override {
    VARVE_CHECK(is_replayed || number > last_number, "number={} is not new", number);
    last_number = std::max(last_number, number);
    VARVE_CHECK(request.offset <= disk_size && request.length <= disk_size - request.offset,
                "offset={} length={} is outside the disk", request.offset, request.length);
    std::vector<MutableByteSpan> destinations;
    uint64_t size = 0;
    if (request.command == BlockCommand::read) request.list_read_destinations(destinations);
    for (const MutableByteSpan bytes : destinations) {
      std::ranges::fill(bytes, std::byte(number));
      size += bytes.size();
    }
    while (request.command == BlockCommand::write && size < request.length)
      size += Buffer::copy_from(request.get_payload(size)).size();
    const bool has_data =
        request.command == BlockCommand::read || request.command == BlockCommand::write;
    VARVE_CHECK(!has_data || size == request.length, "size={} length={}", size, request.length);
    pending_numbers.push_back(number);
  }
  void report_memory_fault() override { VARVE_CHECK(false, "the memory has had a fault"); }

  uint64_t last_number = 0;
  std::vector<uint64_t> pending_numbers;
};

// Half of the requests are left to the next process, and the guest changes its memory in between.
void serve_guest(ByteSpan input) {
  static const TestMemory memory(memory_size);
  static const TestMemory bitmap(2);
  static const InflightRegion region = InflightRegion::create().value();
  std::ranges::fill(memory.bytes, std::byte{0});
  region.get_contents().queues[0] = {};
  simulator::Simulator simulator;
  DirtyLog log;
  log.set_bitmap(bitmap.mapping);
  log.set_enabled(true);
  CheckingHandler handler;
  for (const ByteSpan bytes : {input, input.subspan(input.size() / 2)}) {
    copy_bytes(bytes.first(std::min(bytes.size(), memory_size)), memory.bytes.data());
    RequestTable table(region.get_contents(), log, handler);
    const Status status = table.start_queue(
        {queue_size, input.size() % 2 == 0, [] {}, [](auto&) {}}, memory.table, addresses);
    VARVE_CHECK(status.ok(), "{}", status);
    table.set_enabled(0, true);
    table.set_disk_size(disk_size);
    simulator.run_for(1ms);
    for (const uint64_t number : std::exchange(handler.pending_numbers, {})) {
      if (number % 2 == 0) table.complete_request(number, VIRTIO_BLK_S_OK);
    }
  }
}

}  // namespace
}  // namespace varve::vhost

// The input is the guest's memory.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  varve::vhost::serve_guest(std::as_bytes(std::span(data, size)));
  return 0;
}
