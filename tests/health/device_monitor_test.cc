#include "health/device_monitor.h"

#include <gtest/gtest.h>

#include "support/simulated_cluster.h"
#include "support/status_matchers.h"

namespace varve::health {
namespace {

TEST(DeviceMonitorTest, DeviceThatFailsOnlyReadsIsNotWorking) {
  SimulatedCluster cluster(1, 1);
  ASSERT_OK(cluster.run(cluster.start_stopped_nodes()));
  SimulatedNode& node = cluster.get_node(0);
  ASSERT_OK(cluster.run(node.call(
      node.get_runtime().get_file_system().create_directories(SimulatedNode::data_directory))));
  const DeviceReport& report =
      node.create_object<DeviceMonitor>(
              node.get_runtime(), std::vector<Device>{{.directory = SimulatedNode::data_directory}})
          .get_reports()
          .front();
  for (const double probability : {0.0, 1.0, 0.0}) {
    node.get_host().get_disk().get_options().read_error_probability = probability;
    cluster.run_for(3s);
    EXPECT_EQ(is_device_working(report), probability == 0) << report.error();
  }
}

}  // namespace
}  // namespace varve::health
