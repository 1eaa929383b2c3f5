#include "node/cluster_config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "support/status_matchers.h"

namespace varve::node {
namespace {

using testing::HasSubstr;

constexpr const char* file_path = "/etc/varve/cluster.toml";
constexpr const char* sample_text = R"(cluster_id = "c1"
etcd_endpoints = ["https://10.0.0.1:2379"]
credentials_directory = "credentials"
retention = "3d"
cache_size = "2G"

[[node]]
id = 1
host = "fd00::1"
data_directories = ["../data é", "/mnt/nvme0"]
capacity = 1000
)";

Result<ClusterConfig> parse_variant(absl::string_view original, absl::string_view replacement) {
  return parse_cluster_config(absl::StrReplaceAll(sample_text, {{original, replacement}}),
                              file_path);
}

TEST(ClusterConfigTest, ResolvesPathsAgainstTheFile) {
  const Result<ClusterConfig> config = parse_cluster_config(sample_text, file_path);
  ASSERT_OK(config);
  EXPECT_EQ(config->credentials_directory, "/etc/varve/credentials");
  EXPECT_EQ(config->retention, 72h);
  EXPECT_EQ(config->cache_bytes, 2 * gibibyte);
  EXPECT_FALSE(config->allow_purge);
  const NodeConfig& node = config->nodes.at(0);
  EXPECT_EQ(node.data_directories, (std::vector<Path>{"/etc/data é", "/mnt/nvme0"}));
  EXPECT_EQ(node.get_address(Service::control), "[fd00::1]:10810");
}

TEST(ClusterConfigTest, ReadsWhatItWrites) {
  ClusterConfig config = *parse_cluster_config(sample_text, file_path);
  config.gc_interval = 0s;
  config.recompression_age = 0s;
  config.nodes[0].log_device_directory = "/etc/varve/~log";
  config.has_low_write_latency = true;
  config.nodes[0].failure_domain = "rack \"1\"\\\n";
  const std::string text = format_cluster_config(config);
  EXPECT_THAT(text, HasSubstr("credentials_directory = \"credentials\""));
  EXPECT_TRUE(parse_cluster_config(text, file_path) == Result<ClusterConfig>(config)) << text;
}

TEST(ClusterConfigTest, NewClusterHasStripesAndAFileWithoutTheKeyKeepsCopies) {
  EXPECT_THAT(format_cluster_config(ClusterConfig()), HasSubstr("erasure_coding = true"));
  const ClusterConfig config = *parse_cluster_config(sample_text, file_path);
  EXPECT_FALSE(config.has_erasure_coding);
  EXPECT_THAT(format_cluster_config(config), testing::Not(HasSubstr("erasure_coding")));
}

TEST(ClusterConfigTest, ReadsFilesSavedOnWindows) {
  const Result<ClusterConfig> expected = parse_cluster_config(sample_text, file_path);
  EXPECT_TRUE(parse_variant("\n", "\r\n") == expected);
  EXPECT_TRUE(parse_variant("cluster_id",
                            "\xEF\xBB\xBF"
                            "cluster_id") == expected);
}

TEST(ClusterConfigTest, RefusesARevokedNameThatNoCredentialCanHave) {
  ClusterConfig config = *parse_cluster_config(sample_text, file_path);
  for (const char* name : {"vm1 ", "vm2, vm3", "clients/vm4", ""}) {
    config.revoked_credentials = {"vm0", name};
    EXPECT_THAT(parse_cluster_config(format_cluster_config(config), file_path).status().ToString(),
                HasSubstr("'revoked_credentials'"));
  }
}

TEST(ClusterConfigTest, NamesTheCauseOfEachError) {
  const std::array<const char*, 3> cases[] = {
      {"retention", "retension", "cluster.toml:4: unknown key 'retension'"},
      {"host", "hots", "cluster.toml:9: unknown key 'hots'"},
      {"[[node]]", "[[nodes]]", "unknown key 'nodes'"},
      {"[[node]]", "[node]", "key 'node': expected an array"},
      {"\"3d\"", "72", "key 'retention': expected a duration"},
      {"\"3d\"", "\"0s\"", "'retention' must not be 0"},
      {"\"3d\"", "3d", "cluster.toml:4:"},
      {"\"2G\"", "\"2X\"", "key 'cache_size': invalid size '2X'"},
      {"id = 1", "id = -1", "key 'id': expected an integer"},
      {"id = 1", "", "'id' must be at least 1"},
      {"id = 1", "id = 1\nport = 70000", "key 'port': expected an integer from 0 to 65535"},
      {"id = 1", "id = 1\nroles = [\"stroe\"]", "unknown role 'stroe'"},
      {"id = 1", "id = 1\nroles = [\"log\"]", "no node has the role 'server'"},
      {"id = 1", "id = \"1\"", "key 'id': expected an integer without quotes"},
      {"cluster_id = \"c1\"", "", "the key 'cluster_id' is required"},
      {"fd00::1", "store1:10809", "host='store1:10809' must not contain a port"},
      {"/mnt/nvme0", "~/data", "not expanded in path '~/data'"},
      {"/mnt/nvme0", "$HOME/data", "not expanded in path '$HOME/data'"},
      {"../data é", "/mnt/nvme0/", "distinct directories"},
      {"capacity = 1000", "log_directory = \"/mnt/nvme0/\"", "must not be one of"},
      {"capacity = 1000", "store_threads = 17", "store_threads=17 exceeds 16"},
      {"fd00::1", "0.0.0.0", "host='0.0.0.0'"},
      {"credentials_directory = \"credentials\"", "", "'plaintext = true'"},
      {"https:", "http:", "must start with https://"},
      {"retention", "version = 2\nretention", "version=2"},
      {"retention", "max_nbd_connections = 0\nretention", "'max_nbd_connections' must not be 0"},
      {"capacity = 1000",
       "[[node]]\nid = 2\nhost = \"fd00::1\"\nport = 10812\ndata_directories = [\"b\"]",
       "two nodes use [fd00::1]:10812"},
  };
  for (const auto& [original, replacement, expected_message] : cases) {
    EXPECT_THAT(parse_variant(original, replacement).status().ToString(),
                HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace varve::node
