#include "control/revoked_credentials.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/parse.h"
#include "base/safety_rule.h"
#include "control/admin.pb.h"
#include "meta/etcd_retry.h"
#include "meta/transaction_runner.h"
#include "rpc/rpc_client.h"

namespace varve::control {
namespace {

constexpr const char* list_key_prefix = "revoked_credentials/";
// Served on NodeRecord::control_address: from Empty to RevokedCredentials.
constexpr rpc::Method list_revoked_names_method{0x0124};
// A start with a working etcd ends sooner, and asks no peer.
constexpr Duration peer_poll_interval = 1s;
constexpr Duration peer_timeout = 2s;
// A stalled device must not stop the start.
constexpr Duration max_save_wait = 2s;
constexpr Duration save_retry_delay = 5s;

Task<Result<admin::RevokedCredentials>> list_names(const rpc::RevocationList& revocations) {
  admin::RevokedCredentials list;
  for (std::string& name : revocations.get_names()) list.add_names(std::move(name));
  co_return list;
}

}  // namespace

Task<> refuse_saved_names(FileSystem& file_system, std::vector<std::string> directories,
                          rpc::RevocationList& revocations) {
  for (const std::string& directory : directories) {
    const SavedRevocations saved = co_await load_revocations(file_system, directory);
    revocations.add_names(std::vector(saved.names.begin(), saved.names.end()));
  }
}

RevocationFollower::RevocationFollower(meta::MetaStore& meta, rpc::RevocationList& revocations,
                                       Options options)
    : meta_(meta),
      revocations_(revocations),
      options_(std::move(options)),
      watcher_(meta, list_key_prefix, std::bind_front(&RevocationFollower::add_lists, this)) {}

void RevocationFollower::exchange_names(rpc::RpcServer& server, const rpc::TlsContext* tls,
                                        const std::string& cluster_id,
                                        const std::vector<std::string>& peer_addresses) {
  server.register_message_handler<admin::Empty>(
      list_revoked_names_method,
      [this](const admin::Empty& /*request*/) { return list_names(revocations_); });
  for (const std::string& address : peer_addresses)
    peer_polls_.spawn(poll_peer(tls, cluster_id, address));
}

// A node that was stopped during a revocation, or has new directories, has not saved that name.
Task<> RevocationFollower::poll_peer(const rpc::TlsContext* tls, std::string cluster_id,
                                     std::string address) {
  // It states no incarnation, since the node has none yet.
  rpc::RpcClient rpc(Runtime::get_current(), tls, {.cluster_id = std::move(cluster_id)});
  while (true) {
    co_await sleep_for(peer_poll_interval);
    const auto list = co_await rpc.call_with_message<admin::RevokedCredentials>(
        address, list_revoked_names_method, admin::Empty(), peer_timeout);
    if (list.ok()) revocations_.add_names(std::vector(list->names().begin(), list->names().end()));
  }
}

Task<Status> RevocationFollower::publish_and_load(NodeId node_id) {
  std::vector<std::string> own_names = revocations_.get_configured_names();
  std::vector<SavedRevocations> files;
  for (const std::string& directory : options_.directories) {
    files.push_back(co_await load_revocations(Runtime::get_current().get_file_system(), directory));
    // A recovery can have lost a name. Without one, only an administrator can have deleted it.
    if (files.back().recovery_count < options_.recovery_count &&
        is_rule_enforced("control.recovery_keeps_revoked_names")) {
      own_names.insert(own_names.end(), files.back().names.begin(), files.back().names.end());
    }
  }
  // A node's host can be replaced by one whose configuration lacks the published names.
  const auto add_names = [&](meta::Versioned<admin::RevokedCredentials>& list) {
    for (const std::string& name : own_names) {
      if (std::ranges::count(list.value.names(), name) == 0) list.value.add_names(name);
    }
    return Status();
  };
  VARVE_CO_RETURN_IF_ERROR(co_await meta::update_message<admin::RevokedCredentials>(
      meta_, {.waits_for_etcd = true}, fmt::format("{}{}", list_key_prefix, node_id), add_names));
  const auto read_lists = [this]() -> Task<Result<meta::ListResult>> {
    VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult current,
                              co_await meta_.get_current_snapshot({}));
    co_return co_await meta_.list(list_key_prefix, current.revision);
  };
  VARVE_CO_ASSIGN_OR_RETURN(const meta::ListResult lists,
                            co_await meta::retry_through_outage(read_lists));
  peer_polls_.cancel_all();
  add_lists(lists.entries);
  revocations_.retain_names(published_names_);
  unsaved_directory_count_ = files.size();
  for (size_t index = 0; index < files.size(); ++index)
    savers_.spawn(save_names_continually(options_.directories[index], std::move(files[index])));
  const MonotonicTime deadline = Runtime::get_current().get_monotonic_time() + max_save_wait;
  while (unsaved_directory_count_ > 0 && co_await has_saved_names_.wait_until(deadline)) {
  }
  co_return Status();
}

void RevocationFollower::add_lists(const std::vector<meta::KeyValue>& entries) {
  std::vector<std::string> new_names;
  for (const meta::KeyValue& entry : entries) {
    const auto list = parse_message<admin::RevokedCredentials>(to_bytes(entry.value));
    if (!list.ok()) continue;
    for (const std::string& name : list->names()) {
      // Earlier releases have published any string.
      if (validate_name(name).ok() && published_names_.insert(name).second)
        new_names.push_back(name);
    }
  }
  if (new_names.empty()) return;
  revocations_.add_names(new_names);
  spdlog::info("event=credentials_revoked names={}", fmt::join(new_names, ","));
  has_new_names_.notify_all();
}

Task<> RevocationFollower::save_names_continually(std::string directory, SavedRevocations saved) {
  const auto is_saved = [&] {
    return saved.names == published_names_ &&
           (saved.names.empty() || saved.recovery_count == options_.recovery_count);
  };
  Status previous_status;
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const SavedRevocations current{options_.recovery_count, published_names_};
    Status status;
    if (!is_saved())
      status =
          co_await save_revocations(Runtime::get_current().get_file_system(), directory, current);
    if (is_first_attempt && --unsaved_directory_count_ == 0) has_saved_names_.notify_all();
    if (status.ok()) {
      saved = current;
      while (is_saved()) co_await has_new_names_.wait();
    } else {
      if (previous_status.ok()) spdlog::warn("event=revocations_unsaved error=\"{}\"", status);
      co_await sleep_for(save_retry_delay);
    }
    previous_status = status;
  }
}

}  // namespace varve::control
