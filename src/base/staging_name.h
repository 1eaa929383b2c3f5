#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string>
#include <string_view>

// The disks that a backup's restore or standby fills hold the data of any project. Their names are
// reserved: no request of the HTTP API reaches them, no quota counts or limits them, and no backup
// saves them. They are in the default project, and have two numbers of 16 hexadecimal digits.
namespace varve {

inline constexpr std::string_view standby_name_prefix = "standby-";
inline constexpr std::string_view restore_name_prefix = "restore-";

// Any text may follow the name, such as ":ID".
inline bool is_staging_name(std::string_view scoped_name) {
  constexpr size_t digit_count = 16;
  for (const std::string_view prefix : {standby_name_prefix, restore_name_prefix}) {
    if (!scoped_name.starts_with(prefix)) continue;
    const std::string_view numbers = scoped_name.substr(prefix.size(), 2 * digit_count + 1);
    return scoped_name.find('/') == std::string_view::npos &&
           std::ranges::count_if(numbers, absl::ascii_isxdigit) == 2 * digit_count &&
           numbers[digit_count] == '-';
  }
  return false;
}

// Turns the name of a staging disk into an invalid one, whose error says that it is reserved.
inline std::string refuse_staging_name(std::string scoped_name) {
  return is_staging_name(scoped_name) ? "(reserved) " + scoped_name : scoped_name;
}

}  // namespace varve
