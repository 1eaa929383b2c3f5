#include "runtime/read_failure.h"

#include "support/uring_test.h"

namespace varve {
namespace {

// Each block that a read touches fails independently, so a long read nearly always fails.
class UnreliableFile final : public File {
 public:
  UnreliableFile(Buffer contents, double block_error_probability)
      : contents_(std::move(contents)), is_failing_(block_error_probability) {}

  Task<Result<Buffer>> read(uint64_t offset, size_t size) override {
    for (uint64_t index = offset / block_size; index * block_size < offset + size; ++index) {
      if (is_failing_(random_) || index == lost_block_index) co_return absl::InternalError("EIO");
    }
    co_return contents_.slice(offset, size);
  }
  Task<Status> write(uint64_t /*offset*/, Buffer /*data*/, Durability /*durability*/) override {
    return sync();
  }
  Task<Status> sync() override { co_return absl::UnimplementedError("the file is read-only"); }
  Task<Status> write_and_sync(uint64_t /*offset*/, Buffer /*data*/) override { return sync(); }
  Task<Status> allocate(uint64_t /*size*/) override { return sync(); }
  Task<Status> punch_hole(uint64_t /*offset*/, uint64_t /*size*/) override { return sync(); }
  Task<Status> truncate(uint64_t /*size*/) override { return sync(); }
  Task<Result<uint64_t>> get_size() override { co_return contents_.size(); }

  std::optional<uint64_t> lost_block_index;

 private:
  Buffer contents_;
  std::bernoulli_distribution is_failing_;
  std::mt19937_64 random_{1};
};

using ReadFailureTest = UringTest;

TEST_F(ReadFailureTest, LongRangeIsLostOnlyIfOneOfItsBlocksIs) {
  const Buffer contents = create_random_buffer(mebibyte);
  UnreliableFile file(contents, 0.03);
  const auto reread = [&] {
    return run(
        reread_range(file, 100, mebibyte - 200, []() -> Task<Status> { co_return Status(); }));
  };
  const Result<Buffer> bytes = reread();
  ASSERT_OK(bytes);
  EXPECT_TRUE(to_string_view(*bytes) == to_string_view(contents.slice(100, mebibyte - 200)));
  file.lost_block_index = 77;
  EXPECT_EQ(reread().status().code(), StatusCode::kDataLoss);
}

}  // namespace
}  // namespace varve
