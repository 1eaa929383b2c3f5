#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

// A scoped name identifies a disk, image or group in the whole cluster. It is PROJECT/NAME, and in
// the default project only NAME, so that the records of older releases belong to that project.
namespace varve {

inline constexpr std::string_view default_project_name = "default";

Status validate_scoped_name(std::string_view scoped_name);

std::string_view get_project_name(std::string_view scoped_name);
// Returns what follows "PROJECT/".
std::string_view get_local_name(std::string_view scoped_name);

// name is NAME, which belongs to project_name, or PROJECT/NAME with any project. A suffix such as
// ":ID" is kept.
std::string make_scoped_name(std::string_view project_name, std::string_view name);

// Returns key_prefix + NAME, or "project_" + key_prefix + PROJECT/NAME. A listing of the keys of
// one project therefore has no key of another. NAME may be empty.
std::string format_scoped_key(std::string_view key_prefix, std::string_view scoped_name);

}  // namespace varve
