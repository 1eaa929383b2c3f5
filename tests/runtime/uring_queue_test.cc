#include "runtime/uring_queue.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>

#include "base/units.h"

namespace varve {
namespace {

// Exits with the number of rings that the kernel refused.
[[noreturn]] void create_rings_under_default_limit() {
  constexpr uid_t unused_user_id = 64123;
  const rlimit limit{8 * mebibyte, 8 * mebibyte};
  setrlimit(RLIMIT_MEMLOCK, &limit);
  // The limit does not apply to root.
  if (geteuid() == 0 && setuid(unused_user_id) != 0) std::abort();
  static std::array<UringQueue, 64> queues;
  int failure_count = 0;
  for (UringQueue& queue : queues) failure_count += queue.initialize().ok() ? 0 : 1;
  std::_Exit(failure_count);
}

TEST(UringQueueTest, RingsOfALargeNodeFitTheDefaultLockedMemoryLimit) {
  EXPECT_EXIT(create_rings_under_default_limit(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace varve
