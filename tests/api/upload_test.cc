#include "api/api_cluster.h"

// Uploads that are interrupted, repeated or resumed.

namespace varve::api {
namespace {

using testing::StartsWith;

constexpr const char* key_header = "Idempotency-Key: k\r\n";
const std::string image_path = acme + "/images/i";
const std::string contents = std::string(mebibyte, 'a') + std::string(mebibyte, 'b');

// Sends the first half of contents, and the second one on request.
class SlowUpload {
 public:
  SlowUpload(ApiCluster& cluster, const std::string& headers) : cluster_(cluster) {
    socket_ = cluster.run(cluster.get_driver().connect("node1:10815")).value();
    send_text(fmt::format("PUT {} HTTP/1.1\r\nContent-Length: {}\r\n{}\r\n{}", image_path,
                          contents.size(), headers, contents.substr(0, mebibyte)));
    cluster.run_for(2s);
  }

  // Returns the start of the response.
  std::string finish_body() {
    send_text(contents.substr(mebibyte));
    const Buffer buffer = Buffer::allocate(64 * kibibyte);
    const size_t size = cluster_.run(socket_->receive(buffer)).value_or(0);
    return std::string(to_string_view(buffer.get_span().first(size)));
  }
  void close_connection() { socket_.reset(); }

 private:
  void send_text(const std::string& text) {
    EXPECT_OK(cluster_.run(socket_->send(BufferChain{Buffer::copy_from(to_bytes(text))})));
  }

  ApiCluster& cluster_;
  std::unique_ptr<Socket> socket_;
};

TEST(UploadTest, RepetitionReplacesARunningAttemptWithinTheQuota) {
  ApiCluster cluster;
  cluster.expect_success({"PATCH", acme, R"({"max_size_bytes": 3000000})"});
  SlowUpload first_attempt(cluster, key_header);
  const TestRequest upload{"PUT", image_path, contents, "", key_header, 1};
  const nlohmann::json image = cluster.expect_success(upload);
  EXPECT_THAT(first_attempt.finish_body(),
              testing::AnyOf(StartsWith("HTTP/1.1 503"), StartsWith("HTTP/1.1 200")));
  EXPECT_EQ(cluster.expect_success(upload), image);
  EXPECT_TRUE(cluster.read_text("acme/i", contents.size()).value() == contents);
  EXPECT_EQ(cluster.count_keys("disks/"), 1);
}

TEST(UploadTest, BrokenConnectionIsNotTheOutcomeOfItsKey) {
  ApiCluster cluster;
  SlowUpload(cluster, key_header).close_connection();
  cluster.run_for(5s);
  cluster.expect_success({"PUT", image_path, contents, "", key_header, 1});
}

TEST(UploadTest, KeyIsRefusedForAnotherBodyOfTheSameLength) {
  ApiCluster cluster;
  const nlohmann::json image = cluster.expect_success({"PUT", image_path, "first", "", key_header});
  EXPECT_THAT(cluster.call({"PUT", image_path, "other", "", key_header, 1}), HasStatus(422));
  EXPECT_EQ(cluster.expect_success({"PUT", image_path, "first", "", key_header, 1}), image);
}

TEST(UploadTest, PartOrEncodingOfAFileIsRefused) {
  ApiCluster cluster;
  const auto get_field = [&](std::string body, std::string headers) {
    return cluster.call({"PUT", image_path, std::move(body), "", std::move(headers)}).body["field"];
  };
  EXPECT_EQ(get_field("tail", "Content-Range: bytes 4-7/8\r\n"), "Content-Range");
  EXPECT_EQ(get_field("head", "Content-Range: bytes 0-3/8\r\n"), "Content-Range");
  EXPECT_EQ(get_field("head", "Content-Range: bytes 0-3/*\r\n"), "Content-Range");
  EXPECT_EQ(get_field("data", "Content-Encoding: br\r\n"), "Content-Encoding");
  for (const std::string& start : std::vector<std::string>{
           "conectix", "BZh91AY&SY", "PK\3\4", std::string(64, 'x') + "\x7f\x10\xda\xbe",
           std::string(257, 'x') + "ustar"}) {
    EXPECT_EQ(get_field(start, ""), "raw");
  }
  EXPECT_EQ(cluster.count_keys("disks/"), 0);
  cluster.expect_success({"PUT", image_path, "data", "", "Content-Range: bytes 0-3/4\r\n"});
}

TEST(UploadTest, RevokedTokenPublishesNoImage) {
  ApiCluster cluster;
  SlowUpload upload(cluster,
                    "Authorization: Bearer " + cluster.issue_token("acme", "member") + "\r\n");
  cluster.expect_success({"DELETE", acme + "/tokens/member-1"});
  cluster.run_for(1s);
  EXPECT_THAT(upload.finish_body(), StartsWith("HTTP/1.1 401"));
  EXPECT_EQ(cluster.count_keys("disks/"), 0);
}

}  // namespace
}  // namespace varve::api
