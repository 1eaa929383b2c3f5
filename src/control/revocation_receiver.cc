#include "control/revocation_receiver.h"

#include "control/control_methods.h"
#include "control/grant_revocation.h"

namespace varve::control {
namespace {

void append_grants(const admin::GrantRevocation& revocation, std::vector<GrantVersion>& grants) {
  for (const auto& grant : revocation.grants()) {
    grants.push_back(
        {{revocation.client_name(), DiskId{grant.disk_id()}}, meta::Revision{grant.revision()}});
  }
}

}  // namespace

RevocationReceiver::RevocationReceiver(meta::MetaStore& meta, rpc::RpcServer& server,
                                       GrantCache& cache)
    : cache_(cache),
      watcher_(meta, revocation_key_prefix,
               std::bind_front(&RevocationReceiver::apply_new_records, this)) {
  server.register_message_handler<admin::RevokeGrantsRequest>(
      revoke_grants_method, std::bind_front(&RevocationReceiver::handle_request, this));
}

Task<Result<admin::RevokeGrantsResponse>> RevocationReceiver::handle_request(
    admin::RevokeGrantsRequest request) {
  std::vector<GrantVersion> grants;
  for (const admin::GrantRevocation& revocation : request.revocations())
    append_grants(revocation, grants);
  co_await cache_.revoke_grants(std::move(grants));
  co_return admin::RevokeGrantsResponse();
}

void RevocationReceiver::apply_new_records(const std::vector<meta::KeyValue>& entries) {
  std::vector<GrantVersion> grants;
  for (const meta::KeyValue& entry : entries) {
    if (entry.revision <= applied_revision_) continue;
    const auto revocation = parse_message<admin::GrantRevocation>(to_bytes(entry.value));
    if (revocation.ok()) append_grants(*revocation, grants);
  }
  applied_revision_ = watcher_.get_revision();
  if (!grants.empty()) tasks_.spawn(cache_.revoke_grants(std::move(grants)));
}

}  // namespace varve::control
