#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/format.h>

#include <string_view>
#include <utility>

namespace varve {

using Status = absl::Status;
using StatusCode = absl::StatusCode;
template <typename T>
using Result = absl::StatusOr<T>;

// Lets generic code treat a Status and a Result alike.
inline Status get_status(Status status) { return status; }
template <typename T>
Status get_status(const Result<T>& result) {
  return result.status();
}

// True if a peer could not be reached or did not respond, so that a retry may succeed.
inline bool is_transient_error(const Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

template <typename... Arguments>
Status make_error(StatusCode code, fmt::format_string<Arguments...> format,
                  Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

}  // namespace varve

// Formats a Status as its message.
template <>
struct fmt::formatter<absl::Status> : fmt::formatter<std::string_view> {
  auto format(const absl::Status& status, format_context& context) const {
    const std::string_view message(status.message().data(), status.message().size());
    return formatter<std::string_view>::format(status.ok() ? "ok" : message, context);
  }
};

#define VARVE_CONCATENATE_TOKENS(left, right) left##right
#define VARVE_CONCATENATE(left, right) VARVE_CONCATENATE_TOKENS(left, right)

// NOLINTBEGIN(bugprone-macro-parentheses): `keyword` and `target` are not expressions.
// NOLINTBEGIN(performance-unnecessary-copy-initialization): a reference could outlive a temporary.
#define VARVE_PROPAGATE_STATUS(keyword, ...)                                 \
  do {                                                                       \
    ::varve::Status propagated_status = ::varve::get_status(__VA_ARGS__);    \
    if (!propagated_status.ok()) keyword ::varve::Status(propagated_status); \
  } while (false)
#define VARVE_PROPAGATE_RESULT(keyword, result, target, ...) \
  auto result = (__VA_ARGS__);                               \
  if (!result.ok()) keyword std::move(result).status();      \
  target = *std::move(result)
// NOLINTEND(performance-unnecessary-copy-initialization)
// NOLINTEND(bugprone-macro-parentheses)

#define VARVE_RETURN_IF_ERROR(...) VARVE_PROPAGATE_STATUS(return, __VA_ARGS__)
#define VARVE_CO_RETURN_IF_ERROR(...) VARVE_PROPAGATE_STATUS(co_return, __VA_ARGS__)
#define VARVE_ASSIGN_OR_RETURN(target, ...) \
  VARVE_PROPAGATE_RESULT(return, VARVE_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
#define VARVE_CO_ASSIGN_OR_RETURN(target, ...) \
  VARVE_PROPAGATE_RESULT(co_return, VARVE_CONCATENATE(result_, __COUNTER__), target, __VA_ARGS__)
