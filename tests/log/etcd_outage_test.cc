#include "log/log_cluster.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

bool is_read_confirmed(TestStream& stream) {
  SimulatedNode& node = stream.get_cluster().get_client(0);
  StreamWriter& writer = stream.get_writer();
  const MonotonicTime deadline = node.get_context().runtime.get_monotonic_time() + 1s;
  return stream.get_cluster().run(
      node.call(writer.wait_until_confirmed(writer.request_confirmation(), deadline)));
}

TEST(EtcdOutageTest, WriterWorksUntilItsLimitAndResumesWithEtcd) {
  const StreamOptions options{.max_time_without_etcd = 20s};
  TestStream stream(5, options);
  ASSERT_OK(stream.write_entries(1));
  stream.get_cluster().run_for(3 * options.max_time_without_etcd);
  stream.block_writer_from_etcd();
  stream.get_cluster().run_for(options.max_time_without_etcd - 100ms);
  EXPECT_OK(stream.write_entries(1));
  EXPECT_TRUE(is_read_confirmed(stream));

  stream.get_cluster().run_for(Duration(stream.get_record().max_fence_delay_ns()) -
                               options.max_time_without_etcd + 100ms);
  stream.append_entry();
  EXPECT_FALSE(stream.wait_until_acknowledged());
  EXPECT_FALSE(is_read_confirmed(stream));

  stream.get_cluster().get_network().unblock_all();
  EXPECT_TRUE(stream.wait_until_acknowledged());
  EXPECT_TRUE(is_read_confirmed(stream));
  EXPECT_OK(stream.recover_and_check());
}

}  // namespace
}  // namespace varve::log
