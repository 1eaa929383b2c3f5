#pragma once

#include <map>

#include "meta/prefix_watcher.h"
#include "runtime/runtime.h"

namespace varve::meta {

// Follows each prefix once for all event loops of a process, since every watch costs etcd a
// connection, and every refresh a read. Thread: owned by the event loop of runtime and meta.
class WatchHub {
 public:
  WatchHub(Runtime& runtime, MetaStore& meta) : runtime_(runtime), meta_(meta) {}

  // Like PrefixWatcher::wait_for_snapshot. Thread: any event loop.
  Task<ListResult> wait_for_snapshot(std::string prefix, Revision min_revision);

 private:
  Runtime& runtime_;
  MetaStore& meta_;
  std::map<std::string, PrefixWatcher> watchers_;
  TaskGroup tasks_;
};

}  // namespace varve::meta
