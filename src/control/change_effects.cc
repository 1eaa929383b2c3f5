#include "control/change_effects.h"

#include <absl/strings/match.h>

#include "control/admin_conversions.h"
#include "disk/catalog/change_effect.pb.h"
#include "disk/operations/entry_range.h"

namespace varve::control {
namespace {

constexpr const char* unapplied_message = "the change was not applied, and never will be";

}  // namespace

bool records_effect(const admin::Change& change) {
  return change.create_disks().disks_size() == 1 || change.has_restore_in_place() ||
         change.has_replay() || change.has_resize() || change.has_change_settings() ||
         change.has_change_image() || change.has_issue_token();
}

Result<admin::ChangeResponse> resolve_outcome(const Status& error, const meta::KeyValue& effect) {
  if (!effect.exists()) {
    if (!absl::IsUnknown(error) && !absl::IsUnavailable(error)) return error;
    return make_error(
        absl::IsUnknown(error) ? StatusCode::kCancelled : StatusCode::kDeadlineExceeded,
        "{}; its attempt ended with: {}", unapplied_message, error);
  }
  VARVE_ASSIGN_OR_RETURN(const auto record,
                         parse_message<disk::ChangeEffect>(to_bytes(effect.value)));
  if (record.has_partial_replay())
    return disk::make_partial_replay_error(record.partial_replay(), error);
  admin::ChangeResponse response;
  response.set_last_sequence(record.last_sequence());
  if (record.has_created_disk())
    *response.mutable_created_disk() = convert_disk(record.created_disk(), {});
  if (record.has_issued_token()) *response.mutable_token() = record.issued_token();
  return response;
}

bool is_unapplied(const Status& outcome) {
  return absl::StartsWith(outcome.message(), unapplied_message);
}

}  // namespace varve::control
