#pragma once

#include <optional>
#include <set>

#include "store/pack/local_store_files.h"

namespace varve::store {

// Shows whether the tables, which are in the first directory, know the holes of the later ones,
// since any device may be rolled back alone. A token is an empty file with a random number. Each
// later directory has one, and replaces it before it gets new holes.
// Invariant: if the first directory has the token of another, its tables have the deletion of every
// record with a hole there. Thread: owned by one event loop. Calls must not overlap.
class HoleTokens {
 public:
  explicit HoleTokens(StoreFiles& files) : files_(files) {}

  Task<Status> load();
  // False if the saved tables may call a record live that is a hole in this directory.
  bool are_holes_known(size_t directory_index) const {
    return directory_index == 0 || tokens_[directory_index].has_value();
  }
  std::set<size_t> list_unknown_directories() const;
  // Call it once the saved tables have the deletions of the directory's present and next holes.
  Task<Status> replace_token(size_t directory_index);

 private:
  Task<Status> create_token(uint64_t token, size_t directory_index);

  StoreFiles& files_;
  std::vector<std::optional<uint64_t>> tokens_;      // By directory, if the first has it too.
  std::vector<std::vector<uint64_t>> file_numbers_;  // By directory. Includes replaced tokens.
};

}  // namespace varve::store
