#include "base/project_name.h"

#include "base/parse.h"

namespace varve {

Status validate_scoped_name(std::string_view scoped_name) {
  const std::string_view local_name = get_local_name(scoped_name);
  if (local_name.size() == scoped_name.size()) return validate_name(scoped_name);
  const std::string_view project_name = get_project_name(scoped_name);
  if (!validate_name(project_name).ok() || !validate_name(local_name).ok())
    return validate_name(scoped_name);
  if (project_name != default_project_name) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "invalid name '{}': in the default project it is only '{}'", scoped_name,
                    local_name);
}

std::string_view get_project_name(std::string_view scoped_name) {
  const size_t separator_index = scoped_name.find('/');
  return separator_index == std::string_view::npos ? default_project_name
                                                   : scoped_name.substr(0, separator_index);
}

std::string_view get_local_name(std::string_view scoped_name) {
  const size_t separator_index = scoped_name.find('/');
  return scoped_name.substr(separator_index == std::string_view::npos ? 0 : separator_index + 1);
}

std::string make_scoped_name(std::string_view project_name, std::string_view name) {
  if (name.find('/') != std::string_view::npos) project_name = get_project_name(name);
  const std::string_view local_name = get_local_name(name);
  const bool is_default =
      project_name == default_project_name && get_local_name(local_name) == local_name;
  return is_default ? std::string(local_name) : fmt::format("{}/{}", project_name, local_name);
}

std::string format_scoped_key(std::string_view key_prefix, std::string_view scoped_name) {
  const bool is_default = scoped_name.find('/') == std::string_view::npos;
  return fmt::format("{}{}{}", is_default ? "" : "project_", key_prefix, scoped_name);
}

}  // namespace varve
