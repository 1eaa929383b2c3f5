#include "nbd/export_access.h"

#include "exports/attachment_name.h"
#include "exports/comparison_name.h"

namespace varve::nbd {
namespace {

// The protocol has one error for every export that cannot be opened by its name.
Status translate_provider_error(const Status& status) {
  if (!absl::IsInvalidArgument(status) && !absl::IsOutOfRange(status)) return status;
  return absl::NotFoundError(status.message());
}

// A failed look-up must not look like a refusal, on which a gateway fails its client. A suspended
// grant refuses only a new attachment, since a gateway takes a refused resumption for a revocation.
template <typename T>
Result<T> translate_grant_error(Result<T> result, bool is_new_attachment) {
  if (result.ok()) return result;
  const bool is_refusal = is_new_attachment && absl::IsFailedPrecondition(result.status());
  return Status(is_refusal ? StatusCode::kPermissionDenied : StatusCode::kUnavailable,
                result.status().message());
}

}  // namespace

// Gateways of cluster version 2 match this text.
Status ExportAccess::make_refusal(std::string_view disk_name) const {
  return make_error(StatusCode::kPermissionDenied, "client={} is not granted disk={}", peer_.name,
                    disk_name);
}

Task<Result<DiskId>> ExportAccess::authorize_request(exports::AttachRequest request) const {
  if (peer_.role != rpc::PeerRole::client) co_return DiskId{};
  if (const auto comparison = exports::ComparisonName::parse(request.export_name)) {
    if (exports::ComparisonName::parse(comparison->base)) co_return make_refusal(comparison->base);
    const exports::AttachRequest base_request{.export_name = comparison->base};
    VARVE_CO_RETURN_IF_ERROR(co_await authorize_request(base_request));
    request.export_name = comparison->target;
  }
  const std::string disk_name = request.export_name.substr(0, request.export_name.find('@'));
  if (thread_.grants == nullptr) co_return make_refusal(disk_name);
  const bool is_new = request.resumed_disk_id == DiskId{};
  if (is_new && exports::AttachmentName::has_attachment(disk_name)) {
    const Result<exports::AttachmentName> name = exports::AttachmentName::parse(disk_name);
    if (!name.ok()) co_return translate_provider_error(name.status());
    request.resumed_disk_id = name->disk_id;
  }
  if (request.resumed_disk_id != DiskId{}) {
    VARVE_CO_ASSIGN_OR_RETURN(
        const bool is_granted,
        translate_grant_error(
            co_await thread_.grants->may_resume(peer_.name, request.resumed_disk_id), is_new));
    if (is_granted) co_return request.resumed_disk_id;
  } else {
    VARVE_CO_ASSIGN_OR_RETURN(
        const DiskId disk_id,
        translate_grant_error(co_await thread_.grants->find_granted_disk(peer_.name, disk_name),
                              is_new));
    if (disk_id != DiskId{}) co_return disk_id;
  }
  co_return make_refusal(disk_name);
}

std::unique_ptr<exports::GrantUse> ExportAccess::use_grant(DiskId disk_id) const {
  if (peer_.role != rpc::PeerRole::client) return nullptr;
  return thread_.grants->use_grant(peer_.name, disk_id);
}

Task<Result<exports::AttachResult>> ExportAccess::attach(exports::AttachRequest request) const {
  Result<exports::AttachResult> result = co_await thread_.provider.attach(std::move(request));
  if (!result.ok()) co_return translate_provider_error(result.status());
  co_return result;
}

Task<Result<exports::ExportInfo>> ExportAccess::describe_export(std::string export_name) const {
  const exports::AttachRequest request{.export_name = std::move(export_name)};
  VARVE_CO_ASSIGN_OR_RETURN(const DiskId disk_id, co_await authorize_request(request));
  Result<exports::ExportInfo> info = co_await thread_.provider.describe_export(request.export_name);
  if (!info.ok()) {
    // The error may describe the history of a later disk of that name.
    VARVE_CO_RETURN_IF_ERROR(co_await authorize_request(request));
    co_return translate_provider_error(info.status());
  }
  VARVE_CO_RETURN_IF_ERROR(exports::check_authorized_disk(disk_id, info->disk_id));
  co_return info;
}

Task<Result<std::vector<std::string>>> ExportAccess::list_exports() const {
  if (peer_.role != rpc::PeerRole::client) co_return co_await thread_.provider.list_exports();
  if (thread_.grants == nullptr) co_return std::vector<std::string>();
  co_return translate_grant_error(co_await thread_.grants->list_granted_names(peer_.name),
                                  /*is_new_attachment=*/false);
}

}  // namespace varve::nbd
