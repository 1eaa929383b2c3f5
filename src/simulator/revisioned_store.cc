#include "simulator/revisioned_store.h"

#include <algorithm>
#include <set>

#include "base/ids.h"

namespace varve::simulator {

meta::KeyValue RevisionedStore::get(const std::string& key, meta::Revision revision) const {
  const auto position = versions_.find(key);
  if (position == versions_.end()) return {.key = key};
  const std::vector<Version>& versions = position->second;
  const auto next = std::ranges::upper_bound(
      versions, revision == meta::Revision{} ? revision_ : revision, {}, &Version::revision);
  if (next == versions.begin() || !std::prev(next)->value) return {.key = key};
  return {key, *std::prev(next)->value, std::prev(next)->revision};
}

meta::ListResult RevisionedStore::list(const std::string& prefix, meta::Revision revision) const {
  meta::ListResult result{.revision = revision == meta::Revision{} ? revision_ : revision};
  for (auto position = versions_.lower_bound(prefix);
       position != versions_.end() && position->first.starts_with(prefix); ++position) {
    meta::KeyValue entry = get(position->first, revision);
    if (entry.exists()) result.entries.push_back(std::move(entry));
  }
  return result;
}

bool RevisionedStore::has_change_after(const std::string& prefix, meta::Revision revision) const {
  for (auto position = versions_.lower_bound(prefix);
       position != versions_.end() && position->first.starts_with(prefix); ++position) {
    if (position->second.back().revision > revision) return true;
  }
  return false;
}

std::vector<meta::Change> RevisionedStore::list_changes_after(meta::Revision revision) const {
  std::vector<meta::Change> changes;
  auto position = std::ranges::partition_point(
      changed_keys_, [&](const auto& changed_key) { return changed_key.first <= revision; });
  for (; position != changed_keys_.end(); ++position) {
    const auto& [change_revision, key] = *position;
    meta::KeyValue entry = get(key, change_revision);
    changes.push_back({key, entry.exists() ? std::optional(std::move(entry.value)) : std::nullopt,
                       change_revision});
  }
  return changes;
}

Status RevisionedStore::validate(const meta::Transaction& transaction) {
  const size_t operation_count =
      std::max(transaction.comparisons.size(), transaction.mutations.size());
  if (operation_count > meta::max_transaction_operation_count) {
    return make_error(StatusCode::kInvalidArgument, "too many operations: operation_count={}",
                      operation_count);
  }
  size_t size = 0;
  std::set<std::string_view> keys;
  for (const auto& [key, value] : transaction.mutations) {
    size += key.size() + (value ? value->size() : 0);
    if (!keys.insert(key).second) {
      return make_error(StatusCode::kInvalidArgument, "duplicate key={} in a transaction", key);
    }
  }
  if (size <= meta::max_transaction_size) return {};
  return make_error(StatusCode::kInvalidArgument, "transaction size={} is too large", size);
}

meta::CommitResult RevisionedStore::apply(const meta::Transaction& transaction) {
  meta::CommitResult result{.is_applied = true};
  for (const auto& [key, expected_revision] : transaction.comparisons) {
    result.current_values.push_back(get(key));
    result.is_applied &= result.current_values.back().revision == expected_revision;
  }
  if (result.is_applied) {
    result.current_values.clear();
    const meta::Revision new_revision = get_next(revision_);
    for (const auto& [key, value] : transaction.mutations) {
      if (!value && !get(key).exists()) continue;  // Deleting nothing makes no revision.
      versions_[key].push_back({new_revision, value});
      changed_keys_.emplace_back(new_revision, key);
      revision_ = new_revision;
    }
  }
  result.revision = revision_;
  return result;
}

}  // namespace varve::simulator
