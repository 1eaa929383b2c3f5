#include "rpc/revocation_list.h"

#include <absl/strings/str_split.h>

#include <algorithm>

namespace varve::rpc {
namespace {

constexpr std::string_view node_name_prefix = "node-";
// About 1,500 names. OpenSSL limits a server's extensions to 20,000 bytes.
constexpr size_t max_report_size = 16000;

}  // namespace

std::vector<std::string> RevocationList::get_names() const {
  const std::lock_guard lock(mutex_);
  return names_;
}

bool RevocationList::contains(std::string_view name) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::find(names_, name) != names_.end();
}

void RevocationList::add_names(std::span<const std::string> names) {
  const std::lock_guard lock(mutex_);
  for (const std::string& name : names) {
    if (std::ranges::find(names_, name) != names_.end()) continue;
    names_.push_back(name);
    ++name_count_;
  }
}

void RevocationList::retain_names(const std::set<std::string>& names) {
  const std::lock_guard lock(mutex_);
  std::erase_if(names_, [&](const std::string& name) {
    return !names.contains(name) && std::ranges::count(configured_names_, name) == 0;
  });
}

std::string RevocationList::make_report() const {
  std::string report;
  const std::lock_guard lock(mutex_);
  for (const std::string& name : names_) {
    if (name.starts_with(node_name_prefix) && report.size() + name.size() < max_report_size)
      report += name + '\n';
  }
  return report;
}

void RevocationList::add_report(const std::string& server_name, std::string_view report) {
  std::vector<std::string> new_names;
  {
    const std::lock_guard lock(mutex_);
    const std::set<std::string> reported_names = absl::StrSplit(std::string(report), '\n');
    reports_[server_name] = reported_names;
    const auto is_known = [&](const std::string& name) {
      return std::ranges::find(names_, name) != names_.end();
    };
    for (const std::string& name : reported_names) {
      if (!name.starts_with(node_name_prefix) || is_known(name)) continue;
      const size_t report_count = std::ranges::count_if(reports_, [&](const auto& entry) {
        return entry.second.contains(name) && !is_known(entry.first);
      });
      if (report_count >= required_report_count) new_names.push_back(name);
    }
  }
  if (new_names.empty()) return;
  add_names(new_names);
  learning_callback_(new_names);
}

}  // namespace varve::rpc
