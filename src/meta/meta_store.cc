#include "meta/meta_store.h"

namespace varve::meta {

Task<Result<std::vector<KeyValue>>> MetaStore::get_current(std::vector<std::string> keys) {
  VARVE_CO_ASSIGN_OR_RETURN(ListResult snapshot, co_await get_current_snapshot(std::move(keys)));
  co_return std::move(snapshot.entries);
}

Task<Result<ListResult>> MetaStore::get_current_snapshot(std::vector<std::string> keys) {
  Transaction transaction;
  for (std::string& key : keys) transaction.require_revision(std::move(key), Revision{});
  transaction.remove(absent_key, Revision{1});
  VARVE_CO_ASSIGN_OR_RETURN(CommitResult result, co_await commit(std::move(transaction)));
  if (result.current_values.size() != keys.size() + 1) {
    co_return make_error(StatusCode::kInternal, "etcd returned value_count={} for key_count={}",
                         result.current_values.size(), keys.size() + 1);
  }
  result.current_values.pop_back();
  co_return ListResult{std::move(result.current_values), result.revision};
}

Task<Result<ListResult>> MetaStore::list_page(std::string prefix, std::string after_key,
                                              size_t max_count, Revision revision) {
  VARVE_CO_ASSIGN_OR_RETURN(ListResult page, co_await list(std::move(prefix), revision));
  std::erase_if(page.entries, [&](const KeyValue& entry) { return entry.key <= after_key; });
  page.entries.resize(std::min(page.entries.size(), max_count));
  co_return page;
}

Task<Result<ChangeList>> MetaStore::list_changes(std::string prefix, Revision known_revision) {
  VARVE_CO_ASSIGN_OR_RETURN(ListResult changes, co_await list(std::move(prefix)));
  const size_t key_count = changes.entries.size();
  std::erase_if(changes.entries,
                [&](const KeyValue& entry) { return entry.revision <= known_revision; });
  co_return ChangeList{std::move(changes), key_count};
}

Task<Status> MetaStore::follow_changes(Revision /*revision*/, ChangeHandler /*handle_changes*/) {
  co_return absl::UnimplementedError("this MetaStore has no stream of changes");
}

}  // namespace varve::meta
