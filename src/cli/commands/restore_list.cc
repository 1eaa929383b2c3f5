#include "cli/commands/restore_list.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <set>

#include "cli/command.h"

namespace varve::cli {
namespace {

// Returns the text before and after the first separator, without surrounding whitespace.
std::pair<std::string, std::string> split_and_strip(const std::string& text, char separator) {
  std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits(separator, 1));
  absl::StripAsciiWhitespace(&parts.first);
  absl::StripAsciiWhitespace(&parts.second);
  return parts;
}

Result<Restore> parse_restore(std::string line, bool allows_in_place,
                              std::string_view project_name) {
  Restore restore;
  if (line.find('=') != std::string::npos) {
    std::tie(restore.new_name, line) = split_and_strip(line, '=');
    VARVE_ASSIGN_OR_RETURN(restore.new_name, parse_scoped_name(project_name, restore.new_name));
  }
  const auto [name, point] = split_and_strip(line, '@');
  if (point.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "expected NEW_NAME=NAME@POINT or NAME@POINT, but '{}' has no @POINT", line);
  }
  VARVE_ASSIGN_OR_RETURN(restore.version, parse_version(project_name, name + "@" + point));
  if (restore.is_in_place() && !allows_in_place)
    return absl::InvalidArgumentError("a line without NEW_NAME= needs --in-place");
  return restore;
}

}  // namespace

Result<std::vector<Restore>> parse_restore_list(const std::string& text,
                                                const std::string& source_name,
                                                bool allows_in_place,
                                                std::string_view project_name) {
  if (text.find('\0') != std::string::npos) {
    return make_error(StatusCode::kInvalidArgument,
                      "'{}' has null bytes, as UTF-16 does; save it as UTF-8", source_name);
  }
  const std::vector<std::string> lines = absl::StrSplit(
      absl::StrReplaceAll(text, {{"\uFEFF", ""}, {"\r\n", "\n"}, {"\r", "\n"}}), '\n');
  std::vector<Restore> restores;
  std::set<std::string> target_names;
  for (size_t line_number = 1; line_number <= lines.size(); ++line_number) {
    const std::string line = split_and_strip(lines[line_number - 1], '#').first;
    if (line.empty()) continue;
    Result<Restore> restore = parse_restore(line, allows_in_place, project_name);
    if (restore.ok()) {
      const std::string name = split_and_strip(restore->get_target_name(), ':').first;
      if (!target_names.insert(name).second)
        restore = make_error(StatusCode::kInvalidArgument, "'{}' is restored twice", name);
    }
    if (!restore.ok()) {
      return make_error(restore.status().code(), "line {} of '{}': {}", line_number, source_name,
                        restore.status());
    }
    restores.emplace_back(*std::move(restore)).line_number = line_number;
  }
  if (!restores.empty()) return restores;
  return make_error(StatusCode::kInvalidArgument, "'{}' lists no restore", source_name);
}

}  // namespace varve::cli
