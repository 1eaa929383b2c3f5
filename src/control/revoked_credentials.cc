#include "control/revoked_credentials.h"

#include "control/admin.pb.h"
#include "meta/etcd_retry.h"
#include "meta/transaction_runner.h"

namespace varve::control {
namespace {

constexpr const char* list_key_prefix = "revoked_credentials/";

}  // namespace

RevocationFollower::RevocationFollower(meta::MetaStore& meta, rpc::RevocationList& revocations)
    : meta_(meta),
      revocations_(revocations),
      watcher_(meta, list_key_prefix, std::bind_front(&RevocationFollower::add_lists, this)) {}

Task<Status> RevocationFollower::publish_and_load(NodeId node_id) {
  // A node's host can be replaced by one whose configuration lacks the published names.
  const auto add_names = [this](meta::Versioned<admin::RevokedCredentials>& list) {
    for (const std::string& name : revocations_.get_configured_names()) {
      if (std::ranges::count(list.value.names(), name) == 0) list.value.add_names(name);
    }
    return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await meta::update_message<admin::RevokedCredentials>(
      meta_, {.waits_for_etcd = true}, fmt::format("{}{}", list_key_prefix, node_id), add_names));
  co_return co_await meta::retry_through_outage([this]() -> Task<Status> {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult current,
                              co_await meta_.get_current_snapshot({}));
    VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult lists,
                              co_await meta_.list(list_key_prefix, current.revision));
    add_lists(lists.entries);
    co_return Status();
  });
}

void RevocationFollower::add_lists(const std::vector<meta::KeyValue>& entries) {
  for (const meta::KeyValue& entry : entries) {
    const auto list = parse_message<admin::RevokedCredentials>(to_bytes(entry.value));
    if (list.ok()) revocations_.add_names(std::vector(list->names().begin(), list->names().end()));
  }
}

}  // namespace varve::control
