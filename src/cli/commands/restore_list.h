#pragma once

#include <string>
#include <vector>

#include "base/project_name.h"
#include "base/result.h"
#include "control/admin.pb.h"

namespace varve::cli {

// One line of the list of `disk restore-many`: [NEW_NAME=]NAME@POINT.
struct Restore {
  bool is_in_place() const { return new_name.empty(); }
  // The disk that has the state afterwards.
  const std::string& get_target_name() const { return is_in_place() ? version.name() : new_name; }

  size_t line_number = 0;
  std::string new_name;
  admin::Version version;
};

// Ignores empty lines, comments from '#' on, whitespace around each part, and a byte order mark.
// source_name is for messages.
Result<std::vector<Restore>> parse_restore_list(
    const std::string& text, const std::string& source_name, bool allows_in_place,
    std::string_view project_name = default_project_name);

}  // namespace varve::cli
