#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "exports/grant_checker.h"
#include "meta/meta_store.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace varve::control {

struct GrantKey {
  std::string client_name;
  DiskId disk_id{};

  auto operator<=>(const GrantKey&) const = default;
};

// A client that is granted a disk again gets a grant of a later revision.
struct GrantVersion {
  GrantKey key;
  meta::Revision revision{};
};

// The grants that a node has read from etcd, and the connections that use them.
// Invariant: once revoke_grants has returned, the node has no GrantUse of those grants, and no read
// that began before the call caches them. Every removal of a grant is delivered to every server, so
// an entry needs neither a watch nor an expiry.
// Thread: any event loop of the node, except where stated.
class GrantCache {
 public:
  // Adds the next server thread. No event loop may use this object yet.
  void add_thread(Runtime& runtime, TaskGroup& tasks) { threads_.emplace_back(runtime, tasks); }

  // Returns whether etcd has the grant, and caches it if so.
  Task<Result<bool>> read_grant(meta::MetaStore& meta, GrantKey key);
  bool contains(const GrantKey& key) const { return get_revision(key) != meta::Revision{}; }
  std::vector<GrantVersion> list_grants() const;
  // Thread: the server thread of thread_index, like the result.
  std::unique_ptr<exports::GrantUse> use_grant(size_t thread_index, GrantKey key);
  // Revokes these grants and their earlier revisions, and waits until their uses are destroyed.
  Task<> revoke_grants(std::vector<GrantVersion> grants);

 private:
  class Use;
  struct Entry {
    bool is_granted() const { return granted_revision > revoked_revision; }

    meta::Revision granted_revision{};
    meta::Revision revoked_revision{};
    size_t running_read_count = 0;  // Keeps a revoked entry, whose grant a read may still return.
  };
  struct Thread {
    Thread(Runtime& runtime, TaskGroup& tasks) : runtime(runtime), tasks(tasks) {}

    Runtime& runtime;
    TaskGroup& tasks;
    std::multimap<GrantKey, Use*> uses;
    Condition has_destroyed_use;
  };

  // Zero unless the grant is cached.
  meta::Revision get_revision(const GrantKey& key) const;
  // Precondition: mutex_ is locked.
  void erase_if_unused(std::map<GrantKey, Entry>::iterator entry);
  static Task<Status> end_uses(Thread& thread, std::vector<GrantVersion> grants);

  mutable std::mutex mutex_;
  std::map<GrantKey, Entry> entries_;
  std::deque<Thread> threads_;  // Each is used only on its own event loop.
};

}  // namespace varve::control
