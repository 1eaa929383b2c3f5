#include "meta/etcd/etcd_messages.h"

#include <gtest/gtest.h>

namespace varve::meta {
namespace {

TEST(EtcdMessagesTest, DecodesErrorsWithAndWithoutTheErrorField) {
  const std::pair<const char*, Status> cases[] = {
      {R"({"error":"compacted","message":"compacted","code":11})",
       absl::OutOfRangeError("compacted")},
      {R"({"code":11,"message":"compacted"})", absl::OutOfRangeError("compacted")},
      {R"({"code":11,"message":"a future revision"})", absl::UnavailableError("a future revision")},
      {R"({"code":3,"message":"too large","details":[]})", absl::InvalidArgumentError("too large")},
      {R"({"code":14,"message":"no leader"})", absl::UnavailableError("no leader")}};
  for (const auto& [body, expected_status] : cases) {
    EXPECT_EQ(decode_response("/varve/", body).status(), expected_status);
  }
}

}  // namespace
}  // namespace varve::meta
