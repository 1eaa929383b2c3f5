#include "backup/bucket_probes.h"

#include "runtime/runtime.h"

namespace varve::backup {
namespace {

constexpr const char* condition_probe_key = "condition-probe";
constexpr const char* lock_probe_key = "lock-probe";
// It exceeds the skew that a server accepts.
constexpr Duration probe_lock_duration = 20min;

// Two writers could overwrite each other's manifests on a server that ignores the condition.
Task<Status> probe_condition(Bucket& bucket) {
  const PutOptions options{.requires_absent_key = true};
  for (int count = 0; count < 2; ++count) {
    const Status status =
        (co_await bucket.put_object(condition_probe_key, Buffer::allocate_zeroed(1), options))
            .status();
    if (!status.ok()) co_return absl::IsAlreadyExists(status) ? Status() : status;
  }
  co_return absl::FailedPreconditionError("the server ignores If-None-Match in a PUT request");
}

// Expiry would otherwise be the first to fail, after keep.
Task<Status> probe_deletion(Bucket& bucket) {
  VARVE_CO_ASSIGN_OR_RETURN(const VersionListing listing,
                            co_await bucket.list_versions(condition_probe_key, ""));
  for (const ObjectVersion& version : listing.versions) {
    const Status status = co_await bucket.delete_version(version.id);
    if (status.ok() || is_transient_error(status)) co_return status;
    // A default retention of the bucket locks the probe.
    const Result<WallTime> end_time = co_await bucket.get_lock_end_time(version.id);
    if (end_time.ok() && *end_time >= listing.server_time) continue;
    co_return make_error(status.code(),
                         "the credential cannot delete expired objects; it needs s3:DeleteObject "
                         "and s3:DeleteObjectVersion: {}",
                         status);
  }
  co_return Status();
}

Task<Status> probe_lock(Bucket& bucket) {
  const WallTime end_time = std::chrono::ceil<std::chrono::seconds>(
      Runtime::get_current().get_wall_time() + probe_lock_duration);
  const PutOptions options{.lock_end_time = end_time};
  ObjectId id{.key = lock_probe_key};
  VARVE_CO_ASSIGN_OR_RETURN(
      id.version_id, co_await bucket.put_object(id.key, Buffer::allocate_zeroed(1), options));
  const Result<WallTime> lock_end_time = co_await bucket.get_lock_end_time(id);
  if (!absl::IsFailedPrecondition(lock_end_time.status()))
    VARVE_CO_RETURN_IF_ERROR(lock_end_time.status());
  if (lock_end_time.value_or(WallTime()) >= end_time) co_return Status();
  co_return absl::FailedPreconditionError(
      "the server accepts a PUT request with Object Lock headers, but does not lock the object");
}

}  // namespace

Task<Status> probe_bucket(Bucket& bucket, bool uses_locks) {
  VARVE_CO_RETURN_IF_ERROR(co_await probe_condition(bucket));
  VARVE_CO_RETURN_IF_ERROR(co_await probe_deletion(bucket));
  if (!uses_locks) co_return Status();
  co_return co_await probe_lock(bucket);
}

}  // namespace varve::backup
