#include "runtime/name_resolver.h"

#include <atomic>

#include "support/discard_result.h"
#include "support/uring_test.h"

namespace varve {
namespace {

// A name server that responds only while the test does not hold its mutex.
struct NameServer {
  std::mutex mutex;
  std::string address = "127.0.0.2:0";  // Empty if lookups fail.
  std::atomic<int> slow_lookup_count = 0;
};

class NameResolverTest : public UringTest {
 protected:
  std::string resolve(std::string address) {
    const auto addresses = run(run_with_timeout(1min, resolver_.resolve(std::move(address))));
    return addresses.ok() ? format_address(addresses->front()) : addresses.status().ToString();
  }
  void set_address(std::string address) {
    const std::lock_guard lock(server_->mutex);
    server_->address = std::move(address);
  }

  const std::shared_ptr<NameServer> server_ = std::make_shared<NameServer>();
  NameResolver resolver_{[server = server_](const std::string& name) -> NameResolver::Addresses {
    if (name == "fast:0") return resolve_address("[::1]:0", NameLookup::forbidden);
    ++server->slow_lookup_count;
    const std::lock_guard lock(server->mutex);
    if (server->address.empty()) return absl::UnavailableError("no response");
    return resolve_address(server->address, NameLookup::forbidden);
  }};
};

TEST_F(NameResolverTest, BlockedLookupIsSharedAndDelaysNoOtherWork) {
  std::unique_lock outage(server_->mutex);
  TaskGroup callers;
  for (int port = 1; port <= 100; ++port)
    callers.spawn(discard_result(resolver_.resolve(fmt::format("slow:{}", port))));
  EXPECT_EQ(resolve("fast:7"), "[::1]:7");
  EXPECT_TRUE(run(runtime_->run_blocking([] { return true; })));
  EXPECT_EQ(callers.size(), 100);
  outage.unlock();
  run(callers.wait_until_empty());
  EXPECT_EQ(server_->slow_lookup_count, 1);
}

TEST_F(NameResolverTest, KeepsTheLastAddressDuringAnOutageAndThenFollowsAChange) {
  EXPECT_EQ(resolve("slow:7"), "127.0.0.2:7");
  {
    const std::lock_guard outage(server_->mutex);
    EXPECT_EQ(resolve("slow:8"), "127.0.0.2:8");
  }
  set_address("");
  EXPECT_EQ(resolve("slow:9"), "127.0.0.2:9");
  EXPECT_EQ(resolve("unknown:9"), "UNAVAILABLE: no response");
  set_address("127.0.0.3:0");
  for (int count = 0; count < 1000 && resolve("slow:7") != "127.0.0.3:7"; ++count) run_for(10ms);
  EXPECT_EQ(resolve("slow:7"), "127.0.0.3:7");
}

TEST_F(NameResolverTest, ConnectSharesNoThreadWithTheFileSystem) {
  const auto listener = runtime_->listen("localhost:0").value();
  const std::string address = listener->get_address();
  const std::lock_guard outage(server_->mutex);
  for (int count = 0; count < 100; ++count) {
    runtime_->post_to_pool(ThreadPool::get_blocking_pool(),
                           [server = server_] { const std::lock_guard lock(server->mutex); });
  }
  EXPECT_OK(run(
      run_with_timeout(30s, runtime_->connect("localhost" + address.substr(address.rfind(':'))))));
}

}  // namespace
}  // namespace varve
