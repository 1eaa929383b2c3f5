#include "gateway/gateway.h"

#include "gateway/gateway_attachment.h"

namespace varve::gateway {

Gateway::Gateway(Runtime& runtime, GatewayOptions options)
    : router_(runtime, std::move(options)),
      server_({{.runtime = runtime, .provider = *this}}, nullptr, router_.get_options().front_end) {
}

Task<Result<exports::AttachResult>> Gateway::attach(exports::AttachRequest request) {
  if (request.resumed_disk_id != DiskId{}) {
    co_return absl::InvalidArgumentError(
        "a gateway cannot resume an attachment; connect to a node");
  }

  Result<nbd::OpenedExport> opened =
      co_await router_.open_export(GatewayAttachment::make_choice(std::move(request.export_name)));
  if (absl::IsUnauthenticated(opened.status())) {  // It is not the client that lacks TLS.
    co_return make_error(StatusCode::kPermissionDenied, "the cluster refused the gateway: {}",
                         opened.status());
  }
  VARVE_CO_RETURN_IF_ERROR(opened.status());
  co_return std::make_unique<GatewayAttachment>(router_, *std::move(opened));
}

Task<Result<exports::ExportInfo>> Gateway::describe_export(std::string export_name) {
  return router_.describe_export(std::move(export_name));
}

Task<Result<std::vector<std::string>>> Gateway::list_exports() { return router_.list_exports(); }

}  // namespace varve::gateway
