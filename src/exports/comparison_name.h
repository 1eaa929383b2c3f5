#pragma once

#include <optional>
#include <string>

namespace varve::exports {

// Names the export TARGET|BASE or TARGET|BASE|holes. It is the read-only state target, whose
// extents also say where it equals the state base. A handshake selects it for a dirty bitmap, so a
// gateway repeats the comparison whenever it reopens the name.
struct ComparisonName {
  static constexpr char separator = '|';
  static constexpr std::string_view holes_suffix = "|holes";

  // Returns nothing for the name of any other export.
  static std::optional<ComparisonName> parse(std::string_view text) {
    const size_t index = text.find(separator);
    if (index == std::string_view::npos) return std::nullopt;
    std::string_view base = text.substr(index + 1);
    const bool reports_holes = base.ends_with(holes_suffix);
    if (reports_holes) base.remove_suffix(holes_suffix.size());
    return ComparisonName{std::string(text.substr(0, index)), std::string(base), reports_holes};
  }
  std::string format() const {
    return target + separator + base + std::string(reports_holes ? holes_suffix : "");
  }

  std::string target;
  std::string base;
  // If false, no extent is_zero, and the cost follows the changes instead of the disk's data.
  bool reports_holes = false;
};

}  // namespace varve::exports
