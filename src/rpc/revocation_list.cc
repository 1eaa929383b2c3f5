#include "rpc/revocation_list.h"

#include <algorithm>

namespace varve::rpc {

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
    if (std::ranges::find(names_, name) == names_.end()) names_.push_back(name);
  }
}

}  // namespace varve::rpc
