#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <string>
#include <vector>

namespace varve::rpc {

// The names of the credentials that a process refuses. Thread: any.
class RevocationList {
 public:
  // A revoked node could report any name, so one report proves nothing.
  static constexpr size_t required_report_count = 2;
  using LearningCallback = std::function<void(const std::vector<std::string>& new_names)>;

  explicit RevocationList(std::vector<std::string> configured_names)
      : configured_names_(std::move(configured_names)),
        names_(configured_names_),
        name_count_(names_.size()) {}

  const std::vector<std::string>& get_configured_names() const { return configured_names_; }
  std::vector<std::string> get_names() const;
  // Includes the names that were removed, so it rises with each addition. Takes no lock.
  size_t get_name_count() const { return name_count_.load(std::memory_order_relaxed); }
  bool contains(std::string_view name) const;
  void add_names(std::span<const std::string> names);
  // Removes all names but these and the configured ones.
  void retain_names(const std::set<std::string>& names);

  // For a process without access to etcd, before its first connection. From now on it adds each
  // node that required_report_count servers have reported, and passes the new names to callback.
  void learn_from_reports(LearningCallback callback) { learning_callback_ = std::move(callback); }
  bool learns_from_reports() const { return learning_callback_ != nullptr; }
  // Returns what a server reports: the names of nodes, each followed by a newline.
  std::string make_report() const;
  // Replaces the earlier report of that server.
  void add_report(const std::string& server_name, std::string_view report);

 private:
  const std::vector<std::string> configured_names_;
  LearningCallback learning_callback_;
  mutable std::mutex mutex_;
  std::vector<std::string> names_;
  std::atomic<size_t> name_count_;
  std::map<std::string, std::set<std::string>> reports_;  // By the server's name.
};

}  // namespace varve::rpc
