#pragma once

#include <csignal>
#include <map>

#include "node/host_files.h"

namespace varve::cli {

// Removes the file at a path on destruction, or before SIGHUP, SIGINT or SIGTERM ends the process.
// A process has at most one TemporaryPath at a time.
class TemporaryPath {
 public:
  explicit TemporaryPath(node::Path path);
  TemporaryPath(const TemporaryPath&) = delete;
  TemporaryPath& operator=(const TemporaryPath&) = delete;
  ~TemporaryPath();

  const node::Path& get_path() const { return path_; }

 private:
  node::Path path_;
  std::map<int, sighandler_t> previous_handlers_;  // By signal number.
};

}  // namespace varve::cli
