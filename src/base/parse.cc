#include "base/parse.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>
#include <limits>
#include <optional>

namespace varve {
namespace {

constexpr size_t max_quoted_length = 160;
// A long double represents every 64-bit integer exactly.
constexpr long double max_quantity = std::numeric_limits<int64_t>::max();
constexpr std::string_view size_prefixes = "kmgtpe";

struct DurationUnit {
  std::array<std::string_view, 5> names;
  Duration length;
};
constexpr DurationUnit duration_units[] = {
    {{"ns"}, 1ns},
    {{"us"}, 1us},
    {{"ms"}, 1ms},
    {{"s", "sec", "secs", "second", "seconds"}, 1s},
    {{"m", "min", "mins", "minute", "minutes"}, 1min},
    {{"h", "hr", "hrs", "hour", "hours"}, 1h},
    {{"d", "day", "days"}, 24h},
    {{"w", "week", "weeks"}, 168h},
};

Status make_syntax_error(std::string_view kind, std::string_view text, std::string_view hint) {
  return make_error(StatusCode::kInvalidArgument, "invalid {} '{}{}': {}", kind,
                    text.substr(0, max_quoted_length), text.size() > max_quoted_length ? "..." : "",
                    hint);
}

// Removes surrounding whitespace and converts to lowercase.
std::string normalize_text(std::string_view text) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace({text.data(), text.size()}));
}

// Removes and returns the longest prefix that consists of characters, then removes spaces.
std::string_view consume_token(std::string_view& text, std::string_view characters) {
  const std::string_view token = text.substr(0, text.find_first_not_of(characters));
  text.remove_prefix(std::min(text.find_first_not_of(' ', token.size()), text.size()));
  return token;
}

struct Quantity {
  long double number = 0;
  std::string_view unit;
};

std::optional<Quantity> consume_quantity(std::string_view& text) {
  const std::string digits(consume_token(text, "0123456789."));
  char* digits_end = nullptr;
  const long double number = std::strtold(digits.c_str(), &digits_end);
  if (digits.empty() || *digits_end != '\0') return std::nullopt;
  return Quantity{number, consume_token(text, "abcdefghijklmnopqrstuvwxyz")};
}

std::optional<uint64_t> find_size_multiplier(std::string_view unit) {
  if (unit.empty() || unit == "b") return 1;
  const size_t prefix_index = size_prefixes.find(unit.front());
  unit.remove_prefix(1);
  if (prefix_index == std::string_view::npos || !(unit.empty() || unit == "b" || unit == "ib")) {
    return std::nullopt;
  }
  return kibibyte << (10 * prefix_index);
}

std::optional<Duration> find_duration_unit(std::string_view name) {
  if (name.empty()) return std::nullopt;
  for (const DurationUnit& unit : duration_units) {
    if (std::ranges::find(unit.names, name) != unit.names.end()) return unit.length;
  }
  return std::nullopt;
}

Result<WallTime> parse_absolute_time(std::string_view original_text, std::string text) {
  constexpr size_t separator_index = std::string_view("2027-01-08").size();
  if (text.size() > separator_index) {
    if (text[separator_index] == ' ') text[separator_index] = 't';
  }
  std::ranges::replace(text, ',', '.');  // `date --iso-8601=ns` prints a decimal comma.
  if (text.ends_with("utc")) text.replace(text.size() - 3, 3, "z");

  absl::Time time;
  if (absl::ParseTime("%Y-%m-%d%ET%H:%M:%E*S %Ez", text, &time, nullptr)) {
    const int64_t nanoseconds = absl::ToUnixNanos(time);
    if (nanoseconds < 0 || nanoseconds == std::numeric_limits<int64_t>::max()) {
      return make_syntax_error("time", original_text, "the year must be from 1970 to 2261");
    }
    return WallTime(Duration(nanoseconds));
  }
  if (absl::ParseTime("%Y-%m-%d%ET%H:%M:%E*S", text, &time, nullptr)) {
    return make_syntax_error("time", original_text,
                             "it is ambiguous without a time zone; append Z for UTC or an offset "
                             "such as +02:00");
  }
  return make_syntax_error("time", original_text,
                           "expected RFC 3339 with a time zone, such as 2027-01-08T09:30:00Z, or a "
                           "relative time such as '10m ago'");
}

}  // namespace

