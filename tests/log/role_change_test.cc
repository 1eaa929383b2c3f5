#include "log/log_cluster.h"
#include "support/status_matchers.h"

namespace varve::log {
namespace {

TEST(LogRoleChangeTest, RecoveryCountsAMemberWithoutTheLogRoleAsLost) {
  TestStream stream;
  ASSERT_OK(stream.write_entries(2));
  stream.kill_writer();
  stream.get_cluster().restart_log_nodes();
  stream.get_cluster().get_node(stream.get_member(1)).update_record([](auto& record) {
    record.clear_log_address();
  });
  stream.get_cluster().run_for(1s);
  EXPECT_OK(stream.recover_and_check());
}

}  // namespace
}  // namespace varve::log
