#pragma once

#include <gmock/gmock.h>

#include "base/result.h"

namespace varve {

// Marks scenario, which returns a Status, as strictly expected to fail: its error message must
// match the regular expression violation_pattern. So a fix of the bug fails the test, as does any
// other error. Each use has a line under "Known issues" in the README.
template <typename Scenario>
void expect_known_failure(const std::string& violation_pattern, Scenario scenario) {
  const Status status = scenario();
  ASSERT_FALSE(status.ok()) << "the known failure did not occur; expect success instead";
  EXPECT_THAT(std::string(status.message()), testing::ContainsRegex(violation_pattern));
}

}  // namespace varve
