#include "base/check.h"

#include <cstdio>
#include <cstdlib>

#include "base/background_log.h"

namespace varve {

void abort_process(const char* file, int line, const char* condition, std::string_view message) {
  flush_log_before_crash();
  fmt::print(stderr, "{}:{}: check failed: {}: {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace varve
