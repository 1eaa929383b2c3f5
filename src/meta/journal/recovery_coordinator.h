#pragma once

#include <functional>

#include "meta/cluster/cluster_version.h"
#include "meta/journal/journal_protocol.h"
#include "rpc/rpc_client.h"

namespace varve::meta {

// Creates a MetaStore with the key prefix and the revisions of a count, and without a floor.
using RecoveredStoreFactory = std::function<Result<std::unique_ptr<MetaStore>>(RecoveryCount)>;

// Returns the value that a forced recovery imports for key, with any attachments revoked.
using AttachmentRevoker = std::function<Result<std::string>(
    const std::string& key, const std::string& value, ClusterVersion journal_version)>;

struct RecoveryServices {
  rpc::RpcClient& rpc;
  MetaStore& record_store;  // See recovery_record.h.
  RecoveredStoreFactory create_recovered_store;
  AttachmentRevoker revoke_attachments = {};
  std::string requester_name = {};  // Of its credential. Empty in a plaintext cluster.
};

// Describes the nodes' journals. If request.is_confirmed and they permit it, it then reserves a
// recovery count, seals the nodes, writes the keys of the newest journal to etcd, and publishes the
// count. See meta/forced_recovery.h for request.is_forced. It may be interrupted at any point, and
// repeated on any node.
Task<Result<RecoverResponse>> recover_etcd(RecoveryServices services, RecoverRequest request);

}  // namespace varve::meta