Status validate_name(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("._-").find(character) != std::string_view::npos;
  };
  if (name.empty() || name.size() > max_name_length || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, is_allowed)) {
    return make_syntax_error("name", name,
                             "expected 1 to 128 letters, digits, '.', '_' or '-', starting with a "
                             "letter or digit");
  }
  return {};
}

Result<uint64_t> parse_unsigned(std::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) {
    return make_syntax_error("number", text, "expected a decimal integer from 0 to 2^64 - 1");
  }
  return value;
}

Result<uint64_t> parse_size(std::string_view text) {
  const std::string normalized_text = normalize_text(text);
  std::string_view remaining_text = normalized_text;
  const std::optional<Quantity> quantity = consume_quantity(remaining_text);
  const auto multiplier = quantity ? find_size_multiplier(quantity->unit) : std::nullopt;
  if (!multiplier || !remaining_text.empty()) {
    return make_syntax_error("size", text, "expected bytes or a size such as 512M, 10G or 10GiB");
  }
  const long double size_bytes = quantity->number * *multiplier;
  if (size_bytes > max_quantity) return make_syntax_error("size", text, "it must be below 8 EiB");
  if (size_bytes != std::floor(size_bytes)) {
    return make_syntax_error("size", text, "it is not a whole number of bytes");
  }
  return static_cast<uint64_t>(size_bytes);
}

Result<Duration> parse_duration(std::string_view text) {
  const std::string normalized_text = normalize_text(text);
  if (normalized_text == "0") return Duration::zero();
  for (size_t index = 1; index < text.size(); ++index) {
    if (text[index] == 'M' && (index + 1 == text.size() || !absl::ascii_isalpha(text[index + 1])))
      return make_syntax_error("duration", text,
                               "'M' is ambiguous; write 1m for a minute, or 30d for a month");
  }
  std::string_view remaining_text = normalized_text;
  long double nanoseconds = 0;
  do {
    const std::optional<Quantity> quantity = consume_quantity(remaining_text);
    const auto unit = quantity ? find_duration_unit(quantity->unit) : std::nullopt;
    if (!unit) {
      return make_syntax_error("duration", text,
                               "expected a number with a unit, such as 500ms, 30s, 10m, 72h or 3d");
    }
    nanoseconds += quantity->number * unit->count();
  } while (!remaining_text.empty());
  // The bound keeps the sum of a duration and a time from overflowing.
  if (nanoseconds > Duration(std::chrono::years(100)).count()) {
    return make_syntax_error("duration", text, "it must be at most 100 years");
  }
  return Duration(std::llround(nanoseconds));
}

Result<WallTime> parse_time(std::string_view text, WallTime now) {
  std::string normalized_text = normalize_text(text);
  if (normalized_text == "now") return now;
  constexpr std::string_view relative_suffix = "ago";
  if (!normalized_text.ends_with(relative_suffix)) {
    return parse_absolute_time(text, std::move(normalized_text));
  }
  VARVE_ASSIGN_OR_RETURN(const Duration age,
                         parse_duration(text.substr(0, text.find_last_of("aA"))));
  return now - age;
}

std::string format_time(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E9SZ",
                          absl::FromUnixNanos(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

std::string format_size(uint64_t size_bytes) {
  if (size_bytes < kibibyte) return fmt::format("{} B", size_bytes);
  const size_t prefix_index = (std::bit_width(size_bytes) - 1) / 10 - 1;
  return fmt::format("{:.1f} {}iB",
                     static_cast<double>(size_bytes) / (kibibyte << (10 * prefix_index)),
                     absl::ascii_toupper(size_prefixes[prefix_index]));
}

std::string format_duration(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

}  // namespace varve
