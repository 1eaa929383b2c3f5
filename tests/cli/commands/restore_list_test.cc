#include "cli/commands/restore_list.h"

#include <gmock/gmock.h>

#include "support/status_matchers.h"

namespace varve::cli {
namespace {

using namespace std::string_literals;

TEST(RestoreListTest, ReadsTextAsEditorsSaveIt) {
  for (const char* text :
       {"b=a@1\nc@2027-01-08 09:30:00Z", "\uFEFFb=a@1\r\nc@2027-01-08T09:30:00Z\r\n\r\n",
        "# points\rb=a@1\rc@2027-01-08T09:30:00Z\r",
        "# x=y@3\n  b = a @ 1\t# the root disk\n \n\tc@ 2027-01-08 10:30:00+01:00 \n"}) {
    const auto restores = parse_restore_list(text, "list", true);
    ASSERT_OK(restores);
    ASSERT_EQ(restores->size(), 2) << text;
    EXPECT_EQ(restores->front().new_name, "b");
    EXPECT_EQ(restores->front().version.ShortDebugString(), R"(name: "a" point { sequence: 1 })");
    EXPECT_EQ(restores->back().get_target_name(), "c");
    EXPECT_EQ(restores->back().version.point().time_ns(), 1'799'400'600'000'000'000);
  }
}

TEST(RestoreListTest, ResolvesEqualRelativeTimesToOneInstant) {
  const auto restores = parse_restore_list("a@10m ago\nb@10m ago", "list", true).value();
  EXPECT_EQ(restores[0].version.point().time_ns(), restores[1].version.point().time_ns());
}

TEST(RestoreListTest, NamesTheLineAndTheCause) {
  const std::pair<std::string, const char*> cases[] = {
      {"# nothing\n", "lists no restore"},
      {"a\0@\0001\0"s, "UTF-16"},
      {"a@1\r\n\r\nb 2", "line 3 of 'list': expected"},
      {"=a@1", "invalid name ''"},
      {"a b@1", "invalid name 'a b'"},
      {"a@1 000", "invalid time '1 000'"},
      {"a@1\na:00000000000000ff@2", "'a' is restored twice"}};
  for (const auto& [text, expected_message] : cases) {
    EXPECT_THAT(parse_restore_list(text, "list", true).status().ToString(),
                testing::HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace varve::cli
