#include "meta/watch_hub.h"

#include "runtime/cross_thread.h"

namespace varve::meta {

Task<ListResult> WatchHub::wait_for_snapshot(std::string prefix, Revision min_revision) {
  return run_on(runtime_, tasks_, [this, prefix = std::move(prefix), min_revision] {
    const auto ignore_snapshot = [](const std::vector<KeyValue>& /*entries*/) {};
    PrefixWatcher& watcher =
        watchers_.try_emplace(prefix, meta_, prefix, ignore_snapshot).first->second;
    return watcher.wait_for_snapshot(min_revision);
  });
}

}  // namespace varve::meta
