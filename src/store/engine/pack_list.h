#pragma once

#include "store/pack/pack_table.h"

namespace varve::store {

class SpaceManager;

// The saved list of the packs that must exist, and of their synced lengths. etcd holds the list's
// token beside the write mark, so a restart notices a lost pack, and also a directory that is older
// than that mark or belongs to another history of the same store.
// The list consists of a file for each range of pack ids, and a root file that names those and has
// the tokens and the later changes. A save writes the root and usually no range, so its cost does
// not follow the number of packs.
// Invariant: a list with a published token names every pack up to the published write mark that has
// a live object. Thread: owned by one event loop.
class PackList {
 public:
  using PackLengths = absl::btree_map<PackId, uint32_t>;

  PackList(const LocalStoreOptions& options, StoreFiles& files, PackTable& table,
           SpaceManager& space)
      : options_(options), files_(files), table_(table), space_(space) {}

  // A list with a missing or damaged file is empty, and has no token.
  Task<Status> load();
  // From load to finish_recovery, these are the saved lengths.
  const PackLengths& get_lengths() const { return lengths_; }
  // Call it when the table has all packs.
  void finish_recovery();
  // Of the saved list.
  PackId get_last_listed_id() const { return last_saved_id_; }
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
  // A range has two file numbers, so that the saved root stays valid while the range is rewritten.
  struct RangeFile {
    bool operator==(const RangeFile&) const = default;

    uint64_t number = 0;  // Twice the index of the range, or one more.
    uint64_t nonce = 0;   // Random, and the first word of the file. Zero if there is no file.
  };
  struct Range {
    RangeFile file;
    RangeFile saved_file;                 // The one that the saved root names.
    absl::btree_set<PackId> changed_ids;  // Their entries in lengths_ and in file may differ.
  };

  Task<Status> load_files();
  Task<Status> load_range(RangeFile file);
  // nullopt removes the entry.
  void set_length(PackId pack_id, std::optional<uint32_t> length);
  // When it returns, lengths_ has exactly the packs that the table requires.
  Task<> apply_table_changes();
  Task<Status> save_list(Tokens tokens);
  Task<Status> save_range(uint32_t range_index, Range& range);
  Buffer encode_root(Tokens tokens) const;
  Task<Status> remove_replaced_files();

  const LocalStoreOptions& options_;
  StoreFiles& files_;
  PackTable& table_;
  SpaceManager& space_;
  Tokens tokens_;
  PackLengths lengths_;
  std::map<uint32_t, Range> ranges_;  // By index.
  size_t changed_id_count_ = 0;       // Over all ranges.
  PackId last_saved_id_{};
  bool has_unsaved_additions_ = false;
  bool has_unsaved_removals_ = false;
  // lengths_ has not changed since this process first saved tokens_.current.
  bool is_token_current_ = false;
  Semaphore save_mutex_{1};
};

}  // namespace varve::store
