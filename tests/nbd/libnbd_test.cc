// An independent client against the server and the gateway on real sockets.

#include <libnbd.h>

#include "nbd/nbd_cluster.h"
#include "runtime/loop_thread.h"
#include "support/temporary_directory.h"

namespace varve::nbd {
namespace {

constexpr uint64_t disk_size = 40 * mebibyte;

// Reports the URIs of a server and of a gateway on a Unix socket, and serves until it is cancelled.
Task<> run_servers(std::promise<std::array<std::string, 2>>& uris) {
  Runtime& runtime = Runtime::get_current();
  MemoryExports exports;
  exports.add_disk("disk", disk_size);
  MemoryExportProvider provider(exports, {});
  NbdServer server({{.runtime = runtime, .provider = provider}}, nullptr);
  const std::string address = server.listen("127.0.0.1:0").value();
  gateway::Gateway gateway(runtime, {.seed_addresses = {address}});
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("gateway.sock");
  uris.set_value({fmt::format("nbd://{}/disk", address),
                  fmt::format("nbd+unix:///disk?socket={}", gateway.listen(path).value())});
  co_await sleep_until(MonotonicTime::max());
}

class LibnbdTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    thread_->get_runtime().post([this] { thread_->get_tasks().spawn(run_servers(uris_)); });
    uri_ = uris_.get_future().get().at(GetParam());
    nbd_add_meta_context(handle_, LIBNBD_CONTEXT_BASE_ALLOCATION);
  }
  void TearDown() override { nbd_close(handle_); }
  void connect() { ASSERT_EQ(nbd_connect_uri(handle_, uri_.c_str()), 0) << nbd_get_error(); }
  void expect_round_trip(size_t size) {
    std::string data(size, '\0');
    for (size_t index = 0; index < size; index += 509) data[index] = static_cast<char>(index | 1);
    ASSERT_EQ(nbd_pwrite(handle_, data.data(), size, 512, LIBNBD_CMD_FLAG_FUA), 0)
        << nbd_get_error();
    std::string read_data(size, 'x');
    ASSERT_EQ(nbd_pread(handle_, read_data.data(), size, 512, 0), 0) << nbd_get_error();
    EXPECT_TRUE(read_data == data);
  }

  std::promise<std::array<std::string, 2>> uris_;
  std::unique_ptr<LoopThread> thread_ = LoopThread::start("nbd").value();
  std::string uri_;
  nbd_handle* handle_ = nbd_create();
};

INSTANTIATE_TEST_SUITE_P(ServerAndGateway, LibnbdTest, testing::Values(0, 1));

TEST_P(LibnbdTest, AdvertisesFeaturesAndServesLargestPayload) {
  ASSERT_NO_FATAL_FAILURE(connect());
  for (const auto has_feature : {nbd_can_flush, nbd_can_fua, nbd_can_trim, nbd_can_zero,
                                 nbd_can_fast_zero, nbd_can_df, nbd_can_cache}) {
    EXPECT_EQ(has_feature(handle_), 1);
  }
  EXPECT_EQ(nbd_can_multi_conn(handle_), 0);
  EXPECT_EQ(nbd_get_size(handle_), disk_size);
  EXPECT_EQ(nbd_get_block_size(handle_, LIBNBD_SIZE_MINIMUM), 512);
  EXPECT_EQ(nbd_get_block_size(handle_, LIBNBD_SIZE_PREFERRED), 4096);
  EXPECT_EQ(nbd_get_block_size(handle_, LIBNBD_SIZE_MAXIMUM), max_payload_size);
  expect_round_trip(max_payload_size);
  EXPECT_EQ(nbd_shutdown(handle_, 0), 0) << nbd_get_error();
}

TEST_P(LibnbdTest, ServesClientWithoutFixedNewstyle) {
  nbd_set_handshake_flags(handle_, 0);
  ASSERT_NO_FATAL_FAILURE(connect());
  EXPECT_EQ(nbd_get_structured_replies_negotiated(handle_), 0);
  expect_round_trip(block_size);
}

TEST_P(LibnbdTest, ReportsAllocationAndErrors) {
  nbd_set_strict_mode(handle_, 0);
  ASSERT_NO_FATAL_FAILURE(connect());
  expect_round_trip(block_size);
  ASSERT_EQ(nbd_trim(handle_, block_size, 0, 0), 0) << nbd_get_error();
  std::vector<uint32_t> entries;
  const auto copy_entries = [](void* output, const char*, uint64_t, uint32_t* values, size_t count,
                               int*) {
    static_cast<std::vector<uint32_t>*>(output)->assign(values, values + count);
    return 0;
  };
  ASSERT_EQ(nbd_block_status(handle_, 16384, 0, {copy_entries, &entries, nullptr}, 0), 0);
  EXPECT_THAT(entries, testing::ElementsAre(4096, 3, 4096, 0, 8192, 3));

  char byte = 0;
  EXPECT_EQ(nbd_pread(handle_, &byte, 0, 0, 0), 0) << nbd_get_error();
  EXPECT_EQ(nbd_pread(handle_, &byte, 1, disk_size, 0), -1);
  EXPECT_EQ(nbd_get_errno(), EINVAL);
  EXPECT_EQ(nbd_pwrite(handle_, &byte, 1, disk_size, 0), -1);
  EXPECT_EQ(nbd_get_errno(), ENOSPC);
}

}  // namespace
}  // namespace varve::nbd
