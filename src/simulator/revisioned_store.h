#pragma once

#include <map>

#include "meta/meta_store.h"

namespace varve::simulator {

// etcd's data model: every version of every key, under one revision counter.
class RevisionedStore {
 public:
  explicit RevisionedStore(meta::Revision revision = meta::Revision{1}) : revision_(revision) {}

  meta::Revision get_revision() const { return revision_; }
  // A revision of zero reads the current state.
  meta::KeyValue get(const std::string& key, meta::Revision revision = {}) const;
  meta::ListResult list(const std::string& prefix, meta::Revision revision = {}) const;
  bool has_change_after(const std::string& prefix, meta::Revision revision) const;
  std::vector<meta::Change> list_changes_after(meta::Revision revision) const;

  // Returns kInvalidArgument for a transaction that etcd would reject.
  static Status validate(const meta::Transaction& transaction);
  meta::CommitResult apply(const meta::Transaction& transaction);

 private:
  struct Version {
    meta::Revision revision;
    std::optional<std::string> value;
  };

  meta::Revision revision_;
  std::map<std::string, std::vector<Version>> versions_;
  std::vector<std::pair<meta::Revision, std::string>> changed_keys_;  // In order.
};

}  // namespace varve::simulator
