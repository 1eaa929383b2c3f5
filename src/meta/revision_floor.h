#pragma once

#include <atomic>

#include "meta/meta_store.h"

namespace varve::meta {

// The key that exists only in the etcd that the node has joined. Each of the node's transactions
// that puts a key also puts this one, and nothing else writes it.
inline std::string get_identity_key(NodeId id) { return fmt::format("identity/nodes/{}", id); }

// What one node knows etcd to contain. An etcd that is below either number has lost changes.
struct EtcdProgress {
  // The highest revision in any response. It covers the changes of all nodes, but an etcd that was
  // restored from a snapshot reaches it again if enough is written to it.
  Revision revision{};
  // The revision of the node's identity key. It covers only that node's changes, but no other
  // writer can raise it.
  Revision identity_revision{};

  bool operator==(const EtcdProgress&) const = default;
};

// The EtcdProgress of this process, which only rises. A MetaStore that has it treats a member below
// it as unresponsive, and raises its revision with each response. Thread: any.
class RevisionFloor {
 public:
  explicit RevisionFloor(NodeId node_id) : identity_key_(meta::get_identity_key(node_id)) {}

  const std::string& get_identity_key() const { return identity_key_; }
  EtcdProgress get_progress() const { return {revision_, identity_revision_}; }
  void raise_to(EtcdProgress progress) {
    raise_revision(revision_, progress.revision);
    raise_revision(identity_revision_, progress.identity_revision);
  }

  // False until a RollbackCheck has accepted etcd. The stores of an EtcdSession wait meanwhile.
  bool is_etcd_accepted() const { return is_etcd_accepted_; }
  void set_is_etcd_accepted(bool is_accepted) { is_etcd_accepted_ = is_accepted; }

 private:
  static void raise_revision(std::atomic<Revision>& target, Revision revision) {
    Revision current = target;
    while (current < revision && !target.compare_exchange_weak(current, revision)) {
    }
  }

  const std::string identity_key_;
  std::atomic<Revision> revision_{};
  std::atomic<Revision> identity_revision_{};
  std::atomic<bool> is_etcd_accepted_ = false;
};

}  // namespace varve::meta
