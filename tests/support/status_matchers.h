#pragma once

#include <gmock/gmock.h>

#include "base/result.h"
#include "base/safety_rule.h"

namespace varve {

// Expects that scenario succeeds, and that without the rule its error message matches the regular
// expression violation_pattern. Another failure, such as a timeout, proves nothing about the rule.
template <typename Scenario>
void expect_rule_is_necessary([[maybe_unused]] std::string_view rule_name,
                              [[maybe_unused]] const std::string& violation_pattern,
                              Scenario scenario) {
  EXPECT_EQ(scenario(), Status());
#ifdef VARVE_REMOVABLE_RULES
  const ScopedRuleRemoval removal(rule_name);
  EXPECT_THAT(std::string(scenario().message()), testing::ContainsRegex(violation_pattern))
      << "without rule_name=" << rule_name;
#endif
}

}  // namespace varve

#define EXPECT_OK(...) EXPECT_EQ(::varve::get_status(__VA_ARGS__), ::varve::Status())
#define ASSERT_OK(...) ASSERT_EQ(::varve::get_status(__VA_ARGS__), ::varve::Status())
