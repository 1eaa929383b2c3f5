#include "api/api_cluster.h"
#include "runtime/combinators.h"

// HTTP, invalid input, pages, labels and uploads.

namespace varve::api {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class RequestTest : public testing::Test {
 protected:
  // Returns the field of each element of all pages. path has a query.
  std::vector<nlohmann::json> read_pages(const std::string& path, const char* list_name,
                                         const char* field) {
    std::vector<nlohmann::json> values;
    for (nlohmann::json token = ""; !token.is_null();) {
      nlohmann::json page =
          cluster_.expect_success({"GET", path + "&page_token=" + token.get<std::string>()});
      EXPECT_LE(page[list_name].size(), 2);
      for (const nlohmann::json& element : page[list_name]) values.push_back(element[field]);
      token = page["next_page_token"];
    }
    return values;
  }

  std::string exchange_bytes(const std::string& bytes) {
    return cluster_.run(cluster_.exchange_bytes(bytes));
  }

  ApiCluster cluster_;
};

TEST_F(RequestTest, InvalidInputNamesItsFieldAndChangesNothing) {
  const struct {
    const char* method;
    const char* path;
    std::string body;
    const char* field;
  } cases[] = {
      {"POST", "/disks", R"({"size_bytes": 1})", "name"},
      {"POST", "/disks", R"({"name": "-a", "size_bytes": 1})", "name"},
      {"POST", "/disks", R"({"name": 7, "size_bytes": 1})", "name"},
      {"POST", "/disks", R"({"name": "a", "name": "b", "size_bytes": 1})", "name"},
      {"POST", "/disks", R"({"name": "a"})", "size_bytes"},
      {"POST", "/disks", R"({"name": "a", "size_bytes": 0})", "size_bytes"},
      {"POST", "/disks", R"({"name": "a", "size_bytes": -1})", "size_bytes"},
      {"POST", "/disks", R"({"name": "a", "size_bytes": "10G"})", "size_bytes"},
      {"POST", "/disks", R"({"name": "a", "size_bytes": 1.5})", "size_bytes"},
      {"POST", "/disks", R"({"name": "a", "size_bytes": 18446744073709551616})", "size_bytes"},
      {"POST", "/groups", R"({"name": "g", "disks": ["b", "b"]})", "disks"},
      {"PUT", "/images/i", "", "Content-Length"},
      {"POST", "/disks", R"({"name": "a", "size": 1})", "size"},
      {"POST", "/disks", R"({"name": "a", "source": "b@yesterday"})", "source"},
      {"POST", "/disks", R"({"name": "a", "size_bytes": 1, "labels": {"k": 1}})", "labels.k"},
      {"POST", "/disks", R"({"name": "a", "size_bytes": 1, "labels": {"": ""}})", "labels"},
      {"POST", "/disks?name=a", "", "name"},
      {"PATCH", "/disks/a", R"({"retention_seconds": 1e300})", "retention_seconds"},
      {"POST", "/disks/a:restore", R"({"sequence": 1})", "as"},
      {"POST", "/disks/a:restore", R"({"time": "2027-01-01 10:00:00", "as": "b"})", "time"},
      {"POST", "/disks/a:restore", R"({"sequence": 1, "time": "1m ago", "as": "b"})", "sequence"},
      {"POST", "/disks:restore", R"({"restores": [{"name": "a", "as": "b"}]})", "restores[0].time"},
      {"POST", "/disks:restore", R"({"restores": [{"nam": "a"}]})", "restores[0].nam"},
      {"POST", "/tokens", R"({"name": "t", "role": "root"})", "role"},
      {"GET", "/disks?page_size=1001", "", "page_size"},
      {"GET", "/disks?page_token=%3F", "", "page_token"},
      {"GET", "/disks?deleted=yes", "", "deleted"},
      {"GET", "/disks/a%FF", "", "name"},
      {"GET", "/disks/a/diff?from_sequence=1", "", "to_time"},
      {"POST", "/disks", "[1]", ""},
      {"POST", "/disks", "{", ""},
      {"POST", "/disks", std::string(100'000, '['), ""},
      {"GET", "/disks/%zz", "", ""}};
  const size_t change_count = cluster_.count_keys("audit/");
  for (const auto& [method, path, body, field] : cases) {
    const TestResponse response = cluster_.call({method, acme + path, body});
    EXPECT_THAT(response, HasStatus(400)) << path << " " << body.substr(0, 100);
    EXPECT_EQ(response.body.value("field", ""), field) << response.body;
    EXPECT_EQ(response.body["code"], "invalid_argument");
  }
  EXPECT_EQ(cluster_.count_keys("audit/"), change_count);
  EXPECT_THAT(cluster_.call({"GET", "/v2"}), HasStatus(404));
  EXPECT_THAT(cluster_.call({"PUT", acme + "/disks"}), HasStatus(405));
}

TEST_F(RequestTest, MalformedAndOversizedHttpGetsAJsonError) {
  const std::string post = "POST " + acme + "/disks HTTP/1.1\r\n";
  const std::string chunked = post + "Transfer-Encoding: chunked\r\n\r\n";
  const std::pair<std::string, int> cases[] = {
      {"\x16\x03\x01 hello\r\n\r\n", 400},
      {"GET /" + std::string(20'000, 'a'), 431},
      {post + "Content-Length: 1\r\nContent-Length: 2\r\n\r\n", 400},
      {post + "Content-Length: 2\r\nTransfer-Encoding: chunked\r\n\r\n", 400},
      {post + "Transfer-Encoding: gzip\r\n\r\n", 400},
      {post + "Content-Length: 1000000000000\r\n\r\n", 413},
      {chunked + "50000\r\n" + std::string(0x50000, ' '), 413},
      {chunked + "xyz\r\n", 400},
      {chunked + "0\r\nTrailer: " + std::string(70'000, 'a') + "\r\n\r\n", 400},
      {"PUT " + acme + "/images/i HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", 411}};
  for (const auto& [request, status] : cases) {
    const WallTime start_time = cluster_.get_wall_time();
    const std::string response = exchange_bytes(request);
    EXPECT_THAT(response, StartsWith(fmt::format("HTTP/1.1 {} ", status))) << request.substr(0, 99);
    EXPECT_THAT(response, HasSubstr(R"("code":"invalid_argument")"));
    EXPECT_LT(cluster_.get_wall_time() - start_time, 1s);
  }
}

TEST_F(RequestTest, ConnectionServesPipelinedAndChunkedRequests) {
  const std::string response =
      exchange_bytes("POST " + acme +
                     "/disks HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n"
                     "d\r\n{\"name\": \"a\",\r\n10;x=y\r\n\"size_bytes\": 7}\r\n0\r\n\r\n"
                     "GET " +
                     acme + "/disks/a HTTP/1.1\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(response, StartsWith("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK"));
  EXPECT_THAT(response.substr(response.rfind("HTTP/1.1 200 OK")), HasSubstr("live_bytes"));
}

TEST_F(RequestTest, SilentConnectionsDoNotExcludeAClient) {
  std::vector<std::unique_ptr<Socket>> sockets;
  sockets.reserve(1100);
  for (int count = 0; count < 1100; ++count)
    sockets.push_back(cluster_.run(cluster_.get_driver().connect("node1:10815")).value());
  const WallTime start_time = cluster_.get_wall_time();
  cluster_.expect_success({"GET", acme});
  EXPECT_LT(cluster_.get_wall_time() - start_time, 1s);
}

TEST_F(RequestTest, EveryListHasPages) {
  for (const std::string name : {"e", "a-1", "c", "a", "d"}) {
    cluster_.create_disk(acme, name);
    cluster_.expect_success({"POST", "/v1/projects", nlohmann::json{{"name", name}}.dump()});
    for (const std::string& path : {acme, std::string("/v1/projects/default")}) {
      cluster_.expect_success({"POST", path + "/images",
                               nlohmann::json{{"name", "i" + name}, {"source", "acme/e"}}.dump()});
    }
    cluster_.expect_success(
        {"POST", acme + "/groups", nlohmann::json{{"name", name}, {"disks", {name}}}.dump()});
    cluster_.expect_success(
        {"POST", acme + "/disks/e/snapshots", nlohmann::json{{"name", name}}.dump()});
    cluster_.create_disk(acme, "x");
    cluster_.expect_success({"DELETE", acme + "/disks/x"});
    cluster_.write_text("acme/e", "text", name.front() * 2 * block_size + name.size());
  }
  cluster_.get_etcd().get_options().stale_read_probability = 1;
  const auto names = ElementsAre("a", "a-1", "c", "d", "e");
  const auto image_names = testing::UnorderedElementsAre("ia", "ia-1", "ic", "id", "ie");
  EXPECT_THAT(read_pages(acme + "/disks?page_size=2", "disks", "name"), names);
  EXPECT_THAT(read_pages(acme + "/groups?page_size=2", "groups", "name"), names);
  EXPECT_THAT(read_pages(acme + "/images?page_size=2", "images", "name"), image_names);
  EXPECT_THAT(read_pages("/v1/projects/default/images?page_size=2", "images", "name"), image_names);
  EXPECT_EQ(read_pages(acme + "/disks?page_size=2&deleted=true", "disks", "id").size(), 5);
  EXPECT_THAT(read_pages("/v1/projects?page_size=2", "projects", "name"),
              ElementsAre("a", "a-1", "acme", "c", "d", "default", "e"));
  EXPECT_THAT(read_pages(acme + "/disks/e/snapshots?page_size=2", "snapshots", "name"),
              ElementsAre("e", "a-1", "c", "a", "d"));
  EXPECT_THAT(read_pages(acme + "/disks/e/log?page_size=2", "entries", "sequence"),
              ElementsAre(1, 2, 3, 4, 5));
  constexpr uint64_t stride = 2 * block_size;
  EXPECT_THAT(read_pages(acme + "/disks/e/diff?page_size=2&from_sequence=0&to_sequence=5",
                         "extents", "offset"),
              ElementsAre('a' * stride, 'c' * stride, 'd' * stride, 'e' * stride));
}

TEST_F(RequestTest, LabelsSelectDisksAndAreReplacedAsAWhole) {
  cluster_.expect_success({"POST", acme + "/disks",
                           R"({"name": "a", "size_bytes": 4, "labels": {"vm": "1", "x": ""}})"});
  cluster_.create_disk(acme, "b");
  cluster_.write_text("acme/b", "text");
  cluster_.expect_success({"PATCH", acme + "/disks/b", R"({"labels": {"vm": "2"}})"});
  cluster_.expect_success({"PATCH", acme + "/disks/b", R"({"max_iops": 100})"});
  const std::string path = acme + "/disks?page_size=1&label=";
  EXPECT_THAT(read_pages(path + "vm", "disks", "name"), ElementsAre("a", "b"));
  EXPECT_THAT(read_pages(path + "vm=2", "disks", "name"), ElementsAre("b"));
  EXPECT_THAT(read_pages(path + "vm&label=x", "disks", "name"), ElementsAre("a"));
  EXPECT_EQ(cluster_.expect_success({"PATCH", acme + "/disks/a", R"({"labels": {}})"})["labels"],
            nlohmann::json::object());
}

TEST_F(RequestTest, UploadStoresItsBodyOrLeavesNothing) {
  const std::string contents = "first" + std::string(2 * mebibyte, 0) + "last";
  const std::string path = acme + "/images/i";
  const std::string digest = format_hash(compute_hash(to_bytes(contents)));
  EXPECT_EQ(cluster_.call({"PUT", path + "?sha256=" + digest, "other"}).body["field"], "sha256");
  EXPECT_EQ(cluster_.call({"PUT", path, "QFI\xfb"}).body["field"], "raw");
  EXPECT_EQ(exchange_bytes("PUT " + path + " HTTP/1.1\r\nContent-Length: 100\r\n\r\nstalls"), "");
  EXPECT_EQ(cluster_.count_keys("disks/"), 0);

  const TestRequest upload{"PUT", path + "?sha256=" + digest, contents, "",
                           "Idempotency-Key: k\r\n"};
  const nlohmann::json image = cluster_.expect_success(upload);
  EXPECT_EQ(image["size_bytes"], contents.size());
  EXPECT_TRUE(cluster_.read_text("acme/i", contents.size()).value() == contents);
  EXPECT_EQ(cluster_.expect_success(upload), image);
  EXPECT_THAT(cluster_.call({"PUT", path, "other"}), HasStatus(409));
  EXPECT_EQ(cluster_.count_keys("disks/"), 1);
}

TEST_F(RequestTest, EmptyRangeOfAReplayNamesItsField) {
  cluster_.create_disk(acme, "a");
  cluster_.write_text("acme/a", "text");
  for (const int last_sequence : {1, 0}) {
    const nlohmann::json body{{"onto", "a"}, {"from_sequence", 2}, {"to_sequence", last_sequence}};
    const TestResponse response = cluster_.call({"POST", acme + "/disks/a:replay", body.dump()});
    EXPECT_THAT(response, HasStatus(400));
    EXPECT_EQ(response.body.value("field", ""), "from_sequence");
  }
}

TEST_F(RequestTest, CloneCanBeLargerThanItsSource) {
  cluster_.create_disk(acme, "a", 5);
  cluster_.write_text("acme/a", "hello");
  const nlohmann::json clone = cluster_.expect_success(
      {"POST", acme + "/disks", R"({"name": "b", "source": "a", "size_bytes": 1099511627776})"});
  const nlohmann::json described = cluster_.expect_success({"GET", acme + "/disks/b"});
  for (const auto& [key, value] : clone.items()) EXPECT_EQ(described[key], value) << key;
  EXPECT_EQ(clone["size_bytes"], uint64_t{1} << 40);
  cluster_.write_text("acme/b", "end", (uint64_t{1} << 40) - 3);
  cluster_.run_for(30s);
  EXPECT_EQ(cluster_.read_text("acme/b", 8192).value(), "hello" + std::string(8187, '\0'));
  EXPECT_EQ(cluster_.read_text("acme/b", 3, (uint64_t{1} << 40) - 3).value(), "end");
  EXPECT_THAT(
      cluster_.call({"POST", acme + "/disks", R"({"name": "c", "source": "a", "size_bytes": 4})"}),
      HasStatus(409));
}

TEST_F(RequestTest, ConcurrentChangesOfSingleLabelsKeepEachOther) {
  cluster_.create_disk(acme, "a");
  cluster_.expect_success({"POST", acme + "/images", R"({"name": "i", "source": "a"})"});
  for (const std::string& path : {acme + "/disks/a", acme + "/images/i"}) {
    cluster_.expect_success({"PATCH", path, R"({"labels": {"kept": "1", "removed": "2"}})"});
    std::vector<Task<TestResponse>> requests;
    for (const char* body : {R"({"add_labels": {"x": "3"}})", R"({"add_labels": {"y": "4"}})",
                             R"({"remove_labels": ["removed", "absent"]})"}) {
      requests.push_back(cluster_.send_request({"PATCH", path, body, "", "", requests.size()}));
    }
    EXPECT_THAT(cluster_.run(wait_for_all(std::move(requests))), testing::Each(HasStatus(200)));
    nlohmann::json excess;
    for (int index = 0; index < 30; ++index) excess["add_labels"][std::to_string(index)] = "";
    EXPECT_THAT(cluster_.call({"PATCH", path, excess.dump()}), HasStatus(409));
    EXPECT_EQ(cluster_.expect_success({"GET", path})["labels"].dump(),
              R"({"kept":"1","x":"3","y":"4"})");
  }
}

TEST_F(RequestTest, SnapshotIsComparedWithAnyStateAfterItsHistoryHasExpired) {
  cluster_.expect_success(
      {"POST", acme + "/disks", R"({"name": "a", "size_bytes": 1048576, "retention_seconds": 1})"});
  cluster_.write_text("acme/a", "text");
  cluster_.expect_success({"POST", acme + "/disks/a/snapshots", R"({"name": "s"})"});
  for (const uint64_t offset : {8192, 16384, 24576}) cluster_.write_text("acme/a", "text", offset);
  cluster_.expect_success({"POST", acme + "/disks/a/snapshots", R"({"name": "t"})"});
  cluster_.write_text("acme/a", "other");
  cluster_.run_for(60s);
  ASSERT_EQ(cluster_.expect_success({"GET", acme + "/disks/a"})["oldest_sequence"], 5);
  const auto list_offsets = [&](const std::string& query) {
    return read_pages(acme + "/disks/a/diff?page_size=2&" + query, "extents", "offset");
  };
  using testing::ElementsAre;
  EXPECT_THAT(list_offsets("from_snapshot=s&to_snapshot=t"), ElementsAre(8192, 16384, 24576));
  EXPECT_THAT(list_offsets("from_snapshot=s&to_sequence=5"), ElementsAre(0, 8192, 16384, 24576));
  EXPECT_THAT(list_offsets("from_sequence=5&to_snapshot=t"), ElementsAre(0));
  EXPECT_THAT(cluster_.call({"GET", acme + "/disks/a/diff?from_snapshot=x&to_sequence=5"}),
              HasStatus(404));
}

TEST_F(RequestTest, GroupIsReplacedAtOnceAndItsSnapshotsArePastOrDeleted) {
  for (const char* name : {"a", "b", "c"}) cluster_.create_disk(acme, name);
  cluster_.expect_success({"POST", acme + "/groups", R"({"name": "g", "disks": ["a", "b"]})"});
  const nlohmann::json group =
      cluster_.expect_success({"PATCH", acme + "/groups/g", R"({"disks": ["b", "c"]})"});
  ASSERT_EQ(group["disks"].size(), 2);
  EXPECT_EQ(group["disks"][1]["name"], "c");
  cluster_.expect_success({"POST", acme + "/groups", R"({"name": "h", "disks": ["a"]})"});
  EXPECT_THAT(cluster_.call({"PATCH", acme + "/groups/g", R"({"disks": ["a"]})"}), HasStatus(409));

  cluster_.write_text("acme/b", "old");
  cluster_.run_for(20s);
  cluster_.write_text("acme/b", "new");
  cluster_.expect_success(
      {"POST", acme + "/groups/g/snapshots", R"({"name": "s", "time": "10s ago"})"});
  EXPECT_EQ(cluster_.read_text("acme/b@snapshot:s", 3).value(), "old");
  cluster_.expect_success({"DELETE", acme + "/disks/b/snapshots/s"});
  cluster_.expect_success({"DELETE", acme + "/groups/g/snapshots/s"});
  EXPECT_THAT(cluster_.call({"GET", acme + "/disks/c/snapshots/s"}), HasStatus(404));
  EXPECT_THAT(cluster_.call({"DELETE", acme + "/groups/g/snapshots/s"}), HasStatus(404));
}

}  // namespace
}  // namespace varve::api
