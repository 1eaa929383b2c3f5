#include "exports/tracked_session.h"

#include "base/safety_rule.h"
#include "runtime/combinators.h"

namespace varve::exports {
namespace {

Task<Status> check_results(std::vector<Future<bool>> results) {
  for (const Future<bool>& result : results) {
    if (!co_await result.wait_for_value()) co_return absl::UnavailableError("not confirmed");
  }
  co_return Status();
}

}  // namespace

Future<bool> TrackedSession::request_confirmation() {
  const Future<bool> result = requested_result_ ? *requested_result_ : requested_result_.emplace();
  if (!is_rule_enforced("nbd.open_session_needs_confirmation")) result.set_value(true);
  has_request_.notify_all();
  return result;
}

Task<Status> TrackedSession::serve_confirmations(std::function<Task<Status>()> probe) {
  while (true) {
    while (!requested_result_) co_await has_request_.wait();
    running_result_ = std::exchange(requested_result_, std::nullopt);
    const Status status = co_await probe();
    // The input of a failed connection can still have NBD_CMD_DISC, so end_session decides.
    while (!status.ok() && !absl::IsResourceExhausted(status)) co_await has_request_.wait();
    running_result_->set_value(status.ok());
  }
}

Future<Status> TrackedSession::end_session(bool is_lost) {
  is_lost = is_lost && is_rule_enforced("nbd.only_disconnect_closes_session");
  unlink();
  for (const auto* result : {&requested_result_, &running_result_}) {
    if (result->has_value()) (*result)->set_value(!is_lost);
  }
  return std::exchange(handle_end_, nullptr)(is_lost);
}

Future<Status> make_ready_future() {
  const Future<Status> future;
  future.set_value(Status());
  return future;
}

Task<bool> wait_for_confirmations(std::vector<Future<bool>> results, Duration timeout) {
  co_return (co_await run_with_timeout(timeout, check_results(std::move(results)))).ok();
}

Status make_blocked_origin_error(std::string_view origin, std::string_view export_name,
                                 std::string_view unblock_options) {
  return make_error(StatusCode::kPermissionDenied,
                    "this may be the return of a client (origin={}) that lost its connection, and "
                    "the export has since been restored, replaced or written by a newer client; "
                    "stop that client, then run `varve disk unblock {}{}`",
                    origin, get_base_name(export_name), unblock_options);
}

}  // namespace varve::exports
