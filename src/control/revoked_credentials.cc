#include "control/revoked_credentials.h"

#include "control/admin.pb.h"
#include "meta/transactions.h"
#include "runtime/runtime.h"

namespace varve::control {
namespace {

constexpr const char* list_key_prefix = "revoked_credentials/";
constexpr Duration retry_delay = 100ms;

}  // namespace

RevocationFollower::RevocationFollower(meta::MetaStore& meta, rpc::RevocationList& revocations)
    : meta_(meta),
      revocations_(revocations),
      watcher_(meta, list_key_prefix, std::bind_front(&RevocationFollower::add_lists, this)) {}

Task<> RevocationFollower::publish_and_load(NodeId node_id) {
  // A node's host can be replaced by one whose configuration lacks the published names.
  const auto add_names = [this](meta::Versioned<admin::RevokedCredentials>& list) {
    for (const std::string& name : revocations_.get_configured_names()) {
      if (std::ranges::count(list.value.names(), name) == 0) list.value.add_names(name);
    }
    return Status();
  };
  for (;; co_await sleep_for(retry_delay)) {
    const auto own_list = co_await meta::update_versioned<admin::RevokedCredentials>(
        meta_, fmt::format("{}{}", list_key_prefix, node_id), add_names);
    if (!own_list.ok()) continue;
    const Result<meta::ListResult> lists = co_await meta_.list(list_key_prefix, own_list->revision);
    if (lists.ok()) co_return add_lists(lists->entries);
  }
}

void RevocationFollower::add_lists(const std::vector<meta::KeyValue>& entries) {
  for (const meta::KeyValue& entry : entries) {
    const auto list = parse_message<admin::RevokedCredentials>(to_bytes(entry.value));
    if (list.ok()) revocations_.add_names(std::vector(list->names().begin(), list->names().end()));
  }
}

}  // namespace varve::control
