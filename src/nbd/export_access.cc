#include "nbd/export_access.h"

namespace varve::nbd {
namespace {

// The protocol has one error for every export that cannot be opened by its name.
Status translate_provider_error(const Status& status) {
  if (!absl::IsInvalidArgument(status) && !absl::IsOutOfRange(status)) return status;
  return absl::NotFoundError(status.message());
}

}  // namespace

Task<Status> ExportAccess::authorize_name(std::string export_name) const {
  if (peer_.role != rpc::PeerRole::client) co_return Status();
  const std::string disk_name = export_name.substr(0, export_name.find('@'));
  if (thread_.authorize) {
    const Result<bool> is_granted = co_await thread_.authorize(peer_, disk_name);
    // A failed look-up must not look like a refusal, on which a gateway fails its client.
    if (!is_granted.ok()) co_return absl::UnavailableError(is_granted.status().message());
    if (*is_granted) co_return Status();
  }
  co_return make_error(StatusCode::kPermissionDenied, "client={} is not granted disk={}",
                       peer_.name, disk_name);
}

Task<Status> ExportAccess::authorize_request(exports::AttachRequest request) const {
  if (peer_.role != rpc::PeerRole::client || request.resumed_disk_id == DiskId{}) {
    co_return co_await authorize_name(std::move(request.export_name));
  }
  // The provider ignores the name of a resumption, so the grant covers it only if they agree.
  VARVE_CO_ASSIGN_OR_RETURN(const exports::ExportInfo info,
                            co_await describe_export(request.export_name));
  if (info.disk_id == request.resumed_disk_id &&
      request.export_name.find('@') == std::string::npos) {
    co_return Status();
  }
  co_return make_error(StatusCode::kNotFound, "export={} is not resumed_disk_id={}",
                       request.export_name, request.resumed_disk_id);
}

Task<Result<exports::AttachResult>> ExportAccess::attach(exports::AttachRequest request) const {
  Result<exports::AttachResult> result = co_await thread_.provider.attach(std::move(request));
  if (!result.ok()) co_return translate_provider_error(result.status());
  co_return result;
}

Task<Result<exports::ExportInfo>> ExportAccess::describe_export(std::string export_name) const {
  VARVE_CO_RETURN_IF_ERROR(co_await authorize_name(export_name));
  Result<exports::ExportInfo> info =
      co_await thread_.provider.describe_export(std::move(export_name));
  if (!info.ok()) co_return translate_provider_error(info.status());
  co_return info;
}

Task<Result<std::vector<std::string>>> ExportAccess::list_exports() const {
  VARVE_CO_ASSIGN_OR_RETURN(auto names, co_await thread_.provider.list_exports());
  if (peer_.role != rpc::PeerRole::client) co_return names;
  std::vector<std::string> granted_names;
  for (std::string& name : names) {
    if (thread_.runtime.should_yield()) co_await thread_.runtime.wait_for_next_iteration();
    const Status status = co_await authorize_name(name);
    if (absl::IsUnavailable(status)) co_return status;
    if (status.ok()) granted_names.push_back(std::move(name));
  }
  co_return granted_names;
}

}  // namespace varve::nbd
