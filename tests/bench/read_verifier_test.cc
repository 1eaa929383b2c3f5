#include "bench/read_verifier.h"

#include "support/status_matchers.h"

namespace varve::bench {
namespace {

constexpr checker::ContentId zeros{};
constexpr checker::ContentId image{1};
constexpr checker::ContentId first{2};
constexpr checker::ContentId second{3};
constexpr checker::ByteRange block{0, 4096};

class ReadVerifierTest : public testing::Test {
 protected:
  bool accepts_read(const checker::ContentRuns& runs, uint64_t offset = 0) {
    return verifier_.finish_read(verifier_.begin_read(), offset, runs).ok();
  }
  bool accepts_block(checker::ContentId content) { return accepts_read({{4096, content}}); }

  checker::PayloadCodec codec_{1};
  ReadVerifier verifier_{codec_, {0, 8192}, image};
};

TEST_F(ReadVerifierTest, ExpectsTheInitialContents) {
  EXPECT_TRUE(accepts_read({{4096, image}, {4096, zeros}}, 4096));
  EXPECT_FALSE(accepts_read({{8192, image}}, 4096));
  EXPECT_FALSE(accepts_block(zeros));
}

TEST_F(ReadVerifierTest, AcceptsEitherVersionOnlyUntilTheWriteIsAcknowledged) {
  const auto write = verifier_.begin_write(block, first);
  EXPECT_TRUE(accepts_block(image));
  EXPECT_TRUE(accepts_block(first));
  EXPECT_FALSE(accepts_block(second));
  const auto concurrent_read = verifier_.begin_read();
  verifier_.acknowledge_write(write);
  EXPECT_FALSE(accepts_block(image));
  EXPECT_OK(verifier_.finish_read(concurrent_read, 0, {{4096, image}}));
  EXPECT_FALSE(accepts_block(image));
  EXPECT_TRUE(accepts_block(first));
}

TEST_F(ReadVerifierTest, OrdersWritesBySendingNotByAcknowledgement) {
  const auto first_write = verifier_.begin_write(block, first);
  verifier_.acknowledge_write(verifier_.begin_write({512, 1024}, second));
  EXPECT_FALSE(accepts_block(first));
  verifier_.acknowledge_write(first_write);
  EXPECT_FALSE(accepts_block(first));
  EXPECT_TRUE(accepts_read({{512, first}, {512, second}, {3072, first}}));
}

TEST_F(ReadVerifierTest, RejectsOneFlippedBit) {
  const Buffer data = Buffer::allocate(4096);
  codec_.generate(image, 0, data.get_span());
  EXPECT_TRUE(accepts_read(codec_.describe(0, data)));
  data.data()[3000] ^= std::byte{1};
  EXPECT_FALSE(accepts_read(codec_.describe(0, data)));
}

}  // namespace
}  // namespace varve::bench
