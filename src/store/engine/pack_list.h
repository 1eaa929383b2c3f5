#pragma once

#include "store/pack/pack_table.h"

namespace varve::store {

class SpaceManager;

// The saved list of the packs that must exist, and of their synced lengths. etcd holds the list's
// token beside the write mark, so a restart notices a lost pack, and also a directory that is older
// than that mark or belongs to another history of the same store.
// Invariant: a list with a published token names every pack up to the published write mark that has
// a live object. Thread: owned by one event loop.
class PackList {
 public:
  using PackLengths = std::map<PackId, uint64_t>;

  PackList(StoreFiles& files, PackTable& table, SpaceManager& space)
      : files_(files), table_(table), space_(space) {}

  // A missing or damaged list is empty, and has no token.
  Task<Status> load();
  const PackLengths& get_saved_lengths() const { return saved_lengths_; }
  PackId get_last_listed_id() const {
    return saved_lengths_.empty() ? PackId{} : saved_lengths_.rbegin()->first;
  }
  bool has_token(PackListToken token) const {
    return token != PackListToken{} && (token == tokens_.previous || token == tokens_.current);
  }
  // Returns the token to publish, in place of published_token, with a write mark that was read
  // before this call. If the list cannot be saved, it is a token that no restart accepts.
  Task<PackListToken> prepare_token(PackListToken published_token);
  // Removes the packs without live objects from the saved list. Call it before deleting them,
  // with the highest of their ids. A restart requires each pack after the last listed one.
  Task<Status> remove_dead_packs(PackId highest_deleted_id = {});

 private:
  struct Tokens {
    PackListToken previous{};  // etcd holds it until current is published.
    PackListToken current{};
  };

  PackLengths list_required_packs() const;
  Task<Status> save_list(Tokens tokens);

  StoreFiles& files_;
  PackTable& table_;
  SpaceManager& space_;
  Tokens tokens_;
  PackLengths saved_lengths_;
  // The list with which this process first saved tokens_.current.
  std::optional<PackLengths> token_lengths_;
  Semaphore save_mutex_{1};
};

}  // namespace varve::store
