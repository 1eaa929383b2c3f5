#pragma once

#include <mutex>
#include <span>
#include <string>
#include <vector>

namespace varve::rpc {

// The names of the credentials that a process refuses. It only grows. Thread: any.
class RevocationList {
 public:
  explicit RevocationList(std::vector<std::string> configured_names)
      : configured_names_(std::move(configured_names)), names_(configured_names_) {}

  const std::vector<std::string>& get_configured_names() const { return configured_names_; }
  std::vector<std::string> get_names() const;
  bool contains(std::string_view name) const;
  void add_names(std::span<const std::string> names);

 private:
  const std::vector<std::string> configured_names_;
  mutable std::mutex mutex_;
  std::vector<std::string> names_;
};

}  // namespace varve::rpc
